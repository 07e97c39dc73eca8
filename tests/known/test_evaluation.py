"""An open bug of `version evaluate`. It is described in the README's known issues."""

import pytest

from tests.known.test_loads import known
from tests.scores.support import keys
from tests.scores.test_evaluate import ROWS, UNSEEN, WIDTH, X, plainly, sites  # noqa: F401
from tests.support.waiting import until


@known("the site no longer knows which keys the version had")
def test_new_users_are_not_taken_for_those_who_have_left(sites):  # noqa: F811
    sites.declare("left", WIDTH)
    sites.put("left", keys(ROWS), X)
    model = sites.fit("left-64", "left", k=64)
    sites.put("left", keys(ROWS, "new"), UNSEEN)
    sites.erase("left", keys(ROWS), within_s=0)
    until(lambda: all(each.done for each in sites.here.rows.holdings("left").erasures))
    (trial,) = sites.scores.evaluate("left-64", [64], current=True).trials
    if trial.variance != pytest.approx(plainly(model, UNSEEN, 64)[1], rel=1e-3):
        pytest.fail("their shares were taken out of loadings that never had them")
