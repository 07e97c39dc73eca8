"""A site's rows, as the other services see them."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import suppress
from datetime import date
from itertools import chain

from msgspec.structs import astuple, replace

from farspan.errors import BadInput, Conflict, NotFound, Unavailable
from farspan.failpoints import failpoint
from farspan.rows.api import (
    ERASE_WITHIN_S,
    BlockingRow,
    Dataset,
    HistoryRequest,
    Holdings,
    Load,
    LoadRequest,
    Meant,
    Quarantine,
    QuarantineRequest,
    Readmission,
    Receipt,
    RowShard,
    Seal,
)
from farspan.rows.batch import COLUMN_LIMIT, Batch, Op
from farspan.rows.catalogue import Catalogues
from farspan.rows.commands.batches import SealLabel
from farspan.rows.commands.cuts import Keep, NoteBlocking, Pin, Release, SetQuarantine, Widen
from farspan.rows.commands.datasets import Delete, SetApart, Transfer, Unlearn
from farspan.rows.commands.loads import SetReplaying
from farspan.rows.commands.upkeep import Drop, EndEpoch
from farspan.rows.expiry import day_of
from farspan.rows.holdings import holdings_of
from farspan.rows.legacy.upgrader import Upgrader
from farspan.rows.reading import waiting
from farspan.rows.reading.changes import Change, Changes, Held
from farspan.rows.reading.shards import Shards
from farspan.rows.segments import segment
from farspan.rows.state import FOREVER_US, Ledger
from farspan.rows.storage.compaction import Compactor
from farspan.rows.storage.repair import Repairer
from farspan.rows.storage.store import Store
from farspan.rows.storage.sweeper import Sweeper
from farspan.rows.table import labels, retention
from farspan.rows.table.dating import Cutoff
from farspan.rows.texts import Texts
from farspan.rows.timing import Timing
from farspan.rows.writing.batches import Batches
from farspan.rows.writing.erasing import Erasing
from farspan.rows.writing.intake import Intake
from farspan.rows.writing.loads import Loads
from farspan.rows.writing.readmitting import Placing, Readmitting
from farspan.sitelog.host import Host
from farspan.sitelog.table import keep_first
from farspan.specs import Cut
from farspan.steady import Moment


class RowService:
    """Works on every node. Plain methods read this node's copy of the log, which may lag."""

    def __init__(self, host: Host, timing: Timing | None = None) -> None:
        timing = timing or Timing()
        self.host = host
        self.store = store = Store(host)
        self.catalogues = Catalogues(store)
        self._counted: tuple[object, int, Counter[str]] = None, 0, Counter()
        self.check_wanted: Callable[[Dataset], None] = lambda dataset: None
        """Raises while rows that are loaded into the dataset would be dropped."""
        self.check_not_replaced: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0)
        """Before a change is acknowledged: raises if other machines have become the site."""
        self.witnessed: Callable[[str, object], Awaitable[None]] = lambda *_: asyncio.sleep(0)
        """Given a dataset and a change's answer: waits until another site has a note of it."""
        self.check_has_all_datasets: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0)
        """Raises NotReady while the site may have lost some that it has yet to copy back."""
        self._shards = Shards(store)
        self._changes = Changes(store, self._shards, self.catalogues)
        self._upgrader = Upgrader(store, self._shards, timing)
        self._intake = Intake(store, self._shards)
        self._batches = Batches(store, self._shards, self._intake)
        self.erasing = Erasing(store, self._shards, self._intake, self._batches)
        self.loading = Loads(store, self._shards, self._intake, self.erasing, timing)
        self.readmitting = Readmitting(store)
        host.log.table("stub_key", list[bytes], bytes, [], keep_first)  # older logs have it
        host.log.while_leader("rows.compact", Compactor(store, self._shards, timing).run)
        host.log.while_leader("rows.repair", Repairer(store, timing).run)
        self.sweeper = Sweeper(store, timing)
        host.keep_running("rows.sweep", self.sweeper.run)

    def dataset(self, name: str) -> Dataset:
        return self._ledger(name).dataset

    def has_dataset(self, name: str) -> bool:
        return name in self.store.state.ledgers

    def datasets(self) -> list[Dataset]:
        return [ledger.dataset for _, ledger in sorted(self.store.state.ledgers.items())]

    async def export(self, name: str, known_columns: int = 0) -> bytes:
        """The next step of a declaration, of a few MB at most, for another site's `adopt`."""
        return await self.catalogues.export(name, known_columns)

    async def adopt(self, site: str, payload: bytes) -> Dataset:
        """Take in what `site` exported. It should go on from the answer's `columns`."""
        return await self.catalogues.adopt(site, payload)

    async def confirm(self, name: str, meant: Meant) -> int:
        """The dataset's generation, if it is the one meant. A node that lags may not say no."""
        with suppress(NotFound, Conflict):
            return self.generation_of(name, meant)
        await self.host.log.sync_table(self.store.table.name)
        return self.generation_of(name, meant)

    def generation_of(self, name: str, meant: Meant) -> int:
        ledger = self.store.state.ledger(name)
        ledger.check_is(meant)
        return ledger.dataset.generation

    def apart(self) -> list[str]:
        """The datasets from before this site joined, which are no part of the federation."""
        return [name for name, ledger in self.store.state.ledgers.items() if ledger.apart]

    async def set_apart(self, owners: tuple[str, ...]) -> None:
        await self.store.table.propose(SetApart(owners))

    async def delete(
        self, name: str, first_generation: int, everywhere: bool = True, id: str | None = None
    ) -> None:
        """Drop this site's rows and declaration of a dataset; see `Delete`."""
        await self.store.reserves.release_where_full()
        delete = Delete(name, first_generation, everywhere, id, keeps_batches=True, keeps_bars=True)
        await self.store.table.propose(delete)

    async def unlearn_deletions(self) -> None:
        await self.store.table.propose(Unlearn())

    def deleted_ids(self) -> dict[str, tuple[str, ...]]:
        return {name: each.ids for name, each in self.store.state.deletions.items() if each.ids}

    def first_generations(self) -> dict[str, int]:
        """Of the names whose datasets were deleted, and had no ids."""
        deletions = self.store.state.deletions.items()
        return {name: each.first_generation for name, each in deletions if each.first_generation}

    async def transfer(self, owner: str, heir: str) -> None:
        """Give all of one site's datasets to another."""
        await self.store.table.propose(Transfer(owner, heir))

    async def put(
        self,
        dataset: str,
        batch_id: str,
        batch: Batch,
        erase_within_s: float = ERASE_WITHIN_S,
        day: date | None = None,
        full_from: str | None = None,
        waiting: bool = False,
        generation: int | None = None,
        as_of: date | None = None,
        replay: bool = False,
    ) -> Receipt:
        """Store a batch that is no part of a load, and commit it. `as_of` dates its rows."""
        await self._ready_for(dataset, batch.op)
        declared = await self._intake.check(dataset, batch, day, waiting)
        self.store.state.ledger(dataset).check_generation(generation)
        if batch.op != "erase":
            return await self._batches.put(declared, batch_id, batch, day, as_of, full_from, replay)
        if full_from:
            raise BadInput("an erasure cannot end a full load")
        return await self.erasing.erase(declared, batch_id, batch, erase_within_s)

    async def _ready_for(self, dataset: str, op: Op) -> None:
        if op == "erase":
            await self.store.reserves.release_where_full()
            await self._upgrader.upgraded()
        else:
            await self._upgrader.ready_for_rows(dataset)

    def is_erasure(self, dataset: str, load_id: str) -> bool:
        ledger = self.store.state.ledgers.get(dataset)
        running = ledger and ledger.open_loads.get(load_id)
        load = running.load if running else ledger and ledger.committed.get(load_id)
        return bool(load and load.op == "erase")

    async def readmit(
        self,
        dataset: str,
        id: str,
        keys: Batch,
        from_day: date,
        generation: int | None = None,
        placing: Placing | None = None,
        purged: bool = False,
    ) -> Readmission:
        """Let loads that are dated `from_day` or later have these keys, if they are erased."""
        await self._upgrader.ready_for_rows(dataset)
        await self.host.log.sync()
        (ledger := self.store.state.ledger(dataset)).check_generation(generation)
        return await self.readmitting.readmit(
            ledger.dataset, id, keys, from_day, placing or Placing(), purged
        )

    async def begin(
        self, dataset: str, request: LoadRequest, generation: int | None = None, trial: bool = False
    ) -> Load:
        """Open a load, or find the one that this repeats. Its `missing` says what to stage."""
        await self._ready_for(dataset, request.op)
        return await self.loading.begin(dataset, request, generation, trial)

    async def stage(
        self,
        dataset: str,
        load_id: str,
        ticket: str,
        number: int,
        batch: Batch,
        waiting: bool = False,
    ) -> None:
        """Store one batch of a load. No cut has it until the load commits."""
        if batch.op == "erase":
            await self._ready_for(dataset, batch.op)
        await self.loading.stage(dataset, load_id, ticket, number, batch, waiting)

    async def commit(self, dataset: str, load_id: str, ticket: str) -> Load:
        """Let all of a load count at once. It stays open if batches are `missing`."""
        await self._upgrader.upgraded()
        return await self.loading.commit(dataset, load_id, ticket)

    async def begin_history(
        self,
        dataset: str,
        request: HistoryRequest,
        generation: int | None = None,
        trial: bool = False,
    ) -> list[Load]:
        """Like `begin`, with a load to stage for each day. Unchanged days come as committed."""
        await self._upgrader.ready_for_rows(dataset)
        return await self.loading.begin_history(dataset, request, generation, trial)

    async def first_day(self, dataset: str) -> date | None:
        """The oldest day that a load may have, if the dataset has a window."""
        today, _ = await self._intake.today.for_load(dataset, date.min)
        return self.store.state.ledger(dataset).first_day(today)

    async def commit_history(self, dataset: str, history: str, ticket: str) -> list[Load]:
        """Like `commit`, for all of its open days or none."""
        await self._upgrader.upgraded()
        return await self.loading.commit_history(dataset, history, ticket)

    async def loads(self, dataset: str, load_id: str | None = None) -> list[Load]:
        await self._upgrader.upgraded()
        return self.loading.listed(dataset, load_id)

    async def set_replaying(self, replaying: bool) -> None:
        """From a restore until it is settled, the site takes only loads that repeat lost ones."""
        await self.store.table.propose(SetReplaying(replaying))

    async def expire(self, dataset: str, through: date) -> None:
        """Drop days that have left the window, without waiting for other sites or for jobs."""
        await self.host.log.sync()
        today = day_of((await self.host.clock.exact()).least_us)
        if not (first_day := self.store.state.ledger(dataset).first_day(today)):
            raise BadInput(f"dataset {dataset} has no window, so its rows have no days")
        if through >= first_day:
            raise BadInput(
                f"{through} has not left the window of dataset {dataset}, which starts on "
                f"{first_day}, as today is {today} (UTC) by the site's clocks"
            )
        await self.store.reserves.release_where_full()
        await self.store.table.propose(Drop(dataset, through, notes_days=True))

    def receipt(self, dataset: str, batch_id: str) -> Receipt | None:
        return self._ledger(dataset).receipts.get(batch_id)

    async def seal(
        self, dataset: str, label: str, generation: int | None = None, if_whole: bool = False
    ) -> Seal:
        """Say that all loads for a label are in. With `if_whole`, none of them may be open."""
        await self._upgrader.upgraded()
        time_us = await self.store.table.propose(
            SealLabel(dataset, generation, label, if_whole), int
        )
        return Seal(dataset, label, time_us)

    def sealed(self, dataset: str, label: str) -> Seal | None:
        ledger = self.store.state.ledgers.get(dataset)
        return ledger.seal_of(label) if ledger else None

    async def cut(
        self,
        dataset: str,
        cutoff_us: int | None,
        job: str,
        as_of_us: int | None = None,
        at: Cutoff | None = None,
        dated_us: int | None = None,
        seal: Seal | None = None,
    ) -> Cut:
        """Make the job's cut, once, and keep it readable until `release`.

        A cutoff of None takes every receipt so far. Later receipts carry later times than the
        cutoff, whatever the clocks say. Raises Refused if the cutoff's rows are no longer kept.
        With `at`, it is no earlier than that time of day. `dated_us` is the latest that it is.
        A window ends on the day of `as_of_us`, which should be the same at every site.
        Raises Conflict if the `seal` that the cutoff was taken from no longer stands.
        """
        await self.host.clock.refresh()
        today = day_of(self.host.clock.now_us() if as_of_us is None else as_of_us)
        empty = seal is not None and labels.is_empty(self._ledger(dataset), seal.label)
        return await self._pin(
            Pin(job, dataset, cutoff_us, False, today, at, dated_us, seal, empty)
        )

    def cutoff_at(self, dataset: str, moment: Moment, wall_us: int) -> int:
        """A cutoff, near `wall_us`, for all that was acknowledged before a moment.

        This node's log must have been synchronised since that moment.
        """
        ledger = self.store.state.ledgers.get(dataset)
        return ledger.cutoff_at(moment, wall_us) if ledger else wall_us

    async def keep_previous_cut(self, dataset: str, job: str) -> Cut:
        """Like `cut`, with the cut of the last job that committed."""
        return await self._pin(Pin(job, dataset, None, keep_previous=True))

    async def widen_cut(self, job: str, columns: int) -> None:
        """The dataset must have that many columns here."""
        await self.store.table.propose(Widen(job, columns))

    async def keep_cut(self, job: str) -> None:
        """Make the cut of a job that has committed the previous one. Call it before `release`."""
        await self.store.table.propose(Keep(job, whatever_its_time=True))

    def last_change_us(self, dataset: str) -> int:
        """The earliest cutoff that takes in every receipt and quarantine so far."""
        ledger = self._ledger(dataset)
        newest = next((receipt.time_us for receipt in reversed(ledger.receipts.values())), 0)
        return max([newest, *(each.until_us or each.from_us for each in ledger.quarantines)])

    async def differs_from(self, cut: Cut) -> bool:
        """Whether a new cut may have other rows. Entries that waited count with no new receipt."""
        ledger = self._ledger(cut.dataset)
        if self.last_change_us(cut.dataset) > cut.cutoff_us:
            return True
        if not ledger.has_waiting or ledger.dataset.columns <= cut.columns:
            return False
        if not ledger.is_named:
            return ledger.waiting_width > cut.columns
        columns = (await self.catalogues.awaited_columns(cut.dataset))[: ledger.waiting_width]
        return bool(((cut.columns <= columns) & (columns < ledger.dataset.columns)).any())

    def check_cut(self, cut: Cut) -> None:
        """Raise Refused if an erasure that has fallen due has made the cut unreadable."""
        self.store.state.check_usable(cut)

    async def release(self, job: str) -> None:
        await self.store.table.propose(Release(job))

    def now(self, dataset: str) -> Cut:
        """A cut that follows the dataset as it changes, and so is for estimates only."""
        first_day = self.store.state.ledger(dataset).first_day(day_of(self.host.clock.now_us()))
        return Cut(dataset, 0, FOREVER_US, self.dataset(dataset).columns, first_day)

    def size_bound(self, cut: Cut | str) -> tuple[int, int]:
        """Upper bounds on the rows and entries of a cut, or of a dataset as it is now.

        They depend on batching and compaction, so a job's arithmetic must not.
        """
        cut = self.now(cut) if isinstance(cut, str) else cut
        parts = retention.segments_of(self.store.state.ledger(cut.dataset), cut).values()
        return sum(part.rows for part in parts), sum(part.entries for part in parts)

    async def shard(self, cut: Cut, index: int, count: int) -> RowShard:
        """One of `count` (a power of two) ranges of key hashes: whole, or Unavailable."""
        await self._reach(cut)
        if not (ledger := self.store.state.ledger(cut.dataset)).has_waiting:
            return await self._shards.shard(cut, index, count)
        stored = await self._shards.shard(replace(cut, columns=COLUMN_LIMIT), index, count)
        return (await waiting.resolve(self.host, self.catalogues, ledger, cut, stored))[0]

    async def folded(self, cut: Cut, index: int, count: int) -> tuple[RowShard, Held]:
        """Like `shard`, but small counts may be uint8 or uint16. Also what `change` will need."""
        await self._reach(cut)
        return await self._changes.folded(cut, index, count)

    async def change(self, old: Cut, held: Held, new: Cut, index: int, count: int) -> Change | None:
        """What turns a shard of the old cut into the new one's, or None if that is not known.

        The old cut need not be readable, but it must not be from before a restore of the site.
        """
        await self._reach(new)
        return await self._changes.change(old, held, new, index, count)

    async def _reach(self, cut: Cut) -> None:
        """Bring this node's copy of the log up to a cut."""
        if cut not in self.store.state.pins.values():
            await self.host.log.sync()

    async def note_blocking_row(self, job: str, cut: Cut, key_hash: int, reason: str) -> None:
        """Let this site's operator, and nobody else, find the row that stopped a job."""
        row = BlockingRow(job, cut.dataset, f"{int(key_hash):016x}", reason, 0)
        await self.store.table.propose(NoteBlocking(row))

    async def blocking_rows(self, dataset: str) -> list[BlockingRow]:
        """The rows that lately stopped jobs, with their keys."""
        self._ledger(dataset)
        return [
            replace(row, key=await self._shards.key_of(dataset, int(row.row_id, 16)))
            for row in list(self.store.state.blocking)
            if row.dataset == dataset
        ]

    async def quarantine(self, dataset: str, request: QuarantineRequest, by: str) -> Quarantine:
        """Leave a row out of later cuts, or let it back in."""
        keys = Texts.of([request.key])
        keys.check("row key")
        key_hash = int((await self.host.io(segment.hash_keys, keys))[0])
        await self.host.log.sync()
        row_id = f"{key_hash:016x}"
        standing = {each.row_id for each in self.quarantines(dataset) if each.until_us is None}
        is_new = not request.lift and row_id not in standing  # a repeat may follow an erasure
        is_new &= not self.store.state.replaying  # a lost one may be of a row that is gone by now
        if is_new and await self.key_of(dataset, key_hash) is None:
            raise NotFound(f"dataset {dataset} has no row with that key at this site")
        when = astuple(await self._intake.when())
        change = SetQuarantine(dataset, row_id, by, request.reason, request.lift, *when)
        return await self.store.table.propose(change, Quarantine)

    async def key_of(self, dataset: str, key_hash: int) -> str | None:
        """None unless a row has it."""
        return await self._shards.key_of(dataset, key_hash)

    def quarantines(self, dataset: str) -> list[Quarantine]:
        return list(self._ledger(dataset).quarantines)

    async def outdate_copies(self) -> None:
        """Make the log refuse the copies that were begun before now, wherever they were placed."""
        await self.store.table.propose(EndEpoch(self.store.state.epoch + 1))

    def batches_needing(self, node: str) -> int:
        """How many files of rows or item names still have a copy on this node."""
        state, index = self.store.state, self.host.log.applied_index
        if self._counted[0] is not state or self._counted[1] != index:  # once for all members
            copies = Counter(chain.from_iterable(file.copies for file in state.files.values()))
            self._counted = state, index, copies
        return self._counted[2][node]

    def days(self, dataset: str) -> list[date]:
        """Those that have rows, in order."""
        return sorted(filter(None, self._ledger(dataset).days()))

    def holdings(self, dataset: str) -> Holdings:
        """What the site stores of a dataset, how safely, and how far its erasures have come."""
        return holdings_of(self.store, self._ledger(dataset))

    async def _pin(self, pin: Pin) -> Cut:
        failpoint("rows.before_cut")
        cut = await self.store.table.propose(pin, Cut)
        failpoint("rows.after_cut")
        return cut

    def _ledger(self, dataset: str) -> Ledger:
        state = self.store.state
        if dataset not in state.ledgers and not self.host.log.caught_up:
            raise Unavailable(f"node {self.host.config.node} is still catching up with its site")
        return state.ledger(dataset)
