"""Tells loads apart by their lines, whatever their order, and however they are split into files.

It is the sum, modulo 2**64, over all lines, of the product of hashes of the key, item and value.
Sites keep it to recognise a rerun, so it can never change.
"""

import threading
from collections import Counter
from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from farspan.inputs.entries import Entries
from farspan.inputs.ids import as_texts, hash_texts, scramble
from farspan.rows.samples import COUNT_BITS, SENT_LINES, lines_in

HEAD_LINES = 2**12

_SIEVE = 2**18
_ODD = np.uint64(1)  # an even factor would lose bits
_ONE = scramble(np.ones(1).view(np.uint64))[0]


class Fingerprint(NamedTuple):
    total: int = 0
    lines: int = 0

    @classmethod
    def of(cls, content: str) -> "Fingerprint":
        return cls(int(content[:16], 16), lines_in(content))

    def plus(self, other: "Fingerprint") -> "Fingerprint":
        return Fingerprint((self.total + other.total) % 2**64, self.lines + other.lines)

    def __str__(self) -> str:
        return f"{self.total:016x}{self.lines:x}"


class Lowest:
    """Collects a load's sample, in the form of `rows.samples`, from any number of threads.

    It also counts the lines of the `sought` numbers, however high their hashes are.
    """

    def __init__(self, sought: Iterable[int] = ()) -> None:
        self._sought = np.unique(np.fromiter(sought, np.uint64) >> np.uint64(COUNT_BITS))
        self._found: Counter[int] = Counter()
        self._counts: Counter[int] = Counter()
        self._bar = 2**64 - 1  # no line above it is among the lowest
        self._lock = threading.Lock()

    def offer(
        self, keys: NDArray[np.uint64], indptr: NDArray[Any], items: NDArray[np.uint64]
    ) -> None:
        """Takes the entries in order of row, and `items` as `fingerprint` has left them."""
        lines = scramble(items ^ np.repeat(scramble(keys), np.diff(indptr)))
        lines >>= np.uint64(COUNT_BITS + 1)
        found = np.unique(lines[lines <= np.uint64(self._bar)], return_counts=True)
        met = np.unique(lines[_among(lines, self._sought)], return_counts=True)
        with self._lock:
            self._found.update(dict(zip(*(each.tolist() for each in met), strict=True)))
            self._counts.update(
                dict(zip(*(each[:SENT_LINES].tolist() for each in found), strict=True))
            )
            self._counts = Counter(dict(sorted(self._counts.items())[:SENT_LINES]))
            if len(self._counts) == SENT_LINES:
                self._bar = max(self._counts)

    def sample(self) -> list[int]:
        return _numbers(self._counts)

    def found(self) -> list[int]:
        return _numbers(self._found)


def _numbers(counts: Counter[int]) -> list[int]:
    return [line << COUNT_BITS | min(count, 2**COUNT_BITS - 1) for line, count in counts.items()]


def _among(lines: NDArray[np.uint64], sought: NDArray[np.uint64]) -> NDArray[np.intp]:
    """Their positions. The lowest bits rule out nearly all others without a search."""
    possible, mask = np.zeros(_SIEVE, bool), np.uint64(_SIEVE - 1)
    possible[sought & mask] = True
    at = np.flatnonzero(possible[lines & mask])
    return at[np.isin(lines[at], sought)]


def heads(first: Entries) -> list[int]:
    """Hashes of a file's first 1, 2, 4 ... lines. If it grows, the last one is still among them."""
    lines = scramble(first.values[:HEAD_LINES].astype(np.float64).view(np.uint64))
    keys = first.keys
    if first.indptr is not None:
        keys = keys.take(first.indptr.searchsorted(np.arange(len(lines)), "right") - 1)
    for ids in keys, first.items:
        lines = scramble(lines ^ hash_texts(as_texts(ids[:HEAD_LINES])))
    sums = np.cumsum(lines)
    return [int(sums[2**power - 1]) for power in range(len(lines).bit_length())]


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
