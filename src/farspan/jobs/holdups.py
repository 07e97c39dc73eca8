"""What holds a job up at each site, so that every site can name the right one.

A site that waits for messages cannot tell whether their author is the cause, or waits too. So each
site reports its own lasting trouble to the home, whose directives carry all sites' on.
"""

import asyncio
import time
from collections.abc import Callable

from farspan.jobs.api import Finding

LASTING_S = 2.0  # shorter waits are a job's ordinary steps
LONGEST_S = 300.0
SLOWING = 1.25  # with each report, since the job's byte cap pays for them


class Holdup:
    """This site's own. `look` says what holds the job up at this moment."""

    def __init__(self, look: Callable[[], Finding | None]) -> None:
        self._look = look
        self._found: Finding | None = None
        self._since_s = 0.0

    def lasting(self) -> Finding | None:
        return self._found if _same(self._found, self._look()) else None

    def age_s(self) -> float:
        return time.monotonic() - self._since_s if self.lasting() else 0.0

    async def watch(self, on_change: Callable[[], None]) -> None:
        every_s = LASTING_S
        while True:
            before, before_s = self._look(), time.monotonic()
            await asyncio.sleep(every_s)
            now = self._look() if _same(before, self._look()) else None
            if not _same(now, self._found):
                self._found, self._since_s = now, before_s
                every_s = min(SLOWING * every_s, LONGEST_S)
                on_change()


def _same(a: Finding | None, b: Finding | None) -> bool:
    """The text of an error may differ with each try."""
    return a == b or bool(a and b and a.kind == b.kind == "error")
