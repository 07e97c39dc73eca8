"""`farspan status` and the status page, against real node processes."""

import json
import subprocess
import sys
import time

import pytest
import scipy.sparse

from farspan import Client
from farspan.client.connection import url
from farspan.client.jobs import JobsClient
from farspan.client.rows import RowsClient
from farspan.errors import EXIT_RETRY, NotFound
from farspan.jobs.api import JobRequest
from farspan.rows.batch import Batch
from farspan.sim.federation import Federation
from farspan.specs import ModelSpec

ROWS, COLUMNS = 600, 400


@pytest.fixture
def federation(tmp_path):
    """Sites home and away, with one committed job."""
    with Federation(tmp_path / "sim", ["home", "away"], wan=None, policy="open") as federation:
        RowsClient(federation.connect("home")).create_dataset("ratings", columns=COLUMNS)
        jobs = JobsClient(federation.connect("home", "submitter"))
        jobs.create_model(ModelSpec(name="tastes", dataset="ratings", k=4))
        jobs.wait_declared("tastes")
        for seed, site in enumerate(federation.sites):
            matrix = scipy.sparse.random_array((ROWS, COLUMNS), density=0.05, rng=seed).tocsr()
            batch = Batch.from_matrix([str(row) for row in range(ROWS)], matrix)
            RowsClient(federation.connect(site)).put("ratings", "first", batch)
        jobs.wait(jobs.submit(JobRequest(model="tastes"), "monday").job)
        yield federation


def run_status(federation, *options):
    command = [sys.executable, "-m", "farspan.cli", "status", *options]
    profile = ["--profile", str(federation.profile("home"))]
    return subprocess.run([*command, *profile], capture_output=True, text=True, timeout=60)


def status_showing(federation, text):
    deadline = time.monotonic() + 60
    while text not in (result := run_status(federation)).stdout:
        assert time.monotonic() < deadline, result
    return result


def submit_while_cut_off(federation):
    federation.cut("away")
    JobsClient(federation.connect("home")).submit(JobRequest(model="tastes"), "tuesday")


def test_status_names_what_is_wrong_as_the_site_falls_apart(federation):
    result = status_showing(federation, "committed")
    assert result.returncode == 0
    status = json.loads(run_status(federation, "--json").stdout)
    assert [node["state"] for node in status["nodes"]] == ["up"] * 3
    assert status["models"]["tastes"]["rows"] == 2 * ROWS
    assert [problem for problem in status["problems"] if "disk" not in problem["cause"]] == []
    with pytest.raises(NotFound):
        federation.connect("home").request("GET", "/static/..%2Fstatus.py")

    leader = federation.leader("home")
    first, second = (node for node in federation.nodes("home") if node != leader)
    federation.skew_clock("home", first, offset_s=60)
    assert status_showing(federation, "has a clock").returncode == 0
    federation.kill("home", first)
    status_showing(federation, f"warning: node {first} is down")

    submit_while_cut_off(federation)
    assert status_showing(federation, "site away is unreachable").returncode == EXIT_RETRY

    federation.kill("home", second)
    result = status_showing(federation, "farspan node recover")
    assert "critical: site home has no leader" in result.stdout
    assert result.returncode == EXIT_RETRY

    federation.kill("home", leader)
    result = run_status(federation)
    assert result.returncode == EXIT_RETRY and "site home is unavailable" in result.stderr


def test_looking_at_the_status_costs_one_call_a_site_and_no_job_pays(federation):
    home, started_s = Client(federation.connect("home")), time.monotonic()
    paid_bytes = home.jobs.status("monday").sent_bytes
    for _ in range(12):
        home.connection.call("GET", url("status"))
    most = 1 + (time.monotonic() - started_s) // 2
    calls = [c for c in home.audit.crossings() if c.kind == "call:status.ping"]
    assert 1 <= len(calls) <= most and {call.job for call in calls} == {None}
    assert home.jobs.status("monday").sent_bytes == paid_bytes


def test_an_idle_site_is_not_healthy_with_full_disks_parted_nodes_or_no_link(federation):
    leader = federation.leader("home")
    first, second = (node for node in federation.nodes("home") if node != leader)
    federation.fill_disk("home", first)
    result = run_status(federation)
    assert f"warning: node {first} cannot write" in result.stdout and result.returncode == 0
    federation.fill_disk("home")
    result = run_status(federation)
    assert "too few nodes of site home can write" in result.stdout
    assert result.returncode == EXIT_RETRY
    federation.fill_disk("home", full=False)

    federation.wait_ready()
    leader = federation.leader("home")
    first, second = (node for node in federation.nodes("home") if node != leader)
    federation.part("home", first, second)
    status = federation.connect("home").call(
        "GET", url("status"), address=federation.address("home", leader)
    )
    assert f"nodes {first} and {second} are up, but their link is cut" in str(status["problems"])
    federation.part("home", first, second, parted=False)

    federation.cut("away")
    time.sleep(2)  # for which the last try of the link counts
    result = run_status(federation)
    assert "site away is unreachable" in result.stdout and result.returncode == EXIT_RETRY
