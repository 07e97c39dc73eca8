"""The campaign's limits on noise are close to what jobs on its rows really have.

A campaign's timing decides which jobs commit, with what rows and allowances. These jobs are fixed.
"""

import numpy as np
import pytest
from msgspec.structs import replace
from scipy import sparse

from farspan.report.exact import bounded
from farspan.sim.inprocess import NIGHTLY_ALLOWANCE, fit
from farspan.specs import COLD_ALLOWANCE, SolverSettings
from tests.campaign import noise
from tests.campaign.data import make_rows
from tests.campaign.test_campaign import SEED

SITES = [make_rows(SEED, site, 0).matrix for site in range(3)]


@pytest.fixture(scope="module")
def jobs():
    settings = SolverSettings(max_privacy_cost=1)
    cold = fit(SITES, 8, settings, policy="private", allowance=COLD_ALLOWANCE)
    night = {"parent": cold, "warm": True, "allowance": NIGHTLY_ALLOWANCE}
    return cold, fit(SITES, 8, settings, policy="private", **night)


def rows_of(job):
    return sparse.vstack(bounded(SITES, job.solution.row_bound))


@pytest.mark.parametrize("warm", [False, True])
def test_a_mean_with_twice_its_error_is_caught(jobs, warm):
    job, allowance = jobs[warm], NIGHTLY_ALLOWANCE if warm else COLD_ALLOWANCE
    true = rows_of(job).mean(axis=0)
    errors, scale = job.mean - true, noise.scale(allowance.usual, job.solution.rows)
    usual = noise.on_mean(len(SITES), scale, jobs[0].mean - true if warm else None)
    assert noise.mean_fits(job.mean, true, usual)
    spoilt = job.mean + np.clip(errors, *np.quantile(errors, [0.1, 0.9]))
    assert not noise.mean_fits(spoilt, true, usual)


def test_a_variance_that_is_three_percent_off_is_caught_whatever_error_it_states(jobs):
    solution, scores = jobs[0].solution, rows_of(jobs[0]) @ jobs[0].components.T.astype(float)
    stated = np.array(solution.explained_variance)
    quality = replace(solution.quality, variance_error=None)
    assert noise.variances_fit(stated, scores, quality)
    stated[-1] *= 0.97
    assert not noise.variances_fit(stated, scores, quality)
