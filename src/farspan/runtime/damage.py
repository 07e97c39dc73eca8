"""What a site does when a disk has damaged a scratch file (journal/scratch-checksums.md).

Any node's values may have been made from that file. So the site log counts such findings, and each
node gives up all its scratch when the count rises. Jobs that were running then make their stored
messages again, and go on if those come out the same.
"""

import asyncio
import logging
import math
import time
from collections.abc import Callable

from msgspec import Struct

from farspan.concurrency import wait_at_most
from farspan.errors import Unavailable
from farspan.runtime.scratch import Scratch
from farspan.sitelog.host import Host
from farspan.sitelog.table import Entry

_TICK_S = 1.0
_HABIT_S = 600.0  # a disk that damages files twice in this time is left out of the next attempt

logger = logging.getLogger(__name__)


class Findings(Struct):
    count: int = 0


def _raise_to(findings: Findings, count: int, _: Entry) -> None:
    findings.count = max(findings.count, count)


class Damage:
    """Runs on every node. `start_over` must end all attempts here, and forget all values."""

    def __init__(self, host: Host, scratch: Scratch, start_over: Callable[[], None]) -> None:
        self._host = host
        self._scratch = scratch
        self._start_over = start_over
        self._table = host.log.table("scratch", Findings, int, Findings(), _raise_to)
        self._era = 0
        self._last_s = -math.inf
        host.keep_running("runtime.damage", self._watch)

    def era(self) -> int:
        """The count of findings. Once this returns, the node has no scratch from before them."""
        if self._era != self._table.state.count:
            self._era = self._table.state.count
            if self._scratch.damaged:
                self._note_own()
            self._scratch.start_over()
            self._start_over()
        return self._era

    async def check(self, era: int) -> None:
        """Log what this node has found. Raises if an attempt of that era may rest on damage."""
        await self._report()
        if self.era() != era:
            raise self.error()

    def error(self) -> Unavailable:
        return Unavailable(f"a disk of site {self._host.config.site} has damaged a scratch file")

    async def _report(self) -> None:
        era = self.era()
        if self._scratch.damaged:
            await self._table.propose(era + 1)
            await self._host.log.until(lambda: self._table.state.count > era)

    def _note_own(self) -> None:
        folder = self._host.config.data_dir
        logger.error("the disk of %s has damaged a scratch file; check or replace it", folder)
        if time.monotonic() < self._last_s + _HABIT_S:
            self._scratch.rest("its disk keeps damaging scratch files")
        self._last_s = time.monotonic()

    async def _watch(self) -> None:
        """Files are also checked on other threads, whenever one is used again or closed."""
        while True:
            news = self._host.log.until(lambda: self._era != self._table.state.count)
            await wait_at_most(news, _TICK_S)
            try:
                await self._report()
            except Unavailable:
                await asyncio.sleep(_TICK_S)
