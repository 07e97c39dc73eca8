"""Tells long rows apart without moving their entries.

A record's *stub* has its key, stamp and op, and a digest in place of its entries. Digests add up as
whole values do, so the fold of a cut's stubs gives each row an identity that follows its entries,
however they were loaded, replaced or compacted. Stubs stay in memory, beside their file's copy.
Digests have a key that stays in the site log, so that no loader can make two rows' equal.
"""

import asyncio
import secrets
from collections.abc import Iterator
from contextlib import suppress
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from farspan.errors import Unavailable
from farspan.kernels.jit import kernel
from farspan.rows.batch import WAITING
from farspan.rows.segments import segment
from farspan.rows.segments.packing import MAX_COUNT, read_entries
from farspan.rows.segments.planes import Numbers
from farspan.rows.segments.records import (
    ADD,
    ENTRIES,
    ERASE,
    FLAGS,
    HEAD,
    KEY_BYTES,
    SLOT,
    Offsets,
    Words,
    entries_at,
    mix,
    write_entries,
)
from farspan.rows.segments.segment import Run, Runs
from farspan.rows.segments.summing import Floats
from farspan.rows.segments.unpacking import shard_of
from farspan.rows.segments.versions import versions_at
from farspan.rows.state import FOREVER_US, Segment
from farspan.rows.storage.store import Pages, Range, Store
from farspan.rows.timing import Timing
from farspan.sitelog.table import keep_first
from farspan.specs import LONG_ROW, Cut
from farspan.transport.api import Method

STUB_BYTES = 80  # about
_MEMORY_SHARE = 64  # of the budget is for stubs. Those that find no room are made when asked for.
_FIELDS = 3  # the digest's high and low word, and whether an entry waits for its item
_WORD = 2.0**32  # is added to each, as no value may be zero

READ_STUBS: Method[list[Range], Pages] = Method("rows.read_stubs", list[Range], Pages)


class Listing(NamedTuple):
    """The rows of a cut in a range of slots, and where their versions lie."""

    key_hashes: NDArray[np.uint64]
    identities: NDArray[np.uint64]
    files: list[str]
    versions: Offsets  # each one's slot, and its place among the files

    @staticmethod
    def of(runs: Runs, cut: Cut, without: list[int]) -> "Listing":
        """From runs of stubs."""
        rows = shard_of(versions_at(runs, cut.cutoff_us, without), _FIELDS)
        high, low, waits = rows.values.astype(np.uint64).reshape(-1, _FIELDS).T
        width = np.uint64(mix(np.uint64(cut.columns))) * (waits % np.uint64(_WORD) > 0)
        identities = rows.key_hashes + (high << np.uint64(32)) + low + width
        words, found = segment.scan(runs, cut.cutoff_us)
        filled = sorted((run.begin, i) for i, run in enumerate(runs.runs) if run.end > run.begin)
        begins, places = np.array(filled, np.int64).reshape(-1, 2).T
        versions = np.c_[words[found + SLOT], places[begins.searchsorted(found, "right") - 1]]
        return Listing(rows.key_hashes, identities, list(runs.files), versions)

    def within(self, start: int, stop: int) -> "Listing":
        """The rows in fewer slots."""
        rows = slice(*(self.key_hashes >> np.uint64(32)).astype(int).searchsorted([start, stop]))
        versions = self.versions[slice(*self.versions[:, 0].searchsorted([start, stop]))]
        return Listing(self.key_hashes[rows], self.identities[rows], self.files, versions)


class _Stubs(NamedTuple):
    words: Words
    slots: Words
    bounds: Offsets
    made_for: range  # of slots
    size_bytes: int = 0  # of the copy

    def cover(self, wanted: Range) -> bool:
        return self.made_for.start <= wanted.start and wanted.stop <= self.made_for.stop

    def within(self, start: int, stop: int) -> tuple[Words, int]:
        """Those of some slots, and how many others there are."""
        first, last = self.slots.searchsorted(start), self.slots.searchsorted(stop - 1, "right")
        others = len(self.slots) - int(last - first)
        return self.words[self.bounds[first] : self.bounds[last]], others


class Stubs:
    """Those of this node's copies."""

    def __init__(self, store: Store, timing: Timing) -> None:
        self._store = store
        self._host = host = store.host
        self._timing = timing
        self._of_copy: dict[str, _Stubs | None] = {}
        self._key = host.log.table("stub_key", list[bytes], bytes, [], keep_first)
        host.rpc.serve(READ_STUBS, self._answer)
        host.log.while_leader("rows.stub_key", self._lead)
        host.keep_running("rows.stubs", self._keep_current)
        store.caches.append(self._prune)

    async def _lead(self) -> None:
        """So that the key is there before the disks can be full."""
        with suppress(Unavailable):
            await self._draw_key()
        await asyncio.Event().wait()

    async def _draw_key(self) -> None:
        if not self._key.state:
            await self._key.propose(secrets.token_bytes(16))

    async def _answer(self, ranges: list[Range]) -> Pages:
        await self._draw_key()
        return await self._host.io(self._read, ranges)

    async def _keep_current(self) -> None:
        host, log = self._host, self._host.log
        await log.until(lambda: self._key.state)
        while True:
            await self._prune()
            index, room_bytes = log.applied_index, host.config.memory_bytes // _MEMORY_SHARE
            for copy, part in list(self._long_copies()):
                room_bytes -= STUB_BYTES * part.rows
                if room_bytes >= 0 and copy not in self._of_copy:
                    self._of_copy[copy] = None  # unless it is pruned meanwhile
                    made = await host.io(self._make, Range(copy, part.stop - part.slots, part.stop))
                    if copy in self._of_copy:
                        self._of_copy[copy] = made
            await asyncio.sleep(self._timing.tick_s)
            while log.applied_index == index:
                await log.changed()

    async def _prune(self) -> None:
        if self._of_copy:
            named = {copy for copy, _ in self._long_copies()}
            self._of_copy = {copy: own for copy, own in self._of_copy.items() if copy in named}

    def _long_copies(self) -> Iterator[tuple[str, Segment]]:
        state, node = self._store.state, self._host.config.node
        for ledger in state.ledgers.values():
            for name, part in ledger.segments.items():
                if part.entries >= LONG_ROW * part.rows and node in state.files[name].copies:
                    yield state.files[name].copies[node], part

    def _read(self, ranges: list[Range]) -> Pages:
        pieces, end = [np.empty(0, np.uint32)], 0
        answer = Pages(pieces[0], [])
        for place, each in enumerate(ranges):
            kept = self._of_copy.get(each.name)
            stubs = kept if kept and kept.cover(each) else self._make(each)
            if stubs:
                words, others = stubs.within(each.start, each.stop)
                pieces.append(words)
                if stubs is kept:
                    answer.rows_outside[place] = others
            answer.spans.append(stubs and (end, end := end + len(pieces[-1])))
            answer.sizes_bytes.append(stubs.size_bytes if stubs else 0)
        answer.words = np.concatenate(pieces)
        return answer

    def _make(self, wanted: Range) -> _Stubs | None:
        """None if the copy cannot be read."""
        read, key = self._store.pages_of([wanted]), np.frombuffer(self._key.state[0], np.uint64)
        if not (span := read.spans[0]):
            return None
        stubs = stubs_of(read.words, Run(*span, wanted.start, wanted.stop, 0), key)
        return stubs._replace(size_bytes=read.sizes_bytes[0])


def stubs_of(stored: Words, run: Run, key: NDArray[np.uint64]) -> _Stubs:
    """Of the run's records."""
    words, found = segment.scan(Runs([stored], [run]), FOREVER_US)
    key_words = int(((words[found + FLAGS] & KEY_BYTES) + 3).sum()) // 4
    stubs = np.empty((HEAD + 3 * _FIELDS) * len(found) + key_words, np.uint32)
    bounds, longest = np.zeros(len(found) + 1, np.int64), words[found + ENTRIES].max(initial=0)
    scratch = (np.empty(longest + _FIELDS, dtype) for dtype in (np.uint32, np.float64))
    if not _write_stubs(words, found, *scratch, stubs, bounds, (key[0], key[1])):
        raise Unavailable("a stored row is malformed")
    return _Stubs(stubs, words[found + SLOT], bounds, range(run.start, run.stop))


@kernel
def _write_stubs(
    words: Words,
    records: Offsets,
    columns: Numbers,
    values: Floats,
    stubs: Words,
    bounds: Offsets,
    key: tuple[np.uint64, np.uint64],
) -> bool:
    for i, record in enumerate(records):
        count, flags, at = np.int64(words[record + ENTRIES]), words[record + FLAGS], bounds[i]
        if not read_entries(words, record, columns[:count], values[:count]):
            return False
        digest, waits = np.uint64(0), False
        for entry in range(count):
            term, value = mix(mix(np.uint64(columns[entry]) ^ key[0]) + key[1]), values[entry]
            if abs(value) <= MAX_COUNT and np.int64(value) == value:
                digest += term * np.uint64(np.int64(value))
            else:
                digest += mix(term ^ np.float64(value).view(np.uint64))
            waits |= columns[entry] >= WAITING
        for word in range(entries_at(words, record) - record):
            stubs[at + word] = words[record + word]
        stubs[at + FLAGS] = flags & (KEY_BYTES | ADD | ERASE)
        columns[0], columns[1], columns[2] = 0, 1, 2
        values[0] = _WORD + np.uint32((digest >> np.uint64(32)) - np.uint64(1))
        values[1], values[2] = _WORD + np.uint32(digest), _WORD + waits
        fields = 0 if flags & ERASE else _FIELDS
        bounds[i + 1] = write_entries(stubs, at, columns[:fields], values[:fields])
    return True
