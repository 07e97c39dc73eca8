"""Messages and the byte cap while gateways die, links break and disks fail."""

import asyncio
import random

import pytest
import uvloop

from farspan import failpoints
from farspan.border import index, link, store
from farspan.border.accounts import BorderState, Holding, Lease, Settle, apply, sent_bytes
from farspan.border.api import RESERVE_BYTES
from farspan.border.handshake import HANDSHAKE_BYTES
from farspan.border.messages import MessageName
from farspan.errors import Refused, Unavailable
from farspan.sim.wan import Wan
from farspan.sitelog.table import Entry
from tests.border.world import ECHO, build, collect, names, payload, publish, world
from tests.support.site import eventually

SLOW = Wan(mbit_s=16, min_round_trip_ms=20, max_round_trip_ms=20)


def packs(site):
    return [path for node in site.nodes for path in site.data_dir(node).glob("messages/j/*.pack")]


@pytest.mark.parametrize("cut", [[("a", "b")], [("b", "a")], [("a", "b"), ("b", "a")]])
def test_a_cut_is_reported_and_nothing_is_sent_twice_after_it(tmp_path, monkeypatch, cut):
    monkeypatch.setattr(link, "PING_AFTER_S", 0.2)
    monkeypatch.setattr(link, "SUSPECT_AFTER_S", 0.5)

    async def scenario():
        async with world(tmp_path, wan=SLOW) as w:
            a, b, border = await w.exchange("a"), await w.exchange("b"), await w.border("b")
            which = names("a", 11)
            collecting = asyncio.create_task(collect(b, which, 200_000))
            await publish(a, which[:10], 200_000, "b")
            await eventually(lambda: w.carried() > 300_000)
            w.links.change(cut, cut=True)
            await eventually(lambda: border.links()["a"].reachable is False)
            assert list(b.waiting_for()) == ["a"]
            with pytest.raises(Unavailable, match="did not answer"):
                await border.call("a", ECHO, bytes(1_000_000), job="j", timeout_s=0.5)
            w.links.restore(cut)
            await publish(a, which[10:], 200_000, "b")
            await collecting
            assert await w.quiet() <= await w.metered() < 11 * 200_000 * 1.04

    uvloop.run(scenario())


def test_a_new_gateway_has_the_messages_the_meter_and_the_write_once_rule(tmp_path):
    async def scenario():
        async with world(tmp_path) as w:
            a, b, site = await w.exchange("a"), await w.exchange("b"), w.cluster["a"]
            which = names("a", 4)
            await publish(a, which[:2], 50_000, "b")
            await publish(a, which[2:], 50_000, [])
            await collect(b, which[:2], 50_000)
            collecting = asyncio.create_task(collect(b, which, 50_000))
            folders = [site.data_dir(node) / "messages" / "j" for node in site.nodes]
            await eventually(lambda: sum(len(store.read_index(f)) for f in folders) == 8)
            await site.stop(await site.leader())
            a = await w.exchange("a")
            with pytest.raises(Refused, match="two ways"):
                await a.put(which[0], b"other")
            for name in which:
                assert await a.has(name)
                a.offer(name, "b")
            await collecting
            assert await w.quiet() <= await w.metered()
            left = [site.data_dir(node) / "messages" / "j" for node in site.hosts]
            await eventually(lambda: [len(store.read_index(f)) for f in left] == [4, 4])

    uvloop.run(scenario())


def test_damage_falls_back_on_the_copy_and_then_asks_for_the_message_again(tmp_path, monkeypatch):
    monkeypatch.setattr(store, "MAX_CACHE_BYTES", 0)

    def damage(paths):
        for path in paths:
            path.write_bytes(path.read_bytes()[:-4] + b"rot!")

    async def scenario():
        async with world(tmp_path) as w:
            a, b, site = await w.exchange("a"), await w.exchange("b"), w.cluster["a"]
            (name,) = names("a", 1)
            await publish(a, [name], 1000, "b")
            await eventually(lambda: len(packs(site)) == 2)
            await asyncio.sleep(0.3)
            damage(site.data_dir(await site.leader()).glob("messages/j/*.pack"))
            assert await a.read(name) == payload(name, 1000)
            await eventually(lambda: len(packs(site)) == 3)
            await asyncio.sleep(0.3)
            damage(packs(site))
            collecting = asyncio.create_task(collect(b, [name], 1000))
            await a.damaged()
            assert not await a.has(name)
            with pytest.raises(Refused, match="two ways"):
                await a.put(name, b"other")
            await publish(a, [name], 1000, "b")
            await collecting

    uvloop.run(scenario())


def test_a_message_that_is_made_again_before_its_loss_is_mended_gets_two_copies(tmp_path):
    async def scenario():
        async with world(tmp_path) as w:
            a, site, (name,) = await w.exchange("a"), w.cluster["a"], names("a", 1)
            await a.put(name, b"again")
            await eventually(lambda: len(a._index._holders.get(name, ())) == 2)
            a._index._holders[name].clear()  # as when its holders die while the copier is busy
            await a.put(name, b"again")
            a._index._check(name)
            await eventually(lambda: len(packs(site)) == 4)
            assert not any(host.supervisor.trouble() for host in site.hosts.values())

    uvloop.run(scenario())


def test_a_gateway_with_a_full_disk_stores_on_its_neighbours(tmp_path, monkeypatch):
    full, write = set(), store.write_atomically

    def write_unless_full(path, *buffers):
        if full & set(path.parents):
            raise Unavailable("No space left on device")
        write(path, *buffers)

    monkeypatch.setattr(store, "write_atomically", write_unless_full)
    monkeypatch.setattr(index, "UNWRITTEN_BYTES", 10_000)

    async def scenario():
        async with world(tmp_path) as w:
            a, b, site = await w.exchange("a"), await w.exchange("b"), w.cluster["a"]
            full.update([s.data_dir(await s.leader()) for s in w.cluster.sites.values()])
            which = names("a", 5)
            await asyncio.gather(publish(a, which, 20_000, "b"), collect(b, which, 20_000))
            folders = [site.data_dir(node) / "messages" / "j" for node in site.nodes]
            await eventually(lambda: sum(len(store.read_index(f)) for f in folders) == 10)
            full.update(map(site.data_dir, site.nodes))
            with pytest.raises(Unavailable, match="No space left"):
                await publish(a, names("a", 5, 2), 20_000, "b")

    uvloop.run(scenario())


@pytest.mark.parametrize("distrusting", "ab")
def test_revoking_a_certificate_ends_its_open_connections(tmp_path, distrusting):
    async def scenario():
        async with world(tmp_path) as w:
            a = await w.border("a")
            await a.call("b", ECHO, b"")
            for host in w.cluster[distrusting].hosts.values():
                host.rpc.identity.is_revoked = lambda caller: caller.site != distrusting
            with pytest.raises(Unavailable, match="closed"):
                await a.call("b", ECHO, b"")
            with pytest.raises(Unavailable, match="did not answer"):
                await a.call("b", ECHO, b"", timeout_s=1)
            await eventually(lambda: "revoked" in (a.links()["b"].problem or ""))

    uvloop.run(scenario())


@pytest.mark.parametrize("point", ["lease", "ledger", "store", "send"])
@pytest.mark.parametrize("when", ["before", "after"])
def test_a_failing_step_costs_time_only(tmp_path, point, when):
    name = f"border.{when}_{point}"

    async def scenario():
        async with world(tmp_path) as w:
            failpoints.arm(failpoints.Faults({name: failpoints.Trap("enospc", times=3)}))
            a, b = await w.exchange("a"), await w.exchange("b")
            for round_ in range(3):
                which = names("a", 3, round_)
                await asyncio.gather(publish(a, which, 9000, "b"), collect(b, which, 9000))
            await eventually(lambda: failpoints.report().fired.get(name) and packs(w.cluster["b"]))
            assert await w.quiet() <= await w.metered()

    try:
        uvloop.run(scenario())
    finally:
        failpoints.reset()


def test_messages_wait_at_the_allowance_and_calls_stop_at_the_reserve(tmp_path):
    async def scenario():
        async with world(tmp_path) as w:
            a, b = await w.exchange("a", allowance=100_000), await w.exchange("b")
            other = [await w.exchange(site, "other") for site in "ab"]
            which, border = names("a", 1), await w.border("a")
            await publish(a, which, 300_000, "b")
            collecting = asyncio.create_task(collect(b, which, 300_000))
            needed = await a.exhausted()
            assert 300_000 < needed < 320_000 and await w.quiet() < 30_000
            await asyncio.gather(publish(other[0], which, 9, "b"), collect(other[1], which, 9))
            first, needed = needed, await a.exhausted()  # the job may since have dialled b
            assert needed < 320_000 and needed - first <= 1000 + HANDSHAKE_BYTES
            a.allow(needed + 1000)
            await collecting
            with pytest.raises(Refused, match="byte cap"):
                for _ in range(100):
                    await border.call("b", ECHO, bytes(10_000), job="j")
            limit = needed + 1000 + RESERVE_BYTES
            assert limit - 11_000 < a.sent_bytes()["b"] <= limit
            await border.call("b", ECHO, b"the last word")

    uvloop.run(scenario())


def test_the_links_never_carry_more_than_the_cap_through_crashes_and_cuts(tmp_path):
    allowance, size, rng = 6_000_000, 100_000, random.Random(1)
    exhausted = set()

    def build_with_driver(host):
        border, site = build(host), host.config.site
        (peer,) = host.config.peers

        async def drive():
            exchange = border.exchange("j", "ana", allowance)
            async with asyncio.TaskGroup() as group:
                for name in names(peer, 80):
                    group.create_task(exchange.fetch(name))
                for name in names(site, 80):
                    await publish(exchange, [name], size, [peer])
                    await asyncio.sleep(0.02)
                await exchange.exhausted()
                exhausted.add(site)

        host.log.while_leader("test", drive)
        return border

    async def scenario():
        async with world(tmp_path, wan=SLOW, build=build_with_driver) as w:
            for step, site in enumerate("aba", 1):
                await eventually(lambda: w.carried() > step * 1_000_000 or exhausted)  # noqa: B023
                pair = rng.choice([("a", "b"), ("b", "a")])
                w.links.change([pair], cut=True)
                await w.cluster[site].restart(await w.cluster[site].leader(), wipe=step == 2)
                w.links.restore([pair])
            await eventually(lambda: exhausted)
            carried = await w.quiet()
            assert allowance / 4 < carried <= await w.metered() <= 2 * (allowance + RESERVE_BYTES)

    uvloop.run(scenario())


@pytest.mark.parametrize("seed", range(20))
def test_leases_never_add_up_to_more_than_the_cap(seed):
    """Old gateways wake, and commands are repeated and come late."""
    rng, state, commands = random.Random(seed), BorderState(), []
    spent = dict.fromkeys("pqrs", 0)
    settled = set()
    allowance = 1000
    for step in range(300):
        holder = rng.choice(list(spent))
        allowance += rng.choice([0, 0, 0, 50])
        holding = Holding(spent[holder] + rng.randrange(400), {"b": spent[holder]})
        fields = {"submitter": "ana", "allowance_bytes": allowance, "reserve_bytes": 100}
        commands.append(Lease(job="j", holder=holder, holding=holding, **fields))
        lease = rng.choice(commands[-8:])
        granted = apply(state, lease, Entry(step, step))
        if lease.holder not in settled:
            spent[lease.holder] = rng.randint(spent[lease.holder], granted)
        if rng.random() < 0.01:
            settled.add(holder)
            final = Holding(spent[holder], {"b": spent[holder]})
            apply(state, Settle("j", holder, final), Entry(step, step))
        metered = sum(sent_bytes(state.accounts["j"], ["b", "c"]).values())
        assert sum(spent.values()) <= metered <= allowance + 100


@pytest.mark.parametrize("kind", ["leader", "policy"])
def test_a_pinned_note_outlasts_both_of_its_copies(tmp_path, monkeypatch, kind):
    monkeypatch.setattr(store, "MAX_CACHE_BYTES", 0)

    async def scenario():
        async with world(tmp_path) as w:
            a, site = await w.exchange("a"), w.cluster["a"]
            await a.put(note := MessageName(kind, 0, 0, "a"), b"first")
            await eventually(lambda: len(a._index._live_holders(note)) == 2)
            for path in packs(site):
                path.unlink()
            assert await a.read_messages([note]) == [None]
            await a.put(note, b"second")
            assert await a.read(note) == b"first"

    uvloop.run(scenario())
