"""A site goes on without the nodes whose disks hang, while they are few."""

import asyncio
import os
import threading

import pytest
from msgspec.structs import replace

from farspan.sitelog import disk_watch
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


@pytest.mark.parametrize("name", ["scratch", "tiles"])
def test_a_node_is_left_out_while_its_second_disk_hangs(tmp_path, monkeypatch, name):
    second, works, sync = tmp_path / "second", threading.Event(), os.fsync

    def fsync(descriptor):
        if os.readlink(f"/proc/self/fd/{descriptor}").startswith(str(second)):
            works.wait()
        sync(descriptor)

    async def main():
        async with Cluster(tmp_path) as cluster:
            site = cluster.site
            (link := site.data_dir("n0") / name).symlink_to(second)
            await site.restart("n0")
            works.clear()
            await eventually(lambda: site.hosts["n1"].log.live() == ["n1", "n2"], 30)
            assert f"hangs, under {link};" in site.hosts["n0"].log.trouble()
            works.set()
            await site.settled()
            assert not list(second.iterdir())

    second.mkdir()
    works.set()
    monkeypatch.setattr(os, "fsync", fsync)
    monkeypatch.setattr(disk_watch, "LOOK_S", 0.1)
    try:
        asyncio.run(main())
    finally:
        works.set()
