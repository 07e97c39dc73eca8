"""The check of a result: what exact PCA would gain over it, measured on the rows as they are.

The sites sum the components' true variances, and two things that exact PCA would add:
- the residuals, of which random probes show the length without a pass;
- the `spikes`: long rows, and crowds of them, that the components do not touch.
A warm job's mean rests on its parent's, so the probes also show how far that is off.

A row with large values would make up nearly all of such a sum, and k numbers can name its items.
So what one row adds beyond the others leaves only as a length, or under noise of its own size.
"""

import math
from collections.abc import Awaitable, Callable
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import numpy as np

from farspan.algorithm.columns import Columns
from farspan.algorithm.job import Job
from farspan.algorithm.privacy import sizes, spikes, trace
from farspan.algorithm.privacy.lines import State
from farspan.algorithm.privacy.noise import count_noise
from farspan.algorithm.privacy.scores import Chunks, Scores
from farspan.algorithm.privacy.sizes import Guard, RowSizes
from farspan.algorithm.probes import random_bytes
from farspan.algorithm.publish import Places
from farspan.algorithm.rows import Directions, Rows
from farspan.arrays import Array, reciprocal
from farspan.codec.exact import pack
from farspan.dataflow.blocks import Block, Deferred, combine, inner
from farspan.dataflow.messages import Message, pooled
from farspan.dataflow.parts import total
from farspan.kernels.dense import column_squares, weighted_sum
from farspan.kernels.products import Narrow
from farspan.specs import COLD_ALLOWANCE

_PROBES = 124, 252  # in a large job and a small one; a length comes out within 6% and 4%
_FEW_PROBES, _ROWS_PER_PROBE = 12, 8  # that may leave a site of few rows, where they could name one
_MEAN_PROBES = 32  # the mean's squared error comes out within a quarter
_NEAREST = 32  # spares, with which spikes are compared
_SURE = 1.5  # times the probes' error, which is added, as understating is the worse fault
_FAR, _MOST_PROBED = 5, 2  # deviations, and a square over what the probes show of it
_USUAL = 0.9  # the quantile of the rows whose parts these sums' noise covers
_LOUD = 2  # times the usual amplitude
_COMPANY = 8  # a loud row's scores count in full only if that many rows' are as long
_SLIGHT, _NEGLIGIBLE = 1 / 16, 0.003  # a relative error, and a residual
# Variances that are further off than this make a job as dear as the default limit, or dearer.
_MOST_MISPLACED, _MISPLACED_COST = 0.25, 0.04
_STANDING, _MOST_NOISE = 1.0, 0.5  # noise on the probes: over a row's part, and over a residual's
# A residual is taken to lie some way from eigenvalue k down to chance: less far, the more evenly
# the items share the variance, unless many passes have drawn out what lies near that eigenvalue.
_EVENNESS, _GAPS, _LEAST_HEADROOM = (0.3, 0.75), ((0.9, 0.45), (0.9, 0.62)), 0.15
_MANY_PASSES = 6
# Where further passes would gain about this much, residuals point above that eigenvalue.
_UNSETTLED, _UNSETTLED_SHARE = 0.02, 0.6


class Price(NamedTuple):
    """In the scaled matrix's units."""

    values: Array  # each component's sum of squares
    residuals: Array  # relative to those; none if too few rows are there to hide among
    trace: float
    cost: float  # the share of exact PCA's variance that is missed
    misplaced: float  # the largest relative error that hiding loud rows leaves in a value
    resolved_entries: float  # their share


class Origin(NamedTuple):
    """Of the components that are checked."""

    job: Job
    state: State
    blended: bool  # whether the mean rests on a parent's
    places: Places  # of their lines in each strip
    spares: Block | None  # the next best directions come first
    sums: trace.OwnSums
    resolved_entries: float  # this site's, exactly


class _Report(NamedTuple):
    """What one site tells."""

    squares: Array
    sums: Array
    probed: Array  # (probes, k)
    variances: Array  # of the noise on each column of that
    loud: Array  # the squared residuals of the loud rows' own parts
    misplaced: Array  # as in `Price`
    spread: Array  # the fields of `trace.Spread`, and the variance of the noise on each
    scalars: Array  # the rows' squares outside the components or more, the variance of the noise
    # on the sum of `squares`, and the entries of published items
    spikes: Array
    marks: Array
    offsets: Array  # the rows' sums along a few probes, if the mean is to be checked
    offset_variance: Array


def probes_for(rows: Rows) -> Directions:
    """Random signs. They are the same in every job, so that jobs cannot add up to more of them."""
    width = _PROBES[rows.layout.small]
    dtype = np.dtype(np.float64 if rows.layout.textbook else np.int8)

    def make(strip: int) -> Narrow:
        used = rows.columns.used[rows.layout.span(strip)]
        signs = random_bytes((len(used), width), 2, strip) >> 7 | 1
        return Narrow(signs.astype(dtype, copy=False), used.astype(np.float32))

    async def part(strip: int) -> partial[Narrow]:
        return partial(make, strip)

    return rows.rounded_directions("probes", width, dtype, part, backward=False)


async def price(
    rows: Rows, guard: Guard, origin: Origin, w: Block, scores: Scores, probes: Directions
) -> Price:
    """The same at every site."""
    job, state, blended, places, spares, *_ = origin
    site, columns, k, p = rows.site, rows.columns, w.width, probes.strips.width
    shown = min(max(columns.smallest_site_rows // _ROWS_PER_PROBE, _FEW_PROBES), p)
    checked = min(shown, _MEAN_PROBES) * blended
    first_noise = count_noise(replace(job, allowance=COLD_ALLOWANCE))

    async def along_term(block: Block, width: int, strip: int) -> Deferred:
        make, signs = await block.part(strip), await probes.strips.part(strip)
        return lambda: inner(signs()[places(strip)], make()[:, :width])

    async def send() -> bytes:
        return pack(*await report())

    def appraise(reports: list[_Report], along: Array, beside: Array) -> bytes:
        astray = _astray(reports, columns, first_noise) if checked else 0.0
        values, residuals, *scalars = _appraised(
            reports, columns, rows.layout.settings.centre, along, beside, astray, state
        )
        return pack(values, residuals, np.array(scalars))

    async def answer(messages: list[Message]) -> bytes:
        each = "f8", k
        forms = each, each, ("f4", shown, k), each, each, ("f8", 1), ("f8", 3), ("f8", 3)
        rest = ("f8", spikes.SPIKES), ("i1", spikes.SPIKES, p), ("f8", checked), ("f8", 1)
        reports = [_Report(*m.arrays(*forms, *rest)) for m in messages]
        near = (
            await beside() if spares and any(r.spikes.any() for r in reports) else np.ones((p, 0))
        )
        return await site.compute(appraise, reports, (await along())[:shown], near)

    along = total(site, "probes along", rows.own_strips, partial(along_term, w, k))
    nearest = partial(along_term, spares or w, min(len(state.ritz.values) - k, _NEAREST))
    beside = total(site, "probes along the spares", rows.own_strips, nearest)
    # All probes together show a row no more than one of its counts does in the moments.
    cover = np.full(checked, count_noise(job) * guard.survey.usual_amplitude * math.sqrt(checked))
    search = spikes.Search(rows, guard, w, places, scores, probes.scores, along)
    report = _reporter(search, origin, shown, cover)
    answered = await pooled(site, ("variance", "price"), 0, send, answer)
    values, residuals, scalars = answered.arrays(("f8", k), ("f8", range(0, k + 1, k)), ("f8", 4))
    return Price(values, residuals, *scalars.tolist())


def _reporter(
    search: spikes.Search, origin: Origin, shown: int, cover: Array
) -> Callable[[], Awaitable[_Report]]:
    """`shown` of the probes may leave. `cover` is the noise on each of the `offsets`."""
    (rows, guard, _, _, scores, probes, along), state = search, origin.state
    trail = state.trail
    site, survey, k, p = rows.site, guard.survey, len(scores.centre), probes.width
    loud = _LOUD * sizes.quantile(survey.amplitudes, _USUAL) if trail.private else np.inf
    tiers = len(spikes.TIERS), p + 1, p + 1
    shapes = (k,), (k,), (p, k), (k,), (2 + k,), (2, sizes.RUNGS), (p,), (k,), tiers

    def lengths(own: RowSizes, z: Array) -> Array:
        return sizes.histogram(sizes.row_lengths(z) / own.factors)

    def of_chunk(most: float, along: Array, own: RowSizes, z: Array, probed: Array) -> list[Array]:
        factors = own.factors
        outside = probed - combine([lambda: z], along.T)
        length, out = sizes.row_lengths(z) / factors, sizes.row_lengths(outside) / np.sqrt(p)
        kept = np.where(own.amplitudes / factors <= loud, 1, sizes.weights(length, most))
        squares, sums = (
            column_squares(z, kept / factors),
            weighted_sum(z, (kept / factors).clip(0, 1)),
        )
        over = factors < 1
        lost = column_squares(z[over], out[over] * (1 / np.square(factors[over]) - 1))
        excess = column_squares(z, np.sqrt(1 - np.square(kept)) / factors)
        scalars = np.r_[
            np.square(own.lengths / factors).sum(), np.square(out / factors).sum(), excess
        ]
        tiers, long = search.long(along, own, z, probed)
        grams = np.array([inner(a := long[each], a) for each in tiers[tiers[:, 0]].T])
        parts = np.array([sizes.histogram(out * length * factors), sizes.histogram(out / factors)])
        plain = (weighted_sum(a, np.ones(len(z))) for a in (probed, z))
        return [squares, sums, inner(probed, z), lost, scalars, parts, *plain, grams]

    def term(most: float, along: Array, chunks: Callable[[], Chunks], probe: Deferred) -> Array:
        probed, flat = probe(), np.zeros(sum(map(math.prod, shapes)))
        for span, own, z in chunks():
            flat += np.concatenate([a.ravel() for a in of_chunk(most, along, own, z, probed[span])])
        return flat

    async def of_shard(shard: int) -> Deferred:
        counts, chunks = await counted(), await scores.chunks(guard, shard)
        most = sizes.quantile(counts, max(_USUAL, 1 - (_COMPANY - 0.5) / max(counts.sum(), 1)))
        return partial(term, most, await along(), chunks, await probes.part(shard))

    def fields(flat: Array) -> list[Array]:
        parts = np.split(flat, np.cumsum([math.prod(shape) for shape in shapes[:-1]]))
        return [a.reshape(shape) for a, shape in zip(parts, shapes, strict=True)]

    async def make_hints() -> Array:
        *_, (_, outside), offsets, sums, grams = fields(await summed())
        means = (offsets - await along() @ sums) / max(rows.count, 1)
        weakest = state.ritz.values[:k].min() * rows.count / rows.columns.rows
        weakest *= not rows.layout.small  # a site's few rows may hide their part of a trend
        return await site.compute(spikes.hinted, grams, means, weakest, sizes.quantile(outside, 1))

    def summarise(sweep: list[Array], counts: Array, found: tuple[Array, Array]) -> _Report:
        squares, sums, probed, lost, scalars, (parts, outs), offsets, *_ = sweep
        whole, outside, excess = *scalars[:2], scalars[2:]
        # A weak component's noise is only its share of a row's scores, lest it drown.
        shares = np.sqrt(squares * reciprocal(np.array(squares.sum())))
        shares = sizes.rounded_up(shares.clip(1 / max(rows.count, 1)))
        usual = sizes.quantile(counts, _USUAL) * shares
        squares = trail.noised("squares", squares, 2 * np.square(usual))
        spread = abs(squares) * reciprocal(np.array(abs(squares).sum()))
        # No row's part of the probed residuals may stand out of the others' and the noise.
        short = np.square(_STANDING * sizes.quantile(parts, 1)) * shown / (shown + k)
        short -= parts @ np.square(sizes.height(np.arange(sizes.RUNGS))) / k
        units = np.sqrt(max(short * k, np.square(sizes.quantile(parts, _USUAL)))) * shares
        units = sizes.rounded_up(units)
        out = sizes.quantile(outs, _USUAL) ** 2
        square = min(
            sizes.quantile(counts, _USUAL) ** 2 + out, sizes.quantile(survey.lengths, _USUAL) ** 2
        )
        outside = trail.noised("outside", np.array([outside]), out) + _FAR * out * trail.private
        entries = trail.noised("entries", np.array([origin.resolved_entries]), guard.long)
        misplaced = (abs(excess - excess.sum() * spread) / state.ritz.values[:k]).max()
        apart = trail.noised("trace", np.array(origin.sums.spread(whole)), square)
        return _Report(
            squares + excess.sum() * spread,
            trail.noised("sums", sums, usual * np.sqrt(k)),
            (trail.noised("probed", probed[:shown], units) / rows.columns.rows).astype("f4"),
            np.square(units) * trail.private,
            sizes.rounded_up(np.array(lost.sum())) * spread,
            sizes.rounded_up(np.array([misplaced * (misplaced > _SLIGHT)])),
            np.r_[apart, square * square * trail.private],
            np.r_[outside, 4 * np.square(np.square(usual)).sum() * trail.private, entries],
            *found,
            trail.noised("offsets", offsets[: len(cover)], cover),
            np.square(cover.max(initial=0, keepdims=True)) * trail.private,
        )

    async def report() -> _Report:
        sweep = fields(await summed())
        found = await measure(sizes.quantile(sweep[5][1], 1))
        return await site.compute(summarise, sweep, await counted(), found)

    counted = scores.sample(site, "final lengths", guard, lengths)
    summed = total(site, "appraisal", guard.sizes.units, of_shard)
    measure = search.measured(lambda: site.shared.run("hints", make_hints))
    return report


def _astray(reports: list[_Report], columns: Columns, first_noise: float) -> float:
    """The mean's squared error, over all rows, beyond twice what a first job's noise leaves."""
    variance = sum(float(report.offset_variance[0]) for report in reports)
    offsets = np.sum([report.offsets for report in reports], axis=0)
    square = np.square(offsets).mean()
    square -= variance * (1 + 2 * math.sqrt(2 / len(offsets)))
    first = first_noise * columns.sum_noise * columns.scale / columns.count_noise
    usual = 2 * first * first * columns.private_sites * columns.used_count
    return max(float(square) - usual, 0) / columns.rows


def _appraised(
    reports: list[_Report],
    columns: Columns,
    centre: bool,
    along: Array,
    beside: Array,
    astray: float,
    state: State,
) -> tuple[Array, Array, float, float, float, float]:
    """The fields of `Price`. `along` and `beside` are the components' and the spares' probes."""
    joint, n = (
        _Report(*(np.sum(field, axis=0) for field in zip(*reports, strict=True))),
        columns.rows,
    )
    values = (joint.squares - centre * np.square(joint.sums) / n).clip(0) * along.any(axis=0)
    sites = zip(reports, columns.site_rows, strict=True)
    between = sum(r.sums @ r.sums / count for r, count in sites if count)
    between -= joint.sums @ joint.sums / n
    whole = joint.spread[0]
    if centre:
        whole = trace.joined(trace.Spread(*joint.spread[:2]), joint.spread[2], between, columns)
    whole = max(whole, values.sum())

    # The values have loud rows in full and the probes do not, so the probes show their own.
    probed = joint.probed.astype(np.float64) * n
    probed -= along * (along * probed).sum(axis=0) * reciprocal(np.square(along).sum(axis=0))
    squares = np.square(probed).sum(axis=0) / (len(along) - 1)
    squares = (squares - joint.variances).clip(0) + joint.loud
    others, couplings = np.zeros(0), np.zeros(len(values))
    if (found := np.concatenate([r.spikes for r in reports])).any():
        marks = np.concatenate([r.marks for r in reports])
        own = np.array([r.spread[:2].sum() for r in reports]).clip(0)
        chances = (whole - values.sum()) / columns.used_count * own / (own.sum() or 1)
        others, strongest = spikes.joined(found, marks, beside, whole / n, chances)
        couplings = np.minimum(abs(strongest[: len(along)] @ probed) / len(along), np.sqrt(squares))
    least = max(values.min(), 1e-6 * values.max())
    effective = max(columns.effective_count(len(values)), 1)
    chance = (whole - values.sum()) * (1 / effective + 1 / n)
    headroom = max(least - chance, _LEAST_HEADROOM * least)
    settled, missed = state.missed is not None and state.round >= _MANY_PASSES, state.missed or 0
    way = np.interp(effective / columns.used_count, _EVENNESS, _GAPS[settled])
    gaps = np.maximum(values - least, 0) + headroom * way
    slopes = 2 * reciprocal(gaps + np.sqrt(gaps * gaps + 4 * squares))
    errors = slopes * (squares + joint.variances) * math.sqrt(2 / len(along))
    gain = slopes @ (squares - np.square(couplings)) + _SURE * np.sqrt(errors @ errors)
    gain += spikes.gain(values, others, couplings)
    gain += _UNSETTLED_SHARE * missed * missed / (missed + _UNSETTLED) * values.sum()
    doubt = 2 * np.sqrt(joint.scalars[1])
    captured, gain = values.sum() - doubt, min(gain, _MOST_PROBED * joint.scalars[0])
    cost = (
        min(1, (gain + astray) / (captured + gain))
        if captured > 0
        else float(whole > 0 or doubt > 0)
    )
    clear = (joint.variances <= _MOST_NOISE * squares).all() and len(along) >= _PROBES[0]
    clear &= joint.loud.sum() <= _SLIGHT * squares.min() + _NEGLIGIBLE**2 * least * least
    misplaced = float(joint.misplaced[0])
    cost = max(cost, min(misplaced * _MISPLACED_COST, 1) * (misplaced > _MOST_MISPLACED))
    entries = float(np.clip(joint.scalars[2] / max(columns.entries, 1), 0, 1))
    residuals = (np.sqrt(squares) * reciprocal(values))[: len(values) * clear]
    return values, residuals, whole, cost, misplaced, entries
