"""A node that is behind, or of an earlier release, ends with the others' state."""

import asyncio
from contextlib import suppress

from msgspec.structs import replace

from farspan.errors import Unavailable
from farspan.sitelog import messages, network
from farspan.sitelog.journal import Journal
from farspan.sitelog.machine import COMPACT_RECORDS
from farspan.transport import attempts
from farspan.transport.bulk import Bulk
from tests.sitelog.test_site import Claims, keys_everywhere
from tests.support.site import Cluster, eventually


def test_a_checkpoint_may_take_longer_than_any_other_call(tmp_path, monkeypatch):
    collect, keys = Bulk.collect, range(COMPACT_RECORDS + 100)

    async def slowly(bulk, parcel):
        await asyncio.sleep(network.CALL_TIMEOUT_S + 0.5)
        return await collect(bulk, parcel)

    async def main():
        async with Cluster(tmp_path, Claims) as cluster:
            site = cluster.site
            await site.services["n0"].put(-1, "x" * 2**18)
            await asyncio.gather(*map(site.services["n0"].put, keys))
            monkeypatch.setattr(Bulk, "collect", slowly)
            monkeypatch.setattr(messages, "SLOW_BYTES_PER_S", 1e4, raising=False)
            node = min(set(site.nodes) - {await site.leader()})
            restart = asyncio.create_task(site.restart(node, wipe=True))
            old = site.services[node]
            await eventually(lambda: site.services.get(node, old) is not old, 60)
            await eventually(lambda: len(site.services[node].table.state) > len(keys), 60)
            await restart

    asyncio.run(main())


def test_a_follower_that_drops_new_fields_skips_the_attempts_that_the_others_skip(
    tmp_path, monkeypatch
):
    async def main():
        async with Cluster(tmp_path, Claims) as cluster:
            site, append = cluster.site, Journal.append
            node = min(set(site.nodes) - {await site.leader()})
            earlier = site.hosts[node].log._replica.core.journal

            def as_in_0_2(journal, record):
                append(journal, replace(record, attempt=b"") if journal is earlier else record)

            monkeypatch.setattr(Journal, "append", as_in_0_2)
            for number in 1, 0:
                with attempts.serving(f"request {number}"), suppress(Unavailable):
                    await site.services[await site.leader()].put(number)
            assert await keys_everywhere(site) == {1}

    asyncio.run(main())
