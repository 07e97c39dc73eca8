"""Finds the items with so few rows that their sums could reveal single rows.

The rarest items are left out of every pass, and `bounded.Lines` limits a row's total contribution
to the other rare ones. The stated epsilon depends on neither rule. They are what defeats the
reconstruction test at the default limit: see journal/short-rows.md.
"""

import math
from functools import partial

import numpy as np

from farspan.algorithm.job import Job
from farspan.algorithm.matrix import Matrix
from farspan.algorithm.privacy.bounded import Support, item_sums
from farspan.algorithm.privacy.items import Counts, Items, row_counts
from farspan.algorithm.privacy.release import Outlet
from farspan.algorithm.privacy.strips import Strips
from farspan.algorithm.privacy.survey import Survey
from farspan.arrays import Array

_LEAST_ROWS = 6  # an item with fewer has no line
_RARE_ROWS = 64  # an item with fewer is rare
_SURE = 3  # deviations. They are fewer rows than the least only under a raised limit.
_UNEVEN = 1.3  # the largest value over a usual one, from which masses are poor counts
_NEGLIGIBLE = 1e-3  # of all items' mass
_EMPTY = 0.001  # of the items that get a line: about the most that may be in no row


async def support(
    outlet: Outlet, job: Job, survey: Survey, items: Items, ones: Matrix, filled: Counts | None
) -> Support:
    """By the released masses. If those cannot tell, a first job goes by the items' counts.

    It releases sums of `ones` for that, unless the IDF has `filled` them in already.
    """
    mass, sure = items.mass, _SURE * items.doubts
    # Both limits rise with the noise, so that it lifts no more items of one row over them.
    rare = mass < max(_RARE_ROWS, _SURE * _LEAST_ROWS * items.blur) * survey.usual_value
    if job.layout.inherited:  # if each night chose anew, its noise would give every item a turn
        return Support(await outlet.site.compute(_shown, mass, sure, items.stated), rare)
    least = np.minimum(_LEAST_ROWS * items.blur * survey.value_bound, sure)
    shown = await outlet.site.compute(_shown, mass, least, items.stated)
    length = survey.row_bound / survey.usual_value
    clearer = survey.value_bound > _UNEVEN * survey.usual_value and length < math.sqrt(
        outlet.most_breadth
    )
    if clearer and _hides_much(job, mass, shown):
        sums = partial(item_sums, ones, "support", (length, 1))
        counts = filled or await row_counts(outlet, job, sums())
        shown = _counted(counts, _shown(mass, sure, items.stated))
    return Support(shown, rare)


def clearer_length(strips: Strips) -> float | None:
    """Of rows of ones, if a first job's count of rows so short would show many more items.

    Under an epsilon, the longest row sets the noise of the masses. A count that only tells whether
    an item has rows need not be unbiased, so it can scale all rows down to about the usual length.
    """
    job, outlet, survey = strips.job, strips.outlet, strips.survey
    length = math.sqrt(max(outlet.entries / outlet.rows, outlet.most_breadth, 1))
    if job.layout.inherited or survey.row_bound <= _UNEVEN * length * survey.usual_value:
        return None
    return length if _hides_much(job, strips.items.mass, strips.support.shown) else None


async def widened(strips: Strips, ones: Matrix, length: float, share: float) -> Support:
    """By such a count, with that share of the usual exposure."""
    sums, old = item_sums(ones, "short rows", (length, 1)), strips.support
    counts = await row_counts(strips.outlet, strips.job, sums, share)
    return old._replace(shown=_counted(counts, old.shown))


def _hides_much(job: Job, mass: Array, shown: Array) -> bool:
    """In a job whose passes would send the other items if they were shown."""
    return bool(job.layout.small and mass[~shown].clip(0).sum() > _NEGLIGIBLE * mass.sum())


def _counted(counts: Counts, already: Array) -> Array:
    least = np.array(min(_LEAST_ROWS * counts.blur, _SURE * counts.noise))
    return _shown(counts.rows, least, already)


def _shown(sums: Array, least: Array, already: Array) -> Array:
    """And those with the `least` sum, which rises until noise lifts few empty items over it.

    Noise takes as many of them as far below zero.
    """
    ratios, factor = sums / least, 1.0
    while True:
        shown = already | (ratios >= factor)
        if np.count_nonzero(~already & (ratios <= -factor)) <= _EMPTY * np.count_nonzero(shown):
            return np.asarray(shown)
        factor *= 1.1
