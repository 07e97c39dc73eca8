"""Finds the days that have left a dataset's window for good."""

from contextlib import suppress
from datetime import date, timedelta

from farspan.concurrency import together
from farspan.errors import Unavailable
from farspan.rows.state import Ledger, State
from farspan.sitelog.host import Host
from farspan.transport.api import Method

GRACE_DAYS = 1  # for a job that was submitted before midnight, and that this site hears of late
TIMEOUT_S = 3.0

CLOCK: Method[None, int] = Method("rows.clock", None, int)


def day_of(time_us: int) -> date:
    """In UTC."""
    return date(1970, 1, 1) + timedelta(microseconds=time_us)


class Expiry:
    """Deleting cannot be undone, so one node's clock is not enough for it."""

    def __init__(self, host: Host) -> None:
        self._host = host
        host.rpc.serve(CLOCK, self._clock_here)

    async def last_day(self, state: State, ledger: Ledger) -> date | None:
        """The latest stored day that no job can use any more, by most of the site's clocks."""
        if _last_day(state, ledger, self._host.now_us()) is None:
            return None
        clocks_us = sorted(await together(map(self._clock_of, self._host.log.members())))
        return _last_day(state, ledger, clocks_us[(len(clocks_us) - 1) // 2])

    async def _clock_of(self, node: str) -> int:
        with suppress(Unavailable):
            return await self._host.rpc.call(node, CLOCK, None, TIMEOUT_S)
        return 0

    async def _clock_here(self, _: None) -> int:
        return self._host.now_us()


def _last_day(state: State, ledger: Ledger, now_us: int) -> date | None:
    first_day = ledger.first_day(day_of(now_us) - timedelta(GRACE_DAYS))
    if first_day is None:
        return None
    cuts = [cut for cut in state.pins.values() if cut.dataset == ledger.dataset.name]
    first_day = min([first_day, *(cut.first_day for cut in cuts if cut.first_day)])
    return max((day for day in ledger.days() if day and day < first_day), default=None)
