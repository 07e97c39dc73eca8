"""Relates the site log's past to the present without a wall clock, which may have jumped."""

import time
from bisect import bisect_left, bisect_right
from collections import deque
from collections.abc import Callable
from operator import itemgetter

from farspan.sitelog.log import SiteLog

MOST_SIGHTINGS = 2**16
SLACK_US = 1_000_000  # by which a site's sound clocks may differ


class Hindsight:
    """Remembers when this process saw each of the log's times. It can only have seen them late."""

    def __init__(self, log: SiteLog, wall_us: Callable[[], int]) -> None:
        self._log = log
        self._wall_us = wall_us
        self._ahead_us = 0  # the log's last time that was seen ahead of the wall clock
        self._sightings: deque[tuple[int, int]] = deque(maxlen=MOST_SIGHTINGS)  # own time, log's

    async def run(self) -> None:
        while True:
            self._look()
            await self._log.changed()

    def least_age_us(self, log_time_us: int) -> int | None:
        """How long ago, at least, the log reached this time. None if that was before its memory."""
        self._look()
        first = bisect_left(self._sightings, log_time_us, key=itemgetter(1))
        if not 0 < first < len(self._sightings):
            return None
        return _steady_us() - self._sightings[first][0]

    def floor_us(self, age_us: int) -> int:
        """A time on the log's clock below which a cut for this long ago may leave out rows.

        That is a time which the log had reached by then, if this process remembers one. Times that
        it saw ahead of its wall clock were given out earlier than they say, so they count too.
        """
        after = bisect_right(self._sightings, _steady_us() - age_us, key=itemgetter(0))
        return max(self._sightings[after - 1][1] if after else 0, self._ahead_us)

    def _look(self) -> None:
        log, sightings = self._log, self._sightings
        if log.caught_up and (not sightings or log.applied_time_us > sightings[-1][1]):
            sightings.append((_steady_us(), log.applied_time_us))
        if log.applied_time_us > self._wall_us() + SLACK_US:
            self._ahead_us = log.applied_time_us


def _steady_us() -> int:
    return time.monotonic_ns() // 1000
