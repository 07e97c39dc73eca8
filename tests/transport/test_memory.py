import asyncio
import random

import pytest

from farspan.errors import Unavailable
from farspan.transport import memory
from farspan.transport.memory import SMALL_BYTES, Pool, Reservation

CAPACITY = 8 * SMALL_BYTES


def test_requests_that_grow_stay_within_the_pool_and_all_finish():
    rng, pool, open_ones = random.Random(0), Pool(CAPACITY), set()

    async def request():
        open_ones.add(reservation := Reservation(pool))
        try:
            for _ in range(3):
                await reservation.add(int(2 ** rng.uniform(10, 24)))
                assert sum(e.size_bytes for e in open_ones - {pool.exceeding}) <= 2 * CAPACITY
                await asyncio.sleep(0)
        finally:
            open_ones.remove(reservation)
            reservation.release()

    async def main():
        tasks = [asyncio.create_task(request()) for _ in range(memory.MAX_WAITING)]
        await asyncio.sleep(0)
        for task in tasks[::5]:
            task.cancel()
        await asyncio.gather(*(task for task in tasks if task not in tasks[::5]))

    asyncio.run(main())
    assert (pool.used_bytes, pool.exceeding, len(pool.queue)) == (0, None, 0)


def test_small_requests_pass_a_full_queue_and_large_ones_are_refused_at_once(monkeypatch):
    monkeypatch.setattr(memory, "MAX_WAITING", 1)

    async def main():
        pool = Pool(CAPACITY)
        first, second, third = (Reservation(pool) for _ in range(3))
        await first.add(CAPACITY)
        await second.add(10 * CAPACITY)
        waiting = asyncio.create_task(third.add(CAPACITY))
        await asyncio.sleep(0)
        await Reservation(pool).add(SMALL_BYTES)
        with pytest.raises(Unavailable, match="busy"):
            await asyncio.wait_for(Reservation(pool).add(2 * SMALL_BYTES), memory.MAX_WAIT_S / 2)
        assert not waiting.done()
        second.release()
        await waiting

    asyncio.run(main())
