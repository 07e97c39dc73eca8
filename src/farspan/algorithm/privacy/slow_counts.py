"""Items that have left all rows, where no recount showed it: the nights' own counts do, in time.

A night keeps each item's running average of them, beside the count that its line was learned from.
That takes no message, and so no exposure.
"""

import math
from typing import NamedTuple

import numpy as np

from farspan.algorithm.columns import Columns
from farspan.algorithm.privacy import noise
from farspan.arrays import Array

_NIGHTS = 16  # that the average remembers
_EMPTY, _FALLEN = 2, 4  # its deviations: the most that it may be, and the least of its fall
_LEFT = 0.25  # and the most of the earlier count
_RISEN = 0.8  # of a version's count. Noise seldom takes that so far above the truth.


class SlowCounts(NamedTuple):
    """Both are 0 for an item that is not known to have rows."""

    known: Array
    average: Array
    variance: float  # of the average's noise

    @staticmethod
    def of(kept: Array, reliability: Array, variance: float | None) -> "SlowCounts":
        """A parent's. A first job has only its counts, and has vouched for what it published."""
        if variance is not None:
            return SlowCounts(kept[:, 0], kept[:, 1], variance)
        known = np.maximum(kept[:, 0], reliability > 0)
        return SlowCounts(known, known, 0)

    def after(self, columns: Columns, growth: float) -> "SlowCounts":
        """With tonight's counts. New rows may lack the old items, so only a shrinking counts."""
        known, average = (a * np.float32(min(growth, 1)) for a in self[:2])
        tonight = columns.count_noise * columns.count_noise
        gain = max(1 / _NIGHTS, self.variance / (self.variance + tonight))
        average += np.float32(gain) * (columns.counts - average) * (known > 0)
        variance = (1 - gain) * (1 - gain) * self.variance + gain * gain * tonight
        return SlowCounts(known, average, variance)

    def left(self, columns: Columns) -> Array:
        """0 for an item that has fallen to what no row need have given, and else 1."""
        first = noise.LEAST_COUNT_NOISE * noise.LEAST_COUNT_NOISE * columns.private_sites
        deviation = math.sqrt(self.variance + first)
        fallen = self.known - self.average > _FALLEN * deviation
        empty = self.average < np.minimum(_EMPTY * deviation, _LEFT * self.known)
        return np.asarray(~(fallen & empty), np.float32)

    def beside(self, counts: Array, left: Array) -> Array:
        """With a version's `counts`: (items, 3). `left` are the shares of rows that items keep."""
        known, average = self.known * left, np.where(left < 1, self.known * left, self.average)
        risen = np.where(known > 0, np.maximum(known, _RISEN * counts), counts)
        return np.stack([risen, average + (risen - known), counts], axis=1, dtype=np.float32)
