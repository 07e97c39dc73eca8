"""A job without a site needs nothing from it, and a site that returns acts on no stale view."""

import asyncio
import contextlib
from unittest import mock

import pytest

from farspan.config import Limits
from farspan.errors import NotReady, Refused, Unavailable
from farspan.jobs import repair, state, transitions
from farspan.jobs.api import AgreedChange, JobRequest, SiteChange
from farspan.jobs.catch_up import CatchingUp
from farspan.jobs.commands import Ask, RecordAccount
from farspan.jobs.declarations import Declarations
from farspan.jobs.membership import Membership
from farspan.jobs.site import SiteServices
from farspan.rows.api import Meant
from farspan.specs import ModelSpec, SolverSettings
from tests.exposure.test_totals import private
from tests.jobs.stage import SITES, on_stage
from tests.jobs.test_absence import about_to_commit, consent, latest_at, parted, run_without
from tests.jobs.test_nights import allow_absence
from tests.support.site import eventually


@contextlib.contextmanager
def held(owner, name):
    """Its calls wait until the yielded event is set."""
    go, original = asyncio.Event(), getattr(owner, name)

    async def wait_first(*arguments):
        await go.wait()
        return await original(*arguments)

    with mock.patch.object(owner, name, wait_first):
        yield go


@on_stage()
async def test_an_outage_uses_up_no_room_for_jobs(stage, monkeypatch):
    monkeypatch.setattr(transitions, "MAX_OPEN", 4)
    await allow_absence(stage, "c")
    await stage.stop("c")
    for night in range(5):
        await stage.submit(f"night{night}", deadline_s=0.1)
        await run_without(stage, "c", f"night{night}-partial")
        await eventually(lambda: not (stage.table("a").open or stage.table("b").open))
    await stage.start("c")
    assert (await stage.commit("whole")).parent == 10
    assert (await stage.submit("night0", "c", deadline_s=0.1)).state == "refused"
    assert stage.table("b").void_numbers(stage.table("b").model("m")) == {1, 3, 5, 7, 9}


@on_stage(limits=Limits(max_queued_jobs=1))
async def test_jobs_that_wait_for_a_site_block_none_without_it(stage, monkeypatch):
    monkeypatch.setattr(state, "MAX_RUNNING", 1)
    await allow_absence(stage, "c")
    reached, _ = stage.script.gate("c", "start")
    await stage.submit("waits")
    await reached.wait()
    await stage.stop("c")
    assert (await run_without(stage, "c", "goes-on")).state == "committed"


@on_stage()
async def test_no_copy_is_asked_of_a_site_at_the_expense_of_a_job_without_it(stage):
    await allow_absence(stage, "a")
    await stage.commit("whole")
    reached, _ = stage.script.gate("c", "start")
    await stage.submit(at="c", without=("a",))
    await reached.wait()
    site = stage.services("c").jobs.site
    assert [repair._payer(site, ("m", 1), peer) for peer in "ab"] == [None, "j"]


@pytest.mark.parametrize("at", ["b", "c"])
@on_stage()
async def test_a_model_and_dataset_that_reached_only_one_site_are_enough(stage, at):
    sendable = Declarations._sendable

    def but_to_b(declarations, peer):
        return iter(()) if peer == "b" else sendable(declarations, peer)

    with mock.patch.object(Declarations, "_sendable", but_to_b):
        await stage.rows["a"].create_dataset("e", columns=8)
        await stage.jobs["a"].create_model(ModelSpec(name="n", dataset="e", k=2))
        await eventually(lambda: "n" in stage.table("c").models)
        await stage.stop("a")
    await consent(stage, "a")
    await stage.jobs[at].submit(JobRequest(model="n", without=("a",)), "j")
    assert (await stage.wait("j", at)).home == "b"


@on_stage()
async def test_a_job_does_not_wait_for_a_chosen_version_that_only_the_absent_site_has(stage):
    await allow_absence(stage, "c")
    await stage.commit("first")
    await stage.commit("second")
    with held(repair, "copy_version"):
        for site in "ab":
            await stage.services(site).versions.give_up("m", 1)
        await stage.versions["c"].roll_back("m")
        await eventually(lambda: stage.services("a").versions.awaited())
        await stage.stop("c")
        status = await run_without(stage, "c", "goes-on")
    assert (status.parent, status.held_back) == (None, [])


@on_stage()
async def test_a_restarted_site_obeys_a_deletion_while_another_is_away(stage):
    await stage.commit("whole")
    await eventually(lambda: not stage.table("a").open)
    await stage.stop("c")
    await stage.stop("b")
    await stage.start("b")
    await stage.jobs["a"].delete_model("m")
    await eventually(lambda: not stage.table("b").models and not stage.manifest("b"))


@on_stage()
async def test_a_model_that_is_created_again_skips_the_numbers_that_a_site_has_missed(stage):
    await consent(stage, "c")
    await stage.stop("c")
    for job in "xyz":
        await run_without(stage, "c", job)
    await stage.jobs["a"].delete_model("m")
    await eventually(lambda: not stage.table("b").models)
    for site in "ab":  # so that no call from before the deletion is under way
        await stage.stop(site)
    await asyncio.gather(*map(stage.start, SITES))
    await eventually(lambda: not stage.table("c").models and stage.table("c").numbers["m"] == 3)
    await stage.jobs["c"].create_model(ModelSpec(name="m", dataset="d", k=3))
    assert (await stage.commit("j", at="c")).version == 4


@on_stage()
async def test_a_site_takes_the_versions_of_a_declaration_that_gave_way_to_its_own(stage):
    await consent(stage, "c")
    with parted("ac", "bc"):
        for site in "ca":
            await stage.rows[site].create_dataset("e", columns=8)
        await stage.jobs["a"].create_model(ModelSpec(name="n", dataset="e", k=2, min_sites=2))
        await eventually(lambda: "n" in stage.table("b").models)
        await stage.jobs["a"].submit(JobRequest(model="n", without=("c",)), "apart")
        await stage.wait("apart")
    named = (await stage.versions["c"].open("n", wait_s=60)).manifest.dataset_id
    await eventually(lambda: stage.services("c").rows.store.state.ledger("e").former_ids)
    stage.services("c").rows.store.state.ledger("e").check_is(Meant(named))
    await stage.jobs["a"].submit(JobRequest(model="n"), "whole")
    assert (await stage.wait("whole")).parent == 1


@on_stage()
async def test_a_home_that_returns_builds_on_the_others_latest_version(stage):
    await allow_absence(stage, "a")
    await consent(stage, "b")
    await stage.commit("whole")
    await stage.stop("a")
    await run_without(stage, "a", "missed")
    await stage.stop("b")
    with held(CatchingUp, "_ask") as go:
        await stage.start("a")
        submitting = asyncio.create_task(stage.submit(at="c", without=("b",)))
        with contextlib.suppress(NotReady, Unavailable):
            assert (await submitting).parent == 2
        go.set()
        await eventually(lambda: stage.table("a").backlog.made_up)
        assert (await run_without(stage, "b", "j", at="c")).parent == 2


@on_stage()
async def test_a_site_that_is_behind_rolls_back_only_once_it_is_cut_off(stage):
    await allow_absence(stage, "c")
    await stage.commit("first")
    await stage.commit("second")
    await stage.stop("c")
    await run_without(stage, "c", "third")
    with held(repair, "copy_version") as go:
        await stage.start("c")
        with pytest.raises(NotReady, match="version 3 of model m was made without site c"):
            await stage.versions["c"].roll_back("m")
        await eventually(lambda: stage.table("c").backlog.made_up)
        with parted("ac", "bc"):
            go.set()
            assert (await latest_at(stage, "c")).job == "second"
            assert await stage.versions["c"].roll_back("m") == 1
    await eventually(lambda: stage.latest() == [1, 1, 1])


@on_stage()
async def test_neither_a_forecast_nor_a_refused_submission_moves_the_home(stage):
    await consent(stage, "a")
    with pytest.raises(Refused, match="would move the home"):
        await stage.submit(at="b", without=("a",), forecast=True)
    with pytest.raises(Refused, match="cap"):
        await stage.submit(at="b", without=("a",), cap_bytes=1)
    assert [stage.table(site).model("m").home for site in SITES] == ["a"] * 3


@on_stage()
async def test_a_refused_job_stays_refused_when_a_voter_is_wiped(stage):
    await consent(stage, "a")
    async with about_to_commit(stage, "late") as go:
        with parted("ab", "ac"):
            await run_without(stage, "a", "moved")
            await eventually(lambda: all(stage.table(site).job("late").outcome for site in "bc"))
            go.set()
            await eventually(lambda: stage.table("a").job("late").committed)
            await stage.lose("c")
    await eventually(lambda: "late" not in stage.table("a").open)
    assert [stage.table(site).job("late").committed for site in "ab"] == [False, False]


@pytest.mark.parametrize("without", [(), ("a",)])
@on_stage()
async def test_an_old_home_s_job_gives_its_id_to_the_new_home_s(stage, without):
    await consent(stage, "a")
    with parted("ab", "ac"):
        await run_without(stage, "a", "moved")
        await stage.submit("shared", "a")
        await stage.submit("shared", "b", without=without)
    assert (await stage.wait("shared", "b")).state == "committed"
    await eventually(lambda: stage.table("a").job("shared").committed)


@on_stage()
async def test_the_total_epsilon_covers_an_absent_site(stage):
    async def total_without(absent, at, seed):
        for site in set(SITES) - {absent}:
            await stage.operator[site].renew_exposure("d")
        settings = SolverSettings(seed=seed)
        status = await run_without(stage, absent, f"j{seed}", at, parent="none", settings=settings)
        return stage.manifest(at, status.version).total_privacy

    private(stage)
    for site in SITES:
        await consent(stage, site)
    for seed, absent in enumerate("abab"):
        of_c = await total_without(absent, "c", seed)
    assert await total_without("c", "a", 5) == of_c and of_c.complete

    reached, _ = stage.script.gate("c", "end")
    await stage.submit("unfinished", parent="none", settings=SolverSettings(seed=6))
    await reached.wait()
    await stage.stop("c")
    assert not (await total_without("c", "a", 7)).complete


@pytest.mark.parametrize("absent", ["a", "c"])
@on_stage()
async def test_a_job_does_not_wait_to_catch_up_with_a_site_that_it_leaves_out(stage, absent):
    await consent(stage, absent)
    await stage.stop(absent)
    for site in set(SITES) - {absent}:  # as after a change of sites
        await stage.services(site).jobs.site.propose(Ask([absent]))
    assert (await run_without(stage, absent, "j")).state == "committed"


@pytest.mark.parametrize(
    ("now", "action", "changed", "absent", "is_safe"),
    [
        ("abcd", "add", "d", "c", True),
        ("abcde", "add", "de", "c", True),
        ("abcde", "add", "de", "bc", False),
        ("abc", "retire", "d", "c", True),
        ("abc", "retire", "de", "c", False),
    ],
)
def test_after_a_change_of_sites_the_rest_must_meet_every_earlier_majority(
    now, action, changed, absent, is_safe
):
    change = AgreedChange(SiteChange(action=action, sites=tuple(changed)), ())
    assert Membership(tuple(now), (change,)).outvotes(tuple(absent)) == is_safe


@on_stage()
async def test_a_refused_job_that_a_site_has_yet_to_hear_of_does_not_hold_its_model(stage):
    reached, _ = stage.script.gate("c", "start")
    await stage.submit("begun")
    await reached.wait()
    await stage.stop("c")
    await stage.submit("waits")
    for job in "begun", "waits":
        await stage.jobs["a"].cancel(job)
    assert await stage.jobs["a"].delete_model("m") == []
    await stage.start("c")
    await eventually(lambda: not any(stage.table(s).open or stage.table(s).models for s in SITES))
    await stage.tidy()


@on_stage()
async def test_no_work_goes_on_for_a_job_that_a_restore_has_taken_away(stage):
    await stage.submit(wait_for_seal="never")

    def tasks():
        return [each for each in asyncio.all_tasks() if "_run_job" in repr(each.get_coro())]

    await eventually(lambda: len(tasks()) == len(SITES))
    with parted("ab", "bc"):
        for node in stage.cluster["b"].services.values():
            del node.jobs.site.state.open["j"]
        await stage.put("b", "second")
        await eventually(lambda: len(tasks()) == len(SITES) - 1)


@on_stage()
async def test_a_version_that_is_copied_before_its_account_gets_that_later(stage):
    await allow_absence(stage, "c")
    go, propose = asyncio.Event(), SiteServices.propose

    async def late(site, command):
        if isinstance(command, RecordAccount):
            await go.wait()
        await propose(site, command)

    with mock.patch.object(SiteServices, "propose", late):
        await stage.submit(without=("c",))
        await eventually(lambda: stage.latest() == [1, 1, 1])
        go.set()
        await eventually(lambda: stage.manifest("c").seconds)
    assert (await stage.jobs["c"].status("j")).final


@on_stage()
async def test_a_site_gets_new_items_while_a_job_runs_without_it(stage):
    await consent(stage, "c")
    reached, _ = stage.script.gate("b", "start")
    await stage.submit(without=("c",))
    await reached.wait()
    await stage.rows["a"].create_dataset("d", columns=20)
    await eventually(lambda: stage.services("c").rows.dataset("d").columns == 20)


@on_stage()
async def test_a_new_home_deletes_a_model_while_the_old_one_is_away(stage):
    await consent(stage, "a")
    await stage.stop("a")
    await run_without(stage, "a", "moved")
    assert await stage.jobs["b"].delete_model("m") == []
    await stage.start("a")
    await eventually(lambda: not any(stage.table(site).models for site in SITES))
