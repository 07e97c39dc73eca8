"""A model of a job's time, for planning, for dry runs and for projections.

It counts what a job does, and `weights.py` says what each unit costs. The slowest site, the busiest
link, the coordinator and the trips between sites add up, as if nothing overlapped.
"""

import math
from collections import defaultdict
from collections.abc import Mapping
from typing import TypeAlias

from farspan.algorithm.layout import SCOUTS, Layout, shard_count
from farspan.jobs.network import Network, steadied
from farspan.jobs.protocol import Capacity
from farspan.jobs.weights import WEIGHTS
from farspan.runtime.estimate import OPENING_PASSES, SEARCH_PASSES, Estimate, estimate
from farspan.specs import LONG_ROW, SolverSettings

OTHER_PHASES = 3  # beside the pairs of an exchange and a consultation
PRIVATE_CONSULTATIONS = 10  # the sizes, the histograms, the look for trends and the price
CHECK_PASSES = 1  # the scores of a private job's probes and of its result
OTHER_TRIPS = 3.5  # the directive, the moments, the variances and the commit
OTHER_READS = 3  # or writes of all spilled bytes: to make them, and for the last check
PATCHED = 0.25  # of laying out long rows: what patching the last job's tiles takes

Shares: TypeAlias = Mapping[str, float]
"""Each site's part in the ownership of strips. They sum to 1."""


def _touched(entries: float, columns: int, parts: int) -> float:
    """The columns that each of some equal parts of the rows has, summed. Heavy tails have fewer."""
    return -parts * columns * math.expm1(-entries / parts / columns)


class CostModel:
    """All times are for the whole job."""

    def __init__(
        self,
        capacities: dict[str, Capacity],
        columns: int,
        k: int,
        settings: SolverSettings,
        expected: Estimate | None = None,
        weights: Mapping[str, float] = WEIGHTS,
        local_passes: int = 2,
    ) -> None:
        self.sites = sorted(capacities)
        self.estimate = expected or estimate(columns, k, len(self.sites), settings)
        self.network = Network(capacities)
        self.speed = steadied({site: c.speed for site, c in capacities.items()})
        self.layout = Layout(columns, k, settings)
        self.width = min(columns, self.layout.width)
        self._crossing = math.ceil(columns * self.estimate.crossing)
        self._capacities = capacities
        self._weights = weights
        rounds, warm = self.estimate.rounds, self.estimate.warm
        if self.estimate.private:  # each exchange first agrees on a cap and on the centring
            whole, narrow = rounds + OPENING_PASSES[warm], SEARCH_PASSES[warm]
            self.width, self._exchanges = min(columns, self.layout.m), whole + narrow
            self._consultations, self._stack = 2 * self._exchanges + PRIVATE_CONSULTATIONS, 0
            self.passes = whole + narrow * SCOUTS / self.width + CHECK_PASSES
        else:  # the merged start is an exchange too, and asks the coordinator twice
            layout = Layout(columns, k, settings, k * warm)
            self._exchanges, self._consultations = rounds + 1, rounds + 2
            self._stack = len(self.sites) * layout.summary_rank(len(self.sites))
            self.passes = rounds + (1 if warm else local_passes)
        self._sent_bytes = self.estimate.bytes / (2 * max(1, len(self.sites) - 1))
        self._coded_bytes = self._sent_bytes if settings.method == "fast" else 0
        self._own_s = {site: self._weighed(self._own(c)) for site, c in capacities.items()}
        self._owners_s = self._weighed(self._owners())

    def _own(self, site: Capacity) -> dict[str, float]:
        """What a site does whatever its share."""
        columns, passed = self._crossing, self.passes * self.width
        shards = shard_count(site.rows, site.entries, self.layout.columns)
        senders = min(site.nodes, shards)
        patched = self.estimate.warm and site.entries >= LONG_ROW * site.rows
        return {
            "tallied": self.layout.columns * site.threads,
            "set_up": site.entries * (PATCHED if patched else 1),
            "sparse": passed * site.entries,
            "touched": passed * _touched(site.entries, columns, shards),
            "scored": passed * site.rows,
            "dense": passed * self.width * 12 * (site.rows + columns),
            "streamed": passed * columns * (2 + senders),
            "coded": self._coded_bytes * (1 + senders),
            "gathered": passed * _touched(site.entries, columns, senders) * (1 - 1 / site.nodes),
            "published": columns * self.layout.k,
        }

    def _owners(self) -> dict[str, float]:
        """What the owners of all strips do between them."""
        columns = self._crossing
        return {
            "dense": columns * self._stack**2,
            "streamed": self._exchanges * columns * self.width * (len(self.sites) + 1),
            "coded": self._coded_bytes * (len(self.sites) + 1),
        }

    def _weighed(self, counts: dict[str, float]) -> float:
        return sum(self._weights[unit] * count for unit, count in counts.items())

    def _work_s(self, site: str, share: float) -> float:
        """For one thread of speed 1."""
        return self._own_s[site] + share * self._owners_s

    def site_s(self, site: str, share: float) -> float:
        """Reads overlap with the products, so the slower of the two counts."""
        power = self._capacities[site].threads * self.speed[site]
        return max(self._work_s(site, share) / power, self.disk_s(site))

    def disk_s(self, site: str) -> float:
        """Each product reads what has spilled, however narrow it is. Only a dry run knows that."""
        need = self._capacities[site].footprint
        if not need or not need.disk_bytes_per_s:
            return 0.0
        return (2 * self._exchanges + OTHER_READS) * need.spill_bytes / need.disk_bytes_per_s

    def link_s(self, a: str, b: str, share: float) -> float:
        """Residuals go to the owner and sums come back, so a link carries both ends' shares."""
        return share * self._sent_bytes / self.network.bytes_per_s[a, b]

    def slowest_site_s(self, shares: Shares) -> float:
        """Sites that run on the same machines, as simulated ones do, also wait for each other."""
        hardware_s: defaultdict[int, float] = defaultdict(float)
        for site, capacity in self._capacities.items():
            if capacity.hardware:
                work_s = self._work_s(site, shares[site])
                hardware_s[capacity.hardware.name] += work_s / capacity.hardware.power
        return max([*(self.site_s(s, shares[s]) for s in self.sites), *hardware_s.values()])

    def busiest_link_s(self, shares: Shares) -> float:
        links = self.network.bytes_per_s
        return max((self.link_s(a, b, shares[a] + shares[b]) for a, b in links), default=0)

    def solve_s(self, coordinator: str) -> float:
        """The merge's eigenproblem and each round's, on one thread, while all sites wait."""
        cubes = self._stack**3 + self._exchanges * (3 * self.width) ** 3
        return self._weighed({"solved": cubes}) / self.speed[coordinator]

    def consultations_s(self, coordinator: str) -> tuple[list[float], list[float]]:
        """Each other site's time in sending to the coordinator, and in hearing its answers."""
        count, deliver_s = self._consultations, self.network.delivery_s
        size = self._sent_bytes / count if self.layout.textbook else 4 * self.width**2
        others = [site for site in self.sites if site != coordinator]
        return (
            [count * deliver_s(site, coordinator, size) for site in others],
            [count * deliver_s(coordinator, site, size) for site in others],
        )

    def compute_s(self, coordinator: str, shares: Shares) -> float:
        phases = (self._exchanges + self._consultations - 1) / 2 + OTHER_PHASES
        fixed_s = self._weighed({"phase": phases})
        return self.slowest_site_s(shares) + self.solve_s(coordinator) + fixed_s

    def waits_s(self, coordinator: str, shares: Shares) -> float:
        """Each exchange goes to the owners and back, and so over every link."""
        trip_s = self.network.longest_trip_s()
        waits_s = OTHER_TRIPS * trip_s
        waits_s += sum(max(way, default=0) for way in self.consultations_s(coordinator))
        if self.layout.textbook:  # all its traffic meets at the coordinator
            return waits_s
        return waits_s + self._exchanges * trip_s + self.busiest_link_s(shares)
