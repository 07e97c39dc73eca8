"""A site's rows, as the other services see them."""

import asyncio

from msgspec.structs import replace

from farspan.config import COPIES
from farspan.errors import NotFound, Unavailable
from farspan.failpoints import failpoint
from farspan.rows import commands, losses, pages, segment
from farspan.rows.api import (
    ERASE_WITHIN_S,
    BlockingRow,
    Dataset,
    Erasure,
    Holdings,
    Quarantine,
    QuarantineRequest,
    Receipt,
    RowShard,
    Seal,
)
from farspan.rows.batch import MAX_BATCH_BYTES, Batch
from farspan.rows.catalogue import Catalogues
from farspan.rows.compaction import Compactor
from farspan.rows.records import SLOTS
from farspan.rows.repair import Repairer
from farspan.rows.resending import take_again
from farspan.rows.routes import add_routes
from farspan.rows.segment import Built
from farspan.rows.shards import Shards, overlapping
from farspan.rows.state import Ledger
from farspan.rows.store import Store
from farspan.rows.sweeper import Sweeper
from farspan.rows.texts import Texts
from farspan.rows.timing import Timing
from farspan.sitelog.host import Host
from farspan.specs import Cut
from farspan.steady import Moment

BATCHES_IN_MEMORY_BUDGET = 8  # a batch needs about four times its size while it is stored


class RowService:
    """Works on every node. Plain methods read this node's copy of the log, which may lag."""

    def __init__(self, host: Host, timing: Timing | None = None) -> None:
        timing = timing or Timing()
        self.host = host
        self.store = store = Store(host)
        self.catalogues = Catalogues(store)
        self._shards = Shards(store)
        batches = host.config.memory_bytes // (BATCHES_IN_MEMORY_BUDGET * MAX_BATCH_BYTES)
        self._room = asyncio.Semaphore(max(2, min(batches, 2 * host.config.threads + 2)))
        host.log.while_leader("rows.compact", Compactor(store, self._shards, timing).run)
        host.log.while_leader("rows.repair", Repairer(store, timing).run)
        host.keep_running("rows.sweep", Sweeper(store, timing).run)
        add_routes(self)

    def dataset(self, name: str) -> Dataset:
        return self._ledger(name).dataset

    def datasets(self) -> list[Dataset]:
        return [ledger.dataset for _, ledger in sorted(self.store.state.ledgers.items())]

    async def export(self, name: str, known_columns: int = 0) -> bytes:
        """The next step of a declaration, of a few MB at most, for another site's `adopt`."""
        return await self.catalogues.export(name, known_columns)

    async def adopt(self, site: str, payload: bytes) -> Dataset:
        """Take in what `site` exported. It should go on from the answer's `columns`."""
        return await self.catalogues.adopt(site, payload)

    async def put(
        self, dataset: str, batch_id: str, batch: Batch, erase_within_s: float = ERASE_WITHIN_S
    ) -> Receipt:
        """Fsync a batch on two nodes, then enter it in the site log."""
        host, store = self.host, self.store
        if erasing := batch.op == "erase":
            await store.reserves.release_where_full()
        needed = await host.io(lambda: int(batch.indices.max(initial=-1)) + 1)
        ledger = store.state.ledgers.get(dataset)
        if not host.log.caught_up or ledger is None or ledger.dataset.columns < needed:
            await host.log.sync()
            await host.io(batch.check_width, self.dataset(dataset).columns)
        async with self._room:
            built, digest = await self._build(batch)
            receipt = self.receipt(dataset, batch_id)
            if receipt and receipt.digest != digest:  # 0.1.0 may have given it
                built, digest = await self._build(batch, version=1)
            receipt = self._ledger(dataset).receipt_for(batch_id, digest)
            await take_again(store, dataset, batch_id, built.content, digest)
            if receipt:
                return receipt
            file = await store.save(built.content, digest, urgent=erasing)
        sizes, times_us = (built.rows, built.entries), (host.now_us(), int(erase_within_s * 1e6))
        record = commands.Record(
            dataset, batch_id, batch.op, file, *sizes, *times_us, host.steady()
        )
        failpoint("rows.before_receipt")
        receipt = await store.table.propose(record, Receipt)
        failpoint("rows.after_receipt")
        return receipt

    def receipt(self, dataset: str, batch_id: str) -> Receipt | None:
        return self._ledger(dataset).receipts.get(batch_id)

    async def seal(self, dataset: str, label: str) -> Seal:
        """Say that a load is complete. Sealing a label again changes nothing."""
        time_us = await self.store.table.propose(commands.SetSeal(dataset, label), int)
        return Seal(dataset, label, time_us)

    def sealed(self, dataset: str, label: str) -> Seal | None:
        ledger = self.store.state.ledgers.get(dataset)
        if ledger is None or label not in ledger.seals:
            return None
        return Seal(dataset, label, ledger.seals[label])

    async def cut(self, dataset: str, cutoff_us: int | None, job: str) -> Cut:
        """Make the job's cut, once, and keep it readable until `release`.

        A cutoff of None takes every receipt so far. Later receipts carry later times than the
        cutoff, whatever the clocks say. Raises Refused if the cutoff's rows are no longer kept.
        """
        return await self._pin(commands.Pin(job, dataset, cutoff_us, keep_previous=False))

    def cutoff_at(self, dataset: str, moment: Moment, wall_us: int) -> int:
        """A cutoff, near `wall_us`, for all that was acknowledged before a moment.

        This node's log must have been synchronised since that moment.
        """
        ledger = self.store.state.ledgers.get(dataset)
        return ledger.cutoff_at(moment, wall_us) if ledger else wall_us

    async def keep_previous_cut(self, dataset: str, job: str) -> Cut:
        """Like `cut`, with the latest cut of a job that committed."""
        return await self._pin(commands.Pin(job, dataset, None, keep_previous=True))

    async def keep_cut(self, job: str) -> None:
        """Make the cut of a job that has committed the previous one. Call it before `release`."""
        await self.store.table.propose(commands.Keep(job))

    def last_change_us(self, dataset: str) -> int:
        """The earliest cutoff that takes in every receipt and quarantine so far."""
        ledger = self._ledger(dataset)
        newest = next((receipt.time_us for receipt in reversed(ledger.receipts.values())), 0)
        return max([newest, *(each.until_us or each.from_us for each in ledger.quarantines)])

    def check_cut(self, cut: Cut) -> None:
        """Raise Refused if an erasure that has fallen due has made the cut unreadable."""
        self.store.state.check_readable(cut.dataset, cut.cutoff_us)

    def pinned_jobs(self) -> list[str]:
        return list(self.store.state.pins)

    async def release(self, job: str) -> None:
        await self.store.table.propose(commands.Release(job))

    def size_bound(self, cut: Cut | str) -> tuple[int, int]:
        """Upper bounds on the rows and entries of a cut, or of a dataset as it is now.

        They depend on batching and compaction, so a job's arithmetic must not.
        """
        name, until_us = (
            (cut, segment.FOREVER_US) if isinstance(cut, str) else (cut.dataset, cut.cutoff_us)
        )
        parts = overlapping(self.store.state, name, 0, SLOTS, until_us).values()
        return sum(part.rows for part in parts), sum(part.entries for part in parts)

    async def shard(self, cut: Cut, index: int, count: int) -> RowShard:
        """One of `count` (a power of two) ranges of key hashes: whole, or Unavailable."""
        return await self._shards.shard(cut, index, count)

    async def note_blocking_row(self, job: str, cut: Cut, key_hash: int, reason: str) -> None:
        """Let this site's operator, and nobody else, find the row that stopped a job."""
        row = BlockingRow(job, cut.dataset, f"{int(key_hash):016x}", reason, 0)
        await self.store.table.propose(commands.NoteBlocking(row))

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
        if not request.lift and await self._shards.key_of(dataset, key_hash) is None:
            raise NotFound(f"dataset {dataset} has no row with that key at this site")
        change = commands.SetQuarantine(
            dataset, f"{key_hash:016x}", by, request.reason, request.lift, self.host.steady()
        )
        return await self.store.table.propose(change, Quarantine)

    def quarantines(self, dataset: str) -> list[Quarantine]:
        return list(self._ledger(dataset).quarantines)

    def batches_needing(self, node: str) -> int:
        """How many files of rows or item names still have a copy on this node."""
        return sum(node in file.copies for file in self.store.state.files.values())

    def holdings(self, dataset: str) -> Holdings:
        """What the site stores of a dataset, how safely, and how far its erasures have come."""
        state, ledger, live = self.store.state, self._ledger(dataset), set(self.host.log.live())
        files = [state.files[f] for f in [*ledger.segments, *(p.file for p in ledger.pieces)]]
        copies = [len(file.intact_on(live)) for file in files]
        lost = losses.unreadable(state, ledger.segments, live)
        members = self.host.log.members()
        erasures = [
            Erasure(
                batch_id,
                purge.rows,
                purge.deadline_us,
                rewritten=purge.rewritten_index > 0,
                waiting_for=[n for n in members if state.swept.get(n, 0) < purge.rewritten_index],
            )
            for batch_id, purge in ledger.purges.items()
        ]
        return Holdings(
            ledger.dataset,
            batches=len(ledger.receipts),
            last_receipt_index=next((r.index for r in reversed(ledger.receipts.values())), 0),
            segments=len(ledger.segments),
            stored_bytes=sum(file.size_bytes for file in files),
            short_of_copies=sum(count < COPIES for count in copies),
            unreadable=copies.count(0),
            history_from_us=ledger.horizon_us,
            seals=[Seal(dataset, *seal) for seal in ledger.seals.items()],
            erasures=erasures,
            batches_to_send=losses.batches_to_send(state, ledger, lost) if lost else [],
        )

    async def _build(self, batch: Batch, version: int = pages.VERSION) -> tuple[Built, str]:
        spare_bytes = self.host.config.memory_bytes // 4
        built = await self.host.compute(segment.from_batch, batch, version, spare_bytes)
        return built, await self.host.io(segment.digest_of, built.content)

    async def _pin(self, pin: commands.Pin) -> Cut:
        failpoint("rows.before_cut")
        cut = await self.store.table.propose(pin, Cut)
        failpoint("rows.after_cut")
        return cut

    def _ledger(self, dataset: str) -> Ledger:
        state = self.store.state
        if dataset not in state.ledgers and not self.host.log.caught_up:
            raise Unavailable(f"node {self.host.config.node} is still catching up with its site")
        return state.ledger(dataset)
