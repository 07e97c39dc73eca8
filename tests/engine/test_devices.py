"""Nodes with GPUs and without give the same bits and say what they use."""

import pytest

from farspan.failpoints import Trap
from farspan.node.status_api import SiteStatus
from farspan.sim.federation import Federation
from tests.engine.harness import Run, same_bits, split, tastes
from tests.support.gpu import needs_gpu
from tests.support.waiting import until

MATRICES = split(tastes(9000, 5000, 60), (0.6, 0.4))


def federation_of(folder, **settings):
    return Federation(folder, ["a", "b"], wan=None, policy="open", **settings)


def devices(federation):
    site = federation.sites[0]
    return [federation.health(site, node).device for node in federation.nodes(site)]


def test_a_node_that_finds_no_gpu_uses_its_cpu_and_says_why(tmp_path, monkeypatch):
    monkeypatch.setenv("CUDA_VISIBLE_DEVICES", "")
    mixed = {"a": {"nodes": {"n1": {"device": "gpu"}}}}
    with Federation(tmp_path, ["a"], wan=None, policy="open", overrides=mixed) as federation:
        assert devices(federation) == ["cpu"] * 3
        problems = federation.connect("a").call("GET", "/v1/status", SiteStatus).problems
        assert [p.subject for p in problems if "its CPU in place of a GPU: " in p.cause] == ["a/n1"]


@pytest.fixture(scope="module")
def reference(tmp_path_factory):
    with federation_of(tmp_path_factory.mktemp("cpus")) as federation:
        model = Run(federation, MATRICES, 24).fit()
        assert model.components_.any() and model.mean_.any()
    return model


@needs_gpu
def test_a_mixed_site_loses_its_gpu_node_mid_job(tmp_path, reference):
    mixed = {"a": {"nodes": {"n0": {"device": "cpu"}, "n2": {"device": "cpu"}}}}
    with federation_of(tmp_path, device="gpu", overrides=mixed) as federation:
        assert [device == "cpu" for device in devices(federation)] == [True, False, True]
        run = Run(federation, MATRICES, 24)
        assert same_bits(run.fit(), reference)
        assert devices(federation)[1] != "cpu"
        trap = Trap("sleep", times=None, sleep_s=0.1)
        federation.arm("a", federation.leader("a"), {"engine.after_message": trap})
        job, jobs = run.submit(), run.clients[0].jobs
        until(lambda: (progress := jobs.status(job).progress) and progress.round >= 1)
        federation.kill("a", "n1")
        assert same_bits(run.wait(job), reference)
