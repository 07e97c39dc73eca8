"""Programs' batches, each of which commits on its own."""

from datetime import date

from farspan.concurrency import wait_at_most
from farspan.rows.api import Dataset, Receipt
from farspan.rows.batch import Batch
from farspan.rows.commands.batches import PutBatch
from farspan.rows.reading.shards import Shards
from farspan.rows.state import FOREVER_US
from farspan.rows.storage.store import Store
from farspan.rows.table import exports, forgotten, guards
from farspan.rows.table.erasures import Bars
from farspan.rows.writing import archives
from farspan.rows.writing.collisions import Collisions
from farspan.rows.writing.intake import ATTEMPTS, Intake, Sifter, crowded
from farspan.sitelog.clock import DATING_US

GIVE_WAY_US = 2_000_000


class Batches:
    def __init__(self, store: Store, shards: Shards, intake: Intake) -> None:
        self._collisions = Collisions(store, shards)
        self._store = store
        self._intake = intake

    async def put(
        self,
        dataset: Dataset,
        batch_id: str,
        batch: Batch,
        day: date | None,
        as_of: date | None,
        full_from: str | None,
        replay: bool,
    ) -> Receipt:
        """Store and commit rows, which have been checked against the dataset."""
        store, intake, name = self._store, self._intake, dataset.name
        today, latest = await intake.today.for_load(name, day, DATING_US)
        sifter, stored = Sifter(store, batch, day or as_of), None
        export_day = None if day else as_of
        for _ in range(ATTEMPTS):
            archives_seen = await archives.bring_back(
                store, name, {batch_id, full_from or batch_id}
            )
            if receipt := await self.repeated(dataset, batch_id, batch, day, as_of, full_from):
                return receipt
            bars = Bars.now(ledger := store.state.ledger(name))
            trace = forgotten.find(ledger, batch_id)
            kept = await sifter.kept(bars, trace.time_us if trace else FOREVER_US)
            if kept is not stored:
                sent_digest = await intake.digest_of(batch) if kept.erased_rows else None
                saved, stored = await intake.save(kept), kept
            if trace and not trace.is_of(saved.file.digest, day):  # it may be an earlier release's
                saved = await intake.save(kept, settles=False)
            await self._give_way(name)
            guarded = guards.of_export(
                store.state.ledger(name), batch.op, export_day, exports.FOR_BATCH
            )
            checked_us = await self._collisions.check_keys(
                name, day, kept.batch.keys, [] if trace else guarded
            )
            put = PutBatch(
                name,
                dataset.generation,
                batch_id,
                saved,
                await intake.when(),
                op=batch.op,
                day=day,
                today=today,
                full_from=full_from,
                sent_digest=sent_digest,
                replay=replay,
                members=sorted(store.host.log.members()) if full_from else [],
                archives_seen=archives_seen,
                bars_seen=len(bars),
                as_of=export_day,
                checked_us=checked_us,
                declared=True,
                tallied=True,
                dated=exports.is_dated(as_of, latest),
            )
            if receipt := await intake.enter(put, Receipt):
                return receipt
        raise crowded(name)

    async def _give_way(self, dataset: str) -> None:
        """Let a load commit that batches have overtaken, or a stream of them would stop it."""
        store = self._store

        def is_clear() -> bool:
            loads, now_us = store.state.ledger(dataset).open_loads.values(), store.host.now_us()
            return all(abs(now_us - each.overtaken_us) > GIVE_WAY_US for each in loads)

        await wait_at_most(store.host.log.until(is_clear), GIVE_WAY_US / 1e6)

    async def repeated(
        self,
        dataset: Dataset,
        batch_id: str,
        batch: Batch,
        day: date | None = None,
        as_of: date | None = None,
        full_from: str | None = None,
    ) -> Receipt | None:
        """The receipt of a batch that is sent again, which also repairs what is lost of it."""
        if batch_id not in self._store.state.ledger(dataset.name).receipts:
            return None
        await self._store.host.log.sync()  # the dataset may have been deleted since
        ledger = self._store.state.ledger(dataset.name)
        ledger.check_generation(dataset.generation)
        if not (receipt := ledger.receipts.get(batch_id)):
            return None
        digest = await self._intake.take_again(receipt, batch, day or as_of)
        return ledger.receipt_for(batch_id, digest, day, full_from)
