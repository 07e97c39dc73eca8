"""Sorts a row's entries and adds up those of one column, so that no order or grouping matters.

Sums are made without rounding, as a few non-overlapping float64 terms (Shewchuk's expansions).
Stored rows keep all the terms. Only a shard rounds them, once.
"""

from typing import Any

import numpy as np
from numba import types
from numba.extending import intrinsic
from numpy.typing import NDArray

from farspan.kernels.jit import inlined, kernel
from farspan.rows.segments.planes import Numbers

Floats = NDArray[np.float64]
Bitmap = NDArray[np.uint64]
Entries = tuple[Numbers, Floats]  # columns and values
Scratch = tuple[Numbers, Bitmap, Numbers]  # each entry's rank; a bitmap; the bits before each word

_WORD_BITS = 6  # of a column, that choose its bit in a word of the bitmap
_WORDS_AN_ENTRY = 4  # up to which a longer bitmap costs less than a further level
_AMPLE_WORDS = 2**18


def entries_for(count: int) -> Entries:
    return np.empty(count, np.uint32), np.empty(count, np.float64)


def scratch_for(entries: int) -> Scratch:
    words = max(entries, min(_WORDS_AN_ENTRY * entries, _AMPLE_WORDS)) + 1
    return np.empty(entries, np.uint32), np.empty(words, np.uint64), np.empty(words, np.uint32)


@kernel
def add_up(entries: Entries, sums: Entries, rounded: bool, scratch: Scratch) -> int:
    """Write each column's non-zero terms to `sums`, in ascending order, and return their number."""
    (columns, values), (distinct, terms), ranks = entries, sums, scratch[0]
    count = _rank(columns, scratch)
    if count == len(columns):
        for i in range(len(columns)):
            distinct[ranks[i]], terms[ranks[i]] = columns[i], values[i]
    else:
        for rank in range(count):
            terms[rank] = 0
        exact = True
        for i in range(len(columns)):
            rank, value = ranks[i], values[i]
            before = terms[rank]
            total = before + value
            exact &= (total - before == value) & (total - value == before)
            distinct[rank], terms[rank] = columns[i], total
        if not exact:
            return int(_add_as_terms(entries, sums, count, rounded, scratch))
    return int(_drop_zeros(distinct, terms[:count]))


@inlined
def _rank(columns: Numbers, scratch: Scratch) -> int:
    """Give each column its rank among the distinct ones, and return their number.

    A rank is the number of bits before a column's own in a bitmap of all, which takes no branch to
    find. If that bitmap would be mostly empty, the columns' high bits are ranked first, and the
    next level has a word only for each of those that occur.
    """
    ranks, bitmap, before = scratch
    highest, shift = np.uint32(0), 0
    for i in range(len(columns)):
        highest = max(highest, columns[i])
    while highest >> shift + _WORD_BITS > min(_WORDS_AN_ENTRY * len(columns), len(bitmap) - 1):
        shift += _WORD_BITS
    for i in range(len(columns)):
        ranks[i] = columns[i] >> shift + _WORD_BITS
    count = int(np.int64(highest >> shift + _WORD_BITS)) + 1
    while shift >= 0:
        words, count = count, 0
        for word in range(words):
            bitmap[word] = 0
        for i in range(len(columns)):
            bitmap[ranks[i]] |= _bit(columns[i] >> shift)
        for word in range(words):
            before[word] = count
            count += _count_bits(bitmap[word])
        for i in range(len(columns)):
            lower = bitmap[ranks[i]] & _bit(columns[i] >> shift) - np.uint64(1)
            ranks[i] = before[ranks[i]] + _count_bits(lower)
        shift -= _WORD_BITS
    return count


@inlined
def _bit(number: int) -> np.uint64:
    return np.uint64(1) << np.uint64(number & 2**_WORD_BITS - 1)


@intrinsic  # type: ignore[untyped-decorator]
def _count_bits(_: Any, word: Any) -> Any:
    return types.int64(types.uint64), lambda _, builder, __, words: builder.ctpop(words[0])


@inlined
def _drop_zeros(columns: Numbers, values: Floats) -> int:
    zeros = kept = 0
    for i in range(len(values)):
        zeros += values[i] == 0
    for i in range(len(values) if zeros else 0):
        columns[kept], values[kept] = columns[i], values[i]
        kept += values[i] != 0
    return len(values) - zeros


@kernel
def _add_as_terms(
    entries: Entries, sums: Entries, distinct: int, rounded: bool, scratch: Scratch
) -> int:
    """`add_up` for ranked entries of which some sum does not fit one float64."""
    (columns, values), terms, (ranks, order, ends) = entries, sums[1], scratch
    for rank in range(distinct + 1):
        ends[rank] = 0
    for i in range(len(columns)):
        ends[ranks[i] + 1] += 1
    for rank in range(distinct):
        ends[rank + 1] += ends[rank]
    for i in range(len(columns)):
        order[ends[ranks[i]]] = i
        ends[ranks[i]] += 1
    count = start = 0
    for rank in range(distinct):
        first = count
        for i in order[start : ends[rank]]:
            count = _add_term(terms, first, count, values[i])
        if rounded and count > first + 1:
            terms[first] = _round_off(terms[first:count])[0]
            count = first + 1
        for term in range(first, count):
            sums[0][term] = columns[order[start]]
        start = ends[rank]
    return count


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
def settle(sums: Entries, count: int) -> int:
    """Rewrite the terms that `add_up` gave so that they depend only on their sums.

    Each becomes the float64 nearest to what the larger ones leave. Returns their new number.
    """
    (columns, terms), kept, first = sums, 0, 0
    while first < count:
        column, stop = columns[first], first + 1
        while stop < count and columns[stop] == column:
            stop += 1
        top, left = stop, stop - first
        while left:
            top -= 1
            terms[top], left = _round_off(terms[first : first + left])
        for at in range(top, stop):
            columns[kept], terms[kept] = column, terms[at]
            kept += 1
        first = stop
    return kept


@kernel
def _round_off(terms: Floats) -> tuple[float, int]:
    """The float64 nearest to the terms' exact sum, as `math.fsum` gives it.

    It leaves the remainder in the first terms, and also returns their number.
    """
    rest = len(terms) - 1
    high, low = terms[rest], 0.0
    while rest > 0 and low == 0:
        rest -= 1
        before = high
        high = before + terms[rest]
        low = terms[rest] - (high - before)
    pushes_past_a_tie = rest > 0 and (low < 0) == (terms[rest - 1] < 0)
    if pushes_past_a_tie and (high + 2 * low) - high == 2 * low:
        high, low = high + 2 * low, -low
    terms[rest] = low
    return float(high), rest + int(low != 0)
