"""Bounds the memory of open requests. Each reserves what it will need before it allocates it."""

import asyncio
from collections import deque

from farspan.concurrency import Wakeup
from farspan.errors import Unavailable

SMALL_BYTES = 2**20
MAX_WAITING = 64  # each holds its connection's buffers
MAX_WAIT_S = 10.0


class Pool:
    """Large requests share `capacity_bytes` in turn, and small ones may use as much again.

    One request at a time may exceed the pool. So each request within its route's limits can run
    on a node of any size, and requests that hold some memory and wait for more never deadlock.
    """

    def __init__(self, capacity_bytes: int) -> None:
        self.capacity_bytes = capacity_bytes
        self.used_bytes = 0
        self.exceeding: Reservation | None = None
        self.queue: deque[Reservation] = deque()  # of the large ones that wait
        self.changed = Wakeup()


class Reservation:
    """What one request holds of a pool, until `release`."""

    def __init__(self, pool: Pool) -> None:
        self._pool = pool
        self._counted_bytes = 0
        self.size_bytes = 0

    async def add(self, size_bytes: int) -> None:
        """Wait for more memory. `Unavailable` if the wait or the queue is too long."""
        if not self._take(size_bytes):
            await self._wait_for(size_bytes)
        self.size_bytes += size_bytes

    def release(self) -> None:
        pool = self._pool
        if self.size_bytes:
            pool.used_bytes -= self._counted_bytes
            if pool.exceeding is self:
                pool.exceeding = None
            pool.changed.fire()

    def _is_small(self, more_bytes: int) -> bool:
        return self.size_bytes + more_bytes <= SMALL_BYTES

    def _take(self, size_bytes: int) -> bool:
        pool, small = self._pool, self._is_small(size_bytes)
        if pool.exceeding is self or not size_bytes:
            return True
        if not small and pool.queue and pool.queue[0] is not self:
            return False
        if pool.used_bytes + size_bytes <= pool.capacity_bytes * (2 if small else 1):
            pool.used_bytes += size_bytes
            self._counted_bytes += size_bytes
        elif pool.exceeding is None:
            pool.exceeding = self
        else:
            return False
        return True

    async def _wait_for(self, size_bytes: int) -> None:
        pool, large = self._pool, not self._is_small(size_bytes)
        if large:
            if len(pool.queue) >= MAX_WAITING:
                raise self._busy()
            pool.queue.append(self)
        try:
            async with asyncio.timeout(MAX_WAIT_S):
                await pool.changed.until(lambda: self._take(size_bytes))
        except TimeoutError:
            raise self._busy() from None
        finally:
            if large:
                pool.queue.remove(self)
                pool.changed.fire()

    def _busy(self) -> Unavailable:
        return Unavailable(
            f"this node is busy: other requests fill the {self._pool.capacity_bytes} bytes "
            "of memory that it has for them"
        )
