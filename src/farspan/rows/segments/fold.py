"""Folds the stored versions of each row into as few as the cuts in use allow."""

import math
from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from farspan.errors import TooLarge, Unavailable
from farspan.kernels.jit import kernel
from farspan.rows.segments.packing import read_entries
from farspan.rows.segments.records import (
    ADD,
    ENTRIES,
    ERASE,
    FLAGS,
    HEAD,
    KEY_BYTES,
    TIDY,
    Offsets,
    Words,
    compare_keys,
    entries_at,
    get_long,
    longs,
    stamp_of,
    write_entries,
)
from farspan.rows.segments.summing import Entries, Scratch, add_up, entries_for, scratch_for, settle

Room = tuple[Entries, Entries, Scratch]  # for a row's entries and their sums

SLICE_ENTRIES = 2**18  # that are plain at one time, unless one row has more
SUM_BYTES = 64  # of memory for each entry of a row that is being sorted and summed

_NEVER_US = 2**62


class Rules(NamedTuple):
    """Versions stay apart if they are later than the horizon, or if a fence lies between them."""

    horizon_us: int  # the caller must have every version up to it
    fences: Offsets = np.empty(0, np.int64)  # the ascending cutoffs that are still in use
    erased_us: int = -1  # no fence protects a version that was replaced or erased by then
    undo_us: int = -1  # but this one does, unless it was erased
    settles: bool = False  # the terms of a sum must not depend on the order of its entries


def fold(
    words: Words, records: Offsets, rules: Rules, spare_bytes: float = math.inf
) -> Iterator[tuple[Words, Offsets]]:
    """Fold `records`, which are in the order of `order_versions`, a slice at a time.

    Yields the words, with new records at their end, and the slice's result. The next slice
    overwrites those.
    """
    parts = [records[each] for each in slices(longs(words, records), words[records + ENTRIES])]
    end, (new_words, entries) = len(words), np.max([_room_needed(words, p) for p in parts], axis=0)
    check_room(entries, SUM_BYTES, spare_bytes)
    if new_words:
        words, old = np.empty(end + new_words, np.uint32), words
        words[:end] = old
    room = entries_for(entries), entries_for(entries), scratch_for(entries)
    for part in parts:
        count = _fold(words, end, part, *rules, room)
        if count < 0:
            raise Unavailable("a stored row is malformed")
        yield words, part[:count]


def slices(hashes: NDArray[np.uint64], entries: NDArray[np.integer]) -> list[slice]:
    """One or more runs of about SLICE_ENTRIES. They keep equal hashes together, which ascend."""
    ends = np.cumsum(entries + HEAD, dtype=np.int64)
    cuts = ends.searchsorted(np.arange(SLICE_ENTRIES, ends.max(initial=0), SLICE_ENTRIES))
    starts = sorted({0, *hashes.searchsorted(hashes[cuts]).tolist()})
    return [slice(*each) for each in pairwise([*starts, len(hashes)])]


def check_room(entries: int, entry_bytes: int, spare_bytes: float) -> None:
    """Raise TooLarge if a row that is longer than a slice needs more than the spare memory."""
    if entries > 2 * SLICE_ENTRIES and entries * entry_bytes > spare_bytes:
        raise TooLarge(
            f"a row of about {entries:,} entries needs {entries * entry_bytes:,} bytes to be "
            f"stored, and this node can spare {spare_bytes:,.0f}; send it in several `add` batches"
        )


@kernel
def _room_needed(words: Words, records: Offsets) -> tuple[int, int]:
    """Bounds on the words of all the records that summing makes, and on one row's entries."""
    total_words = most_entries = size = entries = 0
    sums = False
    for i, record in enumerate(records):
        flags = words[record + FLAGS]
        if i and get_long(words, records[i - 1]) == get_long(words, record):
            sums |= flags & ADD != 0 or stamp_of(words, records[i - 1]) == stamp_of(words, record)
        else:
            total_words += size if sums else 0
            size, entries, sums = 0, 0, False
        sums |= flags & TIDY == 0
        entries += words[record + ENTRIES]
        size += entries_at(words, record) - record + 3 * words[record + ENTRIES]
        most_entries = max(most_entries, entries if sums else 0)
    return total_words + (size if sums else 0), most_entries


@kernel
def _fold(
    words: Words,
    end: int,
    records: Offsets,
    horizon_us: int,
    fences: Offsets,
    erased_us: int,
    undo_us: int,
    settles: bool,
    room: Room,
) -> int:
    count = first = 0
    while first < len(records):
        stop, base = first + 1, first
        while stop < len(records) and compare_keys(words, records[first], records[stop]) == 0:
            before, stamp = stamp_of(words, records[stop - 1]), stamp_of(words, records[stop])
            if stamp != before:
                if stamp > horizon_us or _fenced(fences, before, stamp):
                    break
                if not words[records[stop] + FLAGS] & ADD:
                    base = stop
            stop += 1
        last = records[stop - 1]
        ended_us = _ended_from_us(words, records[first:stop], erased_us, undo_us)
        while count and compare_keys(words, records[count - 1], last) == 0:
            if stamp_of(words, records[count - 1]) < ended_us:
                break
            count -= 1
        first, flags = stop, words[last + FLAGS]
        if flags & ERASE:
            hides = count > 0 and compare_keys(words, records[count - 1], last) == 0
            if not hides and stamp_of(words, last) <= horizon_us:
                continue
        if flags & ERASE or (base == stop - 1 and flags & TIDY):
            records[count] = last
        else:
            merged, end = end, _merge(words, end, records[base:stop], settles, room)
            if end < 0:
                return -1
            records[count] = merged
        count += 1
    return count


@kernel
def _ended_from_us(words: Words, versions: Offsets, erased_us: int, undo_us: int) -> int:
    """The first stamp of the earlier versions that these put an end to, whatever the fences."""
    from_us = _NEVER_US
    for version in versions:
        flags, stamp = words[version + FLAGS], stamp_of(words, version)
        if stamp <= erased_us and not flags & ADD:
            from_us = min(from_us, 0 if flags & ERASE or stamp <= undo_us else undo_us + 1)
    return from_us


@kernel
def _fenced(fences: Offsets, before_us: int, after_us: int) -> bool:
    first = np.searchsorted(fences, before_us)
    return bool(first < len(fences) and fences[first] < after_us)


@kernel
def _repeats(columns: Words) -> bool:
    repeats = False
    for i in range(1, len(columns)):
        repeats |= columns[i] == columns[i - 1]
    return repeats


@kernel
def _merge(words: Words, target: int, versions: Offsets, settles: bool, room: Room) -> int:
    """Write the sum of a row's versions as one record. Return its end, or -1 if it cannot."""
    (columns, values), sums, scratch = room
    total = 0
    for version in versions:
        first, total = total, total + words[version + ENTRIES]
        if not read_entries(words, version, columns[first:], values[first:]):
            return -1
    count = add_up((columns[:total], values[:total]), sums, np.bool_(False), scratch)
    if settles and _repeats(sums[0][:count]):
        count = settle(sums, count)
    last = versions[-1]
    for word in range(entries_at(words, last) - last):
        words[target + word] = words[last + word]
    words[target + FLAGS] = words[versions[0] + FLAGS] & (KEY_BYTES | ADD)
    return int(write_entries(words, target, sums[0][:count], sums[1][:count]))
