"""Erases keys."""

import asyncio
from bisect import bisect_left
from collections.abc import Callable, Sequence
from contextlib import suppress
from copy import copy
from datetime import date
from functools import partial

import numpy as np
from numpy.typing import NDArray

from farspan.concurrency import together
from farspan.errors import Refused, Unavailable
from farspan.rows.api import Dataset, Receipt, id_of_erased
from farspan.rows.batch import Batch
from farspan.rows.commands.erasing import Erase, Keys
from farspan.rows.commands.loads import StageBatch
from farspan.rows.legacy.upgrade import id_for_repeat
from farspan.rows.ordering import distinct
from farspan.rows.reading.shards import Shards, split, stored_bytes
from farspan.rows.segments import segment
from farspan.rows.segments.records import SLOTS
from farspan.rows.segments.segment import Runs
from farspan.rows.segments.versions import versions_at
from farspan.rows.spans import SpanIndex
from farspan.rows.state import FOREVER_US, Bar, OpenLoad
from farspan.rows.storage.store import Store
from farspan.rows.table import erasures, retention
from farspan.rows.table.erasures import Bars
from farspan.rows.writing import archives
from farspan.rows.writing.batches import Batches
from farspan.rows.writing.collisions import has_any
from farspan.rows.writing.intake import ATTEMPTS, Intake, Kept, crowded
from farspan.specs import Cut

SEARCH_S = 4.0  # that an erasure waits for each of its two searches, since it can do without them
SEARCHED_FILES = 4096  # of staged batches; if more lie near its keys, it sends them all back
COUNT_ATTEMPTS = 4  # each after compaction has replaced a file under it
FEW_SLOTS = 32  # in a part, for which a page of each file is less to read than all between them

Hashes = NDArray[np.uint64]  # distinct and ascending


class Erasing:
    def __init__(self, store: Store, shards: Shards, intake: Intake, batches: Batches) -> None:
        self._store = store
        self._host = store.host
        self._shards = shards
        self._intake = intake
        self._batches = batches
        self.may_be_behind: Callable[[], bool] = lambda: False
        """Whether the site has yet to learn if it has lost any readmissions."""

    async def erase(
        self, dataset: Dataset, batch_id: str, batch: Batch, within_s: float
    ) -> Receipt:
        store, name = self._store, dataset.name
        await self._host.log.sync()
        if receipt := await self._batches.repeated(dataset, batch_id, batch):
            if (batch_id := id_for_repeat(store.state.ledger(name), receipt)) == receipt.batch_id:
                return receipt
            return await self.erase(dataset, batch_id, batch, within_s)
        asked_us = (await self._host.clock.exact()).least_us
        hashes = await self._host.io(hashes_of, batch)
        found, saved = await self._count_rows(name, hashes), await self._intake.save(Kept(batch))
        for _ in range(ATTEMPTS):
            archives_seen = await archives.bring_back(store, name, [batch_id])
            bars = self._sure_bars(name)
            keys = await self._host.io(keys_of, hashes, bars, None)
            if bar := erasures.inherited(store.state, name, batch_id, keys.digest):
                return Receipt(
                    name, batch_id, "erase", 0, bar.time_us, bar.keys, 0, saved.file.digest
                )
            searched_index, holding = await self._staged_with(name, keys, hashes)
            erase = Erase(
                name,
                dataset.generation,
                batch_id,
                saved,
                await self._intake.when(),
                keys=keys,
                asked_us=asked_us,
                within_us=int(within_s * 1e6),
                found=found,
                archives_seen=archives_seen,
                bars_seen=len(bars),
                searched_index=searched_index,
                holding=holding,
            )
            if receipt := await self._intake.enter(erase, Receipt):
                return receipt
        raise crowded(name)

    async def stage(self, dataset: str, running: OpenLoad, number: int, batch: Batch) -> None:
        """Store one batch of an erasure that has several."""
        load, hashes = running.load, await self._host.io(hashes_of, batch)
        found, saved = await self._count_rows(dataset, hashes), await self._intake.save(Kept(batch))
        batch_id = id_of_erased(running.erasure or load.id, number)
        for _ in range(ATTEMPTS):
            bars_seen = len(self._store.state.ledger(dataset).bars)
            keys = await self._host.io(keys_of, hashes, self._sure_bars(dataset), None)
            bar = Bar(0, batch_id, keys.digest, keys.marks, None, keys.count)
            named = dataset, load.id, load.ticket, number
            stage = StageBatch(*named, saved, bars_seen, bar=bar, found=found)
            if await self._intake.enter(stage, bool):
                return
        raise crowded(dataset)

    async def before_commit(self, dataset: str, running: OpenLoad) -> tuple[int, int]:
        """`Erase.asked_us` and `archives_seen` for all of its batches."""
        ids = [part.bar.id for part in running.staged.values() if part.bar]
        archives_seen = await archives.bring_back(self._store, dataset, ids)
        return (await self._host.clock.exact()).least_us, archives_seen

    def _sure_bars(self, dataset: str) -> Bars:
        """None while an upgrade or a replay may yet readmit some of the keys that they bar."""
        ledger = (state := self._store.state).ledger(dataset)
        unsure = ledger.erased or state.replaying or self.may_be_behind()
        return Bars.of([]) if unsure else Bars.now(ledger)

    async def _count_rows(self, dataset: str, hashes: Hashes) -> int | None:
        """How many of these keys have rows now. None if that cannot be told in time."""
        with suppress(Unavailable, Refused, TimeoutError):
            async with asyncio.timeout(SEARCH_S):
                for _ in range(COUNT_ATTEMPTS):
                    with suppress(Unavailable):
                        return await self._count_once(dataset, hashes)
                    await self._host.log.sync()
        return None

    async def _count_once(self, dataset: str, hashes: Hashes) -> int:
        """It looks through all files only once, since a site may have very many."""
        slots = await self._host.io(lambda: distinct(hashes >> np.uint64(32)).tolist())
        state, now = self._store.state, Cut(dataset, 0, FOREVER_US, 0)
        ledger = state.ledger(dataset)
        full_loads, retired = list(ledger.full_loads), list(ledger.retired)
        files = {
            file: copy(part)
            for file, part in retention.segments_of(ledger, now).items()
            if bisect_left(slots, part.start) < bisect_left(slots, part.stop)
        }

        def count(runs: Runs) -> int:
            return len(versions_at(runs, FOREVER_US, only=hashes).rows)

        found, index, size_bytes = 0, SpanIndex(), stored_bytes(state, files, 0, SLOTS)
        for start, stop in split(0, SLOTS, size_bytes, self._shards.part_bytes):
            own = slots[bisect_left(slots, start) : bisect_left(slots, stop)]
            if own and (near := index.overlapping(files, own[0], own[-1] + 1)):
                few = own if len(own) <= FEW_SLOTS else None
                reading = near, own[0], own[-1] + 1, count, full_loads, few
                found += await self._shards.process(*reading, retired=retired)
        return found

    async def _staged_with(self, dataset: str, keys: Keys, hashes: Hashes) -> tuple[int, list[str]]:
        """The files that have any of the keys, among those that were staged up to some entry.

        Without this search, a steady stream of erasures would send a load's batches back for ever.
        """
        index, search = self._host.log.applied_index, partial(has_any, self._shards, hashes)
        near = keys.near(self._store.state.ledger(dataset))
        files = dict(load.segment(number) for load, numbers in near for number in numbers)
        with suppress(Unavailable, Refused, TimeoutError):
            async with asyncio.timeout(SEARCH_S):
                if len(files) <= SEARCHED_FILES:
                    found = await together(search(*each) for each in files.items())
                    return index, [file for file, has in zip(files, found, strict=True) if has]
        return 0, []


def hashes_of(batch: Batch) -> Hashes:
    return distinct(segment.hash_keys(batch.keys))


def keys_of(hashes: Hashes, bars: Sequence[Bar] | Bars, from_day: date | None) -> Keys:
    """An erasure lists the keys that are not fully barred yet, so a nightly list is kept once.

    A readmission lists those that were ever erased.
    """
    marks = erasures.marks_of(hashes)
    new = (
        erasures.barred(marks, bars, None) if from_day else ~erasures.barred(marks, bars, date.max)
    )
    digest = erasures.digest_of(distinct(marks), from_day)
    buckets = Keys.listed(segment.buckets_of(hashes[new]))
    return Keys(len(hashes), digest, erasures.packed(distinct(marks[new])), buckets)
