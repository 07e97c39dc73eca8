"""Known issues of private answers and of drift. The README lists each."""

import pytest
import scipy.sparse as sp

from tests.algorithm import sweep
from tests.algorithm.test_last_check import drift_between, flat
from tests.privacy.test_departures import first, middling, rows_of, without
from tests.privacy.test_figures import private


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a private version keeps nothing of the variance outside its span")
def test_private_drift_shows_a_newcomer_that_just_tops_a_flat_spectrum():
    old, new = (sp.vstack([flat(12, last)] * 20, "csr") for last in (0.01, 1.1))
    assert drift_between(old, new, 2, "private") > 0.5


@known("the cost is estimated to first order, and the only component is far off")
def test_a_dear_job_on_large_amounts_keeps_its_bound():
    assert [each for each in sweep.outcomes("private", 5077) if "wrong" in each] == []


@known("so few rows move the shortfall less than its noise does")
def test_one_item_of_few_rows_that_has_left_is_not_rated_reliable():
    gone = middling("alike")[:1]
    night = private([without(x, gone) for x in rows_of("alike", 1)], 8, first("alike"))
    assert night.reliability[gone] < 0.5
