"""An erasure that is repeated after a restore keeps its day."""

from datetime import timedelta

from farspan import failpoints
from farspan.rows.batch import Batch
from farspan.rows.expiry import day_of
from tests.jobs.stage import COLUMNS, on_stage
from tests.jobs.test_calendar import pass_days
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
