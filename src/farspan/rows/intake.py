"""Takes a batch in: checks it, stores it on two nodes, and gets its receipt."""

import asyncio
import re
from contextlib import suppress
from datetime import date, timedelta
from itertools import count

import numpy as np
from msgspec.structs import replace

from farspan.errors import BadInput, Conflict, NotReady, Unavailable
from farspan.failpoints import failpoint
from farspan.rows import archives, barring, erasures, losses, pages, progress, readmission, segment
from farspan.rows.api import Dataset, Receipt, supplement_id
from farspan.rows.batch import MAX_BATCH_BYTES, WAITING, Batch
from farspan.rows.commands.batches import EndMend, Record, Remember
from farspan.rows.expiry import day_of, start_us
from farspan.rows.resending import take_again
from farspan.rows.segment import Built
from farspan.rows.shards import Shards
from farspan.rows.state import FOREVER_US, Erased, Ledger
from farspan.rows.store import Store
from farspan.sitelog.clock import DATING_US, UNKNOWN
from farspan.specs import MAX_COLUMNS

BATCHES_IN_MEMORY_BUDGET = 8  # a batch needs up to four times its size while it is stored
LARGEST_LAG_DAYS = 366  # that a site's clocks are believed to have
ROW_IN_MEMORY_BUDGET = 4  # for one very long row
_OF_AN_UNNAMED_LOAD = re.compile(r"([0-9a-f]{17,31}\.[0-9]+):[0-9]+")  # 0.1.0's had 32 digits


class Intake:
    def __init__(self, store: Store, shards: Shards) -> None:
        self._store = store
        self.barring = barring.Barring(store, shards)
        self._host = host = store.host
        batches = host.config.memory_bytes // (BATCHES_IN_MEMORY_BUDGET * MAX_BATCH_BYTES)
        self._room = asyncio.Semaphore(max(2, min(batches, 2 * host.config.threads + 2)))

    async def put(
        self,
        dataset: str,
        batch_id: str,
        batch: Batch,
        erase_within_s: float,
        day: date | None = None,
        full_from: str | None = None,
        waiting: bool = False,
        bars: bool = True,
        generation: int | None = None,
        as_of: date | None = None,
    ) -> Receipt:
        """With `waiting`, it may have such entries. With `bars`, an erasure bars older loads."""
        host, store, erasing = self._host, self._store, batch.op == "erase"
        if erasing:
            await store.reserves.release_where_full()
        declared = await self._check(dataset, batch_id, batch, day, full_from, waiting, generation)
        if as_of and not erasing:
            raise BadInput("only an erasure takes as_of; for rows, give it to their load")
        now = await host.clock.exact() if erasing else UNKNOWN
        barred: list[Erased] = []
        if erasing and bars:
            load = progress.load_of(store.state.ledger(dataset), batch_id)
            barring.check_day(as_of := as_of or (load.as_of if load else None), now)
            hashes = await host.io(segment.hash_keys, batch.keys)
            barred = await self.barring.bars(dataset, batch_id, hashes, now, as_of)
        ledger = store.state.ledger(dataset)
        saved = ledger.receipts.get(batch_id)
        if saved and saved.day == day and readmission.is_due(ledger, saved):
            ledger.check_generation(generation)
            rest = await host.io(readmission.as_saved, ledger, saved, batch)
            async with self._room:
                same = (await self._build(rest))[1] == saved.digest
            if same:
                return await self._supplement(saved, batch, waiting)
        first_us = FOREVER_US if erasing else await self._first_saved_us(dataset, batch_id, batch)
        record: Record | None = None
        while True:  # once more for each erasure or archive that comes between
            archives_seen = await archives.bring_back(
                store, dataset, {batch_id, full_from or batch_id}
            )
            ledger = store.state.ledger(dataset)
            ledger.check_generation(generation)
            later = [] if erasing else erasures.later_than(ledger, batch_id, day, first_us)
            seen_us = FOREVER_US if erasing else later[-1].time_us if later else 0
            mends_seen = None if erasing else ledger.mends
            kept, erased_rows = (
                await host.io(erasures.without, batch, later) if later else (batch, 0)
            )
            if not record or record.erased_rows != erased_rows:
                stored = await self._save(dataset, batch_id, kept, day, full_from, batch)
                if isinstance(stored, Receipt):
                    if barred:
                        await self._remember(declared, stored, barred, as_of)
                    if barred and as_of:
                        return await self._erase_again(stored, batch, erase_within_s, as_of)
                    if readmission.is_due(store.state.ledger(dataset), stored):
                        return await self._supplement(stored, batch, waiting)
                    return stored
                record = stored
            ledger, members = store.state.ledger(dataset), host.log.members()
            lost = full_from and losses.lost_for_full_load(store.state, ledger, day, members)
            names = losses.unreadable(store.state, ledger.awaited_files(), members) if lost else []
            record = replace(
                record,
                asked_us=now.least_us,
                site_us=await self.site_us(),
                erase_within_us=int(erase_within_s * 1e6),
                proposed=host.steady(),
                generation=declared.generation,
                after_loss=bool(lost),
                lost_names=tuple(names),
                erased_rows=erased_rows,
                erasures_seen_us=seen_us,
                bars=tuple(barred),
                archives_seen=archives_seen,
                mends_seen=mends_seen,
            )
            failpoint("rows.before_receipt")
            receipt: Receipt | None = await store.table.propose(record, Receipt | None)
            if receipt:
                failpoint("rows.after_receipt")
                return receipt
            await host.log.sync()

    async def site_us(self) -> int:
        """The date of a change that is about to be proposed; see `Stamp`."""
        with suppress(Unavailable):
            if not (now := await self._host.clock.exact(DATING_US)).width_us:
                return now.least_us
        return FOREVER_US

    async def _remember(
        self, dataset: Dataset, receipt: Receipt, barred: list[Erased], as_of: date | None
    ) -> None:
        """For an erasure that is sent again."""
        ledger = self._store.state.ledger(dataset.name)
        own, purge = erasures.records_of(ledger, receipt), ledger.purges.get(receipt.batch_id)
        # Of a day that was given, 0.3.0 kept the start as its time.
        if not own or (as_of and (as_of != own[0].day or own[0].asked_us == start_us(as_of))):
            first_us, asked_us = purge.asked_us if purge else receipt.time_us, barred[0].asked_us
            if as_of and (day_of(first_us) == as_of or (own and own[0].day == as_of)):
                # Users who came back that day stay.
                asked_us = max(start_us(as_of) + 1, min(asked_us, first_us))
            marks, when = b"".join(each.marks for each in barred), (as_of, asked_us)
            change = Remember(dataset.name, dataset.generation, receipt.batch_id, marks, *when)
            await self._store.table.propose(change)

    async def _erase_again(
        self, first: Receipt, batch: Batch, within_s: float, as_of: date
    ) -> Receipt:
        """Those users whose old lines came in while an erasure's day was too early.

        Returns the receipt of the last erasure that this has taken.
        """
        dataset, ledger = first.dataset, self._store.state.ledger(first.dataset)
        last, names = first, (erasures.sequel_id(first, number) for number in count(1))
        while again := ledger.receipts.get(name := next(names)):
            last = again
        hashes = await self._host.io(segment.hash_keys, batch.keys)
        if not (erasure := erasures.records_of(ledger, first)[0]).mended_us:
            return last
        done = EndMend(dataset, ledger.dataset.generation, first.batch_id, ledger.mends)
        old, new = await self.barring.loaded_since(dataset, hashes, erasure, first.time_us)
        if both := int((old & new).sum()):
            raise Conflict(
                f"erasure {first.batch_id} is now of {as_of}, but {both} of its users may since "
                "have got both older and newer lines; erase them under a new id with the same "
                "--as-of, and then load the newer lines again under new ids"
            )
        if old.any():
            last = await self.put(
                dataset, name, batch.take(np.flatnonzero(old)), within_s, as_of=as_of
            )
        await self._store.table.propose(done)  # once history is folded, no search could tell
        return last

    async def _supplement(self, receipt: Receipt, batch: Batch, waiting: bool) -> Receipt:
        hashes = await self._host.io(segment.hash_keys, batch.keys)
        ledger = self._store.state.ledger(receipt.dataset)
        name, generation = supplement_id(receipt.batch_id, ledger.mends), ledger.dataset.generation
        rows = await readmission.supplement(self.barring, ledger, receipt, batch, hashes)
        return await self.put(
            receipt.dataset, name, rows, 0, receipt.day, waiting=waiting, generation=generation
        )

    async def _first_saved_us(self, dataset: str, batch_id: str, batch: Batch) -> int:
        """When an earlier release saved the same batch. Only one with erased rows is looked for."""
        since = erasures.since_unrecorded_loads(self._store.state.ledger(dataset), batch_id)
        if not since or not (await self._host.io(erasures.without, batch, since))[1]:
            return FOREVER_US
        async with self._room:
            digests = [(await self._build(batch, version))[1] for version in (1, pages.VERSION)]
        receipts = self._store.state.ledger(dataset).receipts.values()
        return next((each.time_us for each in receipts if each.digest in digests), FOREVER_US)

    async def _save(
        self,
        dataset: str,
        batch_id: str,
        batch: Batch,
        day: date | None,
        full_from: str | None,
        sent: Batch | None = None,
    ) -> Receipt | Record:
        """The batch's receipt if it has one, or else the record of its new copies.

        `sent` is the batch before erased rows were left out.
        """
        store = self._store
        async with self._room:
            whole = None if sent is None or sent is batch else (await self._build(sent))[1]
            built, digest = await self._build(batch)
            receipt = store.state.ledger(dataset).receipts.get(batch_id)
            same = receipt and (receipt.sent_digest, receipt.day) == (whole or digest, day)
            if receipt and same and receipt.digest != digest:  # later erasures have taken its keys
                return receipt
            if receipt and receipt.digest != digest:  # 0.1.0 may have given it
                built, digest = await self._build(batch, version=1)
            receipt = store.state.ledger(dataset).receipt_for(batch_id, digest, day, full_from)
            await take_again(store, dataset, batch_id, built.content, digest)
            if receipt:
                return receipt
            file = await store.save(
                built.content, digest, urgent=batch.op == "erase", new_rows=True
            )
        return Record(
            dataset,
            batch_id,
            batch.op,
            file,
            built.rows,
            built.entries,
            asked_us=0,
            erase_within_us=0,
            day=day,
            full_from=full_from,
            sent_digest=whole,
            waiting_width=max(0, batch.width - WAITING),
            holds_seals=True,
        )

    async def _check(
        self,
        dataset: str,
        batch_id: str,
        batch: Batch,
        day: date | None,
        full_from: str | None,
        waiting: bool,
        generation: int | None,
    ) -> Dataset:
        """The declaration that the batch fits. This node's log may lag, so only a yes counts."""
        host, store = self._host, self._store
        ledger = store.state.ledgers.get(dataset)
        if (
            not host.log.caught_up
            or ledger is None
            or ledger.dataset.columns < batch.width
            or bool(ledger.dataset.window_days) != bool(day)
            or batch_id in ledger.receipts  # the dataset may have been deleted since
            or batch.op == "erase"  # its load may give its day
            or _is_orphan(ledger, batch_id)
        ):
            await host.log.sync()
            ledger = store.state.ledger(dataset)
            if ledger.dataset.columns < batch.width:
                awaited = ledger.awaited_count if ledger.pieces else MAX_COLUMNS
                await host.io(batch.check_width, ledger.dataset.columns, awaited * waiting)
        if batch.op != "erase" and _is_orphan(ledger, batch_id):
            ledger.check_generation(generation)
            raise Conflict(
                f"site {host.config.site} has no record of the load of batch {batch_id}, as after "
                "a restore; run the load again"
            )
        ledger.dataset.check_day(day, batch.op)
        # It is tomorrow in some time zones.
        if day and day > (today := day_of((await host.clock.exact(DATING_US)).most_us)) + timedelta(
            1
        ):
            cause = f"the load's day is {day}, but today is {today} (UTC)"
            if day > today + timedelta(LARGEST_LAG_DAYS):
                raise BadInput(cause)
            raise NotReady(f"{cause} by the clocks of site {host.config.site}; are they behind?")
        if full_from and batch.op == "erase":
            raise BadInput("an erasure cannot end a full load")
        return ledger.dataset

    async def _build(self, batch: Batch, version: int = pages.VERSION) -> tuple[Built, str]:
        spare_bytes = self._host.config.memory_bytes // ROW_IN_MEMORY_BUDGET
        built = await self._host.compute(segment.from_batch, batch, version, spare_bytes)
        return built, await self._host.io(segment.digest_of, built.content)


def _is_orphan(ledger: Ledger, batch_id: str) -> bool:
    """Whether the site named its load, and has lost that. A rerun would not find the batch."""
    named = _OF_AN_UNNAMED_LOAD.fullmatch(batch_id)
    return bool(named and named[1] not in ledger.loads and batch_id not in ledger.receipts)
