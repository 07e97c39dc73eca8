"""Per-column counts, sums and spreads of a shard's entries."""

from typing import Any

import numpy as np
from numba import njit, types
from numpy.typing import NDArray

Array = NDArray[Any]

_WINDOW = 1 << 20  # columns summed at a time, which bounds the memory


def tally(indices: Array, values: Array, columns: int) -> tuple[Array, Array, Array, Array]:
    """The columns that have entries, with their count, sum, and spread about their own mean."""
    values = values.astype(np.float64, copy=False)
    parts = []
    for start in range(0, columns, _WINDOW):
        width = min(_WINDOW, columns - start)
        count, total, spread = np.zeros(width, np.int32), np.zeros(width), np.zeros(width)
        _tally(indices, values, start, count, total, spread)
        used = np.flatnonzero(count).astype(np.int32)
        parts.append((used + np.int32(start), count[used], total[used], spread[used]))
    used, count, total, spread = (np.concatenate(part) for part in zip(*parts, strict=True))
    return used, count, total, spread


_SIGNATURE = types.void(
    types.Array(types.int32, 1, "C", readonly=True),
    types.Array(types.float64, 1, "C", readonly=True),
    types.int64,
    types.int32[::1],
    types.float64[::1],
    types.float64[::1],
)


@njit(_SIGNATURE, nogil=True, cache=True)  # type: ignore[untyped-decorator]
def _tally(
    indices: Array, values: Array, start: int, count: Array, total: Array, spread: Array
) -> None:
    for entry in range(len(indices)):
        column = indices[entry] - start
        if 0 <= column < len(count):
            count[column] += 1
            total[column] += values[entry]
    for entry in range(len(indices)):
        column = indices[entry] - start
        if 0 <= column < len(count):
            off = values[entry] - total[column] / count[column]
            spread[column] += off * off
