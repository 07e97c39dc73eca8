"""The check of a result on the bounded rows: what exact PCA would gain over it.

Random probes show the length of each residual without a pass.
"""

import math
from typing import NamedTuple

import numpy as np

from farspan.algorithm.privacy import bounded, passes
from farspan.algorithm.privacy.gram import Ritz
from farspan.algorithm.privacy.histograms import histograms
from farspan.algorithm.privacy.lookout import PROBES, Probes
from farspan.algorithm.privacy.passes import Frame
from farspan.algorithm.privacy.strips import Strips
from farspan.arrays import Array, reciprocal
from farspan.dataflow.blocks import Block, mapped, mixed

_CAPS = 0.1  # of the usual exposure
_BIAS = 1.0  # as `passes.BIAS`
_DOUBT = 1.8  # deviations that are added to the cost, as understating is the worse fault
# Of the weakest spare: the variance along a residual, at each end of what chance gives a direction.
_LEVEL, _CHANCE = (0.5, 0.96), (0.45, 0.82)
_UNSEEN = 7  # rows at the bound: a crowd that no release shows, and so may be there
_TIES, _MOST_TIES = 0.5, 0.01  # deviations of a value, up to that one, by which a spare may top it
_DEAR, _FEW_ROWS = (0.01, 0.025), 2  # costs, and rows at the bound for each of some components
_ROUGH = 0.1  # rough components touch the true ones too little to show how strong those are
_DRIFT = 0.3  # of its cost: the deviation of what a night adds
_MOST_NOISE = 0.25  # on the probes, over a residual's square, for that to be reported
_FORECASTS = 0.75, 40  # times what the noise alone costs at best, and at worst


class Probing(NamedTuple):
    """The exposure that a check plans for, and the most that it spends to reach that doubt."""

    usual: float
    most: float
    doubt: float
    before: float  # a night's parent's cost, or 0


class Price(NamedTuple):
    """In the products' units."""

    cost: float  # the share of exact PCA's variance that is missed
    residuals: Array  # relative to the values; none if noise hides them
    agreement: float  # about the squared cosine between the components and the exact ones


async def _residuals(
    strips: Strips, outside: Block, frame: Frame, centre: Array, steepness: Array, probing: Probing
) -> tuple[Array, Array, float]:
    """Their squares less the noise's part, that part, and the share of variance under the cap.

    `centre` is the mean score. `steepness` is each value over its gap to that of its residual.
    """
    outlet, n, shape, k = strips.outlet, strips.n, strips.shape, len(frame.values)
    name, root = strips.name("residuals"), math.sqrt(shape.breadth)

    shift = (centre / np.sqrt(frame.values / n)).astype(np.float32)
    white = mapped(k, lambda _, z: z - shift, frame.white(n))

    def size(_: int, z: Array, probed: Array, sizes: Array) -> Array:
        """A row's largest value counts as in a pass, since the probes are a digest of all lines."""
        length = bounded.row_lengths(probed)
        reach = np.maximum(length / root, np.minimum(sizes[:, 1], length))
        return np.asarray(bounded.row_lengths(z)[:, None] * np.c_[reach, np.ones(len(z))])

    def doubts(caps: Array) -> Array:
        """About what the noise adds to the cost, at an exposure of 1."""
        variances = np.square(caps * root) * (outlet.crowding() / outlet.breadth)
        spread = math.sqrt(2 * PROBES * np.square(steepness).sum())
        return np.asarray(_DOUBT * variances * spread / (n * frame.values.sum()))

    def cost(caps: Array) -> Array:
        return np.asarray(np.maximum(doubts(caps) / most, probing.doubt / 2))

    most, sized = (
        probing.most * (1 - _CAPS),
        mapped(2, size, white, outside, strips.lines.sizes),
    )
    parts, lengths = await histograms(outlet, name, strips.shards, sized, _CAPS * probing.usual)
    cap, kept = shape.longest * math.sqrt(k), 1.0
    if parts.counts.any():
        tail = parts.extended(shape.longest * frame.largest(strips))
        cap, kept = passes.cheapest(tail, parts.power(lengths), cost, _BIAS)
    least = probing.usual * (1 - _CAPS)
    exposure = float(np.clip(doubts(np.array(cap / kept)) / probing.doubt, least, most))

    def unit(_: int, probed: Array) -> Array:
        return np.asarray(probed * reciprocal(bounded.row_lengths(probed))[:, None])

    def weighted(_: int, z: Array, probed: Array, size: Array) -> Array:
        return np.asarray(z * (bounded.row_lengths(probed)[:, None] * cap / size[:, :1].clip(cap)))

    left, right = mapped(PROBES, unit, outside), mapped(k, weighted, white, outside, sized)
    sums = bounded.outer(
        strips.site, f"sums of {name}", strips.shards, left, right, (1, cap * root)
    )
    probed, deviation, _ = await outlet.small("variance", sums, exposure)
    units, noise = frame.values / (n * kept * kept), PROBES * deviation * deviation
    return (np.square(probed).sum(axis=0) - noise) * units, noise * units, kept


def gain(values: Array, others: Array) -> float:
    """What the `values` would gain from directions outside that have those `others`."""
    count = min(len(values), len(others))
    return float((np.sort(others)[::-1][:count] - np.sort(values)[:count]).clip(0).sum())


def _expected(measured: float, doubt: float, before: float) -> float:
    """A measured loss with its doubt. If that is large, a parent's may say more."""
    spread, high = _DRIFT * before, measured + _DOUBT * doubt
    if not measured - 2 * doubt < before < high or doubt < spread:
        return high
    share = spread * spread / (spread * spread + doubt * doubt)
    return before + share * (high - before)


async def price(
    strips: Strips,
    probes: Probes,
    frame: Frame,
    found: Ritz,
    hidden: Array,
    probing: Probing,
    trace: float,
) -> Price:
    """Of the first k directions of `found`. `hidden` are the values of any trends outside it."""
    n, k, (values, spares) = strips.n, strips.k, np.split(found.values, [strips.k])
    own = frame._replace(mix=frame.mix @ found.mix[:, :k], values=values.clip(strips.least_value))
    # A residual's worth depends on the variance along it, which lies between chance and the spares.
    weakest = spares[-1] if len(spares) else values[-1]
    chance = (trace - values.sum()) * (1 / strips.effective_count + 1 / n)
    flat = float(np.interp(chance / (weakest or 1), _CHANCE, (0, 1)))
    gaps = own.values - weakest * (_LEVEL[0] + flat * (_LEVEL[1] - _LEVEL[0]))
    centre = found.centre @ found.mix[:, :k]
    outside, steepness = await probes.outside(own), own.values / gaps
    signed, noise, kept = await _residuals(strips, outside, own, centre, steepness, probing)
    squares = signed.clip(0)
    slopes = 2 * reciprocal(gaps + np.sqrt(gaps * gaps + 4 * squares))
    doubts = slopes * (squares + noise) * math.sqrt(2 / PROBES)
    whole, doubt = values.sum(), math.sqrt(doubts @ doubts)
    missed = _expected(max(slopes @ signed, 0), doubt, probing.before * whole)
    missed += _BIAS * (1 - kept) * (1 - kept) * whole
    unseen = strips.shape.longest**2 * (1 if len(strips.items.full) else _UNSEEN)
    rivals = np.r_[spares + found.doubts[k:], hidden, unseen]
    missed += gain(values * (1 - _TIES * min(found.noise, _MOST_TIES)) - found.doubts[:k], rivals)
    # A dear job may also lack whole directions that live in a few rows.
    dear = float(np.interp(missed / (whole or 1), _DEAR, (0, 1)))
    missed += dear * min(_FEW_ROWS * min(k, 8) * strips.shape.longest**2, 2 * missed)
    missed *= 1 + _ROUGH * (dear + strips.loud)
    turned = slopes * squares * reciprocal(np.sqrt(gaps * gaps + 4 * squares))
    agreement = float(1 - (1 + flat) * np.median(turned))
    sure = (values - found.errors[:k]).clip(0)
    captured = max(values.sum() - math.sqrt(found.errors[:k] @ found.errors[:k]), 0)
    cost = min(missed / (captured + missed or 1), 1) if captured else 1.0
    clear = (noise <= _MOST_NOISE * squares).all() and kept > 0.99 and sure.all()
    residuals = (np.sqrt(squares) * reciprocal(values))[: k * clear]
    return Price(float(cost), residuals, agreement)


async def forecast(strips: Strips, probes: Probes, exposure: float) -> tuple[float, float]:
    """About the least and the most that a first job's noise will cost.

    The probes' Gram matrix shows the sum of all eigenvalues' squares. What the items' own spreads
    and chance do not explain of that lies in the components at best, and in none of them at worst.
    """
    n, k, scores = strips.n, strips.k, mixed([probes.scores], np.eye(PROBES) / PROBES**0.5)
    gram, noise = await probes.gram(scores, strips.shape.longest, exposure)
    seen = np.square(gram[np.tril_indices(PROBES, -1)]).mean() * PROBES * PROBES
    doubt = (seen + (noise * PROBES) ** 2) * 4 / PROBES
    together = max(seen + doubt - (noise * PROBES) ** 2 - strips.trace**2 / n, 0)
    widest = np.sort(strips.spreads)[::-1][:k].clip(strips.least_value)
    chance = np.square(np.sqrt(widest) + math.sqrt(strips.trace / n))
    best = np.minimum(chance + math.sqrt(together / k), max(strips.trace / k, chance.min()))
    variance = strips.usual_noise(strips.m, strips.outlet.usual)
    least, most = (float(strips.noise_cost(variance, values)[0]) for values in (best, chance))
    return min(_FORECASTS[0] * least, 1), min(_FORECASTS[1] * max(most, least), 1)
