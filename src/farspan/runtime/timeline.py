"""Records where a job's wall time goes at one site, phase by phase."""

import time
from collections.abc import Callable

from farspan.border.exchange import Exchange
from farspan.runtime.calls import Clock
from farspan.runtime.order import Progress
from farspan.runtime.trace import REPLAY, Path, Trace
from farspan.specs import RoundTimes

_LEAST_S = 0.005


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
        self._trace: Trace | None = None
        self._outside = "site network"  # what the time between attempts counts as
        self._settled: dict[str, dict[str, float]] = {}  # by phase, of the paths that have ended

    def follow(self, waiting_on: Callable[[], dict[str, float]], trace: Trace) -> None:
        """Start on a new attempt, whose nodes' clocks start at zero."""
        trace.end_phase()
        self._settle(Path())
        self._clocks, self._waiting_on, self._trace = [], waiting_on, trace
        self._last = self._totals()

    def interrupt(self, trouble: str) -> None:
        """The attempt has failed. What it waited for last is lost, like the time until the next."""
        self.progress.trouble = trouble
        self.progress.resumed += 1
        path, self._trace, self._outside = self._trace and self._trace.so_far(), None, REPLAY
        self._settle(path or Path())

    def end_phase(self) -> None:
        """Close the path of the current phase."""
        self._settle(self._trace.end_phase() if self._trace else Path())

    def begin(self, phase: str, round: int | None = None) -> None:
        """Enter a phase."""
        self.end_phase()
        name = phase if round is None else f"{phase} {round}"
        known = [times for times in self.progress.timeline if times.name == name]
        self._current = known[0] if known else RoundTimes(name=name)
        if not known:
            self.progress.timeline.append(self._current)
            self.progress.trouble, self.progress.resumed = None, 0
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
        if self._trace:
            self._show(self._trace.so_far())
        self._report(self.progress)

    def _settle(self, path: Path) -> None:
        self.tick()
        times = self._current
        self._show(path)
        if (rest_s := times.wall_s - sum(times.critical_path_s.values())) > _LEAST_S:
            spent_s = times.critical_path_s.get(self._outside, 0.0)
            times.critical_path_s[self._outside] = round(spent_s + rest_s, 3)
        self._settled[times.name] = times.critical_path_s

    def _show(self, path: Path) -> None:
        times = self._current
        seconds = dict(self._settled.get(times.name, {}))
        replayed = times is not self.progress.timeline[-1]
        for kind, spent_s in path.seconds.items():
            kind = REPLAY if replayed else kind
            seconds[kind] = seconds.get(kind, 0.0) + spent_s
        times.critical_path_s = {kind: round(s, 3) for kind, s in seconds.items() if round(s, 3)}

    def _totals(self) -> tuple[float, ...]:
        clocks, nodes = self._clocks, max(len(self._clocks), 1)
        return (
            time.monotonic(),
            sum(clock.compute_s for clock in clocks) / nodes,
            sum(clock.disk_s for clock in clocks) / nodes,
            sum(clock.network_s for clock in clocks) / nodes,
            sum(self._exchange.sent_bytes().values()),
        )
