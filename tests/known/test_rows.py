"""Open bugs of rows and clocks. Each test shows one, and fails until it is fixed."""

import contextlib

import pytest

from farspan import failpoints
from tests.inputs.test_late_erasures import FIRST, ago, destroy, erase, row_files
from tests.inputs.test_reruns import at_a_site
from tests.jobs.stage import SITES, on_stage
from tests.jobs.test_calendar import load_window, pass_days, stored_days
from tests.support.site import eventually

# ruff: noqa: F401, F811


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


@known("which of the batch's rows it had is not kept")
def test_rows_that_a_mended_erasure_let_in_can_be_sent_again_once_lost(at_a_site):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 2)
        for days in 0, 4:
            erase(site, days)
            before = row_files(site)
            site.load(FIRST, load_id="first", as_of=ago(3))
        destroy(site, row_files(site) - before, 1)
        site.load(FIRST, load_id="first", as_of=ago(3))
        assert not site.client.holdings("d").unreadable
