"""The signals for bots work on versions without a mean, or with a few unresolved items."""

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.jobs.api import JobRequest
from farspan.scores.formulas import fraud_score
from farspan.specs import Quality, SolverSettings
from tests.scores.test_evaluate import WIDTH, X, sites  # noqa: F401

# ruff: noqa: F811


def test_unknown_items_count_in_full_where_nearly_all_entries_are_resolved():
    quality = Quality(missed_estimate=None, residuals=[], history=[], resolved_entries=0.95)
    (score,) = fraud_score(quality, np.zeros((1, 2)), np.zeros(1), np.zeros(1), np.array([20]))
    assert score == pytest.approx(1.5)


@pytest.mark.parametrize("share", [None, 0.0])
def test_unresolved_items_are_no_fraud_unless_the_version_shows_that_they_are_rare(share):
    quality = Quality(
        missed_estimate=None, residuals=[], history=[], resolved_items=0.1, resolved_entries=share
    )
    (score,) = fraud_score(quality, np.zeros((1, 2)), np.zeros(1), np.zeros(1), np.array([20]))
    assert score == pytest.approx(1)


def test_a_version_without_a_mean_finds_a_row_of_rare_items(sites):
    def is_found(centre):
        request = JobRequest(model="rare", settings=SolverSettings(centre=centre), warm=False)
        status = sites.here.jobs.wait(sites.here.jobs.submit(request).job)
        assert not status.held_back
        sites.here.model("rare", status.version, wait_s=60)
        listed = sites.scores.outliers("rare")
        return any(each.key == "bot" and each.reason.startswith("rare items") for each in listed)

    sites.fill("rare", X, columns=WIDTH + 20)
    sites.put("rare", ["bot"], sp.csr_array(np.r_[np.zeros(WIDTH), np.ones(20)][None]))
    assert is_found(centre=True)
    assert is_found(centre=False)
