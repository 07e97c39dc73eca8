"""`farspan status` and the status page, against real node processes."""

import asyncio
import json
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest
import scipy.sparse

from farspan.client.connection import url
from farspan.client.jobs import JobsClient
from farspan.client.rows import RowsClient
from farspan.errors import EXIT_RETRY, NotFound
from farspan.jobs.api import JobRequest
from farspan.rows.batch import Batch
from farspan.sim.federation import Federation
from farspan.specs import ModelSpec
from tests.support.browser import MISSING, browse

ROWS, COLUMNS = 600, 400
MARKUP = "<img src=x onerror=alert(1)>"


@pytest.fixture
def federation(tmp_path):
    """Sites home and away, with one committed job, submitted under a name that is markup."""
    with Federation(tmp_path / "sim", ["home", "away"], wan=None, policy="open") as federation:
        RowsClient(federation.connect("home")).create_dataset("ratings", columns=COLUMNS)
        path = federation.profile("home", "submitter")
        federation.layout.authority("home").issue_profile(path, MARKUP, ["submitter"])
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


def test_looking_at_the_status_sends_nothing_to_other_sites(federation):
    before = None
    while before != (before := federation.link_bytes()):
        time.sleep(1)  # the job's last acknowledgements
    for _ in range(20):
        federation.connect("home").call("GET", url("status"))
    assert federation.link_bytes() == before


@pytest.mark.skipif(bool(MISSING), reason="needs Debian's chromium and libnss3-tools")
def test_the_page_follows_a_site_in_a_browser(federation, tmp_path):
    shots = Path(os.environ.get("FARSPAN_SCREENSHOTS", tmp_path))
    node = next(node for node in federation.nodes("home") if node != federation.leader("home"))
    address = f"https://{federation.address('home', node)}/"
    keys = federation.profile("home"), federation.layout.authority("home").ca_file

    async def look():
        async with browse(tmp_path / "browser", *keys, address) as page:
            await page.shows("#job-title", "Job monday")
            await page.shows("#timeline", "round 1")
            await page.shows("#jobs", MARKUP)
            await page.shows("#models", "1,200")
            assert await page.count("img") == 0
            assert await page.count("#nodes .good") == 3
            assert await page.count("#convergence circle") >= 2
            await page.screenshot(shots / "healthy.png")
            await page.screenshot(shots / "narrow.png", width=400, height=1500)
            assert await page.evaluate("document.documentElement.scrollWidth <= innerWidth")

            submit_while_cut_off(federation)
            await page.shows("#jobs", "waiting for away")
            await page.shows("#problems", "site away is unreachable")
            await page.click("#ask-why")
            await page.shows("#why", "site away is down or cut off")
            await page.screenshot(shots / "cut-off.png")
            await page.click("a[href='#monday']")
            await page.shows("#job-title", "Job monday")

            federation.kill("home", node)
            await page.shows("#verdict", "does not answer")
            assert await page.count("#verdict a") == 2
            assert page.errors == []

    asyncio.run(look())
