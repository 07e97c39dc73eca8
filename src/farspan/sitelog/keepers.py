"""Which nodes should be keepers, and the one change at a time that leads there."""

from collections.abc import Mapping, Set

from msgspec.structs import replace

from farspan.config import MIN_NODES
from farspan.errors import NotFound, Refused
from farspan.sitelog.messages import AddNode, Change, DrainNode, Roster

MIN_KEEPERS = 2  # an entry is always on two disks


def keepers_wanted(nodes: int) -> int:
    return 5 if nodes >= 5 else 3


def first_roster(addresses: Mapping[str, str]) -> Roster:
    """The roster of an empty log. No process has incarnation 0, so nobody can vote yet."""
    names = sorted(addresses)[: keepers_wanted(len(addresses))]
    return Roster(dict(addresses), dict.fromkeys(names, 0))


def next_roster(
    roster: Roster, leader: str, live: Mapping[str, int], current: Set[str], failing: Set[str]
) -> Roster | None:
    """Add or remove one keeper, if that helps.

    `live` gives the incarnation of each node heard from lately. `current` are those whose
    saved log is close to the leader's, and `failing` those whose disks take no writes.
    """
    keepers = roster.keepers
    spares = sorted(current - keepers.keys() - roster.draining, key=lambda n: (n != leader, n))
    wanted = keepers_wanted(len(roster.addresses) - len(roster.draining))
    restarted = [node for node in keepers if live.get(node, keepers[node]) != keepers[node]]
    silent = [node for node in keepers if node not in live]
    others = [node for node in keepers if node != leader]
    leaving = silent + [node for node in others if node in roster.draining or node in failing]

    unwanted = restarted
    if spares or len(keepers) > MIN_NODES:
        unwanted += leaving
    if len(keepers) > wanted:
        unwanted += others
    for node in unwanted:
        smaller = _with_keepers(roster, {n: i for n, i in keepers.items() if n != node})
        if _can_commit(smaller, {n: i for n, i in live.items() if n not in failing}):
            return smaller
    if spares and len(keepers) < wanted:
        return _with_keepers(roster, keepers | {spares[0]: live[spares[0]]})
    return None


def changed_roster(roster: Roster, change: Change, live: Mapping[str, int]) -> Roster:
    """The roster after an operator's change. It equals `roster` if the change is already made."""
    node = change.node
    if isinstance(change, AddNode):
        after = replace(roster, addresses=roster.addresses | {node: change.address})
    elif isinstance(change, DrainNode):
        if node not in roster.addresses:
            raise NotFound(f"node {node} is not a member; members: {', '.join(roster.addresses)}")
        draining = roster.draining | {node} if change.draining else roster.draining - {node}
        if len(roster.addresses) - len(draining) < MIN_KEEPERS:
            raise Refused(f"draining {node} would leave fewer than {MIN_KEEPERS} nodes for copies")
        after = replace(roster, draining=draining)
    else:
        after = replace(
            roster,
            addresses={n: a for n, a in roster.addresses.items() if n != node},
            keepers={n: i for n, i in roster.keepers.items() if n != node},
            draining=roster.draining - {node},
        )
        if len(after.addresses) < MIN_NODES:
            raise Refused(f"a site needs {MIN_NODES} nodes; add one before removing {node}")
        if not _can_commit(after, live):
            raise Refused(f"without {node} too few keepers would be up; remove dead nodes first")
    return roster if after == roster else replace(after, forced=False)


def _with_keepers(roster: Roster, keepers: dict[str, int]) -> Roster:
    return replace(roster, keepers=keepers, forced=False)


def _can_commit(roster: Roster, live: Mapping[str, int]) -> bool:
    up = sum(live.get(node) == incarnation for node, incarnation in roster.keepers.items())
    return up >= max(roster.quorum, MIN_KEEPERS)
