"""A dataset is deleted only once every site has closed it, so no site guesses what was meant."""

import asyncio

import msgspec
import pytest

from farspan import failpoints
from farspan.errors import Conflict, Forbidden, NotReady, Refused
from farspan.jobs import closings
from farspan.jobs.api import Model, Resume
from farspan.jobs.commands import Command, Create
from farspan.jobs.declarations import Declarations
from farspan.jobs.state import Jobs
from farspan.jobs.tombstones import Tombstones
from farspan.jobs.transitions import apply
from farspan.sitelog.table import Entry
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


def losses(stage):
    return [(site, x.dataset) for site in SITES for x in stage.table(site).history.losses]


def holders(stage, sites=SITES):
    return [site for site in sites if stage.services(site).rows.has_dataset("d")]


def is_closed(stage, site):
    return bool(stage.table(site).closing(stage.services(site).rows.dataset("d")))


async def begin_without(stage, away):
    """Site a begins to delete dataset d, and all but one site agree."""
    await stage.jobs["a"].delete_model("m")
    await eventually(lambda: not any(stage.table(site).models for site in SITES))
    await stage.jobs["a"].wait_dataset_declared("d")
    await stage.stop(away)
    await ask_in_vain(stage)


async def ask_in_vain(stage):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(closings, "AGREEMENT_WAIT_S", 0)
        with pytest.raises(NotReady, match=r"no row has gone yet.*--withdraw"):
            await stage.rows["a"].delete_dataset("d")
    await eventually(
        lambda: [each.closed for each in stage.table("a").closings.values()] == [["b"]]
    )


@on_stage()
async def test_no_row_goes_while_a_site_is_away_and_all_go_once_it_is_back(stage):
    await begin_without(stage, "c")
    for site in "ab":
        with pytest.raises(NotReady, match="site a is deleting dataset d"):
            await stage.put(site, "doomed")
        with pytest.raises(NotReady, match="site a is deleting dataset d"):
            await stage.jobs[site].create_model(NEW)
    assert "once site c has agreed" in disputes(stage, "a")[0].advice
    await stage.stop("a")
    await together(stage)
    await eventually(lambda: not holders(stage), 60)
    assert (await stage.rows["a"].delete_dataset("d")).name == "d"  # as a scheduler retries
    with pytest.raises(Conflict, match="already deleted"):
        await stage.rows["a"].withdraw_deletion("d")
    await declare(stage, "a")
    await stage.put("c", "new")
    manifest = await stage.commit("j")
    assert (manifest.solution.rows, manifest.losses) == (1, [])


@on_stage()
async def test_a_withdrawal_keeps_every_row_and_reaches_a_site_that_was_away(stage):
    await begin_without(stage, "c")
    with pytest.raises(Forbidden, match="site a"):
        await stage.rows["b"].withdraw_deletion("d")
    await stage.stop("b")
    for _ in range(2):
        await stage.rows["a"].withdraw_deletion("d")
    await stage.put("a", "second")
    await together(stage)
    await eventually(lambda: not is_closed(stage, "b"), 60)
    await stage.put("b", "second")
    await declare(stage, "a")
    assert (await stage.commit("j")).solution.rows == 5


@on_stage()
async def test_an_agreement_does_not_count_for_a_later_deletion(stage, monkeypatch):
    await begin_without(stage, "c")
    await stage.rows["a"].withdraw_deletion("d")
    await eventually(lambda: not is_closed(stage, "b"))
    monkeypatch.setattr(Declarations, "_sendable", lambda _self, _peer: iter(()))
    await stage.jobs["b"].create_model(NEW)
    await stage.start("c")
    monkeypatch.setattr(closings, "AGREEMENT_WAIT_S", 60)
    with pytest.raises(Conflict, match=r"model n uses dataset d.* at site b"):
        await stage.rows["a"].delete_dataset("d")
    await eventually(lambda: not any(is_closed(stage, site) for site in SITES), 60)
    assert holders(stage) == list(SITES)


@on_stage()
async def test_a_model_that_only_an_absent_site_has_keeps_its_dataset(stage):
    await begin_without(stage, "c")
    await alone(stage, "c")
    await stage.jobs["c"].create_model(NEW)
    await stage.put("c", "late")
    await together(stage)
    await eventually(lambda: not any(is_closed(stage, site) for site in "ab"), 60)
    await stage.jobs["c"].wait_declared("n")
    await declare(stage, "a")
    manifest = await stage.commit("j")
    assert (manifest.solution.rows, manifest.losses) == (4, [])


@pytest.mark.parametrize("point", ["before", "after"])
@on_stage()
async def test_a_deletion_outlasts_its_owner_s_restart(stage, point):
    name = f"jobs.{point}_decide_deletion"
    failpoints.arm(failpoints.Faults({name: failpoints.Trap("raise", times=None)}))
    await begin_without(stage, "c")
    await stage.start("c")
    await eventually(lambda: failpoints.report().fired.get(name), 60)
    if point == "after":
        with pytest.raises(Conflict, match="already deleted"):
            await stage.rows["a"].withdraw_deletion("d")
    await stage.stop("a")
    assert holders(stage, "bc") == ["b", "c"]
    failpoints.reset()
    await stage.start("a")
    await eventually(lambda: not holders(stage), 60)
    assert not losses(stage)


@on_stage()
async def test_a_restored_owner_does_not_go_on_with_a_deletion_that_was_withdrawn(stage):
    await begin_without(stage, "c")
    await stage.back_up("a")
    await stage.rows["a"].withdraw_deletion("d")
    await stage.stop("a")
    await stage.start("c")
    await stage.lose("a")
    await eventually(lambda: stage.table("a").history.losses and not stage.table("a").unasked, 60)
    await stage.operator["a"].resume(Resume(rows="reloaded"))
    await eventually(lambda: not any(is_closed(stage, site) for site in SITES), 60)
    await declare(stage, "a")
    assert (await stage.commit("j")).solution.rows == 3


@on_stage()
async def test_retiring_the_absent_site_ends_the_wait(stage):
    await begin_without(stage, "c")
    await retire(stage, "c")
    await eventually(lambda: not holders(stage, "ab"), 60)


@on_stage()
async def test_retiring_the_owner_reopens_the_dataset(stage):
    await begin_without(stage, "c")
    await stage.stop("a")
    await stage.start("c")
    await retire(stage, "a", heir="b")
    await eventually(lambda: not is_closed(stage, "b"))
    await stage.put("b", "second")


@on_stage()
async def test_a_site_that_was_restored_to_before_its_agreement_obeys_with_a_loss(stage):
    await commit_and_close(stage, "j1")
    await stage.back_up("c")
    await clean_up(stage, "a")
    await declare(stage, "a")
    await stage.lose("c")
    await eventually(lambda: stage.table("c").history.losses and not stage.table("c").unasked, 60)
    await stage.operator["c"].resume(Resume(rows="lost"))
    assert (await stage.commit("j2")).solution.rows == 0


@on_stage()
async def test_rows_that_go_without_a_site_s_agreement_are_a_loss(stage):
    """As when it missed a deletion that an earlier release made."""
    await stage.jobs["a"].delete_model("m")
    rows = stage.services("a").rows
    await rows.delete("d", 1, id=rows.dataset("d").id)
    await eventually(lambda: not holders(stage), 60)
    assert losses(stage) == [("b", "d"), ("c", "d")]
    await declare(stage, "a")
    with pytest.raises(Refused, match="was deleted while site"):
        await stage.commit("j")


@on_stage()
async def test_a_site_that_has_yet_to_obey_takes_no_rows(stage, monkeypatch):
    monkeypatch.setattr(Tombstones, "_new_datasets", lambda _self, _view: [])
    await clean_up(stage, "a")
    await eventually(lambda: stage.table("b").membership.heard["a"].deleted_datasets)
    with pytest.raises(NotReady, match="site a has deleted dataset d"):
        await stage.put("b", "doomed")
    assert disputes(stage, "b")


def test_the_entries_of_earlier_releases_end_as_they_did():
    state, model = Jobs(), Model(NEW, "b", 1, 0, "id")

    def run(**fields):
        apply(state, msgspec.convert(msgspec.to_builtins(fields), Command), Entry(1, 1))

    drop = {"type": "DropDataset", "name": "d", "dataset": "x/0", "began": ["d/x", [1, 2]]}
    run(type="NoteRepeat", dataset="d", proposed=[1, 2])
    run(type="KeepDrop", key="d/x", drop={"began": [1, 2], "heard_us": {}})
    run(type="Claim", model=model, dataset="x/0")
    with pytest.raises(Conflict):
        run(**drop)
    run(**drop, void=["id"])
    with pytest.raises(Conflict, match="being deleted"):
        apply(state, Create(model, "x/0"), Entry(1, 1))
    apply(state, Create(model, "y/1"), Entry(1, 1))
    assert state.models == {"n": model}


@on_stage()
async def test_an_erasure_works_while_a_deletion_waits_and_outlasts_it(stage):
    await begin_without(stage, "c")
    for site in "ab":
        assert (await stage.rows[site].erase("d", ["first"], within_s=0)).found == 1
    await eventually(lambda: stage.services("b").rows.holdings("d").erasures[0].done, 60)
    await stage.start("c")
    await eventually(lambda: not holders(stage), 60)
    await declare(stage, "a")
    assert [(await stage.put(site, "first")).erased_rows for site in SITES] == [1, 1, 0]
    assert (await stage.commit("j")).solution.rows == 1
