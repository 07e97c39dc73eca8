"""The site's time, when one node's clock is wrong."""

import asyncio

import pytest

from farspan import failpoints
from farspan.border.accounts import DAY_US
from tests.support.site import Cluster, eventually


@pytest.mark.parametrize("days", [-30, 30])
def test_the_last_agreed_time_stands_in_for_a_node_that_is_down(tmp_path, days):
    async def main():
        async with Cluster(tmp_path) as cluster:
            site = cluster.site
            wrong = site.hosts[leader := await site.leader()]
            await wrong.clock.exact()
            wrong.now_us = lambda: failpoints.now_us() + days * DAY_US
            assert abs(wrong.clock.now_us() - failpoints.now_us()) < DAY_US
            await site.stop(min(set(site.nodes) - {leader}))
            await eventually(lambda: len(wrong.log.live()) == 2)
            assert (await wrong.clock.read()).width_us > DAY_US
            least_us, most_us = await wrong.clock.exact()
            assert least_us == most_us and abs(least_us - failpoints.now_us()) < DAY_US

    asyncio.run(main())
