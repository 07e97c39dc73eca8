"""Known issues of what private jobs see of a few rows. The README lists each."""

import pytest

from tests.privacy.test_departures import erased_club
from tests.privacy.test_figures import private
from tests.privacy.test_variances import of_first_jobs, smooth_and_spiky, with_spikes


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a night sums the items' values, and a count of their rows would be three times as sharp")
def test_the_means_of_every_erased_club_go_in_two_nights():
    for seed in range(12):
        sites, items, parent = erased_club(seed, 30)
        night = private(sites, 8, private(sites, 8, parent))
        assert night.mean[items].mean() < 0.3 * parent.mean[items].mean()


@known("a night's try with raised caps has too little exposure to overrule the one that cut spikes")
def test_a_night_keeps_the_variances_that_lie_in_ten_rows():
    for seed in range(10, 18):
        parent = private(sites := with_spikes(seed), 12, row_bound=100.0)
        night = private(sites, 12, parent, row_bound=100.0)
        assert smooth_and_spiky(sites, night)[1].max(initial=0) < 0.3


@known("raised caps drown the minute variance of a component that stands in for a missed spike")
def test_a_first_job_measures_every_smooth_variance_beside_spikes_in_ten_rows():
    assert of_first_jobs(10, range(10, 18))[0].max() < 0.1
