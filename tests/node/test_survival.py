"""What status says that a site can lose."""

import pytest

from farspan.node.status_api import Margin
from farspan.node.survival import assess
from farspan.sitelog.keepers import spread_keepers
from tests.base.test_placement import nodes, site


def survival(zones, copies, down="", files=()):
    placement = site(zones, copies)
    up = placement.nodes - set(nodes(down))
    counts = {tuple(nodes(holders)): 1 for holders in files}
    return assess(placement, set(spread_keepers(placement)), up, counts)


@pytest.mark.parametrize(
    ("zones", "copies", "margin", "limit"),
    [
        ("---", 2, Margin(1, False), None),
        ("------", 2, Margin(1, False), None),
        ("-----", 3, Margin(2, False), None),
        ("----", 3, Margin(1, False), "5 keepers"),
        ("abc", 2, Margin(1, True), None),
        ("abcabc", 3, Margin(2, True), None),
        ("aaaabc", 3, Margin(1, True), "5 keepers"),
        ("ababab", 2, Margin(1, False), "3 zones, and it has 2"),
        ("aaa", 2, Margin(1, False), "3 zones, and it has 1"),
    ],
)
def test_a_healthy_site(zones, copies, margin, limit):
    found = survival(zones, copies)
    assert found.now == found.healthy == margin
    assert [limit in each for each in found.limits] == [True] * bool(limit)


@pytest.mark.parametrize(
    ("down", "files", "margin", "short"),
    [
        ("", ["012"], Margin(2, True), 0),
        ("", ["012", "013"], Margin(2, True), 1),
        ("", ["01"], Margin(1, True), 1),
        ("", ["03"], Margin(1, False), 1),
        ("0", ["123"], Margin(1, False), 0),  # zone b has two of the four keepers that are up
        ("03", ["12"], Margin(0, False), 1),
    ],
)
def test_the_margin_is_that_of_the_keepers_or_of_the_weakest_file(down, files, margin, short):
    found = survival("abcabc", 3, down, files)
    assert (found.now, found.short_of_copies, found.healthy) == (margin, short, Margin(2, True))
