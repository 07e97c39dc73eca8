"""Ways of sharing asynchronous work."""

import asyncio
from collections.abc import Awaitable, Callable, Hashable, Iterable
from typing import Any, TypeVar, cast

from farspan.errors import Unavailable

T = TypeVar("T")
U = TypeVar("U")


async def together(work: Iterable[Awaitable[T]]) -> list[T]:
    """All results, in order. The first failure cancels the rest and is raised as itself."""
    tasks = [asyncio.ensure_future(item) for item in work]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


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


class Shared:
    """Runs each piece of work once for all who ask, even if the first to ask gives up."""

    def __init__(self) -> None:
        self._tasks: dict[Hashable, asyncio.Future[Any]] = {}
        self.closed = False

    async def run(self, key: Hashable, work: Callable[[], Awaitable[T]], keep: bool = True) -> T:
        """With `keep`, later callers get the same result. A failure is never kept."""

        def settle(task: asyncio.Future[Any]) -> None:
            if task.cancelled() or task.exception() or not keep:
                self.forget(key)

        if not self.closed:
            if key not in self._tasks:
                self._tasks[key] = asyncio.ensure_future(work())
                self._tasks[key].add_done_callback(settle)
            if not (task := self._tasks[key]).done():
                await asyncio.wait([task])
            if not task.cancelled():
                return cast(T, task.result())
        raise Unavailable("the attempt that this task belongs to has ended")

    def forget(self, key: Hashable) -> None:
        """Let go of a finished result."""
        if key in self._tasks and self._tasks[key].done():
            del self._tasks[key]

    def close(self) -> None:
        """Stop all unfinished work, and take no more."""
        self.closed = True
        for task in self._tasks.values():
            task.cancel()
        self._tasks.clear()
