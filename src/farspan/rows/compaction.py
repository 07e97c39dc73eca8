"""Rewrites segments, so that old nights cost no time or space and erased rows leave the disks."""

import asyncio
import logging
import random
from copy import copy
from itertools import islice

from msgspec import Struct

from farspan.concurrency import together
from farspan.errors import Refused, Unavailable
from farspan.failpoints import failpoint
from farspan.rows import segment
from farspan.rows.commands import Forget, Swap
from farspan.rows.records import SLOTS
from farspan.rows.shards import Shards, overlapping, split, stored_bytes
from farspan.rows.state import File, Ledger, Segment
from farspan.rows.store import Store
from farspan.rows.timing import Timing
from farspan.transport.api import Method

SMALL_SEGMENTS = 32  # this many are joined into one
MAX_JOINED = 1024
LEAST_NEW_BYTES = 2**20  # worth a full compaction
# Shares of an erasure's time. One that is due takes the ripe ones along, so that a stream of
# erasures causes a few rewrites a day, and not one each.
ERASURE_RIPE = 0.5
ERASURE_DUE = 0.75
MERGE_TIMEOUT_S = 600.0
LONGEST_BACKOFF_TICKS = 60

logger = logging.getLogger(__name__)


class Merge(Struct):
    """Make one segment of these segments' records in a range of slots."""

    files: dict[str, Segment]
    start: int
    stop: int
    fences: list[int]
    horizon_us: int


Output = tuple[File, Segment]
MERGE: Method[Merge, Output | None] = Method("rows.merge", Merge, Output | None)


class Compactor:
    """The leader plans, and any node merges. Every step leaves each cut in use as it was.

    A *join* packs small segments together and keeps every version. A *full compaction* walks up
    the slots and folds the versions up to the horizon, one committed step at a time.
    """

    def __init__(self, store: Store, shards: Shards, timing: Timing) -> None:
        self._store = store
        self._host = store.host
        self._shards = shards
        self._timing = timing
        self._host.rpc.serve(MERGE, self._merge_here)

    async def run(self) -> None:
        ticks = 1
        while True:
            await asyncio.sleep(ticks * self._timing.tick_s)
            failed = False
            for dataset in list(self._store.state.ledgers):
                try:
                    await self._tend(dataset)
                except (Unavailable, Refused) as error:
                    logger.warning("compaction of dataset %s must wait: %s", dataset, error)
                    failed = True
            ticks = min(2 * ticks, LONGEST_BACKOFF_TICKS) if failed else 1

    async def _tend(self, dataset: str) -> None:
        store = self._store
        if forget := self._history_to_forget(store.state.ledger(dataset)):
            await store.table.propose(forget)
        ledger = store.state.ledger(dataset)
        if ledger.compacted != (ledger.horizon_us, ledger.erased_us):
            await self._compact(dataset)
        while small := self._small_segments(store.state.ledger(dataset)):
            await self._join(dataset, small)

    def _history_to_forget(self, ledger: Ledger) -> Forget | None:
        """Fold when an erasure is due, or when old loads have grown by half since the last time."""
        state, now_us = self._store.state, self._host.now_us()
        erased_us = ledger.erased_us
        pending = [purge for purge in ledger.purges.values() if purge.time_us > erased_us]
        if any(purge.has_used(ERASURE_DUE, now_us) for purge in pending):
            erased_us = max(p.time_us for p in pending if p.has_used(ERASURE_RIPE, now_us))
        wait_s = self._timing.history_s * (2 if state.pins else 1)  # jobs go first, for a while
        until_us = now_us - int(wait_s * 1e6)
        old = {file: s for file, s in ledger.segments.items() if s.last_us <= until_us}
        new = {file: s for file, s in old.items() if s.last_us > ledger.horizon_us}
        new_bytes, old_bytes = (stored_bytes(state, files, 0, SLOTS) for files in (new, old))
        grown = new_bytes >= max(LEAST_NEW_BYTES, old_bytes // 3)
        if erased_us == ledger.erased_us and not grown:
            return None
        horizon_us = max((s.last_us for s in old.values()), default=0)
        return Forget(ledger.dataset.name, horizon_us, erased_us)

    async def _compact(self, dataset: str) -> None:
        store = self._store
        ledger = store.state.ledger(dataset)
        generation, goal = ledger.generation, (ledger.horizon_us, ledger.erased_us)
        fences = store.state.fences(dataset)
        inputs = overlapping(store.state, dataset, 0, SLOTS, goal[0])
        inputs = {file: copy(part) for file, part in inputs.items()}
        size_bytes = stored_bytes(store.state, inputs, 0, SLOTS)
        ranges = split(0, SLOTS, size_bytes, self._shards.part_bytes)
        while ranges:
            nodes = self._workers()
            step, ranges = ranges[: len(nodes)], ranges[len(nodes) :]
            merges = [Merge(_within(inputs, *slots), *slots, fences, goal[0]) for slots in step]
            outputs = await together(map(self._merge_on, nodes, merges))
            used = sorted({file for merge in merges for file in merge.files})
            made = [output for output in outputs if output]
            await self._swap(
                Swap(dataset, generation, used, step[-1][1], made, None if ranges else goal)
            )
            generation += 1
        logger.info("compacted %d bytes of dataset %s", size_bytes, dataset)

    def _small_segments(self, ledger: Ledger) -> dict[str, Segment]:
        """Small segments, if there are enough to join, and no more than fit in one part."""
        files, room_bytes = self._store.state.files, self._shards.part_bytes
        limit_bytes = room_bytes // SMALL_SEGMENTS
        small = {}
        for file, part in ledger.segments.items():
            size_bytes = files[file].size_bytes
            if part.stop - part.start == SLOTS and size_bytes <= min(limit_bytes, room_bytes):
                small[file] = copy(part)
                room_bytes -= size_bytes
        return dict(islice(small.items(), MAX_JOINED)) if len(small) >= SMALL_SEGMENTS else {}

    async def _join(self, dataset: str, small: dict[str, Segment]) -> None:
        generation = self._store.state.ledger(dataset).generation
        output = await self._merge_on(self._workers()[0], Merge(small, 0, SLOTS, [], -1))
        made = [output] if output else []
        await self._swap(Swap(dataset, generation, list(small), SLOTS, made, None))

    async def _swap(self, swap: Swap) -> None:
        failpoint("rows.before_swap")
        await self._store.table.propose(swap)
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
            lambda runs: segment.merge(runs, start, stop, merge.fences, merge.horizon_us),
        )
        if not built.rows:
            return None
        digest = await self._host.io(segment.digest_of, built.content)
        stamps = built.first_us, built.last_us
        part = Segment(start, stop, stop - start, *stamps, built.rows, built.entries)
        return await self._store.save(built.content, digest), part


def _within(files: dict[str, Segment], start: int, stop: int) -> dict[str, Segment]:
    return {file: part for file, part in files.items() if part.overlaps(start, stop)}
