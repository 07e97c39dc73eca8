"""Open bugs of the sites' common time. Each test shows one, and fails until it is fixed."""

import asyncio

import pytest

from farspan.jobs.calendar import Calendar
from tests.jobs.stage import on_stage
from tests.jobs.test_calendar import skew
from tests.support.site import eventually


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a poll reads each site only once")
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
