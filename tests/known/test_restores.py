"""Open bugs of restores."""

from tests.jobs.stage import on_stage
from tests.jobs.test_lost_erasures import DAY, lose, told
from tests.known.test_sites import known


async def is_erased_after(stage, erasures):
    """A restore has lost an erasure without an id, and then a readmission, which is repeated."""
    rows = stage.rows["b"]
    await stage.back_up("b")
    await rows.erase("d", ["u"])
    await rows.readmit("d", ["u"], DAY, "back")
    await told(stage, 2)
    await lose(stage)
    for _ in range(erasures):
        await rows.erase("d", ["u"])
    return bool((await rows.readmit("d", ["u"], DAY, "back")).overruled)


@known("without an id, it looks like the repeat of the lost erasure")
@on_stage()
async def test_a_new_erasure_without_an_id_outlasts_an_older_readmission(stage):
    assert await is_erased_after(stage, erasures=1)


@known("without an id, the second looks like a new request")
@on_stage()
async def test_a_repeat_without_an_id_may_be_sent_twice(stage):
    assert not await is_erased_after(stage, erasures=2)
