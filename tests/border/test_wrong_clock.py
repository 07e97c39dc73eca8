"""A gateway by whose clock other sites' certificates are not yet valid makes way for another."""

import asyncio
import ssl

import uvloop

from farspan import failpoints
from farspan.border.accounts import DAY_US
from tests.border.world import ECHO, world
from tests.support.site import eventually


def test_a_gateway_whose_clock_is_behind_hands_over(tmp_path, monkeypatch):
    connect = asyncio.open_connection

    async def scenario():
        async with world(tmp_path) as w:
            site = w.cluster["a"]
            gateway = site.hosts[leader := await site.leader()]
            await gateway.clock.exact()

            async def too_early(**options):
                if options.get("ssl") is gateway.rpc.identity.client_context("b"):
                    options["sock"].close()
                    error = ssl.SSLCertVerificationError("certificate is not yet valid")
                    error.verify_code = 9
                    raise error
                return await connect(**options)

            monkeypatch.setattr(asyncio, "open_connection", too_early)
            gateway.now_us = lambda: failpoints.now_us() - 2 * DAY_US
            border = await w.border("a")
            call = asyncio.create_task(border.call("b", ECHO, b""))
            await eventually(lambda: gateway.log.leader not in (None, leader))
            call.cancel()
            await asyncio.gather(call, return_exceptions=True)

    uvloop.run(scenario())
