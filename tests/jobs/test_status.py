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
async def test_a_final_status_gives_the_sites_part_of_the_account_and_not_its_running_meter(stage):
    await stage.commit("j")
    await eventually(lambda: not any(stage.table(site).open for site in stage.jobs))
    statuses = [await jobs.status("j") for jobs in stage.jobs.values()]
    assert sum(status.sent_bytes for status in statuses) == statuses[0].wan_bytes


@on_stage()
async def test_every_site_blames_the_one_that_is_away_and_not_the_home(stage):
    await stage.stop("c")
    await stage.submit()

    async def blamed():
        return list((await stage.jobs["b"].status("j")).waiting_for)

    while await blamed() != ["c"]:
        pass
