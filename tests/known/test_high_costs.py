"""An open bug of privacy's cost, which a campaign with two private sites found."""

import numpy as np
import pytest

from farspan.sim.inprocess import fit
from farspan.specs import Allowance
from tests.campaign.data import draw
from tests.privacy.test_price import ANY_COST
from tests.privacy.test_trends import excess


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it misses 77% of the variance, and reports 61%"
)
def test_a_cold_job_with_little_exposure_and_many_components_keeps_its_bound():
    sites = [draw(np.random.default_rng([0, site]), site, 4500) for site in range(2)]
    result = fit(sites, 56, ANY_COST, policy="private", allowance=Allowance(0.265, 0.35))
    assert excess(sites, result) <= 0
