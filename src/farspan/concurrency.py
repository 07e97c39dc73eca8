"""Ways of running asynchronous work side by side, and of waiting for it."""

import asyncio
import contextlib
import logging
import math
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterable
from time import monotonic, thread_time
from typing import Any, TypeVar, cast

from farspan.errors import FarspanError

T = TypeVar("T")
U = TypeVar("U")

_TURN_S, _PAUSE_S = 0.01, 0.001  # a request takes many turns of the loop, so one would starve it
_LONG_LOOK_S, _RESTS_A_LOOK, _LONGEST_REST_S = 0.0003, 100, 1.0

logger = logging.getLogger(__name__)


async def together(work: Iterable[Awaitable[T]]) -> list[T]:
    """All results, in order. The first failure cancels the rest and is raised as itself."""
    tasks = [asyncio.ensure_future(item) for item in work]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


async def together_within(
    slots: asyncio.Semaphore, work: Callable[[U], Awaitable[T]], units: Iterable[U]
) -> list[T]:
    """`together`, with each unit's work in one of the slots."""

    async def one(unit: U) -> T:
        async with slots:
            return await work(unit)

    return await together(map(one, units))


async def in_turns(things: Iterable[T]) -> AsyncIterator[T]:
    """For a long loop on the event loop: lets all else run now and then, so state may change."""
    due_s = monotonic() + _TURN_S
    for each in things:
        if monotonic() > due_s:
            await asyncio.sleep(_PAUSE_S)
            due_s = monotonic() + _TURN_S
        yield each


async def both(first: Awaitable[T], second: Awaitable[U]) -> tuple[T, U]:
    """`together`, for two results of different types."""
    work: list[Awaitable[Any]] = [first, second]
    return cast(tuple[T, U], tuple(await together(work)))


async def first_of(work: Awaitable[T], watchdog: Awaitable[None]) -> T:
    """The result of `work`, unless the watchdog, which never returns, fails before it."""
    tasks: list[asyncio.Future[Any]] = [
        asyncio.ensure_future(work),
        asyncio.ensure_future(watchdog),
    ]
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return cast(T, (tasks[0] if tasks[0].done() else tasks[1]).result())
    finally:
        for task in tasks:
            task.cancel()
            task.add_done_callback(lambda done: done.cancelled() or done.exception())  # seen


async def race(*contenders: Awaitable[object]) -> None:
    """Wait until one returns or raises. Unlike `first_of`, then wait until the others are over."""
    tasks = [asyncio.ensure_future(contender) for contender in contenders]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    for task in done:
        task.result()


async def shielded(work: Awaitable[T]) -> T:
    """It goes on if the caller leaves. A refusal is then dropped, since a retry meets it again."""

    def note_failure(done: asyncio.Future[T]) -> None:
        if not done.cancelled() and not isinstance(error := done.exception(), FarspanError | None):
            logger.error("work that outlived its caller failed", exc_info=error)

    task = asyncio.ensure_future(work)
    try:
        return await asyncio.shield(task)
    except asyncio.CancelledError:
        task.add_done_callback(note_failure)
        raise


async def wait_at_most(work: Awaitable[object], timeout_s: float | None) -> None:
    """Wait for `work`, or cancel it at the timeout, which is no error."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            await work


class Backoff:
    """Spaces out tries that cost something: each makes the pause after it half as long again."""

    def __init__(self, first_s: float, longest_s: float = 300.0) -> None:
        self._pause_s = first_s
        self._longest_s = longest_s
        self._due_at = -math.inf

    def note_try(self) -> None:
        self._due_at = monotonic() + self._pause_s
        self._pause_s = min(1.5 * self._pause_s, self._longest_s)

    @property
    def due(self) -> bool:
        return monotonic() >= self._due_at

    async def wait(self, at_least_s: float) -> None:
        await asyncio.sleep(max(at_least_s, self._due_at - monotonic()))


class Wakeup:
    """A signal that wakes every task waiting on it, again and again."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def fire(self) -> None:
        self._event.set()
        self._event.clear()

    async def wait(self, timeout_s: float | None = None) -> None:
        """Return at the next `fire`, or after the timeout."""
        await wait_at_most(self._event.wait(), timeout_s)

    async def until(self, condition: Callable[[], object]) -> None:
        """A condition that takes long, as one on a thousand datasets, is looked at less often."""
        loop, last_s = asyncio.get_running_loop(), 0.0
        while True:
            began_s = thread_time()
            if condition():
                return
            took_s = thread_time() - began_s
            usual_s, last_s = min(took_s, last_s), took_s  # one alone may have had a collection
            due_s = loop.time() + min(_RESTS_A_LOOK * usual_s, _LONGEST_REST_S)
            await self._event.wait()
            if usual_s > _LONG_LOOK_S:
                await asyncio.sleep(due_s - loop.time())


class Tasks:
    """Background tasks that end with their owner.

    Unlike a task group, it has no block to stay in. A failure is logged, and `on_failure` is
    called, in which an owner that depends on its tasks closes itself.
    """

    def __init__(self, on_failure: Callable[[], None] = lambda: None) -> None:
        self._on_failure = on_failure
        self._running: set[asyncio.Task[Any]] = set()
        self._cancelled = False

    def start(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = asyncio.create_task(work)
        self._running.add(task)
        task.add_done_callback(self._finished)
        if self._cancelled:
            task.cancel()
        return task

    def cancel(self) -> None:
        """Cancel those that run, and any that start later."""
        self._cancelled = True
        for task in self._running:
            task.cancel()

    async def ended(self) -> None:
        """Wait for those that run now."""
        await asyncio.gather(*self._running, return_exceptions=True)

    def _finished(self, task: asyncio.Task[Any]) -> None:
        self._running.discard(task)
        if not task.cancelled() and (error := task.exception()):
            logger.error("background task %s failed", task.get_coro(), exc_info=error)
            self._on_failure()
