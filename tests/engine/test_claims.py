"""Tasks on whole shards get memory from the cache, and never more than it can spare."""

import asyncio

import numpy as np
import pytest

from farspan.algorithm.layout import Layout
from farspan.runtime.memory import Memory, Shape, divide
from farspan.runtime.scratch import Key
from farspan.sim.local_site import PlainSite
from farspan.specs import SolverSettings

MIB = 2**20
MEMORY = Memory(tasks=9, work_bytes=2 * MIB, kept_bytes=9 * MIB)


async def site_with(folder, shards, memory=MEMORY, bulk=True):
    site = PlainSite("a", ["a"], None, 4, memory, folder / "scratch", None)
    for shard in range(shards):
        await site.keep("tiles", shard, [np.full(MIB, shard, np.uint8)], bulk)
    return site


async def most_at_once(site, size_bytes, tasks=20):
    """Also the MiB that the cache was left with."""
    scratch, seen = site._scratch, []

    async def task():
        async with site.claim("kind", size_bytes):
            await asyncio.sleep(0)
            cached = sum(scratch.resident_bytes(Key("", "tiles", unit)) for unit in range(20))
            seen.append((scratch.claims.size_bytes // size_bytes, cached))

    await asyncio.gather(*(task() for _ in range(tasks)))
    assert scratch.claims.size_bytes == 0
    return max(count for count, _ in seen), min(cached for _, cached in seen) // MIB


@pytest.mark.parametrize(
    ("shards", "bulk", "tasks", "left"),
    [(0, True, 8, 0), (6, True, 4, 6), (9, True, 2, 9), (12, True, 8, 3), (12, False, 2, 9)],
    ids=["empty", "room to spare", "just fitting", "streamed anyway", "dense state"],
)
def test_the_cache_lends_what_it_can_spare(tmp_path, shards, bulk, tasks, left):
    async def story():
        site = await site_with(tmp_path, shards, bulk=bulk)
        assert await most_at_once(site, MIB) == (tasks, left)
        assert [(await site.cached("tiles", s))[0][0] for s in range(shards)] == [*range(shards)]

    asyncio.run(story())


def test_a_task_that_is_too_large_runs_alone_and_may_wait_for_another_kind(tmp_path):
    async def story():
        site = await site_with(tmp_path, 0)
        assert (await most_at_once(site, 100 * MIB))[0] == 1
        async with site.claim("outer", 100 * MIB), site.claim("inner", 100 * MIB):
            assert site._scratch.claims.size_bytes == 200 * MIB

    asyncio.run(story())


def test_a_cancelled_task_leaves_its_place_to_the_next(tmp_path):
    async def story():
        async def task():
            async with site.claim("kind", 100 * MIB):
                await gate.wait()

        site, gate = await site_with(tmp_path, 0), asyncio.Event()
        running, waiting, last = (asyncio.create_task(task()) for _ in range(3))
        await asyncio.sleep(0)
        running.cancel(), waiting.cancel(), gate.set()
        await last
        assert site._scratch.claims.size_bytes == 0

    asyncio.run(story())


@pytest.mark.parametrize("private", [False, True])
@pytest.mark.parametrize(("gib", "threads", "entry_bytes"), [(5, 2, 6), (6, 2, 9), (64, 32, 9)])
def test_the_target_s_shards_are_laid_out_on_every_thread(
    tmp_path, gib, threads, entry_bytes, private
):
    async def story():
        job = Shape.of(Layout(8_000_000, 200, SolverSettings()), private)
        memory, task_bytes = divide(gib * 2**30, threads, job), entry_bytes * 1640 * 80_000
        site = await site_with(tmp_path, 0, memory)
        count, _ = await most_at_once(site, task_bytes, memory.tasks)
        assert count >= threads and count * task_bytes < memory.kept_bytes + memory.work_bytes
        vector_bytes = 130 * job.columns * private  # as measured
        assert vector_bytes + memory.kept_bytes + 2 * memory.work_bytes < gib * 2**30

    asyncio.run(story())
