"""Open bugs of loads. Each is described in the README's known issues.

A test may fail only by the error that its mark names. Any other is another fault, and counts.
"""

import pytest

from farspan.errors import Conflict
from tests.inputs.conftest import services, site  # noqa: F401
from tests.inputs.site import TODAY, YESTERDAY
from tests.inputs.test_repeats import AMOUNTS, amounts, earlier_release
from tests.rows.support import hash_of

# ruff: noqa: F811


def known(reason, raises=pytest.fail.Exception):
    return pytest.mark.xfail(strict=True, reason=reason, raises=raises)


@known("an export's lines do not say how old they are")
def test_a_readmission_brings_back_no_line_from_before_the_erasure(site):
    old, new = ("ann", "a", 1), ("ann", "b", 1)
    site.declare()
    site.load([old], as_of=YESTERDAY)
    site.client.erase("d", ["ann"]), site.client.readmit("d", ["ann"], TODAY)
    site.load([old, new], as_of=TODAY)
    if site.rows() == {hash_of("ann"): {0: 1, 1: 1}}:
        pytest.fail("the erased line is back")
    site.check([new])


@known("it is the same request as a second, equal hour")
def test_a_day_s_lines_that_are_added_again_under_a_new_id_are_refused(site):
    site.declare(TODAY)
    site.load([("ann", "a", 1)], op="add", load_id="monday", day=TODAY)
    with pytest.raises(Conflict):
        site.load([("ann", "a", 1)], op="add", load_id="monday-again", day=TODAY)


@known("its rows are summed with others, and its digest depends on their order", raises=Conflict)
def test_an_earlier_release_s_addition_is_known_in_another_order_once_folded(site, monkeypatch):
    site.declare()
    for name, first, again in ("b", AMOUNTS, sorted(AMOUNTS)), ("c", sorted(AMOUNTS), AMOUNTS):
        with earlier_release(monkeypatch):
            site.client.put("d", name, amounts(first, "add"))
        site.fold_history()
        site.client.put("d", name, amounts(again, "add"))
