"""Wall clocks that leap together delete no day, and a leap of one of two sites holds up no job."""

import asyncio
from datetime import UTC, datetime, timedelta
from functools import partial

import pytest

from farspan import Client, failpoints, steady
from farspan.border.accounts import DAY_US
from farspan.jobs.api import JobRequest
from farspan.jobs.calendar import TIME, Calendar, SiteTime, _SitePoll
from farspan.jobs.carried_time import Carried
from farspan.rows.batch import Batch
from farspan.sim.federation import Federation
from farspan.specs import ModelSpec
from farspan.steady import Instant
from tests.jobs.stage import SITES, on_stage
from tests.jobs.test_calendar import (
    HOUR_US,
    WINDOW_DAYS,
    live_through,
    load,
    load_window,
    pass_days,
    rows_of,
    skew,
    stored_days,
)
from tests.support.site import eventually

NOW = Instant(1, 0)


@pytest.fixture
def asked(monkeypatch):
    """Waits until each site has twice asked the others what it may delete."""
    sites, ask = [], Calendar._ask_before_deleting

    async def noted(calendar):
        word = await ask(calendar)
        sites.extend([calendar._site.name] * bool(word.needed_from_us))
        return word

    async def wait():
        sites.clear()
        await eventually(lambda: all(sites.count(site) >= 2 for site in SITES), 60)

    monkeypatch.setattr(Calendar, "_ask_before_deleting", noted)
    return wait


async def carried(stage):
    await eventually(lambda: all(_table(stage, site).state for site in SITES))


def _table(stage, site):
    return stage.services(site).jobs.site.host.log._replica.machine.table("carried_time")


@pytest.mark.parametrize("leap_days", [3, 30])
@on_stage()
async def test_days_outlast_a_leap_of_all_clocks(stage, asked, leap_days):
    days = await load_window(stage)
    await carried(stage)
    pass_days(leap_days)
    await asked()
    assert stored_days(stage) == [days] * len(SITES)
    pass_days(0)
    assert await rows_of(stage, "j") == len(SITES) * len(days)


@on_stage()
async def test_days_outlast_machines_that_all_boot_with_a_wrong_date(stage, asked, monkeypatch):
    days = await load_window(stage)
    await carried(stage)
    await asyncio.gather(*map(stage.stop, SITES))
    old_clock = steady._clock
    monkeypatch.setattr(steady, "_clock", lambda node: old_clock(node) + 1)
    live_through(400)  # what the new steady clocks read says nothing
    await asyncio.gather(*map(stage.start, SITES))
    await load(stage, [misdated := days[-1] + timedelta(400)], "misdated")
    await asked()
    assert stored_days(stage) == [[*days, misdated]] * len(SITES)


@on_stage()
async def test_newer_days_show_that_a_leap_has_set_the_clocks_right(stage):
    days = await load_window(stage)
    pass_days(30)
    newer = [days[-1] + timedelta(30 - back) for back in range(WINDOW_DAYS, -1, -1)]
    await load(stage, newer, "newer")
    await eventually(lambda: stored_days(stage) == [[days[-1], *newer]] * len(SITES), 60)


@on_stage()
async def test_full_disks_do_not_make_a_long_leap_believed(stage, asked):
    days = await load_window(stage)
    await carried(stage)
    sites = [stage.cluster[site] for site in SITES]
    reserves = [site.data_dir(node) / "reserve" for site in sites for node in site.nodes]
    await eventually(lambda: all(path.exists() for path in reserves))
    failpoints.arm(failpoints.Faults(levels={"disk.full": 1}))
    pass_days(30)
    await asked()
    assert stored_days(stage) == [days] * len(SITES)


def test_a_leap_is_believed_once_it_has_stood_for_a_week():
    time = Carried(0, NOW)
    for day in range(1, 9):
        assert time.time_us == (day - 1) * DAY_US
        time = time.later(NOW, DAY_US, (day + 30) * DAY_US)
    assert time == Carried(38 * DAY_US, NOW)
    for day in range(39, 60):  # these do not stand
        time = time.later(NOW, DAY_US, (day + 5 + day % 2) * DAY_US)
    assert time.time_us == 59 * DAY_US


def test_small_steps_are_followed_but_add_up_to_no_leap():
    assert Carried(0, NOW).later(NOW, HOUR_US, HOUR_US + 1000).time_us == HOUR_US + 1000
    time = Carried(0, NOW)
    for _ in range(100):
        time = time.later(NOW, 1000, time.time_us + HOUR_US)
    assert time.time_us == 200_000


@pytest.mark.parametrize(
    ("walls_days", "carried_days", "dated"),
    [
        ((0, 2), (0, 0), True),
        ((-2, 0), (0, 0), True),
        ((0, 2), (0, 2), False),  # one site has always been wrong
        ((0, 2), (2, 0), False),  # one was set right, and the other has leapt as far
        ((0, 2), (0, 5), False),
        ((-2, 5), (0, 0), False),
    ],
)
def test_of_two_sites_the_one_is_right_whose_time_both_have_carried_on(
    walls_days, carried_days, dated
):
    poll = _SitePoll(lambda: NOW, 2)

    async def read(*days):
        wall_us, carried_us = ((100 + each) * DAY_US for each in days)
        return poll.note(SiteTime(wall_us, wall_us, wall_us, carried_us=carried_us))

    clocks = [partial(read, *days) for days in zip(walls_days, carried_days, strict=True)]
    asyncio.run(poll.ask(clocks, lambda: False))
    if dated:
        assert poll.for_jobs() == pytest.approx((100 * DAY_US,) * 2, abs=10)
    else:
        assert poll.for_jobs().width_us >= DAY_US


@on_stage()
async def test_a_leap_that_no_running_node_saw_breaks_no_tie(stage):
    """The site may have been off for that long."""

    async def time_of(site):
        leader = await stage.cluster[site].leader()
        return (
            await stage.cluster[site]
            .services[leader]
            .jobs.site.border.call("a", TIME, None, timeout_s=30)
        )

    await carried(stage)
    await stage.stop("a")
    pass_days(2)
    await stage.start("a")
    poll = _SitePoll(lambda: NOW, 2)
    after_outage = await time_of("b")
    stood_us = after_outage.carried_us

    async def read(time):
        return poll.note(time)

    times = after_outage, SiteTime(stood_us, stood_us, stood_us, carried_us=stood_us)
    await poll.ask([partial(read, time) for time in times], lambda: False)
    assert poll.for_jobs().width_us > DAY_US


@on_stage()
async def test_a_leap_that_a_running_node_saw_is_logged_for_later_leaders(stage):
    await carried(stage)
    skew(stage, "b", stage.cluster["b"].nodes, 3)
    await eventually(lambda: _table(stage, "b").state[0].leap_us, 60)
    assert not _table(stage, "b").state[0].unseen


def test_a_windows_job_runs_while_one_of_two_sites_is_days_off(tmp_path):
    with Federation(tmp_path, ["a", "b"], wan=None, policy="open", threads=1) as federation:
        client, today = Client(federation.connect("a")), datetime.now(UTC).date()
        client.rows.create_dataset("d", 3, window_days=2)
        client.jobs.create_model(ModelSpec(name="m", dataset="d", k=1))
        client.jobs.wait_declared("m")
        batch = Batch(["u", "v", "w"], [0, 1, 2, 3], [0, 1, 0], [1, 2, 5])
        client.rows.put("d", "b", batch, day=today)
        for site, days in ("b", 5), ("a", 5), ("a", -5):
            federation.skew_clock(site, offset_s=days * 86_400)
            job = client.jobs.submit(JobRequest(model="m")).job
            manifest = client.model("m", client.jobs.wait(job, 120).version).manifest
            assert manifest.solution.rows == 3
            assert 0 <= (manifest.cuts["a"].first_day - today).days + 2 <= 1  # past midnight
            federation.skew_clock(site)


@on_stage()
async def test_two_sites_that_leap_in_turn_are_no_majority_for_a_deadline(stage, monkeypatch):
    ask, has_come = Calendar._ask, Calendar.has_come
    home_read, verdicts = asyncio.Event(), []

    def leap(site, days):
        skew(stage, site, stage.cluster[site].nodes, days)

    async def ask_in_turn(calendar, where, job=None, backoff=None):
        if job and where == "b":
            await home_read.wait()
            leap("a", 0)
            leap("b", 30)
        answer = await ask(calendar, where, job, backoff)
        if job and where == "a":
            home_read.set()
        return answer

    async def noted(calendar, *arguments):
        verdict = await has_come(calendar, *arguments)
        if home_read.is_set():
            verdicts.append(verdict)
        return verdict

    await stage.submit(deadline_s=6 * 3600, wait_for_seal="never")
    await eventually(lambda: stage.table("a").job("j").as_of_us)
    monkeypatch.setattr(Calendar, "_ask", ask_in_turn)
    monkeypatch.setattr(Calendar, "has_come", noted)
    leap("a", 30)
    await eventually(lambda: verdicts)
    assert not any(verdicts)
