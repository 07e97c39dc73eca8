"""Single passes over the entries of a CSR shard, whose indices are known to be in range."""

import numpy as np
from numpy.typing import DTypeLike

from farspan.kernels.jit import Array, element, frozen, kernel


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
