"""A deletion takes no model's rows, and no later rows of a site that was away, in silence."""

import asyncio

import pytest

from farspan.errors import Conflict, NotFound, NotReady, Refused, Unavailable
from farspan.jobs import unseen
from farspan.jobs.api import JobRequest, Resume
from farspan.jobs.declarations import Declarations
from farspan.jobs.membership_sync import MembershipSync
from farspan.jobs.models import create_model
from farspan.rows.batch import Batch
from farspan.specs import ModelSpec
from tests.jobs.stage import SITES, on_stage
from tests.jobs.test_disputes import disputes
from tests.jobs.test_pasts import clean_up, commit_and_close, declare
from tests.jobs.test_site_changes import retire
from tests.support.site import eventually

NEW = ModelSpec(name="n", dataset="d", k=1)


async def alone(stage, site):
    await asyncio.gather(*(stage.stop(other) for other in SITES if other != site))
    if not stage.cluster[site].hosts:
        await stage.start(site)


async def together(stage):
    await asyncio.gather(*(stage.start(site) for site in SITES if not stage.cluster[site].hosts))


def losses(stage, site):
    return [loss.dataset for loss in stage.table(site).history.losses]


@on_stage()
async def test_rows_that_a_cut_off_site_takes_after_a_deletion_are_a_loss(stage):
    await stage.rows["a"].create_dataset("e", columns=4)
    await stage.jobs["a"].create_model(ModelSpec(name="other", dataset="e", k=1))
    await stage.commit("j1")
    await eventually(lambda: not any(stage.table(site).open for site in SITES))
    await stage.stop("c")
    await clean_up(stage, "a")
    await declare(stage, "a", wait=False)
    await alone(stage, "c")
    await stage.put("c", "new")
    await together(stage)
    with pytest.raises(Refused, match="deleted while site c was away"):
        await stage.commit("j2")
    await stage.jobs["a"].submit(JobRequest(model="other"), "j3")
    await stage.wait("j3")

    await stage.jobs["a"].wait_declared("m")
    await stage.put("c", "new")
    await stage.operator["c"].resume(Resume(rows="reloaded"))
    manifest = await stage.commit("j4")
    assert manifest.solution.rows == 1
    assert [(loss.site, loss.dataset) for loss in manifest.losses] == [("c", "d")]


@on_stage()
async def test_rows_that_it_took_before_the_deletion_are_none(stage):
    await alone(stage, "c")
    await stage.put("c", "untold")
    await alone(stage, "a")
    await stage.start("b")
    await clean_up(stage, "a")
    await declare(stage, "a", wait=False)
    await stage.start("c")
    manifest = await stage.commit("j")
    assert (manifest.solution.rows, manifest.losses) == (0, [])


@on_stage()
async def test_a_batch_that_arrives_while_the_rows_are_judged_is_judged_too(stage, monkeypatch):
    report, late = unseen.Unseen.report, []

    async def then_a_batch(judge, dataset):
        await report(judge, dataset)
        if judge._site.name == "c" and not late:
            await deleted.wait()
            late.append(await judge._site.rows.put("d", "late", Batch(["u"], [0, 1], [0], [1])))

    deleted = asyncio.Event()
    monkeypatch.setattr(unseen.Unseen, "report", then_a_batch)
    await clean_up(stage, "a")
    deleted.set()
    await eventually(lambda: not stage.services("c").rows.has_dataset("d"))
    assert losses(stage, "c") == ["d"]


@on_stage()
async def test_a_model_that_a_site_has_yet_to_deliver_keeps_its_dataset(stage, monkeypatch):
    await stage.jobs["a"].delete_model("m")
    monkeypatch.setattr(Declarations, "_due", lambda _self, _peer: iter(()))
    monkeypatch.setattr(unseen, "ASK_TIMEOUT_S", 30)
    monkeypatch.setattr(unseen, "CALL_TIMEOUT_S", 30)
    await stage.jobs["b"].create_model(NEW)
    with pytest.raises(Conflict, match=r"model n uses dataset d.* at site b"):
        await stage.rows["a"].delete_dataset("d")
    assert all(stage.services(site).rows.has_dataset("d") for site in SITES)


@pytest.mark.parametrize("confirmed", [False, True])
@on_stage()
async def test_a_site_that_was_away_with_such_a_model_reports_it_and_its_rows(
    stage, monkeypatch, confirmed
):
    """Earlier releases confirmed one without the owner's word. Now it stays unconfirmed."""
    await stage.jobs["a"].delete_model("m")
    await alone(stage, "b")
    if confirmed:
        monkeypatch.setattr("farspan.jobs.models.claim", lambda *_: asyncio.sleep(0))
        await stage.jobs["b"].create_model(NEW)
    else:
        with pytest.raises(Unavailable, match="needs the word of site a"):
            await create_model(stage.services("b").jobs.site, NEW)
    await alone(stage, "a")
    await stage.rows["a"].delete_dataset("d")
    await together(stage)
    await eventually(lambda: not stage.services("b").rows.has_dataset("d"))
    assert losses(stage, "b") == ["d"]
    assert [each.subject for each in disputes(stage, "b")] == ["model n"]


@on_stage()
async def test_a_site_that_comes_back_asks_before_it_takes_rows(stage, monkeypatch):
    hear, asked = MembershipSync._hear, asyncio.Event()

    async def slowly(sync, peer, view):
        if sync._site.name == "c":
            await asked.wait()
            await asyncio.sleep(0.5)  # a batch that does not wait has its receipt by then
        await hear(sync, peer, view)

    await stage.stop("c")
    await clean_up(stage, "a")
    await declare(stage, "a", wait=False)
    monkeypatch.setattr(MembershipSync, "_hear", slowly)
    monkeypatch.setattr("farspan.jobs.site.SETTLING_S", 60)
    await stage.start("c")
    asked.set()
    (receipt,) = await asyncio.gather(stage.put("c", "new"), return_exceptions=True)
    manifest = await stage.commit("j")
    assert manifest.solution.rows == (not isinstance(receipt, NotReady | NotFound))


@on_stage()
async def test_a_batch_that_a_cut_off_site_confirms_again_is_a_loss_too(stage):
    await stage.stop("c")
    await clean_up(stage, "a")
    await declare(stage, "a", wait=False)
    await alone(stage, "c")
    await stage.put("c", "first")
    await together(stage)
    with pytest.raises(Refused, match="deleted while site c was away"):
        await stage.commit("j")


@on_stage()
async def test_the_owner_hears_of_a_repeat_so_that_a_later_deletion_is_no_loss(stage, monkeypatch):
    monkeypatch.setattr(unseen, "REPEAT_EVERY_US", 0)

    def told_us():
        return stage.table("c").history.told_to("a").confirmed.time_us

    receipt = await stage.put("c", "once")
    await eventually(lambda: told_us() > receipt.time_us)
    await stage.put("c", "once")
    repeat_us, _ = await eventually(lambda: stage.table("c").repeats.get("d"))
    await eventually(lambda: told_us() > repeat_us)


@pytest.mark.parametrize("late_rows", [False, True])
@pytest.mark.parametrize("fate", ["retired", "wiped"])
@on_stage()
async def test_a_deletion_is_dated_after_its_owner_has_gone(stage, fate, late_rows):
    await commit_and_close(stage, "j")
    await stage.stop("c")
    await clean_up(stage, "a")
    await eventually(lambda: not stage.services("b").rows.has_dataset("d"))
    await alone(stage, "c")
    if late_rows:
        await stage.put("c", "late")
    await stage.start("b")
    await (retire(stage, "a", heir="b") if fate == "retired" else stage.lose("a"))
    await eventually(lambda: not stage.services("c").rows.has_dataset("d"), 60)
    assert losses(stage, "c") == ["d"] * late_rows
