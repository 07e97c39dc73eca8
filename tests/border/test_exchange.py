"""Calls and messages between healthy sites, and the meter against the links' own count."""

import asyncio

import pytest
import uvloop

from farspan.border.messages import MessageName
from farspan.errors import BadInput, FarspanError, Forbidden, Refused, Unavailable
from farspan.sim.wan import Wan
from farspan.transport.api import Method
from tests.border.world import ECHO, FAIL, collect, names, payload, publish, world
from tests.support.site import eventually


def test_calls_carry_answers_and_errors_but_no_internal_text(tmp_path):
    async def scenario():
        async with world(tmp_path) as w:
            a = await w.border("a")
            large = payload(names("a", 1)[0], 3_000_000)
            assert await a.call("b", ECHO, b"hello") == ("a", b"hello")
            assert await a.call("b", ECHO, large) == ("a", large)
            with pytest.raises(Refused, match="on purpose"):
                await a.call("b", FAIL, True)
            with pytest.raises(FarspanError, match="see its log") as caught:
                await a.call("b", FAIL, False)
            assert "secret" not in str(caught.value)
            with pytest.raises(Forbidden, match="does not admit"):
                await a.call("b", Method("border.read", None, None), None)
            with pytest.raises(BadInput, match="malformed"):
                await a.call("b", Method(ECHO.name, int, None), 5)
            follower = next(s for s in w.cluster["a"].services.values() if s is not a)
            with pytest.raises(Unavailable, match="not its site's gateway"):
                await follower.call("b", ECHO, b"")

    uvloop.run(scenario())


@pytest.mark.parametrize("run", [uvloop.run, asyncio.run])
def test_the_meter_is_never_below_the_links_and_within_two_percent(tmp_path, run):
    sizes = {0: 0, 1: 100, 2: 16_370, 3: 65_528, 4: 200_000}

    async def scenario():
        async with world(tmp_path, "abc") as w:
            assert w.carried() == 0
            exchanges = {site: await w.exchange(site) for site in "abc"}
            work = []
            for site, exchange in exchanges.items():
                for round_, size in sizes.items():
                    work.append(publish(exchange, names(site, 5, round_), size, "abc"))
                    work += [collect(exchange, names(other, 5, round_), size) for other in "abc"]
            await asyncio.gather(*work)
            await (await w.border("a")).call("b", ECHO, bytes(70_000), job="j")
            carried = await w.quiet()
            assert carried <= await w.metered() <= carried + 3000  # the handshakes' margins
            assert exchanges["a"].received_bytes()["c"] > 5 * sum(sizes.values())
            for site in "abc":
                (await w.border(site)).close("j")
            await asyncio.sleep(2)
            assert w.carried() == carried

    run(scenario())


def test_small_messages_cost_a_few_dozen_bytes_and_cross_once(tmp_path):
    async def scenario():
        async with world(tmp_path) as w:
            a, b = await w.exchange("a"), await w.exchange("b")
            which = names("a", 3000)
            before = await w.quiet()
            abandoned = [asyncio.create_task(b.fetch(name)) for name in which]
            await eventually(b.waiting_for)
            for task in abandoned:
                task.cancel()
            await asyncio.gather(publish(a, which, 100, "b"), collect(b, which, 100))
            await collect(b, which, 100)
            assert await w.quiet() - before < len(which) * (100 + 40)
            assert b.waiting_for() == {}

    uvloop.run(scenario())


def test_only_offered_messages_of_listed_kinds_leave(tmp_path):
    async def scenario():
        async with world(tmp_path, "abc") as w:
            a, b, c = [await w.exchange(site) for site in "abc"]
            (name,) = names("a", 1)
            waiting = asyncio.create_task(c.fetch(name))
            await publish(a, [name], 1000, "b")
            await collect(b, [name], 1000)
            await w.quiet()
            assert not waiting.done() and list(c.waiting_for()) == ["a"]
            with pytest.raises(BadInput, match="may not leave"):
                b.offer(name, "c")  # only its author passes a message on
            local = MessageName("size", 0, 0, "a")
            await a.put(local, b"stays")
            with pytest.raises(BadInput, match="may not leave"):
                a.offer(local, "b")
            with pytest.raises(BadInput, match="cannot come"):
                await b.fetch(local)
            await a.put(unknown := MessageName("rows", 0, 0, "a"), b"stays too")
            with pytest.raises(BadInput, match="may not leave"):
                a.offer(unknown, "b")
            a.offer(name, "c")
            await waiting

    uvloop.run(scenario())


def test_a_message_is_written_once_and_dropped_with_its_job(tmp_path):
    async def scenario():
        async with world(tmp_path) as w:
            a, site = await w.exchange("a"), w.cluster["a"]
            (name,) = names("a", 1)
            assert not await a.has(name)
            await a.put(name, b"first")
            await a.put(name, b"first")
            with pytest.raises(Refused, match="came out in two ways"):
                await a.put(name, b"second")
            assert await a.read(name) == b"first"

            def files():
                return [f for n in site.nodes for f in site.data_dir(n).glob("messages/j/*.pack")]

            await eventually(lambda: len(files()) == 2)
            for border in site.services.values():
                border.keep_only([])
            await eventually(lambda: not files())
            with pytest.raises(Unavailable):
                await a.read(name)

    uvloop.run(scenario())


def test_calls_overtake_bulk_and_links_are_measured(tmp_path):
    wan = Wan(mbit_s=16, min_round_trip_ms=100, max_round_trip_ms=100)

    async def scenario():
        async with world(tmp_path, wan=wan) as w:
            a, b, border = await w.exchange("a"), await w.exchange("b"), await w.border("b")
            await border.warm("j")
            await publish(a, names("a", 1), 10_000_000, "b")
            fetching = asyncio.create_task(b.fetch(names("a", 1)[0]))
            await eventually(lambda: w.carried() > 500_000)
            border._gateway.links["a"].heard_from(await w.cluster["a"].leader(), None)  # it pings
            await asyncio.sleep(0.2)
            await border.call("a", ECHO, b"urgent", job="j")
            assert not fetching.done() and w.carried() < 6_000_000
            await fetching
            link = border.links()["a"]
            assert link.reachable and link.gateway == await w.cluster["a"].leader()
            assert link.round_trip_s >= 0.098 and abs(link.clock_offset_s) < link.round_trip_s
            assert 0.5e6 < link.bytes_per_s < 2.4e6

    uvloop.run(scenario())
