"""Each row's best unseen items, exactly, and mostly without a look at the rare ones.

An item's value is the row's scores times its loadings, plus its mean. With both vectors scaled by
the components' deviations, that is at most the product of their lengths, plus the mean. So items
are scanned from the most promising down, and a row stops once none of the rest can beat its picks.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from farspan.kernels.jit import Array, frozen, inlined, kernel
from farspan.parameters import Floats
from farspan.scores.api import NO_PICK

_TILE_ITEMS, _TILE_VALUES = 512, 2**17  # whose values stay in the L2 cache
FIRST_RUN, _LONGEST_RUN = 2**11, 2**13  # items whose loadings are fetched together
_SKIP = 64  # values that are compared as vectors
_SLACK = 1 + 1e-4  # for the rounding of float32 sums


class Ranking(NamedTuple):
    """Items from the most promising down."""

    places: NDArray[np.int32]
    mean: Floats
    longest: Floats  # the greatest length from here on
    highest: Floats  # and the greatest mean

    @staticmethod
    def of(length: Floats, mean: Floats, k: int) -> "Ranking":
        places = np.argsort(-(k**0.5 * length + mean), kind="stable").astype(np.int32)
        longest, highest = (np.maximum.accumulate(x[places][::-1])[::-1] for x in (length, mean))
        return Ranking(places, mean[places], longest, highest)

    def runs(self) -> Iterator[slice]:
        start, size = 0, FIRST_RUN
        while start < len(self.places):
            yield slice(start, start + size)
            start, size = start + size, min(2 * size, _LONGEST_RUN)


class Picks:
    """The best items so far, of rows that have seen the ascending places in a CSR pattern."""

    def __init__(
        self, scores: Floats, deviations: Floats, seen: tuple[Array, Array], top: int
    ) -> None:
        self.places = np.full((len(scores), top), NO_PICK, np.int32)
        self.values = np.full((len(scores), top), -np.inf, np.float32)
        self._seen = frozen(seen[0], np.int64), frozen(seen[1], np.int32)
        self._lengths = _SLACK * np.linalg.norm(scores / deviations, axis=1)
        self._open, self._scores = np.arange(len(scores)), scores  # of the rows that may improve

    def may_improve(self, ranking: Ranking, start: int) -> bool:
        """By the items from `start` on. It closes the rows that cannot, once that pays."""
        bound = self._lengths[self._open] * ranking.longest[start] + ranking.highest[start]
        stays = bound > self.values[self._open, -1]
        if stays.sum() < 0.9 * len(stays):
            self._open, self._scores = self._open[stays], self._scores[stays]
        return bool(len(self._open))

    def scan(self, ranking: Ranking, start: int, loadings: Floats) -> None:
        """Take in the items from `start` on that have these loadings."""
        room, done = np.empty(_TILE_VALUES, np.float32), 0
        while done < len(loadings) and self.may_improve(ranking, start + done):
            tile = loadings[done : done + max(_TILE_ITEMS, _TILE_VALUES // len(self._open))]
            items, step = slice(start + done, start + done + len(tile)), _TILE_VALUES // len(tile)
            facts = frozen(ranking.mean[items]), frozen(ranking.places[items])
            for first in range(0, len(self._open), step):
                rows = self._open[first : first + step]
                values = room[: len(rows) * len(tile)].reshape(len(rows), -1)
                np.matmul(self._scores[first : first + step], tile.T, out=values)
                _offer(values, *facts, rows, *self._seen, self.values, self.places)
            done += len(tile)


def compile_all() -> None:
    ones = np.ones((1, 1), np.float32)
    picks = Picks(ones, ones[0], (np.zeros(2), np.zeros(0)), 1)
    picks.scan(Ranking.of(ones[0], ones[0], 1), 0, ones)


@kernel
def _offer(
    products: Array,
    mean: Array,
    places: Array,
    rows: Array,
    indptr: Array,
    seen: Array,
    best_values: Array,
    best_places: Array,
) -> None:
    """Insert each unseen item that beats a row's worst pick."""
    last = best_values.shape[1] - 1
    for at, row in enumerate(rows):
        values, picks = best_values[row], best_places[row]
        for start in range(0, len(mean), _SKIP):
            own, means = products[at, start : start + _SKIP], mean[start : start + _SKIP]
            worst, any_better = values[last], False
            for item in range(len(own)):
                any_better |= own[item] + means[item] > worst
            for item in range(len(own) if any_better else 0):
                value, place = own[item] + means[item], places[start + item]
                if value > values[last] and not _has(seen, indptr[row], indptr[row + 1], place):
                    rank = last
                    while rank and values[rank - 1] < value:
                        values[rank], picks[rank] = values[rank - 1], picks[rank - 1]
                        rank -= 1
                    values[rank], picks[rank] = value, place


@inlined
def _has(ascending: Array, start: int, stop: int, wanted: int) -> bool:
    while start < stop:
        middle = (start + stop) // 2
        if ascending[middle] == wanted:
            return True
        start, stop = (middle + 1, stop) if ascending[middle] < wanted else (start, middle)
    return False
