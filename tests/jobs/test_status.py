"""What a site says of its jobs and models."""

import pytest

from farspan.errors import Refused
from farspan.jobs.status import setbacks
from farspan.specs import ModelSpec
from tests.jobs.stage import on_stage
from tests.support.site import eventually


@on_stage()
async def test_a_refusal_shows_until_the_model_publishes_or_is_deleted(stage):
    def reasons():
        return {m: job.reason for m, job in setbacks(stage.services("b").jobs.site).items()}

    async def refuse(job):
        stage.script.fail("a", "start", Refused("site a says no"))
        await stage.submit(job)
        with pytest.raises(Refused):
            await stage.wait(job)
        stage.script.hooks.clear()
        await eventually(lambda: reasons() == {"m": "site a says no"})

    await refuse("first")
    await stage.submit("cancelled", wait_for_seal="never")
    await stage.jobs["a"].cancel("cancelled")
    assert reasons() == {"m": "site a says no"}
    await stage.commit("second")
    assert reasons() == {}
    await refuse("third")
    await eventually(lambda: not stage.table("a").open)
    await stage.jobs["a"].delete_model("m")
    await stage.jobs["a"].create_model(ModelSpec(name="m", dataset="d", k=3))
    await stage.jobs["a"].wait_declared("m")
    await eventually(lambda: reasons() == {})


@on_stage()
async def test_every_site_blames_the_one_that_is_away_and_not_the_home(stage):
    await stage.stop("c")
    await stage.submit()

    async def blamed():
        return list((await stage.jobs["b"].status("j")).waiting_for)

    while await blamed() != ["c"]:
        pass
