"""The raw tiles that a node keeps from job to job, and across restarts.

They are a copy of some shards of a cut. Each job patches them to its own cut. Between jobs they
shed erased rows and expired days no later than the files do. They also follow each seal, so that
the job which comes for it finds nothing left to patch.
"""

import asyncio
import logging
import math
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import suppress
from datetime import timedelta
from functools import cache, lru_cache, partial
from itertools import count
from typing import NamedTuple, cast

import msgspec
import numpy as np
from msgspec.structs import replace

from farspan.algorithm.job import Shard
from farspan.algorithm.lasting import Raw
from farspan.algorithm.layout import shard_count
from farspan.concurrency import together, together_within
from farspan.dataflow.site import Arrays, Stored, bytes_of, whole
from farspan.disk import LINKED_FOLDERS, missing_second_disk
from farspan.errors import FarspanError, Unavailable
from farspan.failpoints import level
from farspan.heap import release_freed_memory
from farspan.kernels import products
from farspan.kernels.patch import patched
from farspan.rows.expiry import GRACE_DAYS, day_of
from farspan.rows.reading.changes import Held
from farspan.rows.service import RowService
from farspan.rows.state import Ledger
from farspan.rows.table.labels import sealed_cut
from farspan.rows.table.retention import segments_of
from farspan.runtime.scratch import NO_JOB, Key, Scratch
from farspan.runtime.site import NodeSite
from farspan.sitelog.host import Host
from farspan.specs import Cut

_TICK_S = 1.0
_LOOK_S = 30.0  # for files of earlier processes
_SPARE_DISK_SHARE, _AMPLE_DISK_BYTES = 0.1, 2**33
_AHEAD_US = 2 * 3600 * 10**6  # a day is shed this long before it expires, as that reads its files
_SHED_AT_ONCE = 2  # shards; no job's share of the memory covers them
_PREPARING_SHARE = 1 / 8  # of the memory, for patches while no job runs
_LEAST_ROW = 128  # entries on average, beside which a row's `Held` takes little memory
_FEWEST_PARTS = 4  # of a node's rows, one of which is read to guess the number of shards
_SAMPLES_IN_SHARD = 4  # at least; no job's share of the memory covers a sample either
_PATCH_OVER_TILES = 2.5  # in memory: the old tiles, the new ones, and the longest slab's lists
_CHANGE_BYTES = 24  # of memory, for an entry that comes or goes
_ROW_DOUBT = 3  # about two standard deviations of a row's entries, over their mean

logger = logging.getLogger(__name__)


class Slot(NamedTuple):
    """A node has at most one set of tiles for each."""

    dataset: str
    shard: int
    shards: int


class Content(NamedTuple):
    """What some tiles hold."""

    cut: Cut
    history: str  # as by `_history`
    held: Held
    entries: int


class Entry(NamedTuple):
    """Tiles in the scratch. They are their job's until that ends."""

    content: Content
    key: Key
    saved: bool = False  # or the disk has refused them
    missed: Cut | None = None  # to which they could not be patched ahead of a job


class Made(NamedTuple):
    """A shard of a cut."""

    raw: Raw
    held: Held
    reused: int  # of its rows, those that came from kept tiles


_Label = tuple[Slot, Cut, str, list[tuple[str, bytes]], int]


def _label(slot: Slot, content: Content) -> bytes:
    held = [(array.dtype.str, array.tobytes()) for array in content.held]
    return msgspec.msgpack.encode((slot, content.cut, content.history, held, content.entries))


def _unlabelled(label: bytes) -> tuple[Slot, Content]:
    slot, cut, history, held, entries = msgspec.msgpack.decode(label, type=_Label)
    arrays = (np.frombuffer(data, dtype).copy() for dtype, data in held)
    return slot, Content(cut, history, Held(*arrays), entries)


def _shape_and_table(tiles: Stored) -> Arrays:
    return whole(tiles[:2])


def _history(ledger: Ledger, cut: Cut) -> str:
    """It differs if the cut has come to mean other rows, by a restore or a new declaration."""
    times = (receipt.time_us for receipt in reversed(ledger.receipts.values()))
    last_us = next((time_us for time_us in times if time_us <= cut.cutoff_us), 0)
    dataset, left_out = ledger.dataset, ledger.quarantined(cut.cutoff_us)
    items = next((piece.digest for piece in ledger.pieces if piece.stop >= cut.columns), "")
    return f"{dataset.id} {dataset.generation} {items} {last_us} {left_out}"


class TileCache:
    """Gives way to other datasets' jobs in memory, and to everything on a short disk."""

    def __init__(self, host: Host, rows: RowService, scratch: Scratch) -> None:
        self.rows = rows
        self.scratch = scratch
        self.counts = Counter[str]()  # of rows, by what was done with them
        self.shards = Counter[str]()  # of each dataset's last job
        self._host = host
        self._entries: dict[Slot, Entry] = {}
        self._running: dict[str, str] = {}  # each job's dataset
        self._numbers = count()
        self._changed = lru_cache(1)(self.changed)
        self._shedding = asyncio.Lock()
        self.preparing = asyncio.Lock()
        """Is held for a few shards at a time. A job that has opened waits for those."""
        self._unchecked = bool(scratch.found)  # whether those may have rows that must go
        self._dropped = False  # whether files may wait to be deleted
        for key, label in scratch.found.items():
            try:
                slot, content = _unlabelled(label)
            except (msgspec.DecodeError, TypeError):  # another release has written it
                scratch.drop(key)
            else:
                self.set(slot, Entry(content, key, saved=True))
                self.shards[slot.dataset] = slot.shards
        scratch.found.clear()
        scratch.make_room = self._make_room
        rows.store.caches.append(self._confirm)
        host.keep_running("runtime.tend_tiles", self._tend)
        host.keep_running("runtime.remove_other_tiles", self._keep_removing_others)

    def chore(self) -> str | None:
        """What must still happen before the node is ready."""
        return "it is taking erased and expired rows out of its tiles" if self._unchecked else None

    def open(self, job: str, dataset: str) -> None:
        """Note that a job may use a dataset's tiles."""
        self._running[job] = dataset

    def close(self, job: str) -> None:
        """Take over the tiles of a job that has ended."""
        self._running.pop(job, None)
        for slot, entry in list(self._entries.items()):
            if entry.key.job == job:
                self._entries[slot] = entry._replace(key=(key := self._new_key()))
                if not self.scratch.move(entry.key, key):
                    del self._entries[slot]

    def slots(self) -> list[Slot]:
        return list(self._entries)

    def set(self, slot: Slot, entry: Entry) -> None:
        if (old := self._entries.get(slot)) and old.key != entry.key:
            self.forget(slot)
        self._entries[slot] = entry

    def forget(self, slot: Slot) -> None:
        """A job that still runs keeps its own."""
        if (entry := self._entries.pop(slot, None)) and entry.key.job == NO_JOB:
            self.scratch.drop(entry.key)
            self._dropped = True

    def kept_rows(self) -> Counter[str]:
        """By dataset."""
        rows = Counter[str]()
        for slot, (content, key, *_) in self._entries.items():
            rows[slot.dataset] += len(content.held.key_hashes) * bool(self.scratch.peek(key))
        return rows

    def history(self, cut: Cut) -> str:
        """As by `_history`, or empty if the dataset is gone."""
        ledger = self.rows.store.state.ledgers.get(cut.dataset)
        return _history(ledger, cut) if ledger else ""

    async def likely_shards(self, cut: Cut) -> int:
        """Stored sizes count a row once for each day, so this reads ever more of the first rows."""
        most, last = shard_count(*self.rows.size_bound(cut), cut.columns), self.shards[cut.dataset]
        if most in (1, last):
            return most
        parts = _SAMPLES_IN_SHARD * most
        rows, entries = await self._size_of(cut, range(1), parts)
        while True:
            doubt = 1 + _ROW_DOUBT / math.sqrt(rows + 1)
            low, likely, high = (
                min(most, shard_count(int(rows * times), int(entries * times), cut.columns))
                for times in (parts / doubt, parts, parts * doubt)
            )
            if rows and low <= last <= high <= 2 * low:
                return last
            if (rows and low == high) or parts < 2 * _FEWEST_PARTS * len(self._host.log.members()):
                return likely
            pieces = max(1, _SAMPLES_IN_SHARD * high // parts)
            more = await self._size_of(cut, range(pieces, 2 * pieces), pieces * parts)
            rows, entries, parts = rows + more[0], entries + more[1], parts // 2

    async def _size_of(self, cut: Cut, shards: range, count: int) -> tuple[int, int]:
        """Their rows and entries."""
        rows = entries = 0
        for shard in shards:
            sample, _ = await self.rows.folded(cut, shard, count)
            rows, entries = rows + len(sample.key_hashes), entries + len(sample.indices)
        return rows, entries

    def patch_bytes(self, slot: Slot, changed: Callable[[Cut], int]) -> int:
        """The memory that `patched` takes, if so many entries have changed since a cut."""
        if not (entry := self._entries.get(slot)) or not (tiles := self.scratch.peek(entry.key)):
            return 0
        change_bytes = _CHANGE_BYTES * changed(entry.content.cut) // slot.shards
        return int(_PATCH_OVER_TILES * bytes_of(tiles)) + change_bytes

    def changed(self, new: Cut, old: Cut) -> int:
        """About how many entries have come or gone."""
        ledger = self.rows.store.state.ledger(new.dataset)
        before, after = (segments_of(ledger, cut).keys() for cut in (old, new))
        return sum(ledger.segments[file].entries for file in before ^ after)

    async def patched(
        self, slot: Slot, cut: Cut, strip_width: int = 0, columns: int = 0, key: Key | None = None
    ) -> Made | None:
        """The slot's shard of a later cut, if its tiles can give that. By default, in their strips.

        A job has more `columns` than a cut that it has kept from an earlier one. Idle tiles that
        need no patch take a job's `key`, and are then neither read nor written.
        """
        try:
            return await self._patched(slot, cut, strip_width, max(columns, cut.columns), key)
        except Exception:  # the stored rows can give the shard too, whatever is wrong here
            logger.exception("gave up tiles of dataset %s", slot.dataset)
            self.forget(slot)
            return None

    async def _patched(
        self, slot: Slot, cut: Cut, strip_width: int, columns: int, key: Key | None
    ) -> Made | None:
        entry = self._entries.get(slot)
        if not entry or not (head := await self.scratch.fetch(entry.key, _shape_and_table)):
            return None
        _, old_columns, old_width, _ = head[0].tolist()
        old, change, strip_width = entry.content, None, strip_width or old_width
        with suppress(FarspanError):  # it may need lost files, which only the old cut has
            if old.history == self.history(old.cut):
                change = await self.rows.change(old.cut, old.held, cut, slot.shard, slot.shards)
        if not change:
            return None
        reused = int(np.count_nonzero(change.sources >= 0))
        same_rows = reused == len(change.sources) == len(old.held.key_hashes)
        same = same_rows and not len(change.delta.indices) and columns == old_columns
        if same and strip_width == old_width and key and (stored := self._lend(slot, entry, key)):
            return Made(Raw([*head, *cast(Arrays, stored[2:])], old.entries), change.held, reused)
        if not (tiles := await self.scratch.fetch(entry.key)):
            return None
        if same:
            raw = Raw(products.with_strips(tiles, strip_width), old.entries)
            return Made(raw, change.held, reused)
        inputs = tiles, change.sources, change.delta[1:], columns, strip_width
        made = await self._host.compute(patched, *inputs)
        return made and Made(Raw(*made), change.held, reused)

    def _lend(self, slot: Slot, entry: Entry, key: Key) -> Stored | None:
        """Make them a job's, if they are still idle. `close` takes them back."""
        is_idle = entry.key.job == NO_JOB and self.scratch.peek(entry.key)
        if not is_idle or key.job not in self._running or self.scratch.peek(key):
            return None
        self.scratch.move(entry.key, key)
        self._entries[slot] = Entry(entry.content, key)
        return self.scratch.peek(key)

    def _new_key(self) -> Key:
        return Key(NO_JOB, "tiles", next(self._numbers))

    def _idle(self) -> dict[Slot, Entry]:
        """Those that no job owns, oldest first."""
        return {slot: each for slot, each in self._entries.items() if each.key.job == NO_JOB}

    def _make_room(self, size_bytes: int) -> None:
        for slot, entry in self._idle().items():
            own_bytes = self.scratch.resident_bytes(entry.key)
            if size_bytes > 0 and own_bytes and slot.dataset not in self._running.values():
                size_bytes -= own_bytes
                if not self.scratch.unload(entry.key):
                    self.forget(slot)

    async def _tend(self) -> None:
        log = self._host.log
        await log.until(lambda: log.caught_up)
        if self._unchecked:
            await self._shed()
            await self._host.io(self.scratch.release)
            self._unchecked = False
        while True:
            if not await self._prepare():
                await asyncio.sleep(_TICK_S)
            await self._shed()
            if short := bool(self._idle()) and await self._host.io(self._disk_is_short):
                for slot, entry in self._idle().items():
                    if self.scratch.has_file(entry.key):
                        self.forget(slot)
            await self._save()
            if self._dropped and (short or not self._running):
                self._dropped = False
                await self._host.io(self.scratch.release)

    async def _prepare(self) -> bool:
        """Patch some shards ahead of their next job. Returns whether there were any."""
        async with self._shedding, self.preparing:
            if self._running or self._due() or not (ahead := self._ahead()):
                return False
            (slot, cut), config = next(iter(ahead.items())), self._host.config
            size_bytes = self.patch_bytes(slot, partial(self._changed, cut))
            fitting = int(_PREPARING_SHARE * config.memory_bytes) // max(1, size_bytes)
            some = list(ahead.items())[: max(1, min(config.threads, fitting))]
            await together(self._renew(slot, cut, needed=False) for slot, cut in some)
            await self._host.io(self.scratch.release)
        if len(some) == len(ahead):
            await self._host.io(release_freed_memory)
        return True

    def _ahead(self) -> dict[Slot, Cut]:
        """The idle tiles that a seal has followed, with the cuts that they should have."""
        state, idle = self.rows.store.state, self._idle()
        later = cache(partial(sealed_cut, state))
        cuts = ((slot, later(entry.content.cut)) for slot, entry in idle.items())
        return {slot: cut for slot, cut in cuts if cut and cut != idle[slot].missed}

    async def _save(self) -> None:
        """It waits while a job has the disk."""
        for slot, entry in self._idle().items():
            if entry.saved:
                continue
            if len(self._running) > 0 or await self._host.io(self._disk_is_short):
                return
            if self._entries.get(slot) is entry:
                self._entries[slot], label = entry._replace(saved=True), _label(slot, entry.content)
                await self.scratch.on_thread(self.scratch.persist, entry.key, label)

    def _disk_is_short(self) -> bool:
        total_bytes, free_bytes = self.scratch.files.disk()
        spare_bytes = min(_SPARE_DISK_SHARE * total_bytes, _AMPLE_DISK_BYTES)
        return bool(level("disk.full")) or free_bytes < spare_bytes

    async def _confirm(self) -> None:
        """Before the node confirms an erasure. A running job may have left spare files."""
        await self._shed()
        await self._host.io(self.scratch.release)
        await self._host.io(self._remove_others)

    def _remove_others(self) -> None:
        """Raises while a disk is missing, since that may have any rows."""
        if cause := missing_second_disk(self._host.config.data_dir):
            raise Unavailable(cause)
        for name in LINKED_FOLDERS:
            self.scratch.files.remove_others(self._host.config.data_dir / name)

    async def _keep_removing_others(self) -> None:
        """A disk may also be mounted over an empty folder, which nothing tells from that disk."""
        while True:
            await asyncio.sleep(_LOOK_S)
            with suppress(Unavailable):
                await self._host.io(self._remove_others)

    async def _shed(self) -> None:
        """Take erased and expiring rows out of all tiles. If that fails, give the tiles up."""
        async with self._shedding:
            while due := self._due():
                await together_within(asyncio.Semaphore(_SHED_AT_ONCE), self._shed_from, due)
                await self._host.io(self.scratch.release)
                await self._host.io(release_freed_memory)

    def _due(self) -> list[Slot]:
        stays = cache(lambda cut, history: self._renewed(cut, history) == cut)
        return [slot for slot, entry in self._entries.items() if not stays(*entry.content[:2])]

    def _renewed(self, cut: Cut, history: str) -> Cut | None:
        """The cut to which tiles must move, which is usually their own. None if they must go."""
        if history != self.history(cut):
            return None
        ledger = self.rows.store.state.ledger(cut.dataset)
        cutoff_us, first_day = max(cut.cutoff_us, ledger.barred_us, ledger.erased_us), cut.first_day
        if ledger.expired and ledger.has_expired(first_day):
            first_day = ledger.expired + timedelta(1)
        now, soon = (
            ledger.first_day(day_of(self._host.clock.now_us() + ahead_us) - timedelta(GRACE_DAYS))
            for ahead_us in (0, _AHEAD_US)
        )
        if first_day == now:  # if it is earlier and still stored, this clock has probably leapt
            first_day = soon
        if (cutoff_us, first_day) == (cut.cutoff_us, cut.first_day):
            return cut
        if cutoff_us not in self.rows.store.state.fences(cut.dataset):
            cutoff_us = max(cutoff_us, ledger.horizon_us)
        columns = ledger.dataset.columns  # the rows up to the new cutoff may have newer items
        return replace(cut, cutoff_us=cutoff_us, first_day=first_day, columns=columns)

    async def _shed_from(self, slot: Slot) -> None:
        if entry := self._entries.get(slot):
            await self._renew(slot, self._renewed(*entry.content[:2]))

    async def _renew(self, slot: Slot, cut: Cut | None, needed: bool = True) -> None:
        """If tiles cannot move to a cut that is `needed`, they go."""
        entry, new = self._entries.get(slot), None
        if not entry or cut == entry.content.cut:
            return
        try:
            history = cut and self.history(cut)
            if cut and history and (made := await self.patched(slot, cut)):
                key, (raw, held, _) = self._new_key(), made
                await self._host.io(self.scratch.keep_like, entry.key, key, raw.tiles)
                new = Entry(Content(cut, history, held, raw.entries), key)
        except (FarspanError, OSError) as error:
            logger.info("cannot patch tiles of dataset %s: %s", slot.dataset, error)
        finally:
            if (now := self._entries.get(slot)) and now.content is entry.content:
                self._entries[slot] = now._replace(missed=cut)
                if new or needed:
                    self.forget(slot)
        if new and self._entries.setdefault(slot, new) is not new:  # a job has been quicker
            self.scratch.drop(new.key)


class JobTiles:
    """An `algorithm.lasting.Lasting`, for one attempt."""

    def __init__(self, cache: TileCache, site: NodeSite, strip_width: int) -> None:
        self.likely_shards = site.assignment.likely_shards
        self._cache = cache
        self._site = site
        self._cut = site.assignment.order.cut
        self._columns = site.assignment.order.columns
        self._history = cache.history(self._cut)
        self._strip_width = strip_width
        self._changed = lru_cache(partial(cache.changed, self._cut))
        cache.open(site.assignment.order.job, self._cut.dataset)

    async def patched(self, name: str, shard: int, count: int, unread: bool = False) -> Raw | None:
        async with self._cache.preparing:
            slot = Slot(self._cut.dataset, shard, count)
        if not (size_bytes := self._cache.patch_bytes(slot, self._changed)):
            return None
        async with self._site.claim("patching", size_bytes):
            form = self._strip_width, self._columns, self._site.key(name, shard) if unread else None
            made = await self._site.in_store("rows", self._cache.patched(slot, self._cut, *form))
            return made and await self._keep(name, slot, made)

    async def read(
        self, name: str, shard: int, count: int, lay_out: Callable[[Shard], Awaitable[Raw]]
    ) -> Raw:
        rows, held = await self._site.in_store(
            "rows", self._cache.rows.folded(self._cut, shard, count)
        )
        made = Made(await lay_out(Shard(*rows)), held, 0)
        return await self._keep(name, Slot(self._cut.dataset, shard, count), made)

    async def _keep(self, name: str, slot: Slot, made: Made) -> Raw:
        cache, (raw, held, reused) = self._cache, made
        cache.forget(slot)  # first, which makes room
        if products.is_counts(raw.tiles) and raw.entries >= _LEAST_ROW * len(held.key_hashes):
            await self._site.keep(name, slot.shard, raw.tiles, bulk=True)
            self._site.spills |= self._site.disk_bytes(name, slot.shard) > 0
            content = Content(self._cut, self._history, held, raw.entries)
            cache.set(slot, Entry(content, self._site.key(name, slot.shard)))
            cache.counts.update({"reused": reused, "laid out": len(held.key_hashes) - reused})
        return raw

    def keep_only(self, shards: list[int], count: int) -> None:
        cache, dataset = self._cache, self._cut.dataset
        cache.shards[dataset] = count
        for slot in set(cache.slots()) - {Slot(dataset, shard, count) for shard in shards}:
            if slot.dataset == dataset:
                cache.forget(slot)
