"""What bounding and noise have cost, measured on the rows as they really are.

The sites sum the components' true variances, and then two things that exact PCA would gain:
- the residuals, of which random probes show the length without a pass;
- heavy rows, groups of near-copies and crowds of heavy rows that the components do not touch, so
  that no residual shows them.

A row with large values would make up nearly all of such a sum, and k numbers can name its items.
So what one row adds beyond the others leaves only as a length, or under noise of its own size.
"""

from collections.abc import Awaitable, Callable
from typing import NamedTuple

import numpy as np

from farspan.algorithm.privacy import sizes
from farspan.algorithm.privacy.floor import headroom
from farspan.algorithm.privacy.guard import Guard
from farspan.algorithm.privacy.noise import COUNT_NOISE
from farspan.algorithm.privacy.sizes import RowSizes, over_shards
from farspan.algorithm.probes import plain_probes, random_bytes, random_directions
from farspan.algorithm.ritz import PLAIN_PROBES
from farspan.algorithm.rows import Directions, Rows
from farspan.arrays import Array, reciprocal
from farspan.codec.exact import pack
from farspan.dataflow.blocks import Deferred, cached, inner
from farspan.dataflow.messages import Message, exchange, whole
from farspan.dataflow.parts import Parts, total
from farspan.dataflow.site import Arrays

_USUAL = 0.9  # the quantile of the rows whose parts these sums' noise covers
_DOUBT = 6  # usual squared scores, for each site: three deviations of its noise on the values' sum
_LOUD = 2  # times the usual amplitude
_COMPANY = 8  # a loud row's scores count in full only if that many rows' are as long
_FOLDS = 128  # numbers that the probed residuals are folded into; their length is good to 6%
# A residual is taken to lie this share of the way from eigenvalue k down to chance: after the main
# loop, and after subspace iteration, which leaves more of the nearest directions.
_GAPS = 0.35, 0.2
_HEAVIEST = 128  # rows that a site looks at
_CROWDS = 1.5 * 2.0 ** np.arange(5)  # each is the rows over that many usual lengths
_PROBED_LOW = 1.25  # the probes show a single eigenvalue to within a quarter
_SAME_ROW = 0.75  # a cosine of two rows' probes that chance gives once in a million

Weights = Callable[[RowSizes], Array]


class Price(NamedTuple):
    """In the scaled matrix's units."""

    values: Array  # each component's sum of squares
    trace: float
    gain: float  # what exact PCA would add to the values
    doubt: float  # by how much noise may have raised their sum

    @property
    def cost(self) -> float:
        """The share of exact PCA's variance that is missed. With a few rows, that may be all."""
        captured = float(self.values.sum()) - self.doubt
        return self.gain / (captured + self.gain) if captured > 0 else float(self.doubt > 0)


class Appraisal:
    """`weights` are the factors on the rows in `found`'s scores, or None if those are plain.

    With weights, the residuals are only those of what the weights took away.
    """

    def __init__(
        self, rows: Rows, guard: Guard, found: Directions, weights: Weights | None
    ) -> None:
        self._rows = rows
        self._guard = guard
        self._w = found.strips
        self._z = cached(rows.site, "final scores", rows.shard_holders, found.scores)
        self._probes = (
            plain_probes(rows)
            if weights
            else random_directions(rows, "probes", PLAIN_PROBES, key=2)
        )
        self._weights = weights

    async def price(self) -> Price:
        """The same at every site."""
        k = self._w.width
        values, (trace, doubt) = np.split(await self._sum(0, k + 2, *self._variances()), [k])
        (gain,) = await self._sum(1, 1, *self._gains(values, float(trace)))
        self._z.drop()
        return Price(values, float(trace), float(gain), float(doubt))

    def _factors(self, own: RowSizes) -> Array:
        factors: Array = own.factors * (self._weights(own) if self._weights else 1)
        return factors

    def _noised(self, name: str, values: Array, units: Array | float) -> Array:
        draws = self._guard.noise.fresh(name, values).normal(len(values))
        noised: Array = values + draws * units * self._guard.private
        return noised

    async def _sum(
        self,
        round: int,
        size: int,
        own: Callable[[], Awaitable[Array]],
        combine: Callable[[Array], Array],
    ) -> Array:
        """Have the coordinator combine the sites' vectors."""
        site = self._rows.site

        async def send(_: int) -> bytes:
            return pack(await own())

        async def answer(_: int, messages: list[Message]) -> bytes:
            length = 2 * self._w.width + 3 if round == 0 else _FOLDS + 2 + 3 * len(_CROWDS)
            return pack(combine(np.array([m.arrays(("f8", length))[0] for m in messages])))

        split = whole(site, self._rows.coordinator)
        _, answers = exchange(site, ("variance", "price"), round, split, send, answer)
        return (await answers.read(0)).arrays(("f8", size))[0]

    def _variances(self) -> tuple[Callable[[], Awaitable[Array]], Callable[[Array], Array]]:
        """The scores' sums and squares, the rows' squares, and the noise's levels."""
        rows, guard, k = self._rows, self._guard, self._w.width

        loud = _LOUD * sizes.quantile(guard.survey.amplitudes, _USUAL) if guard.private else np.inf

        def lengths(own: RowSizes, z: Array) -> Array:
            return sizes.histogram(sizes.row_lengths(z) / self._factors(own))

        def term(most: float, own: RowSizes, z: Array) -> Array:
            z = z / self._factors(own)[:, None]
            whole = sizes.row_lengths(z)
            quiet = own.amplitudes / own.factors <= loud
            kept = np.where(quiet, 1, sizes.weights(whole, most))
            signed = (z * np.minimum(kept, own.factors)[:, None]).sum(axis=0)
            squares = np.square(own.lengths / own.factors).sum()
            excess = (np.square(whole) - np.square(whole * kept)).sum()
            return np.hstack([signed, np.square(z * kept[:, None]).sum(axis=0), squares, excess])

        async def of_shard(shard: int) -> Deferred:
            counts, own = await counted(), RowSizes(*await guard.sizes(shard))
            most = sizes.quantile(counts, max(_USUAL, 1 - (_COMPANY - 0.5) / max(counts.sum(), 1)))
            make = await self._z.part(shard)
            return lambda: term(most, own, make())

        async def own() -> Array:
            sums, (excess,) = np.split(await summed(), [2 * k + 1])
            score = sizes.quantile(await counted(), _USUAL)
            length = sizes.quantile(guard.survey.lengths, _USUAL)
            # A weak component's noise is only its share of a row's scores, lest it drown.
            shares = np.sqrt(sums[k:-1] * reciprocal(np.array(sums[k:-1].sum())))
            usual = score * sizes.height(sizes.rung(shares.clip(1 / max(rows.count, 1))))
            units = np.r_[usual * np.sqrt(k), 2 * np.square(usual), length * length]
            in_mean = COUNT_NOISE * guard.survey.usual_amplitude * guard.private
            sums = self._noised("variances", sums, units)
            shares = abs(sums[k:-1]) * reciprocal(np.array(abs(sums[k:-1]).sum()))
            sums[k:-1] += excess * shares
            levels = [in_mean * in_mean, _DOUBT * score * score * guard.private]
            return np.append(sums, levels)

        def combine(parts: Array) -> Array:
            sums, columns = parts[:, :-1].sum(axis=0), rows.columns
            shift = sums[:k] ** 2 / columns.rows * rows.layout.settings.centre
            values = (sums[k : 2 * k] - shift).clip(0)
            strips = range(rows.layout.strips)
            mean = sum(np.square(columns.centre(strip)).sum() for strip in strips) * columns.rows
            mean -= sums[-1] * rows.layout.columns / columns.rows * rows.layout.settings.centre
            return np.append(
                values, [max(sums[-2] - max(mean, 0), values.sum()), parts[:, -1].sum()]
            )

        counted = over_shards(rows.site, "final lengths", guard.sizes, self._z.part)(lengths)
        summed = total(rows.site, "variances", guard.sizes.units, of_shard)
        return own, combine

    def _gains(
        self, values: Array, trace: float
    ) -> tuple[Callable[[], Awaitable[Array]], Callable[..., Array]]:
        """The folded residuals, what heavy rows would gain, the heaviest group, and the crowds."""
        rows, guard, site, k = self._rows, self._guard, self._rows.site, len(values)
        least = max(values.min(), 1e-6 * values.max())
        gaps = np.maximum(values - least, 0) + _GAPS[self._weights is None] * least * headroom(
            values, trace, rows.columns
        )
        scales = np.sqrt(reciprocal(gaps))
        bounds = _CROWDS * sizes.quantile(guard.survey.lengths, _USUAL)

        async def along_term(strip: int) -> Deferred:
            w, probes = await self._w.part(strip), await self._probes.strips.part(strip)
            return lambda: inner(w(), probes())

        def measure(own: RowSizes, scores: Deferred, probed: Deferred, along: Array) -> Arrays:
            factors, z = self._factors(own)[:, None], scores()
            outside = (probed() - z @ along.astype(z.dtype)) / factors
            z = z / factors
            left = z * scales * (1 - np.square(factors) if self._weights else 1)
            parts = sizes.row_lengths(outside) * sizes.row_lengths(z * scales)
            squares = np.square(own.lengths / own.factors) - np.square(z).sum(axis=1)
            squares = squares.clip(0, 2.5 * np.square(outside).mean(axis=1))
            heavy = np.argsort(-squares, kind="stable")[:_HEAVIEST]
            largest = (sizes.row_lengths(outside) * sizes.row_lengths(left)).max(initial=0)
            counts = sizes.histogram(parts), sizes.histogram(np.array([largest]))
            crowds = np.array([_crowd(outside[own.lengths > b * own.factors]) for b in bounds])
            return inner(outside, left), np.array(counts), squares[heavy], outside[heavy], crowds

        async def of_shard(shard: int) -> Arrays:
            own, z = RowSizes(*await guard.sizes(shard)), await self._z.part(shard)
            probed = await self._probes.scores.part(shard)
            return await site.compute(measure, own, z, probed, await along())

        def summarise(parts: list[Arrays]) -> Array:
            residuals, counts, squares, probed, crowds = zip(*parts, strict=True)
            signs = random_bytes((_FOLDS, PLAIN_PROBES * k), k) >> 7 | 1
            folded = signs @ np.sum(residuals, axis=0).ravel()
            usual, largest = np.sum(counts, axis=0)
            unit = max(sizes.quantile(usual, _USUAL), sizes.quantile(largest, 1))
            hidden, group = _hidden(np.concatenate(squares), np.concatenate(probed))
            coarse = np.r_[_gain(values, hidden), group, *map(_norms, np.sum(crowds, axis=0))]
            coarse = sizes.height(sizes.rung(coarse)) * (coarse > 0)
            return np.append(self._noised("residuals", folded, unit), coarse)

        async def own() -> Array:
            parts = await site.each(range(len(rows.shard_holders)), measures)
            return await site.compute(summarise, parts)

        def combine(parts: Array) -> Array:
            folded, (hidden, group) = np.split(parts.sum(axis=0)[: _FOLDS + 2], [_FOLDS])
            residuals = np.square(folded).mean() / PLAIN_PROBES
            # A residual that is long for its gap gains at most twice its length.
            residuals *= 2 / (1 + np.sqrt(1 + residuals / (gaps.sum() or 1)))
            # At worst, the sites' heaviest groups are copies of each other.
            groups = _gain(values, np.array([group])) - _gain(values, parts[:, _FOLDS + 1])
            each = parts[:, _FOLDS + 2 :].reshape(len(parts), -1, 3).swapaxes(0, 1)
            crowded = max(_crowd_gain(values, norms) for norms in each)
            return np.array([residuals + max(hidden + max(groups, 0), crowded)])

        along = total(site, "probes along", rows.own_strips, along_term)
        measures = Parts(site, "appraisal", rows.shard_holders, of_shard)
        return own, combine


def _hidden(squares: Array, probed: Array) -> tuple[Array, float]:
    """The heaviest rows' eigenvalues outside the components, and the largest of several rows."""
    heavy = np.argsort(-squares, kind="stable")[:_HEAVIEST]
    unit = probed[heavy] * reciprocal(sizes.row_lengths(probed[heavy]))[:, None]
    cosines, lengths = unit @ unit.T, np.sqrt(squares[heavy])
    alike = abs(cosines) > _SAME_ROW
    gram, grouped = cosines * alike * lengths * lengths[:, None], alike.sum(axis=1) > 1
    group = np.linalg.eigvalsh(gram[np.ix_(grouped, grouped)]).max(initial=0)
    return np.linalg.eigvalsh(gram), float(group)


def _crowd(probed: Array) -> Array:
    """The Gram matrices of some rows' probes, and of their squares."""
    probed = probed.astype(np.float64)
    return np.array([inner(each, each, precise=True) for each in (probed, np.square(probed))])


def _norms(crowd: Array) -> Array:
    """Of a crowd's Gram matrix: its trace, and its Frobenius norm off and on the diagonal."""
    apart = ~np.eye(PLAIN_PROBES, dtype=bool)
    whole, own = np.square(crowd[0][apart]).mean(), crowd[1][apart].mean()
    return np.array([crowd[0].diagonal().mean(), np.sqrt(max(whole - own, 0)), np.sqrt(own)])


def _crowd_gain(values: Array, norms: Array) -> float:
    """What all sites' crowds would gain if they are alike, from each one's `_norms`.

    Their eigenvalues may spread as in a random matrix, or be half as many with the same norm.
    """
    traces, between, own = norms.T
    trace = traces.sum()
    shared, alone = np.array([between.sum() ** 2, np.square(own).sum()]) / (trace or 1)
    count = trace / (shared + alone or 1)
    places = (np.arange(min(len(values), round(count))) + 0.5) / max(count, 1)
    spread = shared + alone + 2 * np.sqrt(shared * alone) * (1 - 2 * places)
    fewer = max(round(count / 2), 1)
    high = np.full(min(len(values), fewer), alone + _PROBED_LOW * np.sqrt(trace * shared / fewer))
    return max(_gain(values, spread), _gain(values, high))


def _gain(values: Array, others: Array) -> float:
    """What the largest of both add up to, beyond the values."""
    return float((np.sort(np.r_[values, others])[len(others) :] - np.sort(values)).sum())
