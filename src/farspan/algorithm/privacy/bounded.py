"""Exact sums over a site's rows, to which no row adds more than a public bound.

Each function here brings every row's part under its bound by itself, whatever it is given. It
asks one thing of its caller: line i of a block over the shards is made from row i and from public
values alone. Parts are rounded to integers first, so no row changes how another is rounded.
"""

import math
from collections.abc import Awaitable, Callable
from functools import partial
from typing import NamedTuple

import numpy as np

from farspan.algorithm import moments
from farspan.algorithm.layout import Layout
from farspan.algorithm.rows import Rows
from farspan.arrays import Array, reciprocal, row_of_each_entry
from farspan.dataflow.blocks import Block, Deferred, cached, mapped
from farspan.dataflow.parts import Parts, on_every_node, total
from farspan.dataflow.site import Arrays, Site
from farspan.kernels import compact, products
from farspan.kernels.integers import integers, outer_sum, squared_rows
from farspan.kernels.lengths import peaks, squared_lengths

# An entry has up to 23 bits once it is centred, a score 14, and a shard 2 ** 16 rows. So float64
# holds every partial sum of a shard exactly.
_ENTRY_BITS, _SCORE_BITS = 22, 14
_CHUNK_ROWS = 2048
_WIDE = 32  # items for each direction. With fewer, cutting values biases more than it saves.
_FEWEST_SPARES = 8
_MOST_CUT = 2**27  # entries. With more, cutting values would take long.
_MILD_RANGE = 10  # of a row's largest value over its smallest
_LEAST_RANGE = 1.001  # the same, so that equal values are treated alike however they are held
_RARE_BREADTH = 16  # the most lines of rare items over which a row may spread its full cap
_SHORT_ROW = 32  # a row of n rare items gets at most n over this of the cap's square in each line
_HIGHEST, _USUAL, LOWEST, _RARE, _UNSHOWN = 3, 4, 5, 6, 7  # columns of `Lines.sizes`

Entries = tuple[Array, Array, Array]
"""The indptr, indices and values of CSR rows."""


class Sum(NamedTuple):
    """Integers, in parts of some lines each. The bounds hold for a line over its scale."""

    part: Callable[[int], Awaitable[Deferred]]
    width: int
    scales: Callable[[int], Array]  # a column with one number for each line of a part
    unit: float  # what 1 stands for
    bound: float  # on the length of a row's whole part
    line_bound: float = 0.0  # on what a row adds to one item's line, if there are such lines


class Support(NamedTuple):
    """Two flags for each item, which `rare.support` sets from released values."""

    shown: Array  # whether rows add to its line at all
    rare: Array


def grid(row_bound: float) -> float:
    """The power of two of which all entries of a private job are multiples."""
    return math.ldexp(1.0, math.frexp(row_bound)[1] - _ENTRY_BITS)


def within(indptr: Array, values: Array, row_bound: float) -> Array:
    """The values of CSR rows, of which the longer ones are scaled down to that length."""
    factors = _factors(np.sqrt(squared_lengths(indptr, values)), row_bound)
    return values if (factors == 1).all() else values * np.repeat(factors, np.diff(indptr))


def on_grid(values: Array, step: float) -> Array:
    """Rounded towards zero, which makes no row longer. One value, broadcast, stays so."""
    if values.strides == (0,) and len(values) > 1:
        return np.broadcast_to(on_grid(values[:1], step), values.shape)
    own = values if 2.0**-100 < step < 2.0**100 else values.astype(np.float64)
    return np.asarray(np.trunc(own / step) * step)


def row_lengths(a: Array) -> Array:
    """In float64."""
    return np.asarray(np.sqrt(squared_rows(a)))


def times(a: Array, factors: Array) -> Array:
    """Each row times its factor of 0 or more, in the rows' own type."""
    return np.asarray(a * factors.clip(0, np.finfo(a.dtype).max).astype(a.dtype)[:, None])


def counts(site: Site, name: str, shards: list[int], bins: Block, count: int) -> Sum:
    """A histogram of each column of `bins`. A row adds 1 to each, so `sqrt(columns)` in length."""

    def of_shard(own: Array) -> Array:
        own = own.astype(np.intp).clip(0, count - 1)
        return np.array([np.bincount(column, minlength=count) for column in own.T])

    return _small(site, name, shards, [bins], of_shard, (bins.width, count), 1, bins.width**0.5)


def vectors(site: Site, name: str, shards: list[int], parts: Block) -> Sum:
    """The sum of the rows' `parts`, of which those that are longer than 1 are scaled down.

    They are rounded far more finely than in `outer`, since most may be minute beside the bound.
    """
    most = math.ldexp(1.0, _ENTRY_BITS)

    def of_shard(a: Array) -> Array:
        return np.asarray(integers(a, most, most, np.int32)[0].sum(axis=0, keepdims=True))

    return _small(site, name, shards, [parts], of_shard, (1, parts.width), 1 / most, 1)


def outer(
    site: Site, name: str, shards: list[int], left: Block, right: Block, bounds: tuple[float, float]
) -> Sum:
    """The sum of the rows' outer products, whose lengths are at most the product of the `bounds`.

    A longer one is scaled down. Each side is cut off at four times its own bound.
    """
    steps = [math.ldexp(bound, 2 - _SCORE_BITS) for bound in bounds]
    most = math.ldexp(1.0, _SCORE_BITS - 2)

    def of_shard(a: Array, b: Array) -> Array:
        a, lengths = integers(a, 1 / steps[0], 4 * most, np.int16)
        b, _ = integers(b, 1 / steps[1], most * most / lengths.clip(most / 4), np.int16)
        return outer_sum(a, b)

    unit, bound, shape = steps[0] * steps[1], bounds[0] * bounds[1], (left.width, right.width)
    return _small(site, name, shards, [left, right], of_shard, shape, unit, bound)


def squares(site: Site, name: str, shards: list[int], vectors: Block, bound: float) -> Sum:
    """The Gram matrix of vectors of that length at most, as `triangle` packs it.

    For a vector v, the packed part has the length |v| ** 2 / sqrt(2).
    """
    step, most = math.ldexp(bound, -_SCORE_BITS), math.ldexp(1.0, _SCORE_BITS)
    places = np.tril_indices(vectors.width)
    scales = np.where(places[0] == places[1], math.sqrt(2), 1.0)[:, None]

    def of_shard(a: Array) -> Array:
        a, _ = integers(a, 1 / step, most, np.int16)
        return np.asarray(outer_sum(a, a)[places][:, None])

    longest = bound * bound / 2**0.5
    own = _small(site, name, shards, [vectors], of_shard, scales.shape, step * step, longest)
    return own._replace(scales=lambda _: scales)


def triangle(packed: Array) -> Array:
    """The symmetric matrix of a released `squares`. Its diagonal has twice the noise's variance."""
    matrix = np.zeros((size := math.isqrt(2 * len(packed)), size))
    places = np.tril_indices(size)
    matrix[places] = matrix.T[places] = packed[:, 0]
    return matrix


def item_sums(
    site: Site,
    layout: Layout,
    entries: Callable[[int], Awaitable[Callable[[], Entries]]],
    shards: tuple[list[str], int],
    name: str,
    bounds: tuple[float, float],
) -> Sum:
    """Each item's sums of positive and of negative values, by band.

    `bounds` are those of a row's length and of one value. The two sums share no entry, so a row's
    part is as long as the row. `shards` are their holders, and the bytes that reading one takes.
    """
    row_bound, step = bounds[0], grid(bounds[0])
    value_bound = max(float(on_grid(np.array([min(bounds)]), step)[0]), step)

    def tally(make: Callable[[], Entries]) -> Arrays:
        indptr, indices, values = make()
        values = on_grid(within(indptr, values, row_bound), step)
        if len(values) and max(values.max(), -values.min()) > value_bound:
            values = values.clip(-value_bound, value_bound)
        none = np.zeros(1, np.int64), indices[:0], values[:0]
        signs = [(indptr, indices, values), none]
        if values.min(initial=0) < 0:
            signs = [(indptr, indices, a.clip(0)) for a in (values, -values)]
        each = (moments.shard_part(*own, layout.columns, layout.band_width) for own in signs)
        return [array for part in each for array in part]

    async def of_shard(shard: int) -> Arrays:
        return await site.compute(tally, await entries(shard))

    def on_this_node(sign: int) -> Callable[[int], Awaitable[Arrays]]:
        async def of_band(band: int) -> Arrays:
            span, signed = layout.band(band), slice(4 * sign, 4 * sign + 4)
            parts = await tallies.local(lambda part: moments.band_of(band, span, part[signed]))
            own = dict(zip(tallies.units, parts, strict=True))
            return await site.compute(moments.band_part, own, span)

        return of_band

    async def part(band: int) -> Deferred:
        signs = [await of_sign(band) for of_sign in by_node]
        return lambda: np.asarray([moments.site_tally(own).total / step for own in signs]).T

    def scales(band: int) -> Array:
        return np.ones((layout.band(band).stop - layout.band(band).start, 1))

    tallies = Parts(site, f"tallies for {name}", shards[0], of_shard, shards[1], bulk=True)
    by_node = [on_every_node(site, f"{name} {sign}", on_this_node(sign)) for sign in range(2)]
    return Sum(part, 2, scales, step, row_bound, value_bound)


def row_sizes(rows: Entries, scales: Array, support: Support, cuts: bool) -> Array:
    """Each row's length and largest value, and both again over the items' scales.

    Then its usual value over those, and the lowest to which `Lines` may cut its values.
    Then its reach in the rare items' lines, over which a short row has less breadth.
    Last, its largest value among the items that are not shown.
    """
    indptr, indices, values = rows
    length, peak = np.sqrt(squared_lengths(indptr, values)), peaks(indptr, values)
    scaled = values / scales[indices]
    usual = lowest = highest = peaks(indptr, scaled)
    if cuts and values.strides != (0,):
        each = abs(values).astype(np.float64)
        smallest = reciprocal(peaks(indptr, reciprocal(each)))
        mild = (peak > _LEAST_RANGE * smallest) & (peak <= _MILD_RANGE * smallest)
        lowest = np.where(mild, np.minimum(smallest, highest), highest)
        cubes = squared_lengths(indptr, each * np.sqrt(each))
        usual = (highest * cubes * reciprocal(length * length * peak)).clip(lowest, highest)
    scaled_length = np.sqrt(squared_lengths(indptr, scaled))
    entries = np.square(scaled_length * reciprocal(usual)).clip(1)  # of items that have lines
    breadth = np.minimum(entries * entries / _SHORT_ROW, _RARE_BREADTH)
    reach = np.sqrt(squared_lengths(indptr, scaled * support.rare[indices]) / breadth)
    unshown = peaks(indptr, values * ~support.shown[indices])
    return np.column_stack([length, peak, scaled_length, highest, usual, lowest, reach, unshown])


class Lines:
    """Sums of the rows times their scores, with a line for each of some items.

    Those are the `places` of each strip, and `scales` has a positive number for each of them and
    infinity for all other items. The rows' entries are multiples of `step`.

    A row that would add more than a cap to a line is scaled down. In a wide catalogue its largest
    values are first cut, as far as to its smallest one, which keeps far more of a row of small
    counts. Rows with a wide range of values are only scaled, since cuts would turn them too far.
    """

    def __init__(
        self,
        rows: Rows,
        places: Callable[[int], Array],
        scales: Array,
        support: Support,
        step: float,
    ) -> None:
        self._rows, self._places, self._scales, self._step = rows, places, scales, step
        self._shown = support.shown
        wide = np.isfinite(scales).sum() > _WIDE * (rows.layout.k + _FEWEST_SPARES)
        self.cuts = bool(wide and rows.columns.entries <= _MOST_CUT)

        def measure(tiles: Arrays) -> Array:
            return row_sizes(products.entries(tiles), scales, support, self.cuts) * rows.scale

        async def part(shard: int) -> Deferred:
            return partial(measure, await rows.tiles(shard))

        self.sizes = cached(rows.site, "sizes of tiles", rows.shard_holders, Block(8, part))
        """As by `row_sizes`."""

    @staticmethod
    def reach(sizes: Array, breadth: float, least: float, value: int = _USUAL) -> Array:
        """For each row: with scores that are cap / reach long, that value just fills the cap."""
        spread = np.maximum(sizes[:, 2] / math.sqrt(breadth), sizes[:, _RARE])
        return np.asarray(np.maximum(spread, sizes[:, value]).clip(least))

    def muted(self, scores: Block, most: float) -> Block:
        """The scores of rows that are scaled down to no value over `most` in an item not shown.

        Small sums are bounded only as a whole, so one large value could name its item in them.
        """

        def scaled(_: int, z: Array, sizes: Array) -> Array:
            return times(z, _factors(sizes[:, _UNSHOWN], most))

        return mapped(scores.width, scaled, scores, self.sizes)

    def capped(
        self, name: str, scores: Block, cap: float, breadth: float, least: float
    ) -> tuple[Sum, Block]:
        """The sum, and the scores as it counts them for a row's usual value.

        A row x with scores b adds x[j] b to line j. Over the scales, that is at most `cap` in
        each line, and `cap * sqrt(breadth)` in all. No b is longer than `cap / least`.
        The lines of rare items have a far smaller breadth, as in `row_sizes`.
        """
        rows, step = self._rows, math.ldexp(cap / least, -_SCORE_BITS)

        def rounded(make: Deferred, sizes: Deferred) -> Array:
            z, own = make(), sizes()
            most = cap / (self.reach(own, breadth, least, LOWEST) * step)
            return integers(z, 1 / step, most, np.int16)[0]

        async def of_shard(shard: int) -> Deferred:
            return partial(rounded, await scores.part(shard), await self.sizes.part(shard))

        def effective(_: int, whole: Array, sizes: Array) -> Array:
            parts = row_lengths(whole) * step * sizes[:, _USUAL]
            factors = step * _factors(parts, cap)
            return np.asarray(whole * factors.astype(np.float32)[:, None])

        async def part(strip: int) -> Deferred:
            make, cut = await product.strips.part(strip), await excess.part(strip)
            shown = self._shown[rows.layout.span(strip)][places := self._places(strip), None]
            return lambda: (make() - cut())[places] * shown

        def scales(strip: int) -> Array:
            return np.asarray(self._scales[rows.layout.span(strip)][self._places(strip), None])

        def drop() -> None:
            whole.drop()
            excess.drop()
            product.scores.drop()

        whole = cached(
            rows.site, f"capped {name}", rows.shard_holders, Block(scores.width, of_shard)
        )
        product = rows.exact_loadings(name, whole, self._step)
        excess = self._excess(name, whole, cap / step)
        sums = Sum(part, scores.width, scales, self._step * step, cap * math.sqrt(breadth), cap)
        return sums, mapped(scores.width, effective, whole, self.sizes)._replace(drop=drop)

    def _excess(self, name: str, scores: Block, cap: float) -> Block:
        """By strip: the part of the exact product that comes from values beyond the cap."""
        rows, site, layout = self._rows, self._rows.site, self._rows.layout

        def beyond(tiles: Arrays, make: Deferred, sizes: Deferred) -> Arrays:
            """The items in ascending order, the rows, what is cut off, and all rows' scores."""
            limits = cap / row_lengths(z := make()).clip(1)
            if (sizes()[:, _HIGHEST] <= limits).all():
                return [*np.zeros((3, 0), np.int32), z[:0]]
            indptr, items, values = products.entries(tiles)
            row, values = row_of_each_entry(indptr), values * np.float64(rows.scale / self._step)
            most = np.floor(limits[row] * self._scales[items] / self._step)
            over = np.flatnonzero(abs(values) > most)
            over = over[np.argsort(items[over], kind="stable")]
            cut = np.rint(values[over] - np.copysign(most[over], values[over]))
            return [items[over], row[over], cut.astype(np.int32), z]

        async def of_shard(shard: int) -> Arrays:
            inputs = await rows.tiles(shard), await scores.part(shard), await self.sizes.part(shard)
            return await site.compute(beyond, *inputs)

        def lines(strip: int, shards: list[Arrays]) -> Arrays:
            import scipy.sparse as sp  # a node starts faster without it

            span, sums = layout.span(strip), np.zeros((layout.items(strip), scores.width), np.int64)
            for items, row, cut, z in shards:
                own = slice(*np.searchsorted(items, [span.start, span.stop]))
                used, row = np.unique(row[own], return_inverse=True)
                entries = cut[own].astype(np.int64), (items[own] - span.start, row)
                sums += sp.csr_array(entries, (len(sums), len(used))) @ z[used].astype(np.int64)
            return compact.of(sums, scores.width)

        async def on_this_node(strip: int) -> Arrays:
            return await site.compute(lines, strip, await by_shard.local())

        def add_up(strip: int, parts: list[Arrays]) -> Array:
            whole = np.zeros((layout.items(strip), scores.width), np.int64)
            for own in parts:
                products.add_loadings(whole, own)
            return whole

        async def part(strip: int) -> Deferred:
            return partial(add_up, strip, await by_node(strip) if self.cuts else [])

        by_shard = Parts(site, f"excess of {name}", rows.shard_holders, of_shard)
        by_node = on_every_node(site, f"excess lines of {name}", on_this_node)
        return Block(scores.width, part, by_shard.drop)


def _factors(sizes: Array, most: Array | float) -> Array:
    return np.asarray(np.divide(most, sizes, out=np.ones_like(sizes), where=sizes > most))


def _small(
    site: Site,
    name: str,
    shards: list[int],
    blocks: list[Block],
    work: Callable[..., Array],
    shape: tuple[int, ...],
    unit: float,
    bound: float,
) -> Sum:
    async def part(_: int) -> Deferred:
        return partial(np.asarray, await summed())

    terms = mapped(0, lambda _, *parts: work(*parts).astype(np.float64), *blocks)
    summed = total(site, name, shards, terms.part, limbs=1)
    return Sum(part, shape[1], lambda _: np.ones((shape[0], 1)), unit, bound)
