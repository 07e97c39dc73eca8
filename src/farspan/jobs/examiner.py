"""Each node tries its disk and its links to the site's other nodes, and watches itself."""

import asyncio
import time

from farspan.disk import missing_second_disk, usual_write_s, write_atomically
from farspan.errors import FarspanError, Unavailable
from farspan.jobs.checkup import Checkup
from farspan.rows.storage.reserve import Reserves
from farspan.sitelog.host import Host
from farspan.transport.api import Method

TRY_S = 1.2  # for a write, and for another node's answer
NODE_TIMEOUT_S = 1.8
WATCH_S = 0.25
TICK_S = 0.005
IDLE_SHARE = 0.05
PROBE_BYTES = 2**16
SPOT_CHECK_LINKS = 8

CHECKUP: Method[None, Checkup] = Method("node.checkup", None, Checkup)
SPOT_CHECK: Method[None, Checkup] = Method("node.spot_check", None, Checkup)
"""A checkup that tries only a few links: those that failed last time, and the next in turn."""


class Examiner:
    """Answers `check_nodes` on one node."""

    def __init__(self, host: Host, reserves: Reserves) -> None:
        self._host = host
        self._reserves = reserves
        self._write: asyncio.Task[str | None] | None = None
        self._write_began_s = 0.0
        self._unreached: list[str] = []  # at the last spot check
        self._tried = host.config.node  # the last in turn
        host.rpc.serve(CHECKUP, lambda _: self._check(self._others()))
        host.rpc.serve(SPOT_CHECK, self._spot_check)

    def _others(self) -> list[str]:
        return [node for node in self._host.log.live() if node != self._host.config.node]

    async def _spot_check(self, _request: None) -> Checkup:
        others = self._others()
        due = sorted(others, key=lambda node: node <= self._tried)[:SPOT_CHECK_LINKS]
        self._tried = due[-1] if due else self._tried
        checkup = await self._check([n for n in others if n in due or n in self._unreached])
        self._unreached = checkup.unreached
        return checkup

    async def _check(self, others: list[str]) -> Checkup:
        host, before_s = self._host, _threads_cpu_s()
        pings = asyncio.gather(*(host.rpc.reaches(node, TRY_S) for node in others))
        tries = asyncio.gather(self._try_disk(), pings)
        share = await _running_share()
        idle = _threads_cpu_s() - before_s < IDLE_SHARE * WATCH_S
        (write_error, write_wait_s), reached = await tries
        folder = host.config.data_dir  # one whose disk hangs would not answer
        missing_disk = None if write_wait_s else await host.io(missing_second_disk, folder)
        return Checkup(
            write_error=write_error,
            write_wait_s=write_wait_s,
            unreached=[node for node, answers in zip(others, reached, strict=True) if not answers],
            log=host.log.trouble(),
            running_share=share,
            idle=idle,
            write_s=usual_write_s(host.config.data_dir),
            missing_disk=missing_disk,
        )

    async def _try_disk(self) -> tuple[str | None, float]:
        """One write at a time, so that a disk that hangs takes only one thread."""
        if self._write is None or self._write.done():
            self._write, self._write_began_s = self._host.spawn(self._try_write()), time.monotonic()
        write = self._write
        await asyncio.wait([write], timeout=max(0, self._write_began_s + TRY_S - time.monotonic()))
        if write.done():
            return write.result(), 0.0
        return None, time.monotonic() - self._write_began_s

    async def _try_write(self) -> str | None:
        path = self._host.config.data_dir / "probe"
        try:
            await self._host.io(write_atomically, path, bytes(PROBE_BYTES))
        except Unavailable as error:
            return str(error)
        if await self._host.io(self._reserves.is_full):
            return "has a full disk, and has given up its reserve"
        return None


async def check_nodes(host: Host, method: Method[None, Checkup] = CHECKUP) -> dict[str, Checkup]:
    """Of the members that answer this node."""

    async def check(node: str) -> Checkup | None:
        try:
            return await host.rpc.call(node, method, None, NODE_TIMEOUT_S)
        except FarspanError:
            return None

    nodes = list(host.log.members())
    found = zip(nodes, await asyncio.gather(*map(check, nodes)), strict=True)
    return {node: checkup for node, checkup in found if checkup}


def _threads_cpu_s() -> float:
    """The CPU time of all threads but the caller's."""
    return time.process_time() - time.thread_time()


async def _running_share() -> float:
    started_s, ticks = time.monotonic(), 0
    while (watched_s := time.monotonic() - started_s) < WATCH_S:
        await asyncio.sleep(TICK_S)
        ticks += 1
    return ticks * TICK_S / watched_s
