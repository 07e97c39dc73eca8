"""Jobs share the room for messages that wait for the gateway's disk, and none blocks another."""

import asyncio

from farspan.border.index import MessageIndex
from farspan.border.messages import MessageName
from farspan.border.store import BUFFER_SHARE, Store, hashed
from tests.support.site import Cluster, eventually

BUDGET_BYTES, MESSAGE_BYTES = 200 * 2**20, 2**19
NAMES = [MessageName("sum", 0, part, "a") for part in range(12)]


def test_eight_jobs_share_one_buffer_and_one_goes_on_while_seven_fill_it(tmp_path):
    async def main():
        async with Cluster(tmp_path, Store, memory_bytes=BUDGET_BYTES) as cluster:
            host, store = cluster.site.hosts["n0"], cluster.site.services["n0"]
            message, keep, stuck = await hashed(host, bytes(MESSAGE_BYTES)), store.keep, set()

            async def keep_only_the_last(job, messages):
                if job != "job7":
                    stuck.add(job)
                    await asyncio.Event().wait()
                await keep(job, messages)

            store.keep = keep_only_the_last
            *others, last = [MessageIndex(host, store, f"job{n}", print) for n in range(8)]
            runs = [host.spawn(index.run()) for index in [*others, last]]
            puts = (index.put(name, message) for index in others for name in NAMES)
            waiting = asyncio.gather(*puts, return_exceptions=True)
            await eventually(lambda: len(stuck) == 7)
            await asyncio.gather(*(last.put(name, message) for name in NAMES))
            assert await last.read_many(NAMES) == [message] * len(NAMES)

            taken = sum([await index.has(name) for index in others for name in NAMES])
            assert (taken - len(others)) * MESSAGE_BYTES <= BUFFER_SHARE * BUDGET_BYTES
            for run in runs:
                run.cancel()
            await asyncio.gather(waiting, *runs, return_exceptions=True)
            assert store.unwritten_bytes == 0

    asyncio.run(main())
