"""The variances that a private job publishes."""

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.report.exact import bounded
from farspan.sim.inprocess import fit
from farspan.specs import Allowance
from tests.campaign.data import draw
from tests.campaign.validators import NOISY_VARIANCE_TOLERANCE
from tests.privacy.test_price import ANY_COST


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="their Gram matrix has much noise")
def test_the_variances_of_a_job_with_little_exposure_add_up():
    sites = [draw(np.random.default_rng([0, site]), site, 4500) for site in range(2)]
    result = fit(sites, 16, ANY_COST, policy="private", allowance=Allowance(0.11, 0.143))
    [rows] = bounded([sp.csr_array(sp.vstack(sites))], result.solution.row_bound)
    true = (rows @ result.components.T).var(axis=0, ddof=1).sum()
    assert sum(result.solution.explained_variance) == pytest.approx(true, NOISY_VARIANCE_TOLERANCE)
