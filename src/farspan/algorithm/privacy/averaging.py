"""The loop for noise that drowns most items: subspace iteration, whose passes are averaged.

The caps are so low that they shape the result, and for the better where it is to recommend: no few
long rows take it over. So the rows' own Gram matrices only order the components. A warm night makes
one pass, and blends it into the parent, so that the nights average each other's noise.
"""

from collections.abc import Callable
from functools import partial

import numpy as np

from farspan.algorithm.job import Job, Source
from farspan.algorithm.privacy import dose, passes, shrink
from farspan.algorithm.privacy.lines import State, measured
from farspan.algorithm.privacy.noise import LEAST_SIGMA
from farspan.algorithm.privacy.pace import Pace
from farspan.algorithm.privacy.sizes import Guard
from farspan.algorithm.rows import Rows
from farspan.arrays import Array
from farspan.codec.exact import pack
from farspan.dataflow.blocks import Block, Deferred, cached, inner, mixed
from farspan.dataflow.messages import note
from farspan.dataflow.parts import total

_AVERAGED = 0.6  # of a first job's passes
_MEMORY = 2.0  # the exposure that a parent counts for
_TAKEN = 0.6, 0.6  # of a line's share of noise, in a first job and in a night
_DOUBT = 0.4  # a line's expected error, over the variance of its noise


async def refine(
    rows: Rows, guard: Guard, job: Job, source: Source, first: State, pace: Pace
) -> State:
    """As `davidson.refine`. Of the spares, only a night's one that follows the mean is kept."""
    site, n, k, warm = rows.site, rows.columns.rows, job.model.k, job.layout.inherited > 0
    (basis, ritz, errors, trail, history, *_), count, sigma = first, pace.passes, pace.sigma
    if not warm and job.settings.rounds is None:
        count = max(count, int((job.allowance.most - trail.spent) * LEAST_SIGMA**2 * 0.999))
        sigma = max(LEAST_SIGMA, np.sqrt(count / (job.allowance.most - trail.spent) / 0.999))
    known = np.eye(len(ritz.values))
    mix = np.c_[ritz.mix[:, :k], known[:, k:][:, -1:]] if warm else known[:, :k]
    values = np.r_[ritz.values[:k], ritz.values[k - 1]][: mix.shape[1]]
    average, variances, spent = None, np.zeros(mix.shape[1]), list[Callable[[], None]]()
    for number in range(1, count + 1):
        source.begin("round", number)
        trail = await trail.after(mix, values).paid(source, sigma)
        w, centre = basis.strips(mix), ritz.centre @ ritz.mix.T @ basis.overlap @ mix
        masked = dose.wants_masks(rows.columns, job, values, sigma)
        plan = passes.Plan(number, w, basis.scores(mix), values, centre, False, sigma, masked)
        lines, _, noise = await passes.summed(rows, guard, trail, plan, _unchanged)
        units = np.sqrt(values / n)
        part = 1 if warm else 1 / max(number - int(count * (1 - _AVERAGED)), 1)
        variances = np.square(1 - part) * variances + np.square(part * noise * units)
        both = [lines] if part == 1 or average is None else [lines, average]
        weights = np.vstack([np.diag(part * units), (1 - part) * np.eye(len(units))][: len(both)])
        product = cached(site, f"product {number}", rows.split.holders, mixed(both, weights))
        deviations = np.sqrt(variances).astype(np.float32)
        if warm:
            new = await _blended(rows, number, w, product, deviations, 1 / (sigma * sigma))
        else:
            new, values, turn = await _iterated(rows, number, w, product, deviations)
            average, variances = mixed([product], turn), variances @ np.square(turn)
        old = basis
        basis, ritz, trail = await measured(rows, guard, trail, number, new, sigma)
        for drop in [lines.drop, old.blocks[0].drop, *spent]:
            drop()
        spent = [product.drop]
        mix = ritz.mix if warm else np.eye(new.width)
        history.append(float(ritz.values[:k].sum()))
        source.converging(None, [each / rows.columns.trace for each in history])

    async def constant(strip: int) -> Deferred:
        error = _DOUBT * (variances / np.square(values) * ritz.values * n)[:k].mean()
        return partial(np.full, (rows.layout.items(strip), 1), error)

    errors = errors if warm else Block(1, constant)
    return State(basis, ritz, errors, trail, history[pace.opening :], None, sigma, count)


async def _unchanged(_: int) -> Callable[[Array, Array], tuple[Array, Array, Array]]:
    def finish(lines: Array, noise: Array) -> tuple[Array, Array, Array]:
        return lines, np.full(len(lines), noise.mean()), np.ones(len(lines))

    return finish


async def _summed(
    rows: Rows, number: int, w: Block, product: Block, term: Callable[[Array, Array], Array]
) -> Array:
    async def of_strip(strip: int) -> Deferred:
        old, make = await w.part(strip), await product.part(strip)
        return lambda: term(old(), make())

    async def make() -> bytes:
        return pack(await sums(), compress=False)

    sums = total(rows.site, f"measures {number}", rows.own_strips, of_strip)
    return (await note(rows.site, "whitening", number, make)).arrays(("f8", range(4096), w.width))[
        0
    ]


async def _iterated(
    rows: Rows, number: int, w: Block, product: Block, deviations: Array
) -> tuple[Block, Array, Array]:
    """The shrunk product made orthonormal, its values, and the nearest rotation to it from `w`."""

    def shrunk(lines: Array) -> Array:
        return np.asarray(lines * shrink.mild_gains(np.square(lines / deviations), _TAKEN[0]))

    def term(old: Array, lines: Array) -> Array:
        new = shrunk(lines)
        return np.vstack([inner(old, lines), inner(old, new), inner(new, new, precise=True)])

    async def part(strip: int) -> Deferred:
        make = await product.part(strip)
        return lambda: shrunk(make())

    def solve(sums: Array) -> tuple[Array, Array, Array]:
        capped, along, gram = np.split(sums, 3)
        axes = np.linalg.eigh(capped + capped.T)[1][:, ::-1]
        gram = axes.T @ gram @ axes
        root = np.linalg.cholesky(gram + np.diag(1e-10 * gram.diagonal() + 1e-14 * gram.max()))
        mix = axes @ np.linalg.inv(root).T
        left, _, right = np.linalg.svd(along @ mix)
        return mix, root.diagonal(), left @ right

    mix, values, turn = await rows.site.compute(
        solve, await _summed(rows, number, w, product, term)
    )
    return mixed([Block(w.width, part)], mix), values, turn


async def _blended(
    rows: Rows, number: int, w: Block, product: Block, deviations: Array, exposure: float
) -> Block:
    """The directions, moved a little towards the product, and fully where that stands out."""

    def term(old: Array, lines: Array) -> Array:
        return np.asarray((old * lines).sum(axis=0, keepdims=True, dtype=np.float64))

    def blend(old: Deferred, make: Deferred) -> Array:
        lines, expected = make(), old() * values
        target = lines * shrink.mild_gains(np.square(lines / deviations), _TAKEN[1])
        news = lines - expected
        standing = shrink.standing_out(np.square(news / deviations))
        step = np.float32(exposure / (exposure + _MEMORY)) * (target - expected)
        return np.asarray((expected + step + standing * (news - step)) / values)

    async def part(strip: int) -> Deferred:
        return partial(blend, await w.part(strip), await product.part(strip))

    (along,) = await _summed(rows, number, w, product, term)
    values = np.maximum(along, np.maximum(np.median(along) / 2, 3 * deviations)).astype(np.float32)
    return Block(w.width, part)
