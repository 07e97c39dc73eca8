"""Threads that work for an event loop.

A job hands over tens of thousands of small pieces of work. `run_in_executor` makes two futures and
takes several locks for each, which costs twice as much. See journal/event-loop.md.
"""

import asyncio
import threading
from collections.abc import Callable
from contextlib import suppress
from queue import SimpleQueue
from typing import Any, TypeVar, TypeVarTuple

Args = TypeVarTuple("Args")
T = TypeVar("T")

_Work = tuple[asyncio.Future[Any], Callable[..., Any], tuple[Any, ...]]


class Threads:
    """Up to `count` threads, started on demand. Call it from one event loop only."""

    def __init__(self, count: int, name: str) -> None:
        self._count = count
        self._name = name
        self._queue = SimpleQueue[_Work | None]()  # None ends a thread
        self._started = 0
        self._unfinished = 0
        self._closed = False

    def run(self, fn: Callable[[*Args], T], *args: *Args) -> asyncio.Future[T]:
        """The result of `fn(*args)`. If that is cancelled before its turn, `fn` is not called."""
        if self._closed:
            raise RuntimeError(f"the {self._name} threads have been closed")
        if self._started <= self._unfinished and self._started < self._count:
            name = f"{self._name}_{self._started}"
            threading.Thread(target=self._serve, name=name, daemon=True).start()
            self._started += 1
        self._unfinished += 1
        future: asyncio.Future[T] = asyncio.get_running_loop().create_future()
        self._queue.put((future, fn, args))
        return future

    def close(self) -> None:
        """Cancel the work that has not begun. Each thread ends after what it is doing."""
        self._closed = True
        for _ in range(self._started):
            self._queue.put(None)

    def _serve(self) -> None:
        while work := self._queue.get():
            self._do(*work)
            del work  # or its arrays would stay in memory while this thread waits

    def _do(self, future: asyncio.Future[T], fn: Callable[..., T], args: tuple[Any, ...]) -> None:
        outcome: tuple[Callable[[Any], object], object] = future.cancel, None
        if not self._closed and not future.cancelled():
            try:
                outcome = future.set_result, fn(*args)
            except StopIteration:  # which a future does not accept
                outcome = future.set_exception, RuntimeError(f"{fn} raised StopIteration")
            except BaseException as error:
                outcome = future.set_exception, error
        with suppress(RuntimeError):  # the loop has been closed
            future.get_loop().call_soon_threadsafe(self._finish, future, *outcome)
        del future, outcome  # an error's traceback holds this frame

    def _finish(self, future: asyncio.Future[T], end: Callable[[Any], object], value: Any) -> None:
        self._unfinished -= 1
        if not future.cancelled():
            end(value)
