"""Jobs that run together share a node's memory budget."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from types import SimpleNamespace

import pytest

from farspan.dataflow.site import Address
from farspan.node.node import Node
from farspan.runtime import service, turns
from farspan.runtime.memory import Shape, divide_among, least_share
from farspan.runtime.site import NodeSite
from farspan.sim.federation import Federation
from tests.engine.harness import Run, same_bits, split, tastes
from tests.engine.test_forms import Sites
from tests.support import keys
from tests.support.site import eventually

GIB, STRIP = 2**30, 8 * 2**20


@pytest.mark.parametrize("budget", [2 * GIB, 64 * GIB])
def test_eight_jobs_fit_one_budget_and_each_has_a_task(budget):
    jobs = [Shape(500_000 * (1 + number % 2), STRIP // (1 + number % 3)) for number in range(8)]
    parts = divide_among(budget, 4, jobs)
    (kept_bytes,) = {part.kept_bytes for part in parts}
    columns_bytes = 32 * sum(job.columns for job in jobs)
    assert 0 < kept_bytes < budget - columns_bytes - sum(2 * part.work_bytes for part in parts)
    for job, part in zip(jobs, parts, strict=True):
        assert 0 < part.tasks * 3 * job.strip_bytes <= part.work_bytes


def test_a_large_shard_needs_more_room_than_a_strip():
    job = Shape(1_000_000, STRIP)
    assert least_share(2 * GIB, job, 0) < 1 / 8 < least_share(2 * GIB, job, 200 * 2**20)


def test_jobs_together_leave_a_small_budget_s_libraries_their_room():
    budget, job = 300 * 2**20, Shape(100_000, STRIP // 2)
    assert least_share(budget, job, 0) > 1 / 2
    assert divide_among(budget, 1, [job])[0].kept_bytes > 0
    assert {part.kept_bytes for part in divide_among(budget, 1, [job, job])} == {0}


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now_s=0.0, monotonic=lambda: clock.now_s)
    monkeypatch.setattr(turns, "time", clock)
    return clock


async def asking(site, job):
    task = asyncio.create_task(site.wait(job))
    await asyncio.sleep(0)
    return task


def test_the_oldest_jobs_that_fit_run_and_a_newer_one_yields_between_its_steps(clock):
    async def main():
        site = turns.Turns()
        with site.entered("b", 2, 0.4), site.entered("c", 3, 0.4), site.entered("tiny", 4, 0.1):
            assert [(await asking(site, job)).done() for job in "bc"] == [True, True]
            with site.entered("a", 1, 0.4):
                oldest = await asking(site, "a")
                newest = await asking(site, "c")
                assert site.ahead_of("a") == ["c"]
                assert (await asking(site, "b")).done()
                clock.now_s += turns.COMPUTING_S
                site.note_work("b")
                await oldest
                assert site.ahead_of("c") == ["a", "b"] and not newest.done()
                assert (await asking(site, "tiny")).done()
            await newest

    asyncio.run(main())


def test_a_job_keeps_its_place_only_while_it_computes(clock):
    async def main():
        site = turns.Turns()
        with site.entered("stuck", 1, 3.0), site.entered("next", 2, 3.0):
            await site.wait("stuck")
            waiting = await asking(site, "next")
            for _ in range(10):
                clock.now_s += turns.IDLE_S / 2
                site.note_work("stuck")
                assert site.ahead_of("next") == ["stuck"]
            clock.now_s += turns.IDLE_S
            await waiting

    asyncio.run(main())


def test_sites_that_began_with_different_jobs_settle_on_the_oldest(clock):
    async def main():
        one, other = sites = turns.Turns(), turns.Turns()
        with ExitStack() as jobs:
            for site in sites:
                jobs.enter_context(site.entered("old", 1, 3.0))
                jobs.enter_context(site.entered("new", 2, 3.0))
            await one.wait("old")
            await other.wait("new")
            new, old = await asking(one, "new"), await asking(other, "old")
            clock.now_s += turns.COMPUTING_S
            assert other.ahead_of("old") == []
            await old
            also_new = await asking(other, "new")
            for site in sites * 3:
                assert (await asking(site, "old")).done()
                assert site.ahead_of("new") == ["old"]
            clock.now_s += turns.IDLE_S
            await asyncio.gather(new, also_new)

    asyncio.run(main())


def test_a_job_whose_attempts_keep_failing_lets_newer_ones_run_between_them(clock):
    async def main():
        site = turns.Turns()
        with site.entered("failing", 1, 3.0), site.entered("next", 2, 3.0):
            for _ in range(3):
                await site.wait("failing")
                waiting = await asking(site, "next")
                assert site.ahead_of("next") == ["failing"]
                site.give_up("failing")
                assert site.ahead_of("next") == []
                await waiting
                clock.now_s += turns.COMPUTING_S

    asyncio.run(main())


def test_jobs_whose_messages_come_together_after_a_cut_go_on_in_turn(clock):
    async def main():
        site, healed, address = turns.Turns(), asyncio.Event(), Address("start", 0, 0, "far")

        async def fetch(_name):
            await healed.wait()

        async def step(job):
            await site.wait(job)
            node = SimpleNamespace(name="here", turn=partial(site.wait, job), _wanted={address})
            node._job, node._turns, node._exchange = job, site, SimpleNamespace(fetch=fetch)
            clock.now_s += turns.IDLE_S
            return asyncio.create_task(NodeSite.arrival(node, address))

        with site.entered("new", 2, 3.0):
            with site.entered("old", 1, 3.0):
                old, new = await step("old"), await step("new")
                await asyncio.sleep(0)
                healed.set()
                await old
                assert site.ahead_of("new") == ["old"] and not new.done()
            await new

    asyncio.run(main())


def test_jobs_of_two_homes_all_end_where_each_site_has_room_for_one(tmp_path):
    with Federation(tmp_path, 2, wan=None, policy="open", threads=1, memory_bytes=2**21) as sites:
        matrices = split(tastes(3000, 9000), (0.5, 0.5))
        swapped = SimpleNamespace(sites=sites.sites[::-1], connect=sites.connect)
        homes = [(sites, matrices), (swapped, matrices[::-1])] * 3
        runs = [Run(*home, 8) for home in homes]
        alone = runs[0].fit()
        with ThreadPoolExecutor(len(runs)) as pool:
            models = list(pool.map(Run.fit, runs))
        assert all(same_bits(model, alone) for model in models)
        timelines = (each for model in models for each in model.manifest.timeline.values())
        assert any("other jobs" in phase.critical_path_s for each in timelines for phase in each)


def test_a_job_gives_up_half_of_its_room_while_another_runs_and_keeps_its_bits(
    tmp_path, monkeypatch
):
    solve, gates = service.solve, {}

    async def gated(site, job, *rest):
        await gates[job.model.name].wait()
        return await solve(site, job, *rest)

    monkeypatch.setattr(service, "solve", gated)

    async def story(sites, engine):
        async def work_bytes(jobs):
            await eventually(lambda: len(engine._working) == jobs)
            return [site.work_bytes for site in engine._working]

        matrices = split(tastes(600, 900), (0.5, 0.5))
        first, second = [await asyncio.to_thread(Run, sites, matrices, 3) for _ in range(2)]
        gates.update({run.name: asyncio.Event() for run in (first, second)})
        fitting = asyncio.create_task(asyncio.to_thread(first.fit))
        (alone,) = await work_bytes(1)
        beside = asyncio.create_task(asyncio.to_thread(second.fit))
        assert await work_bytes(2) == pytest.approx([alone / 2] * 2)
        gates[second.name].set()
        shared = await beside
        assert await work_bytes(1) == [alone]
        gates[first.name].set()
        assert await asyncio.to_thread(same_bits, shared, await fitting)

    async def main():
        layout = keys.Layout(tmp_path, ["a", "b"], policy="open", memory_bytes=GIB)
        places = [(site, name) for site in "ab" for name in layout.nodes]
        nodes = [Node(layout.config(*place)) for place in places]
        try:
            for node, place in zip(nodes, places, strict=True):
                await node.start(layout.listener(*place))
            await eventually(lambda: all(len(node.host.log.live()) == 3 for node in nodes))
            await story(Sites(layout), next(n.engine for n in nodes if n.host.log.is_leader))
        finally:
            await asyncio.gather(*(node.stop() for node in nodes))

    asyncio.run(main())
