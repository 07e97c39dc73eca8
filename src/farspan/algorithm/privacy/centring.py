"""Takes the means off columns such as years, which would otherwise set the noise of all others.

The job then works on the rows less that *centre*, under a bound of their own: the distance bound.
"""

import math
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import numpy as np

from farspan.algorithm.matrix import Entries, Matrix
from farspan.algorithm.privacy import bounded
from farspan.algorithm.privacy.items import Counting
from farspan.algorithm.privacy.release import Outlet
from farspan.algorithm.privacy.survey import Survey, surveyed
from farspan.arrays import Array
from farspan.kernels.rows import rewrite

_OFF_CENTRE = 0.7  # the mean's share of the rows' squares, from which its columns are centred
_HIDDEN_ROWS = 30  # more than a night overlooks among its farthest
_DWARFED = (
    1 / 8
)  # other values over the centred ones, under which those are counted in larger units


class Centred(NamedTuple):
    """The rows less the `centre`, which is mostly zero. The `survey` has their bound."""

    centre: Array
    matrix: Matrix
    survey: Survey
    counting: Counting


def centre_of(outlet: Outlet, mean: Array, survey: Survey) -> Array:
    """Zeros, but for the means of any columns that make up most of every row."""
    square, length = np.square(mean).sum(), outlet.entries / outlet.rows
    centre = np.zeros(len(mean))  # which take no memory until they are written
    if square > _OFF_CENTRE * survey.mean_square:
        np.copyto(centre, mean, where=4 * length * np.square(mean) > square)
    return centre


async def centred(
    outlet: Outlet, matrix: Matrix, survey: Survey, centre: Array, weakest: float
) -> Centred:
    """The `weakest` variance is the parent's, or infinite in a cold job."""
    bound, ones = survey.row_bound, np.broadcast_to(1.0, len(centre))
    if not centre.any():
        is_plain = matrix.row_factors is None
        return Centred(centre, matrix, survey, Counting(matrix, survey, ones, bound, is_plain))
    name, less = f"centred at {outlet.planned}", partial(_less, centre)
    matrix = replace(bounded.within(matrix, bound).rewritten(name, less, False), singles=False)
    # Well beyond the rows that show, unless a night could not rule out a crowd out there.
    longest = (await surveyed(outlet, matrix, 2 * bound)).longest
    harmless = np.clip(math.sqrt(weakest * outlet.rows / _HIDDEN_ROWS), longest, 2 * longest)
    bound = min(float(harmless), bound + math.sqrt(np.square(centre).sum()))
    about = (await surveyed(outlet, matrix, bound))._replace(shrunk=survey.shrunk)

    def scaled(factor: float) -> Matrix:
        factors = np.where(centre != 0, factor, 1).astype(np.float32)
        return replace(bounded.within(matrix, bound), name=f"{name} {factor}", item_factors=factors)

    # A column such as incomes would still drown the others' sums.
    others = await surveyed(outlet, scaled(0), bound)
    factor = math.ldexp(1, math.frexp(others.value_bound / about.value_bound)[1] - 1)
    if factor >= _DWARFED:
        return Centred(centre, matrix, about, Counting(matrix, about, ones, bound))
    others = others._replace(row_bound=min(math.hypot(others.longest, factor * bound), bound))
    units = np.where(centre != 0, factor, 1.0)
    return Centred(centre, matrix, about, Counting(scaled(factor), others, units, bound))


def _less(centre: Array, rows: Entries) -> Entries:
    full = np.flatnonzero(centre)
    return rewrite(rows, full[:0], full, centre[full], 1.0, np.float64)
