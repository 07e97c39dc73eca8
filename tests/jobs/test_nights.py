"""The home's log decides a night, whichever schedulers ask."""

import asyncio

import pytest

from farspan.client import nights
from farspan.client.jobs import JobsClient
from farspan.client.loading import ingest
from farspan.client.nights import NightRun
from farspan.errors import Refused
from farspan.jobs.api import JobRequest, Night
from farspan.jobs.nights import LONGEST_NAME, name_of
from tests.inputs.site import table
from tests.jobs.stage import SITES, on_stage
from tests.jobs.test_absence import consent, latest_at, run_without
from tests.support.site import eventually


@pytest.fixture(autouse=True)
def quick_pauses(monkeypatch):
    monkeypatch.setattr(nights, "PAUSES_S", (0.1, 0.1))
    monkeypatch.setattr(nights, "ELECTION_S", 0.1)


def night(stage, at, deadline_s=3600, notes=None):
    request = JobRequest(model="m", wait_for_seal="mon", deadline_s=deadline_s)
    note = [].append if notes is None else notes.append
    run = NightRun(JobsClient(stage.cluster[at].connect(waits_for_sites=False)), request, note)
    return asyncio.create_task(asyncio.to_thread(run.run))


async def seal(stage, sites):
    for site in sites:
        await stage.rows[site].seal("d", "mon")


async def allow_absence(stage, absent):
    await stage.jobs["a"].set_limits("m", min_sites=2)
    await stage.jobs["a"].wait_declared("m")
    await consent(stage, absent)


@on_stage()
async def test_schedulers_with_any_deadlines_share_one_job(stage):
    await seal(stage, SITES)
    runs = [night(stage, site, 3600 * (at + 1)) for at, site in enumerate(SITES)]
    assert {each.job for each in await asyncio.gather(*runs)} == {"m-mon"}
    assert (await night(stage, "b", 7)).job == "m-mon"
    await stage.put("c", "correction")
    assert (await night(stage, "b")).job == "m-mon.2"


@pytest.mark.parametrize("down", ["a", "c"])
@on_stage()
async def test_a_rerun_finds_the_whole_night_while_a_site_is_down(stage, down):
    await allow_absence(stage, down)
    await seal(stage, SITES)
    await night(stage, "b")
    await stage.stop(down)
    assert (await night(stage, "b", 1, notes := [])).job == "m-mon"
    assert f"site {down} cannot say" in notes[-1]

    await stage.put("b", "correction")
    with pytest.raises(Refused, match=f"already has the night mon with the rows of site {down}"):
        await night(stage, "b", 1)
    with pytest.raises(Refused, match="already has the night"):
        await run_without(stage, down, "by-hand", wait_for_seal="mon")
    assert (await latest_at(stage, "b")).job == "m-mon"
    assert stage.table("b").model("m").home == "a"


@on_stage()
async def test_an_old_night_takes_no_site_out_of_a_later_one(stage):
    await allow_absence(stage, "c")
    await seal(stage, "ab")
    await night(stage, "a", 1)
    for site in SITES:
        await stage.rows[site].seal("d", "tue")
    await stage.commit("tue", wait_for_seal="tue")
    assert (await night(stage, "a", 1)).job == "m-mon-partial"
    await stage.put("a", "correction")
    with pytest.raises(Refused, match="already has the night tue with the rows of site c"):
        await night(stage, "a", 1)
    assert (await latest_at(stage, "b")).job == "tue"


@on_stage()
async def test_a_backfilled_date_takes_no_site_out_of_the_newest_version(stage):
    await allow_absence(stage, "c")
    for label in "2099-01-01", "2027-01-05":
        for site in SITES:
            await stage.rows[site].seal("d", label)
        await stage.commit(label, wait_for_seal=label)
    with pytest.raises(Refused, match="already has the night 2027-01-05"):
        await stage.submit(without=("c",), wait_for_seal="2027-01-04")
    await stage.submit(without=("c",), wait_for_seal="2027-01-06")


@on_stage()
async def test_a_night_that_is_rolled_back_may_be_computed_without_a_site(stage):
    await allow_absence(stage, "c")
    await stage.commit("before")
    await seal(stage, SITES)
    await night(stage, "a")
    await stage.versions["a"].roll_back("m")
    assert not (await run_without(stage, "c", "by-hand", wait_for_seal="mon")).held_back


@on_stage()
async def test_a_partial_job_cannot_follow_a_whole_one_that_commits_while_it_runs(stage):
    await allow_absence(stage, "c")
    await seal(stage, "ab")
    await stage.submit("whole", wait_for_seal="mon")
    reached, _ = stage.script.gate("b", "end")
    hasty = night(stage, "b", 1)
    await reached.wait()
    del stage.script.hooks["b", "end"]
    await seal(stage, "c")
    assert (await hasty).job == "whole"
    assert (await stage.jobs["a"].status("m-mon-partial")).state == "refused"


@on_stage()
async def test_a_site_that_seals_during_the_partial_job_gets_into_the_night(stage):
    await allow_absence(stage, "c")
    await seal(stage, "ab")
    reached, go = stage.script.gate("b", "end")
    hasty = night(stage, "b", 1)
    await reached.wait()
    await seal(stage, "c")
    go.set()
    assert (await hasty).request.without == ()
    assert (await latest_at(stage, "b")).absent_sites == []


@on_stage()
async def test_a_later_scheduler_joins_the_partial_night_at_once(stage):
    await allow_absence(stage, "a")
    await seal(stage, "bc")
    await stage.stop("a")
    first = await night(stage, "b", 1)
    assert (await night(stage, "c")).job == first.job == "m-mon-partial"


@pytest.mark.parametrize("down", ["a", "c"])
@on_stage()
async def test_every_scheduler_waits_until_its_deadline_for_a_site(stage, down):
    await seal(stage, SITES)
    await stage.stop(down)
    notes = []
    runs = [night(stage, "b", notes=notes)]
    if down == "a":
        await eventually(lambda: len(notes) > len(nights.PAUSES_S), 100)
    else:
        await eventually(lambda: stage.table("b").find("m-mon"))
        asked = Night(JobRequest(model="m", wait_for_seal="mon"))
        assert (await stage.jobs["b"].night(asked)).silent == ["c"]
    await stage.start(down)
    assert [each.job for each in await asyncio.gather(*runs)] == ["m-mon"]


@pytest.mark.parametrize("min_sites", [None, 3])
@on_stage()
async def test_a_longer_deadline_outlasts_another_scheduler_s_job(stage, min_sites):
    await stage.jobs["a"].set_limits("m", min_sites=min_sites)
    await stage.jobs["a"].wait_declared("m")
    await seal(stage, "ab")
    await stage.submit("m-mon", wait_for_seal="mon", deadline_s=3)
    patient = night(stage, "b", notes=(notes := []))
    await eventually(lambda: "waiting for site c" in "".join(notes) or patient.done())
    await seal(stage, "c")
    assert (await patient).job == "m-mon.2"


@pytest.mark.parametrize(("min_sites", "next_deadline_s"), [(None, 12), (2, 3600)])
@on_stage()
async def test_a_job_that_a_late_site_has_cost_its_time_is_followed_by_another(
    stage, min_sites, next_deadline_s
):
    await stage.jobs["a"].set_limits("m", min_sites=min_sites)
    await seal(stage, "ab")
    reached, go = stage.script.gate("b", "end")
    first = night(stage, "a", 12)
    await eventually(lambda: stage.table("a").find("m-mon"))
    while not (await stage.jobs["a"].status("m-mon", 1)).holdups:
        pass
    await stage.jobs["a"].status("m-mon", 1)
    await seal(stage, "c")
    await reached.wait()
    await eventually(lambda: stage.table("a").find("m-mon.2") or first.done())
    go.set()
    assert ((await first).job, (await first).request.deadline_s) == ("m-mon.2", next_deadline_s)


@on_stage()
async def test_a_late_site_waits_for_another_that_is_down_just_then(stage):
    await allow_absence(stage, "c")
    await seal(stage, "ab")
    await night(stage, "a", 1)
    await eventually(lambda: stage.table("c").find("m-mon-partial"))
    await stage.stop("b")
    await seal(stage, "c")
    late = night(stage, "c")
    await eventually(lambda: stage.table("c").undecided() or late.done())
    await stage.start("b")
    assert (await late).request.without == ()


@on_stage()
async def test_only_a_new_load_of_the_night_outdates_a_waiting_job_for_other_sites(stage):
    async def job_for(site):
        return (await stage.jobs[site].night(Night(JobRequest(model="m", wait_for_seal="mon")))).job

    await seal(stage, "ab")
    assert await job_for("a") == "m-mon"
    await eventually(lambda: all(stage.services(s).rows.store.state.pins for s in "ab"))
    await stage.put("a", "routine")
    assert await job_for("b") == "m-mon"
    with stage.cluster["b"].connect() as link:
        await asyncio.to_thread(ingest, link, "d", table([("ann", 1, 1)]), load_id="x", seal="mon")
    assert await job_for("c") == "m-mon.2"
    await eventually(lambda: "m-mon.2" in stage.services("a").rows.store.state.pins)
    await stage.put("a", "another")
    assert await job_for("a") == "m-mon.3"


def test_every_model_and_night_has_names_of_its_own_for_its_jobs():
    requests = [
        JobRequest(model="m" * (length - 1) + last, wait_for_seal=label, without=without)
        for length in (1, 41, 49, 54, 64)
        for last in "xy"
        for label in ("2027-01-05", "2027-01-05T1400", "n" * 63 + "x", "n" * 63 + "y")
        for without in ((), ("c",))
    ]
    names = set(map(name_of, requests))
    assert len(names) == len(requests) and max(map(len, names)) <= LONGEST_NAME
