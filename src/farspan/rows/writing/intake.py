"""What every batch goes through: its checks, leaving out erased keys, and storing its file."""

import asyncio
from contextlib import suppress
from datetime import date
from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from farspan.errors import Unavailable
from farspan.failpoints import failpoint
from farspan.rows.api import BUCKETS, Dataset, Receipt
from farspan.rows.batch import MAX_BATCH_BYTES, WAITING, Batch
from farspan.rows.commands import Command
from farspan.rows.commands.batches import Saved, When
from farspan.rows.reading.shards import Shards
from farspan.rows.segments import pages, segment
from farspan.rows.state import FOREVER_US
from farspan.rows.storage.store import Store
from farspan.rows.table import erasures
from farspan.rows.table.erasures import Bars
from farspan.rows.writing import comparing
from farspan.rows.writing.resending import take_again
from farspan.rows.writing.today import Today
from farspan.sitelog.clock import DATING_US
from farspan.specs import MAX_COLUMNS

BATCHES_IN_MEMORY_BUDGET = 8  # a batch needs up to four times its size while it is stored
ROW_IN_MEMORY_BUDGET = 4  # for one very long row
ATTEMPTS = 100  # at an entry, each after an erasure or a readmission has come between

Answer = TypeVar("Answer")
Buckets = tuple[int, int]


class Kept(NamedTuple):
    """A batch less the rows of erased keys."""

    batch: Batch
    erased_rows: int = 0


class Sifter:
    """Leaves erased keys out of one batch, whose `day` or `as_of` is given."""

    def __init__(self, store: Store, batch: Batch, day: date | None) -> None:
        self._io, self._batch, self._day = store.host.io, batch, day
        self._marks: erasures.Marks | None = None
        self._gone: NDArray[np.bool_] = np.zeros(batch.rows, bool)
        self._kept = Kept(batch)

    async def kept(self, bars: Bars, before_us: int = FOREVER_US) -> Kept:
        """As of a stamp. It is the same object as last time, unless other keys are left out."""
        if bars:
            await self._io(self._sift, bars.before(before_us))
        return self._kept

    def _sift(self, bars: Bars) -> None:
        if self._marks is None:
            self._marks = erasures.marks_of(segment.hash_keys(self._batch.keys))
        gone = erasures.barred(self._marks, bars, self._day, self._batch.op == "replace")
        if not np.array_equal(gone, self._gone):
            rest = self._batch.take(np.flatnonzero(~gone))
            self._gone, self._kept = gone, Kept(rest, len(np.unique(self._marks[gone])))


class Intake:
    def __init__(self, store: Store, shards: Shards) -> None:
        self._store, self._shards = store, shards
        self._host = host = store.host
        self.today = Today(store)
        batches = host.config.memory_bytes // (BATCHES_IN_MEMORY_BUDGET * MAX_BATCH_BYTES)
        self._room = asyncio.Semaphore(max(2, min(batches, 2 * host.config.threads + 2)))

    async def check(self, dataset: str, batch: Batch, day: date | None, waiting: bool) -> Dataset:
        """The declaration that the batch fits. This node's log may lag, so only a yes counts.

        With `waiting`, the batch may have entries that wait for their items.
        """
        host, store = self._host, self._store
        ledger = store.state.ledgers.get(dataset)
        if (
            not host.log.caught_up
            or ledger is None
            or ledger.dataset.columns < batch.width
            or bool(ledger.dataset.window_days) != bool(day)
        ):
            await host.log.sync()
            ledger = store.state.ledger(dataset)
            if ledger.dataset.columns < batch.width:
                awaited = ledger.awaited_count if ledger.is_named else MAX_COLUMNS
                await host.io(batch.check_width, ledger.dataset.columns, awaited * waiting)
        ledger.dataset.check_day(day, batch.op)
        return ledger.dataset

    async def when(self) -> When:
        """Of a change that is about to be proposed."""
        site_us = FOREVER_US
        with suppress(Unavailable):
            if not (now := await self._host.clock.exact(DATING_US)).width_us:
                site_us = now.least_us
        return When(self._host.steady(), site_us)

    async def save(
        self, kept: Kept, buckets: Buckets = (0, BUCKETS), settles: bool = True
    ) -> Saved:
        batch = kept.batch
        async with self._room:
            built, digest = await self._build(batch, buckets=buckets, settles=settles)
            urgent = batch.op == "erase"
            file = await self._store.save(built.content, digest, urgent=urgent, new_rows=True)
        waiting_width = max(0, batch.width - WAITING)
        return Saved(file, built.rows, built.entries, kept.erased_rows, waiting_width)

    async def digest_of(self, batch: Batch) -> str:
        async with self._room:
            return (await self._build(batch))[1]

    async def enter(self, command: Command, answer: type[Answer]) -> Answer | None:
        """Propose a batch's entry. Without an answer, something came between, which now shows."""
        failpoint("rows.before_receipt")
        result: Answer | None = await self._store.table.propose(command, answer | None)
        if result:
            failpoint("rows.after_receipt")
        else:
            await self._host.log.sync()
        return result

    async def take_again(self, receipt: Receipt, sent: Batch, day: date | None) -> str:
        """Use a batch to repair what the site has lost of it. Returns the receipt's digest if it
        is that batch, its own if it is another, and an empty one if that can no longer be told.
        """
        bars = Bars.now(self._store.state.ledger(receipt.dataset))
        kept = await Sifter(self._store, sent, day).kept(bars, receipt.time_us)
        # Earlier releases left out other rows and did not settle sums. 0.1.0 had another format.
        new, old = pages.VERSION, 1
        forms = [(kept.batch, new, True), (sent, new, True)]
        forms += [(kept.batch, new, False), (sent, new, False), (sent, old, False)]
        digests = []
        async with self._room:
            for batch, version, settles in dict.fromkeys(forms):
                if not settles:
                    batch = await self._host.io(comparing.in_old_order, batch)
                built, digest = await self._build(batch, version, receipt.buckets, settles)
                if digest == receipt.digest:
                    await take_again(self._store, receipt, built.content)
                    return digest
                digests.append(digest)
            if receipt.sent_digest in digests:
                return receipt.digest
            sums_fractions = await self._host.io(comparing.sums_fractions, kept.batch)
            if sent.op != receipt.op or not sums_fractions:
                return digests[0]
            built, _ = await self._build(kept.batch, buckets=receipt.buckets)
            same = await comparing.has_same_rows(self._store, self._shards, receipt, built)
        return "" if same is None else receipt.digest if same else digests[0]

    async def _build(
        self,
        batch: Batch,
        version: int = pages.VERSION,
        buckets: Buckets = (0, BUCKETS),
        settles: bool = True,
    ) -> tuple[segment.Built, str]:
        spare_bytes = self._host.config.memory_bytes // ROW_IN_MEMORY_BUDGET
        built = await self._host.take_in(
            segment.from_batch, batch, version, spare_bytes, buckets, settles
        )
        return built, await self._host.io(segment.digest_of, built.content)


def crowded(dataset: str) -> Unavailable:
    """For a batch that has used up its attempts."""
    return Unavailable(f"erasures or batches of dataset {dataset} keep coming between; try again")
