"""Tells loads apart by their lines, whatever their order, and however they are split into files.

It has two sums, modulo 2**64, over all lines. Sites keep both to recognise a rerun, so neither can
ever change. The `content` sums the product of hashes of the key, item and value, which may stay the
same if a key and its item change places. The `checksum` sums a hash of the whole line, so other
lines share it only by chance. Loads from before release 0.8.0 have only the first.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from farspan.inputs.ids import scramble

_ODD = np.uint64(1)  # an even factor would lose bits
_KEY_STEP = np.uint64(0xD1B54A32D192ED03)  # so that a key's hash is unrelated to an item's
_ONE = scramble(np.ones(1).view(np.uint64))[0]


class Fingerprint(NamedTuple):
    total: int = 0
    lines: int = 0
    mixed: int = 0

    def plus(self, other: "Fingerprint") -> "Fingerprint":
        return Fingerprint(*((a + b) % 2**64 for a, b in zip(self, other, strict=True)))

    @property
    def content(self) -> str:
        return f"{self.total:016x}{self.lines:x}"

    @property
    def checksum(self) -> str:
        return f"{self.mixed:016x}"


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
    lengths, salts = np.diff(indptr), scramble(keys, _KEY_STEP)
    sums, filled = np.maximum(lengths, 1).astype(np.uint64), lengths > 0
    lines = [salts]
    if items is not None and values is not None and len(items):
        if len(values):
            factors = scramble(values.astype(np.float64, copy=False).view(np.uint64))
            factors ^= _ONE
            factors |= _ODD
            items *= factors
        entries = items if order is None else items[order]
        sums[filled] = np.add.reduceat(entries, indptr[:-1][filled])
        entries += np.repeat(salts, lengths)
        lines = [entries, salts[~filled]]
    mixed = sum(int(scramble(each).sum()) for each in lines) % 2**64
    return Fingerprint(int((scramble(keys) | _ODD) @ sums), int(lengths.sum()), mixed)
