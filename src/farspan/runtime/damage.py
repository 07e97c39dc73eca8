"""What a site does when a disk has damaged a scratch file (journal/scratch-checksums.md).

Any node's values may have been made from that file. So the site log counts such findings, and each
node gives up all its scratch when the count rises. Jobs that were running then make their stored
messages again, and go on if those come out the same.

Files that are lost with their node can no longer be checked, and so count as damaged. To that end
the log also lists the nodes that have files.
"""

import asyncio
import logging
import math
import secrets
import time
from collections.abc import Callable

from msgspec import Struct, structs

from farspan.concurrency import wait_at_most
from farspan.errors import Unavailable
from farspan.runtime.scratch import Scratch
from farspan.sitelog.host import Host
from farspan.sitelog.table import Entry

_TICK_S = 1.0
_HABIT_S = 600.0  # a disk that damages files twice in this time is left out of the next attempt

logger = logging.getLogger(__name__)


class Holder(Struct, frozen=True):
    """A process that has scratch files."""

    node: str
    process: int
    number: int  # of its declaration, so that a late withdrawal cannot undo a newer one


class Declare(Struct):
    holder: Holder
    has_files: bool


class Findings(Struct):
    count: int = 0
    holders: list[Holder] = []  # of files that were written since the last finding


def _apply(findings: Findings, command: int | Declare, _: Entry) -> None:
    """An integer raises the count to itself."""
    if isinstance(command, Declare):
        others = [holder for holder in findings.holders if holder != command.holder]
        findings.holders = others + [command.holder] * command.has_files
    elif command > findings.count:
        findings.count, findings.holders = command, []


class Damage:
    """Runs on every node. `start_over` must end all attempts here, and forget all values."""

    def __init__(self, host: Host, scratch: Scratch, start_over: Callable[[], None]) -> None:
        self._host = host
        self._scratch = scratch
        self._start_over = start_over
        self._table = host.log.table("scratch", Findings, int | Declare, Findings(), _apply)
        self._holder = Holder(host.config.node, secrets.randbits(62), 0)
        self._declaring = asyncio.Lock()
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
        return Unavailable(
            f"a disk of site {self._host.config.site} has damaged a scratch file, or lost one "
            "before its check"
        )

    def holders(self) -> set[str]:
        """The nodes that have scratch files, or had some when they stopped."""
        return {holder.node for holder in self._table.state.holders}

    async def declare_files(self) -> None:
        """Call it between writing a file and reading it."""
        async with self._declaring:
            if self._holder not in self._table.state.holders:
                await self._table.propose(Declare(self._holder, True))

    async def give_up(self, nodes: set[str]) -> None:
        """Count any files of those nodes as damaged, since they cannot be checked."""
        if nodes & self.holders():
            await self._count_finding()

    async def _count_finding(self) -> None:
        era = self.era()
        await self._table.propose(era + 1)
        await self._host.log.until(lambda: self._table.state.count > era)

    def _own_holders(self) -> list[Holder]:
        return [each for each in self._table.state.holders if each.node == self._holder.node]

    def _has_lost_files(self) -> bool:
        return any(each.process != self._holder.process for each in self._own_holders())

    async def _report(self) -> None:
        if self._has_lost_files():
            await self._host.log.sync()  # the earlier process may have withdrawn
        self.era()
        if self._scratch.damaged or self._has_lost_files():
            await self._count_finding()

    async def _withdraw(self) -> None:
        """Once all files have passed their last check, the loss of this node costs no replay."""
        async with self._declaring:
            if (own := self._own_holders()) and self._scratch.is_cleared:
                self._holder = structs.replace(self._holder, number=self._holder.number + 1)
                for holder in own:
                    if holder.process == self._holder.process:
                        await self._table.propose(Declare(holder, False))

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
                await self._withdraw()
            except Unavailable:
                await asyncio.sleep(_TICK_S)
