"""Known issues of a private version's ratings. The README lists each."""

import numpy as np
import pytest

from farspan.specs import MIN_RELIABILITY
from tests.algorithm import tables
from tests.privacy.test_figures import private, thirds
from tests.privacy.test_price import generated
from tests.privacy.test_ratings import cosines, overrating, years


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a published line cannot be rated under 0.3")
def test_lines_of_components_that_chance_has_picked_are_rated_truly():
    sites = generated(20_000, 8000, 8, "equal", sites=6, values="binary", tastes=10)
    assert overrating(sites, private(sites, 8)) < 0.15


@known("the rules for rare items leave few lines of a long tail")
def test_many_items_of_a_long_tail_are_resolved():
    sites = generated(10_000, 15_000, 6, sites=6, values="binary")
    assert private(sites, 32).solution.quality.resolved_items > 0.15


@known("in some draws, errors in faint lines pass for signal")
def test_items_that_a_column_of_years_drowns_are_not_rated_highly():
    for secret in range(8):
        ratings = private(thirds(years(1)), 1, secret=secret).reliability
        assert ratings[-1] > 0.99 and 0 < np.quantile(ratings[:-1], 0.9) < 0.4


@known("errors in faint lines pass for signal")
def test_cheap_items_beside_dear_ones_are_rated_truly():
    for seed in range(3):
        sites = thirds(tables.prices(np.random.default_rng(seed), 10_000, 3000))
        result = private(sites, 4)
        rated = result.reliability > MIN_RELIABILITY + 0.01
        assert (result.reliability - cosines(sites, result))[rated].mean() < 0.15
