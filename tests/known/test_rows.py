"""Open bugs of rows and clocks. Each test shows one, and fails until it is fixed."""

import contextlib

import pytest

from farspan import failpoints
from farspan.rows import forgotten
from farspan.rows.batch import Batch
from tests.inputs.test_overlaps import declare, few_receipts, stream
from tests.inputs.test_reruns import at_a_site
from tests.jobs.stage import SITES, on_stage
from tests.jobs.test_calendar import load_window, pass_days, stored_days
from tests.support.site import eventually

# ruff: noqa: F401, F811


def known(reason):
    return pytest.mark.xfail(strict=True, reason=reason, raises=AssertionError)


@known("a dataset keeps the traces of a million forgotten receipts, and no more")
def test_a_retry_of_any_age_loads_once(at_a_site, few_receipts, monkeypatch):
    monkeypatch.setattr(forgotten, "BUCKETS", 1)
    monkeypatch.setattr(forgotten, "KEPT_A_BUCKET", 1)

    @at_a_site
    def story(site):
        declare(site)
        site.client.put("d", "first", batch := Batch(["u"], [0, 1], [0], [1], "add"))
        events = stream(site)
        site.client.put("d", "first", batch)
        site.check([("u", "a", 1), *events])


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
