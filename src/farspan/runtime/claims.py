"""The memory that a node's tasks on whole shards hold."""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

from farspan.concurrency import Wakeup


class Claims:
    """Tasks of one kind wait in one `queue`, and start in order.

    One task of each kind may always run. So a task can wait for those of another kind, and one
    that is larger than the memory still gets its turn.
    """

    def __init__(self) -> None:
        self.size_bytes = 0  # of the running tasks
        self._running = Counter[asyncio.Lock]()
        self._ended = Wakeup()

    @asynccontextmanager
    async def holding(
        self, queue: asyncio.Lock, size_bytes: int, most_bytes: Callable[[], int]
    ) -> AsyncIterator[None]:
        """Wait until a task fits, with all others, into `most_bytes()`."""
        async with queue:
            await self._ended.until(
                lambda: not self._running[queue] or self.size_bytes + size_bytes <= most_bytes()
            )
        self.size_bytes += size_bytes
        self._running += Counter([queue])
        try:
            yield
        finally:
            self.size_bytes -= size_bytes
            self._running -= Counter([queue])
            self._ended.fire()
