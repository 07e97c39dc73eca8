"""A restore refunds nothing of a job in which the site was ahead of all others."""

import pytest

from farspan.accountant import FIRST_SHARE
from farspan.exposure.api import Spending
from farspan.exposure.books import NO_DAY
from farspan.exposure.unfinished import Receipt, most_spent
from farspan.jobs.api import Resume
from farspan.specs import Allowance
from tests.jobs.stage import SITES, on_stage
from tests.support.site import eventually


async def run_ahead(stage, site):
    """After its backup, the site alone sends a night's first message. Returns what it has spent."""
    stage.script.pays = True
    await stage.commit("first")
    await stage.back_up(site)
    before = stage.spent(site)
    gates = [stage.script.gate(other, "start")[0] for other in SITES if other != site]
    await stage.submit("night")
    await eventually(lambda: stage.spent(site) > before and all(gate.is_set() for gate in gates))
    return stage.spent(site)


async def all_closed(stage):
    await eventually(lambda: not any(stage.table(site).open for site in SITES))


async def resume(stage, site):
    await eventually(lambda: stage.table(site).history.open_loss())
    await stage.operator[site].resume(Resume(rows="lost"))


@on_stage()
@pytest.mark.parametrize("site", ["a", "b"], ids=["the home", "another site"])
async def test_a_restore_refunds_nothing_of_a_job_that_ended_while_others_lagged(stage, site):
    paid = await run_ahead(stage, site)
    await stage.jobs["a"].cancel("night")
    await all_closed(stage)
    await stage.lose(site)
    await resume(stage, site)
    assert paid <= stage.spent(site) == pytest.approx(paid)
    assert stage.spent("c") == 3


@on_stage()
@pytest.mark.parametrize("site", ["a", "b"], ids=["the home", "another site"])
async def test_nor_does_a_restore_in_the_middle_of_that_job_or_a_second_one(stage, site):
    stage.script.rounds = 16  # so that the first message is as cheap as a real job's
    paid = await run_ahead(stage, site)
    for _ in range(2):
        await stage.lose(site)
        await resume(stage, site)
        await all_closed(stage)
        usual = stage.table("c").job("night").plan.allowance.usual
        assert paid <= stage.spent(site) == pytest.approx(3 + FIRST_SHARE * usual)
    assert stage.spent("c") == 3


def receipt(exposure, allowance, forgotten=False):
    return Receipt(Spending(exposure, 10 * exposure, NO_DAY), allowance, forgotten)


def test_a_site_that_forgot_a_job_under_way_is_taken_to_have_spent_its_allowance():
    lost, plain, strict = receipt(0, None, True), Allowance(3, 4.5), Allowance(3, 4.5, 30, 45)
    assert most_spent([receipt(1, plain), receipt(2, plain)]) == Spending(2, 20, NO_DAY)
    assert most_spent([lost, receipt(1, strict)]) == Spending(4.5, 45, NO_DAY)
    assert most_spent([lost, receipt(1, plain)]) == Spending(4.5, 10, NO_DAY, complete=False)


def test_a_job_that_was_open_or_never_planned_has_spent_nothing():
    for allowance in None, Allowance(0, 0):
        assert most_spent([receipt(0, allowance, True), receipt(0, allowance)]) is None
