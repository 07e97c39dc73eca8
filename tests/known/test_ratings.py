"""A known issue of a private version's ratings. The README lists it."""

import numpy as np
import pytest

from farspan.specs import MIN_RELIABILITY
from tests.algorithm import tables
from tests.privacy.test_figures import private, thirds
from tests.privacy.test_ratings import cosines


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="errors in faint lines pass for signal"
)
def test_cheap_items_beside_dear_ones_are_rated_truly():
    for seed in range(3):
        sites = thirds(tables.prices(np.random.default_rng(seed), 10_000, 3000))
        result = private(sites, 4)
        rated = result.reliability > MIN_RELIABILITY + 0.01
        assert (result.reliability - cosines(sites, result))[rated].mean() < 0.15
