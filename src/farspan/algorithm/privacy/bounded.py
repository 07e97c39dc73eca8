"""Exact sums over a site's rows, to which no row adds more than a public bound.

Each function here brings every row's part under its bound by itself, whatever it is given. It
asks one thing of its caller: line i of a block over the shards is made from row i and from public
values alone. A small sum of one block may leave out lines of zeros. Parts are rounded to integers
first, so no row changes how another is rounded.
"""

import copy
import hashlib
import math
from collections.abc import Awaitable, Callable
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import numpy as np

from farspan.algorithm.forward import Loop
from farspan.algorithm.matrix import Matrix
from farspan.algorithm.rows import Rows
from farspan.arrays import Array, reciprocal
from farspan.banding import banded
from farspan.dataflow.blocks import Block, Deferred, Mix, mapped
from farspan.dataflow.parts import Parts, on_every_node, total
from farspan.dataflow.site import Arrays, Site
from farspan.kernels import products
from farspan.kernels.bounds import WEIGHTS, add_ranges, add_signed_sums, add_weighted_sizes
from farspan.kernels.integers import integers, outer_sum, squared_rows
from farspan.kernels.products import Narrow
from farspan.kernels.values import HEAVIEST
from farspan.kernels.walks import Walk

_ENTRY_BITS = 22  # of a value in an item's sum, and of a row's part in `vectors`
_SCORE_BITS = 14  # of a row's part in a Gram matrix
_BYTE = 127  # the largest score in a large job's pass
_FINE_LENGTH = 256 * _BYTE  # of a row's scores in any other pass, where they have two bytes
_MOST_FINE = 2**27  # entries, above which a job is large
_HEADROOM = 4  # over the value bound: the least that a large job's weights have room for
_SCALE_STEPS = 2**10  # in 1, to which the items' scales are rounded down
_HAIR = 1 - 2.0**-20  # so that float32's rounding takes no row over its bound
_WIDE = 32  # items for each direction. With fewer, cutting values biases more than it saves.
_FEWEST_SPARES = 8
_MILD_RANGE = 10  # of a row's largest value over its smallest
_LEAST_RANGE = 1.001  # the same, so that equal values are treated alike however they are held
_RARE_BREADTH = 16  # the most lines of rare items over which a row may spread its full cap
_SHORT_ROW = 32  # a row of n rare items gets at most n over this of the cap's square in each line
_USUAL, LOWEST, _RARE, _UNSHOWN = 4, 5, 6, 7  # columns of `Lines.sizes`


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
    """The power of two of which the items' sums are multiples."""
    return math.ldexp(1.0, math.frexp(row_bound)[1] - _ENTRY_BITS)


def within(matrix: Matrix, row_bound: float) -> Matrix:
    """With the longer rows scaled down to that length. No entry is rewritten."""
    name, sizes = f"within {row_bound}", matrix.sizes

    async def factors(shard: int) -> Arrays:
        return [_factors((await sizes(shard))[0], row_bound)]

    own = Parts(matrix.site, f"factors {name} of {matrix.name}", sizes.holders, factors, None)
    return matrix.scaled(name, own)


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
    shape = vectors.width * (vectors.width + 1) // 2, 1

    def scales(_: int) -> Array:
        """They are made anew, since a job keeps every round's sums, and these grow as k squared."""
        own = np.ones(shape)
        own[np.arange(1, vectors.width + 1).cumsum() - 1] = math.sqrt(2)
        return own

    def of_shard(a: Array) -> Array:
        a, _ = integers(a, 1 / step, most, np.int16)
        return np.asarray(outer_sum(a, a)[np.tri(vectors.width, dtype=bool)][:, None])

    longest = bound * bound / 2**0.5
    own = _small(site, name, shards, [vectors], of_shard, shape, step * step, longest)
    return own._replace(scales=scales)


def triangle(packed: Array) -> Array:
    """The symmetric matrix of a released `squares`. Its diagonal has twice the noise's variance."""
    matrix = np.zeros((size := math.isqrt(2 * len(packed)), size))
    lower = np.tri(size, dtype=bool)
    matrix[lower] = matrix.T[lower] = packed[:, 0]
    return matrix


def item_sums(matrix: Matrix, name: str, bounds: tuple[float, float]) -> Sum:
    """Each item's sums of positive and of negative values, by band.

    `bounds` are those of a row's length and of one value. The two sums share no entry, so a row's
    part is no longer than the row.
    """
    return _tallied(name, [(within(matrix, bounds[0]), bounds)])[0]


def sums_and_counts(
    matrix: Matrix, name: str, bounds: tuple[float, float], length: float
) -> list[Sum]:
    """`item_sums`, and the same of ones in rows of that `length` at most. One read makes both."""
    sizes = matrix.sizes

    async def factors(shard: int) -> Arrays:
        return [_factors(np.sqrt((await sizes(shard))[2]), length)]

    own = Parts(matrix.site, f"factors of the ones of {name}", sizes.holders, factors, None)
    ones = replace(matrix, name=name, maps=(np.ones_like,), row_factors=own, item_factors=None)
    return _tallied(name, [(within(matrix, bounds[0]), bounds), (ones, (length, 1))])


def _tallied(name: str, each: list[tuple[Matrix, tuple[float, float]]]) -> list[Sum]:
    """The `item_sums` of matrices that have the same raw tiles, and no row over its bound."""
    first, steps = each[0][0], [grid(bounds[0]) for _, bounds in each]
    site, layout = first.site, first.layout
    mosts = [max(int(min(own[1]) / step), 1) for own, step in zip(each, steps, strict=True)]
    shape = len(each), layout.columns, 2

    def add(free: list[Array], factors: list[Array | None], raw: Arrays) -> None:
        try:
            sums = free.pop()
        except IndexError:
            sums = np.zeros(shape, np.int64)
        for (matrix, _), r, step, most, own in zip(each, factors, steps, mosts, sums, strict=True):
            assert r is not None
            r, items = r / step, np.empty(0) if matrix.item_factors is None else matrix.item_factors
            for walk in matrix.walks(raw):
                add_signed_sums(walk, r, items, most, own)
        free.append(sums)

    async def tally() -> Arrays:
        free: list[Array] = []  # one for each thread that has been at work at once

        async def one(shard: int) -> None:
            factors = [await matrix.r(shard) for matrix, _ in each]
            await first.walk(first.raw, shard, partial(add, free, factors))

        await site.each(first.raw.units, one, site.fitting(8 * math.prod(shape)))
        return list(await site.compute(_added, free, shape))

    def scales(band: int) -> Array:
        return np.ones((layout.band(band).stop - layout.band(band).start, 1))

    def sum_of(number: int) -> Sum:
        async def on_this_node(band: int) -> Arrays:
            span = layout.band(band)
            return await site.kept(kept_as, 0, tally, None, lambda own: [own[number][span]], True)

        async def part(band: int) -> Deferred:
            parts = [own for (own,) in await by_node(band)]
            return partial(_added, parts, parts[0].shape)

        by_node = on_every_node(site, f"sums {number} of {name}", on_this_node)
        value = mosts[number] * steps[number]
        longest = min(each[number][1][0], value * math.sqrt(layout.columns))
        return Sum(part, 2, scales, steps[number], longest, value)

    # The cache outlasts this attempt, and the next may give the node other shards.
    kept_as = f"tally of {name} {hashlib.sha256(str(first.raw.units).encode()).hexdigest()}"
    return [sum_of(number) for number in range(len(each))]


@banded
def item_weights(factors: Array | None, scales: Array, support: Support) -> Array:
    """For `row_sizes`, given any factors of the items' values."""
    weights = np.column_stack(
        [np.ones(len(scales)), 1 / scales, support.rare / scales, ~support.shown]
    )
    if factors is not None:
        weights *= factors[:, None]
    return weights.astype(np.float32)


def row_sizes(weights: Deferred, cuts: bool, scale: float = 1) -> Loop:
    """Each row's length and largest value, and both again over the items' scales.

    Then its usual value over those, and the lowest to which `Lines` may cut its values.
    Then its reach in the rare items' lines, over which a short row has less breadth.
    Last, its largest value among the items that are not shown.
    """

    def start(rows: int) -> Arrays:
        return [np.zeros((rows, 2 * WEIGHTS)), np.tile([0, np.inf], (rows, 1))]

    def add(sums: Arrays, walk: Walk) -> None:
        add_weighted_sizes(walk, weights(), sums[0])
        if cuts:
            add_ranges(walk, weights(), sums[1])

    def finish(sums: Arrays, r: Array | None) -> Array:
        return np.asarray(_sizes(sums[0], sums[1], cuts) * scale * (1 if r is None else r[:, None]))

    return Loop(start, add, finish)


def _sizes(sizes: Array, ranges: Array, cuts: bool) -> Array:
    length, scaled_length, rare_length, _ = np.sqrt(sizes.T[:WEIGHTS])
    peak, highest, _, unshown = sizes.T[WEIGHTS:]
    usual = lowest = highest
    if cuts:
        cubes, smallest = ranges.T
        mild = (peak > _LEAST_RANGE * smallest) & (peak <= _MILD_RANGE * smallest)
        lowest = np.where(mild, np.minimum(smallest, highest), highest)
        usual = (highest * (cubes * reciprocal(length * length * peak))).clip(lowest, highest)
    entries = np.square(scaled_length * reciprocal(usual)).clip(1)  # of items that have lines
    reach = rare_length / np.sqrt(np.minimum(entries * entries / _SHORT_ROW, _RARE_BREADTH))
    return np.column_stack([length, peak, scaled_length, highest, usual, lowest, reach, unshown])


class Lines:
    """Sums of the rows times their scores, with a line for each of some items.

    Those are the `places` of each strip, and `scales` has a positive number for each of them and
    infinity for all other items. Few rows have a value over the `value_bound`.

    A row that would add more than a cap to a line is scaled down. In a wide catalogue its largest
    values are first cut, as far as to its smallest one, which keeps far more of a row of small
    counts. Rows with a wide range of values are only scaled, since cuts would turn them too far.
    So are all rows of a large job, whose scores have one byte where those of others have two.
    """

    def __init__(
        self,
        rows: Rows,
        name: str,
        places: Callable[[int], Array],
        scales: Array,
        support: Support,
        value_bound: float,
    ) -> None:
        self._rows, self._places, self._scales, self._shown = rows, places, scales, support.shown
        self._fine = rows.columns.entries <= _MOST_FINE
        self._largest = math.inf if self._fine else _HEADROOM * value_bound
        wide = np.isfinite(scales).sum() > _WIDE * (rows.layout.k + _FEWEST_SPARES)
        self.cuts = bool(wide and self._fine)
        weights = Mix(partial(item_weights, rows.matrix.item_factors, scales, support), WEIGHTS)
        loop = row_sizes(weights, self.cuts, rows.scale)
        self.sizes = rows.looped(f"sizes {name} of {rows.matrix.name}", 8, loop)
        """As by `row_sizes`."""

    def of(self, rows: Rows, places: Callable[[int], Array]) -> "Lines":
        """For some of the rows and of the items. A row's sizes in all lines still bound it."""
        some = copy.copy(self)
        some._rows, some._places = rows, places
        return some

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

        In integers, that is b's direction times a whole weight for each entry. Two-byte directions
        all have one length, so the limit on a weight is what cuts a value to the cap.
        """
        rows, site, width, fine = self._rows, self._rows.site, scores.width, self._fine
        top = cap * min(self._largest / least, 1)
        unit = top / (HEAVIEST * (_FINE_LENGTH if fine else _BYTE) * _SCALE_STEPS)

        def rounded(make: Deferred, sizes: Deferred) -> Narrow:
            return _directions(make(), cap / self.reach(sizes(), breadth, least, LOWEST), fine)

        async def of_piece(piece: int) -> Narrow:
            return await site.compute(
                rounded, await scores.part(piece), await self.sizes.part(piece)
            )

        async def of_shard(shard: int) -> Arrays:
            own = [await of_piece(piece) for piece in rows.pieces.units([shard])]
            return own[0] if len(own) == 1 else await site.compute(_stacked, own)

        def counted(z: Narrow, sizes: Deferred) -> Array:
            parts = row_lengths(own := products.widen(z)) * sizes()[:, _USUAL]
            return times(own, _factors(parts, cap)) if self.cuts else own

        async def effective(piece: int) -> Deferred:
            z = Narrow(*await rows.pieces.read(whole, piece))
            return partial(counted, z, await self.sizes.part(piece))

        def units(strip: int) -> Array:
            """How many of the sum's units the product's 1 stands for, in each item's line.

            That is infinite for the items without one, which the product then leaves out.
            """
            own = np.full(rows.layout.items(strip), np.inf)
            own[self._places(strip)] = np.floor(scales(strip)[:, 0] * _SCALE_STEPS)
            return own

        async def part(strip: int) -> Deferred:
            make, places = await product.part(strip), self._places(strip)
            shown = self._shown[rows.layout.span(strip)][places]
            return lambda: make()[places] * (units(strip)[places] * shown)[:, None]

        def scales(strip: int) -> Array:
            return np.asarray(self._scales[rows.layout.span(strip)][self._places(strip), None])

        def drop() -> None:
            whole.drop()
            product.drop()

        task_bytes = 2 * (1 + fine) * width * rows.count // len(rows.shard_holders)
        whole = Parts(site, f"capped {name}", rows.shard_holders, of_shard, task_bytes)
        product = rows.exact_loadings(name, whole, width, 1 + fine, lambda s: units(s) * unit)
        sums = Sum(part, width, scales, unit, cap * math.sqrt(breadth), cap)
        return sums, Block(width, effective, drop)


def _directions(z: Array, most: Array, fine: bool) -> Narrow:
    """Scores as integers and a scale for each row. A row that is longer than its `most` is cut."""
    lengths = row_lengths(z)
    if fine:
        factors = (_FINE_LENGTH - math.sqrt(z.shape[1])) * reciprocal(lengths)
    else:
        factors = _BYTE * reciprocal(abs(z).max(axis=1, initial=0).astype(np.float64))
    values, rounded = integers(z, factors, _FINE_LENGTH, np.int16)
    scale = _HAIR * np.fmin(lengths, most) * reciprocal(rounded)
    return Narrow(values if fine else values.astype(np.int8), scale)


def _stacked(pieces: list[Narrow]) -> Arrays:
    return [np.concatenate(arrays) for arrays in zip(*pieces, strict=True)]


def _added(parts: list[Array], shape: tuple[int, ...]) -> Array:
    whole = np.zeros(shape, np.int64)
    for part in parts:
        whole += part
    return whole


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
    summed = total(site, name, shards, terms.part, limbs=1, values=math.prod(shape))
    return Sum(part, shape[1], lambda _: np.ones((shape[0], 1)), unit, bound)
