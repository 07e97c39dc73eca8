"""Folds the versions of each row into one, with sums that no order or grouping can change.

Entries of one column are added without rounding, as a few non-overlapping float64 terms
(Shewchuk's expansions). Stored rows keep all the terms. Only a shard rounds them, once.
"""

import numpy as np
from numpy.typing import NDArray

from farspan.kernels.jit import kernel
from farspan.rows.records import (
    ADD,
    ENTRIES,
    ERASE,
    FLAGS,
    HEAD,
    KEY_BYTES,
    TIDY,
    Offsets,
    Words,
    columns_at,
    get_long,
    read_entries,
    stamp_of,
    write_entries,
)

Floats = NDArray[np.float64]
Scratch = tuple[Offsets, Floats, Floats]  # each with room for one row's entries

_POSITION_BITS = 31


def fold(
    words: Words, records: Offsets, fences: Offsets, horizon_us: int, rounded: bool
) -> tuple[Words, Offsets]:
    """Fold `records`, which are in hash order. Return the words, with new records, and the result.

    Versions stay apart if they are later than the horizon, or if a fence (a cutoff that is still
    in use) lies between them. The caller must have every version up to the horizon.
    """
    _order_versions(words, records)
    end, (new_words, entries) = len(words), _room_needed(words, records)
    if new_words:
        words, old = np.empty(end + new_words, np.uint32), words
        words[:end] = old
    scratch = np.empty(entries, np.int64), np.empty(entries), np.empty(entries)
    return words, records[: _fold(words, end, records, fences, horizon_us, rounded, scratch)]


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
        size += columns_at(words, record) - record + 3 * words[record + ENTRIES]
        most_entries = max(most_entries, entries if sums else 0)
    return total_words + (size if sums else 0), most_entries


@kernel
def _fold(
    words: Words,
    end: int,
    records: Offsets,
    fences: Offsets,
    horizon_us: int,
    rounded: bool,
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
        first, flags = stop, words[last + FLAGS]
        if flags & ERASE:
            hides = count > 0 and _compare_keys(words, records[count - 1], last) == 0
            if not hides and stamp_of(words, last) <= horizon_us:
                continue
        if flags & ERASE or (base == stop - 1 and flags & TIDY):
            records[count] = last
        else:
            merged, end = end, _merge(words, end, records[base:stop], rounded, scratch)
            records[count] = merged
        count += 1
    return count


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
    while difference == 0 and a + word < columns_at(words, a):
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
    """Write the sum of a row's versions as one record, and return its end."""
    order, values, terms = scratch
    total = 0
    for version in versions:
        total += read_entries(words, version, order[total:], values[total:])
    for i in range(total):
        order[i] = order[i] << _POSITION_BITS | i
    _sort(order[:total])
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
    for word in range(columns_at(words, last) - last):
        words[target + word] = words[last + word]
    words[target + FLAGS] = words[versions[0] + FLAGS] & (KEY_BYTES | ADD)
    return int(write_entries(words, target, order[:count], terms[:count]))


@kernel
def _sort(keys: Offsets) -> None:
    """Shell sort: in place, quick on short rows, and with no quadratic case on sorted runs."""
    gap = 1
    while 3 * gap < len(keys):
        gap = gap * 9 // 4 + 2
    while gap:
        for i in range(gap, len(keys)):
            key, at = keys[i], i
            while at >= gap and keys[at - gap] > key:
                keys[at] = keys[at - gap]
                at -= gap
            keys[at] = key
        gap = 0 if gap == 1 else max(1, (gap - 1) * 4 // 9)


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
