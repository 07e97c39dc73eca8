"""A site that loses its books pays again for what still counted, and for nothing else."""

import copy
from collections import defaultdict
from datetime import date, timedelta
from unittest.mock import MagicMock

import pytest

from farspan.backup.later import keep_spent
from farspan.exposure.books import NO_DAY, Books, Witnessed
from farspan.exposure.ledger import Window
from farspan.specs import SolverSettings
from tests.exposure.test_books import OPEN, Site
from tests.exposure.test_unfinished import all_closed, resume
from tests.jobs.stage import on_stage
from tests.support.site import eventually


def books_at(stage, site):
    return stage.services(site).jobs.site.engine.budget._table.state["d"]


async def cold_job(stage, seed):
    await stage.put("b", f"row{seed}")
    await stage.commit(f"job{seed}", warm=False, settings=SolverSettings(seed=seed))
    await all_closed(stage)


@on_stage()
@pytest.mark.parametrize("backed_up", [False, True], ids=["wiped", "restored"])
async def test_a_renewal_and_a_separation_outlast_the_site_s_books(stage, backed_up):
    stage.script.pays = True
    await cold_job(stage, 0)
    if backed_up:
        await stage.back_up("b")
    await cold_job(stage, 1)
    await stage.operator["b"].separate_exposure("d")
    renewal = (await stage.operator["b"].renew_exposure("d")).renewal
    await cold_job(stage, 2)
    spent = stage.spent("b")
    assert 0 < spent < 2
    await stage.lose("b")
    await resume(stage, "b")
    assert stage.spent("b") == pytest.approx(spent)
    assert (books_at(stage, "b").renewal, books_at(stage, "b").shared) == (renewal, False)


@on_stage()
async def test_a_witness_that_was_wiped_gets_the_statement_again(stage):
    stage.script.pays = True
    await cold_job(stage, 0)
    await stage.operator["b"].renew_exposure("d")
    await stage.lose("c")
    await resume(stage, "c")
    await eventually(lambda: "b" in books_at(stage, "c").statements)
    assert stage.spent("c") == pytest.approx(3)


def run_at(own, witness, window=None):
    """A job of two passes, which the witness sees too."""
    amount, bill = own.run(False, window), own.books.bills[-1]
    for digest, exposure in bill.passes.items():
        witness.ledger(window).pay(bill, digest, exposure, 0, [], *[window.today] if window else [])
    return amount


def wiped(*testimonies):
    site = Site()
    for seen in testimonies:
        site.books.learn(seen, True, ahead_days=1)
    return site


@pytest.mark.parametrize("is_sure", [True, False])
def test_jobs_from_before_a_site_joined_are_not_its_own(is_sure):
    witness, late = Site(), Site()
    earlier = witness.run(False)
    late.learn(witness, lost=False)
    witness.books.keep("late", late.books.statement(is_sure))
    own = run_at(late, witness)
    found = wiped(witness.books.testify("late")).spent()
    assert found == pytest.approx(own if is_sure else own + earlier)


@pytest.mark.parametrize("order", [("own", ""), ("", "own"), ("own", "", "own")])
def test_a_window_s_charges_count_once_and_a_day_longer_whoever_answers_first(order):
    own, witness, window = Site(), Site(OPEN), Window(date(2026, 1, 10), 3)
    run_at(own, witness, window)
    own.renewal()()
    kept = run_at(own, witness, window)
    witness.books.keep("own", own.books.statement(True))
    later = run_at(own, witness, window)
    site = wiped(*map(witness.books.testify, order))
    found = [site.spent(window._replace(today=window.today + timedelta(n))) for n in (0, 3, 4, 5)]
    assert found == pytest.approx([kept + later, kept + later, later, 0])


def test_an_old_statement_does_not_replace_a_later_one():
    own, kept = Site(), Books.new()
    own.run(False)
    old = own.books.statement(True)
    own.renewal()()
    for statement in own.books.statement(True), old:
        kept.keep("own", statement)
    assert kept.testify("own").statement.renewal


@on_stage()
@pytest.mark.parametrize("lost", [True, False])
async def test_a_job_that_two_sites_date_differently_counts_once(stage, lost):
    budget = stage.services("b").jobs.site.engine.budget
    for day in date(2026, 1, 10), date(2026, 1, 11):
        record = {day: 3.0}, {b"job": (day, 3.0)}
        await budget.recover({"d": Witnessed(record[0], 30, 0.0, record[1], *record)}, lost)
    seen = (await budget.testify())["d"]
    assert sum(seen.exposure.values()) == sum(seen.mu_squared.values()) == 3
    assert budget.standing("d").spent == 3 * lost


def test_a_statement_forgives_no_job_that_is_too_old_to_be_listed():
    unaware = Books.new().statement(False)
    assert wiped(Witnessed({NO_DAY: 4.0}, 0, 0.0, statement=unaware)).spent() == 4


def test_a_later_backup_gives_its_renewal_to_an_earlier_one():
    own, restored = Site(), Site()
    own.run(False)
    restored.state.update(copy.deepcopy(own.state))
    own.renewal()()
    since = own.run(False)
    keep_spent(*(defaultdict(MagicMock, exposure=site.state) for site in (restored, own)))
    assert restored.spent() == pytest.approx(since)


@on_stage()
async def test_a_job_that_resumes_after_a_renewal_is_witnessed_once(stage):
    stage.script.pays = True
    reached, opened = stage.script.gate("b", "end")
    await stage.submit()
    await reached.wait()
    await stage.operator["b"].renew_exposure("d")
    await stage.stop("b")
    opened.set()
    await stage.start("b")
    await stage.wait()
    assert books_at(stage, "b").testify().exposure == {NO_DAY: 3}
