"""Private jobs that miss more than their cost allows. The README lists them."""

import pytest

from tests.known.test_overstated_costs import known
from tests.privacy.test_check import SLOW_FADE, baskets, beside, clubs, plays, with_years
from tests.privacy.test_figures import private, thirds
from tests.privacy.test_fresh_jobs import run  # noqa: F401
from tests.privacy.test_trends import excess


@known("the cost of a job that is over the default limit can be too low; the cause is not known")
def test_a_refused_job_keeps_its_bound_once_its_cost_is_accepted(run):  # noqa: F811
    for secret in range(24):
        verdict = run(20568, secret=secret)
        assert verdict.refusal, verdict
        if "understated" in verdict.faults:
            pytest.fail(str(verdict))


@known("no night can afford to show one row, and that part of the unseen cost refuses nothing")
def test_a_night_prices_one_new_large_value_beside_a_column_of_years():
    before, sites = (thirds(beside(with_years(baskets()), plays(fans, 500))) for fans in (0, 1))
    parent = private(before, 4)
    if max(excess(sites, private(sites, 4, parent, secret=secret)) for secret in range(3)) > 0:
        pytest.fail("the version lacks its first component, and states a small cost")


@known("five passes cannot tell a steady direction from two dozen that nearly tie with it")
def test_nights_keep_their_bound_while_the_leading_tastes_sink_past_a_steady_one():
    for secret in range(4):
        result = private(clubs(1), 2, secret=secret)
        for sites in map(clubs, SLOW_FADE):
            if (over := excess(sites, result := private(sites, 2, result, secret=secret))) > 0:
                assert over < 0.02
                pytest.fail(f"a night misses {over:.2%} more than its bound")
