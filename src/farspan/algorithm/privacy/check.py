"""Measures what a round's result misses, on fresh sums that had no say in that result.

The *miss* is the share of exact PCA's variance that the components are seen to lack. The *unseen*
share is what a direction could add to that without showing above the noise.
"""

import math
from functools import partial
from typing import NamedTuple

import numpy as np

from farspan.algorithm.privacy import denoise
from farspan.algorithm.privacy.basis import Basis
from farspan.algorithm.privacy.sums import PROBES, SURE, Closer, Covariance, Sums
from farspan.arrays import Array, exp, log, reciprocal

MARGIN = 1.2  # on a variance that the probes show, since they are few
# What residuals point to, from the level (0) to the last spare (1): a component's if a trend has
# made it, and any other direction's. One that noise has made points to the level.
_NEARNESS = 2 / 3, 1 / 2
_EDGE_MASS = (
    4 * math.sqrt(2) / (3 * math.pi)
)  # times t ** 1.5: a semicircle's share within t of its edge
_SLOWEST = 4  # times the last round's gain: the most that is taken to be still to come
_SHARED = 1.3  # times what chance gives a mix of residuals
_VAGUE = 0.3  # of a residual: the most noise with which it is stated
_CAUTION = 1.5  # deviations, which the miss includes


class Choice(NamedTuple):
    """What a Rayleigh-Ritz step found. Values are sums of squares."""

    values: Array  # of the components and the spares
    gain: float  # the share that it added to the components' values
    step: float  # the mean value of the steps that it was offered
    before: float  # the miss that was known already
    chance: Array  # the least that exact PCA's values are


class Check(NamedTuple):
    """Of the components."""

    residuals: Array | None  # over their values
    miss: float
    doubt: float  # the part of the miss that allows for this check's own noise
    best: Array  # about exact PCA's values
    weakest: float  # of the values
    level: float  # about the value of a direction outside the frame
    along: Array  # all directions on the probes
    unseen: float = 0.0
    lost: float = 0.0  # the part of the miss that no round can mend

    @property
    def most(self) -> float:
        """The share that the job has not ruled out."""
        return self.miss + self.unseen

    def beside(self, seen: Array, possible: float = 0) -> "Check":
        """With values that are `seen` outside the frame. The highest may be what is `possible`."""

        def with_(rivals: Array) -> float:
            best = np.sort(np.r_[self.best, rivals])[-len(self.best) :].sum()
            return 1 - (1 - self.miss) * float(self.best.sum() / best if best > 0 else 1)

        miss, most = with_(seen), with_(np.r_[np.sort(seen)[:-1], possible])
        return self._replace(miss=miss, unseen=max(most - miss, 0))


async def checked(
    sums: Sums, frame: Basis, scale: Array, choice: Choice, exposure: float, closer: Closer | None
) -> Check:
    """The `frame` has the components, the spares and the scouts."""
    along, strips = await frame.inner(sums.probes), frame.strips
    inside, outside = await strips.outlet.abreast.both(
        partial(sums.covariance, frame.z, scale, exposure / 2, closer),
        partial(sums.residuals, frame.z, scale, along, exposure / 2),
    )
    return await strips.site.compute(_check, strips.k, inside, *outside, choice, along)


def chance_values(value: float, squares: float, rows: int, k: int) -> Array:
    """The top k of directions that all have one mean `value`, and that many `squares` together.

    Chance alone spreads theirs (Marchenko and Pastur, 1967), and any structure raises the top ones.
    No residual shows how far those are, since so many others are nearly as strong.
    """
    if not (value > 0 and squares > 0):
        return np.zeros(k)
    row = squares / rows
    ranks = (np.arange(1, k + 1) * value / (_EDGE_MASS * squares)).clip(0, 1)
    falls = exp(log(ranks) * 2 / 3)
    return np.asarray(value + row + 2 * math.sqrt(value * row) * (1 - falls))


def _check(
    k: int, inside: Covariance, sketch: Array, noise: Array, choice: Choice, along: Array
) -> Check:
    """What was missed before too is noise. Only the rest of a residual may be a trend's."""
    priced = partial(_priced, k, inside, sketch, noise, choice, along)
    least = priced(0)
    new = max(1 - choice.before / (least.miss or 1), 0)
    return priced(_NEARNESS[0] * math.sqrt(new)) if new else least


def _priced(
    k: int,
    inside: Covariance,
    sketch: Array,
    noise: Array,
    choice: Choice,
    along: Array,
    near: float,
) -> Check:
    """Each direction may rise by as much as its residual allows, and the best k then count.

    A residual r that points to a value `gap` lower adds about r ** 2 / gap, and never over r.
    """
    matrix, m = inside.matrix, len(choice.values)
    residuals = _residuals(k, inside, sketch, noise)

    values, mix = denoise.ritz(*inside, choice.values, np.array([m, len(matrix) - m]))
    noise = np.square(noise) @ np.square(mix)
    squares, doubts = np.square(mix.T @ sketch).mean(axis=1) - noise, noise * math.sqrt(2 / PROBES)
    edge = max(values[m - 1], 0)
    level = float(min(max(choice.step, 0), edge))
    nearness = np.where(np.arange(len(values)) < k, near, _NEARNESS[1])
    halves = (values - level - nearness * (edge - level)) / 2  # of the gaps
    lengths = np.maximum(squares, doubts) + np.square(1e-7 * edge)
    slopes = reciprocal(halves + np.sqrt(np.square(halves) + lengths))
    reach = values + slopes * squares
    if m > k + 1:  # a direction that is spread over the spares gives them all one residual
        shares, square = _shared((mix.T @ sketch)[k:m])
        half = (shares @ values[k:m] - edge) / 2  # its other part may be as strong as the edge
        reach[k] = max(reach[k], (edge + half + math.sqrt(half * half + square)) * (square > 0))
    top = np.argsort(-reach, kind="stable")[:k]
    weak = top[reach[top] < choice.chance[0]]
    reach[weak] = np.maximum(reach[weak], choice.chance[: len(weak)])
    swaps = np.linalg.eigvalsh(matrix)[-k:].sum() - matrix.diagonal()[:k].sum()  # mostly noise
    doubt = _CAUTION * math.sqrt(np.square(slopes * doubts)[top].sum()) + swaps / 4
    held = float((np.square(mix[:k]) @ values).sum())
    best = float(max(reach[top].sum(), held) + doubt)
    is_noise = held < SURE * math.sqrt(np.square(inside.deviations.diagonal()[:k]).sum())
    miss = 1 if is_noise else min(max(1 - held / best, 0), 1)
    mean = held / k  # while the rounds gain, more is to come, and most on a flat spectrum
    slow = min(max((mean - level) / (2 * (mean - edge)), 1), _SLOWEST) if mean > edge else 1
    miss += min(slow * max(choice.gain, 0), min(slow, 2) * miss)
    miss = miss / max(1 - 2 * miss, miss)  # residuals understate a large miss
    weakest = max(float(values[k - 1]), 0) if k <= m else 0
    exact = np.pad(reach[top].clip(0), (0, k - len(top)))
    doubt = float(doubt / best) if best > 0 else 0
    return Check(residuals, float(miss), doubt, exact, weakest, level, along)


def _shared(sketch: Array) -> tuple[Array, float]:
    """The mix of lines with the largest residual, as shares, and its square if that stands out.

    Lines that are not alike give their best mix (1 + sqrt(lines / probes)) ** 2 times their square.
    """
    values, mixes = np.linalg.eigh(sketch @ sketch.T / PROBES)
    ratio, usual = len(values) / PROBES, float(values[:-1].mean())
    if not values[-1] > _SHARED * usual * (1 + 2 * math.sqrt(ratio) + ratio):
        return np.square(mixes[:, -1]), 0
    return np.square(mixes[:, -1]), MARGIN * float(values[-1] - usual * (1 + ratio))


def _residuals(k: int, inside: Covariance, sketch: Array, noise: Array) -> Array | None:
    """Less the noise's own square, and None if that leaves too little."""
    values, apart = inside.matrix.diagonal()[:k], 1 - np.eye(len(sketch))[:k]
    blurs, noise = np.square(inside.deviations[:k]) * apart, np.square(noise[:k])
    squares = (np.square(inside.matrix[:k]) * apart - blurs).sum(axis=1)
    squares = (squares + np.square(sketch[:k]).mean(axis=1) - noise).clip(0)
    doubts = np.sqrt(2 * np.square(blurs).sum(axis=1) + 2 * np.square(noise) / PROBES)
    if (doubts > 2 * _VAGUE * (squares + np.square(values / 100))).any():
        return None
    return np.pad(np.sqrt(squares) * reciprocal(values), (0, k - len(values)))
