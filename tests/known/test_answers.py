"""Known issues of private answers. The README lists each."""

import pytest

from tests.algorithm import sweep
from tests.privacy.test_departures import first, middling, rows_of, without
from tests.privacy.test_figures import private
from tests.privacy.test_trends import NOTHING_SPARE, excess


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("the cost is estimated to first order, and the only component is far off")
def test_a_dear_job_on_large_amounts_keeps_its_bound():
    assert [each for each in sweep.outcomes("private", 5077) if "wrong" in each] == []


@known("only a recount shows which items they are")
def test_a_night_without_spare_exposure_forgets_items_that_have_left():
    gone, parent = middling("alike"), first("alike")
    sites = [without(x, gone) for x in rows_of("alike", 1)]
    assert private(sites, 8, parent, allowance=NOTHING_SPARE).reliability[gone].max() < 0.5


@known("its direction may not leave, so nothing shows what the other sites have along it")
def test_a_lone_row_just_under_the_only_component_is_priced_under_any_noise():
    _, (sites, *_), k, *_ = sweep.case("private", 70231)
    assert all(excess(sites, private(sites, k, secret=secret)) <= 0 for secret in (3, 4, 7))
