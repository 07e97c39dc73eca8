"""Which nodes should be keepers, and the one change at a time that leads there.

A site with three zones or more keeps a quorum outside each zone, and one with three copies keeps
five keepers. Such a site never gives up a keeper that is down unless another can take its place.
"""

from collections import Counter
from collections.abc import Iterable, Mapping, Set

from msgspec.structs import replace

from farspan.config import MIN_NODES
from farspan.errors import NotFound, Refused
from farspan.placement import MIN_COPIES, MIN_ZONES, Placement
from farspan.sitelog.messages import AddNode, Change, DrainNode, Roster, SetCopies, SetZone

MIN_KEEPERS = 2  # an entry is always on two disks
MAX_KEEPERS = 5


def keepers_wanted(placement: Placement) -> int:
    """Five if the site has the nodes, and its zones need not give three of them to one."""
    sizes = _by_zone(placement, placement.nodes).values()
    most = MAX_KEEPERS // 2 if len(sizes) >= MIN_ZONES else MAX_KEEPERS
    return MAX_KEEPERS if sum(min(size, most) for size in sizes) >= MAX_KEEPERS else MIN_NODES


def spread_keepers(placement: Placement) -> list[str]:
    """A full set of keepers, which the zones take turns to give."""
    keepers: list[str] = []
    for _ in range(min(keepers_wanted(placement), len(placement.nodes))):
        keepers.append(_candidates(placement, keepers, sorted(placement.nodes))[0])
    return keepers


def first_roster(
    addresses: Mapping[str, str], zones: Mapping[str, str] = {}, copies: int = MIN_COPIES
) -> Roster:
    """The roster of an empty log. No process has incarnation 0, so nobody can vote yet."""
    roster = Roster(dict(addresses), {}, zones=dict(zones), copies=copies)
    return replace(roster, keepers=dict.fromkeys(sorted(spread_keepers(roster.placement)), 0))


def next_roster(
    roster: Roster, leader: str, live: Mapping[str, int], current: Set[str], failing: Set[str]
) -> Roster | None:
    """Add or remove one keeper, if that helps.

    `live` gives the incarnation of each node heard from lately. `current` are those whose
    saved log is close to the leader's, and `failing` those whose disks take no writes.
    """
    keepers, placement = roster.keepers, roster.placement
    wanted, counts = keepers_wanted(placement), _by_zone(placement, keepers)
    working = {node: incarnation for node, incarnation in live.items() if node not in failing}
    spares = sorted(current - keepers.keys(), key=lambda n: (n != leader, n))
    restarted = [node for node in keepers if live.get(node, keepers[node]) != keepers[node]]
    silent = [node for node in keepers if node not in live]
    others = [node for node in keepers if node != leader]
    leaving = silent + [node for node in others if node in roster.draining or node in failing]

    strict = _is_strict(placement)
    if strict and len(keepers) < wanted and _candidates(placement, keepers, working):
        unwanted = []  # one gap at a time, so that the quorum never falls to two of three
    else:
        may_shrink = len(keepers) > (wanted if strict else MIN_NODES)
        unwanted = restarted + [
            node
            for node in leaving
            if may_shrink or _candidates(placement, keepers.keys() - {node}, spares)
        ]
    if len(keepers) > wanted:
        unwanted += sorted(others, key=lambda node: -counts[placement.zone_of(node)])
    for node in unwanted:
        smaller = _with_keepers(roster, {n: i for n, i in keepers.items() if n != node})
        if _can_commit(smaller, working):
            return smaller
    for node in _candidates(placement, keepers, spares)[:1]:
        uneven = counts[placement.zone_of(node)] + 1 < max(counts.values())
        if len(keepers) < wanted + uneven:  # the fullest zone then gives one up
            return _with_keepers(roster, keepers | {node: live[node]})
    return None


def is_awaited(roster: Roster, node: str) -> bool:
    """Whether the site is short of keepers, and a node that is none could be one."""
    placement = roster.placement
    least = keepers_wanted(placement) if _is_strict(placement) else MIN_NODES
    return len(roster.keepers) < least and bool(_candidates(placement, roster.keepers, [node]))


def changed_roster(roster: Roster, change: Change, live: Mapping[str, int]) -> Roster:
    """The roster after a change. It equals `roster` if the change is already made."""
    after = _changed(roster, change, live)
    return roster if after == roster else replace(after, forced=False)


def _changed(roster: Roster, change: Change, live: Mapping[str, int]) -> Roster:
    if isinstance(change, SetCopies):
        return replace(roster, copies=change.copies)
    node = change.node
    zones = {other: zone for other, zone in roster.zones.items() if other != node}
    if isinstance(change, SetZone):
        if change.zone and node in roster.addresses:
            zones[node] = change.zone
        return replace(roster, zones=zones)
    if isinstance(change, AddNode):
        return replace(roster, addresses=roster.addresses | {node: change.address})
    if isinstance(change, DrainNode):
        if node not in roster.addresses:
            raise NotFound(f"node {node} is not a member; members: {', '.join(roster.addresses)}")
        draining = roster.draining | {node} if change.draining else roster.draining - {node}
        if len(roster.addresses) - len(draining) < MIN_KEEPERS:
            raise Refused(f"draining {node} would leave fewer than {MIN_KEEPERS} nodes for copies")
        return replace(roster, draining=draining)
    after = replace(
        roster,
        addresses={n: a for n, a in roster.addresses.items() if n != node},
        keepers={n: i for n, i in roster.keepers.items() if n != node},
        draining=roster.draining - {node},
        zones=zones,
    )
    if len(after.addresses) < MIN_NODES:
        raise Refused(f"a site needs {MIN_NODES} nodes; add one before removing {node}")
    if not _can_commit(after, live):
        raise Refused(f"without {node} too few keepers would be up; remove dead nodes first")
    return after


def _is_strict(placement: Placement) -> bool:
    """Whether fewer keepers would break a promise of the site's settings."""
    shared = MIN_ZONES <= placement.zone_count < len(placement.nodes)
    return shared or placement.copies > MIN_COPIES


def _candidates(placement: Placement, keepers: Iterable[str], nodes: Iterable[str]) -> list[str]:
    """Those of `nodes` that could join `keepers`, from the zones with the fewest first."""
    keepers = set(keepers)
    counts = _by_zone(placement, keepers)
    most = keepers_wanted(placement) // 2 if placement.zone_count >= MIN_ZONES else MAX_KEEPERS
    free = (node for node in nodes if node in placement.nodes and node not in keepers)
    fitting = (node for node in free if counts[placement.zone_of(node)] < most)
    return sorted(fitting, key=lambda node: counts[placement.zone_of(node)])


def _by_zone(placement: Placement, nodes: Iterable[str]) -> Counter[str]:
    return Counter(map(placement.zone_of, nodes))


def _with_keepers(roster: Roster, keepers: dict[str, int]) -> Roster:
    return replace(roster, keepers=keepers, forced=False)


def _can_commit(roster: Roster, live: Mapping[str, int]) -> bool:
    up = sum(live.get(node) == incarnation for node, incarnation in roster.keepers.items())
    return up >= max(roster.quorum, MIN_KEEPERS)
