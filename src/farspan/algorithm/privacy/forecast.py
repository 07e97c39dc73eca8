"""What a first job will cost, told while it has spent little, and the refusal of a dear job.

Before any pass, the range rests on the items' masses alone, and is wide. After the first rounds it
rests on their values and their measured miss. journal/forecasting-the-cost.md has the jobs on which
its ends were set.
"""

import math

import numpy as np

from farspan.accountant import epsilon_of
from farspan.algorithm.privacy.strips import Strips
from farspan.arrays import Array
from farspan.banding import banded
from farspan.errors import Refused
from farspan.specs import WITHOUT_NOISE, Forecast

_NOISE_RANGE = 0.25, 40  # times what the noise alone costs, at best and at worst
_ROW_RANGE = 0.05, 3  # the same for the share of a component that one row at the bound may have
_FLATTEST = 30
_LEAST_KEPT = 0.25  # of the variance: a larger miss is the check's own noise
_MOST_FALL = 25  # of the odds of the miss, from the first rounds to the last, in a dear job


def before_passes(strips: Strips) -> None:
    """At best, the components hold all of the variance. At worst, they are what chance makes.

    A plan ends here if its passes would be bulky, or would spend a limited epsilon.
    """
    job, k = strips.job, strips.k
    widest = np.sort(strips.spreads)[::-1][:k].clip(strips.least_value)
    chance = float(np.square(np.sqrt(widest) + math.sqrt(strips.trace / strips.n)).mean())
    least = _NOISE_RANGE[0] * noise_cost(strips, max(strips.trace / k, chance))
    row = strips.farthest**2 / chance
    most = _NOISE_RANGE[1] * noise_cost(strips, chance) + _ROW_RANGE[1] * row
    _tell(strips, least, most, not job.layout.small or strips.outlet.most_breadth < math.inf)


def announce(strips: Strips, values: Array, miss: float) -> None:
    """After the first rounds, which have reached those `values` and measured that `miss`.

    Later rounds lower the miss, but not under what the noise and the caps cost together. A flat
    spectrum magnifies both.
    """
    mean, kept = float(values[: strips.k].mean()), max(1 - miss, _LEAST_KEPT)
    flat = mean / max(mean - values[-1] * (len(values) > strips.k), mean / _FLATTEST)
    row = strips.farthest**2 * kept / mean
    odds = flat * (noise_cost(strips, mean / kept) + _ROW_RANGE[0] * row)
    odds = min(odds, miss / kept / _MOST_FALL)
    _tell(strips, odds / (1 + odds), 2 * miss / kept + row, True)


def noise_cost(strips: Strips, value: float) -> float:
    """About the share that components of that mean value lose to a pass of the usual exposure.

    A line's signal is what chance gives it, and a part that grows with its spread's square.
    """
    outlet, shape, least = strips.outlet, strips.shape, strips.least_value
    square = strips.m * shape.reach * shape.reach * shape.breadth / outlet.breadth  # of its cap
    noise = square * outlet.crowding() / outlet.usual
    signal = _spreads(strips)
    signal.clip(least, max(value, least), out=signal)
    coherent = max(strips.n * value - signal.sum(), 0) / np.square(signal).sum()
    signal += coherent * np.square(signal)

    @banded
    def kept(signal: Array, scales: Array, published: Array) -> Array:
        return np.asarray(signal / (1 + signal / (noise * np.square(scales)) * published))

    return float(kept(signal, strips.scales, strips.published).sum() / signal.sum())


def _spreads(strips: Strips) -> Array:
    """Noise gives every empty column a spread. So the unpublished ones share their sum."""
    counts, hidden = strips.items.counts, ~strips.published
    rows = counts.rows[hidden]
    share = max(rows.sum(), 0) / (rows.clip(0).sum() or 1)
    del rows
    return np.asarray(np.multiply(strips.spreads, share, strips.spreads.copy(), where=hidden))


def _tell(strips: Strips, least: float, most: float, ends_plan: bool) -> None:
    """Refuses a job that is surely too dear. If it `ends_plan`, a job that only forecasts ends."""
    least, most = _share(least), _share(max(most, least) + strips.job.settings.loss)
    if ends_plan:
        epsilon = epsilon_of(strips.outlet.usual * strips.outlet.breadth)
        strips.source.note_forecast(Forecast(least, most, epsilon))
    refuse_if_dear(strips, least, most, cause(strips))


def cause(strips: Strips) -> str:
    """The usual one of a high cost."""
    return (
        f"The noise is large beside {strips.n:,} rows of {strips.job.columns:,} columns at "
        f"k = {strips.k}. More rows, fewer columns or a smaller k lower the cost"
    )


def _share(cost: float) -> float:
    """A cost that is no number may be all of the variance."""
    return min(float(cost), 1.0) if math.isfinite(cost) else 1.0


def refuse_if_dear(strips: Strips, least: float, most: float, remedy: str) -> None:
    """If even the `least` cost is over the job's limit. The `remedy` ends the message."""
    job, least, most = strips.job, _share(least), _share(most)
    if least <= (limit := job.max_privacy_cost):
        return
    enough = min(1, math.ceil(most * 1000) / 1000)
    cost = f"{least:.2%}" + f" to {most:.2%}" * (most > least)
    raise Refused(
        f"privacy would cost about {cost} of the variance that exact PCA captures, and "
        f"max_privacy_cost is {limit:g}. Either accept the cost with --max-privacy-cost "
        f"{enough:g}{' (1 accepts any)' * (enough < 1)}, on this job or with `farspan model set "
        f"{job.model.name}`, or {WITHOUT_NOISE}. {remedy}"
    )
