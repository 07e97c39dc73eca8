"""A record's entries, read from either form and written in the packed one.

    plain:   columns (int32) | values (float32, or float64 if WIDE)
    packed:  words that follow (1) | values | gaps between the columns, less one

Gaps are in the code of `planes`. So are values: COUNTS less one, and other float32s with their
bytes reversed, so that few digits make a small number. WIDE values stay plain. ONES take nothing.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from farspan.kernels.jit import element, inlined, kernel
from farspan.kernels.vectors import INT32, converted, load_lanes, operation, shuffled, store
from farspan.rows.segments import planes
from farspan.rows.segments.planes import LANES, Numbers, in_vectors
from farspan.rows.segments.records import (
    COUNTS,
    ENTRIES,
    FLAGS,
    ONES,
    PACKED,
    WIDE,
    Offsets,
    Words,
    end_of,
    entries_at,
    get_long,
)

MAX_COUNT = 2**24
_MORE_WORDS = 2  # that a packed record can have over its plain form


@kernel
def read_entries(words: Words, record: int, columns: Numbers, values: NDArray[np.float64]) -> bool:
    """Write a record's entries to the start of both arrays, and say whether they were well formed.

    `values` may be empty if the record has ONES. What follows the entries may be overwritten, so
    that a short record takes a few whole vectors.
    """
    flags, count = words[record + FLAGS], int(np.int64(words[record + ENTRIES]))
    stored = words[entries_at(words, record) :]
    if not flags & PACKED:
        _read_floats(stored[count:], flags, values[:count])
        for i in range(count):
            columns[i] = stored[i]
        return True
    size_bytes, stored = 4 * np.int64(stored[0]), stored[1:]
    used = _read_values(stored, flags, count, columns, values)
    if not 0 <= used <= size_bytes:
        return False
    if not 0 <= planes.decode(stored.view(np.uint8)[used:], columns, count) <= size_bytes - used:
        return False
    column, done = np.int64(-1), in_vectors(count, len(columns))
    for first in range(0, done, LANES):
        store(columns, first, _running_sums(load_lanes(columns, first, LANES) + 1) + column)
        column = np.int64(element(columns, first + LANES - 1))
    for i in range(done, count):
        column += np.int64(columns[i]) + 1
        columns[i] = column
    return True


@inlined
def _read_values(
    stored: Words, flags: int, count: int, scratch: Numbers, values: NDArray[Any]
) -> int:
    """The bytes that a packed record's values took, or -1."""
    own = values[:count]
    if flags & ONES:
        for i in range(len(own)):
            own[i] = 1
        return 0
    if flags & WIDE:
        _read_floats(stored, flags, own[: len(stored) // 2])
        return 8 * count
    used: int = planes.decode(stored.view(np.uint8), scratch, count)
    if flags & COUNTS:
        done = in_vectors(count, min(len(scratch), len(values)))
        for first in range(0, done, LANES):
            counts = converted(load_lanes(scratch, first, LANES) + 1, INT32)
            store(values, first, converted(counts, values))
        for i in range(done, len(own)):
            own[i] = np.int32(scratch[i] + 1)
    else:
        for i in range(len(own)):
            own[i] = _float32(_reversed(scratch[i]))
    return used


@operation
def _running_sums(_: Any, vector: Any) -> Any:
    """Each lane plus all before it."""

    def build(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        sums, lanes = arguments[0], vector.lanes
        for step in (2**power for power in range(lanes.bit_length() - 1)):
            moved = shuffled(builder, sums.type(None), sums, range(lanes - step, 2 * lanes - step))
            sums = builder.add(sums, moved)
        return sums

    return vector(vector), build


@inlined
def _read_floats(stored: Words, flags: int, values: NDArray[Any]) -> None:
    if flags & WIDE:
        for i in range(len(values)):
            values[i] = np.uint64(get_long(stored, 2 * i)).view(np.float64)
    else:
        for i in range(len(values)):
            values[i] = _float32(stored[i])


@kernel
def room_needed(words: Words, records: Offsets) -> tuple[int, int]:
    """For `gather`: a bound on the words that it writes, and the most entries that it packs."""
    size = longest = 0
    for record in records:
        plain = 0 if words[record + FLAGS] & PACKED else int(np.int64(words[record + ENTRIES]))
        size += end_of(words, record) - record + (_MORE_WORDS if plain else 0)
        longest = max(longest, plain)
    return size, longest


@kernel
def gather(
    words: Words, records: Offsets, target: Words, bounds: Offsets, scratch: Numbers, packs: bool
) -> None:
    """Put records next to each other, packing the plain ones, and note their boundaries."""
    bounds[0] = 0
    for i, record in enumerate(records):
        source, copy = words[record : end_of(words, record)], target[bounds[i] :]
        if packs and source[ENTRIES] and not source[FLAGS] & PACKED:
            size = _pack(source, copy, scratch[: source[ENTRIES]])
        else:
            size = len(source)
            for word in range(size):
                copy[word] = source[word]
        bounds[i + 1] = bounds[i] + size


@kernel
def _pack(plain: Words, packed: Words, numbers: Numbers) -> int:
    count, head = len(numbers), entries_at(plain, np.int64(0))
    for word in range(head):
        packed[word] = plain[word]
    columns, values, stored = plain[head:], plain[head + count :], packed[head + 1 :]
    coded, used = stored.view(np.uint8), 0
    kind = WIDE if plain[FLAGS] & WIDE else _numbers_for(values, numbers)
    if kind == WIDE:
        used = 8 * count
        for word in range(2 * count):
            stored[word] = values[word]
    elif kind != ONES:
        used = planes.encode(numbers, coded)
    numbers[0] = columns[0]
    gaps, later = numbers[1:], columns[1:]
    for i in range(count - 1):
        gaps[i] = later[i] - columns[i] - 1
    used += planes.encode(numbers, coded[used:])
    for byte in range(used, used + -used % 4):
        coded[byte] = 0
    packed[FLAGS] |= PACKED | kind
    packed[head] = (used + 3) // 4
    return int(head + 1 + (used + 3) // 4)


@inlined
def _numbers_for(values: Words, numbers: Numbers) -> int:
    """Fill `numbers` with what stands for these float32s, and return the flag for that."""
    ones = counts = True
    for i in range(len(numbers)):
        value = _float32(values[i])
        ones &= value == 1
        counts &= (value >= 1) & (value <= MAX_COUNT) & (np.floor(value) == value)
    if ones:
        return ONES
    if counts:
        for i in range(len(numbers)):
            numbers[i] = np.int32(_float32(values[i])) - 1
        return COUNTS
    for i in range(len(numbers)):
        numbers[i] = _reversed(values[i])
    return 0


@inlined
def _reversed(x: int) -> int:
    return x >> 24 | x >> 8 & 0xFF00 | (x & 0xFF00) << 8 | (x & 0xFF) << 24


@inlined
def _float32(bits: int) -> Any:
    return np.uint32(bits).view(np.float32)
