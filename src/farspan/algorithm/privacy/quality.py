"""Turns what the rounds measured into a version's `Quality`, and into each item's reliability."""

import math

import numpy as np

from farspan.algorithm.privacy.far import FarRows
from farspan.algorithm.privacy.schedule import Found
from farspan.algorithm.privacy.strips import Strips
from farspan.algorithm.privacy.sums import SURE
from farspan.arrays import Array, reciprocal
from farspan.dataflow.blocks import Block, mapped
from farspan.kernels.lines import weighted_squares
from farspan.specs import MIN_RELIABILITY, Quality

_MOST_ENTRIES_NOISE = 0.0125  # the deviation of the resolved items' share, for that to be stated
_FLOAT32 = 2.0**-24  # the relative error of a published mean
# The bins of a line's square, which is at most 1. Four of them make an octave.
_SQUARES = np.cumprod(np.full(320, math.sqrt(math.sqrt(0.5))))[::-1]


def total(strips: Strips, found: Found) -> tuple[float, float, float]:
    """The rows' total sum of squares, and the least and the most that it may be.

    It was measured about the released mean, whose error adds its square to every row's.
    """
    items, margin = strips.items, SURE * found.total_deviation
    unit = strips.job.settings.centre * strips.scale * strips.scale / strips.n
    most = max(found.total + margin, strips.least_value)
    least = max(found.total - margin - unit * items.most_error**2, float(found.low.sum()))
    likely = max(found.total - unit * items.noise_square, float(found.values[: strips.k].sum()))
    return min(likely, most), least, most


def costs(found: Found, far: FarRows) -> tuple[float, float]:
    """The whole cost, and the part of it that the job could only not rule out."""
    seen = found.miss + (1 - found.miss) * far.cost
    unseen = max(found.unseen, found.unbounded)  # such a component may hold nothing
    whole = min(seen + unseen + (1 - seen) * far.possible_cost, 1)
    return whole, max(whole - seen, 0)


def stated(strips: Strips, found: Found, far: FarRows, centre: Array) -> Quality:
    """The version's figures. What the distance bound took widens or voids those of its errors."""
    items, values, centres = strips.items, found.values[: strips.k], strips.job.settings.centre
    trace, least, most = total(strips, found)
    rounding = _FLOAT32 * abs(items.mean + centre).max()
    cost, unseen = costs(found, far)
    return Quality(
        missed_estimate=min(max(found.gain, 0), found.miss / 2),
        residuals=[] if far.lost or found.residuals is None else found.residuals.tolist(),
        history=[each / (trace or 1) for each in found.history],
        privacy_cost=cost,
        unseen_cost=unseen,
        exposure=strips.outlet.exposure,
        resolved_items=float(strips.published.mean()),
        resolved_entries=_resolved_entries(strips),
        variance_error=_error(values, found.low, found.high + far.lost * (found.high > 0)),
        total_variance_error=_error(*np.array([[trace], [least], [most + far.lost]])),
        mean_noise=None if far.lost else centres * items.error / strips.n + rounding,
    )


def _error(values: Array, low: Array, high: Array) -> float | None:
    """The most that any value is off by a factor, less 1. None if one may be zero."""
    own = high > 0
    if not (own.any() and (low[own] > 0).all() and (values[own] > 0).all()):
        return None
    return float(np.maximum(values[own] / low[own], high[own] / values[own]).max() - 1)


def _resolved_entries(strips: Strips) -> float | None:
    """The published items' share of all entries, unless noise hides it.

    If too many others add their noise, the number of all entries tells theirs.
    """
    counts, own = strips.items.counts, strips.published
    shown, others = (max(float(counts.tonight[each].sum()), 0) for each in (own, ~own))
    for rest, noisy in (others, ~own), (max(strips.outlet.entries - shown, 0), own):
        if counts.noise * math.sqrt(np.count_nonzero(noisy)) < _MOST_ENTRIES_NOISE * (shown + rest):
            return shown / (shown + rest)
    return None


async def reliability(strips: Strips, found: Found) -> Block:
    """About each item's cosine with its exact loadings, from the miss that the check measured.

    The components share that miss as they do the residuals' squares. One that misses a share of
    its variance is off by a squared sine of about that share, or by more if it nearly ties with the
    spares. Noise spreads evenly over the lines, except that none has more error than length. So
    one *level* of error in a line accounts for it all.
    """
    k, values, spare = strips.k, found.values[: strips.k], found.values[strips.k :].max(initial=0)
    shares = reciprocal(values) if found.residuals is None else np.square(found.residuals)
    shares *= min(found.miss + found.unseen, 1) * values.sum() / (shares @ values or 1)
    sines = shares * values * reciprocal((values - spare).clip(0) + shares * values)

    def census(_: int, w: Array) -> Array:
        lines = weighted_squares(w, np.ones(k))
        return np.bincount(np.searchsorted(_SQUARES[:-1], lines), lines, len(_SQUARES))

    def ratings(strip: int, w: Array) -> Array:
        lines = weighted_squares(w, np.ones(k))
        most = weighted_squares(w, shares) * reciprocal(lines)  # all that its components have
        cosines = np.sqrt(weighted_squares(w, 1 - sines) * reciprocal(lines + most.clip(0, level)))
        whole = np.zeros((strips.job.layout.items(strip), 1), np.float32)
        whole[strips.places(strip), 0] = cosines.clip(MIN_RELIABILITY, 1) * (lines > 0)
        return whole

    levels = _SQUARES[:-1, None]
    errors = (await strips.sum(census, found.w) * levels / (_SQUARES + levels)).sum(axis=1)
    level = _SQUARES[np.searchsorted(errors, shares.clip(0, 1).sum())]
    return mapped(1, ratings, found.w)
