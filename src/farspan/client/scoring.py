"""The array work behind a model's methods."""

from collections.abc import Iterator
from itertools import islice, repeat
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from farspan.client.items import Item, ItemNames
from farspan.config import usable_cores
from farspan.errors import BadInput
from farspan.inputs.pool import Pool

_PANEL = 32  # components multiplied at once, which bounds their float64 copy
_FLOPS_PER_THREAD = 2e7


class Scored(NamedTuple):
    """An item, by name if the dataset has a catalogue, and its score."""

    item: Item
    score: float


def renumber(indices: NDArray[Any], width: int) -> tuple[NDArray[Any], NDArray[Any]]:
    """The columns in use, and each entry's place among them."""
    if len(indices) < width // 16:
        return np.unique(indices, return_inverse=True)
    used = np.zeros(width, bool)
    used[indices] = True
    return np.flatnonzero(used), (np.cumsum(used, dtype=np.int32) - 1)[indices]


def threaded_product(x: Any, w: NDArray[np.float32]) -> NDArray[np.float64]:
    """CSR `x` times `w`, in float64, since centring may cancel most of the result."""
    result = np.empty((x.shape[0], w.shape[1]))

    def multiply(start: int) -> None:
        panel = slice(start, start + _PANEL)
        result[:, panel] = x @ w[:, panel].astype(np.float64)

    starts = range(0, w.shape[1], _PANEL)
    threads = min(usable_cores(), int(x.nnz * w.shape[1] / _FLOPS_PER_THREAD))
    if threads > 1:
        with Pool(threads) as pool:
            list(pool.map(multiply, starts))
    else:
        for start in starts:
            multiply(start)
    return result


class Best:
    """The `n` highest values in each of `rows` rows, whose columns arrive block by block."""

    def __init__(self, rows: int, n: int) -> None:
        if n < 1:
            raise BadInput(f"n is {n}, but must be at least 1")
        self.columns = np.zeros((rows, n), np.int64)
        self.values = np.full((rows, n), -np.inf, np.float32)

    def offer(self, rows: slice, columns: NDArray[Any], values: NDArray[Any]) -> None:
        """Take in the `values` of some columns, of which minus infinity excludes one."""
        n, old_values, old_columns = self.columns.shape[1], self.values[rows], self.columns[rows]
        # After the first blocks, few values beat a row's worst, so sort only those.
        floor = old_values.min(axis=1, keepdims=True)
        if np.isinf(floor).any() and values.shape[1] > n:
            floor = np.maximum(floor, np.partition(values, -n, axis=1)[:, [-n]])
            better = values >= floor
        else:
            better = values > floor
        row, column = np.divmod(np.flatnonzero(better), values.shape[1])
        owners = np.concatenate([np.repeat(np.arange(len(values)), n), row])
        merged = np.concatenate([old_values.ravel(), values[row, column]])
        order = np.lexsort((-merged, owners))
        top = order[np.searchsorted(owners[order], np.arange(len(values)))[:, None] + np.arange(n)]
        old_columns[:] = np.concatenate([old_columns.ravel(), columns[column]])[top]
        old_values[:] = merged[top]

    def ranked(self, names: ItemNames, scores: NDArray[Any] | None = None) -> list[list[Scored]]:
        """Each row's items, best first. `scores`, shaped like `columns`, are shown if given."""
        real, columns = np.isfinite(self.values), self.columns
        shown = self.values if scores is None else scores
        fields = zip(names.of(columns[real].tolist()), shown[real].tolist(), strict=True)
        pairs: Iterator[Any] = map(tuple.__new__, repeat(Scored), fields)  # skips a Python call
        return [list(islice(pairs, count)) for count in real.sum(axis=1).tolist()]
