"""Every site names the site that a job really waits for, and the cause."""

import asyncio
from contextlib import suppress

import pytest

from farspan.border.messages import MessageName
from farspan.errors import Refused, Unavailable
from farspan.failpoints import Faults, Trap, arm
from farspan.jobs import holdups, participant, roll_call
from farspan.jobs.decider import Decider
from farspan.runtime.order import Progress
from tests.jobs.stage import SITES, Adder, on_stage
from tests.support.site import eventually


@pytest.fixture(autouse=True)
def _quickly(monkeypatch):
    monkeypatch.setattr(holdups, "LASTING_S", 0.2)
    monkeypatch.setattr(roll_call, "LONG_WAIT_S", 0.2)


async def all_say(stage, culprit, *expected):
    for site in SITES:
        await eventually(lambda: stage.table(site).find("j"), 60)  # noqa: B023
        while True:
            status = await stage.jobs[site].status("j", 0.1)
            causes = [each.cause for each in status.holdups]
            if (list(status.waiting_for), causes) == ([culprit], list(expected)):
                break


def pass_the_deadline():
    arm(Faults(levels={"clock.passed_s": 601}))


@pytest.mark.parametrize("late", ["a", "c"])
@on_stage()
async def test_a_missing_seal_is_named_everywhere_and_in_the_refusal(stage, late):
    for site in set(SITES) - {late}:
        await stage.rows[site].seal("d", "night")
    await stage.submit(wait_for_seal="night", deadline_s=600)
    await all_say(stage, late, f"site {late} is waiting for seal night")
    pass_the_deadline()
    advice = "`farspan rows seal d night` there"
    with pytest.raises(Refused, match=rf"waiting for site {late} \(.* seal night\).*{advice}"):
        await stage.wait()


@pytest.mark.parametrize("broken", ["a", "c"])
@on_stage()
async def test_a_site_that_keeps_failing_is_named_and_not_those_that_wait_for_it(stage, broken):
    stage.script.fail(broken, "start", Unavailable("some rows have no copy"))
    await stage.submit(deadline_s=600)
    cause = f"site {broken} tries again after: some rows have no copy"
    await all_say(stage, broken, cause)
    pass_the_deadline()
    with pytest.raises(Refused, match=rf"waiting for site {broken} \({cause}\)"):
        await stage.wait()


@on_stage()
async def test_a_holdup_is_no_longer_named_once_it_is_over(stage):
    reached, opened = stage.script.gate("b", "start")
    for site in "ab":
        await stage.rows[site].seal("d", "night")
    await stage.submit(wait_for_seal="night")
    await all_say(stage, "c", "site c is waiting for seal night")
    await stage.rows["c"].seal("d", "night")
    await reached.wait()
    assert not (await stage.jobs["b"].status("j")).holdups
    opened.set()
    await stage.wait()


def stall(monkeypatch, **progress_by_site):
    """Every site then waits for messages of both others, and has the given progress."""

    async def run(engine, order, exchange, on_progress):
        on_progress(progress_by_site.get(engine.config.site, Progress()))
        await asyncio.gather(*(exchange.fetch(MessageName("moments", 0, 0, s)) for s in SITES))

    monkeypatch.setattr(Adder, "run", run)


@pytest.mark.parametrize("slow", ["a", "c"])
@on_stage()
async def test_a_slow_site_is_named_and_not_those_that_wait_for_it(stage, monkeypatch, slow):
    stall(monkeypatch, **{slow: Progress(working=True)})
    await stage.submit(deadline_s=600)
    for site in SITES:
        await eventually(lambda: (job := stage.table(site).find("j")) and job.plan)  # noqa: B023
    await all_say(stage, slow)
    pass_the_deadline()
    with pytest.raises(Refused, match=rf"waiting for site {slow}\. "):
        await stage.wait()


@on_stage()
async def test_a_site_without_memory_for_the_job_is_named(stage, monkeypatch):
    stall(monkeypatch, b=Progress(behind=["other"]))
    await stage.submit()
    await all_say(stage, "b", "site b has no memory for it beside other")
    assert "queue" in [each.kind for each in (await stage.jobs["c"].why("j")).findings]


@on_stage()
async def test_a_home_that_wakes_long_after_the_deadline_still_names_the_cause(stage, monkeypatch):
    for site in "ab":
        await stage.rows[site].seal("d", "night")
    await stage.submit(wait_for_seal="night", deadline_s=600)
    await all_say(stage, "c", "site c is waiting for seal night")
    monkeypatch.setattr(participant, "DEADLINE_GRACE_S", 60)
    deciders = asyncio.Queue()
    with monkeypatch.context() as asleep:
        asleep.setattr(Decider, "_next_command", lambda self, *_: deciders.put_nowait(self))
        arm(Faults(levels={"clock.passed_s": 6000}))
        own_part = (await deciders.get())._participant
        with suppress(TimeoutError):  # which wakes before the decider
            await asyncio.wait_for(own_part._watch_deadline(), 1)
        assert stage.table("a").job("j").outcome is None
    with pytest.raises(Refused, match=r"waiting for site c \(.* seal night\)"):
        await stage.wait()


@on_stage()
async def test_a_site_whose_work_keeps_failing_ends_an_overdue_job_without_its_home(stage):
    arm(Faults({"jobs.before_cut": Trap("raise", times=None)}))
    await stage.submit(deadline_s=600)
    await eventually(lambda: stage.table("c").find("j"), 60)
    await stage.stop("a")
    arm(Faults(levels={"clock.passed_s": 6000}))
    await eventually(lambda: stage.table("c").job("j").outcome, 30)
    assert "the deadline of 600 s passed" in stage.table("c").job("j").outcome.reason
