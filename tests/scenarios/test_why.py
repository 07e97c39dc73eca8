"""`farspan job why` names each fault. tests/jobs/test_faults.py has more, from Python."""

import itertools
import time

import pytest
import scipy.sparse

from farspan import Client
from farspan.jobs.api import JobRequest
from farspan.sim.federation import Federation
from farspan.sim.wan import Wan
from farspan.specs import ModelSpec, SolverSettings
from tests.scenarios.commands import Terminal

SITES = ["a", "b", "c"]
ROWS, COLUMNS, K = 500, 4000, 8
PATIENCE_S = 120
# Without the codec, even these few columns make messages that are long enough to time a link by.
ENDLESS = JobRequest(model="m", settings=SolverSettings(method="float32", rounds=1000))
NUMBERS = itertools.count()


@pytest.fixture(scope="module")
def federation(tmp_path_factory):
    folder, wan = tmp_path_factory.mktemp("why"), Wan(min_round_trip_ms=10, max_round_trip_ms=30)
    with Federation(folder, SITES, wan=wan, policy="open", threads=1) as federation:
        home = Client(federation.connect("a"))
        home.rows.create_dataset("d", columns=COLUMNS)
        home.jobs.create_model(ModelSpec(name="m", dataset="d", k=K))
        home.jobs.wait_declared("m")
        for seed, site in enumerate(SITES):
            rows = scipy.sparse.random_array((ROWS, COLUMNS), density=0.02, rng=seed)
            Client(federation.connect(site)).ingest("d", rows)
        yield federation


@pytest.fixture
def job(federation):
    """A job in its rounds. Afterwards, the federation is mended."""
    jobs = Client(federation.connect("a")).jobs
    name = jobs.submit(ENDLESS, f"j{next(NUMBERS)}").job
    until(lambda: (progress := jobs.status(name).progress) and progress.round)
    yield name
    federation.heal()
    for site in SITES:
        federation.start(site)
        federation.fill_disk(site, full=False)
        for node in federation.nodes(site):
            federation.isolate(site, node, isolated=False)
    federation.wait_ready()
    jobs.cancel(name)


def until(condition):
    deadline_s = time.monotonic() + PATIENCE_S
    while not (value := condition()):
        assert time.monotonic() < deadline_s
        time.sleep(0.1)
    return value


def named(federation, job, kind, subjects, saying):
    """Ask at the home until the fault is named, and return all findings."""

    def ask():
        findings = Terminal(federation, "a", "submitter")("job", "why", job)["findings"]
        about = [f for f in findings if f["kind"] == kind and f["subject"] in subjects]
        return any(saying in finding["cause"] for finding in about) and findings

    return until(ask)


def test_a_dead_gateway(federation, job):
    federation.kill("b", node := federation.leader("b"))
    named(federation, job, "node", [f"b/{node}"], "down or cut off")


@pytest.mark.parametrize("one_way", [False, True])
def test_an_isolated_node(federation, job, one_way):
    federation.isolate("c", "n1", one_way=one_way)
    named(federation, job, "node", ["c/n1"], "down or cut off")


def test_one_full_disk_at_another_site(federation, job):
    federation.fill_disk("b", "n2")
    named(federation, job, "node", ["b/n2"], "No space left")


@pytest.mark.parametrize("pair", ["bc", "ba"])
def test_a_link_that_is_cut_one_way(federation, job, pair):
    federation.cut(*pair, one_way=True)
    named(federation, job, "link", ["->".join(pair), "->".join(pair[::-1])], "cannot reach")


def test_a_thin_link(federation, job):
    federation.slow("b", "c", mbit_s=2)
    named(federation, job, "link", ["b->c", "c->b"], "Mbit/s")


def test_a_dead_site_but_not_the_nodes_that_wait_for_it(federation, job):
    federation.kill("c")
    time.sleep(4)  # every open task is now older than one that counts as slow
    findings = named(federation, job, "site", ["c"], "down or cut off")
    assert not [finding for finding in findings if "for its node" in finding["cause"]]


def test_an_unsealed_site(federation):
    submitter = Terminal(federation, "a", "submitter")
    submitter("job", "submit", "m", "--id", "sealed", "--seal", "monday")
    for site in "ab":
        Terminal(federation, site, "loader")("rows", "seal", "d", "monday")
    findings = named(federation, "sealed", "seal", ["c"], "waiting for seal monday")
    assert [finding["subject"] for finding in findings if finding["kind"] == "seal"] == ["c"]
    submitter("job", "cancel", "sealed")


def test_the_byte_cap(federation):
    """The estimate assumes a typical job, and these rows have no gap to converge on."""
    submitter, request = Terminal(federation, "a", "submitter"), ["m", "--loss", "1e-6"]
    cap_bytes = submitter("job", "plan", *request)["wan_bytes"] + 600_000
    submitter("job", "submit", *request, "--id", "capped", "--cap", cap_bytes, "--wait", code=3)
    named(federation, "capped", "ending", ["a"], "cap")
