"""What a site can lose, given where its keepers and its copies are."""

from collections.abc import Collection, Iterator, Mapping, Set

from farspan.node.status_api import Margin, Survival
from farspan.placement import MIN_COPIES, MIN_ZONES, Placement
from farspan.sitelog.keepers import MAX_KEEPERS, spread_keepers


def assess(
    placement: Placement, keepers: Set[str], up: Set[str], files: Mapping[tuple[str, ...], int]
) -> Survival:
    """`files` counts the files and blocks by their holders among the nodes that are `up`."""
    ideal_keepers = set(spread_keepers(placement))
    ideal_file = placement.targets((), sorted(placement.nodes))
    return Survival(
        copies=placement.copies,
        zones=sorted(set(placement.zones.values())),
        now=_margin(placement, keepers, up, [*files, placement.targets((), sorted(up))]),
        healthy=_margin(placement, ideal_keepers, placement.nodes, [ideal_file]),
        short_of_copies=sum(n for holders, n in files.items() if not placement.is_safe(holders)),
        limits=list(_limits(placement, len(ideal_keepers))),
    )


def _margin(
    placement: Placement, keepers: Set[str], up: Set[str], files: list[Collection[str]]
) -> Margin:
    """The site needs a quorum of its keepers, and a copy of each file."""
    voters, quorum = keepers & up, len(keepers) // 2 + 1
    disks = min(len(voters) - quorum, min(map(len, files)) - 1)
    zones = list(map(placement.zone_of, voters))
    votes = len(zones) - max(map(zones.count, zones), default=0) >= quorum
    apart = all(placement.count_zones(holders) > 1 for holders in files)
    return Margin(max(0, disks), bool(placement.zones) and votes and apart)


def _limits(placement: Placement, keepers: int) -> Iterator[str]:
    if placement.zones and placement.zone_count < MIN_ZONES:
        yield f"To outlast a zone it needs {MIN_ZONES} zones, and it has {placement.zone_count}."
    if placement.copies > MIN_COPIES and keepers < MAX_KEEPERS:
        yield (
            f"To outlast two disks it needs {MAX_KEEPERS} keepers, and so {MAX_KEEPERS} nodes of "
            "which no three share a zone."
        )
