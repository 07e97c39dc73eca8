"""The site's time as steady clocks have carried it on. A leap of wall clocks does not move it."""

import asyncio
import contextlib

from msgspec import Struct

from farspan.border.accounts import DAY_US
from farspan.errors import Unavailable
from farspan.jobs.clocks import RECORD_S, Clocks
from farspan.sitelog.host import Host
from farspan.sitelog.table import Entry
from farspan.steady import Instant

TOLERANCE_US = 3600 * 10**6  # clocks that are this close agree
DOUBT_US = 7 * DAY_US  # a leap that has stood for this long has set the clocks right
LOOK_S = 2.0
FIRST_TRY_S = 0.1


class Carried(Struct, frozen=True):
    time_us: int
    at: Instant
    leap_us: int = 0  # from there to the wall clocks' time, if they differ
    stood_us: int = 0  # for how long they have differed like that
    unseen: bool = False  # that began while the site may have been off, so its clocks may be right

    def later(self, now: Instant, elapsed_us: int, wall_us: int, seen: bool = True) -> "Carried":
        """It follows small steps, so slowly that many of them make no leap."""
        time_us = self.time_us + elapsed_us
        leap_us = wall_us - time_us
        if abs(leap_us) <= TOLERANCE_US:
            return Carried(time_us + max(-elapsed_us, min(leap_us, elapsed_us)), now)
        same = self.leap_us and abs(leap_us - self.leap_us) <= TOLERANCE_US
        stood_us = self.stood_us + elapsed_us if same else 0
        if stood_us >= DOUBT_US:
            return Carried(wall_us, now)
        return Carried(time_us, now, leap_us, stood_us, self.unseen or not (seen or same))


def _replace(state: list[Carried], carried: Carried, _entry: Entry) -> None:
    state[:] = [carried]


class CarriedTime:
    """The leader keeps it in the site log. It stands still while all machines are off."""

    def __init__(self, host: Host, clocks: Clocks) -> None:
        self._host = host
        self._clocks = clocks
        self._started_us = host.steady().us
        self._table = host.log.table("carried_time", list[Carried], Carried, [], _replace)
        host.log.while_leader("jobs.carry_time", self._keep_recorded)

    async def read(self, wall_us: int) -> Carried:
        """Given the site's present time by its wall clocks, which counts at its first start."""
        if not self._table.state:
            return Carried(wall_us, self._host.steady())
        (last,) = self._table.state
        since, now = await self._clocks.related(last.at), self._host.steady()
        seen = since is not None and since.us >= self._started_us
        return last.later(now, now.us - (since or now).us, wall_us, seen)

    async def _keep_recorded(self) -> None:
        """Also after a leap or a node's restart, so that the next leader can vouch for a leap."""
        log, recorded, due_us = self._host.log, None, 0
        while True:
            with contextlib.suppress(Unavailable):
                processes = [log.node_info(node).incarnation for node in log.live()]
                if not (now := await self._host.clock.exact()).width_us:
                    carried = await self.read(now.least_us)
                    news = processes, bool(carried.leap_us)
                    if news != recorded or carried.at.us >= due_us:
                        await self._table.propose(carried)
                        recorded, due_us = news, carried.at.us + int(RECORD_S * 1e6)
            await asyncio.sleep(LOOK_S if self._table.state else FIRST_TRY_S)
