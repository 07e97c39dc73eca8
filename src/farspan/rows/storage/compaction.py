"""Rewrites segments, so that old nights cost no time or space and erased rows leave the disks."""

import asyncio
import logging
import random
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from copy import copy
from datetime import date
from itertools import cycle, islice, pairwise

from msgspec import Struct, field
from msgspec.structs import replace

from farspan.concurrency import together
from farspan.disk import LEAST_RESERVE_BYTES
from farspan.errors import NotFound, Refused, Unavailable
from farspan.failpoints import failpoint
from farspan.rows.api import Dataset
from farspan.rows.commands.upkeep import Drop, Swap
from farspan.rows.reading.shards import Shards, split, stored_bytes
from farspan.rows.segments import segment
from farspan.rows.segments.records import SLOTS
from farspan.rows.spans import SpanIndex
from farspan.rows.state import FOREVER_US, File, Ledger, Retirement, Segment, State
from farspan.rows.storage.ageing import Ageing
from farspan.rows.storage.room import Room
from farspan.rows.storage.store import Store
from farspan.rows.table import losses, retention
from farspan.rows.timing import Timing
from farspan.rows.writing import archives
from farspan.transport.api import Method

SMALL_SEGMENTS = 32  # this many are joined into one
MANY_SEGMENTS = 2048  # a shard asks for each, so from here on larger ones are joined too
LARGER_SEGMENTS = 8
MAX_JOINED = 1024
MERGE_TIMEOUT_S = 600.0
SURE_BYTES = LEAST_RESERVE_BYTES // 2  # for which even a full disk has room
LONGEST_BACKOFF_TICKS = 60

logger = logging.getLogger(__name__)


class Merge(Struct):
    """Make one segment of these segments' records in a range of slots."""

    files: dict[str, Segment]
    start: int
    stop: int
    day: date | None
    fences: list[int] = []
    horizon_us: int = -1
    periods: list[retention.Period] = field(default_factory=lambda: [(0, FOREVER_US)])  # to keep
    erased_us: int = -1
    undo_us: int = -1
    retired: list[Retirement] = []  # to leave out
    holders: list[str] = []  # the nodes that should get it, if that matters


class Progress(Struct):
    """A compaction is void once its ledger has taken a step that is not its own."""

    dataset: Dataset
    steps: int
    room: Room

    def ledger(self, state: State) -> Ledger:
        """Raises if it is void."""
        ledger = state.ledger(self.dataset.name)
        ledger.check_no_step_since(self.steps, self.dataset.generation)
        return ledger


Output = tuple[File, Segment]
MERGE: Method[Merge, Output | None] = Method("rows.merge", Merge, Output | None)


class Compactor:
    """The leader plans, and any node merges. Every step leaves each cut in use as it was.

    A *join* packs small segments together and keeps every version. A *full compaction* walks up
    the slots and folds the versions up to the horizon, one committed step at a time. Days
    stay in separate files, so that one leaves without a rewrite.
    """

    def __init__(self, store: Store, shards: Shards, timing: Timing) -> None:
        self._store = store
        self._host = store.host
        self._shards = shards
        self._timing = timing
        self._ageing = Ageing(store, timing)
        self._host.rpc.serve(MERGE, self._merge_here)

    async def run(self) -> None:
        await self._host.log.until(lambda: self._store.state.upgraded)
        ticks = 1
        while True:
            await asyncio.sleep(ticks * self._timing.pause_s(len(self._store.state.files)))
            failed, unexpected = False, None
            for dataset in list(self._store.state.ledgers):
                try:
                    await self._tend(dataset)
                except (Unavailable, Refused, NotFound) as error:
                    logger.warning("compaction of dataset %s must wait: %s", dataset, error)
                    failed = True
                except Exception as error:  # the other datasets' erasures go first
                    unexpected = error
            if unexpected:
                raise unexpected
            ticks = min(2 * ticks, LONGEST_BACKOFF_TICKS) if failed else 1

    async def _tend(self, dataset: str) -> None:
        store = self._store
        forget, expired = await self._ageing.due(dataset)
        if forget:
            await store.reserves.release_where_full()
            await store.table.propose(forget)
        ledger = store.state.ledger(dataset)
        finished = retention.unfinished(ledger) != ledger.full_loads
        if expired or finished or retention.unused(store.state, ledger):
            await store.reserves.release_where_full()
            await store.table.propose(Drop(dataset, expired, notes_days=True))
        ledger = store.state.ledger(dataset)
        if ledger.compacted != (ledger.horizon_us, ledger.erased_us):
            await self._compact(ledger)
        parts = store.state.ledger(dataset).segments_in(0, 1)
        for day, files in retention.by_day(parts, lambda file: parts[file].day).items():
            while small := self._small_segments(store.state.ledger(dataset), files):
                await self._join(store.state.ledger(dataset), small, day)
        await archives.archive_if_due(store, dataset)

    async def _compact(self, ledger: Ledger) -> None:
        """Each day's merges read the erasures, which have no day. So those are folded last."""
        state, dataset = self._store.state, ledger.dataset
        steps, goal = ledger.steps, (ledger.horizon_us, ledger.erased_us)
        inputs = Counter(s.day for s in ledger.segments.values() if s.first_us <= goal[0])
        plans, unread = [], retention.unread(state, ledger)
        gone = set(unread)
        apart = [each for each in [*ledger.retired, ledger.newest] if each and each not in gone]
        undone = (each for each in apart if each.from_us > goal[1] and not each.day)
        undo_us = min((each.first_us - 1 for each in undone), default=-1)
        days = [*sorted(filter(None, inputs)), None]
        periods = retention.periods_in_use(state, ledger, days)
        pinned, of_loads = state.fences(dataset.name), _load_fences(state, ledger, apart)
        for day in days:
            fences = [*pinned, *of_loads[day]]
            for stamp_us in ledger.writers_of(day).apart:
                fences += [stamp_us - 1, stamp_us]
            plans.append(
                Merge({}, 0, SLOTS, day, fences, goal[0], periods[day], goal[1], undo_us, unread)
            )
        progress = Progress(dataset, steps, Room(self._store))
        for whole in plans:
            await self._rewrite(progress, whole)
        logger.info("compacted %d files of dataset %s", inputs.total(), dataset.name)

    async def _rewrite(self, progress: Progress, plan: Merge) -> None:
        """Fold a range of slots, at whose ends all its files end too.

        A file is freed only after its last slot, so a walk may need room for all rows of its
        range. If that is lacking, the files are first cut in two, a few at a time.
        """
        files, start, stop = self._inputs(progress, plan), plan.start, plan.stop
        size_bytes = stored_bytes(self._store.state, files, start, stop)
        small = stop - start == 1 or size_bytes <= SURE_BYTES
        if small or size_bytes <= await progress.room.measure():
            await self._walk(progress, plan, files, size_bytes)
            return
        progress.room.scarce, middle = True, (start + stop) // 2
        wide = {n: s for n, s in files.items() if s.day == plan.day and s.start < middle < s.stop}
        await self._halve(progress, wide, middle, plan.day)
        await self._rewrite(progress, replace(plan, stop=middle))
        await self._rewrite(progress, replace(plan, start=middle))

    def _inputs(self, progress: Progress, plan: Merge) -> dict[str, Segment]:
        ledger = progress.ledger(self._store.state)
        return {
            file: copy(part)
            for file, part in ledger.segments_in(plan.start, plan.stop).items()
            if part.day in (plan.day, None) and part.first_us <= plan.horizon_us
        }

    async def _walk(
        self, progress: Progress, plan: Merge, files: dict[str, Segment], size_bytes: int
    ) -> None:
        index = SpanIndex()
        ranges = split(plan.start, plan.stop, size_bytes, self._shards.part_bytes)
        while ranges:
            count = len(self._workers())
            step, ranges = ranges[:count], ranges[count:]
            merges = [
                replace(plan, files=index.overlapping(files, low, high), start=low, stop=high)
                for low, high in step
            ]
            last = step[-1][1] == SLOTS and not plan.day
            await self._step(progress, merges, (plan.horizon_us, plan.erased_us) if last else None)

    async def _halve(
        self, progress: Progress, files: dict[str, Segment], middle: int, day: date | None
    ) -> None:
        """Like a join, it keeps every version."""
        sizes_bytes = {file: self._store.state.files[file].size_bytes for file in files}
        while sizes_bytes:
            most_bytes = len(self._workers()) * self._shards.part_bytes
            step, merges = _take(sizes_bytes, min(most_bytes, await progress.room.measure())), []
            while step:
                group = {file: files[file] for file in _take(step, self._shards.part_bytes)}
                ends = [slot for part in group.values() for slot in (part.start, part.stop)]
                for low, high in pairwise([min(ends), middle, max(ends)]):
                    merges.append(Merge(group, low, high, day))
            await self._step(progress, merges)

    def _small_segments(self, ledger: Ledger, files: list[str]) -> dict[str, Segment]:
        """A day's small segments, if there are enough to join, and no more than fit in one part."""
        state, room_bytes = self._store.state, self._shards.part_bytes
        enough = SMALL_SEGMENTS if len(ledger.segments) < MANY_SEGMENTS else LARGER_SEGMENTS
        if len(files) < enough:
            return {}
        limit_bytes = room_bytes // enough
        small = {}
        for file in files:
            if (part := ledger.segments.get(file)) and part.stop - part.start == SLOTS:
                size_bytes = state.files[file].size_bytes
                if size_bytes <= min(limit_bytes, room_bytes):
                    small[file] = copy(part)
                    room_bytes -= size_bytes
        for file in losses.unreadable(state, small, self._host.log.live()):
            del small[file]
        return dict(islice(small.items(), MAX_JOINED)) if len(small) >= enough else {}

    async def _join(self, ledger: Ledger, small: dict[str, Segment], day: date | None) -> None:
        progress = Progress(ledger.dataset, ledger.steps, Room(self._store))
        await self._step(progress, [Merge(small, 0, SLOTS, day)])

    async def _step(
        self, progress: Progress, merges: list[Merge], done: tuple[int, int] | None = None
    ) -> None:
        """The merges' outputs take over from their own day's inputs, up to their last slot."""
        progress.ledger(state := self._store.state)
        for each in merges:
            size_bytes = stored_bytes(state, each.files, each.start, each.stop)
            each.holders = progress.room.allot(size_bytes)
        made = await together(map(self._merge_on, cycle(self._workers()), merges))
        used = {file for m in merges for file, part in m.files.items() if part.day == m.day}
        dataset, stop = progress.dataset, max(merge.stop for merge in merges)
        swap = Swap(dataset.name, progress.steps, sorted(used), stop, [*filter(None, made)], done)
        await self._swap(
            replace(swap, generation=dataset.generation, retired=tuple(merges[0].retired))
        )
        progress.steps += 1

    async def _swap(self, swap: Swap) -> None:
        failpoint("rows.before_swap")
        store = self._store
        swept = min(store.state.swept.get(node, 0) for node in store.host.log.members())
        await store.table.propose(replace(swap, swept=swept))
        failpoint("rows.after_swap")

    def _workers(self) -> list[str]:
        nodes = self._store.open_nodes() or [self._host.config.node]
        return random.sample(nodes, len(nodes))

    async def _merge_on(self, node: str, merge: Merge) -> Output | None:
        return await self._store.ask(node, MERGE, merge, MERGE_TIMEOUT_S)

    async def _merge_here(self, merge: Merge) -> Output | None:
        start, stop = merge.start, merge.stop
        await self._host.log.sync()
        built = await self._shards.process(
            merge.files,
            start,
            stop,
            lambda runs: segment.merge(
                runs,
                start,
                stop,
                merge.fences,
                merge.horizon_us,
                merge.periods,
                merge.erased_us,
                merge.undo_us,
            ),
            retired=merge.retired,
        )
        if not built.rows:
            return None
        digest = await self._host.io(segment.digest_of, built.content)
        stamps = built.first_us, built.last_us
        part = Segment(start, stop, stop - start, *stamps, built.rows, built.entries, merge.day)
        return await self._store.save(built.content, digest, preferred=merge.holders), part


def _take(sizes_bytes: dict[str, int], most_bytes: int) -> dict[str, int]:
    """Remove the last file, and as many before it as fit."""
    taken: dict[str, int] = {}
    while sizes_bytes and (not taken or next(reversed(sizes_bytes.values())) <= most_bytes):
        file, size_bytes = sizes_bytes.popitem()
        taken[file] = size_bytes
        most_bytes -= size_bytes
    return taken


def _load_fences(
    state: State, ledger: Ledger, apart: list[Retirement]
) -> defaultdict[date | None, set[int]]:
    """No fold may cross the beginning of a full load, or the ends of one that may be retired.

    An erasure among a load's stamps must outlive the load too.
    """
    starts_us = [(load.day, load.full_since_us or 0) for load in ledger.full_loads]
    starts_us += [(e.load.day, e.since_us) for e in ledger.open_loads.values() if e.load.full]
    if state.replaying:
        starts_us += [(load.day, since_us) for load, since_us in ledger.interrupted]
    if state.replaying or ledger.summed_us is not None:
        # A replay may yet correct any addition, or drop just the rows from before it.
        starts_us += [(r.day, r.time_us) for r in ledger.receipts.values() if r.op == "add"]
    fences = defaultdict[date | None, set[int]](set)
    for day, start_us in starts_us:
        fences[day].add(start_us - 1)
    erased_us = sorted(purge.time_us for purge in ledger.purges.values())
    for each in apart:
        among = slice(bisect_right(erased_us, each.first_us), bisect_left(erased_us, each.last_us))
        fences[each.day] |= {each.first_us - 1, each.last_us, *erased_us[among]}
    return fences
