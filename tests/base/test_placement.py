from itertools import combinations
from random import Random

import pytest

from farspan.placement import Placement


def site(zones, copies=2):
    """One letter for each node: its zone, or - for none."""
    named = {f"n{index}": zone for index, zone in enumerate(zones)}
    return Placement(frozenset(named), {n: z for n, z in named.items() if z != "-"}, copies)


def nodes(digits):
    return [f"n{digit}" for digit in digits]


@pytest.mark.parametrize(
    ("zones", "copies", "holders", "safe", "enough"),
    [
        ("---", 2, "0", False, False),
        ("---", 2, "01", True, True),
        ("---", 3, "01", False, True),
        ("abcabc", 2, "03", False, False),
        ("abcabc", 2, "04", True, True),
        ("abcabc", 3, "034", False, True),
        ("abcabc", 3, "045", True, True),
        ("aba", 2, "02", False, True),  # all that is left while zone b is down
        ("aba", 3, "012", True, True),
        ("aaa", 2, "01", True, True),
        ("aa--", 2, "01", False, False),
        ("aa--", 2, "23", True, True),
    ],
)
def test_what_is_safe_and_what_is_enough(zones, copies, holders, safe, enough):
    placement = site(zones, copies)
    assert placement.is_safe(nodes(holders)) == safe
    assert placement.is_enough(nodes(holders)) == enough


def test_a_zone_named_like_a_node_is_not_that_node():
    assert Placement(frozenset(nodes("012")), {"n0": "n1"}).zone_count == 3


def test_targets_follow_the_order_of_preference_and_skip_draining_nodes():
    placement = site("abcabc", 3)
    assert placement.targets([], nodes("301245")) == nodes("312")
    assert placement.targets(nodes("0"), nodes("0134")) == nodes("13")
    draining = Placement(placement.nodes - {"n1"}, placement.zones, 3)
    assert draining.targets(nodes("0"), nodes("012345")) == nodes("24")


@pytest.mark.parametrize("seed", range(200))
def test_targets_are_the_fewest_that_make_a_file_as_safe_as_it_can_be(seed):
    random = Random(seed)
    placement = site(random.choices("abc-", k=random.randint(3, 7)), random.choice([2, 3]))
    everyone = sorted(placement.nodes)
    live = random.sample(everyone, random.randint(0, len(everyone)))
    holders = random.sample(everyone, random.randint(0, 3))

    def worth(added):
        after = [*holders, *added]
        return min(placement.count_zones(after), placement.wanted), min(
            len(after), placement.wanted
        )

    free = [node for node in live if node not in holders]
    choices = [each for size in range(4) for each in combinations(free, size)]
    best, targets = max(choices, key=worth), placement.targets(holders, live)
    assert set(targets) <= set(free)
    assert (worth(targets), len(targets)) == (worth(best), len(best))
    assert placement.is_safe([*holders, *placement.targets(holders, everyone)])
    assert placement.is_safe(holders) == (not placement.targets(holders, everyone))
