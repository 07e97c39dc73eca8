"""Open bugs of running jobs."""

import pytest

from farspan.failpoints import Trap
from farspan.node.status_api import SiteStatus
from tests.engine.test_stragglers import SITE, sites, small_run, workers  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a node's trial only computes")
def test_a_node_with_a_slow_disk_is_named(sites):  # noqa: F811
    node = workers(sites)[0]
    sites.arm(SITE, node, {"disk.before_write": Trap("sleep", times=None, sleep_s=0.5)})
    small_run(sites)
    status = sites.connect(SITE).call("GET", "/v1/status", SiteStatus)
    assert any(f"node {node} is slow: its disk" in each.cause for each in status.problems)
