"""Known issues of private answers and of drift. The README lists each."""

from functools import cache

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.report.accuracy import check
from tests.algorithm import sweep, tables
from tests.algorithm.test_last_check import drift_between, flat
from tests.privacy.test_answers import median_cosines
from tests.privacy.test_figures import private
from tests.privacy.test_price import generated


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def excess(sites, result):
    """Of the true miss over its bound."""
    solution = result.solution
    missed = check(sites, result.components, solution.explained_variance, result.mean).missed
    return missed - 1.25 * solution.quality.privacy_cost - 2e-3


@cache
def night_with_a_trend():
    """Some new rows of usual length vary along 200 items, twice as much as the last component."""
    sites, rng = generated(24_000, 4000, 100, sites=6), np.random.default_rng(0)
    parent, trend = private(sites, 16), np.zeros(4000)
    trend[rng.choice(4000, 200, replace=False)] = 200**-0.5
    size = np.sqrt(2 * parent.solution.explained_variance[-1] * 24_000 / 240)
    fans = sp.csr_array(np.outer([size, -size] * 20, trend))
    sites = [sp.vstack([x, fans], "csr") for x in sites]
    return sites, private(sites, 16, parent), trend


@known("no residual shows it, and the search for spikes reads only long rows")
def test_a_night_prices_a_trend_whose_signs_cancel():
    assert excess(*night_with_a_trend()[:2]) <= 0


@known("a night's noise hides it")
def test_a_night_finds_a_trend_near_its_last_component():
    _, night, trend = night_with_a_trend()
    assert np.square(night.components @ trend).sum() > 0.5


@known("a private version keeps nothing of the variance outside its span")
def test_private_drift_shows_a_newcomer_that_just_tops_a_flat_spectrum():
    old, new = (sp.vstack([flat(12, last)] * 20, "csr") for last in (0.01, 1.1))
    assert drift_between(old, new, 2, "private") > 0.5


@known("no residual shows it, and a site does not tell what may be a single row")
def test_an_item_whose_variance_lies_in_a_few_large_values_is_priced():
    _, (sites, *_), k, *_ = sweep.case("private", 50)
    assert excess(sites, private(sites, k, secret=50)) <= 0


@known("the cost is estimated to first order, and the variances from noised rows")
@pytest.mark.parametrize("seed", [12], ids=["variances"])
def test_a_dear_job_keeps_its_bound_and_its_variances(seed):
    assert [each for each in sweep.outcomes("private", seed) if "wrong" in each] == []


@known("one curve serves all data under the averaging loop's caps")
def test_short_rows_are_rated_truly():
    sites = generated(6000, 8000, 8, "equal", sites=6, values="binary", tastes=100)
    true, rated = median_cosines(sites, private(sites, 16))
    assert np.max(np.subtract(rated, true)) < 0.15


@known("it is that of the rows as they were scaled down")
def test_the_mean_of_heavy_tailed_amounts_is_within_its_noise():
    rng = np.random.default_rng(0)
    amounts = rng.lognormal(3, 1.5, 40_000) * (rng.random(40_000) < 0.1)
    x = tables.beside(tables.ones(rng, 40_000, 50, 12), amounts)
    result = private([x[::2], x[1::2]], 1)
    assert abs(result.mean[-1] - amounts.mean()) < 5 * result.solution.quality.mean_noise


@known("no count can tell them from items with a few rows")
def test_hardly_any_item_of_no_row_is_rated_reliable():
    assert not [each for each in sweep.outcomes("private", 82) if "unused" in each.remark]
