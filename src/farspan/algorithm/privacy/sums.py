"""All that the rounds learn from the rows: sums over every site, each with the size of its noise.

This is the only module of the rounds that looks at rows or scores. It makes each sum in `bounded`,
and sends it through `release`. A row over a sum's cap counts for less, and a released histogram
picks that cap, which takes no further read of the rows.
"""

import math
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np

from farspan.accountant import FIRST_BREADTH, MOST_GRAM_MU_SQUARED
from farspan.algorithm.privacy import bounded
from farspan.algorithm.privacy.bounded import row_lengths, times
from farspan.algorithm.privacy.histograms import histograms
from farspan.algorithm.privacy.release import Route
from farspan.algorithm.privacy.strips import Strips
from farspan.algorithm.probes import random_bytes
from farspan.arrays import Array, reciprocal
from farspan.dataflow.blocks import Block, mapped, mixed
from farspan.kernels.dense import rescale
from farspan.kernels.products import Narrow

PROBES = 24
SURE = 4.5  # deviations
_FOR_CAP = 0.1  # of a small sum's exposure, for its histogram
_FOR_PASS_CAP, _FOR_CENTRING = 0.02, 0.02  # of a pass's
_BANDS = 0.2, 0.2, 0.45, 0.05  # of the variances': for each band, and for the scores' sums
_NARROW = 1 / 4  # of the length at which rows are clipped: a value that could name its item
_STANDING = 5  # deviations of a score, which only a row of a trend has
_MOST_AXES = 12
_ANCHOR = 0.25  # the weight of a score beside its square
_LIKELY = 3.5  # deviations
# Rows over the cap of the residuals' sketch, at a mu of 1. Its noise is worth 1 / mu rows that are
# alike, or the square of that many that are not. Under a strict epsilon, the second is far more.
_SKETCH_ABOVE = 30, 15
_TURNS = 0.5, 2  # of a line's largest value, that its bits must hold: in a cold job, and a night
_TAILS = 5  # deviations of an item's mass, and of a pass's noise, that its bits must hold


class Loadings(NamedTuple):
    """The centred rows times their scores, less what was expected."""

    rest: Block
    deviations: Block  # of the noise in each line
    noise: float  # the same in a line of scale 1
    rows: float  # how many full parts make one deviation
    drop: Callable[[], None]  # frees its messages. `rest.drop` frees only the pass's scores.


class Closer(NamedTuple):
    """The exposures of a look at what a Gram matrix's cap took."""

    exposure: float
    for_axes: float = 0.0  # to find where it lies, unless that is along the given directions


class Far(NamedTuple):
    """Some rows on the probes, the most that their length may be, and their largest values."""

    rows: Block
    longest: float
    peaks: Block

    def only(self, narrow: bool) -> "Far":
        """The rows that have much of that length in one item, or else the others."""

        def own(_: int, rows: Array, peaks: Array) -> Array:
            return np.asarray(rows * ((peaks > _NARROW * self.longest) == narrow))

        return self._replace(rows=mapped(PROBES, own, self.rows, self.peaks))


class Pool:
    """The mean of several releases of one sum, weighted by their precision."""

    def __init__(self) -> None:
        self.mean, self._weight = np.zeros(()), 0.0

    def add(self, values: Array | float, noise: float) -> float:
        """Returns the noise of the mean."""
        self._weight += 1 / (noise * noise)
        self.mean = self.mean + (values - self.mean) / (noise * noise * self._weight)
        return 1 / math.sqrt(self._weight)


class Covariance(NamedTuple):
    """Of some scores, as sums of squares."""

    matrix: Array
    deviations: Array


class Variances(NamedTuple):
    """As sums of squares. The bounds hold for any rows, unless noise passes SURE deviations."""

    values: Array
    low: Array
    high: Array

    @property
    def unbounded(self) -> float:
        """The share of those that noise leaves without a lower bound."""
        return float(self.values[self.low <= 0].sum() / (self.values.sum() or 1))


def _variances(
    seen: Array, noise: Array, rows: float, off_centre: Array, likely: Array | None
) -> Variances:
    """From each band's squares, sums and number of rows. Infinite `rows` leave out the centring.

    The error of the released mean adds at most `off_centre` to each direction's squares.
    """
    edges = [seen.shape[1] // 2, -1]
    squares, sums, counts = np.hsplit(np.cumsum(seen, axis=0), edges)
    margins = np.hsplit(SURE * np.sqrt(np.cumsum(np.square(noise), axis=0)), edges)
    centring = np.square(abs(sums) + margins[1]) / (counts - margins[2]).clip(1e-9)
    low = (squares - margins[0] - centring.clip(0, off_centre)).max(axis=0).clip(0)
    high = (squares + margins[0])[-1].clip(low)
    (kept, more, rest), (fine, coarse, loud) = seen[:, : edges[0]], noise[:, : edges[0]]
    kept, rest = kept - np.square(sums[0]) / rows, rest * (rest > SURE * loud)
    if likely is None:
        share = np.square(more.mean()) / (
            np.square(more.mean()) + np.square(coarse).mean() / len(more)
        )
        values = kept + np.where(more > SURE * coarse, more, share * more.clip(0)) + rest
    else:  # all together are known better than each
        margin = 2 / math.sqrt(len(likely))
        least, most = kept - margin * fine, kept + more + rest + margin * coarse
        values = likely * np.clip(1, (least / likely).mean(), (most.clip(least) / likely).mean())
        values = _moved(values, kept, fine)
        least = np.maximum(kept - 2 * fine, kept + more + rest - 2 * (coarse + loud * (rest > 0)))
        most = kept + more.clip(0) + rest + 2 * (fine + coarse + loud * (rest > 0))
        values = values.clip(least, most)
    return Variances(values.clip(fine).clip(low, high), low, high)


def _unpacked(packed: Array, deviation: float) -> tuple[Array, Array]:
    matrix = bounded.triangle(packed)
    deviations = np.full_like(matrix, deviation / math.sqrt(2))
    np.fill_diagonal(deviations, deviation)
    return matrix, deviations


def _moved(likely: Array, kept: Array, noise: Array) -> Array:
    """Towards what a cap has `kept`, as far as noise and the cap do not explain the difference."""
    cut = max(1 - float((kept / likely).mean()), 0)
    moves, doubts = kept / likely + cut - 1, np.square(noise / likely) + cut * cut
    spread = max(float(np.average(np.square(moves) - doubts, weights=doubts**-2)), 0)
    return np.asarray(likely * (1 + moves * spread / (spread + doubts)))


class Sums:
    """`scale` is always about the scores' deviations, by which they are evened out for a cap."""

    def __init__(self, strips: Strips) -> None:
        self._strips, self._outlet, self._site = strips, strips.outlet, strips.site
        self._centre_square = strips.centre_square
        self.longest = strips.farthest + math.sqrt(self._centre_square)
        """No centred row is longer."""
        self.slack = 0.0
        """The share of the variance that a sum may lose by sparing bytes."""
        self._seed = strips.seed()
        self._probe()

    def mu(self, exposure: float) -> float:
        """Of a small sum: its cap over the deviation of its noise."""
        return math.sqrt(min(exposure * self._outlet.breadth, MOST_GRAM_MU_SQUARED))

    def exposure_for(self, deviation: float) -> float:
        """That a sum of squares needs for so little noise, under no cap but the row bound."""
        rows = min(self.longest * self.longest / deviation, 1e9)
        return self._outlet.crowding() * rows * rows / self._outlet.breadth

    async def loadings(
        self, z: Block, exposure: float, above: float, expected: Block, size: float, near: int
    ) -> Loadings:
        """A pass, which is a read. That share of the rows lies `above` its cap.

        Only the difference from what is `expected` crosses the links, and so many columns are
        `near` that. `size` is about a column's square, of which rounding may have the `slack`.
        """
        strips, outlet, shape = self._strips, self._outlet, self._strips.shape
        rows, name = strips.rows, strips.name("pass")

        def parts(_: int, z: Array, sizes: Array) -> Array:
            return (row_lengths(z) * strips.lines.reach(sizes, shape.breadth, shape.least))[:, None]

        sizes, usual = mapped(1, parts, z, strips.lines.sizes), shape.reach * math.sqrt(z.width)
        cap = await self._cap(sizes, above * strips.n, _FOR_PASS_CAP * exposure, usual, 0.1)
        sums, counted = strips.lines.capped(name, z, cap, shape.breadth, shape.least)
        bounds = 1, cap / shape.least
        scores = bounded.outer(
            self._site, f"centring of {name}", strips.shards, strips.ones(), counted, bounds
        )
        line = size / np.square(strips.scales[strips.published]).sum()
        noise = cap * cap * shape.breadth / outlet.breadth / exposure
        masked = self._needs_masks(noise / line)
        centring = await outlet.small("gram", scores, _FOR_CENTRING * exposure)
        share = strips.site_rows[self._site.sites.index(self._site.name)] / strips.n

        def forecast(strip: int, expected: Array) -> Array:
            """This site's part of it."""
            centre = rows.columns.centre(strip)[strips.places(strip)]
            shares = np.full(len(centre), share), np.ones(z.width)
            return rescale(expected, shares, (-centre, centring.share[0]), np.float64)

        def spans(strip: int, expected: Array) -> Array:
            """As if all of an item's rows filled the cap in one direction.

            A line that is near may only turn, and gain the rows that have just come.
            """
            mass = strips.of(strips.items.mass, strip).clip(0) + _TAILS * strips.items.noise
            mass *= strips.n / outlet.rows
            count = np.minimum(mass * strips.scale / shape.reach, strips.n * sums.scales(strip).T)
            centre = abs(rows.columns.centre(strip)[strips.places(strip)])
            known = abs(expected).max(axis=1)
            most = np.asarray(count * cap + centre * abs(centring.values).max() + known).T
            if not runs:
                return most
            come = abs(strips.of(strips.items.rise, strip)) * strips.scale / shape.reach
            moves = np.where(
                known > 0, _TURNS[rows.layout.inherited > 0] * known + come * cap, np.inf
            )[:, None]
            return np.hstack([np.minimum(moves, most), most])

        runs = () if rows.layout.small or not near else (near, z.width - near)
        blocks = mapped(len(runs) or 1, spans, expected), mapped(z.width, forecast, expected)
        route = Route(rows.split, *blocks, runs)
        if not rows.layout.small:
            room = max(self.slack * line - noise * outlet.crowding(False), 0)
            step = math.sqrt(12 * room / len(self._site.sites))
            route = route._replace(step=step, tails=_TAILS, coarse=True, rough=True, low_first=True)
        exposure *= 1 - _FOR_CENTRING - _FOR_PASS_CAP
        sent = await outlet.release(
            "masked" if masked else "residual", sums, exposure, route, masked
        )
        rest = Block(z.width, sent.part, counted.drop)
        deviations = strips.constant(lambda strip: np.sqrt(sent.variances(strip)), 1)
        return Loadings(rest, deviations, sent.deviation, sent.deviation / cap, sent.drop)

    async def covariance(
        self, z: Block, scale: Array, exposure: float, closer: Closer | None, share: float = 0
    ) -> Covariance:
        """Of scores that are clipped where a histogram says, and at least in that `share` of rows.

        A direction in few rows loses most of its value so, which a `closer` look restores.
        """
        strips, units = self._strips, np.r_[scale.min(), scale]

        def even(_: int, z: Array) -> Array:
            """A constant score comes first. Its products are the scores' sums."""
            return np.column_stack([np.ones(len(z), z.dtype), z / scale.astype(z.dtype)])

        def taken(_: int, white: Array, sizes: Array) -> Array:
            """Only the few rows over the cap have any such part."""
            over = sizes[:, 0] > cap
            z = white[over, 1:] * scale.astype(white.dtype)
            return times(z, np.sqrt(1 - np.square(cap / sizes[over, 0])) / self.longest)

        async def restored() -> Array | float:
            if not closer:
                return 0.0
            return await self._standing_out(mapped(z.width, taken, white, sizes), closer)

        white = strips.kept_by_row(mapped(len(units), even, z))
        sizes = mapped(1, lambda _, own: row_lengths(own)[:, None], white)
        above = max(share * strips.n, len(units) / self.mu(exposure))
        cap = await self._cap(sizes, above, _FOR_CAP * exposure, 2 * math.sqrt(len(units)))
        blur = cap * cap / (self.mu(exposure) * strips.n)  # of an entry, under masks
        masked = self._needs_masks(len(units) * blur * blur)
        gram, lost = await self._outlet.abreast.both(
            partial(self._gram, white, cap, (1 - _FOR_CAP) * exposure, masked), restored
        )
        white.drop()
        return await self._site.compute(self._in_units, *gram, lost, units)

    def _in_units(
        self, whole: Array, noise: Array, lost: Array | float, units: Array
    ) -> Covariance:
        """It changes the first two."""
        strips = self._strips
        for each in whole, noise:
            each *= np.outer(units, units)
        sums = whole[0, 1:] / units[0] * strips.job.settings.centre
        rows = min(max(whole[0, 0] / (units[0] * units[0]), strips.n / 2), strips.n)
        matrix = whole[1:, 1:] - np.outer(sums, sums) / rows + lost * (self.longest * self.longest)
        return Covariance(matrix, noise[1:, 1:])

    async def _standing_out(self, rows: Block, closer: Closer) -> Array | float:
        """The Gram matrix of a few rows of length 1 at most, along the axes on which it shows."""

        def on_all_axes(shown: Array) -> Array:
            own = (np.eye(width) if axes is None else axes)[:, places]
            return np.asarray(own @ shown @ own.T)

        axes, width = None, rows.width
        if closer.for_axes:  # rows that are alike show best if all count the same
            ways = mapped(rows.width, lambda _, a: times(a, reciprocal(row_lengths(a))), rows)
            gram, _ = await self._gram(ways, 1, closer.for_axes)
            axes = (await self._site.compute(np.linalg.eigh, gram))[1][:, -_MOST_AXES:].copy()
            rows = mixed([rows], axes)
        squares = self._vectors(mapped(rows.width, lambda _, own: np.square(own), rows))
        (values,), deviation, _ = await self._outlet.small("gram", squares, closer.exposure)
        if not len(places := np.flatnonzero(values > _LIKELY * deviation)):
            return 0.0
        rows = mapped(len(places), lambda _, own: own.take(places, axis=1), rows)
        gram, noise = await self._gram(rows, 1, closer.exposure)
        shows = abs(gram) > 2 * noise  # in a fresh sum, since noise may have picked the places
        gram[np.diag_indices_from(gram)] = (gram.diagonal() + values[places]) / 2
        return await self._site.compute(on_all_axes, gram * shows)

    async def variances(
        self, z: Block, scale: Array, exposure: float, likely: Array | None
    ) -> Variances:
        """Each row is shared out among three sums, whose caps rise as far as the row bound.

        The first has little noise, and all three together have lost nothing to clipping.
        Values that are `likely` from earlier jobs stay, as far as these sums allow them.
        """
        strips, width = self._strips, z.width

        def parts(z: Array, units: Array) -> Array:
            own = np.empty((len(z), 2 * width + 1))
            np.square(even := z / units, out=own[:, :width])
            np.multiply(_ANCHOR, even, out=own[:, width:-1])
            own[:, -1] = _ANCHOR
            return own

        def band(
            low: float, high: float, units: Array, cap: float, _: int, z: Array, sizes: Array
        ) -> Array:
            """Without the rows that add nothing, which in the higher bands are nearly all."""
            size = sizes[(some := sizes[:, 0] > low), 0]
            own = parts(z[some], units)
            own /= cap
            own *= ((size.clip(low, high) - low) / size)[:, None]
            return own

        sizes = mapped(1, lambda _, z: row_lengths(parts(z, scale))[:, None], z)
        sizes = strips.kept_by_row(sizes)
        above = math.sqrt(width) / self.mu(exposure)
        cap = await self._cap(sizes, above, _FOR_CAP * exposure, 4 * math.sqrt(width))
        middle = cap * max(self.longest / math.sqrt(cap * np.square(scale).mean()), 2)
        bands = [
            (0, cap, scale, cap),
            (cap, middle, scale, middle - cap),
            (middle, math.inf, np.full(width, self.longest), math.hypot(1, _ANCHOR, _ANCHOR)),
        ]
        blocks = (mapped(2 * width + 1, partial(band, *each), z, sizes) for each in bands)
        whole = mapped(width, lambda _, z: z / self.longest, z)
        sums = [self._vectors(block) for block in (*blocks, whole)]
        *totals, shift = await self._outlet.several(
            "variance", [(own, share * exposure) for own, share in zip(sums, _BANDS, strict=True)]
        )
        units = np.array(
            [cap * np.r_[own * own, own / _ANCHOR, 1 / _ANCHOR] for _, _, own, cap in bands]
        )
        seen = np.array([total.values[0] for total in totals]) * units
        noise = np.array([[total.deviation] for total in totals]) * units
        rows = strips.n if strips.job.settings.centre else math.inf
        off_centre = (
            np.square((abs(shift.values[0]) + SURE * shift.deviation) * self.longest) / rows
        )
        return _variances(seen, noise, rows, off_centre, likely)

    async def residuals(
        self, z: Block, scale: Array, along: Array, exposure: float
    ) -> tuple[Array, Array]:
        """Of some directions, outside them all and on the probes. Also each line's noise.

        `along` has those directions on the probes.
        """
        strips = self._strips

        def lengths(z: Array) -> Array:
            return row_lengths(z / scale.astype(z.dtype))

        def ways(_: int, z: Array) -> Array:
            return times(z / scale.astype(z.dtype), reciprocal(lengths(z)))

        outside = self._muted(self._outside(z, along))
        weighted = mapped(PROBES, lambda _, z, own: times(own, lengths(z)), z, outside)
        weighted = strips.kept_by_row(weighted)
        sizes = mapped(1, lambda _, own: row_lengths(own)[:, None], weighted)
        mu = self.mu(exposure)
        above = max(_SKETCH_ABOVE[0] / mu, min(_SKETCH_ABOVE[1] / (mu * mu), strips.n / 20))
        usual = self.longest * math.sqrt(PROBES * z.width)
        cap = await self._cap(sizes, above, _FOR_CAP * exposure, usual)
        sides = mapped(z.width, ways, z), weighted
        sums = bounded.outer(self._site, strips.name("sketch"), strips.shards, *sides, (1, cap))
        sketch, deviation, _ = await self._outlet.small("gram", sums, (1 - _FOR_CAP) * exposure)
        weighted.drop()
        return sketch * scale[:, None], deviation * scale

    def far_rows(self, z: Block, along: Array, low: float, high: float) -> tuple[Far, Far]:
        """On the probes and outside some directions: the rows whose length there is in that range.

        Rows so broad that passes scale them down count as the longest. Each keeps its true length,
        which so few probes would distort. The first has them muted, and the second what that took
        from their squares.
        """

        sizes = self._strips.lines.sizes
        root = math.sqrt(max(self._strips.shape.breadth, FIRST_BREADTH))

        def far(_: int, outside: Array, z: Array, squares: Array, sizes: Array) -> Array:
            lengths = np.sqrt((squares[:, 0] - np.square(row_lengths(z))).clip(0))
            ranks = np.where(sizes[:, 2] > root * sizes[:, 3], math.inf, lengths)
            lengths *= (low < ranks) & (ranks <= high)
            return times(outside, lengths * reciprocal(row_lengths(outside)))

        def taken(_: int, own: Array, factors: Array) -> Array:
            return times(own, np.sqrt(1 - np.square(factors[:, 0])))

        rows = mapped(PROBES, far, self._outside(z, along), z, self._squares, sizes)
        muted = mapped(PROBES, taken, rows, self._muted(self._strips.ones()))
        longest = min(high, self.longest)
        peaks = mapped(1, lambda _, own: own[:, 1:2], sizes)
        return Far(self._muted(rows), longest, self._muted(peaks)), Far(muted, longest, peaks)

    def standing(self, z: Block) -> Block:
        """From -1 to 1: how far scores of variance 1 stand out, for rows of their lengths."""
        usual = self._strips.survey.mean_square * self._strips.scale * self._strips.scale

        def shares(_: int, z: Array, squares: Array) -> Array:
            return np.asarray((z / (_STANDING * np.sqrt((squares / usual).clip(1)))).clip(-1, 1))

        return mapped(z.width, shares, z, self._squares)

    async def gram(self, far: Far, exposure: float) -> tuple[Array, float]:
        """Also the noise off its diagonal."""
        gram, noise = await self._gram(far.rows, far.longest, exposure)
        return gram, float(noise[0, 1])

    async def squares(self, exposure: float, far: Far | None = None) -> tuple[float, float]:
        """The sum of the centred rows' squares, or of those of some far ones, and its noise."""
        most, squares = float(np.square(far.longest if far else self.longest)), self._squares
        if far:
            squares = mapped(1, lambda _, own: np.square(row_lengths(own))[:, None], far.rows)
        sums = self._vectors(mapped(1, lambda _, own: own / most, squares))
        ((total,),), deviation, _ = await self._outlet.small("gram", sums, exposure)
        return float(total * most), deviation * most

    def items_in(self, gram: Array, count: int) -> Array:
        """The published items of which a Gram matrix on the probes seems to have most."""
        apart = (gram - np.diag(gram.diagonal())).astype(np.float32)
        each = map(self._signs, range(self._strips.rows.layout.strips))
        sizes = np.concatenate([(signs @ apart * signs).sum(axis=1) for signs in each])
        return np.argsort(-sizes * self._strips.published, kind="stable")[:count].copy()

    def _signs(self, strip: int) -> Array:
        shape = self._strips.rows.layout.items(strip), PROBES
        return np.asarray(random_bytes(shape, self._seed, strip) >> 7 | 1)

    def _probe(self) -> None:
        """The rows' scores on random signs, and on the centre, which gives their distances."""
        strips, signs, columns = self._strips, self._signs, self._strips.rows.columns

        def both(strip: int) -> Narrow:
            values = np.column_stack([signs(strip), columns.centre(strip)]).astype(np.float32)
            return Narrow(values, np.ones(len(values), np.float32))

        async def part(strip: int) -> Callable[[], Narrow]:
            return partial(both, strip)

        def squares(_: int, z: Array, sizes: Array) -> Array:
            return np.asarray(np.square(sizes[:, :1]) - 2 * z[:, -1:] - self._centre_square).clip(0)

        name = strips.name("probes")
        z = strips.rows.rounded_directions(name, PROBES + 1, np.float32, part, False, True).scores
        self.probes = strips.constant(lambda strip: signs(strip)[strips.places(strip)], PROBES)
        self._probed = mapped(PROBES, lambda _, own: np.ascontiguousarray(own[:, :-1]), z)
        self._squares = mapped(1, squares, z, strips.lines.sizes)

    def _outside(self, z: Block, along: Array) -> Block:
        return mixed([self._probed, z], np.vstack([np.eye(PROBES), -along]))

    def _muted(self, rows: Block) -> Block:
        strips = self._strips
        return strips.lines.muted(rows, strips.survey.value_bound * strips.scale)

    async def _cap(
        self, sizes: Block, above: float, exposure: float, otherwise: float, least: float = 0.5
    ) -> float:
        """The size with only so many rows above it, and at `least` that share under it."""
        strips = self._strips
        name = strips.name("cap")
        (found,) = await histograms(self._outlet, name, strips.shards, sizes, exposure)
        return found.quantile(max(1 - above / (found.counts.sum() or 1), least), otherwise)

    def _needs_masks(self, loss: float) -> bool:
        """Whether a sum has them, if one site's whole noise takes that share of the variance."""
        outlet = self._outlet
        return outlet.must_mask or (outlet.may_mask and loss * outlet.crowding(False) > self.slack)

    async def _gram(
        self, vectors: Block, cap: float, exposure: float, masked: bool = True
    ) -> tuple[Array, Array]:
        """The matrix, and each entry's deviation."""
        strips = self._strips
        sums = bounded.squares(self._site, strips.name("gram"), strips.shards, vectors, cap)
        packed, deviation, _ = await self._outlet.small("gram", sums, exposure, masked)
        return await self._site.compute(_unpacked, packed, deviation)

    def _vectors(self, parts: Block) -> bounded.Sum:
        strips = self._strips
        return bounded.vectors(self._site, strips.name("vectors"), strips.shards, parts)
