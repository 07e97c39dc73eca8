"""Segments: immutable files of records, in checksummed pages that are found by slot."""

import hashlib
import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from farspan.errors import Unavailable
from farspan.kernels.jit import frozen
from farspan.rows.api import BUCKETS, RowShard
from farspan.rows.batch import Batch
from farspan.rows.segments import packing, pages, records
from farspan.rows.segments.fold import Rules, check_room, fold, keep_days_apart, slices
from farspan.rows.segments.pages import Bytes
from farspan.rows.segments.records import ENTRIES, FLAGS, HEAD, SLOT, Offsets, Words, longs
from farspan.rows.state import BUCKET_SLOTS, FOREVER_US, Retirement
from farspan.rows.texts import Texts, offsets_of

_OP_FLAGS = {"replace": 0, "add": records.ADD, "erase": records.ERASE}
_PLAIN_BYTES = 32  # of memory for each entry of a row that is being packed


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
    since_us: int = 0  # earlier records do not count
    day: int = 0  # as an ordinal, if its rows have one


class Runs(NamedTuple):
    """Pages of several segments, which lie in the concatenation of `buffers`."""

    buffers: Sequence[Words]
    runs: Sequence[Run]
    files: Sequence[str] = ()  # of each run
    retired: Sequence[Retirement] = ()  # the loads whose rows do not count


class Slice(NamedTuple):
    """Records in hash order, next to each other."""

    words: Words
    starts: Offsets

    def field(self, offset: int) -> Words:
        return self.words[self.starts + offset]

    def row_keys(self) -> list[str]:
        sizes = zip(self.starts, self.field(FLAGS) & records.KEY_BYTES, strict=True)
        return [
            self.words[at + HEAD :].view(np.uint8)[:size].tobytes().decode() for at, size in sizes
        ]


def digest_of(content: Bytes | bytes) -> str:
    return hashlib.sha256(memoryview(content)).hexdigest()[:32]  # type: ignore[arg-type]


def hash_keys(keys: Texts) -> NDArray[np.uint64]:
    hashes = np.empty(len(keys), np.uint64)
    records.hash_texts(frozen(keys.offsets), frozen(keys.data), hashes)
    return hashes


def buckets_of(hashes: NDArray[np.uint64]) -> NDArray[np.uint32]:
    return (hashes // np.uint64(2**64 // BUCKETS)).astype(np.uint32)


def from_batch(
    batch: Batch,
    version: int = pages.VERSION,
    spare_bytes: float = math.inf,
    buckets: tuple[int, int] = (0, BUCKETS),
) -> Built:
    """Sort a batch's rows and entries, and sum its duplicates. Its keys must lie in `buckets`.

    Format 1 gives the content that 0.1.0's receipts have the digest of.
    """
    hashes = hash_keys(batch.keys)
    order = np.argsort(hashes)
    lengths, key_words = np.diff(batch.indptr)[order], (np.diff(batch.keys.offsets)[order] + 3) // 4
    keys = frozen(batch.keys.offsets), frozen(batch.keys.data)
    values = batch.values[:0] if batch.is_binary else batch.values
    csr = frozen(batch.indptr), frozen(batch.indices), frozen(values)
    parts: list[Slice] = []
    for rows in slices(hashes[order], lengths + key_words):
        entries, written = int(lengths[rows].sum()), order[rows].copy()
        check_room(entries, _PLAIN_BYTES, spare_bytes)
        size = HEAD * len(written) + key_words[rows].sum() + (1 + values.itemsize // 4) * entries
        words = np.empty(size, np.uint32)
        ones = np.ones(0 if len(values) else lengths[rows].max(initial=0), values.dtype)
        end = records.write_rows(
            words, written, hashes, keys, csr, frozen(ones), _OP_FLAGS[batch.op]
        )
        parts += _gather(fold(words[:end], written, Rules(-1), spare_bytes), packs=version > 1)
    return _build(parts, buckets[0] * BUCKET_SLOTS, buckets[1] * BUCKET_SLOTS, version)


def merge(
    runs: Runs,
    start: int,
    stop: int,
    fences: Sequence[int],
    horizon_us: int,
    periods: Sequence[tuple[int, int]] = ((0, FOREVER_US),),
    erased_us: int = -1,
    undo_us: int = -1,
) -> Built:
    """One segment of the versions stamped in these periods, folded as `Rules` describes."""
    words, found = scan(runs, FOREVER_US)
    found = found[stamped_in(words, found, periods)]
    rules = Rules(horizon_us, np.array(sorted(fences), np.int64), False, erased_us, undo_us)
    return _build(_gather(fold(words, found, rules)), start, stop, pages.VERSION)


def stamped_in(
    words: Words, found: Offsets, periods: Sequence[tuple[int, int]]
) -> NDArray[np.bool_]:
    stamps = longs(words, found + records.STAMP)
    inside = [(first <= stamps) & (stamps <= last) for first, last in periods]
    return np.asarray(np.any(inside, axis=0))


def rows_at(
    runs: Runs, cutoff_us: int, without: Sequence[int] = (), only: NDArray[np.uint64] | None = None
) -> list[Slice]:
    """The rows as they were at the cutoff. `without` and `only` choose among their key hashes."""
    words, found = scan(runs, cutoff_us)
    if only is not None:
        found = found[np.isin(longs(words, found), only)]
    if without:
        found = found[~np.isin(longs(words, found), np.array(without, np.uint64))]
    if len({run.day for run in runs.runs} - {0}) > 1:
        places = sorted((run.begin, run.day) for run in runs.runs if run.end > run.begin)
        found = keep_days_apart(words, found, *np.array(places, np.int64).reshape(-1, 2).T)
    return _gather(fold(words, found, Rules(FOREVER_US, rounded=True)))


def shard_for(parts: Sequence[Slice]) -> RowShard:
    """A shard of these rows, whose entries `unpack` has yet to fill in."""
    hashes = np.concatenate([longs(*part) for part in parts])
    lengths = np.concatenate([part.field(ENTRIES) for part in parts])
    flags = np.concatenate([part.field(FLAGS) for part in parts])[lengths > 0]
    indptr = offsets_of(lengths)
    if np.all(flags & records.ONES):
        values = np.broadcast_to(np.float32(1), indptr[-1])
    else:
        values = np.empty(indptr[-1], np.float64 if np.any(flags & records.WIDE) else np.float32)
    return RowShard(hashes, indptr, np.empty(indptr[-1], np.int32), values)


def unpack(parts: Sequence[Slice], shard: RowShard, first_row: int, columns: int) -> None:
    """Fill in the entries of some consecutive parts of a shard."""
    values = shard.values if shard.values.flags.writeable else np.empty(0, np.float32)
    for words, starts in parts:
        at = shard.indptr[first_row]
        if not packing.unpack(
            words, starts, shard.indices[at:].view(np.uint32), values[at:], columns
        ):
            raise Unavailable(f"a stored row is malformed, or has a column past {columns - 1}")
        first_row += len(starts)


def key_of(runs: Runs, key_hash: int) -> str | None:
    """The key of the row that has this hash now, if there is one."""
    for words, starts in rows_at(runs, FOREVER_US):
        for key in Slice(words, starts[longs(words, starts) == np.uint64(key_hash)]).row_keys():
            return key
    return None


def scan(runs: Runs, cutoff_us: int) -> tuple[Words, Offsets]:
    """The runs' words, and their records up to the cutoff, in hash order."""
    table = np.array(sorted(runs.runs, key=lambda run: run.stamp_us), np.int64).reshape(-1, 7)
    end = sum(map(len, runs.buffers))
    begins, ends = table[:, 0], table[:, 1]
    if np.any((begins < 0) | (ends < begins) | (ends > end)) or np.sum(ends - begins) > end:
        raise Unavailable("a node sent pages that do not match their description")
    words = np.concatenate([np.empty(0, np.uint32), *runs.buffers])
    found = np.empty(end // HEAD, np.int64)
    count = records.scan(words, table, cutoff_us, found)
    if count < 0:
        raise Unavailable("a stored row runs past the end of its page")
    found = found[:count]
    if periods := [(each.first_us, each.last_us) for each in runs.retired]:
        erasing = words[found + FLAGS] & records.ERASE > 0
        found = found[erasing | ~stamped_in(words, found, periods)]
    return words, found[np.argsort(longs(words, found), kind="stable")]


def _gather(folded: Iterable[tuple[Words, Offsets]], packs: bool = True) -> list[Slice]:
    parts = []
    for words, kept in folded:
        size, longest = packing.room_needed(words, kept)
        target, bounds = np.empty(size, np.uint32), np.empty(len(kept) + 1, np.int64)
        packing.gather(words, kept, target, bounds, np.empty(longest, np.uint32), packs)
        parts.append(Slice(target[: bounds[-1]].copy() if longest else target, bounds[:-1]))
    return parts


def _build(parts: Sequence[Slice], start: int, stop: int, version: int) -> Built:
    bases = offsets_of(np.array([len(part.words) for part in parts]))
    starts = [part.starts + base for part, base in zip(parts, bases, strict=False)]
    offsets, slots = np.concatenate([*starts, bases[-1:]]), [part.field(SLOT) for part in parts]
    if version > 1:
        bounds = pages.bounds_for(np.concatenate(slots), int(bases[-1]), start, stop)
    else:
        bounds = pages.even_bounds(int(bases[-1]), start, stop)
    head = np.empty(pages.head_words(len(bounds) - 1), np.uint32)
    content = np.concatenate([head, *(part.words for part in parts)])
    firsts = np.concatenate(slots).searchsorted(bounds)
    pages.write_head(content, bounds, len(head) + offsets[firsts], version)
    stamps = np.concatenate([longs(words, at + records.STAMP) for words, at in parts])
    return Built(
        content.view(np.uint8),
        rows=len(stamps),
        entries=sum(int(part.field(ENTRIES).sum()) for part in parts),
        first_us=int(stamps.min(initial=FOREVER_US)),
        last_us=int(stamps.max(initial=0)),
    )
