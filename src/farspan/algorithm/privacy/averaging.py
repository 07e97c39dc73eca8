"""The loop for noise that drowns most items: subspace iteration on an average of the products.

The caps are so low that they shape the result, and for the better where it is to recommend: no few
long rows take it over. So the rows' own Gram matrices only order the components. A version keeps
the average in its spares, and a warm night blends one more pass into it.
"""

import math
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np

from farspan.algorithm.job import Job, Source
from farspan.algorithm.privacy import dose, passes, ratings, shrink
from farspan.algorithm.privacy.lines import Inherited, State, first_block, measured, noted
from farspan.algorithm.privacy.noise import LEAST_SIGMA, with_sketches
from farspan.algorithm.privacy.pace import Pace
from farspan.algorithm.privacy.sizes import Guard
from farspan.algorithm.rows import Rows
from farspan.arrays import Array
from farspan.dataflow.blocks import Block, Deferred, cached, inner, mixed
from farspan.specs import COLD_ALLOWANCE

_FIRST_JOB = 4 / 3  # times its usual exposure: the nights will long rest on it
_MOST_PASSES = 40
_UNAVERAGED = 0.4  # of a first job's passes
_MEMORY = 3.0  # the most exposure that a parent counts for, lest it lag too far
_EXACT = 0.02  # the variance, in squared caps, that a parent without an average is given
_CHANGED, _RESTART_PASSES = 0.35, 3  # the share of the average that a night must find again
_DWARFING = 4  # a line's news over what was known of it, squared
_STORED_NOISE = 2.0**-8  # like a rare item's loadings, and within float16's range
_SUMS_ROUNDING = 2.0**-76  # of a `total`, which is all there is of rows that do not vary
_DOUBT = 0.1  # a line's expected error, over the variance of its noise
_NOISIEST = 4  # times the median: a scout that has just become a component is far noisier


class _Average(NamedTuple):
    """Of the products with some directions."""

    lines: Block
    variance: float  # of its noise, in squared caps


class _Kept(NamedTuple):
    """A parent's average, in units of its noise, with the capped values that it shows."""

    lines: Block
    variance: float
    values: Array


async def refine(
    rows: Rows, guard: Guard, job: Job, source: Source, state: State, parent: Inherited | None
) -> State:
    """As `davidson.refine`. A night keeps only the scout that follows the mean's move."""
    site, n, k, pace = rows.site, rows.columns.rows, job.model.k, Pace(job, rows.columns)
    (basis, ritz, _, trail, history, *_), last, sigma = state, pace.passes, pace.sigma
    if parent is None and job.settings.rounds is None:
        left = min(job.allowance.most, _FIRST_JOB * job.allowance.usual) - trail.spent
        last = max(last, _passes(left))
        sigma = _sigma(left, last)
    places = np.union1d(np.arange(k), [len(ritz.values) - 1] if parent else []).astype(int)
    mix, values = np.eye(len(ritz.values))[:, places], ritz.values[places.clip(0, k - 1)]
    if parent:  # or the scout would take in the strongest component's product as news
        axes = (await site.compute(basis.axes, mix))[:, : len(places)]
        mix = np.pad(axes, ((0, 0), (0, len(places) - axes.shape[1])))
    kept = await _inherited(rows, parent, basis.strips(mix)) if parent else None
    values[:k] = kept.values * values[:k].sum() / kept.values.sum() if kept else values[:k]
    values[k:] = values[:k].min()
    remaining = float(basis.overlap.diagonal()[:k].clip(0, 1).mean())
    unaveraged, average, number = int(last * _UNAVERAGED), None, 0
    while number < last:
        source.begin(*pace.phase(number := number + 1))
        trail = await trail.after(mix, values).paid(source, sigma)
        w, centre = basis.strips(mix), ritz.centre @ ritz.mix.T @ basis.overlap @ mix
        masked = dose.wants_masks(rows.columns, job, values, sigma)
        plan = passes.Plan(number, w, basis.scores(mix, centre), values, False, sigma, masked)
        total = await passes.summed(rows, guard, trail, plan, _unchanged)
        scores = np.sqrt(values / n)
        product, caps = mixed([total.lines], np.diag(scores)), total.noise * scores / sigma
        if parent and number == 1:
            average, changed = await _compared(rows, kept, w, product, caps, remaining)
            left = min(job.allowance.most, _FIRST_JOB * COLD_ALLOWANCE.usual) - trail.spent
            if changed and job.settings.rounds is None and left > _RESTART_PASSES / sigma**2:
                more = max(_passes(left), _RESTART_PASSES)
                parent, last, unaveraged = None, 1 + more, 1 + int(more * _UNAVERAGED)
                new, sigma, average = first_block(rows, k, None), _sigma(left, more), None
                basis, ritz, trail = await measured(rows, guard, trail, number, new, sigma, False)
                mix, values = np.eye(k), ritz.values
                history.append(float(values.sum()))
                continue
        spent = [total.lines.drop, basis.blocks[0].drop, *([average.lines.drop] if average else [])]
        average = average if parent or number > unaveraged + 1 else None
        average = _blended(rows, number, average, product, caps * sigma, sigma, parent is not None)
        deviations = (caps * math.sqrt(average.variance)).astype(np.float32)
        new, (capped, noise), turn = await _iterated(
            rows, number, w, average.lines, deviations, not parent
        )
        average = average._replace(lines=_mixed(average.lines, turn))
        basis, ritz, trail = await measured(rows, guard, trail, number, new, sigma, False)
        for drop in spent:
            drop()
        mix, values = np.eye(new.width), capped.clip(capped[:k].min())
        history.append(float(ritz.values[:k].sum()))
        source.converging(None, [each / rows.columns.trace for each in history])

    assert average is not None
    variances = (noise @ np.square(ritz.mix) * ritz.values * n)[:k]
    error = _DOUBT * np.minimum(variances, _NOISIEST * np.median(variances)).mean()
    unit = _STORED_NOISE / np.sqrt(np.square(deviations[:k], dtype=np.float64).mean())
    stored = [average.lines, _constant(rows, average.variance * _STORED_NOISE)]
    scales = np.pad(ritz.mix[:, :k] * unit, ((0, 1), (0, 1)))
    scales[-1, -1] = 1
    spares = cached(site, "average", rows.split.holders, mixed(stored, scales))
    history, errors = history[pace.opening :], _constant(rows, error)
    most = _cosines(rows, spares, ratings.agreement(rows.columns, capped[:k], ritz.values[:k]))
    state = State(basis, ritz, errors, trail, history, None, sigma, last, spares, most=most)
    return state._replace(distinct=ratings.distinct(capped[:k]))


def _cosines(rows: Rows, stored: Block, agreement: float) -> Block:
    """Of the lines of an average, as a version keeps it."""

    def rate(make: Deferred) -> Array:
        squares = np.square(make()[:, :-1] / _STORED_NOISE, dtype=np.float64)
        return ratings.averaged(rows.columns, squares.mean(axis=1, keepdims=True), agreement)

    async def part(strip: int) -> Deferred:
        return partial(rate, await stored.part(strip))

    return Block(1, part)


def _passes(exposure: float) -> int:
    """How many it pays for at the least noise, or a part of one more."""
    return math.ceil(min(exposure * LEAST_SIGMA**2 / with_sketches(1, 0), _MOST_PASSES))


def _sigma(exposure: float, passes: int) -> float:
    return max(math.sqrt(with_sketches(passes, 2) / exposure) * 1.0001, LEAST_SIGMA)


def _constant(rows: Rows, value: float) -> Block:
    async def part(strip: int) -> Deferred:
        return partial(np.full, (rows.layout.items(strip), 1), value)

    return Block(1, part)


def _mixed(block: Block, mix: Array) -> Block:
    return mixed([block], mix)._replace(drop=block.drop)


async def _unchanged(_: int) -> Callable[[Array, Array], tuple[Array, Array, Array]]:
    def finish(lines: Array, noise: Array) -> tuple[Array, Array, Array]:
        return lines, np.full(len(lines), noise.mean()), np.ones(len(lines))

    return finish


async def _inherited(rows: Rows, parent: Inherited, w: Block) -> _Kept | None:
    """The parent's average, if it has one, with the order and signs of `w`.

    Its spares then end in a column that holds its variance, and so has no negative value.
    """
    k = rows.layout.k

    async def part(strip: int) -> Deferred:
        spares = (await parent(rows.layout.span(strip))).spares
        fits = spares.shape[1] == k + 1
        return lambda: spares.astype("f4") if fits else np.zeros((len(spares), k + 1), "f4")

    def term(old: Array, spares: Array) -> Array:
        marks = spares[:, -1].astype(np.float64)
        sums = np.square(marks).sum(), marks.sum(), (marks < 0).sum()
        return np.append(inner(spares[:, :k], old[:, :k]), sums)

    stored = Block(k + 1, part)
    sums = await noted(rows, "kept", 0, [w, stored], term, k * k + 3)
    overlap, (squares, marks, negative) = sums[:-3].reshape(k, k), sums[-3:]
    if negative or not marks or not overlap.any():
        return None
    left, _, right = np.linalg.svd(overlap)
    values = np.diag(right.T @ left.T @ overlap) / _STORED_NOISE
    lines = mixed([stored], np.pad(left @ right / _STORED_NOISE, ((0, 1), (0, w.width - k))))
    return _Kept(lines, squares / marks / _STORED_NOISE, values.clip(np.median(values) / 4 + 1e-9))


async def _compared(
    rows: Rows, kept: _Kept | None, w: Block, product: Block, caps: Array, remaining: float
) -> tuple[_Average, bool]:
    """The average so far, and whether the product no longer bears it out.

    `remaining` is the share of the parent's components that is not in items that have gone.
    """

    def term(old: Array, lines: Array) -> Array:
        return np.asarray((old * lines).sum(axis=0, dtype=np.float64))

    k = rows.layout.k
    along = await noted(rows, "kept", 1, [w, product], term, w.width)
    if kept is None:
        return _Average(
            mixed([w], np.diag(along.clip(0) * (np.arange(w.width) < k))), _EXACT
        ), False
    unit = np.sqrt(np.square(caps[:k]).mean() * kept.variance)
    lines = mixed([kept.lines], unit * np.eye(w.width))
    return _Average(lines, kept.variance), bool(
        along[:k].sum() * remaining < _CHANGED * kept.values.sum() * unit
    )


def _blended(
    rows: Rows,
    number: int,
    old: _Average | None,
    product: Block,
    noise: Array,
    sigma: float,
    night: bool,
) -> _Average:
    """With one more product. What stands out of a night's noise gets through at once."""

    def blend(earlier: Deferred, make: Deferred) -> Array:
        lines = earlier()
        news = make() - lines
        squares, known = (np.square(a / noise.astype("f4")) for a in (news, lines))
        # A known line moves with tonight's caps too, so only news that dwarfs it counts.
        fresh = (squares.sum(axis=1) > _DWARFING * known.sum(axis=1))[:, None]
        standing = shrink.standing_out(squares) * fresh if night else 0
        return np.asarray(lines + news * (np.float32(share) + np.float32(1 - share) * standing))

    async def part(strip: int) -> Deferred:
        make = await product.part(strip)
        return partial(blend, await old.lines.part(strip), make) if old else make

    share, variance = 1.0, sigma * sigma
    if old:
        share = 1 / (1 + variance * min(1 / old.variance, _MEMORY if night else math.inf))
        variance = (1 - share) ** 2 * old.variance + share * share * variance
    lines = cached(rows.site, f"average {number}", rows.split.holders, Block(product.width, part))
    return _Average(lines, variance)


async def _iterated(
    rows: Rows, number: int, w: Block, product: Block, deviations: Array, turning: bool
) -> tuple[Block, Array, Array]:
    """The shrunk product made orthonormal, its values and noise, and the rotation to it from `w`.

    Without `turning`, that only takes the components' part out of a scout.
    """
    m, k = w.width, rows.layout.k

    def shrunk(lines: Array) -> Array:
        return np.asarray(shrink.denoised((lines / deviations).astype(np.float32)) * deviations)

    def term(old: Array, lines: Array) -> Array:
        new = shrunk(lines)
        return np.ravel([inner(old, lines), inner(old, new), inner(new, new, precise=True)])

    async def part(strip: int) -> Deferred:
        make = await product.part(strip)
        return lambda: shrunk(make())

    def solve(sums: Array) -> tuple[Array, Array, Array]:
        capped, along, gram = sums.reshape(3, m, m)
        axes = np.linalg.eigh(capped + capped.T)[1][:, ::-1] if turning else np.eye(m)
        gram = axes.T @ gram @ axes
        ridge = 1e-10 * gram.diagonal() + 1e-14 * gram.max() + m * _SUMS_ROUNDING
        root = np.linalg.cholesky(gram + np.diag(ridge))
        mix = axes @ np.linalg.inv(root).T
        left, _, right = np.linalg.svd(along @ mix)
        unturned = np.c_[np.eye(m, k), mix[:, k:] / mix.diagonal()[k:]]
        sizes = np.array([root.diagonal(), np.square(deviations) @ np.square(mix)])
        return mix, sizes, left @ right if turning else unturned

    sums = await noted(rows, "average", number, [w, product], term, 3 * m * m)
    mix, sizes, turn = await rows.site.compute(solve, sums)
    return mixed([Block(m, part)], mix), sizes, turn
