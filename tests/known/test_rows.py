"""Open bugs of rows and clocks. Each test shows one, and fails until it is fixed."""

import contextlib

import pytest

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


@known("nothing tells a leap of every site's clocks from the passing of days")
@on_stage()
async def test_days_outlast_a_leap_of_all_clocks(stage):
    days = await load_window(stage)
    pass_days(30)
    with contextlib.suppress(TimeoutError):
        await eventually(lambda: stored_days(stage) != [days] * len(SITES))
    pass_days(0)
    assert stored_days(stage) == [days] * len(SITES)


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
