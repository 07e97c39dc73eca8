"""Two faults in one job refund nothing to a site that was a message ahead of the others."""

import asyncio
from datetime import date, timedelta
from itertools import permutations

import pytest

from farspan.errors import NotReady
from farspan.exposure.books import Witnessed
from farspan.exposure.ledger import Ledger, Window
from farspan.failpoints import Faults, arm
from farspan.jobs.api import Resume
from farspan.jobs.runner import JobRunner
from tests.exposure.test_unfinished import all_closed, resume
from tests.jobs.stage import SITES, on_stage
from tests.support.site import eventually


async def back_up(stage, site):
    stage.script.pays, stage.script.rounds = True, 16
    await stage.commit("first")
    await stage.back_up(site)


async def send_alone(stage, site):
    """Returns what the night's first message cost the site, and the gates that hold the others."""
    before = stage.spent(site)
    gates = [stage.script.gate(other, "start") for other in SITES if other != site]
    await stage.submit("night")
    await eventually(lambda: stage.spent(site) > before and all(at.is_set() for at, _ in gates))
    return stage.spent(site) - before, [opened for _, opened in gates]


@on_stage()
async def test_a_site_that_joins_again_with_other_rows_pays_for_both_first_messages(stage):
    await back_up(stage, "b")
    await stage.put("b", "late")
    first, gates = await send_alone(stage, "b")
    await stage.lose("b")
    await resume(stage, "b")
    for gate in gates:
        gate.set()
    await all_closed(stage)
    night = stage.table("c").job("night")
    assert stage.spent("b") >= 3 + first + night.plan.allowance.usual * night.committed - 1e-9


@on_stage()
async def test_a_home_whose_clocks_were_ahead_gets_nothing_back(stage):
    await back_up(stage, "a")
    arm(Faults(levels={"clock.offset_s": 600}))
    first, _ = await send_alone(stage, "a")
    await stage.stop("a")
    arm(Faults(levels={"clock.offset_s": 0}))
    stage.wipe("a")
    await stage.start("a")
    await resume(stage, "a")
    await all_closed(stage)
    assert stage.spent("a") >= 3 + first - 1e-9


@on_stage()
async def test_a_site_that_is_lost_with_the_home_gets_nothing_back(stage):
    await back_up(stage, "b")
    first, _ = await send_alone(stage, "b")
    await stage.stop("b")
    await stage.lose("a")
    stage.wipe("b")
    await stage.start("b")
    with pytest.raises(NotReady, match="be restored or resume first"):
        await resume(stage, "b")
    await resume(stage, "a")
    await stage.operator["b"].resume(Resume(rows="lost", accept_lost_erasures=True))
    await all_closed(stage)
    assert stage.spent("b") >= 3 + first - 1e-9


@on_stage()
async def test_a_site_whose_clocks_jump_as_it_hears_of_the_job_gets_nothing_back(
    stage, monkeypatch
):
    await back_up(stage, "b")
    first, _ = await send_alone(stage, "b")
    follow = JobRunner._follow

    async def after_a_jump(runner, *arguments):
        await eventually(lambda: runner._site.state.history.losses)
        arm(Faults(levels={"clock.offset_s": 600}))
        return await follow(runner, *arguments)

    monkeypatch.setattr(JobRunner, "_follow", after_a_jump)
    await stage.lose("b")
    await eventually(lambda: stage.table("b").find("night"))
    await resume(stage, "b")
    await all_closed(stage)
    assert stage.spent("b") >= 3 + first - 1e-9


@pytest.mark.parametrize("lost", ["ab", "abc"])
@on_stage()
async def test_a_total_is_incomplete_once_no_site_has_witnessed_the_last_jobs(stage, lost):
    stage.script.pays = True
    await stage.commit("first")
    await all_closed(stage)
    for step in stage.back_up, stage.stop, stage.lose:
        await asyncio.gather(*map(step, lost))
    await eventually(lambda: all(stage.table("a").history.heard_from(s).losses for s in lost[1:]))
    await resume(stage, "a")
    total = stage.services("a").jobs.site.engine.budget.standing("d").total
    assert total.complete == (lost == "ab")


@on_stage()
async def test_the_total_is_also_incomplete_at_a_site_that_resumes_after_another(stage):
    stage.script.pays = True
    await stage.commit("first")
    await all_closed(stage)
    for step in stage.back_up, stage.stop, stage.lose:
        await asyncio.gather(*map(step, SITES))
    await eventually(lambda: all(stage.table(s).history.losses for s in SITES))
    await eventually(lambda: not any(stage.table(s).unasked for s in SITES))
    pairs = list(permutations(SITES, 2))
    await eventually(lambda: all(stage.table(s).history.heard_from(t).losses for s, t in pairs))
    await resume(stage, "a")
    await eventually(
        lambda: any(x.settlement for x in stage.table("b").history.heard_from("a").losses)
    )
    await resume(stage, "b")
    assert not stage.services("b").jobs.site.engine.budget.standing("d").total.complete


@on_stage()
async def test_a_forgotten_job_counts_for_the_longest_window_of_the_site_s_own_ledger(stage):
    for name, days in ("short", 1), ("long", 90):
        await stage.rows["a"].create_dataset(name, columns=4, window_days=days)
    budget, day = stage.services("a").jobs.site.engine.budget, date(2025, 3, 1)
    await budget.recover({"short": Witnessed({day: 3.5}, 1, 0.0)})
    later = Ledger(budget._table.state, "short", Window(day + timedelta(90), 1))
    assert later.spent() == 3.5
