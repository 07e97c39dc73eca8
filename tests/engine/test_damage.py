"""A disk damages scratch files while a job runs. That costs time or the job, and never a bit."""

import asyncio
import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from farspan.errors import Refused, Unavailable
from farspan.failpoints import Trap
from farspan.runtime.memory import Memory
from farspan.runtime.scratch import Key, Scratch
from farspan.sim.federation import Federation
from farspan.sim.local_site import PlainSite
from farspan.specs import SolverSettings
from tests.engine.harness import Run, damage_scratch, same_bits, split
from tests.engine.test_replay import a_worker, diffuse
from tests.support.waiting import until

KEY, VALUE = Key("job", "scores", 0), np.arange(2**15)
SETTINGS = SolverSettings(rounds=2)


@pytest.fixture
def scratch(tmp_path):
    return Scratch(tmp_path / "scratch")


@pytest.fixture
def damage(tmp_path):
    def damage():
        assert damage_scratch(os.getpid(), tmp_path)

    return damage


def verify(scratch, unread=()):
    for check in scratch.checks(unread):
        check()
    return scratch.damaged


def test_a_damaged_value_is_not_handed_out(scratch, damage):
    scratch.spill(KEY, [VALUE])
    assert np.array_equal(scratch.get(KEY)[0], VALUE) and not verify(scratch)
    damage()
    assert scratch.get(KEY) is None and scratch.damaged


@pytest.mark.parametrize("end", ["used again", "closed", "spare"])
def test_damage_is_found_after_the_value_has_gone(scratch, damage, end):
    scratch.spill(KEY, [VALUE])
    damage()
    scratch.drop(KEY)
    if end == "used again":
        scratch.spill(KEY, [VALUE])
    elif end == "closed":
        scratch.release()
    assert verify(scratch)


def test_an_allocated_array_is_checked_between_its_changes(scratch, damage):
    array = scratch.allocate((1000, 300), np.dtype("i1"), 0)
    for value in 1, 2:
        with scratch.changing([array]):
            array[:] = value
        assert not verify(scratch)
    damage()
    with scratch.changing([array]):
        array += 1
    assert scratch.damaged


def test_values_that_nothing_has_read_need_no_check(scratch, damage):
    scratch.spill(KEY, [VALUE])
    damage()
    assert not verify(scratch, unread=[KEY]) and verify(scratch)


def test_starting_over_forgets_the_old_files_and_checks_the_new(scratch, damage):
    held = scratch.spill(KEY, [VALUE])
    damage()
    assert verify(scratch)
    scratch.start_over()
    assert held and scratch.peek(KEY) is None and not verify(scratch)
    scratch.spill(KEY, [VALUE])
    damage()
    assert verify(scratch)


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


def test_a_job_goes_on_if_its_messages_come_out_the_same(cramped):
    federation, _, run, site, reference, messages = cramped
    leader, worker = federation.leader(site), a_worker(federation, site)
    job = job_with_damage(cramped, worker, "engine.before_verify")
    assert same_bits(run.wait(job), reference)
    made = [federation.arm(site, node).hits for node in federation.nodes(site)]
    assert sum(hits.get("engine.after_message", 0) for hits in made) >= 3 * messages
    assert "has damaged a scratch file; check" in federation.log_file(site, worker).read_text()
    assert "has damaged a scratch file; check" not in federation.log_file(site, leader).read_text()


@pytest.mark.parametrize("share", [0.3, 0.7])
def test_no_version_is_made_from_damaged_scratch(cramped, share):
    federation, _, run, site, reference, messages = cramped
    worker = a_worker(federation, site)
    job = job_with_damage(cramped, worker, "engine.after_message", int(share * messages))
    try:
        model = run.wait(job)
    except Refused as error:
        assert f"a disk of site {site} has damaged a scratch file" in str(error)
        model = run.fit(SETTINGS)
    assert same_bits(model, reference)


@pytest.mark.parametrize("comes_back", [False, True])
def test_messages_are_made_again_if_a_node_dies_with_unchecked_files(cramped, comes_back):
    federation, _, run, site, reference, messages = cramped
    worker = a_worker(federation, site)

    def die():
        federation.kill(site, worker)
        if comes_back:
            federation.start(site, worker)

    job = job_with_damage(cramped, worker, "engine.before_verify", then=die)
    assert same_bits(run.wait(job), reference)
    made = [federation.arm(site, node).hits for node in federation.nodes(site) if node != worker]
    assert sum(hits.get("engine.after_message", 0) for hits in made) >= 3 * messages


def test_a_site_of_one_process_does_not_use_a_damaged_file(tmp_path, damage):
    async def main():
        with ThreadPoolExecutor(1) as pool:
            memory = Memory(tasks=1, work_bytes=1, kept_bytes=0)
            site = PlainSite("a", ["a"], pool, 1, memory, tmp_path / "scratch", None)
            await site.keep("scores", 0, [VALUE])
            await site.verify()
            damage()
            with pytest.raises(Unavailable, match="damaged a scratch file"):
                await site.verify()

    asyncio.run(main())
