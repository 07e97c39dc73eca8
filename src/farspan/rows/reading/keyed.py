"""Rows with their keys, for the site's own users. No erased key is among them, in any cut."""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from farspan.errors import Refused
from farspan.rows.api import RowShard
from farspan.rows.batch import COLUMN_LIMIT
from farspan.rows.catalogue import Catalogues
from farspan.rows.expiry import day_of
from farspan.rows.legacy.upgrade import bars_of
from farspan.rows.reading import waiting
from farspan.rows.reading.shards import Shards
from farspan.rows.segments.segment import hash_keys
from farspan.rows.segments.versions import Versions, versions_at
from farspan.rows.state import Bar, Ledger
from farspan.rows.storage.store import Store
from farspan.rows.table import erasures
from farspan.rows.texts import Texts
from farspan.specs import Cut


class KeyedRows(NamedTuple):
    keys: Texts  # in the order of the shard's rows
    shard: RowShard


class Keyed:
    """Call `catch_up` first: the other methods read this node's copy of the log."""

    def __init__(self, store: Store, catalogues: Catalogues) -> None:
        self._store, self._shards, self._catalogues = store, Shards(store), catalogues
        self._prompt = Shards(store, store.host.io)  # which never queues behind a job

    async def catch_up(self) -> None:
        await self._store.host.log.sync_table(self._store.table.name)

    def current(self, dataset: str) -> Cut:
        """Of all rows so far. Later changes have later stamps, so it needs no pin to stay so."""
        ledger = self._store.state.ledger(dataset)
        first_day = ledger.first_day(day_of(self._store.host.clock.now_us()))
        return Cut(dataset, 0, ledger.clock_us, ledger.dataset.columns, first_day)

    def is_readable(self, cut: Cut) -> bool:
        try:
            self._store.state.check_readable(cut)
        except Refused:
            return False
        return True

    def last_erasure_us(self, dataset: str) -> int:
        """Its stamp, or 0."""
        return max(
            (each.time_us for each in _erasures(self._store.state.ledger(dataset))), default=0
        )

    async def shard(self, cut: Cut, index: int, count: int) -> KeyedRows:
        """One of `count` ranges of key hashes, less the keys that were erased after the cut."""
        return await self._keyed(self._shards, cut, await self._shards.versions(cut, index, count))

    async def of_keys(self, cut: Cut, keys: Texts) -> KeyedRows:
        """The rows that a few keys have, at the cost of a page from each file for each."""
        hashes, ledger = hash_keys(keys), self._store.state.ledger(cut.dataset)
        without = ledger.quarantined(cut.cutoff_us)
        slots = np.unique(hashes >> np.uint64(32)).tolist()
        choose = partial(versions_at, cutoff_us=cut.cutoff_us, without=without, only=hashes)
        part = await self._prompt.read(cut, slots[0], slots[-1] + 1, choose, slots)
        return await self._keyed(self._prompt, cut, [part])

    async def _keyed(self, shards: Shards, cut: Cut, parts: list[Versions]) -> KeyedRows:
        store, ledger = self._store, self._store.state.ledger(cut.dataset)
        are_erased = erased_after(ledger, cut.cutoff_us)

        def choose() -> tuple[Texts, list[Versions]]:
            kept = [part.where(~are_erased(part.hashes)) for part in parts]
            return Texts.join([part.keys() for part in kept]), kept

        keys, kept = await shards.run(choose)
        if not ledger.has_waiting:
            return KeyedRows(keys, await shards.unpacked(kept, cut.columns))
        stored = await shards.unpacked(kept, COLUMN_LIMIT)
        shard, _ = await waiting.resolve(store.host, self._catalogues, ledger, cut, stored)
        return KeyedRows(keys, shard)


def erased_after(ledger: Ledger, time_us: int) -> Callable[[NDArray[np.uint64]], NDArray[np.bool_]]:
    """Tells, on any thread, which key hashes were erased after a stamp, even if they are back."""
    later = [each for each in _erasures(ledger) if each.time_us > time_us]
    return lambda hashes: erasures.barred(erasures.marks_of(hashes), later, None)


def _erasures(ledger: Ledger) -> list[Bar]:
    """Readers do not wait for the table's upgrade."""
    return [bar for bar in ledger.bars if not bar.from_day] or bars_of(ledger)
