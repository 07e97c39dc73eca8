"""How far an owner lets a noised residual move each item's line."""

from collections.abc import Callable

import numpy as np

from farspan.algorithm.privacy import passes, shrink
from farspan.algorithm.privacy.lines import power_of
from farspan.algorithm.rows import Rows
from farspan.arrays import Array
from farspan.dataflow.blocks import Block

DRIFT = 0.003  # of a line's square, in a night
_MOST_LEARNED = 100  # passes' worth: no line is taken to be known better, whatever rounding hides
_MOST_BOOST = 4  # of a heavy item's step
_FLATTEST = 1 - 1 / _MOST_BOOST


async def stepper(
    rows: Rows, plan: passes.Plan, errors: Block, aging: float | None, strip: int
) -> Callable[[Array, Array], tuple[Array, Array, Array]]:
    """As an owner: as much of a residual as stands above its noise, and the errors that are left.

    `aging` is the share of the components that has changed since `errors` were found, or None in a
    pass over other directions. A heavy item's loadings feed back on themselves, so its step is
    longer, as in Davidson's method. Where most items are heavy, Rayleigh-Ritz lengthens all steps
    instead, so a light item's is shorter, or it would overshoot.
    """
    old, w = await errors.part(strip), await plan.w.part(strip)
    judged, share = plan.components or plan.w.width, plan.components / rows.layout.k

    mean = float(plan.values[:judged].mean())

    def finish(lines: Array, noise: Array) -> tuple[Array, Array, Array]:
        before = earlier = old()[:, 0]
        if aging is not None:
            held = before + power_of(rows, w(), plan.values[:judged])[:, 0]
            before = before + aging / share * held  # a turn's components have waited for it
        squares, variance = np.square(lines / noise), np.square(noise[:judged], dtype="f8").mean()
        power = squares[:, :judged].mean(axis=1, dtype=np.float64)
        seen = shrink.line_errors(power, before / variance, judged)
        chance = np.square(rows.columns.length(strip)) / variance
        seen = np.maximum(
            seen, np.minimum(before / variance, chance / (2 + _MOST_LEARNED * chance))
        )
        lines *= shrink.gains(squares, seen.astype(np.float32)[:, None])
        spread = rows.columns.excess_spread(strip)
        heavy = np.flatnonzero(spread > 0.03 * plan.values.min())
        lines[heavy] /= abs(1 - spread[heavy, None] / plan.values).clip(1 / _MOST_BOOST, 1)
        usual = min(rows.columns.kth_spread(rows.columns.used_count // 2), _FLATTEST * mean)
        lines *= ((mean - usual) / (mean - np.minimum(chance * variance, usual)))[:, None]
        left = variance * seen / (1 + seen)
        return lines, np.sqrt(left * seen), earlier + share * (left - earlier)

    return finish
