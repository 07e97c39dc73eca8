"""Looks up the keys of loads that must not change the rows of others."""

from datetime import date

import numpy as np

from farspan.rows.api import LoadRequest, RowNumbers
from farspan.rows.commands.loads import RefuseCorrection, keys_collide, may_replace
from farspan.rows.reading.shards import Shards
from farspan.rows.segments.segment import hash_keys
from farspan.rows.state import FOREVER_US, Ledger, OpenLoad, Segment, State
from farspan.rows.storage.store import Store
from farspan.rows.table import corrections, retention
from farspan.rows.texts import Texts
from farspan.specs import Cut

PROBED_ROWS = 128  # from a matrix's start, as many spread over all of it, and its last


class Collisions:
    def __init__(self, store: Store, shards: Shards) -> None:
        self._store, self._shards = store, shards

    async def check_matrix(self, dataset: str, request: LoadRequest) -> None:
        """Raise Conflict if its row numbers have rows, unless those are known to be its users'.

        Two matrices always share their first keys, so it reads a few pages and not the dataset.
        """
        numbered = request.numbered
        if not numbered or may_replace(request, numbered, None):
            return
        await self._store.host.log.sync()
        if _is_declared(self._store.state.ledger(dataset), request, numbered):
            return
        rows = range(numbered.rows)
        numbers = {*rows[:PROBED_ROWS], *rows[:: len(rows) // PROBED_ROWS + 1], rows[-1]}
        keys = Texts.of([f"{numbered.prefix}{number}" for number in numbers])
        if await self._have_rows(dataset, request.day, keys):
            raise keys_collide(dataset)

    async def check_correction(self, dataset: str, running: OpenLoad, keys: Texts) -> int:
        """Drop the load if it needs new keys, and these are not. Returns `Staged.new_at_us`."""
        ledger, load = self._store.state.ledger(dataset), running.load
        if not corrections.needs_new_keys(ledger, running):
            return 0
        last_us = ledger.writers_of(load.day).last_us
        if len(keys) and await self._have_rows(dataset, load.day, keys):
            await self._store.table.propose(RefuseCorrection(dataset, load.id, load.ticket))
            why = f"other loads or batches have rows of its users in {load.day}"
            raise corrections.refusal(ledger, load, why)
        return last_us

    async def _have_rows(self, dataset: str, day: date | None, keys: Texts) -> bool:
        """Whether any of the keys has one in that day."""
        hashes = await self._store.host.io(lambda: np.unique(hash_keys(keys)))
        low, high = int(hashes[0]) >> 32, (int(hashes[-1]) >> 32) + 1
        now = Cut(dataset, 0, FOREVER_US, 0)

        def of_the_day(state: State, start: int, stop: int) -> dict[str, Segment]:
            files = retention.segments_of(state.ledger(dataset), now, start, stop)
            return {file: part for file, part in files.items() if part.day in (day, None)}

        parts = await self._shards.versions_in(now, low, high, hashes, of_the_day)
        return any(len(part.rows) for part in parts)


def _is_declared(ledger: Ledger, request: LoadRequest, numbered: RowNumbers) -> bool:
    """Whether a matrix's id decides what happens, or it may follow the last one with its keys."""
    own = ledger.committed.get(request.id or "")
    if own and (own.has_lines_of(request) or not request.correct):
        return True
    if own and own.row_prefix not in (None, numbered.prefix):
        return False
    for load in reversed(ledger.committed.values()):
        if load.rows and load.day == request.day:
            has_keys = load.row_prefix == numbered.prefix
            # Earlier releases recorded neither a checksum nor a prefix.
            if (has_keys or not load.checksum) and may_replace(request, numbered, load):
                return True
            if has_keys or load.full:
                break
    return False
