"""Per-column counts, sums and spreads of a shard's entries."""

import numpy as np

from farspan.kernels.jit import Array, frozen, kernel

_WINDOW = 1 << 20  # columns summed at a time, which bounds the memory


def tally(indices: Array, values: Array, columns: int) -> tuple[Array, Array, Array, Array]:
    """The columns that have entries, with their count, sum, and spread about their own mean."""
    indices, values = frozen(indices, np.int32), frozen(values, np.float64)
    parts = []
    for start in range(0, columns, _WINDOW):
        width = min(_WINDOW, columns - start)
        count, total, spread = np.zeros(width, np.int32), np.zeros(width), np.zeros(width)
        _tally(indices, values, start, count, total, spread)
        used = np.flatnonzero(count).astype(np.int32)
        parts.append((used + np.int32(start), count[used], total[used], spread[used]))
    used, count, total, spread = (np.concatenate(part) for part in zip(*parts, strict=True))
    return used, count, total, spread


@kernel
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
