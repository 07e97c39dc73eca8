"""The ledger goes by the site's time."""

import uvloop

from farspan import failpoints
from farspan.border.accounts import DAY_US
from tests.border.test_audit import lines
from tests.border.world import ECHO, world


def test_the_gateway_s_own_clock_does_not_date_the_lines(tmp_path):
    async def scenario():
        async with world(tmp_path) as w:
            site, since_us = w.cluster["a"], failpoints.now_us() - DAY_US // 24
            gateway = site.hosts[await site.leader()]
            await gateway.clock.exact()
            gateway.now_us = lambda: failpoints.now_us() - DAY_US
            await (await w.border("a")).call("b", ECHO, b"today")
            await w.quiet()
            assert "call:test.echo" in {line.kind for line in await lines(site, since_us=since_us)}

    uvloop.run(scenario())
