"""A night is not reported as served while a job with older rows may still take its place."""

import pytest

from farspan import failpoints
from farspan.errors import NotReady
from farspan.jobs.api import JobRequest
from tests.jobs.stage import SITES, on_stage
from tests.jobs.test_unserved import NIGHT, renewed, seal
from tests.support.site import eventually


async def held_job(stage, job):
    """It has cut its rows, and stays unfinished until the returned event. Others pass."""
    reached, opened = stage.script.gate("b", "end")
    await stage.submit(job)
    await reached.wait()
    del stage.script.hooks["b", "end"]
    return opened


@pytest.mark.parametrize("cancelled", [False, True])
@on_stage()
async def test_a_night_waits_for_a_job_that_came_before_its_seal(stage, cancelled):
    await stage.jobs["a"].submit(NIGHT, "night")
    opened = await held_job(stage, "by-hand")
    await stage.put("b", "night")
    await seal(stage)
    await eventually(lambda: stage.latest() == [1] * len(SITES))
    with pytest.raises(NotReady, match="job by-hand may yet take its place"):
        await stage.jobs["a"].wait("night", timeout_s=0)
    if cancelled:
        await stage.jobs["a"].cancel("by-hand")
    opened.set()
    assert bool((await stage.wait("night")).held_back) != cancelled
    assert await renewed(stage) == ("night" if cancelled else "night.2")


@on_stage()
async def test_but_not_for_one_that_has_its_rows_or_waits_for_the_next_night(stage):
    reached, night_ends = stage.script.gate("b", "end")
    await stage.jobs["a"].submit(NIGHT, "night")
    await stage.submit("tomorrow", wait_for_seal="tomorrow")
    await seal(stage)
    await reached.wait()
    await held_job(stage, "by-hand")
    night_ends.set()
    assert not (await stage.wait("night")).held_back


@on_stage()
async def test_nor_for_one_whose_cutoff_is_still_to_come(stage):
    await stage.jobs["a"].submit(NIGHT, "night")
    await stage.submit("noon", cutoff_us=failpoints.now_us() + 3600 * 10**6, deadline_s=7200)
    await seal(stage)
    assert not (await stage.jobs["a"].wait("night", timeout_s=30)).held_back


async def has_cut(stage, site, job):
    await eventually(lambda: job in stage.services(site).rows.store.state.pins)


@pytest.mark.parametrize("away", [False, True])
@on_stage()
async def test_a_night_waits_for_a_sealed_job_that_a_site_has_cut_for(stage, away):
    await stage.jobs["a"].submit(NIGHT, "night")
    await stage.rows["b"].seal("d", "monday")
    await stage.submit("monday", wait_for_seal="monday")
    await has_cut(stage, "b", "monday")
    await stage.put("b", "night")
    await seal(stage)
    await eventually(lambda: stage.latest() == [1] * len(SITES))
    if away:
        await stage.stop("b")
    with pytest.raises(NotReady, match="job monday may yet take its place"):
        await stage.jobs["a"].wait("night", timeout_s=0)
    if away:
        await stage.start("b")
    for site in "ac":
        await stage.rows[site].seal("d", "monday")
    assert "has older rows" in (await stage.wait("night")).held_back[0]


@on_stage()
async def test_but_not_if_that_site_cut_for_the_night_first(stage):
    await stage.jobs["a"].submit(NIGHT, "night")
    await stage.submit("tomorrow", wait_for_seal="tomorrow")
    await stage.rows["b"].seal("d", "night")
    await has_cut(stage, "b", "night")
    await stage.rows["b"].seal("d", "tomorrow")
    await has_cut(stage, "b", "tomorrow")
    for site in "ac":
        await stage.rows[site].seal("d", "night")
    assert not (await stage.wait("night")).held_back


@on_stage()
async def test_a_job_with_a_cutoff_waits_for_one_that_came_before_that(stage):
    noon_us = failpoints.now_us() + 3600 * 10**6
    await stage.jobs["a"].submit(JobRequest(model="m", cutoff_us=noon_us), "noon")
    opened = await held_job(stage, "by-hand")
    await stage.put("b", "morning")
    failpoints.arm(failpoints.Faults(levels={"clock.offset_s": 3600, "clock.passed_s": 3600}))
    await eventually(lambda: stage.latest() == [1] * len(SITES), 60)
    with pytest.raises(NotReady, match="job by-hand may yet take its place"):
        await stage.jobs["a"].wait("noon", timeout_s=0)
    opened.set()
    assert (await stage.wait("noon")).held_back
