"""Five real nodes with three copies lose two disks, of which one is the leader's."""

import pytest

from farspan.node.status_api import Margin
from farspan.sim.federation import Federation
from tests.scenarios.outages import SETTINGS, Outages, faults
from tests.support.waiting import until

HEALTHY = Margin(disks=2, zone=False)


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    folder, nodes = tmp_path_factory.mktemp("copies"), {"a": 5, "b": 3}
    three = {"a": {"copies": 3}}
    with Federation(folder, ["a", "b"], nodes, overrides=three, **SETTINGS) as federation:
        yield Outages(federation)


@pytest.mark.parametrize(
    ("fault", "gap"), [("killed", 1), ("paused", 2), ("cut off", 3), ("wiped", 4)]
)
def test_two_disks_are_lost_during_loads_a_job_and_reads(site, fault, gap):
    federation, nodes = site.federation, site.federation.nodes("a")
    strike, undo = faults(federation)[fault]
    site.wait_healthy(HEALTHY)
    leader = federation.leader("a")
    pair = [leader, nodes[(nodes.index(leader) + gap) % len(nodes)]]
    try:
        site.outlast(lambda: [strike("a", node) for node in pair])
        if fault == "killed":
            assert [node.role != "follower" for node in site.status().nodes] == [True] * 5
            assert until(lambda: list(site.a.audit.crossings()))
    finally:
        for node in pair:
            undo("a", node)
    site.wait_healthy(HEALTHY)
