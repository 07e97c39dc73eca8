"""Dates an erasure, and finds the days whose lines it bars for each of its keys."""

import asyncio
from collections.abc import Awaitable, Callable
from datetime import date, timedelta

import numpy as np
from numpy.typing import NDArray

from farspan.errors import BadInput, Refused, Unavailable
from farspan.rows import erasures, segment
from farspan.rows.expiry import day_of, start_us
from farspan.rows.records import SLOTS, longs
from farspan.rows.segment import Runs
from farspan.rows.shards import Shards, overlapping, split, stored_bytes
from farspan.rows.state import FOREVER_US, Erased
from farspan.rows.store import Store
from farspan.steady import Span

SEARCH_S = 3.0

Hashes = NDArray[np.uint64]


async def _unknown(dataset: str, batch_id: str) -> date | None:
    return None


class Barring:
    def __init__(self, store: Store, shards: Shards) -> None:
        self._store = store
        self._shards = shards
        self.recall_day: Callable[[str, str], Awaitable[date | None]] = _unknown
        """Of an erasure that the site has lost. The service that talks to other sites sets it."""

    async def bars(
        self, dataset: str, batch_id: str, hashes: Hashes, now: Span, as_of: date | None
    ) -> list[Erased]:
        """An erasure covers its own day, and for each key any later one that it has rows of."""
        today = day_of(now.most_us)
        day = as_of or await self.recall_day(dataset, batch_id)
        if not day and day_of(now.least_us) != today:
            raise Unavailable(
                f"the clocks of site {self._store.host.config.site} differ on the day, which an "
                "erasure needs; set them, start the nodes that are down, or pass --as-of"
            )
        asked_us, day = start_us(day) if day else now.least_us, day or today
        backdated = day < day_of(now.least_us)
        stored = filter(None, self._store.state.ledger(dataset).days())
        later = [d for d in stored if d > day and (not backdated or d == day + timedelta(1))]
        last_days = np.full(len(hashes), day.toordinal())
        for each in sorted(later):
            last_days[await self._have_rows(dataset, hashes, each)] = each.toordinal()
        bars = []
        for last in sorted({day.toordinal(), *np.unique(last_days).tolist()}):
            marks = await self._store.host.io(erasures.marks_of, hashes[last_days == last])
            bars.append(
                Erased(0, date.fromordinal(last), marks, batch_id, backdated, asked_us=asked_us)
            )
        return bars

    async def _have_rows(self, dataset: str, hashes: Hashes, day: date) -> NDArray[np.bool_]:
        """An erasure does not wait for a search that fails, and then covers the day for all."""
        state, slots = self._store.state, np.sort(hashes >> np.uint64(32)).astype(np.int64)
        files = {name: s for name, s in state.ledger(dataset).segments.items() if s.day == day}
        size_bytes, found = stored_bytes(state, files, 0, SLOTS), [hashes[:0]]

        def search(runs: Runs) -> Hashes:
            return np.intersect1d(longs(*segment.scan(runs, FOREVER_US)), hashes)

        try:
            async with asyncio.timeout(SEARCH_S):
                for part in split(0, SLOTS, size_bytes, self._shards.part_bytes):
                    if len(own := slots[slice(*slots.searchsorted(part))]):
                        start, stop = int(own[0]), int(own[-1]) + 1
                        near = overlapping(files, start, stop)
                        found.append(await self._shards.process(near, start, stop, search))
        except (Unavailable, Refused, TimeoutError):
            return np.ones(len(hashes), bool)
        return np.isin(hashes, np.concatenate(found))


def check_day(as_of: date | None, now: Span) -> None:
    if as_of and as_of > (today := day_of(now.most_us)) + timedelta(1):
        raise BadInput(f"the erasure's day is {as_of}, but today is {today} (UTC)")
