"""Open bugs of rows and clocks. Each test shows one, and fails until it is fixed."""

import contextlib

import pytest

from farspan import failpoints
from tests.jobs.stage import SITES, on_stage
from tests.jobs.test_calendar import load_window, pass_days, stored_days
from tests.support.site import eventually


def known(reason):
    return pytest.mark.xfail(strict=True, reason=reason, raises=AssertionError)


@known("a site without room believes a leap of three days, since only deleting can make room")
@on_stage()
async def test_days_outlast_a_short_leap_of_all_clocks_while_disks_are_full(stage):
    days = await load_window(stage)
    sites = [stage.cluster[site] for site in SITES]
    reserves = [site.data_dir(node) / "reserve" for site in sites for node in site.nodes]
    await eventually(lambda: all(path.exists() for path in reserves))
    failpoints.arm(failpoints.Faults(levels={"disk.full": 1}))
    pass_days(2)
    with contextlib.suppress(TimeoutError):
        await eventually(lambda: stored_days(stage) != [days] * len(SITES), 60)
    assert stored_days(stage) == [days] * len(SITES)
