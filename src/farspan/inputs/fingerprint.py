"""Tells loads apart by their lines, whatever their order, and however they are split into files.

It is the sum, modulo 2**64, of a hash of each line's key times a hash of its item and value. Sites
keep it to recognise a rerun, so it can never change.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from farspan.inputs.ids import scramble

BLOCK = 2**16  # entries, whose hashes stay in the cache

_MULTIPLIER = np.uint64(0xD1342543DE82EF95)


class Fingerprint(NamedTuple):
    total: int = 0
    lines: int = 0

    def plus(self, other: "Fingerprint") -> "Fingerprint":
        return Fingerprint((self.total + other.total) % 2**64, self.lines + other.lines)

    def __str__(self) -> str:
        return f"{self.total:016x}{self.lines:x}"


def fingerprint(
    keys: NDArray[np.uint64],
    indptr: NDArray[Any],
    items: NDArray[Any] | None = None,
    values: NDArray[Any] | None = None,
    order: NDArray[Any] | None = None,
) -> Fingerprint:
    """Of some rows, given their keys' hashes. `indptr` is that of the entries in `order`."""
    lengths = np.diff(indptr).astype(np.uint64)
    sums = np.maximum(lengths, 1)
    if items is not None and values is not None and len(items):
        hashes = np.empty(len(items), np.uint64)
        for start in range(0, len(items), BLOCK):
            block, part = hashes[start : start + BLOCK], slice(start, start + BLOCK)
            np.multiply(items[part], _MULTIPLIER, out=block, dtype=np.uint64, casting="unsafe")
            block ^= values[part].astype(np.float64, copy=False).view(np.uint64)
            scramble(block)
        filled = lengths > 0
        sums[filled] = np.add.reduceat(
            hashes if order is None else hashes[order], indptr[:-1][filled]
        )
    return Fingerprint(int((scramble(keys.copy()) | np.uint64(1)) @ sums), int(lengths.sum()))
