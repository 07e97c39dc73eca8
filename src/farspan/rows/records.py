"""Rows as self-contained records of 32-bit words, the form in which they are stored.

A record is one version of one row:

    key hash (2 words) | stamp (2) | entries (1) | key bytes + flags (1) | key | columns | values

The stamp is the time of the receipt that made the version. Records are kept in hash order, so a
range of hashes is one run of bytes. The hash's high word is the row's *slot*.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from farspan.kernels.jit import kernel

Words = NDArray[np.uint32]
Offsets = NDArray[np.int64]

SLOTS = 2**32
SLOT, STAMP, ENTRIES, FLAGS, HEAD = 1, 2, 4, 5, 6  # word offsets in a record; the key is at HEAD
KEY_BYTES = 0xFFFF  # the flags word's mask for the key's length
ADD = 1 << 16  # adds to the version before; without ADD or ERASE, it replaces it
ERASE = 1 << 17
WIDE = 1 << 18  # values are float64, because one of them is not a float32
TIDY = 1 << 19  # columns strictly ascend, and no value is zero

_HIGH = np.uint64(32)


@kernel
def mix(x: np.uint64) -> np.uint64:
    """SplitMix64's finaliser."""
    x = (x ^ (x >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    x = (x ^ (x >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return x ^ (x >> np.uint64(31))


@kernel
def get_long(words: Words, at: int) -> np.uint64:
    return np.uint64(words[at]) | np.uint64(words[at + 1]) << _HIGH


@kernel
def set_long(words: Words, at: int, value: np.uint64) -> None:
    words[at] = np.uint32(value)
    words[at + 1] = np.uint32(value >> _HIGH)


@kernel
def stamp_of(words: Words, record: int) -> int:
    return int(np.int64(get_long(words, record + STAMP)))


@kernel
def columns_at(words: Words, record: int) -> int:
    return record + HEAD + ((int(np.int64(words[record + FLAGS])) & KEY_BYTES) + 3) // 4


@kernel
def end_of(words: Words, record: int) -> int:
    entry_words = 3 if words[record + FLAGS] & WIDE else 2
    return int(columns_at(words, record) + entry_words * np.int64(words[record + ENTRIES]))


@kernel
def read_entries(words: Words, record: int, columns: NDArray[Any], values: NDArray[Any]) -> int:
    """Copy a record's entries to the start of two arrays, and return their number."""
    count = int(np.int64(words[record + ENTRIES]))
    stored = words[columns_at(words, record) :]
    for i in range(count):
        columns[i] = stored[i]
    stored = stored[count:]
    if words[record + FLAGS] & WIDE:
        for i in range(count):
            values[i] = np.uint64(get_long(stored, 2 * i)).view(np.float64)
    else:
        for i in range(count):
            values[i] = np.uint32(stored[i]).view(np.float32)
    return count


@kernel
def write_entries(words: Words, record: int, columns: NDArray[Any], values: NDArray[Any]) -> int:
    """Finish a record that has its key and op, and return its end."""
    count = len(columns)
    wide, untidy = False, False
    stored = words[columns_at(words, record) :]
    for i in range(count):
        stored[i] = columns[i]
        wide |= np.float32(values[i]) != values[i]
        untidy |= values[i] == 0
    for i in range(1, count):
        untidy |= columns[i] <= columns[i - 1]
    stored = stored[count:]
    if wide:
        for i in range(count):
            set_long(stored, 2 * i, np.float64(values[i]).view(np.uint64))
    else:
        for i in range(count):
            stored[i] = np.float32(values[i]).view(np.uint32)
    words[record + ENTRIES] = count
    words[record + FLAGS] |= (WIDE if wide else 0) | (0 if untidy else TIDY)
    return int(end_of(words, record))


@kernel
def hash_texts(offsets: Offsets, data: NDArray[np.uint8], hashes: NDArray[np.uint64]) -> None:
    """The fixed hash of row keys. Every job's bits depend on it, so it can never change."""
    for text in range(len(hashes)):
        start, stop = offsets[text], offsets[text + 1]
        state = mix(np.uint64(stop - start))
        for block in range(start, stop, 8):
            long = np.uint64(0)
            for i in range(min(8, stop - block)):
                long |= np.uint64(data[block + i]) << np.uint64(8 * i)
            state = mix(state ^ long)
        hashes[text] = state


@kernel
def pack(
    words: Words,
    order: Offsets,
    hashes: NDArray[np.uint64],
    keys: tuple[Offsets, NDArray[np.uint8]],
    csr: tuple[Offsets, NDArray[np.int32], NDArray[Any]],
    op: int,
) -> int:
    """Write a checked batch's rows, unstamped. `order` becomes their offsets; return their end."""
    (key_offsets, key_data), (indptr, indices, values) = keys, csr
    end = np.int64(0)  # not a literal, for which numba would compile every callee again
    for position in range(len(order)):
        row, order[position] = order[position], end
        key = key_data[key_offsets[row] : key_offsets[row + 1]]
        set_long(words, end, hashes[row])
        set_long(words, end + STAMP, np.uint64(0))
        words[end + FLAGS] = len(key) | op
        for word in range(end + HEAD, columns_at(words, end)):
            words[word] = 0
        for i in range(len(key)):
            words[end + HEAD + i // 4] |= np.uint32(key[i]) << 8 * (i % 4)
        first, last = indptr[row], indptr[row + 1]
        end = write_entries(words, end, indices[first:last], values[first:last])
    return int(end)


@kernel
def scan(words: Words, runs: Offsets, cutoff_us: int, records: Offsets) -> int:
    """List the records up to a cutoff. Return their number, or -1 if one is malformed.

    Each row of `runs` is (begin, end, first slot, slot past the last, stamp for the unstamped).
    """
    found = 0
    for run in range(len(runs)):
        at, end, first_slot, stop_slot, stamp = runs[run]
        while at < end:
            if at + HEAD > end or end_of(words, at) > end:
                return -1
            if stamp_of(words, at) == 0:
                set_long(words, at + STAMP, np.uint64(stamp))
            if first_slot <= words[at + SLOT] < stop_slot and stamp_of(words, at) <= cutoff_us:
                records[found] = at
                found += 1
            at = end_of(words, at)
    return found


@kernel
def measure(words: Words, records: Offsets, bounds: Offsets) -> None:
    """The boundaries that the records would have next to each other."""
    bounds[0] = 0
    for i, record in enumerate(records):
        bounds[i + 1] = bounds[i] + end_of(words, record) - record


@kernel
def gather(words: Words, records: Offsets, bounds: Offsets, packed: Words) -> None:
    for i, record in enumerate(records):
        source, target = words[record:], packed[bounds[i] : bounds[i + 1]]
        for word in range(len(target)):
            target[word] = source[word]


@kernel
def unpack(
    words: Words, records: Offsets, indices: NDArray[np.int32], values: NDArray[Any], width: int
) -> bool:
    """Fill a CSR matrix's entries, and say whether they are fit for the kernels."""
    at, unfit = 0, False
    for record in records:
        columns, numbers = indices[at:], values[at:]
        count = read_entries(words, record, columns, numbers)
        for i in range(1, count):
            unfit |= columns[i] <= columns[i - 1]
        for i in range(count):
            unfit |= not 0 < abs(numbers[i]) < np.inf
        unfit |= count > 0 and (columns[0] < 0 or columns[count - 1] >= width)
        at += count
    return not unfit
