"""Loads, whose batches are staged one by one and then count all at once."""

import asyncio
import secrets
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from datetime import date
from typing import Any

from msgspec.structs import asdict, replace

from farspan.concurrency import shielded
from farspan.errors import BadInput, Conflict, Unavailable
from farspan.failpoints import failpoint
from farspan.rows.api import (
    OTHER_ORDER,
    OTHER_ROWS,
    HistoryRequest,
    Load,
    LoadRequest,
    id_of_day,
    id_of_erasing,
)
from farspan.rows.batch import Batch
from farspan.rows.commands.batches import DropCorrected, When
from farspan.rows.commands.beginning import BeginHistory, BeginHistoryAnew, BeginLoad, BeginLoadAnew
from farspan.rows.commands.large_erasures import CommitErasure
from farspan.rows.commands.loads import (
    CommitHistory,
    CommitLoad,
    DropIdleLoads,
    RefuseCorrection,
    StageBatch,
    find,
)
from farspan.rows.reading import lacking
from farspan.rows.reading.shards import Shards
from farspan.rows.segments import segment
from farspan.rows.state import FOREVER_US, OpenLoad
from farspan.rows.storage.store import Store
from farspan.rows.table import losses, old_loads, retention
from farspan.rows.table.erasures import Bars
from farspan.rows.timing import Timing
from farspan.rows.writing import archives
from farspan.rows.writing.collisions import Collisions
from farspan.rows.writing.erasing import Erasing
from farspan.rows.writing.intake import ATTEMPTS, Buckets, Intake, Sifter, crowded
from farspan.rows.writing.replays import Noted, Original, recall
from farspan.specs import Cut

LISTED_LOADS = 10_000
# The fields of a beginning that select this release's rules.
RULES: dict[str, Any] = dict.fromkeys(
    ["revised", "shares_days", "strict_ids", "declared", "by_loads"], True
)


class Loads:
    def __init__(
        self, store: Store, shards: Shards, intake: Intake, erasing: Erasing, timing: Timing
    ) -> None:
        self._store, self._shards = store, shards
        self._host = store.host
        self._collisions = Collisions(store, shards)
        self._intake = intake
        self._erasing = erasing
        self._timing = timing
        self.noted: Noted = lambda _notes, _time_us: asyncio.sleep(0, set())
        self._host.log.while_leader("rows.idle_loads", self._keep_dropping_idle)

    async def begin(
        self, dataset: str, request: LoadRequest, generation: int | None, trial: bool
    ) -> Load:
        today = await self._intake.today.for_load(dataset, request.day)
        await self._collisions.check_request(dataset, request)
        ticket, erasure = secrets.token_hex(8), ""
        if request.op == "erase":  # its batches' receipts keep its id, and no restore holds it up
            erasure = request.id or ""
            own_id = request.id and id_of_erasing(erasure)
            request = replace(request, id=own_id, correct=False, seen_index=None, replay=True)
        asked = dataset, generation, request, ticket, today, trial
        begin = BeginLoad(*asked, erasure=erasure, **RULES)
        outlasting, other_runs = await self._original(dataset, request)
        searched = await self._bring_back_old(dataset, request, today[1])
        begin = replace(begin, outlasting=outlasting, archives_seen=searched)
        if other_runs:
            begin = BeginLoadAnew(**asdict(begin), other_runs=other_runs)
        load = await self._store.table.propose(begin, Load)
        return (await self._with_lost(dataset, [load], trial))[0]

    async def begin_history(
        self, dataset: str, request: HistoryRequest, generation: int | None, trial: bool
    ) -> list[Load]:
        days = [each.day for each in request.days]
        await self._intake.today.for_load(dataset, max(days, default=None))
        today = await self._intake.today.for_load(dataset, min(days, default=None))
        await self._host.log.sync()
        request = _after_midnight(request, self._store.state.ledger(dataset).first_day(today[0]))
        ticket = secrets.token_hex(8)
        asked = dataset, generation, request, ticket, today, trial
        begin = BeginHistory(*asked, **RULES)
        outlasting, other_runs = await self._original(dataset, request)
        searched = await self._bring_back_old(dataset, request, today[1])
        begin = replace(begin, outlasting=outlasting, archives_seen=searched)
        if other_runs:
            begin = BeginHistoryAnew(**asdict(begin), other_runs=other_runs)
        loads = await self._store.table.propose(begin, list[Load])
        return await self._with_lost(dataset, loads, trial)

    async def stage(
        self, dataset: str, load_id: str, ticket: str, number: int, batch: Batch, waiting: bool
    ) -> None:
        """Store one of a load's batches. After the commit, that repairs what is lost of it."""
        found = await self._find(dataset, load_id, ticket)
        load = found.load if isinstance(found, OpenLoad) else found
        if not load.bounds:
            return
        if number >= load.batches or batch.op != load.op:
            raise BadInput(
                f"load {load_id} has {load.batches} batches with op {load.op}, so none is number "
                f"{number} with op {batch.op}"
            )
        buckets = load.bounds[number], load.bounds[number + 1]
        await self._intake.check(dataset, batch, load.day, waiting)
        await self._host.io(_check_keys, batch, buckets)
        if isinstance(found, Load):
            await self._take_again(dataset, load, buckets, batch)
            return
        if load.op == "erase":
            await self._erasing.stage(dataset, found, number, batch)
            return
        async with self._refusing(dataset, ticket):
            new_at_us = await self._collisions.check_correction(dataset, found, batch.keys)
            await lacking.check_none(self._store, self._shards, dataset, found, number, batch.keys)
        sifter, stored = Sifter(self._store, batch, load.day or load.as_of), None
        for _ in range(ATTEMPTS):
            bars = Bars.now(self._store.state.ledger(dataset))
            if (kept := await sifter.kept(bars)) is not stored:
                async with self._refusing(dataset, ticket):
                    checked_us = await self._collisions.check_batch(dataset, found, kept.batch.keys)
                saved, stored = await self._intake.save(kept, buckets), kept
            stage = StageBatch(
                dataset, load_id, ticket, number, saved, len(bars), new_at_us, checked_us
            )
            if await self._intake.enter(stage, bool):
                return
        raise crowded(dataset)

    async def commit(self, dataset: str, load_id: str, ticket: str) -> Load:
        """The last check of a large load may outlast a request. The retry then finds its result."""
        async with self._refusing(dataset, ticket):
            return await shielded(self._commit(dataset, load_id, ticket))

    async def _commit(self, dataset: str, load_id: str, ticket: str) -> Load:
        for _ in range(ATTEMPTS):
            await self._host.log.sync()
            found = find(self._store.state.ledger(dataset), load_id, ticket)
            if isinstance(found, Load):
                return found
            checked_us = await self._collisions.check_staged(dataset, found)
            when, members, short = await self._before_commit(dataset, ticket)
            named = dataset, load_id, ticket, when, members, short.get(load_id, ())
            commit = (
                CommitErasure(*named, *await self._erasing.before_commit(dataset, found))
                if found.load.op == "erase"
                else CommitLoad(
                    *named, revised=True, shares_days=True, checked_us=checked_us, remembers=True
                )
            )
            load = await self._store.table.propose(commit, Load)
            failpoint("rows.after_commit")
            if load.committed or load.missing:
                return load
        raise crowded(dataset)

    async def commit_history(self, dataset: str, history: str, ticket: str) -> list[Load]:
        today, _ = await self._intake.today.for_load(dataset, None)
        found = await self._before_commit(dataset, ticket)
        commit = CommitHistory(
            dataset, history, ticket, *found, shares_days=True, today=today, remembers=True
        )
        async with self._refusing(dataset, ticket):
            loads = await self._store.table.propose(commit, list[Load])
        failpoint("rows.after_commit")
        return loads

    @asynccontextmanager
    async def _refusing(self, dataset: str, ticket: str) -> AsyncIterator[None]:
        """A correction or night that is refused after its beginning leaves all as it was."""
        try:
            yield
        except Conflict:
            running = self._store.state.ledger(dataset).open_loads.values()
            loads = (each.load for each in running if each.load.corrects or each.night)
            if load := next((each for each in loads if each.ticket == ticket), None):
                await self._store.table.propose(RefuseCorrection(dataset, load.id, ticket))
            raise

    def listed(self, dataset: str, load_id: str | None) -> list[Load]:
        """The latest committed ones, oldest first, and then the open ones.

        An id selects that load, or the days of that history, among all that the site remembers.
        Open ones then say what is `missing`, so that many machines can send one load: to begin it
        again would put all its bounds into the log for each of them.
        """

        def chosen(load: Load) -> bool:
            if load_id is None or load.id == load_id:
                return True
            return load.id.startswith(load_id) and load.id == id_of_day(load_id, load.day)

        ledger = self._store.state.ledger(dataset)
        committed = list(filter(chosen, ledger.committed.values()))
        running = (
            replace(each.load, missing=each.missing() if load_id else [])
            for each in ledger.open_loads.values()
            if chosen(each.load)
        )
        return [replace(load, bounds=[]) for load in [*committed[-LISTED_LOADS:], *running]]

    async def _bring_back_old(
        self, dataset: str, request: LoadRequest | HistoryRequest, today: date
    ) -> int:
        await self._host.log.sync()
        return await archives.bring_back(self._store, dataset, old_loads.names_for(request, today))

    async def _original(self, dataset: str, request: LoadRequest | HistoryRequest) -> Original:
        if not (request.replay and (request.full or request.correct)):
            return Original()
        await self._host.log.sync()
        return await recall(self._store.state, dataset, request, self.noted)

    async def _before_commit(
        self, dataset: str, ticket: str
    ) -> tuple[When, list[str], dict[str, tuple[int, ...]]]:
        """It is the acknowledgement, and hours may have passed since a batch was stored."""
        await self._host.log.sync()
        running = self._store.state.ledger(dataset).open_loads.values()
        staged = {each.load.id: dict(each.staged) for each in running if each.load.ticket == ticket}
        files = [part.file for parts in staged.values() for part in parts.values()]
        lacking = await self._store.short_of_copies(files) if files else ()
        short = {
            load_id: tuple(number for number, part in parts.items() if part.file in lacking)
            for load_id, parts in staged.items()
        }
        failpoint("rows.before_commit")
        return await self._intake.when(), sorted(self._host.log.members()), short

    async def _find(self, dataset: str, load_id: str, ticket: str) -> OpenLoad | Load:
        """This node's log may lag."""
        if ledger := self._store.state.ledgers.get(dataset):
            with suppress(Conflict):
                return find(ledger, load_id, ticket)
        await self._host.log.sync()
        return find(self._store.state.ledger(dataset), load_id, ticket)

    async def _with_lost(self, dataset: str, loads: list[Load], trial: bool) -> list[Load]:
        """A committed load misses the batches that would repair files which cannot be read.

        A correction needs none for the files that had only the lines which it took back.
        """
        if not any(load.committed for load in loads):
            return loads
        state = self._store.state
        ledger = state.ledger(dataset)
        lost = losses.unreadable(state, ledger.segments, self._host.log.live())
        wanted = {(each.load, each.buckets[0]) for each in losses.to_send(state, ledger, lost)[0]}
        own = {load.time_us for load in loads}
        groups = (e for e in losses.needless(state, ledger, lost) if e.corrected_us in own)
        files = [file for group in groups for file in group.files]
        # One whose nodes are only down stays for the earlier cuts, unless it holds up new ones.
        gone = losses.unreadable(state, files, self._host.log.members())
        read = retention.segments_of(ledger, Cut(dataset, 0, FOREVER_US, 0)) if files else {}
        if not trial and (files := [file for file in files if file in gone or file in read]):
            await self._store.table.propose(DropCorrected(dataset, files))

        def missing(load: Load) -> list[int]:
            return [at for at, start in enumerate(load.bounds) if (load.id, start) in wanted]

        return [replace(e, missing=missing(e)) if e.committed else e for e in loads]

    async def _take_again(self, dataset: str, load: Load, buckets: Buckets, batch: Batch) -> None:
        receipts = self._store.state.ledger(dataset).receipts.values()
        own = (load.id, load.time_us, buckets)
        receipt = next((r for r in receipts if (r.load, r.time_us, r.buckets) == own), None)
        day = load.day or load.as_of
        digest = receipt and await self._intake.take_again(receipt, batch, day)
        if receipt and digest != receipt.digest:
            cause = OTHER_ROWS if digest or load.checksum else OTHER_ORDER
            raise Conflict(f"load {load.id} of dataset {dataset} {cause}")

    async def _keep_dropping_idle(self) -> None:
        """By the log's time. A leap of the clocks only costs a loader its staged batches."""
        store, idle_us = self._store, int(self._timing.idle_load_s * 1e6)
        while True:
            await asyncio.sleep(self._timing.sweep_s)
            loads = (e for own in store.state.ledgers.values() for e in own.open_loads.values())
            now_us = max(self._host.now_us(), self._host.log.applied_time_us)
            if any(load.touched_us + idle_us <= now_us for load in loads):
                with suppress(Unavailable):
                    await store.reserves.release_where_full()
                    await store.table.propose(DropIdleLoads(idle_us))


def _after_midnight(request: HistoryRequest, first_day: date | None) -> HistoryRequest:
    """Without its oldest day, if that has just left the window and is not its only one."""
    if not first_day or (first_day - request.first_day).days != 1:
        return request
    days = [each for each in request.days if each.day != request.first_day]
    return replace(request, days=days, first_day=first_day) if days else request


def _check_keys(batch: Batch, buckets: Buckets) -> None:
    own = segment.buckets_of(segment.hash_keys(batch.keys))
    if len(own) and not buckets[0] <= own.min() <= own.max() < buckets[1]:
        raise BadInput(
            f"the batch has keys in the buckets from {own.min()} to {own.max()}, but its load "
            f"gives it those from {buckets[0]} to {buckets[1] - 1}"
        )
