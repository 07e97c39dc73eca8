"""Jobs that run together share a node's memory budget."""

import asyncio

import pytest

from farspan.node.node import Node
from farspan.runtime import service
from farspan.runtime.memory import Shape, divide_among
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
