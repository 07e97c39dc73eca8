"""Jobs share a node's memory budget, except for the messages that wait for the gateway's disk."""

import asyncio

import pytest

from farspan.border.index import MessageIndex
from farspan.border.messages import MessageName
from farspan.border.store import Message, Store
from tests.support.site import Cluster

BUDGET_BYTES, MESSAGE_BYTES = 200 * 2**20, 2**20


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each job has its own 32 MiB")
def test_the_unwritten_messages_of_eight_jobs_fit_the_budget(tmp_path):
    async def main():
        async with Cluster(tmp_path, Store, memory_bytes=BUDGET_BYTES) as cluster:
            host, store = cluster.site.hosts["n0"], cluster.site.services["n0"]
            message, puts = Message(bytes(MESSAGE_BYTES), bytes(32)), []
            for job in range(8):
                index = MessageIndex(host, store, f"job{job}", lambda _: None)
                index._loaded.set()  # and nothing writes, as on a slow disk
                names = (MessageName("sum", 0, part, "a") for part in range(40))
                puts += [asyncio.create_task(index.put(name, message)) for name in names]
            await asyncio.sleep(0)
            taken = sum(put.done() and put.result() is None for put in puts)
            for put in puts:
                put.cancel()
        assert taken * MESSAGE_BYTES < BUDGET_BYTES

    asyncio.run(main())
