"""The fixed-point form in which shards' parts of X'Z add up to the same bits in any order."""

from collections.abc import Sequence
from typing import Any

import numpy as np

from farspan.kernels.dense import add_rows, rescale
from farspan.solver.arrays import Array


def coarse_bits(rows: int) -> int:
    """Enough bits for ordinary rounds, and so few that most items' parts fit into int16.

    Chance alone makes a product 1 / sqrt(rows) of its bound, and this resolves that to 11 bits.
    """
    return min(30, 11 + rows.bit_length() // 2)


class FixedPoint:
    """Scales one strip of X'Z by its bound |x_i' z_j| <= |x_i| |z_j|, which no part can pass."""

    def __init__(
        self, item_lengths: Array, score_lengths: Array, dtype: Any, bits: int | None
    ) -> None:
        size_bytes = np.dtype(dtype).itemsize
        self._integer, bits = np.dtype(f"i{size_bytes}"), bits or 8 * size_bytes - 2
        # Lengths this far below the largest column's, which is about 1, only need to stay finite.
        self.item_scale: Array = (1 / np.maximum(item_lengths, 2.0**-40)).astype(dtype)
        self.score_scale: Array = (2.0**bits / np.maximum(score_lengths, 2.0**-40)).astype(dtype)

    def add(self, total: Array | None, parts: Sequence[Array]) -> Array:
        """Add alternating items and their rows to a sum, in place, or start one."""
        if total is None:
            total = np.zeros((len(self.item_scale), len(self.score_scale)), self._integer)
        for items, part in zip(parts[::2], parts[1::2], strict=True):
            add_rows(total, items, part)
        return total

    def value(self, total: Array, centre: Array, score_sums: Array) -> Array:
        """A sum as floats, corrected for the part of the mean that the rows leave implicit."""
        return rescale(total, 1 / self.item_scale, 1 / self.score_scale, centre, score_sums)
