"""Chooses the records that make up each row at a cut.

A row is the sum of its versions that nothing later has ended. An erasure ends all earlier ones,
and a `replace` those of its own day. A dataset without a window has a single day.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from farspan.kernels.jit import kernel
from farspan.kernels.vectors import prefetch
from farspan.rows.segments import segment
from farspan.rows.segments.records import (
    ADD,
    AHEAD,
    COUNTS,
    DAY_SHIFT,
    ENTRIES,
    ERASE,
    FLAGS,
    HEAD,
    KEY_BYTES,
    OFFSET,
    ONES,
    Offsets,
    Words,
    compare_keys,
    end_of,
    entries_at,
    get_long,
    longs,
    mix,
    stamp_of,
)
from farspan.rows.segments.segment import Runs
from farspan.rows.texts import Texts, offsets_of

Hashes = NDArray[np.uint64]
Mask = NDArray[np.bool_]

ROW = np.dtype(
    [
        ("hash", "u8"),
        ("entries", "i8"),  # of its records, before they are summed
        ("records", "i4"),
        ("days", "i2"),  # that those are of
        ("counts", "?"),  # all their values are counts
        ("fresh", "?"),  # it was replaced or erased before its oldest record, or by one of them
    ]
)
_SPARE_SHARE = 0.2  # of the words, above which the records that count are copied out


class Versions(NamedTuple):
    """Some rows in hash order, and their records, one row's after another's."""

    words: Words
    records: Offsets
    rows: NDArray[np.void]  # of the type ROW
    negated: Mask = np.empty(0, np.bool_)  # for each record, if any are to be subtracted

    @property
    def hashes(self) -> Hashes:
        return np.ascontiguousarray(self.rows["hash"], np.uint64)

    def first_records(self) -> Offsets:
        return self.records[offsets_of(self.rows["records"])[:-1]]

    def keys(self) -> Texts:
        firsts = self.first_records()
        lengths = (self.words[firsts + FLAGS] & KEY_BYTES).astype(np.int64)
        offsets = offsets_of(lengths)
        places = np.repeat(4 * (firsts + HEAD) - offsets[:-1], lengths) + np.arange(offsets[-1])
        return Texts(offsets, self.words.view(np.uint8)[places])

    def fingerprints(self, salt: np.uint64) -> Hashes:
        """A second hash of each key. Without the salt, nobody can choose keys that share it."""
        _fingerprint(self.words, self.first_records(), salt, found := np.empty_like(self.hashes))
        return found

    def where(self, wanted: Mask) -> "Versions":
        """Some of the rows."""
        assert not len(self.negated)
        if wanted.all():
            return self
        own = self.records[np.repeat(wanted, self.rows["records"])]
        return Versions(self.words, own, self.rows.compress(wanted))


def versions_at(
    runs: Runs, cutoff_us: int, without: Sequence[int] = (), only: Hashes | None = None
) -> Versions:
    """The rows as they were at the cutoff. `without` and `only` choose among their key hashes."""
    words, found, days = segment.scan_days(runs, cutoff_us)
    if only is not None:
        found = found[np.isin(longs(words, found & OFFSET), only)]
    if without:
        found = found[~np.isin(longs(words, found & OFFSET), np.array(without, np.uint64))]
    rows, replaced = np.empty(len(found), ROW), np.full((days, 2), -1)
    first_row, first, size = _choose(words, found, rows, replaced)
    found = found[first:].copy()
    if size < (1 - _SPARE_SHARE) * len(words):
        words, found = segment.gather(words, found, packs=False)
    return Versions(words, found, rows[first_row:].copy())


def among(hashes: Hashes, ascending: Hashes) -> Mask:
    """`np.isin`, without its sorts."""
    if not len(ascending):
        return np.zeros(len(hashes), np.bool_)
    return np.equal(ascending.take(ascending.searchsorted(hashes), mode="clip"), hashes)


def combined(hashes: Hashes, added: list[Versions], subtracted: list[Versions]) -> Versions:
    """Rows with these ascending hashes, and all their records. It notes only their sizes."""
    parts = [part.where(among(part.hashes, hashes)) for part in added + subtracted]
    bases = offsets_of(np.array([len(part.words) for part in parts]))
    words = np.concatenate([part.words for part in parts])
    found = np.concatenate([part.records + base for part, base in zip(parts, bases, strict=False)])
    own, rows = np.concatenate([part.rows for part in parts]), np.zeros(len(hashes), ROW)
    places, rows["hash"] = hashes.searchsorted(own["hash"]), hashes
    for size in "records", "entries":
        rows[size] = np.bincount(places, own[size], len(hashes))
    found = found[np.argsort(np.repeat(places, own["records"]), kind="stable")]
    negated = found >= bases[len(added)]
    return Versions(words, found, rows, negated if negated.any() else negated[:0])


@kernel
def _fingerprint(words: Words, records: Offsets, salt: np.uint64, found: Hashes) -> None:
    for i, record in enumerate(records):
        state = mix(salt ^ np.uint64(words[record + FLAGS] & KEY_BYTES))
        for word in words[record + HEAD : entries_at(words, record)]:
            state = mix(state ^ np.uint64(word))
        found[i] = state


@kernel
def _choose(
    words: Words, found: Offsets, rows: NDArray[np.void], replaced: Offsets
) -> tuple[int, int, int]:
    """Fill the ends of `rows` and `found`. Return where both begin, and the records' words.

    `replaced` has, for each day, the last row that had it and the stamp from which that counts.
    """
    first_row, kept, size, at = len(rows), len(found), 0, len(found) - 1
    while at >= 0:
        newest, stop = found[at] & OFFSET, kept
        entries, days, counts, fresh, erased = 0, 0, True, False, False
        while at >= 0 and compare_keys(words, found[at] & OFFSET, newest) == 0:
            prefetch(words, found[max(at - AHEAD, 0)] & OFFSET)
            record, day = found[at] & OFFSET, found[at] >> DAY_SHIFT
            flags, stamp, at = words[record + FLAGS], stamp_of(words, record), at - 1
            erased |= flags & ERASE != 0
            fresh |= flags & ADD == 0
            if not erased and replaced[day, 0] != newest:
                replaced[day, 0], replaced[day, 1], days = newest, 0, days + 1
            if not erased and stamp >= replaced[day, 1]:
                if not flags & ADD:
                    replaced[day, 1] = stamp
                kept -= 1
                found[kept] = record
                entries += words[record + ENTRIES]
                counts &= (flags & (ONES | COUNTS) != 0) | (words[record + ENTRIES] == 0)
                size += end_of(words, record) - record
        if kept < stop:
            first_row -= 1
            row = rows[first_row]
            row["hash"], row["records"] = get_long(words, newest), stop - kept
            row["entries"], row["days"], row["counts"], row["fresh"] = entries, days, counts, fresh
    return first_row, kept, size
