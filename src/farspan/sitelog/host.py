"""What every service on a node gets: settings, sockets, the site log, threads and a clock."""

import asyncio
import logging
import secrets
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar, TypeVarTuple

from farspan.config import NodeConfig
from farspan.failpoints import now_us
from farspan.sitelog.api import NodeInfo
from farspan.sitelog.log import SiteLog
from farspan.transport.http import Api
from farspan.transport.rpc import Rpc

IO_THREADS = 8

Args = TypeVarTuple("Args")
Result = TypeVar("Result")

logger = logging.getLogger(__name__)


class Host:
    """Build it inside the event loop, then the services on it, then call `start`."""

    def __init__(
        self, config: NodeConfig, rpc: Rpc, api: Api, arithmetic: str = "", speed: float = 1.0
    ) -> None:
        self.config = config
        self.rpc = rpc
        self.api = api
        info = NodeInfo(
            threads=config.threads,
            memory_bytes=config.memory_bytes,
            arithmetic=arithmetic,
            incarnation=secrets.randbits(52) + 1,
            speed=speed,
        )
        self.log = SiteLog(config, rpc, info, self.now_us)
        self._compute = ThreadPoolExecutor(config.threads, "compute")
        self._io = ThreadPoolExecutor(IO_THREADS, "io")
        self._tasks: set[asyncio.Task[Any]] = set()
        self._stopped = False

    async def start(self) -> None:
        """Load the site log from disk and start taking part. Does not wait for a leader."""
        await self.log.start()

    async def stop(self) -> None:
        """End background tasks and the log. For a planned stop, call `log.hand_over` first."""
        self._stopped = True
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(self.log.stop(), *self._tasks, return_exceptions=True)
        for pool in (self._compute, self._io):
            pool.shutdown(wait=False, cancel_futures=True)

    async def compute(self, fn: Callable[[*Args], Result], *args: *Args) -> Result:
        """Run array work on one of the node's `config.threads` threads."""
        return await asyncio.get_running_loop().run_in_executor(self._compute, fn, *args)

    async def io(self, fn: Callable[[*Args], Result], *args: *Args) -> Result:
        """Run blocking disk work, without queueing behind array work."""
        return await asyncio.get_running_loop().run_in_executor(self._io, fn, *args)

    def spawn(self, work: Coroutine[Any, Any, Result]) -> asyncio.Task[Result]:
        """Run in the background until it ends or the node stops. A failure is logged."""
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._finished)
        if self._stopped:
            task.cancel()
        return task

    def now_us(self) -> int:
        """This node's wall clock, which may be skewed against the others'."""
        return now_us()

    def _finished(self, task: asyncio.Task[Any]) -> None:
        self._tasks.discard(task)
        if not task.cancelled() and (error := task.exception()):
            logger.error("background task %s failed", task.get_coro(), exc_info=error)
