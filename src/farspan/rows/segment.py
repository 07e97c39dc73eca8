"""Segments: immutable files of records, in checksummed pages that are found by slot."""

import hashlib
import struct
import zlib
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from farspan.errors import Unavailable
from farspan.kernels.jit import frozen
from farspan.rows import records
from farspan.rows.api import RowShard
from farspan.rows.batch import Batch
from farspan.rows.fold import fold
from farspan.rows.records import ENTRIES, FLAGS, HEAD, SLOT, SLOTS, Offsets, Words
from farspan.rows.texts import Texts, offsets_of

Bytes = NDArray[np.uint8]

PAGE_BYTES = 32 * 1024
MAX_PAGES = 1024
FOREVER_US = 2**62

_MAGIC = b"FSRS"
_VERSION = 1
_PREAMBLE = struct.Struct("<4sIII")  # magic, version, pages, checksum of the page table
_PAGE = np.dtype([("slot", "<i8"), ("offset", "<u4"), ("checksum", "<u4")])  # and one for the end
_OP_FLAGS = {"replace": 0, "add": records.ADD, "erase": records.ERASE}
_NO_FENCES = np.empty(0, np.int64)


class Damaged(Exception):
    """A stored file is not what was written."""


class Built(NamedTuple):
    """A segment's bytes, and what the site log records about them."""

    content: Bytes
    rows: int
    entries: int
    first_us: int  # the range of its stamps; zero while a batch has no receipt
    last_us: int


class Run(NamedTuple):
    """Whole pages of one segment, of which the slots from `start` to `stop` are wanted."""

    content: Bytes
    start: int
    stop: int
    stamp_us: int  # for records that have none


def digest_of(content: Bytes | bytes) -> str:
    return hashlib.sha256(memoryview(content)).hexdigest()[:32]  # type: ignore[arg-type]


def hash_keys(keys: Texts) -> NDArray[np.uint64]:
    hashes = np.empty(len(keys), np.uint64)
    records.hash_texts(frozen(keys.offsets), frozen(keys.data), hashes)
    return hashes


def from_batch(batch: Batch) -> Built:
    """Sort a batch's rows and entries, and sum its duplicates."""
    hashes = hash_keys(batch.keys)
    size = (HEAD + 1) * batch.rows + len(batch.keys.data) // 4 + 3 * batch.entries
    words = np.empty(2 * size, np.uint32)
    packed = np.argsort(hashes)
    end = records.pack(
        words,
        packed,
        hashes,
        (frozen(batch.keys.offsets), frozen(batch.keys.data)),
        (frozen(batch.indptr), frozen(batch.indices), frozen(batch.values)),
        _OP_FLAGS[batch.op],
    )
    return _build(words, fold(words, end, packed, _NO_FENCES, -1, False), 0, SLOTS)


def merge(
    runs: Sequence[Run], start: int, stop: int, fences: Sequence[int], horizon_us: int
) -> Built:
    """One segment for the slots from `start` to `stop`, folded as `fold` describes."""
    return _build(*_fold(runs, FOREVER_US, fences, horizon_us, rounded=False), start, stop)


def snapshot(runs: Sequence[Run], cutoff_us: int, columns: int, without: Sequence[int]) -> RowShard:
    """The rows as they were at the cutoff, except those whose key hash is in `without`."""
    words, kept = _fold(runs, cutoff_us, (), FOREVER_US, rounded=True)
    hashes = _longs(words, kept)
    if without:
        wanted = ~np.isin(hashes, np.array(without, np.uint64))
        kept, hashes = kept[wanted], hashes[wanted]
    indptr = offsets_of(words[kept + ENTRIES])
    wide = np.any(words[kept + FLAGS] & records.WIDE)
    indices = np.empty(indptr[-1], np.int32)
    values = np.empty(indptr[-1], np.float64 if wide else np.float32)
    if not records.unpack(words, kept, indices, values, columns):
        raise Unavailable(f"a stored row is malformed, or has a column past {columns - 1}")
    return RowShard(hashes, indptr, indices, values)


def key_of(runs: Sequence[Run], key_hash: int) -> str | None:
    """The key of the row that has this hash now, if there is one."""
    words, kept = _fold(runs, FOREVER_US, (), FOREVER_US, rounded=True)
    for record in kept[_longs(words, kept) == np.uint64(key_hash)]:
        key = words[record + HEAD :].view(np.uint8)[: words[record + FLAGS] & records.KEY_BYTES]
        return key.tobytes().decode()
    return None


def read_pages(read: Callable[[int, int], bytes], size_bytes: int, start: int, stop: int) -> Bytes:
    """Check and return the pages that hold these slots. `read` takes a length and an offset."""
    head = read(_PREAMBLE.size + (MAX_PAGES + 1) * _PAGE.itemsize, 0)
    if len(head) < _PREAMBLE.size or head[:4] != _MAGIC:
        raise Damaged("it is not a segment")
    _, version, pages, checksum = _PREAMBLE.unpack_from(head)
    if version != _VERSION:
        raise Damaged(f"it has format {version}; this node reads format {_VERSION}")
    listing = head[_PREAMBLE.size :][: (pages + 1) * _PAGE.itemsize]
    if len(listing) != (pages + 1) * _PAGE.itemsize or zlib.crc32(listing) != checksum:
        raise Damaged("its page table fails its checksum")
    table = np.frombuffer(listing, _PAGE)
    slots = table["slot"]
    if not slots[0] <= start < stop <= slots[-1] or np.any(slots[1:] < slots[:-1]):
        raise Damaged(f"it does not hold the slots from {start} to {stop}")
    table = table[np.searchsorted(slots, start, "right") - 1 : np.searchsorted(slots, stop) + 1]
    offsets = table["offset"].tolist()
    if offsets != sorted(offsets) or offsets[-1] > size_bytes or any(at % 4 for at in offsets):
        raise Damaged("its pages are cut short or out of place")
    content = memoryview(read(offsets[-1] - offsets[0], offsets[0]))
    # Checksums run on from page to page, so that any range of pages is checked in one call.
    if zlib.crc32(content, int(table["checksum"][0])) != table["checksum"][-1]:
        raise Damaged("a page fails its checksum")
    return np.frombuffer(content, np.uint8)


def _fold(
    runs: Sequence[Run], cutoff_us: int, fences: Sequence[int], horizon_us: int, rounded: bool
) -> tuple[Words, Offsets]:
    runs = sorted(runs, key=lambda run: run.stamp_us)
    table = np.zeros((len(runs) + 1, 4), np.int64)
    for row, run in zip(table[1:], runs, strict=True):
        row[:] = len(run.content) // 4, run.start, run.stop, run.stamp_us
    end = int(np.cumsum(table[:, 0], out=table[:, 0])[-1])
    words = np.empty(end * 5 // 2 + 1, np.uint32)  # the part that stays unused takes no memory
    for run, at, stop in zip(runs, table[:-1, 0], table[1:, 0], strict=True):
        words[at:stop].view(np.uint8)[:] = run.content[: 4 * (stop - at)]
    found = np.empty(end // HEAD, np.int64)
    count = records.scan(words, table, cutoff_us, found)
    if count < 0:
        raise Unavailable("a stored row runs past the end of its page")
    ordered = found[np.argsort(_longs(words, found[:count]), kind="stable")]
    return words, fold(words, end, ordered, np.array(sorted(fences), np.int64), horizon_us, rounded)


def _build(words: Words, kept: Offsets, start: int, stop: int) -> Built:
    bounds = np.empty(len(kept) + 1, np.int64)
    records.measure(words, kept, bounds)
    pages = min(1 << (4 * int(bounds[-1]) // PAGE_BYTES).bit_length(), MAX_PAGES)
    table = np.zeros(pages + 1, _PAGE)
    table["slot"] = start + (stop - start) * np.arange(pages + 1) // pages
    edges = bounds[np.searchsorted(words[kept + SLOT], table["slot"])]
    head_bytes = _PREAMBLE.size + table.nbytes
    table["offset"] = head_bytes + 4 * edges
    content = np.empty(head_bytes + 4 * bounds[-1], np.uint8)
    packed = content[head_bytes:].view(np.uint32)
    records.gather(words, kept, bounds, packed)
    checksum = 0
    for page in range(pages):
        checksum = zlib.crc32(packed[edges[page] : edges[page + 1]].data, checksum)
        table["checksum"][page + 1] = checksum
    listing = table.tobytes()
    head = _PREAMBLE.pack(_MAGIC, _VERSION, pages, zlib.crc32(listing)) + listing
    content[:head_bytes] = np.frombuffer(head, np.uint8)
    stamps = _longs(words, kept + records.STAMP)
    return Built(
        content,
        rows=len(kept),
        entries=int(words[kept + ENTRIES].sum()),
        first_us=int(stamps.min(initial=FOREVER_US)),
        last_us=int(stamps.max(initial=0)),
    )


def _longs(words: Words, at: Offsets) -> NDArray[np.uint64]:
    return words[at].astype(np.uint64) | words[at + 1].astype(np.uint64) << np.uint64(32)
