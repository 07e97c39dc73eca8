"""A link that one stream cannot fill gets more, and they fail and are metered as one."""

import asyncio

import pytest
import uvloop

from farspan.border import rate, widening
from farspan.sim.wan import Wan
from tests.border.world import collect, names, publish, world
from tests.support.site import eventually

WAN = Wan(mbit_s=400, min_round_trip_ms=50, max_round_trip_ms=50)


@pytest.mark.parametrize("has_bbr", [True, False])
def test_bulk_is_spread_over_streams_and_survives_the_loss_of_one(tmp_path, monkeypatch, has_bbr):
    monkeypatch.setattr(widening.sockets, "has_bbr", lambda: has_bbr)
    monkeypatch.setattr(widening, "WINDOW_BYTES", 0)
    monkeypatch.setattr(rate, "WINDOW_S", 0.05)
    monkeypatch.setattr("farspan.border.streams.LOOK_S", 0.2)

    async def scenario():
        async with world(tmp_path, wan=WAN) as w:
            w.links.change([("a", "b")], window_bytes=64 * 2**10)
            a, b = await w.exchange("a"), await w.exchange("b")
            link = (await w.border("b"))._leading().links["a"]

            def trade(round_):
                which = names("a", 40, round_)
                return asyncio.gather(collect(b, which, 300_000), publish(a, which, 300_000, "b"))

            await trade(1)
            streams = link._direct().channel.streams
            await eventually(lambda: len(streams) >= (2 if has_bbr else 16))
            carried = await w.quiet()
            assert carried <= await w.metered() < 1.01 * carried

            trading = trade(2)
            await eventually(lambda: w.carried() > carried + 10**6)
            streams._writers[-1].transport.abort()
            await trading
            assert link._direct().channel.streams is not streams
            assert await w.quiet() <= await w.metered()

    uvloop.run(scenario())
