"""Real nodes whose disks go back without a declared restore, and whose loads are replayed."""

from contextlib import contextmanager

import numpy as np
import pyarrow as pa
import pytest

from farspan import Client
from farspan.client.operator import OperatorClient
from farspan.errors import Conflict
from farspan.jobs.api import JobRequest, Resume
from farspan.sim.federation import Federation
from farspan.specs import ModelSpec
from tests.support.waiting import until

SITES, ITEMS, PATIENCE_S = ["eu", "us"], ["rock", "pop", "folk"], 120
MODEL = ModelSpec(name="m", dataset="d", k=1)


@contextmanager
def two_sites(folder, **settings):
    with Federation(folder, SITES, wan=None, policy="open", threads=1, **settings) as federation:
        clients = {site: Client(federation.connect(site)) for site in SITES}
        clients["eu"].rows.create_dataset("d", items=ITEMS)
        clients["eu"].jobs.create_model(MODEL)
        clients["eu"].jobs.wait_declared("m")
        yield federation, clients


def load(client, name, items=ITEMS, **options):
    """Twenty users."""
    users = [f"{name}{number}" for number in range(20) for _ in items]
    values = np.random.default_rng(0).integers(1, 9, len(users))
    lines = pa.table({"user": users, "item": items * 20, "value": values})
    client.ingest("d", lines, load_id=name, unknown_items="add", **options)


def run(client, job):
    client.jobs.submit(JobRequest(model="m"), job)
    return client.model("m", client.jobs.wait(job, PATIENCE_S).version, wait_s=PATIENCE_S)


def await_loss(client):
    operator = OperatorClient(client.connection)
    until(operator.losses, PATIENCE_S)


def resume(client):
    operator = OperatorClient(client.connection)
    until(lambda: not operator.sites().catching_up_with, PATIENCE_S)
    operator.resume(Resume(rows="reloaded"))


def test_a_disk_from_before_a_rebuild_does_not_take_the_site_over(tmp_path):
    with two_sites(tmp_path) as (federation, clients):
        eu, us = clients.values()
        load(eu, "first"), load(us, "first")
        for _ in range(3):  # so that the old disk has seen more elections than the new ones will
            federation.restart("us")
            federation.wait_ready("us")
        federation.snapshot("us", "n2")
        run(eu, "before")
        federation.wipe("us")
        federation.wait_ready("us")
        await_loss(us)
        until(us.rows.datasets, PATIENCE_S)
        load(us, "first", replay=True)
        resume(us)
        load(us, "new")
        federation.roll_back("us", "n2")
        federation.wait_ready("us")
        assert run(eu, "after").n_samples_ == 60
        assert [each.id for each in us.rows.loads("d")] == ["first", "new"]


@pytest.mark.parametrize(("site", "other"), [SITES, SITES[::-1]])
def test_a_job_that_was_open_at_the_snapshot_ends_though_its_version_is_gone(tmp_path, site, other):
    with two_sites(tmp_path, keep_versions=1, version_lease_s=1) as (federation, clients):
        home, restored = clients["eu"], clients[site]
        load(restored, "monday", seal="monday")
        home.jobs.submit(JobRequest(model="m", wait_for_seal="monday"), "monday")
        until(lambda: restored.jobs.jobs(), PATIENCE_S)
        federation.pause(site), federation.snapshot(site), federation.resume(site)
        load(clients[other], "monday", seal="monday")
        home.jobs.wait("monday", PATIENCE_S)
        load(restored, "tuesday")
        run(home, "tuesday")
        for client in clients.values():
            until(lambda: [v.version for v in client.versions.history("m")] == [2], PATIENCE_S)  # noqa: B023
        federation.roll_back(site)
        federation.wait_ready(site)
        await_loss(restored)
        load(restored, "tuesday", replay=True)
        resume(restored)
        assert run(home, "wednesday").n_samples_ == 60
        assert [client.jobs.wait("monday", 40).version for client in clients.values()] == [1, 1]
        home.jobs.delete_model("m")


def test_a_replay_s_new_items_wait_for_the_site_that_has_the_lost_ones(tmp_path):
    with two_sites(tmp_path) as (federation, clients):
        eu, us = clients.values()
        load(eu, "first")
        federation.pause("eu"), federation.snapshot("eu"), federation.resume("eu")
        load(us, "theirs", ["jazz", "bop"])
        load(eu, "own", ["metal", "punk"])
        eu.jobs.wait_dataset_declared("d")
        expected = run(eu, "before").transform(fan := [{"metal": 1}])
        federation.kill("us")
        federation.roll_back("eu")
        federation.wait_ready("eu")
        await_loss(eu)
        load(eu, "own", ["metal", "punk"], replay=True)
        federation.start("us")
        federation.wait_ready("us")
        resume(eu)
        for client in Client(eu.connection), us:
            assert np.array_equal(client.model("m", 1, wait_s=PATIENCE_S).transform(fan), expected)
        assert eu.rows.catalogue("d") == us.rows.catalogue("d")
        before, after = us.model("m", 1), run(eu, "after")
        assert after.manifest.solution.entries == before.manifest.solution.entries


def test_a_site_resumes_as_reloaded_only_with_its_lost_load_and_quarantine(tmp_path):
    with two_sites(tmp_path) as (federation, clients):
        eu, us = clients.values()
        load(eu, "monday"), load(us, "monday")
        federation.pause("us"), federation.snapshot("us"), federation.resume("us")
        load(us, "tuesday")
        us.rows.quarantine("d", "monday0")
        run(eu, "before")
        federation.roll_back("us")
        federation.wait_ready("us")
        await_loss(us)
        with pytest.raises(Conflict, match=r"dataset d: load tuesday, saved at .*; a quarantine"):
            resume(us)
        load(us, "tuesday", replay=True)
        with pytest.raises(Conflict, match="dataset d: a quarantine"):
            resume(us)
        us.rows.quarantine("d", "monday0")
        resume(us)
        assert run(eu, "after").n_samples_ == 59
