"""The "variance" message: what a site tells of its rows along the components and the probes.

A row counts in full unless it is far beyond the site's eighth largest. Of what lies beyond, only
sums over all components leave, as k numbers could name a row's items. A site of a few rows has no
such bound, so all of its rows lie beyond. Each component's noise follows the pooled values.
"""

import math
from collections.abc import Awaitable, Callable
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import numpy as np

from farspan.algorithm.columns import Columns
from farspan.algorithm.privacy import outsized, peaks, sizes, spikes, trace
from farspan.algorithm.privacy.noise import LEAST_SIGMA, Outlet
from farspan.algorithm.privacy.probing import Probing
from farspan.algorithm.privacy.scores import Chunks
from farspan.algorithm.privacy.sizes import RowSizes
from farspan.algorithm.rows import Rows
from farspan.arrays import Array, reciprocal
from farspan.dataflow.blocks import Deferred, combine, inner
from farspan.dataflow.parts import total
from farspan.kernels.dense import column_squares, weighted_sum

_OFFSETS = 0.75  # their share of the exposure
# The other fields have no line for an item, and would drown in a pass's noise. Theirs covers a
# whole usual row, and grows with the paid noise once that is this many times as large.
_DILUTION = 20
_USUAL = 0.9  # the quantile of the rows whose parts the noise covers
_BEYOND, _MOST_PART = 2, 4  # the longest row that counts: times the company's, and the covered one
BLUR = 0.03  # the noise on a sum of what lies beyond, relative to it
_PEAKS = 1 / 3  # of sigma: the noise on a component's squares, over a row's largest part
_MOST_PEAKS = 1e-3  # of a value: the most that all sites' such noise may be
_MINOR = 4  # times fewer rows than the average site
_SURE, _FAR = 3, 5  # deviations


class Asked(NamedTuple):
    """What a site reports on, beside the components."""

    values: Array  # their pooled sums of squares
    doubt: float  # the deviation of the noise on a weak one
    probing: Probing
    inside: bool  # whether the probes keep their parts within the components
    checked: int  # along how many probes the rows' sums leave
    sums: trace.OwnSums
    resolved_entries: float  # this site's, exactly
    outsized: Array  # as from `outsized.searched`


class Report(NamedTuple):
    """What one site tells."""

    squares: Array
    sums: Array
    probed: Array  # (probes, k), as `Probing` sends it
    variances: Array  # of the noise on each column of that
    loud: Array  # the lengths of the residuals that its cap leaves out
    misplaced: Array  # as from `_misplaced`
    spread: Array  # the fields of `trace.Spread`, and the variance of the noise on each
    scalars: Array  # the rows' squares outside the components or more, the variance of the noise
    # on the sum of `squares`, the entries of published items, the squares that bounding removed,
    # and the most that it took from an item's sum
    spikes: Array
    marks: Array
    offsets: Array  # the rows' sums along a few probes, if the mean is to be checked
    offset_variance: Array
    outsized: Array


class _Bounds(NamedTuple):
    """For a row's length, and for its scores' in their deviations."""

    covered: Array
    caps: Array
    peaks: Array  # on each component


class _Sweep(NamedTuple):
    """Sums over a site's rows. The first three are within the caps."""

    squares: Array
    sums: Array
    probed: Array
    excess: Array  # the squared scores beyond
    lost: Array  # what its cap takes from `probed`
    scalars: Array  # the squares, those beyond, those outside, those beyond, and what bounding took
    outside: Array  # a histogram of the lengths outside the components
    offsets: Array
    scores: Array  # the plain sums
    tiers: Array  # the Gram matrices of `Search.long`


def _measures(scales: Array, own: RowSizes, z: Array) -> Array:
    """As in `_Bounds`, of each row as it was loaded."""
    white = sizes.row_lengths(z / scales.astype(z.dtype))
    return np.array([own.lengths / own.factors, white / own.factors])


def _bounds(outlet: Outlet, counts: Array, usual_length: float) -> _Bounds:
    """From histograms of the `_measures`, and of the peaks."""
    counts, own = (
        counts[: 2 * sizes.RUNGS].reshape(2, -1),
        peaks.caps(outlet, counts[2 * sizes.RUNGS :]),
    )
    usual, top = (
        np.array([outlet.quantile("bound", 1, each, share) for each in counts])
        for share in (_USUAL, 1)
    )
    caps = top * _BEYOND
    covered = np.maximum(usual, caps / _MOST_PART)
    covered[0] = usual[0] or usual_length  # a length names no item, and the entries' count shows it
    if not outlet.private:
        covered, caps = 0 * caps, np.full(2, np.inf)
    return _Bounds(covered, caps, own)


def sum_cover(columns: Columns, paid: Outlet) -> float:
    """The noise on a site's figure of what bounding took from a sum. It covers a bounded value."""
    unit: float = columns.sum_noise * columns.scale / columns.count_noise
    return _diluted(paid).sigma * sizes.MOST_VALUE * unit / math.sqrt(columns.private_sites)


def _diluted(paid: Outlet) -> Outlet:
    return replace(paid, sigma=max(LEAST_SIGMA, paid.sigma / _DILUTION))


def _misplaced(
    rows: Rows, outlet: Outlet, asked: Asked, own: Array, excess: Array, noise: Array
) -> Array:
    """The largest relative error that spreading the `excess` leaves in a value.

    A weak pooled value may be nearly all noise, so the site's `own` tell how low it may be.
    A site of too few rows has none, and its figure comes second. Last is the noise's variance.
    """
    n, values, few = rows.columns.rows, asked.values, not noise.any()
    if not outlet.private or not rows.count:
        return np.zeros(3)
    surely = (values - _SURE * asked.doubt) / 2  # if other sites' rows alone may have given it
    least = values if few else np.maximum(own * n / rows.count, surely).clip(None, values)
    weights = reciprocal(np.maximum(least, noise))
    spread = excess.sum() * values / values.sum()
    errors = abs(excess - spread) + _SURE * BLUR * spread
    error = (errors * weights / (1 + np.minimum(excess, spread) * weights)).max()
    cover = outlet.sigma * len(values) / n if few else (noise / values).max()
    error = outlet.noised("misplaced", np.array([error]), math.hypot(BLUR * error, cover))[0]
    return np.array([error * (not few), error * few, cover * cover])


def reporter(search: spikes.Search, paid: Outlet, asked: Asked) -> Callable[[], Awaitable[Report]]:
    """Call it at all nodes."""
    rows, guard, _, _, scores, probes, along, _ = search
    site, survey, k, p = rows.site, guard.survey, len(scores.centre), probes.width
    outlet = _diluted(paid)
    scales, tiers = asked.probing.scales, (len(spikes.TIERS), p + 1, p + 1)
    shapes = (k,), (k,), (p, k), (k,), (p, k), (5,), (sizes.RUNGS,), (p,), (k,), tiers

    def histograms(own: RowSizes, z: Array) -> Array:
        lengths = map(sizes.histogram, _measures(scales, own, z))
        return np.concatenate([*lengths, peaks.histograms(own, z / scales.astype(z.dtype))])

    async def bounds() -> _Bounds:
        entries = survey.entries @ sizes.height(np.arange(sizes.RUNGS)) / max(rows.count, 1)
        return _bounds(outlet, await counted(), survey.unit * math.sqrt(entries))

    def of_chunk(bound: _Bounds, along: Array, own: RowSizes, z: Array, probed: Array) -> _Sweep:
        factors, measures = own.factors, _measures(scales, own, z)
        outside = probed - combine([lambda: z], along.T)
        out = sizes.row_lengths(outside) / np.sqrt(p) / factors
        if len(rows.columns.full):  # whose means were taken from the scaled values
            measures[0, factors < 1] = np.hypot(sizes.row_lengths(z) / factors, out)[factors < 1]
        (short, kept), parts = (
            map(sizes.weights, measures, bound.caps),
            asked.probing.weights(own, z),
        )
        kept = np.minimum(kept, peaks.weights(bound.peaks, own, z / scales.astype(z.dtype)))
        squares, beyond = np.square([measures[0], out]), 1 - np.square(short)
        whole, lost = (np.array([parts, 1 - parts]) / np.square(factors)).astype(z.dtype)[..., None]
        over = np.flatnonzero(parts < 1)
        tiers, long = search.long(along, own, z, probed)
        return _Sweep(
            column_squares(z, kept / factors),
            weighted_sum(z, (kept / factors).clip(0, 1)),
            inner(probed if asked.inside else outside, z * whole),
            column_squares(z, np.sqrt(1 - np.square(kept)) / factors),
            inner(outside[over], z[over] * lost[over]),
            np.r_[
                np.c_[squares.sum(axis=1), (squares * beyond).sum(axis=1)].ravel(),
                squares[0] @ (1 - np.square(factors)),
            ],
            sizes.histogram(out),
            weighted_sum(probed, np.ones(len(z))),
            weighted_sum(z, np.ones(len(z))),
            np.array([inner(a := long[each], a) for each in tiers[tiers[:, 0]].T]),
        )

    def term(bound: _Bounds, along: Array, chunks: Callable[[], Chunks], probe: Deferred) -> Array:
        probed, flat = probe(), np.zeros(sum(map(math.prod, shapes)))
        for span, own, z in chunks():
            flat += np.concatenate(
                [a.ravel() for a in of_chunk(bound, along, own, z, probed[span])]
            )
        return flat

    async def of_shard(shard: int) -> Deferred:
        bound, chunks = await bounds(), await scores.chunks(guard, shard)
        return partial(term, bound, await along(), chunks, await probes.part(shard))

    async def swept() -> _Sweep:
        parts = np.split(await summed(), np.cumsum([math.prod(shape) for shape in shapes[:-1]]))
        return _Sweep(*(a.reshape(shape) for a, shape in zip(parts, shapes, strict=True)))

    def weakest(sweep: _Sweep) -> float:
        """Eigenvalue k or less. A pooled value may be mostly noise."""
        own = (sweep.squares + sweep.excess).min() * rows.columns.rows / max(rows.count, 1)
        return float(min(own, asked.values.min()))

    async def make_hints() -> Array:
        sweep = await swept()
        means = (sweep.offsets - await along() @ sweep.scores) / max(rows.count, 1)
        share = weakest(sweep) * rows.count / rows.columns.rows
        share *= not rows.layout.small  # a site's few rows may hide their part of a trend
        longest = sizes.quantile(sweep.outside, 1)
        return await site.compute(spikes.hinted, sweep.tiers, means, share, longest)

    def blurred(name: str, value: float) -> float:
        return float(outlet.noised(name, np.array([value]), BLUR * value)[0])

    def summarise(sweep: _Sweep, bound: _Bounds, found: tuple[Array, Array]) -> Report:
        (length, white), sigma = bound.covered, outlet.sigma
        peak = bound.peaks if outlet.private else np.zeros(k)
        whole, longer, outside, further, removed = sweep.scalars
        usual = max(white * white / k, float(white > 0)) * max(math.sqrt(k) / 3, 1)
        most = _MOST_PEAKS * rows.columns.rows / math.sqrt(rows.columns.private_sites)
        noise = np.maximum(sigma * usual, (sigma * _PEAKS * peak * peak).clip(0, most))
        noise *= np.square(scales)
        excess = sweep.excess
        # A site of few rows tells no `sums`. If others have most rows, theirs mend the centre.
        minor = _MINOR * rows.count * len(site.sites) < rows.columns.rows
        if outlet.private and not white and not minor and rows.layout.settings.centre:
            excess = (excess - np.square(sweep.scores) / max(rows.count, 1)).clip(0)
        squares = outlet.noised("squares", sweep.squares, noise)
        between = np.square(sweep.sums) / max(rows.count, 1)
        own = sweep.squares - between * rows.layout.settings.centre
        shares = asked.values / asked.values.sum()
        taken = np.array([blurred("taken", asked.sums.removed)])
        gaps = asked.values - asked.values.min() / 2  # by which a residual's square is priced
        lost = math.sqrt(np.square(sweep.lost).mean(axis=0) @ (1 / gaps))
        square = sigma * length * length
        out = (
            sigma * outlet.quantile("outside", 1, sweep.outside, _USUAL) ** 2 * outlet.private
            or square
        )
        outside += blurred("further", further) - further + _FAR * out
        spread = np.array(asked.sums.spread(whole - longer + blurred("longer", longer)))
        # All probes together show an entry as one count does.
        cover = paid.deviation(_OFFSETS) * outlet.amplitude(1, survey) * math.sqrt(asked.checked)
        return Report(
            squares + blurred("excess", excess.sum()) * shares,
            outlet.noised("sums", sweep.sums, sigma * np.maximum(white, peak) * scales),
            asked.probing.sent(sweep.probed),
            np.square(asked.probing.units) * outlet.private,
            abs(blurred("lost", lost)) * np.sqrt(gaps / k),
            _misplaced(rows, outlet, asked, own, excess, noise),
            np.r_[outlet.noised("trace", spread, square), square * square],
            np.r_[
                outlet.noised("outside", np.array([outside]), out),
                sizes.rounded_up(np.square(noise).sum()),
                outlet.noised("entries", np.array([asked.resolved_entries]), sigma * guard.long),
                outlet.noised("removed", np.array([blurred("removed", removed)]), square),
                outlet.noised("taken", taken, sum_cover(rows.columns, paid)),
            ],
            *found,
            outlet.noised("offsets", sweep.offsets[: asked.checked], cover),
            np.array([cover * cover * outlet.private]),
            outsized.shown(outlet, asked.outsized, square),
        )

    async def report() -> Report:
        sweep = await swept()
        found = await measure(sizes.quantile(sweep.outside, 1), weakest(sweep))
        return await site.compute(summarise, sweep, await bounds(), found)

    counted = scores.sample(site, "final lengths", guard, histograms)
    summed = total(site, "appraisal", guard.sizes.units, of_shard)
    hints = partial(site.shared.run, "hints", make_hints)
    measure = search.measured(hints, outlet)
    return report
