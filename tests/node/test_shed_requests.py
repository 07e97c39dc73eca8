"""A node whose disk hangs sends its waiting clients to the other nodes."""

import asyncio

import pytest
from msgspec.structs import replace

from farspan.errors import Unavailable
from farspan.node.credentials import Credentials
from farspan.transport.http import json_response
from tests.support.site import Cluster, eventually


def test_requests_under_way_end_once_the_disk_hangs_but_an_operator_s_go_on(tmp_path):
    waiting, mended = [], asyncio.Event()

    async def read_disk(request):
        waiting.append(request.path)
        await mended.wait()
        return json_response("read")

    def build(host):
        for path in "/v1/part", "/v1/status":
            host.api.route("GET", path, "reader", read_disk)
        return Credentials(host)

    async def main():
        async with Cluster(tmp_path, build) as cluster:
            site = cluster.site
            node = min(set(site.nodes) - {await site.leader()})
            log, connection = site.hosts[node].log, site.connect("reader")
            options = {"address": log.members()[node].address, "retry_s": 0, "timeout_s": 60}
            part, status = (
                asyncio.create_task(asyncio.to_thread(connection.call, "GET", path, **options))
                for path in ("/v1/part", "/v1/status")
            )
            await eventually(lambda: len(waiting) == 2)
            log.info = replace(log.info, disk_hangs=True)
            log._replica.changed.fire()
            with pytest.raises(Unavailable, match="has a disk that hangs"):
                await part
            mended.set()
            assert await status == "read"
            connection.close()

    asyncio.run(main())
