"""Known issues of private answers. The README lists each."""

import pytest

from tests.privacy.test_departures import first, middling, rows_of, without
from tests.privacy.test_figures import private
from tests.privacy.test_trends import NOTHING_SPARE


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("only a recount shows which items they are")
def test_a_night_without_spare_exposure_forgets_items_that_have_left():
    gone, parent = middling("alike"), first("alike")
    sites = [without(x, gone) for x in rows_of("alike", 1)]
    assert private(sites, 8, parent, allowance=NOTHING_SPARE).reliability[gone].max() < 0.5
