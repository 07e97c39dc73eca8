"""Open bugs of rows and clocks. Each test shows one, and fails until it is fixed."""

import contextlib
from datetime import UTC, datetime, timedelta

import pytest

from farspan import Client, failpoints
from farspan.jobs.api import JobRequest
from farspan.rows import forgotten
from farspan.rows.batch import Batch
from farspan.rows.expiry import day_of
from farspan.sim.federation import Federation
from farspan.specs import ModelSpec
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


@known("of two sites whose clocks differ by days, neither can be trusted to date a window")
def test_a_windows_job_runs_while_one_of_two_sites_is_days_ahead(tmp_path):
    with Federation(tmp_path, ["a", "b"], wan=None, policy="open", threads=1) as federation:
        client, today = Client(federation.connect("a")), datetime.now(UTC).date()
        client.rows.create_dataset("d", 3, window_days=7)
        client.jobs.create_model(ModelSpec(name="m", dataset="d", k=1))
        client.jobs.wait_declared("m")
        batch = Batch(["u", "v", "w"], [0, 1, 2, 3], [0, 1, 0], [1, 2, 5])
        client.rows.put("d", "b", batch, day=today)
        federation.skew_clock("b", offset_s=2 * 86_400)
        job = client.jobs.submit(JobRequest(model="m")).job
        assert client.jobs.status(job, 10).final


@known("a site with empty folders no longer has the key to the days that others remember")
@on_stage()
async def test_an_erasure_that_is_repeated_on_empty_folders_keeps_its_day(stage):
    pass_days(0)
    day, rows = day_of(failpoints.now_us()), stage.rows["c"]
    await stage.rows["a"].create_dataset("w", columns=3, window_days=30)
    await stage.jobs["a"].wait_dataset_declared("w")
    await rows.erase("w", ["ann"], batch_id="request")
    await eventually(lambda: stage.services("a").jobs.erasure_days._table.state.heard)
    pass_days(2)
    await stage.lose("c")
    await eventually(lambda: stage.services("c").rows.has_dataset("w"))
    await rows.erase("w", ["ann"], batch_id="request")
    receipt = await rows.put("w", "b", Batch(["ann"], [0, 1], [0], [1]), day=day + timedelta(1))
    assert receipt.erased_rows == 0
