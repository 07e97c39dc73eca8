"""Where a range of key hashes is at home, so that a shard can be read from its holder's disk.

One copy of each compacted file moves there, and jobs put their shards there while that is fair.
"""

from collections import Counter
from collections.abc import Sequence


def home(start: int, stop: int, whole: int, members: Sequence[str]) -> str:
    """Of the range from `start` to `stop` out of `whole`. The sorted members take equal ranges."""
    return members[(start + stop) * len(members) // (2 * whole)]


def at_home(dealt: Sequence[str], members: Sequence[str]) -> list[str]:
    """The holders of equal ranges: as many each as were `dealt`, and at home where those allow."""
    room, count = Counter(dealt), len(dealt)
    holders, away = [home(shard, shard + 1, count, members) for shard in range(count)], []
    for shard, node in enumerate(holders):
        room[node] -= 1
        if room[node] < 0:
            away.append(shard)
    for shard, node in zip(away, sorted(room.elements()), strict=True):
        holders[shard] = node
    return holders
