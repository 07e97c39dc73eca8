"""Open bugs of evaluations. The README's known issues list each.

Each test may fail only by `pytest.fail`. An assertion that fails is another fault, and counts.
"""

import pytest

from tests.known.test_loads import known
from tests.scores.support import keys
from tests.scores.test_evaluate import ROWS, UNSEEN, WIDTH, X, plainly, sites  # noqa: F401
from tests.support.waiting import until

# ruff: noqa: F811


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
