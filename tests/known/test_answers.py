"""Known issues of private answers and of drift. The README lists each."""

from functools import cache

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.report.accuracy import check
from tests.algorithm import sweep
from tests.algorithm.test_last_check import drift_between, flat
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
