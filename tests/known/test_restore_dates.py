"""The time from which a restored site may lack rows."""

import pytest

from farspan import failpoints
from tests.jobs.stage import on_stage
from tests.jobs.test_repeats_after_a_restore import loss
from tests.jobs.test_restores import noted
from tests.support.site import eventually


def set_clocks(offset_s):
    failpoints.arm(failpoints.Faults(levels={"clock.offset_s": offset_s}))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its last mark has the leap's time")
@on_stage()
async def test_a_backup_that_was_made_during_a_leap_is_not_dated_late(stage):
    await noted(stage, "b")
    set_clocks(600)
    leap_us = failpoints.now_us()
    await stage.put("b", "leapt")
    await eventually(lambda: stage.table("b").history.dates[-1][1] >= leap_us - 10**6)
    await stage.back_up("b")
    set_clocks(0)
    await stage.put("b", "lost")
    lost_us = failpoints.now_us()
    set_clocks(1200)
    await stage.lose("b")
    assert (await loss(stage)).since_us < lost_us
