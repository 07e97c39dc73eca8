"""A node dies or fills its disk in each phase of a job that spills all it can. The bits stay."""

import os
import shutil
from collections import Counter
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.failpoints import Trap
from farspan.sim.federation import Federation
from farspan.sim.inprocess import fit
from farspan.specs import SolverSettings
from tests.engine.harness import SCRATCH_FOLDERS, Run, same_bits, split
from tests.support.waiting import until

K, OLD_COLUMNS, COLUMNS = 2, 60_000, 80_000
SETTINGS = SolverSettings(rounds=2)
POLICY = "open"


def diffuse(rows, columns, seed):
    """Equally popular items, which need a third local pass, and a few that go together."""
    rng = np.random.default_rng(seed)
    items = rng.integers(0, columns, (rows, 30))
    items[::10, :2] = np.arange(2)
    items[::7, 4:7] = 100 + np.arange(3)
    items[::9, 7:9] = columns - 1 - np.arange(2)
    places = np.arange(rows).repeat(30), items.ravel()
    return sp.csr_array((np.ones(items.size, np.float32), places), (rows, columns))


def rows_before():
    return split(diffuse(36_000, OLD_COLUMNS, 0), [1 / 3] * 3)


def rows_since():
    return [diffuse(4000, COLUMNS, 1 + site) for site in range(3)]


def grown(federation):
    """Version 1, and then new rows with items that it lacks, over whole strips and part of one."""
    run = Run(federation, rows_before(), K)
    run.fit(SETTINGS)
    run.clients[0].rows.create_dataset(run.name, columns=COLUMNS)
    run.clients[0].jobs.wait_declared(run.name)
    for site, rows in enumerate(rows_since()):
        run.put(site, 10**6 + np.arange(rows.shape[0]), rows)
    return run


def refit(run, warm):
    return run.fit(SETTINGS, parent=1, warm=warm)


@pytest.fixture(scope="module")
def references(tmp_path_factory):
    """The cold and the warm result, with ample memory and no fault."""
    with Federation(tmp_path_factory.mktemp("ample"), 3, wan=None, policy=POLICY) as federation:
        run = grown(federation)
        cold, warm = refit(run, False), refit(run, True)
        for model in (cold, warm):
            assert model.components_[:, OLD_COLUMNS:].any() and model.mean_[OLD_COLUMNS:].any()
        np.testing.assert_allclose(warm.explained_variance_, cold.explained_variance_, rtol=1e-3)
        assert np.diag(warm.components_ @ cold.components_.T).min() > 0.999
        return cold, warm


@pytest.fixture(scope="module")
def cramped(tmp_path_factory):
    settings = {"policy": POLICY, "threads": 2, "memory_bytes": 2**20, "keep_versions": 100}
    with Federation(tmp_path_factory.mktemp("cramped"), 3, wan=None, **settings) as federation:
        yield federation, grown(federation)


@pytest.fixture(scope="module")
def hits(cramped):
    """The hit of a fail point that comes a share of the way through a job, at every node."""
    federation, run = cramped
    nodes = [(site, node) for site in federation.sites for node in federation.nodes(site)]

    def count():
        return [Counter(federation.arm(*node).hits) for node in nodes]

    totals = []
    for warm in False, True:
        before, _, after = count(), refit(run, warm), count()
        totals.append([a - b for a, b in zip(after, before, strict=True)])

    def hit(point, share, warm):
        return 1 + int(share * min(own[point] for own in totals[warm] if own[point]))

    return hit


def a_worker(federation, site):
    return min(set(federation.nodes(site)) - {federation.leader(site)})


def scratch_files(federation):
    """They have no names, so only the nodes' descriptors show them."""
    targets = []
    for node in federation.overview().nodes:
        for descriptor in Path(f"/proc/{node.pid}/fd").iterdir():
            with suppress(FileNotFoundError):
                targets.append(os.readlink(descriptor))
    return [target for target in targets if Path(target).parent.name in SCRATCH_FOLDERS]


def test_these_rows_need_a_third_local_pass():
    """Only that pass replays a shift by scores that were themselves shifted."""
    sites = rows_before()
    for x in sites:
        x.resize(x.shape[0], COLUMNS)
    sent = fit(
        [sp.vstack(pair) for pair in zip(sites, rows_since(), strict=True)], K, SETTINGS
    ).mail
    assert {address.round for address in sent.payloads if address.kind == "whitening"} == {0, 1, 2}


@pytest.mark.parametrize("warm", [False, True], ids=["cold", "warm"])
@pytest.mark.parametrize(
    ("victim", "point", "shares"),
    [
        pytest.param(
            Federation.leader,
            "engine.after_message",
            (0.25, 0.3, 0.45),
            id="leader-local-svd-and-merge",
        ),
        pytest.param(
            Federation.leader, "engine.after_message", (0.1, 0.6, 0.7), id="leader-other-phases"
        ),
        pytest.param(a_worker, "engine.spill", (0.1, 0.25, 0.4), id="worker-early"),
        pytest.param(a_worker, "engine.spill", (0.55, 0.7, 0.85), id="worker-late"),
        pytest.param(
            Federation.leader, "versions.before_write", (0, 0.2, 0.5), id="leader-publish"
        ),
    ],
)
def test_a_node_of_each_site_dies(references, cramped, hits, victim, point, shares, warm):
    federation, run = cramped
    # Blocks go to nodes by a hash of the job's id, so a node may get too few writes for its trap.
    for _ in range(4 if point == "versions.before_write" else 1):
        victims = [(site, victim(federation, site)) for site in federation.sites]
        for node, share in zip(victims, shares, strict=True):
            federation.arm(*node, {point: Trap("crash", at_hit=hits(point, share, warm))})
        try:
            assert same_bits(refit(run, warm), references[warm])
            spared = [node for node in victims if federation.state(*node).pid]
        finally:
            for node in victims:
                federation.restart(*node)
            federation.wait_ready()
        if not spared:
            break
    assert not spared


@pytest.mark.parametrize("losers", [[1], [0, 1], [2]], ids=["coordinator", "and home", "another"])
@pytest.mark.parametrize("share", [0.45, 0.75], ids=["merge", "rounds"])
def test_a_site_loses_every_message_while_others_are_ahead(
    references, cramped, hits, losers, share
):
    """Their steps arrive at once, and must not take the slots that remaking the merge needs."""
    federation, run = cramped
    sites = [federation.sites[place] for place in losers]
    first = sites[-1], federation.leader(sites[-1])
    hit = hits("engine.after_message", share, warm=True)
    federation.arm(*first, {"engine.after_message": Trap("crash", at_hit=hit)})
    job = run.submit(SETTINGS, parent=1, warm=True, coordinator=federation.sites[1], deadline_s=90)
    until(lambda: federation.state(*first).pid is None)
    for site in sites:
        federation.kill(site)
        for node in federation.nodes(site):
            shutil.rmtree(federation.data_dir(site, node) / "messages", ignore_errors=True)
        federation.start(site)
    federation.wait_ready()
    assert same_bits(run.wait(job), references[True])


@pytest.mark.parametrize("action", ["raise", "enospc"])
def test_a_failed_spill_changes_no_bit_and_leaves_no_file(references, cramped, hits, action):
    """After "raise", the node goes on with what it has. A full disk moves its work to others."""
    federation, run = cramped
    victims = [(site, federation.leader(site)) for site in federation.sites]
    before = [federation.arm(*node).fired.get("engine.spill", 0) for node in victims]
    for node, share in zip(victims, (0.3, 0.6, 0.85), strict=True):
        hit = hits("engine.spill", share, warm=True)
        federation.arm(*node, {"engine.spill": Trap(action, at_hit=hit)})
    assert same_bits(refit(run, True), references[True])
    after = [federation.arm(*node).fired["engine.spill"] for node in victims]
    assert after == [count + 1 for count in before]
    until(lambda: not scratch_files(federation))
