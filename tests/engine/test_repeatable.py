"""The same rows and seed give the same bits, however and wherever the work is done."""

import pytest

from farspan.failpoints import Trap
from farspan.sim.federation import Federation
from farspan.specs import SolverSettings
from tests.engine.harness import Run, same_bits, split, tastes
from tests.support.waiting import until

MATRICES = split(tastes(30_000, 6000), (0.6, 0.3, 0.1))


@pytest.fixture(scope="module")
def reference(open_sites):
    model = Run(open_sites, MATRICES, 24).fit()
    assert model.components_.any() and model.mean_.any()
    return model


def test_coordinator_and_ingest_order_do_not_matter_but_the_seed_does(open_sites, reference):
    run = Run(open_sites, MATRICES, 24, pieces=5)
    run.put(0, range(18_000), MATRICES[0])  # replaces every row by itself
    for site in open_sites.sites:
        assert same_bits(run.fit(coordinator=site), reference)
    assert not same_bits(run.fit(SolverSettings(seed=1)), reference)


def test_nodes_threads_and_memory_do_not_matter(tmp_path, reference):
    with Federation(
        tmp_path, 3, 5, None, threads=3, memory_bytes=2**20, policy="open"
    ) as federation:
        federation.arm(federation.sites[0], "n0")
        assert same_bits(Run(federation, MATRICES, 24).fit(), reference)
        assert federation.arm(federation.sites[0], "n0").hits["engine.spill"]


@pytest.mark.parametrize("victim", ["worker", "leader"])
def test_work_that_moves_mid_job_gives_the_same_bits(tmp_path, reference, victim):
    with Federation(tmp_path, 3, wan=None, policy="open") as federation:
        run, site = Run(federation, MATRICES, 24), federation.sites[0]
        leader = federation.leader(site)
        trap = Trap("sleep", times=None, sleep_s=0.1)
        federation.arm(site, leader, {"engine.after_message": trap})
        job, jobs = run.submit(), run.clients[0].jobs
        last_round = reference.manifest.solution.rounds
        until(lambda: (progress := jobs.status(job).progress) and progress.round >= last_round)
        worker = next(node for node in federation.nodes(site) if node != leader)
        federation.kill(site, leader if victim == "leader" else worker)
        assert same_bits(run.wait(job), reference)
