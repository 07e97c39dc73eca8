"""Folds the versions of each row into one, with sums that no order or grouping can change.

Entries of one column are added without rounding, as a few non-overlapping float64 terms
(Shewchuk's expansions). Stored rows keep all the terms. Only a shard rounds them, once.
"""

import math
from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from farspan.errors import TooLarge, Unavailable
from farspan.kernels.jit import element, kernel
from farspan.rows.segments.packing import read_entries
from farspan.rows.segments.planes import Numbers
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
    entries_at,
    get_long,
    longs,
    stamp_of,
    write_entries,
)

Floats = NDArray[np.float64]
Scratch = tuple[Numbers, Floats, Offsets, Floats, Offsets]  # four for a row's entries; a tally

SLICE_ENTRIES = 2**18  # that are plain at one time, unless one row has more
SUM_BYTES = 64  # of memory for each entry of a row that is being sorted and summed

_NEVER_US = 2**62
_POSITION_BITS = 31
_DIGIT_BITS = 7
_FEW = 24  # entries, which need no radix sort


class Rules(NamedTuple):
    """Versions stay apart if they are later than the horizon, or if a fence lies between them."""

    horizon_us: int  # the caller must have every version up to it
    fences: Offsets = np.empty(0, np.int64)  # cutoffs that are still in use
    rounded: bool = False
    erased_us: int = -1  # no fence protects a version that was replaced or erased by then
    undo_us: int = -1  # but this one does, unless it was erased


def fold(
    words: Words, records: Offsets, rules: Rules, spare_bytes: float = math.inf
) -> Iterator[tuple[Words, Offsets]]:
    """Fold `records`, which are in hash order, a slice at a time.

    Yields the words, with new records at their end, and the slice's result. The next slice
    overwrites those.
    """
    _order_versions(words, records)
    parts = [records[each] for each in slices(longs(words, records), words[records + ENTRIES])]
    end, (new_words, entries) = len(words), np.max([_room_needed(words, p) for p in parts], axis=0)
    check_room(entries, SUM_BYTES, spare_bytes)
    if new_words:
        words, old = np.empty(end + new_words, np.uint32), words
        words[:end] = old
    rooms = [np.empty(entries, dtype) for dtype in (np.uint32, np.float64, np.int64, np.float64)]
    scratch = (*rooms, np.empty(2**_DIGIT_BITS, np.int64))
    for part in parts:
        count = _fold(words, end, part, *rules, scratch)
        if count < 0:
            raise Unavailable("a stored row is malformed")
        yield words, part[:count]


def keep_days_apart(words: Words, records: Offsets, begins: Offsets, days: Offsets) -> Offsets:
    """The records that count if a `replace` ends only its own day's versions. They become `add`s.

    The records from each of `begins` to the next are of one of `days`.
    """
    _order_versions(words, records)
    distinct, numbers = np.unique(days, return_inverse=True)
    numbers = numbers[begins.searchsorted(records, "right") - 1]
    return records[_keep_days_apart(words, records, numbers, np.full(len(distinct), -1)) :]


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
def _keep_days_apart(words: Words, records: Offsets, days: Offsets, replaced_in: Offsets) -> int:
    """Move the records that count to the end, newest last, and return where they start."""
    kept, row, erased = len(records), np.int64(-1), False  # a row goes by its newest record
    for i in range(len(records) - 1, -1, -1):
        record = records[i]
        if row < 0 or _compare_keys(words, record, row):
            row, erased = record, False
        erased |= words[record + FLAGS] & ERASE != 0
        if not erased and replaced_in[days[i]] != row:
            if not words[record + FLAGS] & ADD:
                replaced_in[days[i]] = row
            words[record + FLAGS] |= ADD
            kept -= 1
            records[kept] = record
    return kept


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
    rounded: bool,
    erased_us: int,
    undo_us: int,
    scratch: Scratch,
) -> int:
    count = first = 0
    while first < len(records):
        stop, base = first + 1, first
        while stop < len(records) and _compare_keys(words, records[first], records[stop]) == 0:
            before, stamp = stamp_of(words, records[stop - 1]), stamp_of(words, records[stop])
            if stamp != before:
                if stamp > horizon_us or _fenced(fences, before, stamp):
                    break
                if not words[records[stop] + FLAGS] & ADD:
                    base = stop
            stop += 1
        last = records[stop - 1]
        ended_us = _ended_from_us(words, records[first:stop], erased_us, undo_us)
        while count and _compare_keys(words, records[count - 1], last) == 0:
            if stamp_of(words, records[count - 1]) < ended_us:
                break
            count -= 1
        first, flags = stop, words[last + FLAGS]
        if flags & ERASE:
            hides = count > 0 and _compare_keys(words, records[count - 1], last) == 0
            if not hides and stamp_of(words, last) <= horizon_us:
                continue
        if flags & ERASE or (base == stop - 1 and flags & TIDY):
            records[count] = last
        else:
            merged, end = end, _merge(words, end, records[base:stop], rounded, scratch)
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
    fenced = False
    for fence in fences:
        fenced |= before_us <= fence < after_us
    return fenced


@kernel
def _compare_keys(words: Words, a: int, b: int) -> int:
    """Zero for the same key. Else a fixed order among keys of the same hash."""
    if get_long(words, a) != get_long(words, b):
        return 1
    difference = int(np.int64(words[a + FLAGS] & KEY_BYTES) - (words[b + FLAGS] & KEY_BYTES))
    word = HEAD
    while difference == 0 and a + word < entries_at(words, a):
        difference = int(np.int64(words[a + word]) - np.int64(words[b + word]))
        word += 1
    return difference


@kernel
def _order_versions(words: Words, records: Offsets) -> None:
    """Sort each run of equal hashes by key and stamp. Runs arrive almost sorted."""
    for i in range(1, len(records)):
        record, at = records[i], i
        while at > 0 and get_long(words, records[at - 1]) == get_long(words, record):
            order = _compare_keys(words, records[at - 1], record)
            if order == 0:
                order = stamp_of(words, records[at - 1]) - stamp_of(words, record)
            if order <= 0:
                break
            records[at] = records[at - 1]
            at -= 1
        records[at] = record


@kernel
def _merge(words: Words, target: int, versions: Offsets, rounded: bool, scratch: Scratch) -> int:
    """Write the sum of a row's versions as one record. Return its end, or -1 if it cannot."""
    columns, values, order, terms, tally = scratch
    total = 0
    for version in versions:
        first, total = total, total + words[version + ENTRIES]
        if not read_entries(words, version, columns[first:total], values[first:total]):
            return -1
    for i in range(total):
        order[i] = np.int64(columns[i]) << _POSITION_BITS | i
    _sort(order[:total], terms.view(np.int64)[:total], tally)
    count = i = 0
    while i < total:
        column, first = order[i] >> _POSITION_BITS, count
        while i < total and order[i] >> _POSITION_BITS == column:
            count = _add_term(terms, first, count, values[order[i] & (1 << _POSITION_BITS) - 1])
            i += 1
        if rounded and count > first + 1:
            terms[first] = _round_terms(terms[first:count])
            count = first + 1
        for term in range(first, count):
            order[term] = column  # terms never outnumber the entries already read
    last = versions[-1]
    for word in range(entries_at(words, last) - last):
        words[target + word] = words[last + word]
    words[target + FLAGS] = words[versions[0] + FLAGS] & (KEY_BYTES | ADD)
    return int(write_entries(words, target, order[:count], terms[:count]))


@kernel
def _sort(keys: Offsets, spare: Offsets, tally: Offsets) -> None:
    """Sort by the 28 bits above the position, stably."""
    if len(keys) > _FEW:
        for shift in range(_POSITION_BITS, _POSITION_BITS + 4 * _DIGIT_BITS, 2 * _DIGIT_BITS):
            _sort_by_digit(keys, spare, tally, shift)
            _sort_by_digit(spare, keys, tally, shift + _DIGIT_BITS)
        return
    for i in range(1, len(keys)):
        key, at = keys[i], i
        while at and keys[at - 1] > key:
            keys[at] = keys[at - 1]
            at -= 1
        keys[at] = key


@kernel
def _sort_by_digit(keys: Offsets, target: Offsets, tally: Offsets, shift: int) -> None:
    mask, start = len(tally) - 1, 0
    for digit in range(len(tally)):
        tally[digit] = 0
    for key in keys:
        tally[np.uint64(key >> shift & mask)] += 1
    for digit in range(len(tally)):
        tally[digit], start = start, start + tally[digit]
    for key in keys:
        place = element(tally, key >> shift & mask)
        target[np.uint64(place)], tally[np.uint64(key >> shift & mask)] = key, place + 1


@kernel
def _add_term(terms: Floats, first: int, stop: int, x: float) -> int:
    """Add x exactly to the non-zero, ascending terms[first:stop]. Return their new end."""
    kept = first
    for i in range(first, stop):
        y = terms[i]
        if abs(x) < abs(y):
            x, y = y, x
        high = x + y
        low = y - (high - x)
        if low != 0:
            terms[kept] = low
            kept += 1
        x = high
    if x != 0:
        terms[kept] = x
        kept += 1
    return kept


@kernel
def _round_terms(terms: Floats) -> float:
    """The float64 nearest to the terms' exact sum, as `math.fsum` gives it."""
    rest = len(terms) - 1
    high, low = terms[rest], 0.0
    while rest > 0 and low == 0:
        rest -= 1
        before = high
        high = before + terms[rest]
        low = terms[rest] - (high - before)
    pushes_past_a_tie = rest > 0 and (low < 0) == (terms[rest - 1] < 0)
    if pushes_past_a_tie and (high + 2 * low) - high == 2 * low:
        high += 2 * low
    return float(high)
