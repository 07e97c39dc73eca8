"""A job that any site wants private: which items cross, and whether its result may be published."""

import math
from collections.abc import Awaitable
from functools import partial

import numpy as np

from farspan.algorithm.job import Job, Source
from farspan.algorithm.parent import Parent, read_parent
from farspan.algorithm.privacy import averaging, davidson, dose, lines, mean, sizes, trace
from farspan.algorithm.privacy.counting import Counted
from farspan.algorithm.privacy.departures import faded
from farspan.algorithm.privacy.discount import Discount, beside
from farspan.algorithm.privacy.lookout import Watch
from farspan.algorithm.privacy.noise import Trail
from farspan.algorithm.privacy.pace import Pace
from farspan.algorithm.privacy.price import Origin, price, probes_for
from farspan.algorithm.privacy.sizes import Guard
from farspan.algorithm.publish import Components, Places, everywhere
from farspan.algorithm.rows import Directions, Rows
from farspan.algorithm.selection import Selection, select
from farspan.arrays import Array
from farspan.codec.exact import pack
from farspan.dataflow.blocks import Block, Deferred, cached, inner
from farspan.dataflow.messages import expect_pooled, note
from farspan.dataflow.parts import Parts, total
from farspan.dataflow.site import Arrays
from farspan.errors import Refused
from farspan.kernels import products
from farspan.specs import Quality

_OUTGROWN = 4  # times less noise than calls for averaging, at which a chain gives that up
_WORTH_SELECTING = 0.8  # the most of the items that may be left


async def solve(
    whole: Rows, guard: Guard, job: Job, source: Source, counted: Counted
) -> Components:
    """Refuses the job if its measured cost is over the limit."""
    site, k, probes, spent = whole.site, job.model.k, probes_for(whole), counted.recounted

    async def picked(strip: int, places: Array | slice) -> Parent:
        return await site.compute((await read_parent(site, job.layout, source, strip)).take, places)

    async def inherited(strip: int) -> Arrays:
        assert chosen is not None
        return await chosen.gathered(picked, rows.layout.span(strip))

    async def parent(span: slice) -> Parent:
        strip = span.start // rows.layout.strip_width
        old = Parent(*await parents(strip)) if chosen else await picked(strip, slice(None))
        shares = counted.left[chosen.items[span] if chosen else span]
        return await site.compute(faded, lines.unresolved(old, dose.width(own_job)), shares)

    def probe() -> Awaitable[object]:
        return site.each(whole.tiles.units, probes.scores.part)

    for kind, round in ("gram", 0), ("caps", 1), ("variance", 0):
        expect_pooled(site, kind, round)
    guard = guard._replace(idle=partial(site.shared.start, "probing", probe))
    _check(job, *dose.foreseen_cost(whole.columns, job))
    sums = await trace.own_sums(whole, guard)
    chosen = await _choose(whole, job, source, probes)
    shortfall = await counted.kept(chosen.items if chosen else None)
    rows, own_job = (chosen.rows, chosen.job) if chosen else (whole, job)
    parents = Parts(site, "parent", rows.split.holders, inherited)
    items = [chosen.items] if chosen else []
    known = await site.compute(sizes.digest, whole.columns.level, whole.columns.counts, *items)
    arithmetic, warm = source.arithmetic.partition("-")[0], job.layout.inherited > 0
    trail = Trail.of(job, source, guard.survey, spent, arithmetic, known, *site.sites)
    watch = await Watch.of(rows, guard, own_job, source, trail, parent) if warm else Watch()
    state, left = await _refine(
        rows, guard, own_job, source, trail, parent if warm else None, watch.hunting
    )
    watch = await watch.after(rows, guard, own_job, state)

    source.begin("price")
    bounded, averaged = state.ritz.values, state.spares is not None
    vouched = partial(counted.vouched, rows.layout, chosen.items if chosen else None)
    state, reliability = await lines.resolve(rows, guard, state, parent if warm else None, vouched)
    resolved, entries = await _resolved(rows, reliability)
    basis, ritz = state.basis, state.ritz
    w = cached(site, "unsorted components", rows.split.holders, basis.strips(ritz.mix))
    scores = basis.scores(ritz.mix[:, :k], ritz.centre[:k])
    if job.has_parent and (not warm or dose.width(own_job) == own_job.columns):
        left = await _along_parent(rows, w, ritz.values, parent)
    parents.drop()
    spares = state.spares or (_columns(w, np.arange(k, w.width)) if w.width > k else None)
    places: Places = chosen.places if chosen else everywhere
    if chosen:
        spares = spares and cached(site, "spares", rows.split.holders, spares)
        spares = spares and chosen.regrouped("spares", spares)
        w = chosen.regrouped("components", _columns(w, np.arange(k)))
        w = cached(site, "components by whole strips", whole.split.holders, w)
        reliability = chosen.scattered("reliability", reliability)
    blended = mean.is_blended(job, whole.columns)
    origin = Origin(job, state, blended, places, spares, sums, entries, resolved)
    unsorted = _columns(w, np.arange(k))
    measured = await price(whole, guard, origin, unsorted, scores, probes)
    for block in probes.scores, *scores.blocks:
        block.drop()
    cost = watch.cost(measured, whole.columns.rows)
    _check(job, cost, cost)
    vouched = partial(counted.vouched, whole.layout, None)
    discount = Discount(whole.columns, measured, None if averaged else bounded, resolved, vouched)
    rated = discount.applied(unsorted, places, reliability)
    if spares and not state.spares:  # those have the lines' own cosines
        spares = beside(spares, places, rated, reliability)

    order, history = np.argsort(-measured.values, kind="stable"), np.array(state.history)
    astray = math.hypot(whole.columns.sum_noise, measured.removed / whole.columns.scale)
    quality = Quality(
        missed_estimate=state.missed,
        residuals=measured.residuals[order].tolist() if len(measured.residuals) else [],
        history=(history / history[-1] * measured.values.sum() / (measured.trace or 1)).tolist(),
        privacy_cost=cost,
        exposure=state.trail.spent,
        resolved_items=resolved / job.columns,
        resolved_entries=measured.resolved_entries,
        variance_error=measured.misplaced,
        mean_noise=astray / whole.columns.rows * job.settings.centre,
    )
    return Components(
        _columns(w, order),
        measured.values[order],
        quality,
        trace=measured.trace,
        spares=spares,
        reliability=rated,
        places=places,
        along_parent=left * measured.values.sum() / ritz.values[:k].sum(),
        counts=counted.counts,
        count_variance=counted.variance,
        outside=watch.kept,
        spare_values=None if averaged else bounded[k:],
        shortfall=await shortfall(),
    )


async def _refine(
    rows: Rows,
    guard: Guard,
    job: Job,
    source: Source,
    trail: Trail,
    parent: lines.Inherited | None,
    hunting: bool,
) -> tuple[lines.State, Array]:
    """The first Ritz values tell which loop the noise calls for.

    They also give the most that the first k directions, which are any parent's, may have.
    """
    source.begin("local SVD")
    pace, first = Pace(job, rows.columns), lines.first_block(rows, dose.width(job), parent, hunting)
    basis, ritz, trail = await lines.measured(rows, guard, trail, 0, first, pace.sigma, True)
    errors, values = lines.inherited_errors(rows, basis, ritz, parent), ritz.values[: job.model.k]
    state = lines.State(basis, ritz, errors, trail, [float(values.sum())], None, pace.sigma, 0)
    old = await parent(rows.layout.span(0)) if parent else None
    refine = (
        averaging.refine
        if _averages(rows, values, old)
        else partial(davidson.refine, hunting=hunting)
    )
    # A parent's component is short by the items that have gone, and has lost their variance.
    along = ritz.values @ np.square(ritz.mix.T @ basis.overlap) / basis.overlap.diagonal().clip(1)
    refined = await refine(rows, guard, job, source, state, parent)
    return refined, along[: job.model.k] + 2 * ritz.noise


async def _along_parent(rows: Rows, w: Block, values: Array, parent: lines.Inherited) -> Array:
    """The most that the parent's components may have, by their parts in the Ritz vectors `w`."""

    async def old(strip: int) -> Deferred:
        components = (await parent(rows.layout.span(strip))).components
        return lambda: np.nan_to_num(components).clip(-1, 1)

    blocks, size = [w, Block(rows.layout.k, old)], w.width * rows.layout.k
    sums = await lines.noted(rows, "along", 0, blocks, lambda a, b: inner(a, b).ravel(), size)
    return np.asarray((values - values[-1]) @ np.square(sums.reshape(w.width, -1)) + values[-1])


def _averages(rows: Rows, values: Array, old: Parent | None) -> bool:
    """A night keeps to its private parent's loop, which alone knows that parent's errors."""
    if old is None or (old.reliability.any() and np.isin(old.reliability, (0, 1)).all()):
        return dose.is_loud(rows.columns, values)
    return lines.is_averaged(old) and dose.is_loud(rows.columns, values / _OUTGROWN)


async def _choose(rows: Rows, job: Job, source: Source, probes: Directions) -> Selection | None:
    """The items that can rise above the noise, unless those are nearly all."""
    site, columns, least = rows.site, rows.columns, dose.least_spread(rows.columns, job)

    async def of_strip(strip: int) -> Arrays:
        """What earlier nights have learned is not lost to one night's noise on the moments."""
        spreads = np.square(columns.length(strip))
        crossing = spreads >= least
        if job.layout.inherited:
            old = await read_parent(site, job.layout, source, strip)
            near = spreads >= least / 2 - 2 * columns.spread_noise
            crossing |= near & lines.hopeful(old, dose.width(job))
        return [crossing]

    async def gather() -> bytes:
        return pack(
            np.hstack([own for (own,) in await site.each(range(rows.layout.strips), strips)])
        )

    spreads, counts = columns.spreads()
    if counts @ (spreads >= least) > _WORTH_SELECTING * job.columns or not least:
        return None
    strips = Parts(site, "crossing", rows.split.holders, of_strip)
    (crossing,) = (await note(site, "crossing", 0, gather)).arrays(("b1", job.columns))
    await site.each(rows.tiles.units, probes.scores.part)  # while all items' entries are at hand
    return await select(rows, job, np.flatnonzero(crossing))


def _columns(block: Block, places: Array) -> Block:
    async def part(strip: int) -> Deferred:
        make = await block.part(strip)
        return lambda: make().take(places, axis=1)

    return Block(len(places), part)


async def _resolved(rows: Rows, reliability: Block) -> tuple[int, float]:
    """The number of published items, and of this site's entries in them."""
    site = rows.site

    async def of_strip(strip: int) -> Array:
        return (await site.compute(await reliability.part(strip)))[:, 0] > 0

    async def term(shard: int) -> Deferred:
        tiles = await rows.tiles(shard)
        return lambda: np.array([np.count_nonzero(known[products.entries(tiles)[1]])], np.float64)

    async def count() -> bytes:
        return pack(await summed())

    known = np.concatenate(await site.each(range(rows.layout.strips), of_strip))
    summed = total(site, "resolved entries", rows.tiles.units, term)
    (entries,) = (await note(site, "resolved", 0, count)).arrays(("f8", 1))
    return int(known.sum()), float(entries[0])


def _check(job: Job, least: float, most: float) -> None:
    """No pass depends on the limit, so the same job with the figure repeats its bits for free."""
    if least <= (limit := job.max_privacy_cost):
        return
    enough = min(1, math.ceil(most * 1000) / 1000)
    cost = f"{least:.2%}" + f" to {most:.2%}" * (most > least)
    raise Refused(
        f"privacy would cost about {cost} of the variance that exact PCA captures, and "
        f"max_privacy_cost is {limit:g}. Either accept the cost with --max-privacy-cost "
        f"{enough:g}{' (1 accepts any)' * (enough < 1)}, on this job or with `farspan model set "
        f"{job.model.name}`, or have every site choose the open policy (--policy open)"
    )
