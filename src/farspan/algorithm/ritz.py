"""Rayleigh-Ritz: the best directions within a basis B, from its Gram matrices alone."""

from typing import NamedTuple

import numpy as np

from farspan.arrays import Array, reciprocal
from farspan.codec.matrices import mirrored
from farspan.dataflow.times import times

NULL = 1e-11  # an eigenvalue below this share of the largest counts as zero
ORTHOGONAL = 1e-3  # the largest entry of W'W - I that a version may have
PLAIN_PROBES, WEIGHTED_PROBES = 32, 16  # a length comes out within 13% and 18%
PROBES = PLAIN_PROBES + WEIGHTED_PROBES

_INDEPENDENT = 1e-3  # the least square of a mix, over its terms' squares
_SHORTEST_SQUARE = {False: 1e-3, True: 1e-9}  # shorter basis vectors are not measured well enough
_FAINT = 1e-6  # of the largest value; below it, a mix that cancels can make a value of its errors
_MOST_OVER_IMAGE = 4  # the probes understate a length by that much once in 1e13 times
_CHUNK = 256
_MOST_CANCELLING = 30


class Gram(NamedTuple):
    """B'AB and P'AB, where P is the random probes and A is the scatter matrix or the identity."""

    basis: Array = np.zeros((0, 0))
    probes: Array = np.zeros((PROBES, 0))

    def extended(self, rows: Array) -> "Gram":
        """With new columns of B, given their rows (new, probes and all). They may replace all."""
        own = mirrored(rows[:, PROBES:])
        old = own.shape[1] - len(own)
        basis = np.block([[self.basis[:old, :old], own[:, :old].T], [own]])
        return Gram(basis, np.hstack([self.probes[:, :old], rows[:, :PROBES].T]))

    def mixed(self, mix: Array) -> "Gram":
        """That of the basis B @ mix."""
        return Gram(times(mix.T, self.basis, mix), self.probes @ mix)

    def cancels(self, mix: Array, squares: Array, most: float = _MOST_CANCELLING) -> Array:
        """Which of the `squares` of B @ mix are small differences of large terms."""
        large: Array = np.diag(self.basis) @ np.square(mix) > most * squares
        return large


class Spectrum(NamedTuple):
    """Ritz values, and lengths as the probes show them. Weighted ones favour rare items."""

    values: Array
    residuals: Array  # |Cw - value w| / value
    weighted_residuals: Array
    weighted_lengths: Array  # of w
    sketch: Array  # (probes, width): unit vectors at about the angles of the residuals


class Span(NamedTuple):
    """An orthonormal mix U of B, and U'B'CBU. All sites wait while it grows, so it is kept."""

    unit: Array = np.zeros((0, 0))
    scatter: Array = np.zeros((0, 0))

    @staticmethod
    def of(unit: Array, scatter: Array) -> "Span":
        """From B'CB."""
        return Span(unit, times(unit.T, scatter, unit))

    def extended(self, scatter: Array, overlap: Array, precise: bool) -> "Span":
        """With the columns that B'CB and B'B have gained."""
        unit, old = orthonormal(overlap, precise, self.unit), len(self.scatter)
        rows = times(unit[:, old:].T, scatter, unit)
        return Span(unit, np.block([[self.scatter, rows[:, :old].T], [rows]]))


def orthonormal(overlap: Array, precise: bool, known: Array | None = None) -> Array:
    """The mix of B that is an orthonormal basis of it, less what is nearly dependent.

    `known` is that of B's first columns. What counts is the whole mix that a new vector needs,
    since a block that leans on an earlier near-dependence magnifies its errors once more.
    """
    squares = np.diag(overlap)
    scale = reciprocal(np.sqrt(np.where(squares > _SHORTEST_SQUARE[precise], squares, 0)))
    known = np.zeros((0, 0)) if known is None else known
    mix = np.pad(known, ((0, len(overlap) - len(known)), (0, 0)))
    for first in range(len(known), len(overlap), _CHUNK):
        span = slice(first, first + _CHUNK)
        along = times(mix.T, overlap[:, span]) * scale[span]
        new = times(mix, -along)
        new[span] += np.diag(scale[span])
        own = overlap[span, span] * scale[span] * scale[span, None] - along.T @ along
        terms = times(new.T * squares.clip(0), new) + np.diag(scale[span] == 0)
        even = np.linalg.inv(np.linalg.cholesky(terms))
        size, axes = np.linalg.eigh(even @ own @ even.T)
        keep = size > _INDEPENDENT
        mix = np.hstack([mix, times(new, even.T @ axes[:, keep] / np.sqrt(size[keep]))])
    return mix


def magnifies(mix: Array) -> Array:
    """Which columns lean on a short basis vector. B'B is rounded as if all had unit length."""
    large: Array = np.square(mix).sum(axis=0) > _MOST_CANCELLING
    return large


def orthogonality_error(overlap: Array, real: Array) -> float:
    """The largest entry of W'W - I, given its lower triangle. Only `real` columns must be there."""
    there = real | (overlap.diagonal() != 0)
    return float(abs(np.tril(overlap) - np.diag(there)).max(initial=0))


def eigenpairs(span: Span, count: int) -> tuple[Array, Array]:
    """The top Ritz values and their mix of B, padded with zeros.

    Past the data's rank the values are rounding errors, so the mixes that cancel least go first.
    """
    unit, (values, vectors) = span.unit, np.linalg.eigh(span.scatter)
    zero = NULL * values.max(initial=0)
    real = values > zero
    faint = real & (values < zero / NULL * _FAINT)
    real[faint] = values[faint] > zero / 300 * np.square(unit @ vectors[:, faint]).sum(axis=0)
    values, null = values[real][::-1][:count], unit @ vectors[:, ~real]
    vectors = vectors[:, np.flatnonzero(real)[::-1][:count][::-1]]  # which frees the others
    vectors = times(unit, vectors[:, ::-1])
    if len(values) < count:
        vectors = np.hstack([vectors, null @ np.linalg.eigh(null.T @ null)[1]])[:, :count]
    vectors = np.pad(vectors, ((0, 0), (0, count - vectors.shape[1])))
    return np.pad(values, (0, count - len(values))), vectors


def lengths(probed: Array) -> list[Array]:
    """The plain and the weighted lengths of some vectors, from their products with the probes."""
    return [np.sqrt(np.square(p).mean(axis=0)) for p in np.split(probed, [PLAIN_PROBES])]


def spectrum(scatter: Gram, overlap: Gram, values: Array, mix: Array) -> Spectrum:
    """Measure the Ritz vectors B @ mix.

    |Cw| is at least w'Cw. So a value that is far above it is made of the scores' rounding errors.
    """
    vectors, images = overlap.probes @ mix, scatter.probes @ mix
    real = (values > NULL * values[0]) & (values < _MOST_OVER_IMAGE * lengths(images)[0])
    values = np.where(real, values, 0)
    residuals = (images - vectors * values) * reciprocal(values)
    plain, weighted = lengths(residuals)
    sketch = residuals[:PLAIN_PROBES] * reciprocal(plain * np.sqrt(PLAIN_PROBES))
    return Spectrum(values, plain, weighted, lengths(vectors)[1], sketch)
