"""The tiles that a node keeps between jobs. They are scratch, so they do not survive a restart."""

import asyncio
import shutil
from collections import Counter
from contextlib import suppress
from datetime import timedelta
from itertools import count
from typing import NamedTuple

import numpy as np

from farspan.algorithm import lasting
from farspan.algorithm.job import Shard
from farspan.algorithm.lasting import Kept, TileOrder
from farspan.arrays import Array
from farspan.dataflow.site import Arrays
from farspan.errors import FarspanError
from farspan.failpoints import level
from farspan.heap import release_freed_memory
from farspan.kernels.runs import Crowded
from farspan.rows.reading.shards import Only, slots_of
from farspan.rows.reading.stubs import Listing
from farspan.rows.service import RowService
from farspan.rows.state import Ledger
from farspan.runtime.scratch import Key, Scratch
from farspan.runtime.site import NodeSite
from farspan.runtime.trace import on_disk
from farspan.sitelog.host import Host
from farspan.specs import Cut, Weighting

_TICK_S = 1.0
_SPARE_DISK_SHARE, _AMPLE_DISK_BYTES = 0.1, 2**33
_SHARDS_A_LISTING = 16  # which asks for some of each file
NO_JOB = ""


class Matrix(NamedTuple):
    """What jobs must have in common to share tiles."""

    dataset: str
    generation: int
    weighting: Weighting


class Slot(NamedTuple):
    """A node has one set of tiles for each."""

    matrix: Matrix
    order: TileOrder
    shard: int


class Entry(NamedTuple):
    """Tiles of a shard of a cut. They are their job's until that ends."""

    kept: Kept
    key: Key
    cut: Cut


class TileCache:
    """Gives way to other jobs' memory and to a short disk, and sheds the rows that files do."""

    def __init__(self, host: Host, rows: RowService, scratch: Scratch) -> None:
        self.rows = rows
        self.counts = Counter[str]()  # of rows, by what was done with them
        self.shards: dict[str, int] = {}  # of each dataset's last job
        self._host = host
        self._scratch = scratch
        self._entries: dict[Slot, Entry] = {}
        self._running: dict[str, Matrix] = {}  # by job
        self._numbers = count()
        self._shedding = asyncio.Lock()
        scratch.make_room = self._make_room
        rows.store.caches.append(self._confirm)
        host.keep_running("runtime.tend_tiles", self._tend)

    def open(self, job: str, matrix: Matrix) -> None:
        """Note that a job may use these tiles."""
        self._running[job] = matrix

    def close(self, job: str) -> None:
        """Take over the tiles of a job that has ended."""
        self._running.pop(job, None)
        for slot, entry in list(self._entries.items()):
            if entry.key.job == job:
                self._entries[slot] = entry._replace(key=(key := self._new_key()))
                if not self._scratch.move(entry.key, key):
                    del self._entries[slot]

    def known(self, slot: Slot) -> Kept | None:
        entry = self._entries.get(slot)
        return entry.kept if entry and self._scratch.peek(entry.key) else None

    async def get(self, slot: Slot) -> tuple[Kept, Crowded] | None:
        entry = self._entries.get(slot)
        tiles = entry and await self._scratch.fetch(entry.key)
        return (entry.kept, Crowded(*tiles)) if entry and tiles else None

    def set(self, slot: Slot, entry: Entry) -> None:
        self.forget(slot)
        self._entries[slot] = entry

    def forget(self, slot: Slot) -> None:
        """A job that still runs keeps its own."""
        if (entry := self._entries.pop(slot, None)) and entry.key.job == NO_JOB:
            self._scratch.drop(entry.key)

    def slots(self) -> list[Slot]:
        return list(self._entries)

    def kept_rows(self) -> Counter[str]:
        """How many the tiles of each order have."""
        rows = Counter[str]()
        for slot, entry in self._entries.items():
            rows[slot.order] += len(entry.kept.identities) * bool(self._scratch.peek(entry.key))
        return rows

    def _new_key(self) -> Key:
        return Key(NO_JOB, "tiles", next(self._numbers))

    def _idle(self, resident: bool) -> list[Slot]:
        """Those that no job owns, in memory or on disk, oldest first."""
        idle = ((slot, each.key) for slot, each in self._entries.items() if each.key.job == NO_JOB)
        return [slot for slot, key in idle if bool(self._scratch.resident_bytes(key)) == resident]

    def _make_room(self, size_bytes: int) -> None:
        for slot in self._idle(resident=True):
            if size_bytes > 0 and slot.matrix not in self._running.values():
                size_bytes -= self._scratch.resident_bytes(self._entries[slot].key)
                self.forget(slot)

    async def _tend(self) -> None:
        while True:
            await asyncio.sleep(_TICK_S)
            await self._shed()
            if not self._idle(resident=False):
                continue
            if await self._host.io(self._disk_is_short):
                for slot in self._idle(resident=False):
                    self.forget(slot)
                await self._host.io(self._scratch.release)

    def _disk_is_short(self) -> bool:
        disk = shutil.disk_usage(self._host.config.data_dir)
        spare_bytes = min(_SPARE_DISK_SHARE * disk.total, _AMPLE_DISK_BYTES)
        return bool(level("disk.full")) or disk.free < spare_bytes

    async def _shed(self) -> None:
        """Take erased and expired rows out of all tiles. If that fails, give the tiles up."""
        async with self._shedding:
            listings: dict[tuple[Cut, int, int], Listing] = {}
            while stale := list(filter(self._is_stale, self._entries)):
                with suppress(FarspanError):
                    for slot in sorted(stale, key=lambda slot: (slot.matrix.dataset, slot.shard)):
                        await self._renew(slot, listings)
                for slot in filter(self._is_stale, stale):
                    self.forget(slot)
                await self._host.io(self._scratch.release)
                await self._host.io(release_freed_memory)

    async def _confirm(self) -> None:
        """Before the node confirms an erasure. A running job may have left spare files."""
        await self._shed()
        await self._host.io(self._scratch.release)

    def _ledger(self, matrix: Matrix) -> Ledger | None:
        ledger = self.rows.store.state.ledgers.get(matrix.dataset)
        return ledger if ledger and ledger.dataset.generation == matrix.generation else None

    def _is_stale(self, slot: Slot) -> bool:
        if not (entry := self._entries.get(slot)):
            return False
        cut, ledger = entry.cut, self._ledger(slot.matrix)
        return not ledger or cut.cutoff_us < ledger.erased_us or ledger.has_expired(cut.first_day)

    async def _renew(self, slot: Slot, listings: dict[tuple[Cut, int, int], Listing]) -> None:
        """Keep the rows of the earliest cut that can still be read. All nodes pick the same."""
        entry, ledger = self._entries.get(slot), self._ledger(slot.matrix)
        if not entry or not ledger or not (found := await self.get(slot)):
            return
        old = entry.cut
        first_day = old.first_day
        if ledger.expired and ledger.has_expired(first_day):
            first_day = ledger.expired + timedelta(1)
        cut = Cut(old.dataset, 0, max(old.cutoff_us, ledger.horizon_us), old.columns, first_day)
        if (wanted := (cut, *_listed(slot.shard, entry.kept.shards))) not in listings:
            listings.clear()
            listings[wanted] = await self.rows.listing(*wanted)
        left = await self._host.compute(lasting.within, *found, listings[wanted].identities)
        if not left or self._entries.get(slot) is not entry:
            return
        key = self._new_key()
        await self._host.io(self._scratch.keep_like, entry.key, key, left[1])
        if self._entries.get(slot) is entry:
            self.set(slot, Entry(left[0], key, cut))
        else:
            self._scratch.drop(key)


class JobTiles:
    """An `algorithm.lasting.Lasting`, for one attempt."""

    def __init__(self, cache: TileCache, site: NodeSite) -> None:
        job, self.last_shards = site.assignment.order, site.assignment.last_shards
        self._cache = cache
        self._site = site
        self._cut = job.cut
        ledger = cache.rows.store.state.ledgers.get(job.cut.dataset)
        generation = ledger.dataset.generation if ledger else -1
        self._matrix = Matrix(job.cut.dataset, generation, job.model.weighting)
        cache.open(job.job, self._matrix)

    def note_shards(self, count: int) -> None:
        self._cache.shards[self._cut.dataset] = count

    async def identities(self, shard: int, count: int) -> Array | None:
        hashes, identities, *_ = await self._listing(shard, count)
        return identities.copy() if np.all(hashes[1:] > hashes[:-1]) else None

    async def rows(self, shard: int, count: int, places: Array) -> Shard:
        listing = await self._listing(shard, count)
        only = Only(listing.key_hashes[places], listing)
        return Shard(*await on_disk("rows", self._cache.rows.shard(self._cut, shard, count, only)))

    def known(self, order: TileOrder, shard: int) -> Kept | None:
        return self._cache.known(Slot(self._matrix, order, shard))

    async def get(self, order: TileOrder, shard: int) -> tuple[Kept, Crowded] | None:
        return await self._cache.get(Slot(self._matrix, order, shard))

    def shards(self, order: TileOrder) -> list[int]:
        return sorted(s.shard for s in self._cache.slots() if s[:2] == (self._matrix, order))

    async def put(
        self, order: TileOrder, shard: int, kept: Kept, name: str, tiles: Arrays
    ) -> Arrays:
        self.forget(order, shard)
        stored = await self._site.keep(name, shard, tiles, bulk=True)
        entry = Entry(kept, self._site.key(name, shard), self._cut)
        self._cache.set(Slot(self._matrix, order, shard), entry)
        return stored

    def forget(self, order: TileOrder, shard: int) -> None:
        self._cache.forget(Slot(self._matrix, order, shard))

    def count(self, order: TileOrder, reused: int, laid_out: int) -> None:
        self._cache.counts.update({f"reused by {order}": reused, f"laid out by {order}": laid_out})

    async def _listing(self, shard: int, count: int) -> Listing:
        listed = _listed(shard, count)
        listing = await self._site.shared.run(
            ("listing", listed),
            lambda: on_disk("rows", self._cache.rows.listing(self._cut, *listed)),
        )
        return listing.within(*slots_of(shard, count))


def _listed(shard: int, count: int) -> tuple[int, int]:
    """The wider shard whose listing has this one's."""
    return shard // _SHARDS_A_LISTING, max(1, count // _SHARDS_A_LISTING)
