"""What the distance bound may have cost, from noisy counts of the rows that it moved far.

Telling one such row from none takes a mu squared of about 20, and a year's budget has 2 for a whole
night. So a job states how many it could not rule out. journal/unseen-far-rows.md has the options.
"""

import math
from typing import NamedTuple

import numpy as np

from farspan.accountant import MOST_MU_SQUARED
from farspan.algorithm.privacy import bounded
from farspan.algorithm.privacy.snapshot import BoundedSnapshot
from farspan.algorithm.privacy.strips import Strips
from farspan.algorithm.privacy.sums import Pool
from farspan.algorithm.privacy.survey import sizes_of
from farspan.arrays import Array
from farspan.dataflow.blocks import Block, mapped
from farspan.specs import MAX_PRIVACY_COST

_FIRST_COUNT = 4  # its mu squared. Each further one has as much as all before it.
_AMPLE, _SHARE = 0.3, 0.2  # a night with less exposure left spends that share of its usual one
_SURE = 3  # deviations
_NOTABLE = 0.01  # of the weakest component's value
_ROUNDING = 1e-3  # of a row's square: what its scores may be off by


class FarRows(NamedTuple):
    """Costs are shares of the variance of exact PCA without the distance bound."""

    are_seen: bool = False  # whether the bound takes much from any rows
    cost: float = 0.0
    possible: int = 0  # the most rows that noise may hide
    possible_cost: float = 0.0


async def far_rows(snapshot: BoundedSnapshot, strips: Strips, w: Block, values: Array) -> FarRows:
    """Exact PCA gains from their squares outside the components, which have those `values`.

    If those add up to the weakest one's, each such row counts as lying as far out as the row bound
    lets it.
    """
    outlet, weakest, square = strips.outlet, max(values.min(), 1e-300), strips.farthest**2
    old = await strips.source.parent_solution() if strips.job.layout.inherited else None
    had_any = bool(old and old.privacy and old.privacy.has_far_rows)
    was_dear = bool(old and had_any and old.quality.privacy_cost > MAX_PRIVACY_COST)

    async def count(
        squares: Block, enough: float, is_quiet: bool, is_known: bool
    ) -> tuple[float, int]:
        """The rows that are seen to lose `enough`, or else those that noise may hide.

        It counts again until it sees some, or rules out one. If the allowance does not settle it,
        rows that the parent knew stay, and any job but a quiet night has one if that is likelier.
        """

        def lost(_: int, squares: Array, lengths: Array) -> Array:
            excess = (np.square(lengths / strips.survey.row_bound) - 1).clip(0)
            return np.asarray(np.minimum(squares * excess, enough) / enough)

        parts = mapped(
            1, lost, squares, strips.rows.pieces.of(sizes_of(snapshot.centred.matrix, 0, 1))
        )
        most, spent, pool = min(MOST_MU_SQUARED / outlet.breadth, outlet.left / 2), 0.0, Pool()
        if is_quiet and outlet.left < _AMPLE:  # which keeps some extra budget for trends
            most = min(most, _SHARE * outlet.usual)
        while True:
            sums = bounded.vectors(strips.site, strips.name("far rows"), strips.shards, parts)
            exposure = min(max(spent, _FIRST_COUNT / outlet.breadth), most - spent)
            margin = _SURE * pool.add(*(await outlet.small("variance", sums, exposure))[:2])
            spent, rows = spent + exposure, float(pool.mean.item())
            if rows > max(margin, 0.5):
                return max(rows, 1), 0
            if rows + margin < 1 and rows < 0.5:
                return 0, 0
            if spent > 0.8 * most:
                is_likely = is_known or (rows > 0.5 and not is_quiet)
                return (1, 0) if is_likely else (0, math.floor(rows + margin))

    def outside(_: int, z: Array) -> Array:
        inside = np.square(bounded.row_lengths(z + along))[:, None]
        return np.asarray(((1 - _ROUNDING) * square - inside).clip(0))

    def cost(rows: float) -> float:
        reach = snapshot.survey.row_bound + math.sqrt(np.square(snapshot.centred.centre).sum())
        gain = rows * np.square(reach * strips.scale)
        return float(gain / (gain + values.sum())) if rows else 0.0

    whole = mapped(1, lambda _, own: own * square, strips.ones())
    seen, possible = await count(whole, _NOTABLE * weakest, bool(old) and not had_any, had_any)
    if not seen:
        return FarRows(False, 0.0, possible, cost(possible))
    along = await strips.sum(lambda s, w: strips.of(strips.items.mean, s) * strips.scale @ w, w)
    scores = strips.multiplied(w, True)[1]
    seen, possible = await count(mapped(1, outside, scores), weakest, False, was_dear)
    return FarRows(True, cost(seen), possible, cost(possible))
