"""Known issues of private answers and of drift. The README lists each."""

import pytest
import scipy.sparse as sp

from tests.algorithm import sweep
from tests.algorithm.test_last_check import drift_between, flat
from tests.privacy.test_figures import private
from tests.privacy.test_trends import excess


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a private version keeps nothing of the variance outside its span")
def test_private_drift_shows_a_newcomer_that_just_tops_a_flat_spectrum():
    old, new = (sp.vstack([flat(12, last)] * 20, "csr") for last in (0.01, 1.1))
    assert drift_between(old, new, 2, "private") > 0.5


@known("no residual shows it, and a site does not tell what may be a single row")
def test_an_item_whose_variance_lies_in_a_few_large_values_is_priced():
    _, (sites, *_), k, *_ = sweep.case("private", 50)
    assert excess(sites, private(sites, k, secret=50)) <= 0
