"""The day of the limit on traffic outside jobs is the site's, not the gateway's."""

import uvloop

from farspan import failpoints
from farspan.border.accounts import DAY_US
from farspan.config import Limits
from tests.border.world import ECHO, world


def test_the_gateways_clock_does_not_start_a_new_day(tmp_path):
    async def scenario():
        async with world(tmp_path, limits=Limits(max_background_bytes_per_day=10**6)) as w:
            a, site = await w.border("a"), w.cluster["a"]
            for _ in range(6):
                await a.call("b", ECHO, bytes(100_000))
            site.hosts[await site.leader()].now_us = lambda: failpoints.now_us() + DAY_US
            await a.call("b", ECHO, bytes(100_000))
            assert sum(a.sent_bytes(None).values()) > 700_000

    noon_s = 43_200 - failpoints.now_us() / 1e6 % 86_400
    failpoints.arm(failpoints.Faults(levels={"clock.offset_s": noon_s}))
    try:
        uvloop.run(scenario())
    finally:
        failpoints.reset()
