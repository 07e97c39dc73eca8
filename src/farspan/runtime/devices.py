"""Compares this node's disk and network with those of its peers, by moving one block on each."""

import asyncio
import os
import tempfile
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from statistics import median_high

from farspan.concurrency import both
from farspan.disk import reserve_of, writing_to
from farspan.errors import Unavailable
from farspan.failpoints import failpoint
from farspan.sitelog.api import Device
from farspan.sitelog.host import Host
from farspan.transport.api import Method

_BLOCK_BYTES = 2**20
_QUICK_S = 0.1  # a device that takes less holds no job up, however fast the others are
_TIMEOUT_S = 5.0

ECHO: Method[bytes, bytes] = Method("runtime.echo", bytes, bytes)
TRIALS: dict[Device, Method[None, float]] = {
    "disk": Method("runtime.try_disk", None, float),
    "network": Method("runtime.try_network", None, float),
}
"""Each answers with its seconds."""


class Devices:
    def __init__(
        self,
        host: Host,
        some_peers: Callable[[], Sequence[str]],
        ask_peers: Callable[[Method[None, float]], Awaitable[list[float]]],
    ) -> None:
        self._host, self._some_peers, self._ask_peers = host, some_peers, ask_peers
        self._writing: asyncio.Task[float] | None = None
        host.rpc.serve(ECHO, lambda block: asyncio.sleep(0, block))
        for device, method in TRIALS.items():
            host.rpc.serve(method, partial(self._trial_s, device))

    async def pace(self, device: Device) -> float | None:
        """As a share of the peers', or None if the trial shows nothing.

        A device that fails is not slow. Nor is one that may only have waited for this node's work.
        """
        try:
            if await self._trial_s(device) < _QUICK_S:
                return 1.0
            cpu_s = time.process_time()
            own_s, peers_s = await both(self._trial_s(device), self._ask_peers(TRIALS[device]))
        except Unavailable:
            return None
        if own_s < _QUICK_S:
            return 1.0
        idle = time.process_time() - cpu_s < own_s / 4
        return median_high(peers_s) / own_s if peers_s and idle else None

    async def _trial_s(self, device: Device, _request: None = None) -> float:
        return await (self._write_s() if device == "disk" else self._echo_s())

    async def _write_s(self) -> float:
        """One write at a time, so that a disk that hangs takes only one thread."""
        if self._writing is None or self._writing.done():
            self._writing = asyncio.create_task(self._host.io(self._write))
        done, _ = await asyncio.wait([self._writing], timeout=_TIMEOUT_S)
        if not done:
            raise Unavailable(f"node {self._host.config.node} has a disk that does not answer")
        return done.pop().result()

    def _write(self) -> float:
        """The file has no name, so that no crash leaves it behind."""
        folder, block = self._host.config.data_dir, os.urandom(_BLOCK_BYTES)
        with writing_to(folder / "trial"), tempfile.TemporaryFile(buffering=0, dir=folder) as file:
            reserve_of(folder).spare()
            start_s = time.perf_counter()
            failpoint("disk.before_write")
            file.write(block)
            os.fdatasync(file)
            return time.perf_counter() - start_s

    async def _echo_s(self) -> float:
        """The best of some peers, since the other end may be the slow one."""
        times_s: list[float] = []
        for node in self._some_peers():
            with suppress(Unavailable):
                start_s = time.perf_counter()
                await self._host.rpc.call(node, ECHO, bytes(_BLOCK_BYTES), _TIMEOUT_S)
                times_s.append(time.perf_counter() - start_s)
                if times_s[-1] < _QUICK_S:
                    break
        if not times_s:
            raise Unavailable(f"node {self._host.config.node} reaches no other node")
        return min(times_s)
