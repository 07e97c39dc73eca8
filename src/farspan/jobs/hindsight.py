"""Relates the site log's past to the present, although the wall clock may have jumped."""

import time
from bisect import bisect_left, bisect_right
from collections import deque
from collections.abc import Callable
from operator import attrgetter
from typing import NamedTuple

from farspan.sitelog.log import SiteLog

MOST_SIGHTINGS = 2**16
SLACK_US = 1_000_000  # by which a site's sound clocks may differ


class _Sighting(NamedTuple):
    steady_us: int
    wall_us: int
    log_us: int


class Hindsight:
    """Remembers when this process saw each of the log's times. It can only have seen them late."""

    def __init__(self, log: SiteLog, wall_us: Callable[[], int]) -> None:
        self._log = log
        self._wall_us = wall_us
        self._sightings: deque[_Sighting] = deque(maxlen=MOST_SIGHTINGS)
        self._ahead_us = 0  # the log's last time that was seen ahead of the wall clock

    async def run(self) -> None:
        while True:
            self._look()
            await self._log.changed()

    def least_age_us(self, log_time_us: int) -> int | None:
        """How long ago, at least, the log reached this time. None if that was before its memory."""
        self._look()
        first = bisect_left(self._sightings, log_time_us, key=attrgetter("log_us"))
        if not 0 < first < len(self._sightings):
            return None
        return _steady_us() - self._sightings[first].steady_us

    def floor_us(self, age_us: int) -> int:
        """A time on the log's clock below which a cut for this long ago may leave out rows.

        The last sighting before that moment is enough if this process was up to date. If it was
        not, the next one counts back to the moment on the wall clock as it then stood. Times that
        were seen ahead of that clock were given out earlier than they say, so they count too.
        """
        sightings, moment_us = self._sightings, _steady_us() - age_us
        after = bisect_right(sightings, moment_us, key=attrgetter("steady_us"))
        floors_us = [self._ahead_us, sightings[after - 1].log_us if after else 0]
        if after < len(sightings):
            steady_us, wall_us, log_us = sightings[after]
            floors_us.append(min(log_us, wall_us - (steady_us - moment_us)))
        return max(floors_us)

    def _look(self) -> None:
        sightings = self._sightings
        now = _Sighting(_steady_us(), self._wall_us(), self._log.applied_time_us)
        if self._log.caught_up and (not sightings or now.log_us > sightings[-1].log_us):
            sightings.append(now)
        if now.log_us > now.wall_us + SLACK_US:
            self._ahead_us = now.log_us


def _steady_us() -> int:
    return time.monotonic_ns() // 1000
