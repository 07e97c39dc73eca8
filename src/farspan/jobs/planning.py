"""Chooses a job's coordinator and shares from measured links and speeds, and predicts its cost.

Neither choice changes the result's bits. Both minimise the time of one round in a small model.
"""

import math
import statistics
from collections.abc import Iterable
from typing import NamedTuple

from farspan.engine.estimate import Estimate, estimate
from farspan.jobs.api import JobRequest, Plan, Prediction
from farspan.jobs.protocol import Capacity, Link
from farspan.specs import SolverSettings

ASSUMED_LINK = (0.15, 6.25e6)  # round trip and bytes a second, where nothing is measured
NOISE = 1.5  # a rate within this factor of the median counts as the median
MEASURE_ABOVE_BYTES = 150 * 10**6  # for each other site
UNITS_PER_SITE = 8  # shares are dealt out in units

# What one thread of speed 1 does in a second.
SPARSE_FLOPS = 8e9
DENSE_FLOPS = 4e10
CODED_VALUES = 1.5e8
DENSE_FLOPS_PER_VALUE = 16  # times the block's width, in each round
EXTRA_ROUNDS = 3  # the moments, the merged start and the commit cost about this many

ENTRY_BYTES = 16
LIVE_BLOCKS = 6  # matrices of the block's width that a site keeps, for rows and for columns


class Precedent(NamedTuple):
    """What the last job of the same kind took. It predicts the next better than any constant."""

    version: int
    rounds: int
    bytes_per_column: float
    site: str
    work_s: float  # all that site's time, less its waits for other sites

    def bytes_at(self, columns: int) -> int:
        return round(self.bytes_per_column * columns)


def _steadied(rates: dict[str, float]) -> dict[str, float]:
    usual = statistics.median(rates.values()) if rates else 0.0
    return {key: usual if 1 / NOISE < r / usual < NOISE else r for key, r in rates.items()}


def _known(values: Iterable[float | None], otherwise: float) -> float:
    measured = [value for value in values if value]
    return statistics.median(measured) if measured else otherwise


class RoundModel:
    """The seconds that each link and each site spends on one round."""

    def __init__(
        self,
        capacities: dict[str, Capacity],
        columns: int,
        k: int,
        settings: SolverSettings,
        expected: Estimate | None = None,
    ) -> None:
        self.sites = sorted(capacities)
        self.estimate = expected or estimate(columns, k, len(self.sites), settings)
        self.width = min(columns, k + max(8, k // 4))
        self._starred = settings.method == "textbook"  # all its traffic meets at the coordinator
        self._values = columns * self.width
        self._capacities = capacities
        self._speed = _steadied({site: c.speed for site, c in capacities.items()})
        passes = 2 * max(1, len(self.sites) - 1) * (self.estimate.rounds + 1)
        self._block_bytes = self.estimate.bytes / passes
        self._measure_links()

    def _measure_links(self) -> None:
        """A link that one end has not measured is like its reverse, or else like the others."""
        seen = {
            (sender, site): link
            for site, capacity in self._capacities.items()
            for sender, link in capacity.links.items()
        }
        trip = _known((link.round_trip_s for link in seen.values()), ASSUMED_LINK[0])
        rate = _known((link.bytes_per_s for link in seen.values()), ASSUMED_LINK[1])
        self._trip_s: dict[str, float] = {}
        rates = {}
        for a in self.sites:
            for b in self._others(a):
                there, back = (seen.get(pair, Link(None, None)) for pair in ((a, b), (b, a)))
                self._trip_s[f"{a}>{b}"] = there.round_trip_s or back.round_trip_s or trip
                rates[f"{a}>{b}"] = there.bytes_per_s or back.bytes_per_s or rate
        self._rate = _steadied(rates)

    def _others(self, site: str) -> list[str]:
        return [other for other in self.sites if other != site]

    def link_s(self, a: str, b: str, share: float) -> float:
        """Residuals go to the owner and sums come back, so a link carries both ends' shares."""
        return share * self._block_bytes / self._rate[f"{a}>{b}"]

    def longest_trip_s(self) -> float:
        """Each round goes to the owners and back, and so over every link."""
        return max(self._trip_s.values(), default=0.0)

    def compute_s(self, site: str, share: float) -> float:
        capacity = self._capacities[site]
        sparse = 4 * capacity.entries * self.width / SPARSE_FLOPS
        dense_values = self._values + capacity.rows * self.width
        dense = DENSE_FLOPS_PER_VALUE * dense_values * self.width / DENSE_FLOPS
        coded = self._values * (2 + capacity.nodes + share * (len(self.sites) + 2)) / CODED_VALUES
        return (sparse + dense + coded) / (capacity.threads * self._speed[site])

    def coordination_s(self, site: str) -> float:
        """Gathering at `site`, solving the small problem there, and sending its answer back."""
        inwards, outwards = self._small_trips_s(site)
        solve_s = 10 * (3 * self.width) ** 3 / (DENSE_FLOPS * self._speed[site])
        return max(inwards, default=0) + solve_s + max(outwards, default=0)

    def _small_trips_s(self, site: str) -> tuple[list[float], list[float]]:
        size = self._block_bytes if self._starred else 16 * self.width**2

        def trip_s(link: str) -> float:
            return self._trip_s[link] / 2 + size / self._rate[link]

        others = self._others(site)
        return [trip_s(f"{o}>{site}") for o in others], [trip_s(f"{site}>{o}") for o in others]

    def _centrality_s(self, site: str) -> float:
        """The slowest link decides. The others break near ties, since any of them may be late."""
        inwards, outwards = self._small_trips_s(site)
        return self.coordination_s(site) + 0.2 * sum(inwards + outwards) / len(self.sites)

    def _loads_s(self, site: str, shares: dict[str, float], share: float) -> list[float]:
        """The time of everything that `site`'s share adds to."""
        loads = [self.compute_s(site, share)]
        for other in self._others(site):
            both = share + shares[other]
            loads += [self.link_s(site, other, both), self.link_s(other, site, both)]
        return loads

    def best_shares(self) -> dict[str, int]:
        """Deal out units, each to the site where it adds least to a soft maximum of all loads."""
        unit = 1 / (UNITS_PER_SITE * len(self.sites))
        shares = dict.fromkeys(self.sites, 0.0)
        even = dict.fromkeys(self.sites, 1 / len(self.sites))

        def strain(site: str, share: float) -> float:
            return sum(load**8 for load in self._loads_s(site, shares, share))

        for _ in range(round(1 / unit)):
            site = min(self.sites, key=lambda s: strain(s, shares[s] + unit) - strain(s, shares[s]))
            shares[site] += unit
        if max(self.busiest_s(shares)) > 0.97 * max(self.busiest_s(even)):
            return dict.fromkeys(self.sites, 1)
        units = {site: round(share / unit) for site, share in shares.items()}
        return {site: count // math.gcd(*units.values()) for site, count in units.items()}

    def busiest_s(self, shares: dict[str, float]) -> tuple[float, float]:
        """The time of the busiest link, and of the busiest site."""
        loads = [self._loads_s(site, shares, shares[site]) for site in self.sites]
        return max(max(each[1:], default=0) for each in loads), max(each[0] for each in loads)

    def place(self, forced: str | None) -> tuple[str, dict[str, int]]:
        """The coordinator and the shares."""
        coordinator = forced or min(self.sites, key=self._centrality_s)
        if self._starred:
            return coordinator, {site: int(site == coordinator) for site in self.sites}
        return coordinator, self.best_shares()


def make_plan(request: JobRequest, k: int, columns: int, capacities: dict[str, Capacity]) -> Plan:
    model = RoundModel(capacities, columns, k, request.settings)
    coordinator, shares = model.place(request.coordinator)
    return Plan(coordinator=coordinator, shares=shares, columns=columns)


def worth_measuring(estimate_bytes: int, sites: int) -> bool:
    """Whether a job is large enough to repay a round trip and a probe of its links."""
    return estimate_bytes > MEASURE_ABOVE_BYTES * (sites - 1)


def predict(
    request: JobRequest,
    k: int,
    columns: int,
    capacities: dict[str, Capacity],
    cap_bytes: int,
    precedent: Precedent | None = None,
) -> Prediction:
    """What a job would take if it were submitted now."""
    expected = None
    if precedent:
        expected = Estimate(precedent.bytes_at(columns), precedent.rounds)
    model = RoundModel(capacities, columns, k, request.settings, expected)
    coordinator, shares = model.place(request.coordinator)
    parts = {site: share / sum(shares.values()) for site, share in shares.items()}
    link_s, compute_s = model.busiest_s(parts)
    waits_s = model.longest_trip_s() + model.coordination_s(coordinator)
    if request.settings.method == "textbook":
        link_s, waits_s = model.coordination_s(coordinator), 0.0
    rounds = model.estimate.rounds + EXTRA_ROUNDS
    if precedent:
        own_s = model.compute_s(precedent.site, parts[precedent.site])
        compute_s *= precedent.work_s / (rounds * own_s)
    needs = {
        site: (ENTRY_BYTES * c.entries + LIVE_BLOCKS * 4 * model.width * (c.rows + columns))
        // c.nodes
        for site, c in capacities.items()
    }
    return Prediction(
        based_on_version=precedent.version if precedent else None,
        coordinator=coordinator,
        shares=shares,
        columns=columns,
        rounds=model.estimate.rounds,
        seconds=rounds * (link_s + compute_s + waits_s),
        link_seconds=rounds * (link_s + waits_s),
        compute_seconds=rounds * compute_s,
        wan_bytes=model.estimate.bytes,
        cap_bytes=cap_bytes,
        node_memory_bytes={s: min(n, capacities[s].memory_bytes) for s, n in needs.items()},
        node_spill_bytes={s: max(0, n - capacities[s].memory_bytes) for s, n in needs.items()},
    )
