"""What every service on a node gets: settings, sockets, the site log, threads and a clock."""

import asyncio
import secrets
import time
from collections.abc import Callable, Coroutine
from contextvars import ContextVar
from typing import Any, TypeVar, TypeVarTuple

from farspan import steady
from farspan.concurrency import Tasks, first_of
from farspan.config import NodeConfig
from farspan.errors import Unavailable
from farspan.failpoints import level, now_us
from farspan.sitelog.api import Hardware, NodeInfo
from farspan.sitelog.clock import SiteClock
from farspan.sitelog.log import SiteLog
from farspan.supervisor import Loop, Supervisor
from farspan.threads import Threads
from farspan.transport.api import Answer, Method, Request
from farspan.transport.http import Api
from farspan.transport.rpc import Rpc

IO_THREADS = 8
LONG_CALL_TIMEOUT_S = 60.0

Args = TypeVarTuple("Args")
Result = TypeVar("Result")


class Effort:
    """The time that array work has taken, and for how much of it the threads had a core."""

    def __init__(self) -> None:
        self.wall_s = self.cpu_s = 0.0

    def clear(self) -> None:
        self.wall_s = self.cpu_s = 0.0


own_effort = ContextVar[Effort]("own_effort")
"""If a task sets it, that also counts the array work of all that the task calls."""


def _timed(fn: Callable[[*Args], Result], *args: *Args) -> tuple[Result, float, float]:
    wall_s, cpu_s = time.perf_counter(), time.thread_time()
    result = fn(*args)
    return result, time.thread_time() - cpu_s, time.perf_counter() - wall_s


class Host:
    """Build it inside the event loop, then the services on it, then call `start`."""

    def __init__(
        self,
        config: NodeConfig,
        rpc: Rpc,
        api: Api,
        arithmetic: str = "",
        speed: float = 1.0,
        hardware: Hardware | None = None,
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
            hardware=hardware,
            copies=config.copies,
        )
        self.supervisor = Supervisor()
        self.log = SiteLog(config, rpc, info, self.now_us, self.supervisor)
        self.clock = SiteClock(config.node, rpc, self.log.live, lambda: self.now_us(), self.steady)
        api.clock_is_astray = self.clock.is_astray
        self._compute = Threads(config.threads, "compute")
        self._intake = Threads(config.threads, "intake")
        self._io = Threads(IO_THREADS, "io")
        self._tasks = Tasks()
        self.effort = Effort()
        self.from_copy = False
        """Whether the data folder was copied since it was last used, so any file may be torn."""

    async def start(self) -> None:
        """Load the site log from disk and start taking part. Does not wait for a leader."""
        await self.log.start()
        self.keep_running("clock", lambda: self.clock.keep_current(self._note_clock))

    def _note_clock(self, astray: bool) -> None:
        identity = self.rpc.identity
        identity.met_untimely &= astray
        self.log.note_clock(astray and identity.has_untimely())

    async def stop(self) -> None:
        """End background tasks and the log. For a planned stop, call `log.hand_over` first."""
        self._tasks.cancel()
        await asyncio.gather(self.log.stop(), self._tasks.ended(), return_exceptions=True)
        for pool in (self._compute, self._intake, self._io):
            pool.close()

    async def compute(self, fn: Callable[[*Args], Result], *args: *Args) -> Result:
        """Run array work on one of the node's `config.threads` threads."""
        return (await self.timed(fn, *args))[0]

    async def timed(
        self, fn: Callable[[*Args], Result], *args: *Args
    ) -> tuple[Result, float, float]:
        """`compute`, with the CPU seconds and the wall seconds that the work took."""
        result, cpu_s, wall_s = await self._compute.run(lambda: _timed(fn, *args))
        for effort in filter(None, (self.effort, own_effort.get(None))):
            effort.cpu_s += cpu_s
            effort.wall_s += wall_s
        return result, cpu_s, wall_s

    async def take_in(self, fn: Callable[[*Args], Result], *args: *Args) -> Result:
        """Run array work on a client's rows. One of a job's tasks can take a minute."""
        return await self._intake.run(fn, *args)

    async def io(self, fn: Callable[[*Args], Result], *args: *Args) -> Result:
        """Run blocking disk work, without queueing behind array work."""
        return await self._io.run(fn, *args)

    def spawn(self, work: Coroutine[Any, Any, Result]) -> asyncio.Task[Result]:
        """Run one piece of work in the background. A failure is only logged."""
        return self._tasks.start(work)

    def keep_running(self, name: str, loop: Loop) -> None:
        """Run a permanent loop under the supervisor, until the node stops."""
        self._tasks.start(self.supervisor.run(name, loop))

    async def call_while_up(
        self,
        node: str,
        method: Method[Request, Answer],
        request: Request,
        timeout_s: float = LONG_CALL_TIMEOUT_S,
        grace_s: float = 0.0,
    ) -> Answer:
        """A call that may be slow, but is given up once the site sees the node go down.

        A call to this node itself is never given up.
        """
        if node == self.config.node:
            return await self.rpc.call(node, method, request, None)
        return await first_of(
            self.rpc.call(node, method, request, timeout_s), self.fail_when_down(node, grace_s)
        )

    async def fail_when_down(self, node: str, grace_s: float = 0.0) -> None:
        """Raise `Unavailable`, `grace_s` after the node stops being live or restarts."""
        await self.log.until_down(node)
        await asyncio.sleep(grace_s)
        raise Unavailable(f"node {node} is down")

    def now_us(self) -> int:
        """This node's wall clock, which may be wrong. What matters goes by `clock`."""
        return now_us()

    def steady(self) -> steady.Instant:
        """This node's steady clock."""
        return steady.now(self.config.node).before(-round(level("clock.passed_s") * 1e6))
