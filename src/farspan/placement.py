"""Where the copies of a file belong. Rows, versions and the ledger all follow these rules.

A zone is a set of nodes that may fail together. A node without one is a zone of its own.
"""

from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field
from functools import cached_property

MIN_COPIES = 2  # nothing is acknowledged with fewer
MIN_ZONES = 3  # of two, one has half of the keepers or more, so the site log needs it


@dataclass(frozen=True)
class Placement:
    """A site's layout. `holders` are always distinct nodes that each have an intact copy."""

    nodes: frozenset[str]  # the members that are not being drained
    zones: Mapping[str, str] = field(default_factory=dict)  # node -> its zone, if it has one
    copies: int = MIN_COPIES

    def zone_of(self, node: str) -> str:
        return self.zones.get(node) or f"node {node}"  # no zone's name has a space

    def count_zones(self, nodes: Iterable[str]) -> int:
        return len(set(map(self.zone_of, nodes)))

    @cached_property
    def zone_count(self) -> int:
        return self.count_zones(self.nodes)

    @cached_property
    def wanted(self) -> int:
        """How many copies each file should have."""
        return max(MIN_COPIES, min(self.copies, len(self.nodes)))

    def is_safe(self, holders: Collection[str]) -> bool:
        """Whether a file has all its copies, in as many zones as the site allows."""
        spread = min(self.wanted, self.zone_count)
        return len(holders) >= self.wanted and self.count_zones(holders) >= spread

    def is_enough(self, holders: Collection[str]) -> bool:
        """Whether a file may be acknowledged, once no node that works could make it safer.

        This is what a site can still do during the outage of one zone.
        """
        spread = min(MIN_COPIES, self.zone_count - 1)
        return len(holders) >= MIN_COPIES and self.count_zones(holders) >= spread

    def targets(self, holders: Collection[str], live: Iterable[str]) -> list[str]:
        """The nodes that should get a copy now. `live` is in order of preference.

        Zones without a copy come first. If too few of them are up, a zone gets a second copy.
        """
        return self._fill(holders, [n for n in live if n in self.nodes and n not in holders])

    def best(self, holders: Iterable[str]) -> list[str]:
        """Those to keep, if a file has more copies than it needs. The first are preferred."""
        return self._fill((), list(holders))

    def _fill(self, holders: Collection[str], free: list[str]) -> list[str]:
        held, chosen = set(map(self.zone_of, holders)), []
        for node in free:
            if len(held) < self.wanted and self.zone_of(node) not in held:
                held.add(self.zone_of(node))
                chosen.append(node)
        lacking = max(0, self.wanted - len(holders) - len(chosen))
        return chosen + [node for node in free if node not in chosen][:lacking]

    def describe_enough(self) -> str:
        """`is_enough`, as it reads in an error."""
        apart = self.zones and self.zone_count >= MIN_ZONES
        return f"{MIN_COPIES} nodes" + (" in different zones" if apart else "")
