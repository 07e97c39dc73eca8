"""What the distance bound may have cost, by the squares that it took from the rows.

Telling one far row from none takes a mu squared of about 20, and a year's budget has 2 for a whole
night. So each site measures its own rows exactly, and tells the others a power of two. That is
outside the mechanism, so under an epsilon a noisy count stands in, and what it cannot rule out
counts as unseen. journal/unseen-far-rows.md has the options.
"""

import math
from typing import NamedTuple

import numpy as np

from farspan.algorithm.privacy import bounded
from farspan.algorithm.privacy.snapshot import BoundedSnapshot
from farspan.algorithm.privacy.strips import Strips
from farspan.algorithm.privacy.sums import Pool
from farspan.algorithm.privacy.survey import sizes_of
from farspan.arrays import Array
from farspan.dataflow.blocks import Block, mapped
from farspan.dataflow.parts import total

_FIRST_COUNT = 4  # its mu squared. Each further one has as much as all before it.
_SURE = 3  # deviations
_NOTABLE = 0.01  # of the weakest component's value
_ROUNDING = 1e-3  # of a row's square: what its scores may be off by
_MOST_OCTAVES = 64  # over the weakest component's value: what a row counts for


class FarRows(NamedTuple):
    """Costs are shares of the variance of exact PCA without the distance bound."""

    lost: float = 0.0  # the most squares that the bound took, if that is notable
    cost: float = 0.0
    possible: int = 0  # the most rows that noise may hide
    possible_cost: float = 0.0


async def far_rows(
    snapshot: BoundedSnapshot, strips: Strips, w: Block, values: Array, level: float
) -> FarRows:
    """Exact PCA gains from their squares outside the components `w`, which have those `values`.

    A usual direction outside them has the value `level`.
    """
    square, outlet = strips.farthest**2, strips.outlet
    held, weakest = values.sum(), max(values.min(), strips.least_value)

    def taken(squares: Block, unit: float, most: float) -> Block:
        """From each row, of whose clipped length those are the `squares`."""

        def own(_: int, squares: Array, lengths: Array) -> Array:
            excess = (np.square(lengths / strips.survey.row_bound) - 1).clip(0)
            return np.asarray(np.minimum(squares * excess / unit, most))

        return mapped(
            1, own, squares, strips.rows.pieces.of(sizes_of(snapshot.centred.matrix, 0, 1))
        )

    async def measured(squares: Block) -> float:
        """The most that all sites' rows have lost, or 0 if that is not notable."""
        least = _NOTABLE * weakest / len(strips.site.sites)
        terms = mapped(1, _summed, taken(squares, least, math.ldexp(1, _MOST_OCTAVES)))
        own = total(strips.site, strips.name("far rows"), strips.shards, terms.part)
        octaves = await outlet.octaves(own)
        return float(least * np.ldexp(1.0, octaves).sum() * octaves.any())

    whole = mapped(1, lambda _, own: own * square, strips.ones())
    if outlet.most_breadth < math.inf:
        seen, possible = await _counted(strips, taken(whole, _NOTABLE * weakest, 1))
        reach = snapshot.survey.row_bound + math.sqrt(np.square(snapshot.centred.centre).sum())
        most = (seen + possible) * float(np.square(reach * strips.scale))
        cost = float(most / (most + held or 1))
        return FarRows(most, cost) if seen else FarRows(most, 0, possible, cost)
    if not (lost := await measured(whole)):
        return FarRows()
    along = await strips.sum(lambda s, w: strips.of(strips.items.mean, s) * strips.scale @ w, w)
    scores = strips.multiplied(w, True)[1]
    inside = mapped(1, lambda _, z: np.square(bounded.row_lengths(z + along))[:, None], scores)
    outside = mapped(1, lambda _, own: ((1 - _ROUNDING) * square - own).clip(0), inside)
    within, beside = await measured(inside), await measured(outside)
    # At worst all such rows are alike, and lie along the weakest component as far as inside any.
    half = (weakest + min(within, lost) - level - beside) / 2
    gain = min(math.sqrt(half * half + min(within, lost) * beside) - half, beside, lost)
    return FarRows(lost, float(gain / (gain + held or 1)))


def _summed(_: int, parts: Array) -> Array:
    return np.asarray(parts.sum(axis=0))


async def _counted(strips: Strips, parts: Block) -> tuple[int, int]:
    """The most rows that have those parts, if some are seen, or else if noise may hide them.

    It counts again until it sees some, or rules out one, or has spent half of what is left.
    """
    outlet, spent, pool = strips.outlet, 0.0, Pool()
    most = outlet.left / 2
    while True:
        sums = bounded.vectors(strips.site, strips.name("far rows"), strips.shards, parts)
        exposure = min(max(spent, _FIRST_COUNT / outlet.breadth), most - spent)
        margin = _SURE * pool.add(*(await outlet.small("variance", sums, exposure))[:2])
        spent, rows = spent + exposure, float(pool.mean.item())
        if rows > max(margin, 0.5):
            return math.ceil(rows + margin), 0
        if rows + margin < 1 and rows < 0.5:
            return 0, 0
        if spent > 0.8 * most:
            return 0, max(math.floor(rows + margin), 1)
