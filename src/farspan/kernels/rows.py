"""Single passes over the entries of a CSR shard, whose indices are known to be in range."""

import numpy as np
from numpy.typing import DTypeLike

from farspan.kernels.jit import Array, element, frozen, inlined, kernel


def rewrite(
    rows: tuple[Array, Array, Array],
    dropped: Array,
    full: Array,
    means: Array,
    scale: float,
    dtype: DTypeLike,
) -> tuple[Array, Array, Array]:
    """The rows times `scale`, less the `means` of the `full` columns, which every row then has.

    The entries at the `dropped` positions, none of them in a full column, are left out. Both
    lists ascend.
    """
    indptr, indices, values = frozen(rows[0], np.int64), frozen(rows[1], np.int32), frozen(rows[2])
    full = np.append(full, np.iinfo(np.int32).max).astype(np.int64)
    room = len(indices) - len(dropped) + (len(indptr) - 1) * (len(full) - 1)
    out = np.empty_like(indptr), np.empty(room, np.int32), np.empty(room, dtype)
    dropped = np.append(dropped, len(indices)).astype(np.int64)
    _rewrite(indptr, indices, values, dropped, full, frozen(means, np.float64), scale, *out)
    return out[0], out[1][: out[0][-1]], out[2][: out[0][-1]]


class Renumbering:
    """Keeps some ascending columns, and numbers them from 0.

    Each 32 columns share a word, with their marks below the count of earlier ones, so the table
    stays in the cache.
    """

    def __init__(self, kept: Array, columns: int) -> None:
        marks = np.zeros(columns + -columns % 32, np.bool_)
        marks[kept] = True
        words = np.packbits(marks, bitorder="little").view("<u4").astype(np.uint64)
        counts = np.bitwise_count(words).astype(np.uint64)
        self._table = frozen((np.cumsum(counts) - counts) << np.uint64(32) | words)

    def rows(self, indptr: Array, indices: Array, values: Array) -> tuple[Array, Array, Array]:
        """CSR rows with only those columns. One value, broadcast, stays so."""
        own = frozen(values if values.strides[0] else np.empty(0, np.float32))
        out = np.empty(len(indptr), np.int64), np.empty(len(indices), np.int32), np.empty_like(own)
        _renumber(frozen(indptr, np.int64), frozen(indices, np.int32), own, self._table, *out)
        count = out[0][-1]
        out[1].resize(count, refcheck=False)
        return out[0], out[1], out[2][:count].copy() if len(own) else values[:count]


@kernel
def _renumber(
    indptr: Array,
    indices: Array,
    values: Array,
    table: Array,
    new_indptr: Array,
    new_indices: Array,
    new_values: Array,
) -> None:
    to = new_indptr[0] = 0
    for row in range(len(indptr) - 1):
        for entry in range(indptr[row], indptr[row + 1]):
            column = element(indices, entry)
            word, bit = element(table, column >> 5), np.uint64(column & 31)
            before = word & (np.uint64(1) << bit) - np.uint64(1)
            new_indices[np.uint64(to)] = (word >> np.uint64(32)) + _ones(before)
            if len(values):
                new_values[np.uint64(to)] = element(values, entry)
            to += int(np.int64(word >> bit & np.uint64(1)))
        new_indptr[row + 1] = to


@inlined
def _ones(word: np.uint64) -> np.uint64:
    """LLVM makes one instruction of this loop."""
    count = np.uint64(0)
    while word:
        word &= word - np.uint64(1)
        count += np.uint64(1)
    return count


@kernel
def _rewrite(
    indptr: Array,
    indices: Array,
    values: Array,
    dropped: Array,
    full: Array,
    means: Array,
    scale: float,
    new_indptr: Array,
    new_indices: Array,
    new_values: Array,
) -> None:
    """`dropped` and `full` each end with a number that is never reached."""
    to = drops = new_indptr[0] = 0
    for row in range(len(indptr) - 1):
        entry, stop = indptr[row], indptr[row + 1]
        for place, column in enumerate(full):
            while entry < stop and element(indices, entry) < column:
                if entry == element(dropped, drops):
                    drops += 1
                else:
                    new_indices[np.uint64(to)] = element(indices, entry)
                    new_values[np.uint64(to)] = element(values, entry) * scale
                    to += 1
                entry += 1
            if place < len(means):
                value = 0.0
                if entry < stop and element(indices, entry) == column:
                    value = element(values, entry)
                    entry += 1
                new_indices[to], new_values[to] = column, (value - means[place]) * scale
                to += 1
        new_indptr[row + 1] = to
