"""Chooses the connection on which to ask for each message, while a link has several."""

from collections import Counter, defaultdict
from collections.abc import Mapping
from typing import NamedTuple, TypeVar

from farspan.border.messages import MessageName

ASSUMED_MESSAGE_BYTES = 64 * 2**10
ASSUMED_BYTES_PER_S = 6.25e6

Way = TypeVar("Way")


class Speed(NamedTuple):
    round_trip_s: float
    bytes_per_s: float  # 0 if it is not measured

    def seconds(self, size_bytes: float) -> float:
        return self.round_trip_s / 2 + size_bytes / (self.bytes_per_s or ASSUMED_BYTES_PER_S)


class Dealer:
    """Deals each round's messages of a kind so that the last of them arrives soonest.

    A few small ones all take the nearest way, and much bulk is spread evenly.
    """

    def __init__(self) -> None:
        self._dealt: defaultdict[tuple[str, int], Counter[object]] = defaultdict(Counter)
        self._sizes: dict[str, float] = {}  # by kind, of recent messages

    def note_size(self, name: MessageName, size_bytes: int) -> None:
        self._sizes[name.kind] = (self._sizes.get(name.kind, size_bytes) + size_bytes) / 2

    def reset(self) -> None:
        self._dealt.clear()

    def choose(self, name: MessageName, ways: Mapping[Way, Speed]) -> Way:
        dealt = self._dealt[name.kind, name.round]
        size_bytes = self._sizes.get(name.kind, ASSUMED_MESSAGE_BYTES)
        way = min(ways, key=lambda way: ways[way].seconds((dealt[way] + 1) * size_bytes))
        dealt[way] += 1
        return way
