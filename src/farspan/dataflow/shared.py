"""Work that several of an attempt's tasks need, done once."""

import asyncio
from collections.abc import Awaitable, Callable, Hashable
from typing import Any, TypeVar, cast

from farspan.errors import Unavailable

T = TypeVar("T")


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
