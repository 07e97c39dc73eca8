"""How much noise a pass gets, and which items can rise above it."""

import math

import numpy as np

from farspan.algorithm.columns import Columns
from farspan.algorithm.job import Job
from farspan.algorithm.layout import Layout
from farspan.algorithm.privacy.noise import LEAST_SIGMA
from farspan.arrays import Array
from farspan.specs import SolverSettings

_CAP_SQUARED = 4  # about, for each direction, in usual entries
_FREE = 0.05  # of the job's loss: noise that costs less than this is raised
_CROWDED_SIGMA = 3.0  # with less, a first job would resolve items that no later night can keep
_COHERENCE = 20  # a rare item's loadings hold up to this many times what chance would give them
_FAINTEST = 0.05  # of its noise: an item's signal, at which its reliability is at most about 0.25
_AVERAGED = 3  # passes, in effect
_LONG_ROW = 10  # times the mean
_LOUD = 1.0  # the noise's share before shrinking, from which averaging does better
_BULKY, _DEAR = 2**26, 0.004  # values in a product, and the cost that is worth masks even then
_CHEAP = 0.5  # of the job's loss: noise that is worth the bytes of masks


def width(job: Job) -> int:
    """The components and their spares."""
    return min(Layout(job.columns, job.model.k, SolverSettings()).width, job.columns)


def _is_bulky(columns: Columns, job: Job) -> bool:
    """Whether a masked pass would keep the links busy for many seconds."""
    return columns.used_count * width(job) > _BULKY


def own_share(columns: Columns, masked: bool) -> float:
    """Of the noise's variance, at each private site. Any one site's peers add all of it."""
    return 1 / max(columns.private_sites - 1, 1) if masked else 1.0


def _line_noise(columns: Columns, directions: int, masked: bool) -> float:
    """The variance on one value of an item's line at a sigma of 1, in units of its spread."""
    sites = columns.private_sites * own_share(columns, masked)
    return sites * _CAP_SQUARED * directions * columns.trace / max(columns.entries, 1)


def least_sigma(columns: Columns, job: Job) -> float:
    """More than `LEAST_SIGMA` where even dropping all that it drowns would cost little."""
    noise = _line_noise(columns, width(job), True) * _CROWDED_SIGMA**2
    spreads, counts = columns.spreads()
    cost = np.minimum(_COHERENCE * spreads, noise) @ counts / columns.rows
    crowded = cost < 5 * _FREE * job.settings.loss * columns.kth_spread()
    return _CROWDED_SIGMA if crowded else LEAST_SIGMA


def least_spread(columns: Columns, job: Job) -> float:
    """That an item needs to cross. The others are also too rare to add up to a component."""
    masked = not _is_bulky(columns, job) or columns.masking_sites > 0
    noise = _line_noise(columns, width(job), masked) * least_sigma(columns, job) ** 2
    harmless = columns.kth_spread() * columns.rows / (_LONG_ROW * max(columns.entries, 1))
    least = min(_FAINTEST * noise / _AVERAGED, harmless, columns.kth_spread(width(job)))
    if job.layout.inherited and _is_bulky(columns, job):  # the parent names the fainter ones
        return min(max(least, 2 * columns.spread_noise), columns.kth_spread(width(job)))
    return least if least > 2 * columns.spread_noise else 0.0


def foreseen_cost(columns: Columns, job: Job) -> tuple[float, float]:
    """About the least and the most that a first job's noise will cost, if its passes are bulky.

    The moments do not show how well the items go together. So the least is for eigenvalues as
    far above the items' spreads as rows of the mean length allow, and the most for none above them.
    """
    if job.layout.inherited or not _is_bulky(columns, job):
        return 0.0, 1.0
    noise, (spreads, counts) = _line_noise(columns, width(job), True), columns.spreads()
    lines = columns.rows * columns.kth_spread()
    length = max(_COHERENCE / 2, columns.entries / columns.rows)
    widest = sum(columns.kth_spread(place + 1) for place in range(job.model.k))
    strongest = columns.rows * min(length * widest, columns.trace) / job.model.k
    least = np.minimum(spreads, noise / job.allowance.most) @ counts / strongest
    most = 6 * np.minimum(_COHERENCE * spreads, noise / job.allowance.usual) @ counts / lines
    return min(float(least), 1), min(float(most), 1)


def noise_share(columns: Columns, values: Array, sigma: float, masked: bool) -> float:
    """Of some directions' variance: what one pass's noise would take, if it were not shrunk."""
    noise = _line_noise(columns, len(values), masked) * sigma * sigma
    return float(noise * columns.used_count / (columns.rows * values.mean()))


def is_loud(columns: Columns, values: Array) -> bool:
    """Whether even the least noise drowns most items, so that only low caps and averaging help."""
    return noise_share(columns, values, LEAST_SIGMA, True) > _LOUD


def sigma_for(columns: Columns, job: Job, values: Array, exposure: float, least: float) -> float:
    """The noise of a pass that may add that exposure. Where it is nearly free, it is more."""
    free = _FREE * job.settings.loss / (noise_share(columns, values, 1, False) or 1)
    return max(math.sqrt(max(1 / exposure, free)), least)


def wants_masks(columns: Columns, job: Job, values: Array, sigma: float) -> bool:
    """Whether masks save a part of the variance, or resolve twice as many items."""
    if columns.masking_sites or columns.private_sites < 3:
        return columns.masking_sites > 0
    spreads, counts = columns.spreads()
    if _is_bulky(columns, job):
        noise = _line_noise(columns, len(values), False) * sigma * sigma / _AVERAGED
        lost = counts @ (noise / (1 + noise / (_AVERAGED * spreads)))
        return bool(lost / (columns.rows * values.mean()) > _DEAR)
    coded, masked = (
        counts @ (spreads > _line_noise(columns, len(values), masks) * sigma * sigma)
        for masks in (False, True)
    )
    dear = noise_share(columns, values, sigma, False) > _CHEAP * job.settings.loss
    return bool(dear or masked > 2 * coded)
