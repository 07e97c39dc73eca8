"""One pinned version of a model, with scikit-learn's names and formulas."""

from collections.abc import Iterable
from functools import cached_property
from typing import Any, Self

import numpy as np
from numpy.typing import ArrayLike, NDArray

from farspan.client.connection import Connection
from farspan.client.items import Item, ItemNames
from farspan.client.scoring import Best, Rows, Scored, as_matrix, renumber, threaded_product
from farspan.client.versions import CACHE_BYTES, PinnedVersion
from farspan.errors import BadInput
from farspan.versions.api import Opened
from farspan.versions.block import Block, Floats
from farspan.weighting import weigh

Doubles = NDArray[np.float64]

_ZERO_VARIANCE = 1e-10  # as a share of the first component's
_SCORES_AT_ONCE = 2**22
_SEPARATION = 1e-30  # keeps an item without loadings from dividing by zero


class Model:
    """Loads what each call needs, always from the same version. Safe to share between threads.

    With `ignore_unknown`, scoring drops items that are newer than the version or not in the
    catalogue. Otherwise they are an error.
    """

    def __init__(
        self,
        connection: Connection,
        opened: Opened,
        cache_bytes: float = CACHE_BYTES,
        ignore_unknown: bool = False,
    ) -> None:
        self.manifest = manifest = opened.manifest
        solution = manifest.solution
        self.name, self.version = manifest.model.name, manifest.version
        self.ignore_unknown = ignore_unknown
        self.n_components_ = solution.k
        self.n_features_in_ = solution.columns
        self.n_samples_ = solution.rows
        self.explained_variance_: Doubles = np.array(solution.explained_variance, np.float64)
        self.explained_variance_ratio_ = self.explained_variance_ / (solution.total_variance or 1)
        self.singular_values_ = np.sqrt(self.explained_variance_ * max(solution.rows - 1, 0))
        left_out = min(solution.rows, solution.columns) - solution.k
        unexplained = max(solution.total_variance - float(self.explained_variance_.sum()), 0.0)
        self.noise_variance_ = unexplained / left_out if left_out > 0 else 0.0
        drift = solution.drift_radians
        self.drift_radians_ = None if drift is None else np.array(drift)
        """The principal angles to the parent version."""
        self.rotation_: Floats | None = None
        """(k, the parent's k): `scores @ rotation_` is on the parent's axes."""
        if solution.rotation is not None:
            self.rotation_ = np.frombuffer(solution.rotation, "<f4").reshape(solution.k, -1)
        self.names = ItemNames(connection, manifest.model.dataset, solution.columns)
        self._pinned = PinnedVersion(connection, opened, cache_bytes)
        self.blocks = self._pinned.blocks
        self._mean_scores = np.array(opened.mean_products[:-1])
        self._mean_square = opened.mean_products[-1]

    def __repr__(self) -> str:
        shape = f"{self.n_components_} components of {self.n_features_in_} items"
        return f"<Model {self.name} version {self.version}: {shape}>"

    def close(self) -> None:
        """Let the site retire this version in due course."""
        self._pinned.release()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @cached_property
    def components_(self) -> Floats:
        """(k, D). This downloads the whole version; `lookup` and `transform` do not."""
        components = np.empty((self.n_components_, self.n_features_in_), np.float32)
        for start, block in self.blocks():
            components[:, start : start + len(block.mean)] = block.components.T
        return components

    @cached_property
    def mean_(self) -> Floats:
        """(D,), of the weighted rows."""
        return np.concatenate([block.mean.copy() for _, block in self.blocks()])

    @cached_property
    def idf_(self) -> Floats | None:
        """(D,), if the model's weighting has one."""
        if not self.manifest.model.weighting.idf:
            return None
        return np.concatenate([np.array(block.idf) for _, block in self.blocks()])

    @property
    def feature_names_in_(self) -> list[str] | None:
        """The name of each column, if the dataset has a catalogue."""
        return self.names.all()

    def preload(self) -> Self:
        """Fill the cache now, so that later calls need no request."""
        for _ in self.blocks():
            pass
        return self

    def lookup(self, items: Iterable[Item]) -> Block:
        """The loadings (n, k), means and IDFs of items, given by name or column index."""
        return self._pinned.items(self.names.columns(items))

    def transform(self, rows: Rows) -> Doubles:
        """The scores (rows, k), after the model's weighting and centring."""
        return self._scores(*self._weighted(rows))

    def inverse_transform(self, scores: ArrayLike) -> Doubles:
        """The dense weighted rows (rows, D) that `scores` (rows, k) stand for."""
        z = np.asarray(scores, dtype=np.float64)
        if z.ndim != 2 or z.shape[1] != self.n_components_:
            raise BadInput(f"scores have shape {z.shape}, but need (rows, {self.n_components_})")
        return np.hstack([z @ block.components.T + block.mean for _, block in self.blocks()])

    def reconstruction_error(self, rows: Rows) -> Doubles:
        """Each row's squared distance from the model's subspace, also called Q or SPE."""
        x, block = self._weighted(rows)
        distance = x.power(2).sum(axis=1) - 2 * (x @ block.mean) + self._mean_square
        error: Doubles = distance - np.square(self._scores(x, block)).sum(axis=1)
        return error.clip(min=0)

    def t_squared(self, rows: Rows) -> Doubles:
        """Hotelling's T-squared of each row, over the components that have any variance."""
        variance = self.explained_variance_
        real = variance > _ZERO_VARIANCE * variance[0]
        result: Doubles = np.square(self.transform(rows)[:, real]) @ (1 / variance[real])
        return result

    def recommend(self, rows: Rows, n: int = 10, exclude_seen: bool = True) -> list[list[Scored]]:
        """For each row, the `n` items with the highest reconstructed value, best first."""
        matrix = as_matrix(rows, self.names, self.ignore_unknown)
        scores = self.transform(matrix).astype(np.float32)
        best, by_column = Best(len(scores), n), matrix.tocsc()
        for start, block in self.blocks():
            stop = start + len(block.mean)
            seen_rows, seen_columns = by_column[:, start:stop].tocoo().coords
            step = max(1, _SCORES_AT_ONCE // (stop - start))
            for first in range(0, len(scores), step):
                chunk = slice(first, first + step)
                values = scores[chunk] @ block.components.T
                values += block.mean
                if exclude_seen:
                    here = (seen_rows >= first) & (seen_rows < first + step)
                    values[seen_rows[here] - first, seen_columns[here]] = -np.inf
                best.offer(chunk, start, values)
        return best.ranked(self.names)

    def similar_items(self, item: Item, n: int = 10) -> list[Scored]:
        """The `n` other items that correlate most with `item`, within the model's subspace."""
        variance = self.explained_variance_
        weight = (variance / (variance[0] or 1)).astype(np.float32)

        def spread(loadings: Floats) -> Floats:
            result: Floats = np.sqrt(np.square(loadings) @ weight) + np.float32(_SEPARATION)
            return result

        (column,) = self.names.columns([item])
        own, best = self.lookup([column]).components, Best(1, n)
        target = own * weight / spread(own)
        for start, block in self.blocks():
            values = target @ block.components.T / spread(block.components)
            if start <= column < start + len(block.mean):
                values[0, column - start] = -np.inf
            best.offer(slice(None), start, values)
        return best.ranked(self.names)[0]

    def top_items(self, n: int = 10) -> list[list[Scored]]:
        """For each component, its `n` largest loadings by magnitude, with their signs."""
        best = Best(self.n_components_, n)
        for start, block in self.blocks():
            best.offer(slice(None), start, np.abs(block.components.T))
        columns, inverse = np.unique(best.columns, return_inverse=True)
        loadings = self.lookup(columns).components
        signed = loadings[inverse, np.arange(self.n_components_)[:, None]]
        return best.ranked(self.names, signed)

    def _weighted(self, rows: Rows) -> tuple[Any, Block]:
        """The weighted rows, narrowed to the items that they have, and those items' parameters."""
        matrix = as_matrix(rows, self.names, self.ignore_unknown)
        used, indices = renumber(matrix.indices, self.n_features_in_)
        block = self._pinned.items(used)
        weighting = self.manifest.model.weighting
        values = weigh(matrix.indptr, indices, matrix.data, weighting, block.idf)
        arrays = (values.astype(np.float64, copy=False), indices, matrix.indptr)
        return type(matrix)(arrays, (matrix.shape[0], len(used))), block

    def _scores(self, x: Any, block: Block) -> Doubles:
        scores = threaded_product(x, block.components)
        scores -= self._mean_scores
        return scores
