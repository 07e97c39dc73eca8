"""What the default privacy limit still lets other sites learn."""

from datetime import timedelta

import pytest

from farspan.sim.chain import Chain
from tests.known.test_sites import known
from tests.leak.rows import ANY_COST, generated


@known("a window frees the budget, and the total then grows with every night")
def test_the_total_epsilon_of_nights_on_short_rows_stays_under_a_thousand():
    chain, rows = Chain(2), generated(1500, 300, 10)
    for _ in range(365):
        chain.night(rows, 2, ANY_COST)
        assert chain.ledger.total().epsilon < 1000


@known("a site without `epsilon` sends its exact number of entries")
def test_two_jobs_around_an_erasure_do_not_show_the_row_s_length():
    def entries(matrices):
        return Chain().job(matrices, 2, ANY_COST).solution.entries

    first, *others = sites = generated(1500, 300, 10)
    assert entries(sites) - entries([first[1:], *others]) != first[:1].nnz


@known("exposure goes by day, not by row")
def test_rows_that_come_again_under_a_later_day_keep_their_exposure():
    chain, rows = Chain(2), generated(1500, 300, 10)
    first = chain.job(rows, 2, ANY_COST, policy="private")
    chain.today += timedelta(4)
    second = chain.job(rows, 3, ANY_COST, policy="private")
    spent = sum(each.solution.quality.exposure for each in (first, second))
    assert chain.ledger.spent() == pytest.approx(spent)
