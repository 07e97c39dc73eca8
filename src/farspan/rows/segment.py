"""Segments: immutable files of records, in checksummed pages that are found by slot."""

import hashlib
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from farspan.errors import Unavailable
from farspan.kernels.jit import frozen
from farspan.rows import pages, records
from farspan.rows.api import RowShard
from farspan.rows.batch import Batch
from farspan.rows.fold import fold
from farspan.rows.pages import Bytes
from farspan.rows.records import ENTRIES, FLAGS, HEAD, SLOT, SLOTS, Offsets, Words
from farspan.rows.texts import Texts, offsets_of

FOREVER_US = 2**62

_OP_FLAGS = {"replace": 0, "add": records.ADD, "erase": records.ERASE}
_NO_FENCES = np.empty(0, np.int64)


class Built(NamedTuple):
    """A segment's bytes, and what the site log records about them."""

    content: Bytes
    rows: int
    entries: int
    first_us: int  # the range of its stamps; zero while a batch has no receipt
    last_us: int


class Run(NamedTuple):
    """Whole pages of one segment, of which the slots from `start` to `stop` are wanted."""

    begin: int  # in words
    end: int
    start: int
    stop: int
    stamp_us: int  # for records that have none


class Runs(NamedTuple):
    """Pages of several segments, which lie in the concatenation of `buffers`."""

    buffers: Sequence[Words]
    runs: Sequence[Run]


def digest_of(content: Bytes | bytes) -> str:
    return hashlib.sha256(memoryview(content)).hexdigest()[:32]  # type: ignore[arg-type]


def hash_keys(keys: Texts) -> NDArray[np.uint64]:
    hashes = np.empty(len(keys), np.uint64)
    records.hash_texts(frozen(keys.offsets), frozen(keys.data), hashes)
    return hashes


def from_batch(batch: Batch) -> Built:
    """Sort a batch's rows and entries, and sum its duplicates."""
    hashes = hash_keys(batch.keys)
    size = (HEAD + 1) * batch.rows + len(batch.keys.data) // 4
    size += batch.entries + batch.values.nbytes // 4
    words = np.empty(size, np.uint32)
    packed = np.argsort(hashes)
    end = records.pack(
        words,
        packed,
        hashes,
        (frozen(batch.keys.offsets), frozen(batch.keys.data)),
        (frozen(batch.indptr), frozen(batch.indices), frozen(batch.values)),
        _OP_FLAGS[batch.op],
    )
    return _build(*fold(words[:end], packed, _NO_FENCES, -1, False), 0, SLOTS)


def merge(runs: Runs, start: int, stop: int, fences: Sequence[int], horizon_us: int) -> Built:
    """One segment for the slots from `start` to `stop`, folded as `fold` describes."""
    return _build(*_fold(runs, FOREVER_US, fences, horizon_us, rounded=False), start, stop)


def snapshot(runs: Runs, cutoff_us: int, columns: int, without: Sequence[int]) -> RowShard:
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


def key_of(runs: Runs, key_hash: int) -> str | None:
    """The key of the row that has this hash now, if there is one."""
    words, kept = _fold(runs, FOREVER_US, (), FOREVER_US, rounded=True)
    for record in kept[_longs(words, kept) == np.uint64(key_hash)]:
        key = words[record + HEAD :].view(np.uint8)[: words[record + FLAGS] & records.KEY_BYTES]
        return key.tobytes().decode()
    return None


def _fold(
    runs: Runs, cutoff_us: int, fences: Sequence[int], horizon_us: int, rounded: bool
) -> tuple[Words, Offsets]:
    table = np.array(sorted(runs.runs, key=lambda run: run.stamp_us), np.int64).reshape(-1, 5)
    end = sum(map(len, runs.buffers))
    begins, ends = table[:, 0], table[:, 1]
    if np.any((begins < 0) | (ends < begins) | (ends > end)) or np.sum(ends - begins) > end:
        raise Unavailable("a node sent pages that do not match their description")
    words = np.concatenate([np.empty(0, np.uint32), *runs.buffers])
    found = np.empty(end // HEAD, np.int64)
    count = records.scan(words, table, cutoff_us, found)
    if count < 0:
        raise Unavailable("a stored row runs past the end of its page")
    ordered = found[np.argsort(_longs(words, found[:count]), kind="stable")]
    return fold(words, ordered, np.array(sorted(fences), np.int64), horizon_us, rounded)


def _build(words: Words, kept: Offsets, start: int, stop: int) -> Built:
    bounds = np.empty(len(kept) + 1, np.int64)
    records.measure(words, kept, bounds)
    count = pages.count_for(int(bounds[-1]))
    head = pages.head_words(count)
    content = np.empty(head + bounds[-1], np.uint32)
    records.gather(words, kept, bounds, content[head:])
    slots = start + (stop - start) * np.arange(count + 1) // count
    pages.write_head(content, slots, head + bounds[np.searchsorted(words[kept + SLOT], slots)])
    stamps = _longs(words, kept + records.STAMP)
    return Built(
        content.view(np.uint8),
        rows=len(kept),
        entries=int(words[kept + ENTRIES].sum()),
        first_us=int(stamps.min(initial=FOREVER_US)),
        last_us=int(stamps.max(initial=0)),
    )


def _longs(words: Words, at: Offsets) -> NDArray[np.uint64]:
    return words[at].astype(np.uint64) | words[at + 1].astype(np.uint64) << np.uint64(32)
