"""What exact PCA would gain from the directions outside a result. It works on released figures.

A component with the residual r gains about r ** 2 / (its value - the variance along r). No cheap
release shows that variance, so this models the spectrum outside by its mean and its upper edge.
journal/private-cost.md compares the model with exact PCA.
"""

import math
from typing import NamedTuple

import numpy as np

from farspan.algorithm.privacy.lookout import PROBES, Sight
from farspan.algorithm.privacy.strips import Strips
from farspan.arrays import Array, exp, log, reciprocal

_EDGE = 2.5  # residuals, by which a flat spectrum tops a direction in it. A random one's is 2.
_SURE = 3  # deviations
_HALVINGS = 40


class Outside(NamedTuple):
    """The eigenvalues outside a frame, as sums of squares."""

    total: float  # the most that their sum may be
    level: float  # their mean, each weighted by itself: about the variance along a residual
    largest: float  # the least that the largest may be
    cubes: float  # the sum of the cubes of those that stand out

    @staticmethod
    def of(strips: Strips, rest: float, sight: Sight | None) -> "Outside":
        """From the `rest` of the total variance, and a look unless the frame spans all columns.

        In a Gram matrix on random probes, the mean product around a cycle of one, two or three
        probes gives the sum of that power of the eigenvalues.
        """
        if sight is None:
            return Outside(0, 0, 0, 0)
        apart = sight.gram - np.diag(sight.gram.diagonal())
        total = max(np.trace(sight.gram) + _SURE * math.sqrt(2 * PROBES) * sight.noise, 0)
        noised = float(np.square(apart).sum()) * PROBES / (PROBES - 1)
        squares = max(noised - np.square(PROBES * sight.noise), 0)
        cycles = PROBES * (PROBES - 1) * (PROBES - 2)
        cubes = float((apart @ apart * apart).sum()) * PROBES**3 / cycles
        doubt = _SURE * 2 * noised / PROBES  # of the squares
        largest = (cubes - _SURE * noised * math.sqrt(6 * noised / cycles)) / (squares + doubt or 1)
        # The level is at least what it would be if no items went together.
        count = max(strips.effective_count - strips.m, strips.effective_count / 2)
        chance = min(max(rest, 0), total) * (1 / count + 1 / strips.n)
        least = max(squares - doubt, 0)
        level = max(chance, least / (max(total, math.sqrt(least)) or 1))
        return Outside(float(total), float(level), float(largest), float(cubes - level * squares))

    def lifted(self, values: Array, residuals: Array, weakest: float, unsure: float) -> Array:
        """The exact eigenvalues that components with those values and residuals stand for.

        The variance along a residual is taken to be spread in a semicircle about the level. That
        ends above the frame's `weakest` value, by more on a flat spectrum, where noise mixes
        strong directions with weak ones for little residual. It may be `unsure` higher still.
        """
        usual = float(np.quantile(residuals[len(values) // 2 :], 0.5, method="lower"))
        shared = weakest + min(_EDGE * usual * self.flatness(weakest) + unsure, _EDGE * usual)
        edge = np.maximum(shared, self.level + _EDGE * residuals.clip(usual))
        low = np.maximum(values, edge)
        high = low + math.sqrt(2) * residuals
        for _ in range(_HALVINGS):
            middle = (low + high) / 2
            gaps = middle - self.level
            gaps += np.sqrt((gaps * gaps - np.square(edge - self.level)).clip(0))
            under = middle < values + 2 * residuals * residuals * reciprocal(gaps)
            low, high = np.where(under, middle, low), np.where(under, high, middle)
        return np.asarray(high)

    def flatness(self, weakest: float) -> float:
        """From 0 to 1: how near the level is to the frame's weakest value."""
        return self.level / weakest if weakest > self.level else 1.0

    def rivals(self, values: Array) -> Array:
        """About the most that some directions have, if one surely tops one of the `values`.

        The largest eigenvalue is at least the sum of the cubes over that of the squares. Any j of
        them have at most j ** (2 / 3) times the cube root of the former, by Hoelder's inequality.
        """
        if self.largest <= max(values.min(), self.level):
            return np.zeros(0)
        sums = exp(log(np.square(np.arange(1.0, len(values) + 1)) * self.cubes) / 3)
        return np.diff(sums, prepend=0)

    def instead_of_zeros(self, values: Array) -> Array:
        """The same, for components that are zero and so have no residual, by Cauchy-Schwarz."""
        count = int(np.count_nonzero(values == 0))
        return np.full(count, math.sqrt(self.level * self.total / max(count, 1)))


def gain(values: Array, others: Array) -> float:
    """What the `values` would gain from directions outside that have those `others`."""
    count = min(len(values), len(others))
    return float((np.sort(others)[::-1][:count] - np.sort(values)[:count]).clip(0).sum())
