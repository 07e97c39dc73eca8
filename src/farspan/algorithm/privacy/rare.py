"""Finds the items with so few rows that their sums could reveal single rows.

The rarest items are left out of every pass, and `bounded.Lines` limits a row's total contribution
to the other rare ones. The stated epsilon depends on neither rule. They are what defeats the
reconstruction test at the default limit: see journal/short-rows.md.
"""

import math

import numpy as np

from farspan.algorithm.job import Job
from farspan.algorithm.matrix import Matrix
from farspan.algorithm.privacy.bounded import Support, item_sums
from farspan.algorithm.privacy.counts import Release, released
from farspan.algorithm.privacy.items import Items
from farspan.algorithm.privacy.strips import Strips
from farspan.algorithm.privacy.survey import UNEVEN
from farspan.arrays import Array

_LEAST_ROWS = 6  # an item with fewer has no line
_RARE_ROWS = 64  # an item with fewer is rare
_SURE = 3  # deviations. They are fewer rows than the least only under a raised limit.
_NEGLIGIBLE = 1e-3  # of all entries
_EMPTY = 0.001  # of the items that get a line: about the most that may be in no row


def support(job: Job, items: Items) -> Support:
    """By the items' counts. In a first job, a mass that stands out of its noise will do too."""
    counted = items.counts
    # Both limits rise with the noise, so that it lifts no more items of one row over them.
    rare = counted.rows < max(_RARE_ROWS, _SURE * _LEAST_ROWS * counted.blur)
    if job.layout.inherited:  # if each night chose anew, its noise would give every item a turn
        return Support(_shown(counted.rows, _SURE * counted.doubts, counted.stated), rare)
    heavy = _shown(items.mass, _SURE * items.doubts, counted.stated)
    return Support(_counted(counted.rows, counted.noise, counted.blur, heavy), rare)


def clearer_length(strips: Strips) -> float | None:
    """Of rows of ones, if a first job's count of rows so short would show many more items.

    Under an epsilon, the longest row sets the noise of the masses. A count that only tells whether
    an item has rows need not be unbiased, so it can scale all rows down to about the usual length.
    """
    job, outlet, survey = strips.job, strips.outlet, strips.survey
    length = math.sqrt(max(outlet.entries / outlet.rows, outlet.most_breadth, 1))
    if job.layout.inherited or survey.row_bound <= UNEVEN * length * survey.usual_value:
        return None
    rows = strips.items.counts.rows  # a large job's passes would not send the other items anyway
    hidden = rows[~strips.support.shown].clip(0).sum()
    return length if job.layout.small and hidden > _NEGLIGIBLE * rows.sum() else None


async def widened(strips: Strips, ones: Matrix, length: float, share: float) -> Support:
    """By such a count, with that share of the usual exposure."""
    sums, old, outlet = item_sums(ones, "short rows", (length, 1)), strips.support, strips.outlet
    seen = await (await released(outlet, strips.job, Release("fill", sums, share * outlet.usual)))()
    return old._replace(shown=_counted(seen.sums, seen.noise, seen.blur, old.shown))


def _counted(rows: Array, noise: float, blur: float, already: Array) -> Array:
    return _shown(rows, np.array(min(_LEAST_ROWS * blur, _SURE * noise)), already)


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
