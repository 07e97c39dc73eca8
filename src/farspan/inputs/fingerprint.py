"""Tells loads apart by their lines, whatever their order, and however they are split into files.

It is the sum, modulo 2**64, over all lines, of the product of hashes of the key, item and value.
Sites keep it to recognise a rerun, so it can never change.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from farspan.inputs.ids import scramble

_ODD = np.uint64(1)  # an even factor would lose bits
_ONE = scramble(np.ones(1).view(np.uint64))[0]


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
    items: NDArray[np.uint64] | None = None,
    values: NDArray[Any] | None = None,
    order: NDArray[Any] | None = None,
) -> Fingerprint:
    """Of some rows, given the hashes of their keys, and of their entries' items, which it spoils.

    `values` may be empty if all are 1. `indptr` is that of the entries in `order`.
    """
    lengths = np.diff(indptr).astype(np.uint64)
    sums, filled = np.maximum(lengths, 1), lengths > 0
    if items is not None and values is not None and len(items):
        if len(values):
            factors = scramble(values.astype(np.float64, copy=False).view(np.uint64))
            factors ^= _ONE
            factors |= _ODD
            items *= factors
        sums[filled] = np.add.reduceat(
            items if order is None else items[order], indptr[:-1][filled]
        )
    return Fingerprint(int((scramble(keys) | _ODD) @ sums), int(lengths.sum()))
