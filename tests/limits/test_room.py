"""A running job gives back the memory and the disk space that others need."""

import asyncio
import gc
import threading
import weakref
from contextlib import asynccontextmanager

import numpy as np
import pytest

from farspan.errors import Refused, Unavailable
from farspan.jobs import room
from farspan.jobs.api import JobRequest
from farspan.node.node import Node
from farspan.runtime import attempts, scratch, service
from farspan.runtime.scratch import Key, Scratch, Worth
from farspan.runtime.spill import Spill
from farspan.sitelog import machine
from farspan.specs import SolverSettings
from tests.engine.harness import Run, split, tastes
from tests.engine.test_forms import Sites
from tests.support import keys
from tests.support.site import eventually, patient_clients

MIB = 2**20
BRIEF = SolverSettings(rounds=1)


@asynccontextmanager
async def two_sites(folder, memory_bytes=1024 * MIB):
    """A `Run`, and the nodes of its home."""
    layout = keys.Layout(folder, ["a", "b"], policy="open", memory_bytes=memory_bytes)
    places = [(site, name) for site in "ab" for name in layout.nodes]
    nodes = [Node(layout.config(*place)) for place in places]
    try:
        for node, place in zip(nodes, places, strict=True):
            await node.start(layout.listener(*place))
        await eventually(lambda: all(len(node.host.log.live()) == 3 for node in nodes))
        with patient_clients():
            matrices = split(tastes(30_000, 900), (0.98, 0.02))
            run = await asyncio.to_thread(Run, sites := Sites(layout), matrices, 4)
            run.sites = sites
            yield run, nodes[:3]
    finally:
        await asyncio.gather(*(node.stop() for node in nodes))
        layout.close()


def held_after(monkeypatch, work):
    """Site a's nodes do `work(site)`, and then wait for the gate."""
    solve, gate = service.solve, asyncio.Event()

    async def gated(site, *rest):
        if site.name == "a":
            await work(site)
            await gate.wait()
        return await solve(site, *rest)

    monkeypatch.setattr(service, "solve", gated)
    return gate


def small_disks(monkeypatch, nodes, size_bytes):
    """Only their scratch files take room. The list's item is the size of each."""
    sizes, disk, own = [size_bytes], Spill.disk, {n.engine.scratch.files: n.engine for n in nodes}

    def small(files):
        used_bytes = files in own and own[files].scratch.disk_bytes()
        return (sizes[0], sizes[0] - used_bytes) if files in own else disk(files)

    monkeypatch.setattr(Spill, "disk", small)
    monkeypatch.setattr(scratch, "REST_S", 2.0)
    monkeypatch.setattr(attempts, "REST_S", 2.0)
    return sizes


def test_scratch_files_leave_an_eighth_of_their_size_free(tmp_path, monkeypatch):
    own = Scratch(tmp_path / "scratch")
    monkeypatch.setattr(Spill, "disk", lambda _: (90 * MIB, 90 * MIB - own.disk_bytes()))
    with pytest.raises(Unavailable, match="but for loads and erasures"):
        for unit in range(90):
            own.spill(Key("job", "scores", unit), [np.ones(MIB, np.uint8)])
    assert own.disk_bytes() == 80 * MIB and own.is_in_the_way()


def test_a_job_that_outgrows_every_disk_is_refused_and_keeps_no_file(tmp_path, monkeypatch):
    async def endless(site):
        for unit in range(1000 * (site.node in site.assignment.pace)):
            await site.keep("endless", unit, [np.ones(MIB, np.uint8)])

    async def main():
        async with two_sites(tmp_path, MIB) as (run, nodes):
            small_disks(monkeypatch, nodes, 20 * MIB)
            monkeypatch.setattr(room, "admit", lambda *_: asyncio.sleep(0))
            held_after(monkeypatch, endless)
            with pytest.raises(Refused, match="have twice filled the disks of all nodes"):
                await asyncio.to_thread(run.fit)
            await eventually(lambda: not any(n.engine.scratch.disk_bytes() for n in nodes))

    asyncio.run(main())


def test_a_job_is_not_refused_for_disks_that_others_have_filled(tmp_path, monkeypatch):
    async def spill(site):
        for unit in range(16 * (site.node in site.assignment.pace)):
            await site.keep("large", unit, [np.ones(MIB, np.uint8)])

    async def main():
        async with two_sites(tmp_path, MIB) as (run, nodes):
            sizes, gate = (
                small_disks(monkeypatch, nodes, 1024 * MIB),
                held_after(monkeypatch, spill),
            )
            fitting = asyncio.create_task(asyncio.to_thread(run.fit, BRIEF))
            await eventually(lambda: all(node.engine.scratch.disk_bytes() for node in nodes))
            await eventually(lambda: all(node.engine._most_room_bytes for node in nodes))
            sizes[0] = 12 * MIB
            await asyncio.wait([fitting], timeout=6 * scratch.REST_S)
            sizes[0] = 1024 * MIB
            gate.set()
            assert (await fitting).manifest.solution.rows == 30_000

    asyncio.run(main())


def test_a_waiting_job_gives_its_files_back_when_loads_need_the_room(tmp_path, monkeypatch):
    async def spill(site):
        if sizes[0] > 16 * MIB:
            await site.keep("large", 0, [np.ones(16 * MIB, np.uint8)])

    async def main():
        nonlocal sizes
        async with two_sites(tmp_path, MIB) as (run, nodes):
            sizes, gate = (
                small_disks(monkeypatch, nodes, 1024 * MIB),
                held_after(monkeypatch, spill),
            )
            fitting = asyncio.create_task(asyncio.to_thread(run.fit, BRIEF))
            await eventually(lambda: all(node.engine.scratch.disk_bytes() for node in nodes))
            sizes[0] = 16 * MIB
            await eventually(lambda: not any(node.engine.scratch.disk_bytes() for node in nodes))
            sizes[0] = 1024 * MIB
            gate.set()
            assert (await fitting).manifest.solution.rows == 30_000

    sizes = None
    asyncio.run(main())


def test_the_cache_shrinks_in_the_order_of_its_values_worth(tmp_path):
    own, values = Scratch(tmp_path / "scratch"), [np.arange(MIB // 8)]
    for worth in Worth:
        assert own.hold_as(Key("job", "", worth), values, 4 * MIB, worth)
    for limit in 3, 2, 1, 0:
        own.shrink(limit * MIB)
        held = [bool(own.resident_bytes(Key("job", "", worth))) for worth in Worth]
        assert held == [False] * (4 - limit) + [True] * limit
    for worth in Worth.BULK, Worth.DENSE:
        assert np.array_equal(own.get(Key("job", "", worth))[0], values[0])


def test_a_running_job_makes_room_for_scoring(tmp_path, monkeypatch):
    async def fill(site):
        for unit in range(30):
            await site.keep("filler", unit, [np.zeros(16 * MIB, np.uint8)])

    async def main():
        async with two_sites(tmp_path) as (run, nodes):
            gate, engine = held_after(monkeypatch, fill), nodes[0].engine
            fitting = asyncio.create_task(asyncio.to_thread(run.fit, BRIEF))
            await eventually(lambda: engine.scratch.is_over(470 * MIB))
            engine.taken_bytes = lambda: 256 * MIB
            await eventually(lambda: not engine.scratch.is_over(440 * MIB))
            gate.set()
            await fitting

    asyncio.run(main())


def test_jobs_leave_room_for_the_erased_keys(tmp_path, monkeypatch):
    async def main():
        async with two_sites(tmp_path) as (run, nodes):
            await asyncio.to_thread(
                run.clients[0].rows.erase, run.name, np.arange(10**5, 2 * 10**5)
            )
            await eventually(lambda: all(node.engine.taken_bytes() > 3 * MIB for node in nodes))

    monkeypatch.setattr(machine, "COMPACT_BYTES", 2**19)
    asyncio.run(main())


def test_a_failed_attempt_s_memory_is_freed_while_the_next_runs(tmp_path, monkeypatch):
    async def fail_once(site):
        site.vectors = np.zeros(10)
        if not first or first[0] == site.assignment.attempt:
            first[:] = [site.assignment.attempt]
            vectors.append(weakref.ref(site.vectors))
            if site.leads:
                await eventually(lambda: len(vectors) == 3)
                raise Unavailable("a fault")

    async def main():
        async with two_sites(tmp_path) as (run, _):
            gate = held_after(monkeypatch, fail_once)
            gc.disable()
            fitting = asyncio.create_task(asyncio.to_thread(run.fit, BRIEF))
            try:
                await eventually(
                    lambda: len(vectors) == 3 and all(v() is None for v in vectors), 30
                )
            finally:
                gc.enable()
                gate.set()
                await fitting

    first, vectors = [], []
    asyncio.run(main())


def test_a_batch_is_saved_while_a_job_has_every_thread(tmp_path):
    async def main():
        async with two_sites(tmp_path) as (run, nodes):
            done = threading.Event()
            for node in nodes:
                for _ in range(node.host.config.threads):
                    node.host.spawn(node.host.compute(done.wait))
            try:
                async with asyncio.timeout(60):
                    await asyncio.to_thread(run.put, 0, [1], run.matrices[0][[1]])
            finally:
                done.set()

    asyncio.run(main())


def test_a_job_s_progress_expects_the_rounds_of_the_last_like_it(tmp_path, monkeypatch):
    async def main():
        async with two_sites(tmp_path) as (run, _):
            monkeypatch.setattr(service, "usual_rounds", lambda *_: 99)
            rounds = (await asyncio.to_thread(run.fit)).manifest.solution.rounds
            held_after(monkeypatch, lambda _: asyncio.sleep(0))
            jobs = run.clients[0].jobs
            await asyncio.to_thread(jobs.submit, JobRequest(model=run.name, parent="none"), "next")
            while not (progress := (await asyncio.to_thread(jobs.status, "next", 0.2)).progress):
                pass
            assert progress.rounds_estimate == rounds
            assert (await asyncio.to_thread(jobs.why, "next")).seconds_left > 0

    asyncio.run(main())


def test_a_node_knows_its_own_files_in_a_folder_whose_path_has_dots(tmp_path):
    (tmp_path / "config").mkdir()
    files = Spill(tmp_path / "config" / ".." / "scratch")
    own = files.create(named=True)
    (files.folder / "another's").touch()
    files.remove_others(files.folder)
    assert [path.name for path in files.folder.iterdir()] == [own.path.name]
