"""Readers of real node processes, while real jobs commit and faults strike."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import numpy as np
import pytest
import scipy.sparse

from farspan import Client
from farspan.client.connection import Connection
from farspan.failpoints import Trap
from farspan.jobs.api import JobRequest
from farspan.rows.batch import Batch
from farspan.sim.federation import Federation
from farspan.specs import ModelSpec, SolverSettings

COLUMNS = 5000
HERE, THERE = "here", "there"
PATIENCE_S = 180


@pytest.fixture
def federation(tmp_path):
    settings = {"policy": "open", "threads": 1, "keep_versions": 100}
    with Federation(tmp_path, [HERE, THERE], wan=None, **settings) as federation:
        home = Client(federation.connect(THERE))
        home.rows.create_dataset("d", columns=COLUMNS)
        home.jobs.create_model(ModelSpec(name="m", dataset="d", k=4))
        home.jobs.wait_declared("m")
        for seed, site in enumerate(federation.sites):
            rows = scipy.sparse.random_array((200, COLUMNS), density=0.01, rng=seed)
            Client(federation.connect(site)).rows.put(
                "d", "b", Batch.from_matrix(np.arange(200), rows)
            )
        commit(federation)
        yield federation


def commit(federation):
    """A new version, unlike every earlier one."""
    jobs = Client(federation.connect(THERE)).jobs
    request = JobRequest(model="m", settings=SolverSettings(seed=len(jobs.jobs()), rounds=1))
    return jobs.wait(jobs.submit(request).job, PATIENCE_S, linger_s=PATIENCE_S).version


@contextmanager
def readers(federation, count=3):
    """On exit, checks that no read failed, was wrong, or saw "latest" go back."""
    stop = threading.Event()

    def read(seed):
        rng, history = np.random.default_rng(seed), []
        connection = Connection(federation.profile(HERE, "reader"), retry_s=PATIENCE_S, timeout_s=5)
        with Client(connection) as client:
            while True:
                last = stop.wait(0.05)
                items = rng.integers(COLUMNS, size=COLUMNS if seed == 0 else 20)
                with client.model("m", cache_bytes=0) as model:
                    history.append((model.version, items, model.lookup(items).components))
                if last:
                    return history

    federation.profile(HERE, "reader")
    with ThreadPoolExecutor(count) as pool:
        futures = [pool.submit(read, seed) for seed in range(count)]
        try:
            yield
        finally:
            stop.set()
    elsewhere = Client(federation.connect(THERE))
    truth = {
        s.version: elsewhere.model("m", s.version).components_.T
        for s in elsewhere.versions.history("m")
    }
    for future in futures:
        versions = [version for version, _, _ in future.result()]
        assert versions == sorted(versions) and versions[-1] == max(truth)
        for version, items, components in future.result():
            np.testing.assert_array_equal(components, truth[version][items])


def test_reads_stay_whole_through_a_pause_an_old_disk_and_a_wipe(federation):
    with readers(federation):
        federation.snapshot(HERE, "n1")
        leader = federation.leader(HERE)
        federation.pause(HERE, leader)
        commit(federation)
        federation.resume(HERE, leader)
        federation.wait_ready()
        federation.roll_back(HERE, "n1")
        federation.wait_ready()
        commit(federation)
        federation.wipe(HERE, "n2")
        federation.wait_ready()


@pytest.mark.parametrize(
    "step", ["after_write", "before_hold", "after_hold", "before_publish", "after_publish"]
)
def test_a_crash_around_each_durable_step_shows_no_partial_version(federation, step):
    with readers(federation):
        leader = federation.leader(HERE)
        federation.arm(HERE, leader, {f"versions.{step}": Trap("crash")})
        assert commit(federation) == 2
        assert federation.state(HERE, leader).pid is None


def test_a_frozen_leader_does_not_hold_up_its_own_readers(federation):
    leader = federation.leader(HERE)
    connection = Connection(federation.profile(HERE, "reader"), retry_s=0, timeout_s=600)
    everyone, connection.addresses = connection.addresses, [federation.address(HERE, leader)]
    client = Client(connection)
    client.model("m").close()
    federation.pause(HERE, leader)
    connection._in_order = lambda spread: sorted(
        everyone, key=lambda a: a not in connection.addresses
    )
    assert client.rows.dataset("d").columns == COLUMNS
    assert client.model("m").version == client.versions.history("m")[-1].version == 1


def test_a_full_disk_sends_blocks_to_the_other_nodes(federation):
    federation.arm(HERE, "n1", {"versions.before_write": Trap("enospc", times=None)})
    with readers(federation):
        commit(federation)
    assert federation.arm(HERE, "n1").fired["versions.before_write"]
    assert [s.copies for s in Client(federation.connect(HERE)).versions.history("m")] == [2, 2]


def test_a_cut_off_site_serves_what_it_has_after_a_restart(federation):
    with readers(federation):
        federation.cut(HERE)
        federation.restart(HERE)
        federation.wait_ready()


def test_a_site_that_lost_every_block_gets_them_from_another(federation):
    federation.kill(HERE)
    for node in federation.nodes(HERE):
        for path in federation.data_dir(HERE, node).glob("versions/*"):
            path.unlink()
    federation.start(HERE)
    with readers(federation):
        federation.wait_ready()
