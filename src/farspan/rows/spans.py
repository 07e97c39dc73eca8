"""Finds the segments in a range of slots, without a look at each of half a million."""

from itertools import takewhile
from typing import Protocol, TypeVar

import numpy as np


class Spanning(Protocol):
    start: int
    stop: int


Part = TypeVar("Part", bound=Spanning)


class SpanIndex:
    """Follows one dict. New names go at its end, no name comes back, and no range grows."""

    def __init__(self) -> None:
        self._names: list[str] = []  # in the dict's order, with some that it has lost
        self._spans = np.empty((2, 0), np.int64)

    def overlapping(self, parts: dict[str, Part], start: int, stop: int) -> dict[str, Part]:
        """In the dict's order."""
        self._follow(parts)
        starts, stops = self._spans
        places = np.flatnonzero((starts < stop) & (start < stops)).tolist()
        return {
            name: part
            for name in map(self._names.__getitem__, places)
            if (part := parts.get(name)) and part.start < stop and start < part.stop
        }

    def _follow(self, parts: dict[str, Part]) -> None:
        names = self._names
        if len(names) > 2 * len(parts):
            names.clear()
        while names and names[-1] not in parts:
            names.pop()
        last = names[-1] if names else None
        new = [*takewhile(lambda name: name != last, reversed(parts))][::-1]
        self._spans = self._spans[:, : len(names)]
        if new:
            spans = [parts[name].start for name in new], [parts[name].stop for name in new]
            self._spans = np.hstack([self._spans, spans])
            names += new
