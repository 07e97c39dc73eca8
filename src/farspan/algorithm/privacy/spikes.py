"""Trends in long rows that the components do not touch, so that no residual shows them.

The long rows' probes hint at such directions, but get their variances wrong by a tenth or more. So
a site that sees a strong hint makes the directions from its own rows, and measures all its rows
along them. Only those variances leave, with rough probes that match them to other sites'. Those
get noise as large as any one row's part, and what may be one row's shows none. No noise that
leaves them of use would hide a short row, so they are of the other rows' shared items alone.
"""

from collections.abc import Awaitable, Callable, Iterator
from functools import partial
from typing import Any, NamedTuple

import numpy as np

from farspan.algorithm.privacy import lines, loaded, marking, sizes
from farspan.algorithm.privacy.noise import LEAST_SIGMA, Outlet
from farspan.algorithm.privacy.scores import Chunks, Scores
from farspan.algorithm.privacy.sizes import Guard, RowSizes
from farspan.algorithm.publish import Places
from farspan.algorithm.rounding import EXACT, Precision
from farspan.algorithm.rows import Rows
from farspan.arrays import Array, reciprocal
from farspan.codec.matrices import mirrored
from farspan.dataflow.blocks import Block, Deferred, combine, inner
from farspan.dataflow.parts import total

TIERS = 0.9, 0.99, 0.999  # quantiles of length, above which the rows are searched
SPIKES = 32  # that a site reports
_HINTS = 20  # for each tier
_STRONG = 0.25, 0.6  # of the site's share of eigenvalue k: for several rows, and for one
_GROUPS = 1.5, 4  # times the longest row's square: the variance of a few rows, and of many
_MARKS = 0, 120  # signs, of what may be one row and of a few. Many rows show all probes, rounded.
_POINTING = 0.4  # the cosine with all rows' probes, from which the other rows' are marks
_FAINT = 0.1  # of those probes: a part whose noise would make like trends seem unlike
_ALONE = 0.1  # of eigenvalue k: the variance from which a spike without marks may matter
_MOST_ALONE = 8  # such spikes of a site
_UNMARKED = 0.25  # of it, which is taken to be the strongest trend's
_FEW_ITEMS = 50, 300  # among which all of it is, and from which no more than that is
_BLUR = 0.1, 0.004  # the noise on a variance, relative to it: without marks, and with them
_ALIKE = 2.0  # deviations by which marks must agree
_MOST_RAISED, _SLIGHT = 0.3, 0.15  # of a joint variance, and of a site's even part in it
_SUMMED, _LEANING = 0.75, 1.5  # of the way to the sites' sum, and mean rows too many at each
_SURE = 1.036  # nearly the error of a variance, and twice that from the noise on the marks
_SPARED = 0.6  # of a direction in the spares, from which it is no trend but one of the usual ones
_BESIDE = 0.32  # a trend that lies partly there gains from them what no one site finds


class Search(NamedTuple):
    """Outside the components `w`. `along` gives the probes' products with those."""

    rows: Rows
    guard: Guard
    w: Block
    places: Places
    scores: Scores
    probes: Block
    along: Callable[[], Awaitable[Array]]
    signs: Block  # the probes themselves

    def tiers(self, own: RowSizes) -> Array:
        """Whether each row is in each tier."""
        bounds = [sizes.quantile(self.guard.survey.lengths, share) / 1.05 for share in TIERS]
        return np.asarray((own.lengths / own.factors)[:, None] > bounds)

    def long(self, along: Array, own: RowSizes, z: Array, probed: Array) -> tuple[Array, Array]:
        """`tiers`, and the first one's probes outside the components, beside a column of ones."""
        tiers = self.tiers(own)
        some = np.flatnonzero(tiers[:, 0])
        outside = (probed[some] - combine([lambda: z[some]], along.T)) / own.factors[some, None]
        return tiers, np.c_[outside, np.ones(len(some))].astype(z.dtype)

    def measured(
        self, hints: Callable[[], Awaitable[Array]], outlet: Outlet
    ) -> Callable[[float, float], Awaitable[tuple[Array, Array]]]:
        """The variances and their marks, from the longest row's length and eigenvalue k.

        Call it at all nodes.
        """
        rows, guard, w, places, scores, probes, along, signs = self
        site, k, width = rows.site, w.width, _HINTS * len(TIERS)

        def weigh(mix: Array, along: Array, chunks: Callable[[], Chunks], probe: Deferred) -> Array:
            probed = probe()
            weights = np.zeros((len(probed), width), rows.float_type)
            for span, own, z in chunks():
                tiers, long = self.long(along, own, z, probed[span])
                inside = tiers[tiers[:, 0]].repeat(_HINTS, axis=1)
                weights[span][tiers[:, 0]] = combine([partial(np.asarray, long)], mix) * inside
            return weights

        async def weights(shard: int) -> Deferred:
            parts = await scores.chunks(guard, shard), await probes.part(shard)
            return partial(weigh, await hints(), await along(), *parts)

        async def overlap_term(strip: int) -> Deferred:
            make, own = await w.part(strip), await found.strips.part(strip)
            return lambda: np.vstack([inner(make(), (y := own())[places(strip)]), inner(y, y)])

        def scored(
            inside: Array, chunks: Callable[[], Chunks], probe: Deferred, score: Deferred
        ) -> Iterator[tuple[Any, ...]]:
            """Some rows' sizes, and their scores on the components, probes and directions."""
            probed, hinted = probe(), score()
            for span, own, z in chunks():
                t = hinted[span] - combine([partial(np.asarray, z)], inside)
                yield (
                    own,
                    *(a / own.factors[:, None] for a in (z, probed[span], t)),
                )

        def sums(*parts: Any) -> Array:
            summed = np.zeros((k + probes.width + 2 * width + 1, width + 1))
            for own, z, probed, t in scored(*parts):
                ones, long = np.ones((len(t), 1)), self.tiers(own)[:, :1]
                summed += inner(np.hstack([z, probed, t * long, t, ones]), np.hstack([t, ones]))
            return summed

        def row_parts(found: _Found, along: Array, *parts: Any) -> Array:
            """For each spike, a histogram of the rows' parts of its probes, and its measures."""
            summed = np.zeros((SPIKES, 2 * sizes.RUNGS + 1))
            for own, z, probed, t in scored(*parts):
                outside = probed - combine([partial(np.asarray, z)], along.T)
                t = combine([partial(np.asarray, t)], found.mix)
                each = abs(t).T * sizes.row_lengths(outside) / np.sqrt(len(along))
                summed[:, : sizes.RUNGS] += [sizes.histogram(own) for own in each]
                summed[:, sizes.RUNGS :] += marking.measures(
                    own, marking.weights(own, t - found.means)
                )
            return summed

        def marked(found: _Found, *parts: Any) -> Array:
            each = (
                marking.weights(own, combine([partial(np.asarray, t)], found.mix) - found.means)
                for own, _, _, t in scored(*parts)
            )
            return np.vstack([np.zeros((0, SPIKES)), *each])

        async def inputs(shard: int) -> tuple[Any, ...]:
            parts = await probes.part(shard), await on_hints.part(shard)
            return (await overlap())[:k], await scores.chunks(guard, shard), *parts

        async def sums_term(shard: int) -> Deferred:
            return partial(sums, *await inputs(shard))

        async def strongest() -> _Found:
            return await site.compute(_spikes, await summed(), await overlap(), await along())

        async def parts_term(shard: int) -> Deferred:
            spikes = await site.shared.run("spikes", strongest)
            return partial(row_parts, spikes, await along(), *await inputs(shard))

        async def marking_term(shard: int) -> Deferred:
            spikes = await site.shared.run("spikes", strongest)
            return partial(marked, spikes, *await inputs(shard))

        async def measures() -> Array:
            return (await parted())[:, sizes.RUNGS :]

        async def spikes(longest: float, weakest: float) -> tuple[Array, Array]:
            if not (await hints()).any():
                return np.zeros(SPIKES), np.zeros((SPIKES, probes.width), np.int8)
            values, long, _, seen, _ = await site.shared.run("spikes", strongest)
            inside, shown = np.split(await shared(), [k], axis=1)
            shown = shown - inside @ (await along()).T
            largest = np.array([sizes.quantile(a[: sizes.RUNGS], 1) for a in await parted()])
            noise = largest * (outlet.sigma / LEAST_SIGMA * outlet.private * probes.width**0.5)
            most = sizes.row_lengths(seen) * np.hypot(sizes.row_lengths(shown), noise)
            veiled = (seen * shown).sum(axis=1) <= _POINTING * most
            faint = (seen * shown).sum(axis=1) < _FAINT * np.square(seen).sum(axis=1)
            veiled |= faint & (2 * long > values)
            # A site's direction leans to its own rows, so all sites' fall short by a row each.
            values = (values + usual * usual) * (values > 0)
            size = np.searchsorted(np.multiply(_GROUPS, longest * longest), long)
            size *= ~veiled | (2 * long > values)  # usual rows' directions show in the residuals
            return _shown(outlet, values, size, shown, veiled, largest, weakest)

        usual = sizes.quantile(guard.survey.lengths, TIERS[0])
        precision = EXACT if rows.layout.textbook else Precision("int8", 12)
        product = rows.loadings("hints", Block(width, weights), max(rows.count, 1), precision)
        found = lines.spread_out(rows, "hinted", product.strips)
        on_hints = loaded.on_directions(rows, guard, "hints", found)
        overlap = total(site, "overlap of hints", rows.own_strips, overlap_term)
        summed = total(site, "along hints", guard.sizes.units, sums_term)
        parted = total(site, "parts of spikes", guard.sizes.units, parts_term)
        weighted = Block(SPIKES, marking_term)
        shared = marking.shared(rows, weighted, measures, precision, (w, places, signs))
        return spikes


def hinted(grams: Array, means: Array, weakest: float, longest: float) -> Array:
    """The mixes of `Search.long` whose squares stand out in each tier, or zeros if none is strong.

    `grams` are the tiers', `means` are all rows' probes, and `weakest` is the site's share of
    eigenvalue k. Half of the probes choose a direction and the others judge it, or else the best of
    many weak ones would pass for strong.
    """
    centring, half = np.vstack([np.eye(len(means)), -means]), len(means) // 2
    centred = centring.T @ np.array([mirrored(gram) for gram in grams]) @ centring
    values, vectors = (a[..., -_HINTS:] for a in np.linalg.eigh(centred[:, :half, :half]))
    judged = np.square(centred[:, half:, :half] @ vectors).mean(axis=1)
    least = np.clip(_GROUPS[0] * longest * longest, *np.multiply(_STRONG, weakest))
    if not (judged > least * abs(values)).any():
        return np.zeros((len(centring), _HINTS * len(TIERS)))
    values, vectors = (a[..., -_HINTS:] for a in np.linalg.eigh(centred))
    lengths = np.sqrt(values.clip(1e-4 * abs(values[:, -1:])))
    return np.hstack(centring @ vectors * reciprocal(lengths)[:, None])


class _Found(NamedTuple):
    """For each of a site's spikes."""

    variances: Array
    long: Array  # the long rows' part of them
    mix: Array
    probes: Array
    means: Array  # of the rows' scores


def _spikes(sums: Array, overlap: Array, along: Array) -> _Found:
    """Rayleigh-Ritz on the hinted directions, less their parts in the components."""
    (p, k), width = along.shape, overlap.shape[1]
    centred = sums[:-1, :-1] - np.outer(sums[:-1, -1], sums[-1, :-1]) / max(sums[-1, -1], 1)
    scores, probed, long, scatter = np.split(centred, np.cumsum([k, p, width]))
    squares = mirrored(overlap[k:])
    scale = reciprocal(np.sqrt(squares.diagonal()))
    outside = (squares - overlap[:k].T @ overlap[:k]) * scale * scale[:, None]
    lengths, axes = np.linalg.eigh(outside)
    unit = scale[:, None] * axes * reciprocal(np.sqrt(lengths * (lengths > 1e-3)))
    values, turn = (a[..., ::-1][..., :SPIKES] for a in np.linalg.eigh(unit.T @ scatter @ unit))
    mix = unit @ turn
    seen, means = ((probed - along @ scores) @ mix).T, sums[-1, :-1] @ mix / max(sums[-1, -1], 1)
    return _Found(values, (long @ mix * mix).sum(axis=0), mix, seen, means)


def _shown(
    outlet: Outlet,
    values: Array,
    size: Array,
    seen: Array,
    veiled: Array,
    largest: Array,
    weakest: float,
) -> tuple[Array, Array]:
    """The variances and marks that may leave. `largest` is any row's part of each one's probes.

    A spike that is `veiled` lies in short rows. Its one mark says that it may be any other.
    """
    seen = outlet.noised("marks", seen, largest[:, None] * outlet.sigma / LEAST_SIGMA)
    seen *= reciprocal(np.sqrt(np.square(seen).mean(axis=1, keepdims=True)))
    # Odd numbers, which are two for each deviation. Zeros are not shown.
    marks = np.where(size[:, None] < len(_MARKS), np.sign(seen), 2 * np.floor(seen) + 1)
    marks *= np.arange(seen.shape[1]) < np.r_[_MARKS, seen.shape[1]][size, None]
    marks[veiled & (size > 0)] = np.arange(seen.shape[1]) == 0
    matters = (size == 0) & (values > _ALONE * weakest)
    values = outlet.noised("spikes", values, np.where(size > 0, *_BLUR[::-1]) * values)
    matters &= matters.cumsum() <= _MOST_ALONE
    return values * ((size > 0) | matters), marks.astype(np.int8)


def joined(
    spikes: Array,
    marks: Array,
    spares: Array,
    row: float,
    chances: Array,
    items: int,
) -> tuple[Array, Array]:
    """All sites' spikes, of which like ones add up: the variances, and the strongest one's probes.

    Their joint variance lacks what each site has along its other spikes, or rough marks lose. The
    sum of the sites' own is too high: each leans to its own rows, whose mean square is `row`, and
    to its own mix of the `spares` (probes, any). A site without a like spike still adds its one of
    the `chances`. The weights are from journal/privacy-noise.md.
    """
    some = np.flatnonzero(spikes > 0)
    lengths, marks, site = np.sqrt(spikes[some]), marks[some].astype(np.float64), some // SPIKES
    veiled = np.count_nonzero(marks, axis=1) == 1
    marks[veiled] = 0
    signs, fine = np.sign(marks), marks[:, -1] != 0
    common = (abs(signs) @ abs(signs).T).clip(1)
    agreement = signs @ signs.T / common
    alike = np.square(agreement) * common > _ALIKE * _ALIKE
    units = marks * reciprocal(np.sqrt(np.square(marks).sum(axis=1, keepdims=True) * 12 / 13))
    cosines = np.where(
        fine & fine[:, None], units @ units.T, agreement * (3 - np.square(agreement)) / 2
    )
    cosines *= alike * (site != site[:, None])
    joint, axes = np.linalg.eigh((cosines + np.eye(len(site))) * lengths * lengths[:, None])
    own = (np.unique(site)[:, None] == site).astype(np.float64)
    shares = own @ np.square(axes)
    least = shares.clip(_SLIGHT / len(own))
    beyond = (own * spikes[some] @ np.square(axes) / least).sum(axis=0) - joint

    ways = units.T * lengths @ axes
    ways *= reciprocal(np.linalg.norm(ways, axis=0))
    chance = spares.shape[1] / len(spares)
    spared = np.square(np.linalg.qr(spares)[0].T @ ways).sum(axis=0)
    spared = ((spared - chance) / (1 - chance)).clip(0, 1)
    beyond *= _SUMMED * np.where(beyond > 0, 1 - np.square(spared / _SPARED), 1).clip(0)
    joint += np.minimum(
        beyond - _LEANING * row * (shares / least).sum(axis=0), _MOST_RAISED * joint
    )
    joint += chances.sum() - chances[np.unique(site)] @ (shares / least)
    # Nothing shows whether a site's spike without marks is the strongest one's like.
    top, marked = joint.argmax(), np.count_nonzero(marks, axis=1) > 0
    unmarked, hidden, beside = (
        ((own * spikes[some] * kind).max(axis=1) - chances[np.unique(site)]).clip(0)
        * (1 - shares / least)[:, top]
        for kind in (~marked, veiled, marked)
    )
    # A site's next veiled spikes may be the next strongest ones' likes.
    ranked = (-np.sort(-own * spikes[some] * veiled) - chances[np.unique(site), None]).clip(0)
    after = np.argsort(-joint, kind="stable")[1:]
    joint[after] += (ranked[:, 1:] * (1 - shares / least)[:, after]).sum(axis=0)
    # The fewer items there are, the more of a lone row lies along the strongest.
    crowding = np.clip((_FEW_ITEMS[1] / items - 1) / (_FEW_ITEMS[1] / _FEW_ITEMS[0] - 1), 0, 1)
    joint[top] += np.maximum(max(crowding, _UNMARKED) * unmarked, hidden).sum()
    if not marked[strongest := abs(axes[:, top]).argmax()]:
        joint[top] += max(crowding, veiled[strongest]) * beside.sum()
    joint *= _SURE + _BESIDE * spared * (1 - spared) * (spared < _SPARED)
    return joint, ways[:, joint.argmax()] * np.sqrt(len(ways))


def gain(values: Array, others: Array, couplings: Array) -> float:
    """What directions would add to the values, with the strongest one's covariances with them."""
    gaps = abs(others.max(initial=0) - values) / 2
    swapped = np.sort(np.r_[values, others])[len(others) :].sum() - values.sum()
    return float(swapped + (np.hypot(gaps, couplings) - gaps).sum())
