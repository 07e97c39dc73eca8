"""The variances of a result's components, and the total variance of the bounded rows."""

import math
from typing import NamedTuple

import numpy as np

from farspan.algorithm.privacy import bounded
from farspan.algorithm.privacy.gram import Ritz
from farspan.algorithm.privacy.passes import Frame
from farspan.algorithm.privacy.strips import Strips
from farspan.arrays import Array
from farspan.dataflow.blocks import Block, mapped

TOTALS = 0.1  # of a check's exposure
_MOST_MU_SQUARED = 2  # of the totals, which show a row's length
_EXCESS, _LEAST_SCALE = 1.05, 0.3  # of the values over the trace, and of what mends that


class Variances(NamedTuple):
    """Sums of squares about the mean, in the products' units."""

    values: Array  # of the components, and then of the spares
    trace: float
    error: float | None  # the most that a component's is off, relative to the true one


async def measured(strips: Strips, frame: Frame, found: Ritz, exposure: float) -> Variances:
    """Those of the directions that were `found` in the frame."""
    values, errors = found.values[: strips.k], found.errors[: strips.k]
    trace, lost = await _totals(strips, frame, found, exposure)
    # The trace has a looser cap and less noise, so values that far exceed it are the ones at fault.
    scale = max(trace / values.sum(), _LEAST_SCALE) if values.sum() > _EXCESS * trace > 0 else 1.0
    sure = (values - errors).clip(0)
    error = float(1 - scale + scale * ((errors + lost) / sure).max()) if sure.all() else None
    return Variances(scale * found.values, max(trace, scale * values.sum()), error)


async def _totals(
    strips: Strips, frame: Frame, found: Ritz, exposure: float
) -> tuple[float, float]:
    """The rows' sum of squares about their mean, and the most that the cap took from `found`."""
    n, longest = strips.n, strips.shape.longest

    def parts(_: int, z: Array, sizes: Array) -> Array:
        squares = np.square(bounded.row_lengths(z)).clip(found.cap * found.cap)
        lost = np.square(z) @ (frame.values / n) * (1 - found.cap * found.cap / squares)
        return np.column_stack([np.square(sizes[:, 0]), lost])

    block, name = mapped(2, parts, frame.white(n), strips.lines.sizes), strips.name("totals")
    bounds = 1, math.sqrt(2) * longest * longest
    sums = bounded.outer(strips.site, name, strips.shards, strips.ones(), block, bounds)
    exposure = min(exposure, _MOST_MU_SQUARED / strips.outlet.breadth)
    ((squares, lost),), deviation, _ = await strips.outlet.small("variance", sums, exposure)
    mean = np.delete(strips.items.mean, strips.items.full) * strips.scale
    trace = squares - n * (mean @ mean + found.centre @ found.centre)
    return float(trace), float(max(lost + 2 * deviation, 0))


async def most_squares(strips: Strips, scores: Block, exposure: float) -> Array:
    """The most that the rows may have along some orthonormal directions."""
    squares, bounds = mapped(scores.width, lambda _, z: z * z, scores), (1, strips.shape.longest**2)
    name = strips.name("squares")
    sums = bounded.outer(strips.site, name, strips.shards, strips.ones(), squares, bounds)
    (found,), deviation, _ = await strips.outlet.small("variance", sums, exposure)
    return np.asarray(found + 2 * deviation)
