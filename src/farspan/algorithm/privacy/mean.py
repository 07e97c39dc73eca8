"""A private job's mean: zero, or else its parent's, moved as far as the noisy moments bear out.

A parent of quite other rows is no help, so the sites then send their moments again with less noise.
"""

from dataclasses import replace
from functools import partial
from typing import NamedTuple

import numpy as np

from farspan.algorithm.columns import Columns
from farspan.algorithm.job import Job, Source
from farspan.algorithm.parent import read_parent
from farspan.algorithm.privacy import noise, shrink
from farspan.arrays import Array, exp, reciprocal
from farspan.codec.exact import pack
from farspan.dataflow.blocks import Deferred
from farspan.dataflow.messages import note
from farspan.dataflow.parts import Parts, total
from farspan.dataflow.site import Arrays, Make, Site
from farspan.specs import COLD_ALLOWANCE, Allowance

_CHURN = 0.04  # of an item's spread: the variance of its sum's move in a night
_SURE = 5  # standard errors. The noise may be far larger than all of a group's values.
_SURE_USUAL = 3  # the same, for the mean of a night's new items
_OUTSTANDING = 30  # a move's square over its noise, which one item in 20 million has by chance
_UNFIT = 12  # the same for the one move along the whole mean
_CLOSE_ENOUGH = 0.01  # the mean's error over its length
_WORTH = 2  # times less squared error, for which the moments are sent again
_SPARE_SHARE = 0.5  # of what a job may spend beyond the usual; the passes need the rest


class Move(NamedTuple):
    """From the parent's mean, for the items of one strip."""

    taken: Array  # as far as noise allows
    standing: Array  # the scaled part that stands out
    doubt: Array  # the variance that is left beyond a usual night's, over that of the noise


def _errors(squares: Array, churn: Array, classes: Array, new: Array) -> tuple[Array, Array]:
    """The variances of a parent's figures: on a usual night, and tonight. The noise's is 1.

    `squares` are tonight's moves, and items of one class vouch for each other's.
    """
    groups = np.unique(classes * 2 + new, return_inverse=True)[1]
    usual, usual_squares = np.sqrt(churn) + churn, squares.clip(0, _OUTSTANDING)
    known, fresh = shrink.excess(usual_squares, groups), shrink.excess(usual_squares, groups, _SURE)
    errors = np.maximum(usual, np.where(new, fresh, known))
    return usual, errors + np.maximum(squares - _OUTSTANDING, 0)


def move(columns: Columns, span: slice, strip: int, old: Array) -> Move:
    """Where like items have moved by more than a night explains, the parent counts for less."""
    seen, deviation = columns.noised_mean[span] - old, columns.sum_noise * columns.scale
    # Most of a rare item's spread is tonight's noise, and the parent's sum shows its rows better.
    spread, value = np.square(columns.length(strip)), deviation / columns.count_noise
    by_sum = abs(old) * (columns.rows * columns.scale * value)
    spread = np.clip(by_sum, spread - _SURE * columns.spread_noise, spread)
    churn = _CHURN * spread / (deviation * deviation)
    squares = np.square(seen * (columns.rows * columns.scale / deviation))
    usual, errors = _errors(squares, churn, columns.level[span] // 4, old == 0)
    standing = np.maximum(1 - 4 * (1 + churn) * reciprocal(squares), 0) * (squares > 0)
    doubt = 1 / (1 + usual) - 1 / (1 + errors)
    return Move(seen * errors / (1 + errors), seen * standing * columns.scale, doubt)


def counts(rows: int, noises: Array, seen: Array, idf: Array | None) -> Array:
    """The items' rows, for their IDF. A night's rest on those that its parent's `idf` stands for.

    `noises` are the sites' deviations. No count is taken to be under a first job's noise.
    """
    deviation = np.sqrt(np.square(noises).sum())
    if idf is None:
        return np.asarray(seen.clip(max(int(deviation), 1)).clip(None, rows))
    old = (1 + rows) * exp(1 - np.nan_to_num(idf.astype(np.float64)).clip(1, 64)) - 1
    old, new = np.pad(old.clip(0), (0, len(seen) - len(old))), np.arange(len(seen)) >= len(old)
    if new.any():  # the parent knows nothing of them, but together they show their usual count
        usual, doubt = seen[new].mean(), deviation / np.sqrt(new.sum())
        old[new] = usual * (usual > _SURE_USUAL * doubt)
    least = int(noise.LEAST_COUNT_NOISE * np.sqrt(np.count_nonzero(noises)))
    return np.asarray(blended(seen, deviation, old, new).clip(least).clip(None, rows))


def blended(seen: Array, deviation: float, old: Array, new: Array) -> Array:
    """A parent's counts, moved as far as tonight's bear out. It knew nothing of `new` items."""
    squares, churn = (
        np.square((seen - old) / (deviation or 1)),
        _CHURN * old / (deviation or 1) ** 2,
    )
    errors = _errors(squares, churn, np.frexp(old)[1] // 2, new)[1]
    return np.asarray(old + (seen - old) * errors / (1 + errors))


def is_blended(job: Job, columns: Columns) -> bool:
    """Whether the job's mean rests on its parent's."""
    return bool(job.layout.inherited and job.settings.centre and columns.sum_noise)


def _shrunk(columns: Columns, span: slice) -> Array:
    """A first job's. Items with like counts show together how far their sums top the noise."""
    seen = columns.noised_mean[span]
    squares = np.square(seen * (columns.rows / columns.sum_noise))
    counts = (columns.counts[span] / columns.count_noise).clip(1)
    groups = np.frexp(np.square(counts))[1] * 2 + (squares > _OUTSTANDING)
    errors = shrink.excess(squares, np.unique(groups, return_inverse=True)[1], _SURE).clip(0)
    errors = np.where(squares > _OUTSTANDING, np.square(squares), errors)
    return np.asarray(seen * errors / (1 + errors))


async def _gathered(site: Site, job: Job, name: str, of_strip: Make) -> list[Array]:
    strips = Parts(site, name, job.split(site, job.layout.strips).holders, of_strip)
    each = await site.each(range(job.layout.strips), strips)
    return [np.concatenate(field) for field in zip(*each, strict=True)]


async def of_parent(site: Site, job: Job, source: Source) -> list[Array]:
    """All items' mean, counts and reliability in the parent."""

    async def of_strip(strip: int) -> Arrays:
        old = await read_parent(site, job.layout, source, strip)
        return [old.mean, old.counts, old.reliability]

    return await _gathered(site, job, "parent's mean", of_strip)


async def estimate(site: Site, job: Job, columns: Columns, old: Array | None) -> Array:
    """The mean to publish, and to centre the products on. `old` is a night's parent's.

    Capped scores do not sum to zero, so a mean's noise would pass for a part of its item's line.
    """

    async def of_strip(strip: int) -> Arrays:
        span = job.layout.span(strip)
        if old is None:
            return [await site.compute(_shrunk, columns, span)]
        return [old[span] + (await site.compute(move, columns, span, strip, old[span])).taken]

    return (await _gathered(site, job, "best mean", of_strip))[0]


async def _misfit(site: Site, job: Job, columns: Columns, parent: Array) -> tuple[float, float]:
    """The squared error that an unfit parent leaves in the blend, and the blend's own square.

    The unit is one item's noise. Where that hides each item's move, their sum along the parent's
    mean may still show.
    """

    def sums(strip: int, old: Array) -> Array:
        span, unit = job.layout.span(strip), columns.sum_noise / columns.rows
        taken, _, doubt = move(columns, span, strip, old)
        left, new, old = (
            a / unit for a in (columns.noised_mean[span] - old - taken, old + taken, old)
        )
        return np.array([doubt.sum(), (new * new).sum(), (left * old).sum(), (old * old).sum()])

    async def term(strip: int) -> Deferred:
        return partial(sums, strip, parent[job.layout.span(strip)].astype(np.float64))

    async def make() -> bytes:
        return pack(await summed(), compress=False)

    holders = job.split(site, job.layout.strips).holders
    summed = total(site, "misfit", [s for s, node in enumerate(holders) if node == site.node], term)
    doubt, square, along, old = (await note(site, "misfit", 0, make)).arrays(("f8", 4))[0].tolist()
    along *= along / (old or 1)
    return max(doubt, along * (along > _UNFIT)), square


def is_fine(job: Job) -> bool:
    """Whether no recount could have much less noise than the job's own moments."""
    return _WORTH * job.allowance.usual > COLD_ALLOWANCE.usual


async def recount(site: Site, job: Job, columns: Columns, old: Array, fallen: bool) -> Job | None:
    """The job under whose allowance to send the moments again, if the `old` mean is unfit.

    It is if some items are known to have `fallen`, however few.
    """
    if not (fallen or is_blended(job, columns)):
        return None
    wrong, square = (0, 0) if fallen else await _misfit(site, job, columns, old)
    usual, most = job.allowance.usual, job.allowance.most
    affordable = _SPARE_SHARE * (most - usual) * usual / noise.tally_exposure(job, "moments")
    enough = np.inf if fallen else usual * job.columns / (_CLOSE_ENOUGH**2 * square or 1)
    finer = float(min(COLD_ALLOWANCE.usual, affordable, enough))
    fit = not fallen and wrong * finer <= _WORTH * job.columns * usual
    if finer < _WORTH * usual or fit:
        return None
    return replace(job, allowance=Allowance(finer, finer))
