"""What a retired site decided stands, and what it decides afterwards does not."""

import asyncio

import pytest

from farspan.errors import NotReady, Refused
from farspan.jobs.api import Resume, SiteChange
from farspan.jobs.protocol import Stage
from tests.jobs.stage import on_stage
from tests.jobs.test_pasts import commit_and_close
from tests.jobs.test_site_changes import retire
from tests.support.site import eventually


async def held_at_c(stage, job):
    """Site c has promised, and stops. Returns the gate that holds site b back."""
    _, opened = stage.script.gate("b", "end")
    await stage.submit(job)
    deciders = [
        each.jobs._declarations._runner.deciders for each in stage.cluster["a"].services.values()
    ]
    reports = await eventually(lambda: next((d[job]._reports for d in deciders if job in d), None))
    await eventually(lambda: "c" in reports and reports["c"].stage == Stage.HELD)
    await stage.stop("c")
    return opened


@on_stage()
async def test_a_site_that_missed_the_commit_takes_it_from_another(stage):
    await commit_and_close(stage, "j1")
    await stage.put("c", "second")
    (await held_at_c(stage, "j2")).set()
    await eventually(lambda: stage.services("b").versions.latest("m") == 2)
    await stage.stop("a")
    await stage.start("c")
    await retire(stage, "a", heir="b")
    assert (await stage.wait("j2", "c")).state == "committed"
    await eventually(lambda: "j2" in stage.table("c").closed)
    await stage.submit("j3", "b", keep_previous_cut=["c"])
    await stage.wait("j3", "b")
    assert stage.manifest("b", 3).solution.rows == 3


@on_stage()
async def test_a_job_that_no_site_saw_commit_is_refused_at_all(stage):
    await held_at_c(stage, "j")
    await stage.stop("a")
    await stage.start("c")
    await retire(stage, "a", heir="b")
    for site in "bc":
        with pytest.raises(Refused, match="site a was retired"):
            await stage.wait("j", site)
        await eventually(lambda: not stage.table(site).open)  # noqa: B023


@on_stage()
async def test_a_site_that_is_restored_into_the_job_takes_the_commit_too(stage):
    reached, opened = stage.script.gate("c", "end")
    await stage.submit("j")
    await reached.wait()
    await stage.back_up("c")
    opened.set()
    await stage.wait("j", "b")
    await stage.stop("a")
    await retire(stage, "a", heir="b")
    await stage.lose("c")
    assert (await stage.wait("j", "c")).state == "committed"


async def rolled_back_unknown_to_restored_b(stage, retired):
    for job in ("j1", "j2"):
        await commit_and_close(stage, job)
    await stage.back_up("b")
    await stage.stop("a")
    if retired:
        await retire(stage, "a", heir="b")
    await asyncio.gather(stage.stop("b"), stage.stop("c"))
    await stage.start("a")
    await stage.versions["a"].roll_back("m", 1)
    await stage.lose("b")
    await eventually(
        lambda: stage.table("b").held_choices or stage.services("b").versions.choices()
    )
    await stage.operator["b"].sites()
    with pytest.raises(NotReady):
        await stage.versions["b"].open("m")
    await stage.start("c")
    await eventually(lambda: stage.table("b").history.losses and not stage.table("b").unasked)


@on_stage()
async def test_a_retired_site_s_rollback_does_not_reach_a_restored_member(stage):
    await rolled_back_unknown_to_restored_b(stage, retired=True)
    await stage.operator["b"].resume(Resume(rows="reloaded"))
    for site in "bc":
        assert (await stage.versions[site].open("m", wait_s=60)).manifest.version == 2
        assert not stage.services(site).versions.choices()


@on_stage()
async def test_a_member_s_rollback_does(stage):
    await rolled_back_unknown_to_restored_b(stage, retired=False)
    assert (await stage.versions["b"].open("m", wait_s=60)).manifest.version == 1


@on_stage()
async def test_a_withdrawal_is_confirmed_only_once_no_site_can_count_the_consent(stage):
    change = SiteChange(action="retire", sites=("c",), heir="a")
    await stage.operator["a"].consent(change)
    await eventually(lambda: stage.table("b").membership.heard["a"].consents)
    await stage.stop("b")
    with pytest.raises(NotReady, match="site b has not heard"):
        await stage.operator["a"].withdraw(change)
    await stage.start("b")
    await eventually(lambda: not stage.table("b").membership.heard["a"].consents)
    await stage.operator["a"].withdraw(change)
    assert "c" in (await stage.operator["b"].consent(change)).members


@pytest.mark.parametrize("site", "bc")
@on_stage()
async def test_a_retiree_or_a_restored_site_counts_no_withdrawn_consent(stage, site):
    change = SiteChange(action="retire", sites=("c",), heir="a")
    await stage.operator["a"].consent(change)
    await eventually(lambda: stage.table(site).membership.heard["a"].consents)
    await (stage.back_up("b") if site == "b" else stage.stop("c"))
    await stage.operator["a"].withdraw(change)
    await stage.stop("a")
    if site == "b":
        await stage.lose("b")
        await eventually(lambda: stage.table("b").history.losses)
    await stage.operator["b"].consent(change)
    if site == "c":
        await stage.start("c")
        await eventually(lambda: stage.table("c").membership.heard["b"].consents)
    assert not stage.table(site).membership.changes
