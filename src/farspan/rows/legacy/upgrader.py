"""Logs the upgrade of the table, and then finds the erased users who had already come back."""

import asyncio
import logging
from collections import defaultdict
from datetime import timedelta

import numpy as np

from farspan.concurrency import wait_at_most
from farspan.errors import Conflict, NotFound, NotReady, Refused, Unavailable
from farspan.rows.legacy.upgrade import Returned, Upgrade
from farspan.rows.reading.shards import Shards, overlapping, split, stored_bytes
from farspan.rows.segments.records import SLOTS
from farspan.rows.segments.segment import Runs
from farspan.rows.segments.versions import versions_at
from farspan.rows.state import FOREVER_US
from farspan.rows.storage.store import Store
from farspan.rows.table import erasures, losses, retention
from farspan.rows.table.erasures import Marks
from farspan.rows.timing import Timing
from farspan.specs import Cut

OLDER_NODES_S = 120.0  # that the leader waits for them to be upgraded; they cannot read the entry
SEARCH_WAIT_S = 10.0
MARKS_AN_ENTRY = 2**20

logger = logging.getLogger(__name__)


class Upgrader:
    def __init__(self, store: Store, shards: Shards, timing: Timing) -> None:
        self._store = store
        self._log = store.host.log
        self._shards = shards
        self._timing = timing
        self._log.while_leader("rows.upgrade", self._lead)

    async def upgraded(self) -> None:
        """Every new kind of entry must come after this."""
        if not self._store.state.upgraded:
            await self._store.table.propose(Upgrade())

    async def ready_for_rows(self, dataset: str) -> None:
        """Until the search has ended, a load would leave out users who have come back."""
        await self.upgraded()

        def searched() -> bool:
            ledger = self._store.state.ledgers.get(dataset)
            return not (ledger and ledger.erased)

        await wait_at_most(self._log.until(searched), SEARCH_WAIT_S)
        if not searched():
            raise NotReady(
                f"after its upgrade, the site is reading dataset {dataset} once, to find the "
                "erased users who have come back; start any nodes that are down, and try again"
            )

    async def _lead(self) -> None:
        log, store = self._log, self._store

        def none_is_older() -> bool:
            infos = (log.node_info(node) for node in log.members() if log.has_joined(node))
            return all(info.arithmetic == log.info.arithmetic for info in infos)

        def unsearched() -> list[str]:
            return [name for name, ledger in store.state.ledgers.items() if ledger.erased]

        await wait_at_most(
            log.until(lambda: store.state.upgraded or none_is_older()), OLDER_NODES_S
        )
        while True:
            await log.until(lambda: not store.state.upgraded or unsearched())
            for dataset in unsearched() if store.state.upgraded else [""]:
                try:
                    await (self._readmit_returned(dataset) if dataset else self.upgraded())
                except (Unavailable, Refused, NotFound, Conflict) as error:
                    logger.warning("the upgrade of the rows' table must wait: %s", error)
                    await asyncio.sleep(self._timing.tick_s)

    async def _readmit_returned(self, dataset: str) -> None:
        """From the day after their last erasure, which is when the old rules let them in."""
        store, ledger = self._store, self._store.state.ledger(dataset)
        generation, by_day = ledger.dataset.generation, defaultdict(list)
        for each in ledger.erased:
            assert each.day, "the takeover has dated it"
            by_day[each.day + timedelta(1)].append(each.marks)
        erased = np.unique(erasures.unpacked(each.marks for each in ledger.erased))
        returned = await self._with_rows(dataset, erased)
        for from_day in sorted(by_day) if len(returned) else ():
            own = np.intersect1d(erasures.unpacked(by_day[from_day]), returned)
            for at in range(0, len(own), MARKS_AN_ENTRY):
                marks = erasures.packed(own[at : at + MARKS_AN_ENTRY])
                await store.table.propose(Returned(dataset, generation, from_day, marks))
        await store.table.propose(Returned(dataset, generation))

    async def _with_rows(self, dataset: str, marks: Marks) -> Marks:
        """It does without files that are lost for good, whose repair must wait for its end."""
        store, now, found = self._store, Cut(dataset, 0, FOREVER_US, 0), [marks[:0]]

        def search(runs: Runs) -> Marks:
            own = erasures.marks_of(versions_at(runs, FOREVER_US).hashes)
            return np.compress(marks.take(marks.searchsorted(own), mode="clip") == own, own)

        size_bytes = stored_bytes(store.state, store.state.ledger(dataset).segments, 0, SLOTS)
        for start, stop in split(0, SLOTS, size_bytes, self._shards.part_bytes):
            ledger = store.state.ledger(dataset)
            files = overlapping(retention.segments_of(ledger, now), start, stop)
            for lost in losses.unreadable(store.state, files, self._log.members()):
                del files[lost]
            if files:
                ended = list(ledger.full_loads)
                found.append(await self._shards.process(files, start, stop, search, ended))
        return np.concatenate(found)
