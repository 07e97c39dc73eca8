"""Finds the nodes that hold a job up: one that falls behind, and one end of each cut link."""

import contextlib
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from statistics import median

from farspan.concurrency import together
from farspan.errors import Unavailable
from farspan.runtime.calls import UNREACHED
from farspan.sitelog.host import Host

_USUAL_RATIO = 1.5  # of a node's computing to the median, beyond which it falls behind
_BEHIND_S = 2.0  # a trial is due, and after each that finds nothing, at twice as much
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
    """Tries this node's lost links, and at the leader has the others try theirs."""

    def __init__(self, host: Host) -> None:
        self._host = host
        host.rpc.serve(UNREACHED, self._unreached)

    async def parted(self, nodes: Sequence[str], turn: int) -> set[str]:
        """Few nodes, without which all reach each other. `turn` picks between a cut's ends."""

        async def cuts_at(node: str) -> list[tuple[str, str]]:
            with contextlib.suppress(Unavailable):
                found = await self._host.call_while_up(node, UNREACHED, list(nodes), 2 * _REACH_S)
                return [(node, other) for other in found]
            return []

        cuts = [cut for found in await together(map(cuts_at, nodes)) for cut in found]
        return cover(cuts, self._host.config.node, turn)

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
