"""Finds the nodes that would hold a job up: a slow one, and one end of each cut inside the site.

A node that falls behind may only have more work, or wait for its own transfers. So it is first
tried against some of its peers on one fixed task, which costs far less than moving its work.
"""

import asyncio
import contextlib
import random
import time
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from statistics import median

import numpy as np

from farspan.concurrency import together
from farspan.errors import Unavailable
from farspan.runtime.calls import PACE, UNREACHED
from farspan.sitelog.host import Host

_USUAL_RATIO = 1.5  # of a node's computing to the median, beyond which it falls behind
_BEHIND_S = 2.0  # a trial is due, and after each that finds nothing, at twice as much
_SLOW_PACE = 0.45  # the processors of one site may differ by a factor of two
_TRIALS, _TRIED_PEERS = 3, 3
_TRIAL_S, _TRIAL_SIDE = 0.3, 640
_REACH_S = 1.5


class Lags:
    """How far each node has fallen behind the others since it last kept up with them."""

    def __init__(self) -> None:
        self._computed_s: Mapping[str, float] = {}
        self._behind_s: dict[str, float] = {}
        self._trials = Counter[str]()

    def restart(self) -> None:
        """For a new attempt, whose clocks start at zero."""
        self._computed_s, self._behind_s = {}, {}

    def suspect(self, computed_s: Mapping[str, float]) -> str | None:
        """The node that is due for a trial, from each one's seconds of computing so far."""
        lately_s = {node: s - self._computed_s.get(node, 0) for node, s in computed_s.items()}
        self._computed_s = computed_s
        for node, own_s in lately_s.items():
            usual_s = median([s for peer, s in lately_s.items() if peer != node] or [own_s])
            behind_s = self._behind_s.get(node, 0) + own_s - _USUAL_RATIO * usual_s
            self._behind_s[node] = max(behind_s, 0)
        for node in lately_s:
            if self._behind_s[node] > _BEHIND_S * 2 ** min(self._trials[node], 2):
                self._trials[node] += 1
                self._behind_s[node] = 0
                return node
        return None


class Stragglers:
    """Serves this node's trials, and at the leader asks for the others'."""

    def __init__(self, host: Host) -> None:
        self._host = host
        host.rpc.serve(PACE, self._own_pace)
        host.rpc.serve(UNREACHED, self._unreached)

    async def slow_pace(self, node: str, nodes: Sequence[str], over_s: float) -> float | None:
        """A node's pace against that of its peers, if it is slow in every trial for this long."""
        others, pace = [peer for peer in nodes if peer != node], 0.0
        for trial in range(_TRIALS):
            await asyncio.sleep(bool(trial) * over_s / (_TRIALS - 1))
            tried = [node, *random.sample(others, min(_TRIED_PEERS, len(others)))]
            own, *peers = await together(self._host.rpc.call(n, PACE, None, None) for n in tried)
            if (pace := max(pace, own / median(peers))) > _SLOW_PACE:
                return None
        return pace

    async def connected(self, nodes: Sequence[str], turn: int) -> list[str]:
        """Most of the nodes, such that all reach each other. `turn` picks between a cut's ends."""

        async def cuts_at(node: str) -> list[tuple[str, str]]:
            with contextlib.suppress(Unavailable):
                found = await self._host.call_while_up(node, UNREACHED, list(nodes), 2 * _REACH_S)
                return [(node, other) for other in found]
            return []

        cuts = [cut for found in await together(map(cuts_at, nodes)) for cut in found]
        left_out = cover(cuts, self._host.config.node, turn)
        return [node for node in nodes if node not in left_out]

    async def _own_pace(self, _request: None) -> float:
        """Products a second on one thread, had the event loop taken no core."""
        loop_s = time.thread_time()
        products, cpu_s, wall_s = await self._host.timed(_multiply)
        loop_s = min((time.thread_time() - loop_s) / self._host.config.threads, cpu_s)
        return products / max(cpu_s, wall_s - loop_s)

    async def _unreached(self, nodes: list[str]) -> list[str]:
        rpc = self._host.rpc
        lost = [node for node in nodes if rpc.has_lost(node)]
        answers = await together(rpc.reaches(node, _REACH_S) for node in lost)
        return [node for node, reached in zip(lost, answers, strict=True) if not reached]


def cover(cuts: Iterable[tuple[str, str]], leader: str, turn: int) -> set[str]:
    """Few nodes that include an end of every cut, but not the leader."""
    pairs, chosen = {frozenset(cut) for cut in cuts}, set[str]()
    while ends := Counter(node for pair in pairs for node in pair - {leader}):
        worst = sorted(node for node, count in ends.items() if count == max(ends.values()))
        chosen.add(worst[turn % len(worst)])
        pairs = {pair for pair in pairs if chosen.isdisjoint(pair)}
    return chosen


def _multiply() -> int:
    """How often one product fits into the trial. Each is long, so that the GIL matters little."""
    matrix = np.ones((_TRIAL_SIDE, _TRIAL_SIDE), np.float32)
    product, count, until_s = matrix.copy(), 0, time.perf_counter() + _TRIAL_S
    while time.perf_counter() < until_s:
        np.matmul(matrix, matrix, out=product)
        count += 1
    return count
