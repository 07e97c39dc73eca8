"""A wrong clock does not make a private site take a job for one that it has forgotten."""

import pytest

from farspan.failpoints import Faults, arm
from tests.exposure.test_refunds import back_up
from tests.exposure.test_unfinished import all_closed, resume
from tests.jobs.stage import on_stage


@on_stage()
@pytest.mark.parametrize("site", ["a", "b"], ids=["the home", "another site"])
async def test_a_clock_that_was_behind_ends_no_job_after_a_settled_loss(stage, site):
    await back_up(stage, site)
    await stage.put(site, "late")
    await stage.commit("second")
    await stage.lose(site)
    await resume(stage, site)
    await stage.commit("third")
    arm(Faults(levels={"clock.offset_s": -600}))
    reached, opened = stage.script.gate(site, "start")
    await stage.submit("night")
    await reached.wait()
    await stage.stop(site)
    arm(Faults(levels={"clock.offset_s": 0}))
    opened.set()
    await stage.start(site)
    await all_closed(stage)
    night = stage.table("c").job("night")
    assert night.committed, night.outcome.reason
