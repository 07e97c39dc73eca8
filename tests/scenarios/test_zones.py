"""Six real nodes in three zones lose the leader's zone."""

from functools import partial

import pytest

from farspan.cli import main
from farspan.node.status_api import Margin
from farspan.sim.federation import Federation
from tests.scenarios.outages import SETTINGS, Outages, faults
from tests.support.waiting import until

HEALTHY = Margin(disks=1, zone=True)


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    folder, nodes = tmp_path_factory.mktemp("zones"), {"a": 6, "b": 3}
    with Federation(folder, ["a", "b"], nodes, zones=3, **SETTINGS) as federation:
        yield Outages(federation)


def printed_status(site, capsys):
    with pytest.raises(SystemExit):
        main(["status", "--profile", str(site.federation.profile("a"))])
    return capsys.readouterr().out


def test_status_says_that_a_zone_may_fail(site, capsys):
    site.wait_healthy(HEALTHY)
    assert [node.zone for node in site.status().nodes] == ["z0", "z1", "z2"] * 2
    assert "it can now lose any one disk, or any one zone." in printed_status(site, capsys)


@pytest.mark.parametrize("fault", ["killed", "paused", "cut off", "wiped"])
def test_a_zone_is_lost_during_loads_a_job_and_reads(site, fault, capsys):
    federation = site.federation
    strike, undo = faults(federation)[fault]
    site.wait_healthy(HEALTHY)
    leader = federation.leader("a")
    zone = next(zone for zone, nodes in federation.zones("a").items() if leader in nodes)
    try:
        site.outlast(partial(strike, "a", zone))
        if fault != "wiped":
            until(lambda: "and not any one disk, or any one zone" in printed_status(site, capsys))
    finally:
        undo("a", zone)
    site.wait_healthy(HEALTHY)
