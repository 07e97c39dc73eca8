"""Records where a job's wall time goes at one site, phase by phase."""

import time
from collections.abc import Callable

from farspan.border.exchange import Exchange
from farspan.runtime.calls import Clock
from farspan.runtime.order import Progress
from farspan.specs import RoundTimes


class Timeline:
    """Outlives attempts. A replayed phase adds its time to the entry that it already has."""

    def __init__(
        self, exchange: Exchange, rounds_estimate: int, report: Callable[[Progress], None]
    ) -> None:
        self.progress = Progress(rounds_estimate=rounds_estimate)
        self._exchange = exchange
        self._report = report
        self._clocks: list[Clock] = []
        self._waiting_on: Callable[[], dict[str, float]] = dict
        self._current = RoundTimes(name="snapshot")
        self.progress.timeline.append(self._current)
        self._last = self._totals()

    def follow(self, waiting_on: Callable[[], dict[str, float]]) -> None:
        """Start on a new attempt, whose nodes' clocks start at zero."""
        self.tick()
        self._clocks, self._waiting_on = [], waiting_on
        self._last = self._totals()

    def begin(self, phase: str, round: int | None = None) -> None:
        """Enter a phase."""
        self.tick()
        name = phase if round is None else f"{phase} {round}"
        known = [times for times in self.progress.timeline if times.name == name]
        self._current = known[0] if known else RoundTimes(name=name)
        if not known:
            self.progress.timeline.append(self._current)
        self.progress.phase = phase
        if round is not None:
            self.progress.round = round
            self.progress.rounds_estimate = max(self.progress.rounds_estimate, round)
        self._report(self.progress)

    def tick(self, clocks: list[Clock] | None = None) -> None:
        """Charge the time since the last tick to the current phase, and report."""
        self._clocks = clocks or self._clocks
        now, times = self._totals(), self._current
        wall_s, compute_s, disk_s, network_s, sent = (
            a - b for a, b in zip(now, self._last, strict=True)
        )
        self._last = now
        times.wall_s += wall_s
        times.compute_s += compute_s
        times.disk_s += disk_s
        times.local_network_s += network_s
        times.sent_bytes += int(sent)
        if self._exchange.waiting_for():
            times.links_s += max(0, wall_s - compute_s)
        self.progress.waiting_on_nodes = self._waiting_on()
        self._report(self.progress)

    def _totals(self) -> tuple[float, ...]:
        clocks, nodes = self._clocks, max(len(self._clocks), 1)
        return (
            time.monotonic(),
            sum(clock.compute_s for clock in clocks) / nodes,
            sum(clock.disk_s for clock in clocks) / nodes,
            sum(clock.network_s for clock in clocks) / nodes,
            sum(self._exchange.sent_bytes().values()),
        )
