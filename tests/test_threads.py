import asyncio
import threading
import weakref

import pytest

from farspan.threads import Threads


def test_work_runs_side_by_side_and_gives_its_result_or_error():
    async def test():
        threads, meeting = Threads(3, "test"), threading.Barrier(3)
        places = await asyncio.gather(*(threads.run(meeting.wait, 60) for _ in range(6)))
        assert sorted(places) == [0, 0, 1, 1, 2, 2]
        used = await asyncio.gather(*(threads.run(threading.get_ident) for _ in range(100)))
        assert len(set(used)) <= 3
        with pytest.raises(ZeroDivisionError):
            await threads.run(divmod, 1, 0)
        with pytest.raises(RuntimeError, match="StopIteration"):
            await threads.run(next, iter(()))
        threads.close()

    asyncio.run(test())


def test_cancelling_and_closing_stop_only_the_work_that_has_not_begun():
    async def test():
        threads, gate, done = Threads(1, "test"), threading.Barrier(2), []
        first = threads.run(gate.wait, 60)
        threads.run(done.append, "cancelled").cancel()
        running = threads.run(lambda: [gate.wait(60), gate.wait(60), done.append("running")])
        queued = threads.run(done.append, "queued")
        gate.wait(60), gate.wait(60)
        threads.close()
        gate.wait(60)
        await asyncio.wait([first, running, queued])
        assert done == ["running"] and queued.cancelled() and not running.cancelled()
        with pytest.raises(RuntimeError, match="closed"):
            threads.run(int)

    asyncio.run(test())


def test_an_idle_thread_holds_neither_arguments_nor_results():
    async def test():
        threads, value, freed = Threads(1, "test"), set(), threading.Event()
        weakref.finalize(value, freed.set)
        await threads.run(lambda given: given, value)
        del value
        assert await asyncio.to_thread(freed.wait, 60)
        threads.close()

    asyncio.run(test())
