"""An erasure that is repeated after a restore keeps its day."""

from datetime import timedelta

from farspan import failpoints
from farspan.rows.batch import Batch
from farspan.rows.expiry import day_of
from tests.jobs.stage import COLUMNS, on_stage
from tests.jobs.test_calendar import pass_days
from tests.rows.test_retention import one
from tests.support.site import eventually


@on_stage()
async def test_a_repeated_erasure_bars_no_lines_of_the_days_since(stage):
    pass_days(0)
    day, rows = day_of(failpoints.now_us()), stage.rows["c"]
    await rows.create_dataset("w", columns=COLUMNS, window_days=30)
    await stage.back_up("c")
    receipt = await rows.erase("w", ["ann"], batch_id="request")
    for site in "a", "b":
        heard = stage.table(site).history.heard_from
        await eventually(lambda: heard("c").mark.time_us > receipt.time_us)  # noqa: B023
    await eventually(lambda: stage.services("a").jobs.erasure_days._table.state.heard)
    pass_days(2)
    await stage.lose("c")
    await eventually(lambda: stage.table("c").history.open_loss())
    await rows.erase("w", ["ann"], batch_id="request")
    await rows.erase("w", ["bo"], batch_id="another")
    both = Batch(["ann", "bo"], [0, 1, 2], [0, 0], [1, 1])
    for offset, erased_rows in (0, 2), (1, 1):
        put = rows.put("w", f"day{offset}", both, day=day + timedelta(offset))
        assert (await put).erased_rows == erased_rows


async def erase_at_c(stage, window_days=30):
    """Returns the day, once site a remembers it, and can give the secret back to any node."""
    pass_days(0)
    await stage.rows["a"].create_dataset("w", columns=COLUMNS, window_days=window_days)
    await stage.jobs["a"].wait_dataset_declared("w")
    receipt = await stage.rows["c"].erase("w", ["ann"], batch_id="request")
    await eventually(lambda: heard(stage, "a").heard.get("c"))
    await eventually(lambda: len(heard(stage, "a").heard_seals["c"]) == 3)
    await eventually(
        lambda: stage.table("a").history.heard_from("c").mark.time_us > receipt.time_us
    )
    return day_of(failpoints.now_us())


def heard(stage, site):
    return stage.services(site).jobs.erasure_days._table.state


async def erase_again_on_empty_folders(stage):
    await stage.lose("c")
    await eventually(lambda: stage.services("c").rows.has_dataset("w"))
    await stage.rows["c"].erase("w", ["ann"], batch_id="request")


@on_stage()
async def test_an_erasure_that_is_repeated_on_empty_folders_keeps_its_day(stage):
    day, rows = await erase_at_c(stage), stage.rows["c"]
    pass_days(2)
    await erase_again_on_empty_folders(stage)
    for offset, erased_rows in (0, 1), (1, 0):
        put = rows.put("w", f"day{offset}", one("ann"), day=day + timedelta(offset))
        assert (await put).erased_rows == erased_rows


@on_stage()
async def test_a_repeated_erasure_keeps_its_time_of_day(stage):
    await erase_at_c(stage, None)

    def asked_us():
        return [each.asked_us for each in stage.services("c").rows.store.state.ledger("w").erased]

    before = asked_us()
    pass_days(0.2)
    await erase_again_on_empty_folders(stage)
    assert asked_us() == before


@on_stage()
async def test_a_site_that_was_restored_is_told_the_days_again(stage):
    await stage.back_up("a")
    await erase_at_c(stage)
    await stage.lose("a")
    await eventually(lambda: stage.table("a").history.open_loss())
    await eventually(lambda: heard(stage, "a").heard.get("c"), 60)
