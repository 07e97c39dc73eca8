"""Work that several of an attempt's tasks need, done once."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Hashable
from typing import Any, TypeVar, cast

from farspan.errors import Unavailable

T = TypeVar("T")


class Shared:
    """Runs each piece of work once for all who ask, even if the first to ask gives up."""

    def __init__(self) -> None:
        self._tasks: dict[Hashable, asyncio.Future[Any]] = {}
        self.locks = defaultdict[Hashable, asyncio.Lock](asyncio.Lock)  # for work that takes turns
        self.closed_by: Exception | None = None

    def start(self, key: Hashable, work: Callable[[], Awaitable[T]], keep: bool = True) -> None:
        """Begin what `run` will wait for."""

        def settle(task: asyncio.Future[Any]) -> None:
            if task.cancelled() or task.exception() or not keep:
                self.forget(key)

        if not keep:
            self.forget(key)  # its callback may be yet to run
        if self.closed_by is None and key not in self._tasks:
            self._tasks[key] = asyncio.ensure_future(work())
            self._tasks[key].add_done_callback(settle)

    async def run(self, key: Hashable, work: Callable[[], Awaitable[T]], keep: bool = True) -> T:
        """With `keep`, later callers get the same result. A failure is never kept."""
        if self.closed_by is None:
            self.start(key, work, keep)
            if not (task := self._tasks[key]).done():
                await asyncio.wait([task])
            if not task.cancelled():
                return cast(T, task.result())
        raise self.closed_by or Unavailable("work that this task shares was cancelled")

    def forget(self, key: Hashable) -> None:
        """Let go of a finished result."""
        if key in self._tasks and self._tasks[key].done():
            del self._tasks[key]

    def close(self, cause: Exception) -> None:
        """Stop all unfinished work, and take no more. Whoever asks gets the first cause."""
        self.closed_by = self.closed_by or cause
        for task in self._tasks.values():
            task.cancel()
        self._tasks.clear()
