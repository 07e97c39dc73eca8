"""Open bugs of evaluations and of the signals for bots. The README's known issues list each.

Each test may fail only by `pytest.fail`. An assertion that fails is another fault, and counts.
"""

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.jobs.api import JobRequest
from farspan.scores.formulas import fraud_score
from farspan.specs import Quality, SolverSettings
from tests.known.test_loads import known
from tests.scores.support import keys
from tests.scores.test_evaluate import ROWS, UNSEEN, WIDTH, X, plainly, sites  # noqa: F401
from tests.support.waiting import until

# ruff: noqa: F811


@known("their weight fades from 1 on, and not only under 0.9")
def test_unknown_items_count_in_full_where_nearly_all_entries_are_resolved():
    quality = Quality(missed_estimate=None, residuals=[], history=[], resolved_entries=0.95)
    (score,) = fraud_score(quality, np.zeros((1, 2)), np.zeros(1), np.zeros(1), np.array([20]))
    if score != pytest.approx(1.5):
        pytest.fail(f"a row of unknown items scores {score:.2f}")


@known("the site no longer knows who was among the version's rows")
def test_newer_users_have_their_true_recall_once_the_version_s_rows_are_gone(sites):
    sites.declare("later", WIDTH)
    sites.put("later", keys(ROWS), X, sites.there)
    sites.put("later", ["gone"], X[:1])
    model = sites.fit("later-64", "later", k=64)
    sites.put("later", keys(ROWS, "new"), UNSEEN)
    sites.erase("later", ["gone"], within_s=0)
    until(lambda: all(each.done for each in sites.here.rows.holdings("later").erasures))
    (trial,) = sites.scores.evaluate("later-64", [64], current=True).trials
    if trial.recall < (truth := plainly(model, UNSEEN, 64)[0]) - 0.012:
        pytest.fail(f"the recall is {trial.recall:.3f} for a true {truth:.3f}")


@known("popularity is taken from the mean, which such a version lacks")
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
    if not is_found(centre=False):
        pytest.fail("the row is not listed for its rare items")
