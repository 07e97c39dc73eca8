"""A segment file's page table, and checked reads of many page ranges at once.

A shard takes a little from each of hundreds of files. One compiled call reads them all, because
a thread that goes back to Python between reads waits for the GIL each time.
"""

import os
import struct
import zlib
from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numba import types
from numpy.typing import NDArray

from farspan.disk import reading_from
from farspan.kernels.jit import frozen, kernel
from farspan.rows.segments.records import Offsets, Words, mix

Bytes = NDArray[np.uint8]
Span = tuple[int, int]  # in words

VERSION = 2  # in format 1 every record is plain
PAGE_BYTES = 32 * 1024
MAX_PAGES = 1024
CACHED_TABLES = 4096

_MAGIC = b"FSRS"
_PREAMBLE = struct.Struct("<4sIII")  # magic, version, pages, CRC-32 of the table
_COLUMN_BYTES = 3 * 8  # the table has a column for each page, and one for the end

_LOW_63 = 2**63 - 1
_READ_ONLY = os.O_RDONLY | os.O_CLOEXEC
_open = types.ExternalFunction("open", types.intc(types.uintp, types.intc))
_pread = types.ExternalFunction(
    "pread", types.intp(types.intc, types.uintp, types.intp, types.int64)
)
_close = types.ExternalFunction("close", types.intc(types.intc))


class Damaged(Exception):
    """A stored file is not what was written."""


class UnknownFormat(Exception):
    """A segment that another release wrote. It may be intact, so it must be left as it is."""


class Table(NamedTuple):
    """Where each page starts. Checksums add up, so any run of pages is checked in one go."""

    slots: Sequence[int]
    offsets: Sequence[int]  # in words from the start of the file
    checksums: Sequence[int]  # of all the pages before

    def locate(self, start: int, stop: int) -> tuple[int, int, int]:
        """The offset, length and checksum of the pages that hold these slots."""
        first, last = bisect_right(self.slots, start) - 1, bisect_left(self.slots, stop)
        if not 0 <= first < last < len(self.slots):
            raise Damaged(f"it does not hold the slots from {start} to {stop}")
        checksum = (self.checksums[last] - self.checksums[first]) & _LOW_63
        return self.offsets[first], self.offsets[last] - self.offsets[first], checksum


def even_bounds(size_words: int, start: int, stop: int) -> Offsets:
    """Where pages begin and end. There is a power of two of them, so they end where shards do."""
    count = min(1 << (4 * size_words // PAGE_BYTES).bit_length(), MAX_PAGES)
    return start + (stop - start) * np.arange(count + 1) // count


def bounds_for(slots: Words, size_words: int, start: int, stop: int) -> Offsets:
    """Like `even_bounds`, but a few long records get a page each, so no read takes one in vain."""
    if 2 * len(slots) >= min(MAX_PAGES, 16 * size_words // PAGE_BYTES):
        return even_bounds(size_words, start, stop)
    return np.unique(np.concatenate([[start, stop], slots, slots + np.int64(1)]))


def head_words(pages: int) -> int:
    return (_PREAMBLE.size + (pages + 1) * _COLUMN_BYTES) // 4


def write_head(words: Words, slots: Offsets, offsets: Offsets, version: int) -> None:
    """Put the page table in front of a file's records."""
    table = np.stack([slots, offsets, np.zeros_like(slots)])
    _sum_pages(words, table[1], table[2])
    head = _PREAMBLE.pack(_MAGIC, version, len(slots) - 1, zlib.crc32(table.data))
    words[: offsets[0]] = np.frombuffer(head + table.tobytes(), np.uint32)


def parse_head(head: bytes, size_bytes: int) -> Table:
    if len(head) < _PREAMBLE.size or head[:4] != _MAGIC:
        raise Damaged("it is not a segment")
    _, version, pages, checksum = _PREAMBLE.unpack_from(head)
    if not 1 <= version <= VERSION:
        raise UnknownFormat(f"it has format {version}, and this release reads up to {VERSION}")
    listing = head[_PREAMBLE.size : 4 * head_words(pages)]
    if len(listing) != (pages + 1) * _COLUMN_BYTES or zlib.crc32(listing) != checksum:
        raise Damaged("its page table fails its checksum")
    table = np.frombuffer(listing, np.int64).reshape(3, -1)
    if table.min() < 0 or np.any(np.diff(table[:2]) < 0) or table[1, -1] > size_bytes // 4:
        raise Damaged("its pages are cut short or out of place")
    return Table(*(row.data for row in table))


def read(wanted: Sequence[tuple[str, int, int]]) -> tuple[Words, list[Span | None]]:
    """Read the pages for each (path, first slot, slot past the last) into one array.

    Also return where each lies in it, or None if the file is missing, damaged or unknown.
    """
    with reading_from(Path(wanted[0][0] if wanted else "")):
        return _read_pages(wanted)


def _read_pages(wanted: Sequence[tuple[str, int, int]]) -> tuple[Words, list[Span | None]]:
    plan, end = [], 0
    for path, start, stop in wanted:
        try:
            offset, length, checksum = _table(path).locate(start, stop)
        except (OSError, Damaged, UnknownFormat):
            offset, length, checksum = 0, 0, -1
        plan.append((end, end + length, offset, checksum))
        end += length
    paths = np.array([os.fsencode(path) + b"\0" for path, _, _ in wanted])
    words, intact = np.empty(end, np.uint32), np.zeros(len(plan), np.bool_)
    _read(paths.ctypes.data, paths.itemsize, frozen(np.array(plan, np.int64)), words, intact)
    return words, [row[:2] if good else None for row, good in zip(plan, intact, strict=True)]


def size_bytes(path: str) -> int:
    """Of a file by its page table, or 0 if that cannot be read."""
    with suppress(OSError, Damaged, UnknownFormat):
        return 4 * _table(path).offsets[-1]
    return 0


def unknown_format(path: str) -> str | None:
    """Why a file cannot be read, if that is because it is a segment of an unknown format."""
    try:
        with suppress(OSError, Damaged), open(path, "rb") as file:
            parse_head(file.read(_PREAMBLE.size), 0)
    except UnknownFormat as error:
        return str(error)
    return None


@lru_cache(CACHED_TABLES)
def _table(path: str) -> Table:
    """A name is never used again for other content, so the cache cannot go stale."""
    with open(path, "rb", buffering=0) as file:
        return parse_head(file.read(4 * head_words(MAX_PAGES)), os.fstat(file.fileno()).st_size)


@kernel
def _read(
    paths: int, path_bytes: int, plan: Offsets, words: Words, intact: NDArray[np.bool_]
) -> None:
    for i in range(len(plan)):
        target, offset = words[plan[i, 0] : plan[i, 1]], plan[i, 2]
        if len(target) == 0:
            intact[i] = plan[i, 3] == 0
            continue
        file = _open(paths + i * path_bytes, _READ_ONLY)
        if file >= 0:
            size_bytes = _pread(file, target.ctypes.data, 4 * len(target), 4 * offset)
            intact[i] = size_bytes == 4 * len(target) and _checksum(target, offset) == plan[i, 3]
            _close(file)


@kernel
def _sum_pages(words: Words, offsets: Offsets, sums: Offsets) -> None:
    for page in range(len(offsets) - 1):
        checksum = _checksum(words[offsets[page] : offsets[page + 1]], offsets[page])
        sums[page + 1] = (sums[page] + checksum) & _LOW_63


@kernel
def _checksum(words: Words, offset: int) -> int:
    """The sum, in 63 bits, of a hash of each word with its place in the file."""
    total = np.uint64(0)
    for i in range(len(words)):
        total += mix(np.uint64(offset + i) << np.uint64(32) | np.uint64(words[i]))
    return int(np.int64(total & np.uint64(_LOW_63)))
