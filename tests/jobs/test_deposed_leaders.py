"""A leader that was deposed leaves nothing behind in its successor's log."""

import asyncio

from farspan.errors import Unavailable
from farspan.sitelog import requests
from tests.jobs.stage import on_stage
from tests.sitelog.test_site import scenario
from tests.support.site import eventually


@scenario()
async def test_a_duty_s_command_is_not_passed_on_to_the_next_leader(site):
    await site.services["n0"].put(0)
    node = site.hosts["n0"].log.leader
    log, claims, began, results = site.hosts[node].log, site.services[node], asyncio.Event(), []

    async def slow_to_notice():
        began.set()
        try:
            await asyncio.Event().wait()
        finally:
            await log.until(lambda: log.leader not in (None, node))
            results.extend(await asyncio.gather(claims.put(1), return_exceptions=True))

    log.while_leader("late", slow_to_notice)
    await began.wait()
    log._replica.core.leaving = True  # so it hands over
    await eventually(lambda: results)
    await claims.put(2)
    assert isinstance(results[0], Unavailable) and set(claims.table.state) == {0, 2}


@on_stage()
async def test_a_cut_that_outlived_its_job_is_released(stage):
    await stage.commit("j")
    await eventually(lambda: not stage.table("b").open)
    await stage.services("b").rows.cut("d", None, "j")
    await stage.stop("b")
    await stage.start("b")
    await stage.commit("next")
    await stage.tidy()


@on_stage()
async def test_a_job_that_a_request_starts_is_bound_to_its_leader_s_term(stage):
    terms = []

    async def note_term():
        terms.extend(requests._duty_terms.get([]))

    stage.script.hooks |= {(site, "start"): note_term for site in "abc"}
    await stage.commit("j")
    assert len(set(terms)) >= 3
