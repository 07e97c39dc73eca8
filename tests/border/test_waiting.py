"""What waiting for another site costs, and the limit on traffic outside jobs."""

import asyncio
import itertools
from types import SimpleNamespace

import pytest
import uvloop

from farspan import failpoints
from farspan.border import dial, link, relay_dial
from farspan.border.api import Purpose
from farspan.border.frames import BODY_BYTES, BULK, Assembler
from farspan.border.handshake import HANDSHAKE_BYTES
from farspan.border.requester import Begun
from farspan.config import Limits
from farspan.errors import Unavailable
from farspan.failpoints import Faults
from tests.border.world import ECHO, collect, names, publish, world
from tests.support.site import eventually


@pytest.fixture
def hurried(monkeypatch):
    """A second of waiting then holds as many tries as minutes would."""
    monkeypatch.setattr(link, "TICK_S", 0.005)
    monkeypatch.setattr(link, "PING_AFTER_S", 0.005)
    for name in ("STAGGER_S", "MAX_PAUSE_S", "FIRST_WAIT_S"):
        monkeypatch.setattr(dial, name, 0.02)


@pytest.mark.parametrize("outage", ["leaderless", "cut", "slow to offer"])
def test_waiting_costs_a_handshake_for_each_node_and_ends_with_the_outage(
    tmp_path, hurried, outage
):
    async def scenario():
        async with world(tmp_path) as w:
            site, which = w.cluster["b"], names("b", 1)
            leader = await site.leader()
            down = [leader, next(node for node in site.nodes if node != leader)]
            if outage == "leaderless":
                await asyncio.gather(*map(site.stop, down))
            elif outage == "cut":
                w.links.change([("a", "b"), ("b", "a")], cut=True)
            a = await w.exchange("a")
            collecting = asyncio.create_task(collect(a, which, 10))
            await asyncio.sleep(3)
            assert w.carried() <= 3 * HANDSHAKE_BYTES
            assert a.sent_bytes()["b"] <= dial.FREE_BYTES + 9 * dial.DOUBLING_BYTES
            if outage == "leaderless":
                assert (await w.border("a")).links()["b"].reachable is False
                await site.restart(*down)
            w.links.restore([("a", "b"), ("b", "a")])
            await publish(await w.exchange("b"), which, 10, "a")
            await asyncio.wait_for(collecting, 10)

    uvloop.run(scenario())


def test_a_node_that_has_not_caught_up_lets_nobody_in_until_it_has(tmp_path):
    async def scenario():
        async with world(tmp_path) as w:
            site, a = w.cluster["b"], await w.border("a")
            await asyncio.gather(*map(site.stop, site.nodes))
            host = await site.start("n0")
            calling = asyncio.create_task(a.call("b", ECHO, b"", timeout_s=60))
            await eventually(lambda: a._gateway.links["b"]._dialler.site_is_electing)
            assert not calling.done() and not host.log.caught_up
            await site.restart("n1", "n2")
            assert await calling == ("a", b"")

    uvloop.run(scenario())


def test_a_site_that_turns_every_handshake_down_is_tried_ever_more_rarely(tmp_path, hurried):
    async def scenario():
        async with world(tmp_path) as w:
            for host in w.cluster["b"].hosts.values():
                host.rpc.identity.is_revoked = lambda caller: caller.site == "a"
            a = await w.exchange("a")
            fetching = asyncio.create_task(a.fetch(names("b", 1)[0]))
            await asyncio.sleep(3)  # 150 pauses, which are 8 doublings
            assert dial.FREE_BYTES < w.carried() < dial.FREE_BYTES + 11 * dial.DOUBLING_BYTES
            fetching.cancel()

    uvloop.run(scenario())


def test_traffic_outside_jobs_stops_at_the_days_limit_under_any_gateway(tmp_path):
    limit = 1_000_000

    async def scenario():
        async with world(tmp_path, limits=Limits(max_background_bytes_per_day=limit)) as w:
            a, site = await w.border("a"), w.cluster["a"]
            for _ in range(4):
                await a.call("b", ECHO, bytes(100_000))
            await site.restart(await site.leader())
            a = await w.border("a")
            with pytest.raises(Unavailable, match=r"outside jobs today.*max_background_bytes"):
                for _ in range(7):
                    await a.call("b", ECHO, bytes(100_000), purpose=Purpose.MESSAGES)
            assert 800_000 < w.links.sent_bytes()["a", "b"] < sum(a.sent_bytes(None).values())
            assert sum(a.sent_bytes(None).values()) == a.links()["b"].background_bytes <= limit
            await a.call("b", ECHO, bytes(100_000), job="j")
            failpoints.arm(Faults(levels={"clock.offset_s": 86_400}))
            await a.call("b", ECHO, bytes(200_000))

    try:
        uvloop.run(scenario())
    finally:
        failpoints.reset()


def test_a_bulk_answer_waits_for_the_allowance(tmp_path):
    async def scenario():
        async with world(tmp_path) as w:
            a, b = await w.border("a"), await w.exchange("b", allowance=20_000)
            asked = a.call("b", ECHO, bytes(50_000), job="j", purpose=Purpose.MESSAGES)
            calling = asyncio.create_task(asked)
            needed = await b.exhausted()
            assert w.links.sent_bytes()["b", "a"] < 20_000 and not calling.done()
            b.allow(needed + HANDSHAKE_BYTES)
            await eventually(calling.done)
            assert calling.result() == ("a", bytes(50_000))

    uvloop.run(scenario())


@pytest.mark.parametrize("way", ["direct", "relayed"])
def test_a_link_that_flaps_is_dialled_again_for_as_long_as_it_delivers(tmp_path, monkeypatch, way):
    """Any wait for the bytes that were spent would outlast the test."""
    monkeypatch.setattr(dial, "FIRST_WAIT_S", 1e6)
    monkeypatch.setattr(dial, "LONGEST_WAITS_S", (1e6, 1e6))
    monkeypatch.setattr(relay_dial, "FIRST_RETRY_S", 1e6)
    for module in dial, relay_dial:
        monkeypatch.setattr(module, "STABLE_S", 1e6)

    async def scenario():
        async with world(tmp_path, "ab" if way == "direct" else "abc") as w:
            w.links.change([("a", "b"), ("b", "a")], cut=way == "relayed")
            a, b = await w.exchange("a"), await w.exchange("b")
            own = (await w.border("a"))._gateway.links["b"]
            for round_ in range(20):
                which = names("b", 1, round_)
                await asyncio.gather(publish(b, which, 10, "a"), collect(a, which, 10))
                for connection in own._working():
                    connection.close()
            assert a.sent_bytes()["b" if way == "direct" else "c"] > dial.FREE_BYTES

    uvloop.run(scenario())


def test_messages_cross_the_simulators_flapping_link_whole_and_metered(tmp_path):
    async def scenario():
        async with world(tmp_path) as w:
            a, b = await w.exchange("a"), await w.exchange("b")
            own = (await w.border("a"))._gateway.links["b"]
            w.links.change([("a", "b"), ("b", "a")], flap_s=0.25)
            seen, rounds = set(), itertools.count()
            while len(seen) < 16:
                which = names("b", 3, next(rounds))
                await asyncio.gather(publish(b, which, 9000, "a"), collect(a, which, 9000))
                seen.update(each.number for each in own._working())
            w.links.restore([("a", "b"), ("b", "a")])
            assert await w.quiet() <= await w.metered()

    uvloop.run(scenario())


def test_a_message_crosses_though_no_connection_lasts_as_long_as_it_takes(tmp_path, monkeypatch):
    """Each connection breaks after three frames of the ten."""
    add, size = Assembler.add, 10 * BODY_BYTES - 100

    def breaking(assembler, flags, *frame):
        if flags & BULK and len(assembler.unfinished()[1]) == 3:
            raise Unavailable("the connection was reset")
        return add(assembler, flags, *frame)

    monkeypatch.setattr(Assembler, "add", breaking)

    async def scenario():
        async with world(tmp_path) as w:
            a, b = await w.exchange("a"), await w.exchange("b")
            await publish(b, which := names("b", 2), size, "a")
            await collect(a, which, size)
            assert not a.begun and await w.quiet() <= await w.metered()

    uvloop.run(scenario())


def test_the_beginning_of_another_message_is_not_completed(tmp_path):
    async def scenario():
        async with world(tmp_path) as w:
            a, b = await w.exchange("a"), await w.exchange("b")
            await publish(b, which := names("b", 1), 200_000, "a")
            a.begun["b"] = Begun(which[0], [bytes(BODY_BYTES)])
            await collect(a, which, 200_000)

    uvloop.run(scenario())


@pytest.mark.parametrize(
    ("allowance", "wait_s"), [(0, 600), (10**6, 600), (10**7, 71), (64 * 10**6, 15), (10**12, 15)]
)
def test_the_longest_wait_follows_what_the_payer_can_afford(allowance, wait_s):
    assert round(dial.longest_wait_s(SimpleNamespace(allowance_bytes=allowance))) == wait_s
