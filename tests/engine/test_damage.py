"""A disk damages scratch files while a job runs. That costs their making, and never a bit."""

import asyncio
import os
import random
import resource
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from farspan.dataflow.local import LocalSite
from farspan.dataflow.parts import Parts
from farspan.dataflow.site import Address
from farspan.errors import Unavailable
from farspan.failpoints import Trap
from farspan.runtime import scratch as scratch_module
from farspan.runtime.memory import Memory
from farspan.runtime.scratch import Key, Scratch
from farspan.runtime.scratch_site import ScratchSite
from farspan.runtime.spill import Damaged, DiskArray
from farspan.sim import inprocess
from farspan.sim.federation import Federation
from farspan.sim.local_site import PlainSite
from farspan.specs import SolverSettings, Weighting
from tests.algorithm.long_rows import long_rows
from tests.engine.harness import Run, damage_scratch, same_bits, split, tastes
from tests.engine.test_replay import a_worker, diffuse
from tests.support.waiting import until

KEY, VALUE = Key("job", "scores", 0), np.arange(2**15)
SETTINGS = SolverSettings(rounds=2)
NO_MEMORY = Memory(tasks=2, work_bytes=2**17, kept_bytes=0)


@pytest.fixture
def scratch(tmp_path):
    return Scratch(tmp_path / "scratch")


@pytest.fixture
def damage(tmp_path):
    def damage():
        assert damage_scratch(os.getpid(), tmp_path)

    return damage


def path_of(array):
    return f"/proc/self/fd/{array.place.file.descriptor}"


def test_a_damaged_value_is_not_handed_out_and_the_others_stay(scratch, damage, caplog):
    scratch.spill(KEY, [VALUE])
    assert np.array_equal(scratch.get(KEY)[0], VALUE)
    damage()
    scratch.spill(other := KEY._replace(unit=1), [VALUE])
    assert scratch.get(KEY) is None and scratch.peek(KEY) is None
    assert np.array_equal(scratch.get(other)[0], VALUE) and scratch.damaged == 1
    assert "has damaged a scratch file; check" in caplog.text


def test_damage_does_not_reach_what_has_been_read(scratch, damage):
    scratch.spill(KEY, [VALUE])
    (read,) = scratch.get(KEY)
    damage()
    assert np.array_equal(read, VALUE)


@pytest.mark.parametrize("fault", ["flipped", "cut short", "lost write", "swapped blocks"])
def test_a_slice_is_right_or_missing(scratch, fault):
    scratch.spill(KEY, [VALUE], bulk=True)
    path, block = path_of(scratch.peek(KEY)[0]), 2**16
    if fault == "cut short":
        os.truncate(path, 3 * block)
    else:
        file = np.memmap(path, np.uint8).reshape(4, block)
        if fault == "swapped blocks":
            file[[2, 3]] = file[[3, 2]]
        elif fault == "lost write":
            file[3] = 0
        else:
            file[3, -1] ^= 1
    assert np.array_equal(scratch.get(KEY, lambda own: [own[0][5:9000]])[0], VALUE[5:9000])
    assert scratch.get(KEY, lambda own: [own[0][-8000:-7000]]) is None


def test_a_disk_that_damages_new_files_too_takes_no_work(scratch, damage):
    for unit in range(2):
        scratch.spill(KEY._replace(unit=unit), [VALUE])
    damage()
    assert not any(scratch.get(KEY._replace(unit=unit)) for unit in range(2))
    scratch.check()
    scratch.spill(KEY, [VALUE])
    damage()
    for use in lambda: scratch.get(KEY), scratch.check:
        with pytest.raises(Unavailable, match="keeps damaging"):
            use()


def on_a_plain_site(folder, program):
    async def main():
        with ThreadPoolExecutor(1) as pool:
            await program(PlainSite("a", ["a"], pool, 1, NO_MEMORY, folder / "scratch", None))

    asyncio.run(main())


def test_only_the_damaged_part_is_made_again(tmp_path, damage):
    made = []

    async def make(unit):
        made.append(unit)
        return [VALUE + unit]

    async def program(site):
        parts = Parts(site, "parts", [site.node] * 3, make)
        await parts(1)
        damage()
        for _ in range(2):
            assert np.array_equal(await parts.local(), [[VALUE + unit] for unit in range(3)])

    on_a_plain_site(tmp_path, program)
    assert sorted(made) == [0, 1, 1, 2]


def test_a_site_of_one_process_does_not_use_a_damaged_message(tmp_path, damage):
    async def program(site):
        await site.store(address := Address("step", 0, 0, "b"), VALUE.tobytes())
        assert (await site.read(address)).tobytes() == VALUE.tobytes()
        await site.store(address := Address("step", 0, 1, "b"), VALUE.tobytes())
        damage()
        with pytest.raises(Damaged):
            await site.read(address)

    on_a_plain_site(tmp_path, program)


@pytest.mark.parametrize("policy", ["open", "private"])
@pytest.mark.parametrize("rows", ["thin", "counts", "log1p"])
def test_a_job_from_a_rotting_disk_has_the_bits_of_one_from_memory(
    tmp_path, monkeypatch, rows, policy
):
    """All but the tiniest values go to disk, and one in eight has a bit flipped."""
    chance, sites = random.Random(0), []
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)

    class Rotting(Scratch):
        def spill(self, key, arrays, bulk=False):
            super().spill(key, arrays, bulk)
            on_disk = [array for array in self.peek(key) or () if isinstance(array, DiskArray)]
            if on_disk and chance.random() < 1 / 8:
                file = np.memmap(path_of(on_disk[0]), np.uint8)
                file[chance.randrange(len(file))] ^= 1

    class CrampedSite(ScratchSite, LocalSite):
        def __init__(self, name, *args):
            super().__init__(name, *args, NO_MEMORY.tasks, NO_MEMORY.work_bytes)
            self._scratch, self._job, self._memory = Rotting(tmp_path / name), "", NO_MEMORY
            sites.append(self)

    def fit():
        settings = SolverSettings(rounds=2, max_privacy_cost=1)
        weighting = Weighting(values="log1p") if rows == "log1p" else None
        return inprocess.fit(split(x, [0.5] * 2), 3, settings, policy=policy, weighting=weighting)

    rng = np.random.default_rng(0)
    x = tastes(20_000, 20_000) if rows == "thin" else long_rows(rng, 800, 20_000, 3)
    expected = fit()
    monkeypatch.setattr(inprocess, "LocalSite", CrampedSite)
    monkeypatch.setattr(scratch_module, "SMALL_BYTES", 2**12)
    monkeypatch.setattr(scratch_module, "_HABIT_S", 0)
    assert fit().mail.payloads == expected.mail.payloads
    for site in sites:
        assert site._scratch.damaged > 5
        site._scratch.drop_where(lambda _: True)
        site._scratch.release()


@pytest.fixture(params=["open", "private"])
def cramped(request, tmp_path_factory):
    """Sites that spill all they can, a result without faults, and the messages of each site."""
    folder = tmp_path_factory.mktemp("cramped")
    settings = {"policy": request.param, "threads": 2, "memory_bytes": 2**20, "keep_versions": 100}
    with Federation(folder, 2, wan=None, **settings) as federation:
        run = Run(federation, split(diffuse(24_000, 40_000, 0), [0.5] * 2), 2)
        site = federation.sites[1]
        for node in federation.nodes(site):
            federation.arm(site, node)  # so that it counts
        reference = run.fit(SETTINGS)
        messages = federation.arm(site, federation.leader(site)).hits["engine.after_message"]
        yield federation, folder, run, site, reference, messages


def job_with_damage(cramped, node, point, at_hit=1, then=lambda: None):
    """The leader stands still at a fail point, while all of a node's files are damaged."""
    federation, folder, run, site, _, _ = cramped
    leader = federation.leader(site)
    pid = federation.state(site, node).pid
    federation.arm(site, leader, {point: Trap("pause", at_hit=at_hit)})
    job = run.submit(SETTINGS)
    until(lambda: is_stopped(federation.state(site, leader).pid), 120)
    try:
        assert damage_scratch(pid, folder)
        then()
    finally:
        federation.resume(site, leader)
    return job


def is_stopped(pid):
    with open(f"/proc/{pid}/stat") as file:
        return file.read().rpartition(")")[2].split()[0] == "T"


def messages_made(federation, site, nodes):
    return sum(federation.arm(site, node).hits.get("engine.after_message", 0) for node in nodes)


@pytest.mark.parametrize("share", [0.3, 0.7])
def test_a_job_with_damaged_scratch_commits_the_same_bits(cramped, share):
    federation, _, run, site, reference, messages = cramped
    leader, worker = federation.leader(site), a_worker(federation, site)
    federation.kill(site, worker)  # so that it forgets its disk's past
    federation.start(site, worker)
    run.fit(SETTINGS)
    logged = [federation.log_file(site, node).read_text() for node in (leader, worker)]
    job = job_with_damage(cramped, worker, "engine.after_message", int(share * messages))
    assert same_bits(run.wait(job), reference)
    for node, before in zip((leader, worker), logged, strict=True):
        news = federation.log_file(site, node).read_text().removeprefix(before)
        if share < 0.5 or node == leader:  # late in a job, nothing may read the files again
            assert ("has damaged a scratch file; check" in news) == (node == worker)


@pytest.mark.parametrize("comes_back", [True, False])
def test_a_job_resumes_from_its_messages_if_a_node_dies_with_damaged_files(cramped, comes_back):
    federation, _, run, site, reference, messages = cramped
    worker = a_worker(federation, site)
    others = set(federation.nodes(site)) - {worker}

    def die():
        federation.kill(site, worker)
        if comes_back:
            federation.start(site, worker)

    before = messages_made(federation, site, others)
    job = job_with_damage(cramped, worker, "engine.after_message", int(0.8 * messages), die)
    assert same_bits(run.wait(job), reference)
    assert messages_made(federation, site, others) - before < 1.5 * messages
