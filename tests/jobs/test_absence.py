"""Jobs without a site: consent, held-back versions, moving the home, and the site's return."""

import asyncio
import contextlib
from functools import partial
from unittest import mock

import pytest

from farspan.border.service import Border
from farspan.cli.sites import consent as consent_command
from farspan.client.jobs import JobsClient
from farspan.client.nights import NightRun
from farspan.errors import BadInput, Forbidden, NotReady, Refused, Unavailable
from farspan.jobs import repair
from farspan.jobs.api import JobRequest, Resume
from farspan.jobs.commands import Decide
from farspan.jobs.declarations import Declarations
from farspan.jobs.site import SiteServices
from farspan.specs import ModelSpec
from tests.jobs.stage import SITES, on_stage
from tests.jobs.test_offers import both, declare, load, offered, totals
from tests.support.site import eventually


async def consent(stage, absent):
    for site in set(SITES) - {absent}:
        await stage.operator[site].consent_without(absent)


async def run_without(stage, absent, job, at="b", **request):
    await stage.submit(job, at, without=(absent,), **request)
    return await stage.wait(job, at)


async def latest_at(stage, site):
    """What the site's first reader gets, once it gets anything."""
    return (await stage.versions[site].open("m", wait_s=60)).manifest


@contextlib.contextmanager
def parted(*pairs):
    """No call passes between the sites of a pair, for as long as it is in the yielded set."""
    cut, call = {frozenset(pair) for pair in pairs}, Border.call

    async def guarded(border, site, *request, **options):
        if {border._host.config.site, site} in cut:
            await asyncio.sleep(0.01)
            raise Unavailable("the link is cut")
        return await call(border, site, *request, **options)

    with mock.patch.object(Border, "call", guarded):
        yield cut


@contextlib.asynccontextmanager
async def about_to_commit(stage, job):
    """Every site has promised, and the home logs its decision once the yielded event is set."""
    reached, go, propose = asyncio.Event(), asyncio.Event(), SiteServices.propose

    async def held(site, command):
        if isinstance(command, Decide) and command.job == job and command.outcome.committed:
            reached.set()
            await go.wait()
        await propose(site, command)

    with mock.patch.object(SiteServices, "propose", held):
        await stage.submit(job)
        await reached.wait()
        yield go


@on_stage()
async def test_it_needs_a_majority_and_the_consent_of_each_of_them(stage):
    with pytest.raises(Refused, match=r"site b has not consented.*site c has not consented"):
        await stage.submit(at="b", without=("a",))
    await stage.operator["b"].consent_without("a")
    await stage.operator["c"].consent_without("b")
    with pytest.raises(Refused, match=r"^site c has not consented to jobs without site a"):
        await stage.submit(at="b", without=("a",))
    await stage.operator["c"].consent_without("a", 0.001)
    with pytest.raises(Refused, match="its consent ended"):
        await stage.submit(at="b", without=("a",))
    await stage.operator["b"].consent_without("c")
    with pytest.raises(Refused, match="majority of the 3 sites"):
        await stage.submit(at="b", without=("c", "a"))
    await consent(stage, "a")
    for bad in {"without": ("x",)}, {"without": ("b",)}, {"without": ("a",), "coordinator": "a"}:
        with pytest.raises(BadInput):
            await stage.submit(at="b", **bad)
    with pytest.raises(BadInput, match="not one of the other sites"):
        await stage.operator["a"].consent_without("a")
    with pytest.raises(BadInput, match="from 2 to 3"):
        await stage.jobs["a"].set_limits("m", min_sites=4)
    assert [stage.table(site).model("m").home for site in SITES] == ["a"] * 3
    assert not stage.table("a").numbers

    reached, _ = stage.script.gate("b", "end")
    await consent(stage, "c")
    await stage.submit(without=("c",))
    await reached.wait()
    assert len((await stage.operator["b"].withdraw_without("c")).absence_consents) == 1
    with pytest.raises(Refused, match="site b has not consented"):
        await stage.wait()


@on_stage()
async def test_its_version_is_held_back_unless_the_model_allows_it(stage):
    await stage.commit("whole")
    await stage.stop("c")
    await consent(stage, "c")
    await stage.jobs["a"].set_limits("m", min_sites=2)
    assert await stage.jobs["b"].absentees(JobRequest(model="m")) == ["c"]
    with pytest.raises(Refused, match="waiting for site c"):
        await stage.submit("waits", deadline_s=1)
        await stage.wait("waits")

    for limit, reason in (None, "it lacks the rows of site c"), (3, "below the model's minimum"):
        await stage.jobs["a"].set_limits("m", min_sites=limit)
        status = await run_without(stage, "c", f"limit-{limit}")
        assert reason in status.held_back[0] and stage.manifest("a", status.version).format == 2
        assert (await latest_at(stage, "b")).version == 1
    await stage.versions["a"].promote("m", status.version)
    promoted = await latest_at(stage, "a")
    assert (promoted.absent_sites, sorted(promoted.cuts)) == (["c"], ["a", "b"])
    assert promoted.solution.rows == 2

    await stage.jobs["a"].set_limits("m", min_sites=2)
    status = await run_without(stage, "c", "allowed")
    assert (status.held_back, status.parent) == ([], promoted.version)
    again = JobRequest(model="m", without=("c", "c"))
    assert await stage.jobs["b"].renewal(again, "allowed") == "allowed"
    assert (await stage.versions["b"].history("m"))[-1].absent_sites == ["c"]

    copying, copy = asyncio.Event(), repair.copy_version

    async def slow_copy(*arguments):
        await copying.wait()
        await copy(*arguments)

    with mock.patch.object(repair, "copy_version", slow_copy):
        await stage.start("c")
        await eventually(lambda: stage.table("c").backlog.made_up)
        with pytest.raises(NotReady, match="made without site c, which is catching up"):
            await stage.versions["c"].open("m")
        assert (await stage.versions["c"].open("m", 1)).manifest.format == 1
        copying.set()
        assert (await latest_at(stage, "c")).job == "allowed"
    assert (await stage.jobs["c"].status("allowed")).state == "committed"
    whole = await stage.commit("whole-again")
    assert (whole.parent, whole.warm, whole.solution.rows) == (status.version, True, 3)
    assert (whole.format, whole.absent_sites) == (1, [])


@on_stage()
async def test_the_majority_moves_an_absent_home_and_the_old_one_follows(stage):
    await stage.jobs["a"].set_limits("m", min_sites=2)
    await stage.commit("whole")
    await consent(stage, "a")
    with parted("ab", "ac"):
        await stage.submit("alone")
        await stage.jobs["a"].set_limits("m", max_drift=0.5)
        status = await run_without(stage, "a", "moved", at="c")
        assert (status.home, status.version, status.held_back) == ("b", 2, [])
        assert stage.table("a").job("alone").definition.version == 2
        await stage.submit("alone", "c", deadline_s=1)  # as schedulers on both sides name a night
        with pytest.raises(Refused, match="deadline"):
            await stage.wait("alone", "c")
        await stage.stop("a")
    await stage.start("a")
    assert (await latest_at(stage, "a")).job == "moved"
    with pytest.raises(Refused, match="home moved"):
        await stage.wait("alone")
    with pytest.raises(Forbidden, match="only its home, site b"):
        await stage.jobs["a"].set_limits("m", min_sites=3)
    assert (await stage.commit("next")).version == 4
    assert len({stage.table(site).model("m") for site in SITES}) == 1
    await eventually(lambda: not any(stage.table(site).open for site in SITES))
    await stage.tidy()


@on_stage()
async def test_a_deposed_home_cannot_commit_a_job_that_every_site_had_promised(stage):
    await consent(stage, "a")
    async with about_to_commit(stage, "late") as go:
        with parted("ab", "ac"):
            assert (await run_without(stage, "a", "moved")).version == 2
            for site in "bc":
                with pytest.raises(Refused, match="home moved"):
                    await stage.wait("late", site)
            go.set()
            await eventually(lambda: stage.table("a").job("late").committed)
    with pytest.raises(Refused, match="home moved"):
        await stage.wait("late")
    await eventually(lambda: not any(stage.table(site).open for site in SITES))
    assert [stage.manifest(site, 1) for site in SITES] == [None] * 3


@on_stage()
async def test_a_commit_that_one_site_took_before_the_move_reaches_the_others(stage):
    await consent(stage, "a")
    async with about_to_commit(stage, "early") as go:
        with parted("ab") as cut:
            go.set()
            await eventually(lambda: stage.latest() == [1, None, 1])
            cut.add(frozenset("ac"))
            assert (await run_without(stage, "a", "moved")).version == 2
            await eventually(lambda: stage.latest() == [1, 1, 1])
    assert (await stage.wait("early")).seconds
    await eventually(lambda: not any(stage.table(site).open for site in SITES))


@on_stage()
async def test_a_wiped_voter_neither_consents_nor_votes_until_it_has_caught_up(stage):
    await stage.commit("whole")
    await consent(stage, "c")
    await stage.stop("c")
    await run_without(stage, "c", "first")
    await stage.lose("b")
    await eventually(lambda: stage.table("b").history.open_loss())
    await stage.stop("a")
    await stage.start("c")
    await consent(stage, "a")
    with pytest.raises(Refused, match="site b was wiped"):
        await stage.jobs["c"].submit(JobRequest(model="m", without=("a",)), "second")
    await stage.start("a")
    await eventually(lambda: not stage.table("b").unasked)
    await stage.operator["b"].resume(Resume(rows="lost"))
    await consent(stage, "a")
    assert (await run_without(stage, "a", "third")).version == 3


@on_stage()
async def test_the_sites_share_the_items_of_an_absent_owner(stage):
    await stage.jobs["b"].create_model(ModelSpec(name="n", dataset="d", k=2))
    await stage.jobs["b"].wait_declared("n")
    sendable = Declarations._sendable

    def but_to_c(declarations, peer):
        return iter(()) if peer == "c" else sendable(declarations, peer)

    with mock.patch.object(Declarations, "_sendable", but_to_c):
        await stage.rows["a"].create_dataset("d", columns=20)
        await eventually(lambda: stage.services("b").rows.dataset("d").columns == 20)
        await stage.stop("a")
    await consent(stage, "a")
    await stage.jobs["b"].submit(JobRequest(model="n", without=("a",)), "wide")
    assert (await stage.wait("wide", "c")).plan.columns == 20


@on_stage()
async def test_new_items_do_not_hold_up_a_job_without_their_owner(stage):
    await declare(stage)
    await stage.stop("a")
    await load(stage, "c", *both("jazz", "soul"))
    assert offered(stage, "c")
    await consent(stage, "a")
    await stage.jobs["c"].submit(JobRequest(model="n", without=("a",)), "j")
    assert await totals(stage, "j") == {"soul": 2, "pop": 0}


@on_stage()
async def test_a_night_goes_on_at_its_deadline_without_a_late_or_wiped_site(stage):
    async def night(label, sealed_at):
        for site in sealed_at:
            await stage.rows[site].seal("w", label)
        request = JobRequest(model="n", wait_for_seal=label, deadline_s=1)
        return await asyncio.to_thread(
            NightRun(JobsClient(stage.cluster["b"].connect()), request).run
        )

    await stage.rows["a"].create_dataset("w", columns=4, window_days=7)
    await stage.jobs["a"].create_model(ModelSpec(name="n", dataset="w", k=2, min_sites=2))
    await stage.jobs["a"].wait_declared("n")
    await consent(stage, "a")
    with pytest.raises(Refused, match="only 1 of the 3 sites have the night mon"):
        await night("mon", "b")
    late = await night("mon", "c")
    assert (late.job, late.request.without, late.held_back) == ("n-mon-partial", ("a",), [])
    await stage.lose("a")
    await eventually(lambda: stage.table("a").history.open_loss())
    assert (await night("tue", "bc")).request.without == ("a",)

    await eventually(lambda: not stage.table("a").unasked)
    await stage.operator["a"].resume(Resume(rows="lost"))
    assert stage.table("a").model("n").home == "b"
    assert (await stage.versions["a"].open("n", wait_s=60)).manifest.job == "n-tue-partial"


@on_stage(policy="open")
async def test_no_job_lacks_a_site_while_any_site_is_secure(stage):
    await stage.stop("a")
    for node in stage.cluster["a"].nodes:
        await stage.cluster["a"].start(node, policy="secure")
    await eventually(lambda: all(stage.table(s).membership.heard["a"].secure for s in "bc"))
    command = partial(consent_command, ["c"], profile=stage.cluster["b"].connect().profile)
    with pytest.raises(Refused, match='site a has the policy "secure"'):
        await asyncio.to_thread(command)
    assert not stage.table("b").absence_consents
    for absent, present in "cb", "ab":
        await consent(stage, absent)
        with pytest.raises(Refused, match=r'site a has the policy "secure".*own sums'):
            await stage.submit(at=present, without=(absent,))


@on_stage(policy="private")
async def test_only_the_sites_that_take_part_pay_and_only_the_same_sites_repeat(stage):
    stage.script.pays = True
    await stage.commit("whole")
    cold = stage.spent("c")
    await consent(stage, "c")
    assert not (await run_without(stage, "c", "first", parent="none")).plan.repeat
    assert (await run_without(stage, "c", "second", parent="none")).plan.repeat
    await eventually(lambda: stage.table("c").find("second"))
    assert stage.spent("c") == cold < stage.spent("a") == stage.spent("b")
