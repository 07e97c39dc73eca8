"""A copy of the ledger that the disk cannot read is replaced, like a damaged one."""

import pytest
import uvloop

from farspan.border.segments import APPEND, Piece
from farspan.errors import Unavailable
from tests.border.world import build
from tests.support.sectors import bad_sectors
from tests.support.site import Cluster, eventually

LINES = b"{}\n" * 3


@pytest.fixture
def with_a_segment(tmp_path):
    def run(story):
        async def main():
            async with Cluster(tmp_path, build) as cluster:
                site = cluster.site
                for node, host in site.hosts.items():
                    await host.rpc.call(node, APPEND, Piece("s", 0, LINES))
                await story(site, [site.data_dir(n) / "audit" / "s.jsonl" for n in site.nodes])

        uvloop.run(main())

    return run


def test_a_read_that_hits_a_bad_sector_has_the_copy_replaced(with_a_segment):
    @with_a_segment
    async def story(site, paths):
        segments = site.services["n0"].segments
        with bad_sectors(paths[0]):
            assert await segments.read("s") == LINES
            await segments.repair()
            assert paths[0].read_bytes() == LINES


def test_a_node_that_starts_with_a_bad_sector_gets_the_whole_ledger(with_a_segment):
    @with_a_segment
    async def story(site, paths):
        with bad_sectors(paths[0]):
            await site.restart("n0")
            await eventually(lambda: not site.services["n0"].segments.is_copying, 20)
            assert paths[0].read_bytes() == LINES


def test_a_segment_that_no_node_can_read_is_missed_until_one_can(with_a_segment):
    @with_a_segment
    async def story(site, paths):
        segments = site.services["n0"].segments
        with bad_sectors(*paths):
            for _ in range(2):
                with pytest.raises(Unavailable, match=r"s\.jsonl of node"):
                    await segments.read("s")
            assert "s" in await segments.longest()
        assert await segments.read("s") == LINES
