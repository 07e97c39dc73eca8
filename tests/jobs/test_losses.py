"""Whole sites are wiped or restored from a backup."""

import asyncio
import shutil

import pytest

from farspan.errors import Refused
from farspan.jobs.api import Resume
from farspan.rows.batch import Batch
from tests.jobs.stage import SITES, staged
from tests.support.site import eventually


@pytest.fixture
def run(tmp_path):
    async def main(test):
        async with staged(tmp_path) as stage:
            await test(stage)

    return lambda test: asyncio.run(main(test))


async def back_up(stage, site):
    await stage.stop(site)
    for node in stage.cluster[site].nodes:
        folder = stage.cluster[site].data_dir(node)
        shutil.copytree(folder, folder.with_suffix(".backup"))
    await stage.start(site)


async def lose(stage, site):
    """Go back to the backup, or without one, to empty disks."""
    await stage.stop(site)
    for node in stage.cluster[site].nodes:
        folder = stage.cluster[site].data_dir(node)
        shutil.rmtree(folder)
        if folder.with_suffix(".backup").exists():
            shutil.copytree(folder.with_suffix(".backup"), folder)
    await stage.start(site)


def behind(stage, at):
    losses = stage.services(at).jobs.sites.losses()
    return {loss.site for loss in losses if loss.settlement is None}


async def named_everywhere(stage, *sites):
    await eventually(lambda: all(behind(stage, at) == set(sites) for at in SITES))


async def commit(stage, job, **request):
    await stage.submit(job, **request)
    number = (await stage.wait(job)).version
    await eventually(lambda: stage.latest() == [number] * len(SITES))
    return stage.manifest("b", number)


async def refusal(stage, job, **request):
    with pytest.raises(Refused) as error:
        await commit(stage, job, **request)
    return str(error.value)


def test_a_wiped_site_stops_jobs_until_its_admin_accepts_the_loss_on_the_record(run):
    async def test(stage):
        assert not (await commit(stage, "j1")).losses
        await lose(stage, "c")
        assert "site c was wiped or restored" in await refusal(stage, "j2")
        await named_everywhere(stage, "c")
        await eventually(lambda: stage.latest() == [1, 1, 1])

        await stage.operator["a"].resume(Resume(rows="lost"))  # only its own admin has a say
        assert "site c was wiped or restored" in await refusal(stage, "j3")
        await stage.operator["c"].resume(Resume(rows="lost", note="fire"))
        await named_everywhere(stage)
        for job in ("j4", "j5"):
            manifest = await commit(stage, job)
            (loss,) = manifest.losses
            assert (manifest.solution.rows, loss.site, loss.since_us) == (2, "c", 0)
            assert (loss.settlement.rows, loss.settlement.by) == ("lost", "admin@c")

    run(test)


def test_a_restored_site_is_found_though_it_loads_more_than_it_lost_and_no_job_saw_the_rest(run):
    async def test(stage):
        await stage.put("c", "leaves")
        await commit(stage, "j1")
        await back_up(stage, "c")
        erased = await stage.rows["c"].put("d", "gone", Batch.erasing(["leaves"]))
        heard = lambda: stage.services("b").jobs._site.state.history.heard_from("c")  # noqa: E731
        await eventually(lambda: heard().mark.time_us > erased.time_us)
        await asyncio.gather(stage.stop("a"), stage.stop("b"))
        await lose(stage, "c")
        for number in range(5):
            await stage.put("c", f"new{number}")
        await asyncio.gather(stage.start("a"), stage.start("b"))
        assert "rows erased since then may be back" in await refusal(stage, "j2")

        await stage.rows["c"].put("d", "gone", Batch.erasing(["leaves"]))
        (loss,) = await stage.operator["c"].resume(Resume(rows="reloaded"))
        assert 0 < loss.since_us < erased.time_us
        assert "before its admin settled" in await refusal(stage, "j3", keep_previous_cut=("c",))
        manifest = await commit(stage, "j4")
        assert (manifest.solution.rows, manifest.losses) == (8, [loss])

        await lose(stage, "c")  # now it has lost the record of that loss too
        await named_everywhere(stage, "c")
        await stage.operator["c"].resume(Resume(rows="lost"))
        losses = (await commit(stage, "j5")).losses
        assert [each.settlement.rows for each in losses] == ["reloaded", "lost"]

    run(test)


@pytest.mark.parametrize("restored", [False, True])
def test_a_rebuilt_home_gets_its_models_back_and_never_uses_a_number_again(run, restored):
    async def test(stage):
        await commit(stage, "j1")
        if restored:
            await back_up(stage, "a")
        await stage.rows["a"].create_dataset("named", items=["x", "y"])
        await stage.jobs["a"].wait_dataset_declared("named")
        await commit(stage, "j2")
        await commit(stage, "j3")
        await lose(stage, "a")
        await named_everywhere(stage, "a")
        assert "site a was wiped or restored" in await refusal(stage, "j4")
        await eventually(lambda: not stage.services("a").jobs.sites.catching_up_with())
        await stage.put("a", "first")
        await stage.operator["a"].resume(Resume(rows="reloaded"))
        manifest = await commit(stage, "j4")
        assert (manifest.version, manifest.parent, manifest.solution.rows) == (4, 3, 3)
        assert list(await stage.rows["a"].catalogue("named")) == ["x", "y"]

    run(test)


@pytest.mark.parametrize("site", ["a", "c"])
def test_a_backup_from_the_middle_of_a_job_ends_it_as_the_other_sites_did(run, site):
    async def test(stage):
        reached, opened = stage.script.gate("b", "end")
        await stage.submit("j1")
        await reached.wait()
        await back_up(stage, site)
        opened.set()
        await stage.wait("j1")
        await stage.tidy()
        await lose(stage, site)
        await eventually(lambda: not any(stage.services(s).jobs._site.state.open for s in SITES))
        assert [(await stage.jobs[s].status("j1")).state for s in SITES] == ["committed"] * 3
        await eventually(lambda: stage.latest() == [1, 1, 1])

    run(test)


def test_sites_that_hold_the_version_of_a_home_that_is_wiped_are_set_free(run):
    async def test(stage):
        stage.script.gate("a", "end")
        await stage.submit("j1")
        await eventually(lambda: stage.services("b").jobs._site.state.job("j1").promised)
        await lose(stage, "a")
        for site in ("b", "c"):
            with pytest.raises(Refused, match="lost its record"):
                await stage.wait("j1", site)
        await stage.tidy()
        assert stage.latest() == [None] * 3

    run(test)


def test_the_previous_cut_is_the_last_that_committed(run):
    async def test(stage):
        await commit(stage, "j1")
        await stage.put("c", "bad")
        stage.script.fail("c", "end", Refused("a bad row"))
        await refusal(stage, "j2")
        stage.script.hooks.clear()
        assert (await commit(stage, "j3", keep_previous_cut=("c",))).solution.rows == 3

    run(test)
