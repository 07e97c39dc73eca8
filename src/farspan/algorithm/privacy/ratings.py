"""Limits on an item's rating that its line's own errors do not show.

journal/bug-overrated-items.md has the fits.
"""

import numpy as np

from farspan.algorithm.columns import Columns
from farspan.algorithm.parent import Parent
from farspan.arrays import Array, exp, log, reciprocal
from farspan.specs import MIN_RELIABILITY

JUST_RESOLVED = MIN_RELIABILITY * 1.01
_ARRIVING = 0.85  # of an average's noise: the codec rounds towards zero
_AGREEMENT = -1.2, 6.1, 0.4  # log odds: at all, for the values' spread, and for their strength
_CLARITY = -2.6, 2.7, 0.35  # the same: at all, for a line's share of signal, and for row length
_LENGTHS = 4, 64  # of the rows in that fit
_ALIKE = 0.3  # a deviation of the values' logarithms, at which half of a clear line is right
_CLEAR = 0.85  # a share of signal
_FAINT, _STEPS = 6, 4  # deviations of a count, and the bins in each
_COUNTED = 4  # deviations
_ROUNDS, _PRIOR = 100, 0.25  # of the mixture's fit, and the items that each part has beforehand


def _chance(log_odds: Array) -> Array:
    return np.asarray(1 / (1 + exp(-log_odds.clip(-30, 30))))


def agreement(columns: Columns, capped: Array, values: Array) -> float:
    """About the cosine between averaged components and the exact ones, given their values.

    Where these are alike and no higher than chance makes them, the caps and the noise decide which
    directions win. Exact PCA then has others, however well the lines are known.
    """
    chance = columns.entries * np.square(columns.sum_noise * columns.scale / columns.count_noise)
    strength = max(values.mean() * columns.rows / (chance or 1), 1e-9)
    signs = np.array([1, log(capped.clip(1e-30)).std(), log(np.array(strength))])
    return float(_chance((signs * _AGREEMENT).sum()))


def distinct(capped: Array) -> float:
    """The cosine of a denoised line that is clear of its errors, by how far the values differ.

    Strong tastes guide their items' faint lines well, which `averaged` knows nothing of.
    """
    deviation = float(log(capped.clip(1e-30)).std())
    return deviation / (deviation + _ALIKE)


def averaged(columns: Columns, squares: Array, agreement: float) -> Array:
    """The cosines of an average's lines, from their mean squares under noise of variance 1.

    Lines that are clear of the noise are published in any case, as `agreement` is a rough guess.
    """
    signal = (1 - _ARRIVING * reciprocal(squares)).clip(0) * (squares > 0)
    length = log(np.clip(columns.entries / columns.rows, *_LENGTHS))
    cosines = agreement * _chance(_CLARITY[0] + _CLARITY[1] * signal + _CLARITY[2] * length)
    return np.asarray(np.maximum(cosines, JUST_RESOLVED * (signal > _CLEAR)))


def vouched(columns: Columns, span: slice, old: Parent | None) -> Array:
    """The most that some items' counts allow, since a line may stand out that no row has made.

    A night's counts show only popular items. It earns the others half of what they lack, and so
    leaves errors with which the next night's pass removes a false line.
    """
    counts = columns.counts[span] / (columns.count_noise or 1)
    if old is None:
        return _having_rows(counts)
    return np.where(counts > _COUNTED, 1, (1 + old.reliability.astype(np.float64)) / 2)


def _having_rows(counts: Array) -> Array:
    """The chance that each item has any rows, from counts under noise of variance 1.

    No single count can tell, but together they show how many of the faint items are empty.
    """
    bins = np.rint((counts.clip(-_FAINT, _FAINT) + _FAINT) * _STEPS).astype(int)
    faint = 2 * _FAINT * _STEPS
    sizes = np.bincount(bins, minlength=faint + 1)[:faint, None]
    means = np.arange(_FAINT + 1.0)
    fits = exp(-np.square(np.arange(faint)[:, None] / _STEPS - _FAINT - means) / 2)
    parts = np.ones(len(means))
    for _ in range(_ROUNDS):
        chances = fits * parts / (fits * parts).sum(axis=1, keepdims=True)
        parts = (chances * sizes).sum(axis=0) + _PRIOR
    return np.asarray(np.append(1 - chances[:, 0], 1)[bins])
