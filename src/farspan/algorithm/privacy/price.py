"""The check of a result: what exact PCA would gain over it, measured on the rows as they are.

The sites sum the components' true variances, and two things that exact PCA would add:
- the residuals, of which random probes show the length without a pass;
- long rows, and crowds of them, that the components do not touch, so that no residual shows them.

A row with large values would make up nearly all of such a sum, and k numbers can name its items.
So what one row adds beyond the others leaves only as a length, or under noise of its own size.
"""

import math
from collections.abc import Awaitable, Callable
from functools import partial
from typing import NamedTuple

import numpy as np

from farspan.algorithm.columns import Columns
from farspan.algorithm.privacy import sizes
from farspan.algorithm.privacy.noise import Trail
from farspan.algorithm.privacy.scores import Chunks, Scores
from farspan.algorithm.privacy.sizes import Guard, RowSizes
from farspan.algorithm.probes import random_bytes
from farspan.algorithm.rows import Directions, Rows
from farspan.arrays import Array, reciprocal
from farspan.codec import matrices
from farspan.codec.exact import pack
from farspan.dataflow.blocks import Block, Deferred, combine, inner
from farspan.dataflow.messages import Message, exchange, whole
from farspan.dataflow.parts import total
from farspan.kernels.dense import column_squares, weighted_sum
from farspan.kernels.products import Narrow

_PROBES = 124, 252  # in a large job and a small one; a length comes out within 6% and 4%
_FEW_PROBES, _ROWS_PER_PROBE = 12, 8  # that may leave a site of few rows, where they could name one
_USUAL = 0.9  # the quantile of the rows whose parts these sums' noise covers
_LOUD = 2  # times the usual amplitude
_COMPANY = 8  # a loud row's scores count in full only if that many rows' are as long
_TIERS = 0.9, 0.99, 0.999  # quantiles of length, above which the rows are searched
_SPIKES = 32  # for each tier
_MARK, _ROW_MARK = 120, 32  # signs: of a group of rows, and of what may be one row
_ALIKE = 2.0, 3.4  # deviations, by which two such marks must agree
_STANDING, _MOST_NOISE = 1.0, 0.5  # noise on the probes: over a row's part, and over a residual's
_GROUP = 1.5  # times the longest row's square
# A residual is taken to lie some way from eigenvalue k down to chance: less far, the more evenly
# the items share the variance.
_GAPS, _LEAST_HEADROOM = ((0.3, 0.9), (0.75, 0.45)), 0.15


class Price(NamedTuple):
    """In the scaled matrix's units."""

    values: Array  # each component's sum of squares
    residuals: Array  # relative to those; none if too few rows are there to hide among
    trace: float
    cost: float  # the share of exact PCA's variance that is missed


class _Report(NamedTuple):
    """What one site tells."""

    squares: Array
    sums: Array
    probed: Array  # (probes, k)
    variances: Array  # of the noise on each column of that
    loud: Array  # the squared residuals of the loud rows' own parts
    scalars: Array  # the rows' squares, and the variance of the noise on the sum of `squares`
    spikes: Array  # (tiers, _SPIKES): the long rows' eigenvalues outside the components
    marks: Array  # a few signs of each one's vector, by which like ones of other sites are known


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

    return rows.rounded_directions("probes", width, dtype, part)


async def price(
    rows: Rows, guard: Guard, trail: Trail, w: Block, scores: Scores, probes: Directions
) -> Price:
    """The same at every site."""
    site, columns, k, p = rows.site, rows.columns, w.width, probes.strips.width
    shown = p if columns.smallest_site_rows >= _ROWS_PER_PROBE * p else _FEW_PROBES

    async def along_term(strip: int) -> Deferred:
        make, signs = await w.part(strip), await probes.strips.part(strip)
        return lambda: inner(signs(), make())

    async def send(_: int) -> bytes:
        return pack(*await report())

    def appraise(messages: list[Message], along: Array) -> bytes:
        each, tiers = ("f8", k), (len(_TIERS), _SPIKES)
        forms = each, each, ("f4", shown, k), each, each, ("f8", 2), ("f8", *tiers)
        reports = [_Report(*m.arrays(*forms, ("i1", *tiers, _MARK))) for m in messages]
        values, residuals, *scalars = _appraised(
            reports, columns, rows.layout.settings.centre, along
        )
        return pack(values, residuals, np.array(scalars))

    async def answer(_: int, messages: list[Message]) -> bytes:
        return await site.compute(appraise, messages, (await along())[:shown])

    along = total(site, "probes along", rows.own_strips, along_term)
    report = _reporter(rows, guard, trail, scores, probes.scores, along, shown)
    _, answers = exchange(
        site, ("variance", "price"), 0, whole(site, rows.coordinator), send, answer
    )
    values, residuals, scalars = (await answers.read(0)).arrays(
        ("f8", k), ("f8", range(0, k + 1, k)), ("f8", 2)
    )
    return Price(values, residuals, *scalars.tolist())


def _reporter(
    rows: Rows,
    guard: Guard,
    trail: Trail,
    scores: Scores,
    probes: Block,
    along: Callable[[], Awaitable[Array]],
    shown: int,
) -> Callable[[], Awaitable[_Report]]:
    """`along` gives the probes' products with the components, and `shown` of them may leave."""
    site, survey, k, p = rows.site, guard.survey, len(scores.centre), probes.width
    loud = _LOUD * sizes.quantile(survey.amplitudes, _USUAL) if trail.private else np.inf
    bounds = [sizes.quantile(survey.lengths, share) / 1.05 for share in _TIERS]
    shapes = (k,), (k,), (p, k), (k,), (2,), (p + 1,), (len(_TIERS), p + 1, p + 1), (2, sizes.RUNGS)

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
        excess = (np.square(length) * (1 - np.square(kept))).sum()
        scalars = np.array([np.square(own.lengths / factors).sum(), excess])
        tiers = (own.lengths / factors > bound for bound in bounds)
        long = (np.c_[outside[each] / factors[each, None], np.ones(each.sum())] for each in tiers)
        grams = np.array([inner(a, a, precise=True) for a in long])
        means = np.append(weighted_sum(outside, np.ones(len(z))), len(z))
        parts = np.array([sizes.histogram(out * length * factors), sizes.histogram(out / factors)])
        return [squares, sums, inner(probed, z), lost, scalars, means, grams, parts]

    def term(most: float, along: Array, chunks: Callable[[], Chunks], probe: Deferred) -> Array:
        probed, flat = probe(), np.zeros(sum(map(math.prod, shapes)))
        for span, own, z in chunks():
            flat += np.concatenate([a.ravel() for a in of_chunk(most, along, own, z, probed[span])])
        return flat

    async def of_shard(shard: int) -> Deferred:
        counts, chunks = await counted(), await scores.chunks(guard, shard)
        most = sizes.quantile(counts, max(_USUAL, 1 - (_COMPANY - 0.5) / max(counts.sum(), 1)))
        return partial(term, most, await along(), chunks, await probes.part(shard))

    def summarise(flat: Array, counts: Array) -> _Report:
        ends = np.cumsum([math.prod(shape) for shape in shapes[:-1]])
        fields = (a.reshape(shape) for a, shape in zip(np.split(flat, ends), shapes, strict=True))
        squares, sums, probed, lost, (trace, excess), means, grams, (parts, outside) = fields
        # A weak component's noise is only its share of a row's scores, lest it drown.
        shares = np.sqrt(squares * reciprocal(np.array(squares.sum())))
        shares = sizes.rounded_up(shares.clip(1 / max(rows.count, 1)))
        usual = sizes.quantile(counts, _USUAL) * shares
        squares = trail.noised("squares", squares, 2 * np.square(usual))
        spread = abs(squares) * reciprocal(np.array(abs(squares).sum()))
        # No row's part of the probed residuals may stand out of the others' and the noise.
        cover = np.square(_STANDING * sizes.quantile(parts, 1)) * shown / (shown + k)
        cover -= parts @ np.square(sizes.height(np.arange(sizes.RUNGS))) / k
        units = np.sqrt(max(cover * k, np.square(sizes.quantile(parts, _USUAL)))) * shares
        units = sizes.rounded_up(units)
        length = sizes.quantile(survey.lengths, _USUAL)
        trace = trail.noised("trace", np.array([trace]), length * length)
        row = _GROUP * np.square(sizes.quantile(outside, 1))
        spikes, marks = map(np.array, zip(*(_spikes(g, means, row) for g in grams), strict=True))
        return _Report(
            squares + excess * spread,
            trail.noised("sums", sums, usual * np.sqrt(k)),
            (trail.noised("probed", probed[:shown], units) / rows.columns.rows).astype("f4"),
            np.square(units) * trail.private,
            sizes.rounded_up(np.array(lost.sum())) * spread,
            np.r_[trace, 4 * np.square(np.square(usual)).sum() * trail.private],
            sizes.rounded_up(spikes),
            marks,
        )

    async def report() -> _Report:
        return await site.compute(summarise, await summed(), await counted())

    counted = scores.sample(site, "final lengths", guard, lengths)
    summed = total(site, "appraisal", guard.sizes.units, of_shard)
    return report


def _spikes(gram: Array, means: Array, row: float) -> tuple[Array, Array]:
    """The eigenvalues that stand out of some rows' probes, and their marks.

    `gram` is that of the probes beside a column of ones, and `means` has all rows' sums of those.
    An eigenvalue above `row` is that of several rows.
    """
    centring = np.vstack([np.eye(len(gram) - 1), -means[:-1] / max(means[-1], 1)])
    values, vectors = np.linalg.eigh(centring.T @ matrices.mirrored(gram) @ centring)
    middle, top = np.median(values), values[::-1][:_SPIKES]
    spikes = (top - middle) * (top > middle + 2 * (middle - values[0])) / len(values)
    shown = np.arange(_MARK) < np.where(spikes > row, _MARK, _ROW_MARK * (spikes > 0))[:, None]
    return spikes, (np.sign(vectors[:_MARK, ::-1][:, :_SPIKES]).T * shown).astype(np.int8)


def _appraised(
    reports: list[_Report], columns: Columns, centre: bool, along: Array
) -> tuple[Array, Array, float, float]:
    """The fields of `Price`."""
    pooled, n = (
        _Report(*(np.sum(field, axis=0) for field in zip(*reports, strict=True))),
        columns.rows,
    )
    values = (pooled.squares - centre * np.square(pooled.sums) / n).clip(0)
    mean = np.square(columns.implicit_mean()).sum() * n
    mean -= centre * np.square(columns.sum_noise * columns.scale) * columns.used_count / n
    trace = max(pooled.scalars[0] - max(mean, 0), values.sum())

    probed = pooled.probed * float(n) - along * values
    squares = (np.square(probed).mean(axis=0) - pooled.variances).clip(0) + pooled.loud
    least = max(values.min(), 1e-6 * values.max())
    effective = max(columns.effective_count(len(values)), 1)
    chance = (trace - values.sum()) * (1 / effective + 1 / n)
    headroom = max(least - chance, _LEAST_HEADROOM * least)
    gaps = np.maximum(values - least, 0) + headroom * np.interp(
        effective / columns.used_count, *_GAPS
    )
    gain = (2 * squares * reciprocal(gaps + np.sqrt(gaps * gaps + 4 * squares))).sum()
    hidden = max(_hidden(values, reports, tier) for tier in range(len(_TIERS)))
    doubt = 2 * np.sqrt(pooled.scalars[1])
    captured, gain = values.sum() - doubt, min(gain + hidden, trace - values.sum() + doubt)
    cost = gain / (captured + gain) if captured > 0 else float(trace > 0 or doubt > 0)
    clear = (pooled.variances <= _MOST_NOISE * squares).all() and len(along) > _FEW_PROBES
    return values, (np.sqrt(squares) * reciprocal(values))[: len(values) * clear], trace, cost


def _hidden(values: Array, reports: list[_Report], tier: int) -> float:
    """What a tier's spikes would add to the values, where like ones of several sites add up."""
    lengths = np.sqrt(np.concatenate([report.spikes[tier] for report in reports]).clip(0))
    signs = np.concatenate([report.marks[tier] for report in reports]).astype(np.float64)
    common, site = (abs(signs) @ abs(signs).T).clip(1), np.arange(len(signs)) // _SPIKES
    agreement = signs @ signs.T / common
    alike = np.square(agreement) * common > np.square(np.where(common > _ROW_MARK, *_ALIKE))
    cosines = agreement * (3 - np.square(agreement)) / 2 * alike * (site != site[:, None])
    others = np.linalg.eigvalsh((cosines + np.eye(len(site))) * lengths * lengths[:, None])
    return float((np.sort(np.r_[values, others])[len(others) :] - np.sort(values)).sum())
