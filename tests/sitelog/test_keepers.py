"""The choice of keepers, one roster at a time."""

from collections import Counter
from random import Random

import pytest
from msgspec.msgpack import decode, encode
from msgspec.structs import replace

from farspan.sitelog.keepers import changed_roster, first_roster, is_awaited, next_roster
from farspan.sitelog.messages import RemoveNode, Roster, SetZone


def started(zones, copies=2):
    """One letter for each node: its zone, or - for none. Every process has incarnation 1."""
    named = {f"n{index}": zone for index, zone in enumerate(zones)}
    declared = {node: zone for node, zone in named.items() if zone != "-"}
    roster = first_roster(dict.fromkeys(named, ""), declared, copies)
    return replace(roster, keepers=dict.fromkeys(roster.keepers, 1))


def steps(roster, live):
    """The roster, and each that follows until none does."""
    rosters = [roster]
    leader = next(node for node, run in roster.keepers.items() if live.get(node) == run)
    while after := next_roster(rosters[-1], leader, live, set(live), set()):
        assert len(after.keepers.keys() ^ rosters[-1].keepers.keys()) == 1
        assert len(rosters) < 20
        rosters.append(after)
    return rosters


def up(roster, but=()):
    return {node: 1 for node in roster.addresses if node not in but}


def shares(roster):
    return sorted(Counter(map(roster.placement.zone_of, roster.keepers)).values(), reverse=True)


@pytest.mark.parametrize(
    ("zones", "expected"),
    [
        ("abc", [1, 1, 1]),
        ("aabc", [1, 1, 1]),
        ("aabbcc", [2, 2, 1]),
        ("aaaabc", [1, 1, 1]),  # five would give zone a three
        ("aaaabcd", [2, 1, 1, 1]),
        ("aaabbb", [3, 2]),
        ("aaaaaa", [5]),
        ("------", [1] * 5),
    ],
)
def test_a_new_site_and_one_that_gains_zones_spread_their_keepers_alike(zones, expected):
    assert shares(started(zones)) == expected
    roster = started("-" * len(zones))
    for node, zone in started(zones).zones.items():
        roster = steps(changed_roster(roster, SetZone(node, zone), {}), up(roster))[-1]
    assert shares(roster) == expected


@pytest.mark.parametrize("seed", range(300))
def test_no_zone_ever_holds_a_quorum_while_zones_fail_and_restart_in_turn(seed):
    random = Random(seed)
    zones = [*"abc", *random.choices("abcd-", k=random.randint(0, 6))]
    roster = started(random.sample(zones, len(zones)), random.choice([2, 3]))
    running, count = up(roster), len(roster.keepers)
    for run in range(2, 6):
        zone = roster.placement.zone_of(random.choice(sorted(running)))
        inside = [node for node in running if roster.placement.zone_of(node) == zone]
        running |= dict.fromkeys(inside, run)
        outage = {node: each for node, each in running.items() if node not in inside}
        for live in [outage, running][random.randrange(2) :]:
            for roster in steps(roster, live):  # noqa: B020
                assert shares(roster)[0] < roster.quorum
                assert len(roster.keepers.items() & live.items()) >= roster.quorum
            assert not any(is_awaited(roster, node) for node in live.keys() - roster.keepers.keys())
        assert len(roster.keepers.items() & running.items()) == len(roster.keepers) == count


def test_three_copies_keep_five_keepers_where_two_shrink_to_three():
    for copies, expected in [(2, 3), (3, 5)]:
        roster = started("-----", copies)
        assert len(steps(roster, up(roster, but=["n3", "n4"]))[-1].keepers) == expected


def test_with_three_copies_two_restarted_keepers_are_voted_in_one_at_a_time():
    roster = started("-----", 3)
    live = up(roster) | {"n3": 2, "n4": 2}
    rosters = steps(roster, live)
    assert [each.quorum for each in rosters] == [3] * 5
    assert rosters[-1].keepers == live


def test_only_members_have_zones():
    roster = changed_roster(started("abca"), RemoveNode("n3"), up(started("abca")))
    assert "n3" not in roster.zones
    assert changed_roster(roster, SetZone("n3", "a"), {}) is roster
    assert "n0" not in changed_roster(roster, SetZone("n0", None), {}).zones


def test_a_roster_of_an_earlier_release_has_no_zones_and_two_copies():
    roster = decode(encode([{"n0": "a:1"}, {"n0": 1}, [], False, [7]]), type=Roster)
    assert (roster.zones, roster.copies, roster.eras) == ({}, 2, (7,))
