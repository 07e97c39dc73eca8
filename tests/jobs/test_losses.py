"""Whole sites are wiped or restored from a backup."""

import asyncio

import pytest

from farspan.errors import Refused
from farspan.jobs.api import JobRequest, Resume
from farspan.rows.batch import Batch
from farspan.specs import ModelSpec
from tests.jobs.stage import SITES, on_stage
from tests.jobs.test_identity import add_unheard
from tests.support.site import eventually


def behind(stage, at):
    losses = stage.services(at).jobs.sites.losses()
    return {loss.site for loss in losses if loss.settlement is None}


async def named_everywhere(stage, *sites):
    await eventually(lambda: all(behind(stage, at) == set(sites) for at in SITES))


async def refusal(stage, job, **request):
    with pytest.raises(Refused) as error:
        await stage.commit(job, **request)
    return str(error.value)


@on_stage()
async def test_a_wiped_site_stops_jobs_until_its_admin_accepts_the_loss_on_the_record(stage):
    assert not (await stage.commit("j1")).losses
    await stage.lose("c")
    assert "site c was wiped or restored" in await refusal(stage, "j2")
    await named_everywhere(stage, "c")
    await eventually(lambda: stage.latest() == [1, 1, 1])

    await stage.operator["a"].resume(Resume(rows="lost"))  # only its own admin has a say
    assert "site c was wiped or restored" in await refusal(stage, "j3")
    await stage.operator["c"].resume(Resume(rows="lost", note="fire"))
    await named_everywhere(stage)
    for job in ("j4", "j5"):
        manifest = await stage.commit(job)
        (loss,) = manifest.losses
        assert (manifest.solution.rows, loss.site, loss.since_us) == (2, "c", 0)
        assert (loss.settlement.rows, loss.settlement.by) == ("lost", "admin@c")


@on_stage()
async def test_a_restored_site_is_found_though_it_loads_more_than_it_lost_and_no_job_saw_the_rest(
    stage,
):
    await stage.put("c", "leaves")
    await stage.commit("j1")
    await stage.back_up("c")
    erased = await stage.rows["c"].put("d", "gone", Batch.erasing(["leaves"]))
    await eventually(lambda: stage.table("b").history.heard_from("c").mark.time_us > erased.time_us)
    await asyncio.gather(stage.stop("a"), stage.stop("b"))
    await stage.lose("c")
    for number in range(5):
        await stage.put("c", f"new{number}", replay=True)
    await asyncio.gather(stage.start("a"), stage.start("b"))
    assert "rows erased since then may be back" in await refusal(stage, "j2")

    await stage.rows["c"].put("d", "gone", Batch.erasing(["leaves"]))
    (loss,) = await stage.operator["c"].resume(Resume(rows="reloaded"))
    assert 0 < loss.since_us < erased.time_us
    assert "before its admin settled" in await refusal(stage, "j3", keep_previous_cut=("c",))
    manifest = await stage.commit("j4")
    assert (manifest.solution.rows, manifest.losses) == (8, [loss])

    await stage.lose("c")  # now it has lost the record of that loss too
    await named_everywhere(stage, "c")
    await stage.operator["c"].resume(Resume(rows="lost", accept_lost_erasures=True))
    losses = (await stage.commit("j5")).losses
    assert [each.settlement.rows for each in losses] == ["reloaded", "lost"]


@pytest.mark.parametrize("restored", [False, True])
@on_stage()
async def test_a_rebuilt_home_gets_its_models_back_and_never_uses_a_number_again(stage, restored):
    await stage.commit("j1")
    if restored:
        await stage.back_up("a")
    await stage.rows["a"].create_dataset("named", items=["x", "y"])
    await stage.jobs["a"].wait_dataset_declared("named")
    await stage.commit("j2")
    await stage.commit("j3")
    await stage.lose("a")
    await named_everywhere(stage, "a")
    assert "site a was wiped or restored" in await refusal(stage, "j4")
    await eventually(lambda: not stage.services("a").jobs.sites.overview().catching_up_with)
    await stage.put("a", "first", replay=True)
    await stage.operator["a"].resume(Resume(rows="reloaded"))
    manifest = await stage.commit("j4")
    assert (manifest.version, manifest.parent, manifest.solution.rows) == (4, 3, 3)
    assert list(await stage.rows["a"].catalogue("named")) == ["x", "y"]


@pytest.mark.parametrize("site", ["a", "c"])
@on_stage()
async def test_a_backup_from_the_middle_of_a_job_ends_it_as_the_other_sites_did(stage, site):
    reached, opened = stage.script.gate("b", "end")
    await stage.submit("j1")
    await reached.wait()
    await stage.back_up(site)
    opened.set()
    await stage.wait("j1")
    await stage.tidy()
    await stage.lose(site)
    await eventually(lambda: not any(stage.table(s).open for s in SITES))
    assert [(await stage.jobs[s].status("j1")).state for s in SITES] == ["committed"] * 3
    await eventually(lambda: stage.latest() == [1, 1, 1])


@on_stage()
async def test_sites_that_hold_the_version_of_a_home_that_is_wiped_are_set_free(stage):
    stage.script.gate("a", "end")
    await stage.submit("j1")
    await eventually(lambda: stage.table("b").job("j1").promised)
    await stage.lose("a")
    for site in ("b", "c"):
        with pytest.raises(Refused, match="lost its record"):
            await stage.wait("j1", site)
    await stage.tidy()
    assert stage.latest() == [None] * 3


@on_stage()
async def test_no_job_runs_on_items_that_a_restored_owner_has_numbered_otherwise(stage):
    await stage.rows["a"].create_dataset("named", items=["x", "y"])
    await stage.jobs["a"].create_model(ModelSpec(name="n", dataset="named", k=1))
    await stage.jobs["a"].wait_declared("n")
    await stage.back_up("a")
    await stage.rows["a"].add_items("named", ["lost"])
    await stage.jobs["a"].wait_dataset_declared("named")
    await stage.commit("j1")
    await asyncio.gather(stage.stop("b"), stage.stop("c"))
    await stage.lose("a")
    await add_unheard(stage, ["other"])
    await asyncio.gather(stage.start("b"), stage.start("c"))
    await named_everywhere(stage, "a")
    await stage.operator["a"].resume(Resume(rows="reloaded"))
    await stage.jobs["a"].submit(JobRequest(model="n"), "j2")
    with pytest.raises(Refused, match="with other items"):
        await stage.wait("j2")


@on_stage()
async def test_the_previous_cut_is_the_last_that_committed(stage):
    await stage.commit("j1")
    await stage.put("c", "bad")
    stage.script.fail("c", "end", Refused("a bad row"))
    await refusal(stage, "j2")
    stage.script.hooks.clear()
    assert (await stage.commit("j3", keep_previous_cut=("c",))).solution.rows == 3
