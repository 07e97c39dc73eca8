"""Exact float64 PCA of pooled rows. It shares no code with the solver that it judges."""

import os
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple, Self

import numpy as np
import scipy.linalg
import scipy.sparse
from numpy.typing import NDArray

from farspan.specs import Privacy

Array = NDArray[np.float64]

_DENSE_SIZE = 600  # up to here a dense eigensolver is the faster one
_LANCZOS_BLOCK = 8
_MAX_RESTARTS = 500
_TOLERANCE = 1e-5  # on residuals; an eigenvalue's error is about the square of it
_ENTRIES_PER_THREAD = 1_000_000


class Truth(NamedTuple):
    """The reference answer."""

    components: Array  # (k, D); those past the rank are zero or arbitrary
    variances: Array  # (k + 1,): the last is the first eigenvalue left out
    mean: Array  # (D,)

    def save(self, path: Path) -> None:
        """Write an npz file, so that later checks of the same rows are cheap."""
        with path.open("wb") as file:
            np.savez(file, components=self.components, variances=self.variances, mean=self.mean)

    @classmethod
    def load(cls, path: Path) -> Self:
        """Read what `save` wrote."""
        with np.load(path) as arrays:
            return cls(*(arrays[name] for name in cls._fields))


def bounded(matrices: Sequence[Any], row_bound: float | None) -> Sequence[Any]:
    """The rows as a private job has them: those longer than the bound are scaled down to it."""
    if row_bound is None:
        return matrices
    parts = [scipy.sparse.csr_array(m, dtype=np.float64, copy=True) for m in matrices]
    for rows in parts:
        rows.sum_duplicates()
        lengths = np.sqrt(rows.power(2).sum(axis=1))
        rows.data *= np.repeat(row_bound / lengths.clip(row_bound), np.diff(rows.indptr))
    return parts


def clipped(matrices: Sequence[Any], privacy: Privacy | None) -> Sequence[Any]:
    """`bounded`, and then with no row further from the centre than a job's distance bound."""
    parts = bounded(matrices, privacy.row_bound if privacy else None)
    if not privacy or not privacy.distance_bound:
        return parts
    centre = np.zeros((1, parts[0].shape[1]))
    for column, value in privacy.centre:
        centre[0, column] = value
    centres = [scipy.sparse.csr_array(centre)[np.zeros(rows.shape[0], int)] for rows in parts]
    offsets = [rows - own for rows, own in zip(parts, centres, strict=True)]
    return [
        a + own for a, own in zip(bounded(offsets, privacy.distance_bound), centres, strict=True)
    ]


class Pooled:
    """All sites' rows as one centred float64 operator."""

    def __init__(self, matrices: Sequence[Any], centre: bool) -> None:
        parts = [scipy.sparse.csr_array(m, dtype=np.float64) for m in matrices]
        x = scipy.sparse.vstack(parts, format="csr")
        x.sum_duplicates()
        self.rows, self.columns = map(int, x.shape)
        self.mean: Array = np.zeros(self.columns)
        if centre:
            self.mean = np.bincount(x.indices, x.data, self.columns) / self.rows
        # Subtracting a large mean after the product would cancel, so do it first where it can be.
        full = np.bincount(x.indices, minlength=self.columns) > self.rows / 2
        self._offset = np.where(full, 0, self.mean)
        if centre and full.any():
            ones = scipy.sparse.csr_array(np.ones((self.rows, 1)))
            x = x - ones @ scipy.sparse.csr_array((self.mean - self._offset)[None, :])
        self._x = x
        threads = min(os.cpu_count() or 1, 16, 1 + x.nnz // _ENTRIES_PER_THREAD)
        self._by_row, self._by_column = _slices(x, threads), _slices(x.T.tocsr(), threads)

    def scores(self, w: Array) -> Array:
        """The centred rows times `w` (D, m)."""
        return _product(self._by_row, w) - self._offset @ w

    def loadings(self, z: Array) -> Array:
        """The centred rows' transpose times `z` (rows, m)."""
        result: Array = _product(self._by_column, z) - np.outer(self._offset, z.sum(axis=0))
        return result

    def gram(self, of_columns: bool) -> Array:
        """The dense inner products of the centred columns, or of the centred rows."""
        x, offset = self._x, self._offset
        if of_columns:
            cross = np.outer(x.sum(axis=0) - self.rows * offset / 2, offset)
        else:
            cross = np.outer(x @ offset - offset @ offset / 2, np.ones(self.rows))
        result: Array = (x.T @ x if of_columns else x @ x.T).toarray() - cross - cross.T
        return result


def exact_pca(matrices: Sequence[Any], k: int, centre: bool = True) -> Truth:
    """The top `k` components of the stacked `matrices`, sparse or dense."""
    x = Pooled(matrices, centre)
    tall, size = x.rows >= x.columns, min(x.rows, x.columns)
    count = min(k + 1, size)
    if size <= max(_DENSE_SIZE, 6 * count):
        values, vectors = scipy.linalg.eigh(x.gram(tall), subset_by_index=(size - count, size - 1))
        values, vectors = values[::-1], vectors[:, ::-1]
    elif tall:
        values, vectors = _lanczos(lambda w: x.loadings(x.scores(w)), size, count)
    else:
        values, vectors = _lanczos(lambda z: x.scores(x.loadings(z)), size, count)
    if not tall:
        vectors = x.loadings(vectors)
        vectors /= np.maximum(np.linalg.norm(vectors, axis=0), np.finfo(float).tiny)
    components, variances = np.zeros((k, x.columns)), np.zeros(k + 1)
    components[:count] = vectors.T[:k]
    variances[:count] = np.maximum(values, 0) / max(x.rows - 1, 1)
    return Truth(components, variances, x.mean)


def _lanczos(operator: Callable[[Array], Array], size: int, count: int) -> tuple[Array, Array]:
    """The top eigenpairs of a semi-definite operator, by block Lanczos with thick restarts."""
    width = _LANCZOS_BLOCK
    keep = width * (2 + (count + count // 4) // width)
    limit = keep + width * max(12, count // width)
    rng = np.random.default_rng(0)
    basis, small = np.empty((limit, size)), np.zeros((limit, limit))
    block = _orthonormal_rows(rng.standard_normal((width, size)))
    used = 0
    for _ in range(_MAX_RESTARTS):
        while used < limit:
            basis[used : used + width] = block
            used += width
            image, known = operator(block.T).T, basis[:used]
            overlap = small[used - width : used, :used] = image @ known.T
            rest = image - overlap @ known
            # Where the Krylov space is exhausted, this noise supplies new directions.
            noise = 1e-14 * (np.abs(image).max() or 1) * (rng.random(rest.shape) - 0.5)
            block = _orthonormal_rows(rest + noise)
            block = _orthonormal_rows(block - (block @ known.T) @ known)
        values, mix = np.linalg.eigh(small)
        values, mix = values[::-1][:keep], mix[:, ::-1][:, :keep]
        residuals = np.linalg.norm((block @ rest.T) @ mix[-width:, :count], axis=0)
        basis[:keep] = mix.T @ basis
        if (residuals <= _TOLERANCE * np.abs(values[:count]) + 1e-12 * values[0]).all():
            return values[:count], basis[:count].T
        small[:], used = 0, keep
        small[:keep, :keep] = np.diag(values)
    raise ArithmeticError(f"exact PCA did not converge in {_MAX_RESTARTS} restarts")


def _orthonormal_rows(a: Array) -> Array:
    return np.linalg.qr(a.T)[0].T


def _slices(x: Any, count: int) -> list[Any]:
    """Runs of rows with about equal numbers of entries."""
    cuts = np.searchsorted(x.indptr, np.arange(1, count) * (x.nnz / count))
    return [x[start:stop] for start, stop in pairwise([0, *cuts, x.shape[0]])]


def _product(slices: list[Any], dense: Array) -> Array:
    dense = np.ascontiguousarray(dense)
    with ThreadPoolExecutor(len(slices)) as pool:
        return np.vstack(list(pool.map(lambda part: part @ dense, slices)))
