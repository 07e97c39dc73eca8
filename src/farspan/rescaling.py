"""Relates the units of two versions of a model that has an item power.

An item's weight falls as its count grows, so the same row scores lower in a version of more users.
The factor is the later version's *unit*. It is 1 if the entries that came or went were of other
items, and `spread_unit` if all counts changed alike. So a measured unit is kept between those two,
and what is left over counts as a change in the rows.
"""

from collections.abc import Sequence

import numpy as np

from farspan.arrays import exp, log
from farspan.specs import Weighting


def spread_unit(weighting: Weighting, entries: int, entries_before: int) -> float:
    """The unit if all items' counts are large, and have changed as the entries have."""
    if not (power := weighting.powers[1]) or weighting.row_norm == "unit":
        return 1.0
    return float(exp(power * log(np.array([max(entries_before, 1) / max(entries, 1)])))[0])


def within(unit: float, furthest: float) -> float:
    """The nearest number between 1 and `furthest`."""
    return sorted([1.0, unit, furthest])[1]


def unit_by_variances(now: Sequence[float], before: Sequence[float], furthest: float) -> float:
    """What most components agree on. A new trend or a lost one is a minority."""
    ratios = [new / old for new, old in zip(now, before, strict=False) if new > 0 and old > 0]
    return within(float(np.sqrt(np.median(ratios))), furthest) if ratios else 1.0
