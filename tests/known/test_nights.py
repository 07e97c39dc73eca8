"""Known issues of private nights. The README lists each."""

from functools import partial

import pytest

from tests.privacy import test_scouts as scouts
from tests.privacy.test_crowd import with_rows
from tests.privacy.test_figures import private
from tests.privacy.test_trends import assert_no_dearer_without_spare, excess

known = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@known(reason="a night's counts miss the trend's new items, so they have no lines")
def test_a_night_finds_a_trend_on_items_that_its_counts_miss():
    sites, trend = scouts.with_fans(0, (1, -1))
    night = private(sites, scouts.K, scouts.calm()[1], row_bound=scouts.ROW_BOUND)
    assert scouts.held(night, trend) > 0.9


@known(reason="the probes show this trend a third too strong, and the night cannot search")
def test_a_night_without_spare_pays_nothing_for_a_trend_under_its_components():
    for secret in range(12):
        assert_no_dearer_without_spare(0.7, secret)


@known(reason="a night without news saves the exposure, so the crowd is only in its unseen_cost")
def test_a_night_prices_a_crowd_that_replaces_as_many_long_rows():
    parent, sites = private(with_rows(range(100, 109)), scouts.K, row_bound=16), with_rows([0] * 9)
    for secret in range(40):
        assert excess(sites, private(sites, scouts.K, parent, row_bound=16, secret=secret)) <= 0
