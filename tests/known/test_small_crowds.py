"""Known issues of what private jobs see of a few rows. The README lists each."""

import pytest

from tests.privacy.test_departures import erased_club
from tests.privacy.test_figures import private


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a night sums the items' values, and a count of their rows would be three times as sharp")
def test_the_means_of_every_erased_club_go_in_two_nights():
    for seed in range(12):
        sites, items, parent = erased_club(seed, 30)
        night = private(sites, 8, private(sites, 8, parent))
        assert night.mean[items].mean() < 0.3 * parent.mean[items].mean()
