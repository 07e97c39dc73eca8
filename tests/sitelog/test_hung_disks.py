"""A site goes on without the nodes whose disks hang, while they are few."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.support.site import Cluster, eventually


@pytest.mark.parametrize(("hung", "live"), [(2, 3), (3, 5)])
def test_a_minority_of_hung_disks_is_left_out(tmp_path, hung, live):
    async def main():
        async with Cluster(tmp_path, nodes=5) as cluster:
            leader = await cluster.site.leader()
            log = cluster.site.hosts[leader].log
            nodes = [node for node in cluster.site.nodes if node != leader][:hung]
            for other in (cluster.site.hosts[node].log for node in nodes):
                other.info = replace(other.info, disk_hangs=True)
                other._replica.changed.fire()
            await eventually(lambda: all(log.node_info(node).disk_hangs for node in nodes))
            assert len(log.live()) == live

    asyncio.run(main())
