"""Running a job again under its id gives a version of the present model, or says why not."""

import asyncio

import pytest

from farspan.errors import BadInput, Refused, Unavailable
from farspan.jobs.api import JobRequest, Resume
from farspan.jobs.history_sync import TELL_EVERY_S
from farspan.jobs.renewal import RENEW
from farspan.specs import ModelSpec
from tests.jobs.stage import SITES, on_stage
from tests.support.site import eventually


async def run(stage, at="a", job="night", renew=False, **fields):
    """The id that it ran under, and the rows of its version at that site."""
    job = (await stage.jobs[at].submit(JobRequest(model="m", **fields), job, renew)).job
    number = (await stage.wait(job, at)).version
    await eventually(lambda: not any(stage.table(site).open for site in SITES))
    await stage.services(at).rows.host.log.sync()  # as a node does before it answers a reader
    assert stage.services(at).versions.latest("m") == number
    return job, stage.manifest(at, number).solution.rows


@on_stage()
async def test_a_deleted_models_id_runs_a_job_of_the_new_one(stage):
    assert await run(stage) == ("night", 3)
    await stage.jobs["a"].delete_model("m")
    await stage.jobs["a"].create_model(ModelSpec(name="m", dataset="d", k=3))
    for site in SITES:
        assert await run(stage, site) == ("night.2", 3)
        with pytest.raises(Refused, match="its model was deleted"):
            await stage.wait("night", site)
    assert stage.manifest("c", 2).solution.k == 3


@pytest.mark.parametrize("lost", ["a", "c"])
@on_stage()
async def test_a_restored_site_finds_the_job_that_it_lost(stage, lost):
    await stage.back_up(lost)
    assert await run(stage, lost) == ("night", 3)
    await stage.lose(lost)
    await eventually(stage.services(lost).jobs.sites.losses)
    await stage.operator[lost].resume(Resume(rows="reloaded"))
    for site in SITES:
        assert await run(stage, site) == ("night", 3)
    assert await run(stage, lost, renew=True) == ("night.2", 3)


@on_stage()
async def test_a_job_is_renewed_just_when_it_no_longer_stands(stage):
    assert await run(stage, renew=True) == ("night", 3)
    assert await run(stage, "b", renew=True) == ("night", 3)
    await stage.put("c", "corrected")
    assert await run(stage) == ("night", 3)
    assert await run(stage, renew=True) == ("night.2", 4)
    assert await run(stage, renew=True) == ("night.2", 4)

    async def renewed():
        request = JobRequest(model="m", warm=False)
        return (await stage.jobs["a"].submit(request, "night", True)).job

    reached, go = stage.script.gate("b", "end")
    assert await renewed() == "night.3"
    await reached.wait()
    assert await renewed() == "night.3"
    await stage.rows["b"].erase("d", ["first"])
    assert await renewed() == "night.4"
    await stage.jobs["a"].cancel("night.4")
    go.set()
    assert await run(stage, renew=True, warm=False) == ("night.5", 3)

    await run(stage, job="n" * 64)
    with pytest.raises(BadInput, match="would be too long"):
        await run(stage, job="n" * 64, renew=True, warm=False)
    await stage.stop("c")
    with pytest.raises(Unavailable, match="site c cannot say whether its rows have changed"):
        await stage.services("a").jobs.site.ask_leader(RENEW, ("n" * 64, JobRequest(model="m")))


@on_stage()
async def test_a_restored_home_gets_back_the_limits_that_were_all_it_lost(stage):
    await stage.back_up("a")
    await asyncio.sleep(2 * TELL_EVERY_S)  # for the marks of the new leader
    since_us = stage.services("a").rows.host.log.applied_time_us
    await stage.jobs["a"].set_limits("m", max_row_change=0.2)
    await stage.jobs["a"].wait_declared("m")
    await eventually(lambda: stage.table("b").history.heard_from("a").mark.time_us > since_us, 20)
    await stage.lose("a")
    await eventually(stage.services("a").jobs.sites.losses)
    await stage.operator["a"].resume(Resume(rows="reloaded"))
    assert (await stage.commit("j")).model.max_row_change == 0.2
