"""Open bugs of running jobs."""

from datetime import timedelta

import pytest

from farspan.failpoints import Trap
from farspan.node.status_api import SiteStatus
from farspan.sim.chain import Chain
from tests.engine.test_stragglers import SITE, sites, small_run, workers  # noqa: F401
from tests.leak.rows import ANY_COST, generated


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="exposure goes by day, not by row")
def test_rows_that_come_again_under_a_later_day_keep_their_exposure():
    chain, rows = Chain(2), generated(1500, 300, 10)
    first = chain.job(rows, 2, ANY_COST, policy="private")
    chain.today += timedelta(4)
    second = chain.job(rows, 3, ANY_COST, policy="private")
    spent = sum(each.solution.quality.exposure for each in (first, second))
    assert chain.ledger.spent() == pytest.approx(spent)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a node's trial only computes")
def test_a_node_with_a_slow_disk_is_named(sites):  # noqa: F811
    node = workers(sites)[0]
    sites.arm(SITE, node, {"disk.before_write": Trap("sleep", times=None, sleep_s=0.5)})
    small_run(sites)
    status = sites.connect(SITE).call("GET", "/v1/status", SiteStatus)
    assert any(f"node {node} is slow: its disk" in each.cause for each in status.problems)
