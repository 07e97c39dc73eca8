"""Dates an erasure, and finds the days whose lines it bars for each of its keys."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from datetime import date, timedelta
from itertools import groupby
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from farspan.errors import BadInput, Refused, Unavailable
from farspan.rows import erasures, segment
from farspan.rows.api import Receipt
from farspan.rows.expiry import day_of, start_us
from farspan.rows.records import SLOTS, longs
from farspan.rows.retention import Period
from farspan.rows.segment import Runs
from farspan.rows.shards import Shards, overlapping, split, stored_bytes
from farspan.rows.state import FOREVER_US, Erased, Ledger
from farspan.rows.store import Store
from farspan.steady import Span

SEARCH_S = 3.0

Hashes = NDArray[np.uint64]
Chosen = NDArray[np.bool_]


class Made(NamedTuple):
    """When an erasure was first made."""

    day: date
    us: int = 0  # by the site's clocks, if that is known

    def asked_us(self, now_us: int) -> int:
        """If only the day is known, every file that was written on it may be older."""
        first_us, last_us = start_us(self.day), start_us(self.day + timedelta(1)) - 1
        return self.us if first_us < self.us <= last_us else min(last_us, now_us)


class Lines(NamedTuple):
    """The versions of one day, or of a dataset without days, in some periods, less erased ones."""

    day: date | None
    periods: Sequence[Period] = ((0, FOREVER_US),)


async def _unknown(dataset: str, batch_id: str) -> Made | None:
    return None


class Barring:
    def __init__(self, store: Store, shards: Shards) -> None:
        self._store = store
        self._shards = shards
        self.recall: Callable[[str, str], Awaitable[Made | None]] = _unknown
        """Of an erasure that the site has lost. The service that talks to other sites sets it."""

    async def bars(
        self, dataset: str, batch_id: str, hashes: Hashes, now: Span, as_of: date | None
    ) -> list[Erased]:
        """An erasure covers its own day, and for each key any later one that it has rows of."""
        today, made = day_of(now.most_us), await self.recall(dataset, batch_id)
        if as_of:
            made = Made(as_of, made.us if made else 0)
        if not made and day_of(now.least_us) != today:
            raise Unavailable(
                f"the clocks of site {self._store.host.config.site} differ on the day, which an "
                "erasure needs; set them, start the nodes that are down, or pass --as-of"
            )
        day, asked_us = (made.day, made.asked_us(now.least_us)) if made else (today, now.least_us)
        backdated = day < day_of(now.least_us)
        last_days = np.full(len(hashes), day.toordinal())
        for later, lines in sorted(_after(self._store.state.ledger(dataset), day).items()):
            if not backdated or later == day + timedelta(1):
                last_days[await self._may_have(dataset, hashes, lines)] = later.toordinal()
        bars = []
        for last in sorted({day.toordinal(), *np.unique(last_days).tolist()}):
            marks = await self._store.host.io(erasures.marks_of, hashes[last_days == last])
            bars.append(
                Erased(0, date.fromordinal(last), marks, batch_id, backdated, asked_us=asked_us)
            )
        return bars

    async def loaded_since(
        self, dataset: str, hashes: Hashes, erasure: Erased, since_us: int
    ) -> tuple[Chosen, Chosen]:
        """The keys that have been given lines which the erasure now bars, and those given others.

        That happens while its day is too early.
        """
        ledger = self._store.state.ledger(dataset)
        if ledger.dataset.window_days:
            days, since = sorted(filter(None, ledger.days())), [(since_us + 1, FOREVER_US)]
            old = [Lines(day, since) for day in days if erasure.day and day <= erasure.day]
            new = [Lines(day, since) for day in days[len(old) :]]
        else:
            old, new = ([lines] for lines in _batches_since(ledger, erasure, since_us))
        barred = await self.have(dataset, hashes, old)
        return barred, await self.have(dataset, hashes, new if barred.any() else [])

    async def _may_have(self, dataset: str, hashes: Hashes, lines: Lines) -> Chosen:
        """An erasure does not wait for a search that fails, and then covers the day for all."""
        try:
            async with asyncio.timeout(SEARCH_S):
                return await self.have(dataset, hashes, [lines])
        except (Unavailable, Refused, TimeoutError):
            return np.ones(len(hashes), bool)

    async def have(self, dataset: str, hashes: Hashes, among: Sequence[Lines]) -> Chosen:
        found = [await self._search(dataset, hashes, lines) for lines in among]
        return np.isin(hashes, np.concatenate([hashes[:0], *found]))

    async def _search(self, dataset: str, hashes: Hashes, lines: Lines) -> Hashes:
        state, slots = self._store.state, np.sort(hashes >> np.uint64(32)).astype(np.int64)
        first_us = min((first_us for first_us, _ in lines.periods), default=FOREVER_US)
        files = {
            name: part
            for name, part in state.ledger(dataset).segments.items()
            if part.day in (lines.day, None) and part.last_us >= first_us
        }
        size_bytes, found = stored_bytes(state, files, 0, SLOTS), [hashes[:0]]

        def search(runs: Runs) -> Hashes:
            words, at = segment.scan(runs, FOREVER_US)
            at = at[segment.stamped_in(words, at, lines.periods) & segment.unerased(words, at)]
            return np.intersect1d(longs(words, at), hashes)

        for part in split(0, SLOTS, size_bytes, self._shards.part_bytes) if files else ():
            if len(own := slots[slice(*slots.searchsorted(part))]):
                start, stop = int(own[0]), int(own[-1]) + 1
                near = overlapping(files, start, stop)
                found.append(await self._shards.process(near, start, stop, search))
        return np.concatenate(found)


def _after(ledger: Ledger, day: date) -> dict[date, Lines]:
    """The stored lines of each later day. Without a window, they are those of its exports."""
    if not ledger.newest_export or ledger.newest_export <= day:
        return {each: Lines(each) for each in ledger.days() if each and each > day}
    periods: dict[date, list[Period]] = {}
    for load in ledger.loads.values():
        if load.as_of and load.as_of > day and load.dated and load.op != "erase":
            own = load.progress
            periods.setdefault(load.as_of, []).append((own.first_us, own.last_us))
    return {each: Lines(None, own) for each, own in periods.items()}


def _batches_since(ledger: Ledger, erasure: Erased, since_us: int) -> tuple[Lines, Lines]:
    """Those that may have lines which an erasure bars, and the others.

    A forgotten batch may be either, and so may a sum of both kinds.
    """

    def is_barred(receipt: Receipt) -> bool:
        in_time = receipt.time_us <= erasure.mended_us and receipt.op != "erase"
        return in_time and erasures.is_older(ledger, receipt.batch_id)(erasure)

    receipts = [each for each in ledger.receipts.values() if each.time_us > since_us]
    folded = [each for each in receipts if each.time_us <= ledger.horizon_us and each.op != "erase"]
    unknown = []
    if receipts and len(receipts) == len(ledger.receipts):
        unknown.append((since_us + 1, min(receipts[0].time_us - 1, erasure.mended_us)))
    if any(each.op == "add" for each in folded) and len(set(map(is_barred, folded))) > 1:
        unknown.append((since_us + 1, ledger.horizon_us))
    periods = {True: [*unknown], False: [*unknown]}
    for barred, run in groupby(receipts, is_barred):
        stamps = [each.time_us for each in run]
        periods[barred].append((stamps[0], stamps[-1]))
    return Lines(None, periods[True]), Lines(None, periods[False])


def check_day(as_of: date | None, now: Span) -> None:
    if as_of and as_of > (today := day_of(now.most_us)) + timedelta(1):
        raise BadInput(f"the erasure's day is {as_of}, but today is {today} (UTC)")
