"""Which node works on which shard and strip. No choice made here can change a job's bits."""

from collections import Counter
from collections.abc import Mapping, Sequence
from statistics import median

from farspan.solver.layout import deal

_SLOW_RATIO = 2.0
_BUSY_SHARE = 0.5  # a node that mostly waits is not what holds a job up
_SLOW_MARGIN_S = 4.0  # moving work costs a replay, which a smaller lag does not repay


def place(units: Sequence[int], threads: Mapping[str, int], pace: Mapping[str, float]) -> list[str]:
    """A node for each unit, from every member's threads and the pace, to 1, of those that are up.

    A unit leaves its usual node only if that is down or slow, so most work stays where it is.
    """
    members, up = list(threads), list(pace)
    usual = [members[taker] for taker in deal(len(units), list(threads.values()))]
    room = {node: round(count * pace.get(node, 0)) for node, count in Counter(usual).items()}
    placed, moved = {}, []
    for unit, node in zip(units, usual, strict=True):
        room[node] -= 1
        if room[node] >= 0:
            placed[unit] = node
        else:
            moved.append(unit)
    best = max(pace.values())
    takers = deal(len(moved), [threads[node] * (pace[node] == best) for node in up])
    placed |= {unit: up[taker] for unit, taker in zip(moved, takers, strict=True)}
    return [placed[unit] for unit in sorted(units)]


def laggard(
    busy_s: Mapping[str, float], wall_s: float, shard_nodes: Sequence[str]
) -> tuple[str, float] | None:
    """The node that holds the others up, and its pace against those with a like share of shards."""
    if not busy_s:
        return None
    node, shards = max(busy_s, key=busy_s.__getitem__), Counter(shard_nodes)
    peers = [s for n, s in busy_s.items() if n != node and 3 * shards[n] >= 2 * shards[node]]
    usual_s = median(peers) if peers else busy_s[node]
    if busy_s[node] < max(_SLOW_RATIO * usual_s, usual_s + _SLOW_MARGIN_S, _BUSY_SHARE * wall_s):
        return None
    return node, usual_s / busy_s[node]
