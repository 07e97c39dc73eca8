"""A site's centred rows X, as the two products X S and X'Z. The centring never densifies."""

import copy
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import Any, NamedTuple

import numpy as np

from farspan.algorithm.by_column import ByColumn
from farspan.algorithm.columns import Columns
from farspan.algorithm.forward import Forward, Loop, Reader
from farspan.algorithm.grid import Grid, Shape, plan
from farspan.algorithm.job import Job
from farspan.algorithm.layout import Layout, shard_count
from farspan.algorithm.matrix import Matrix
from farspan.algorithm.rounding import Precision
from farspan.algorithm.transposed import Transposed
from farspan.arrays import Array
from farspan.concurrency import together
from farspan.dataflow.blocks import (
    Arithmetic,
    Block,
    Deferred,
    Mix,
    gram_columns,
    gram_rows,
    mixed,
    mixed_in_turn,
    parts_of,
    stored,
)
from farspan.dataflow.messages import Split
from farspan.dataflow.parts import Parts, total
from farspan.dataflow.pieces import Pieces
from farspan.dataflow.remade import Remade
from farspan.dataflow.site import Arrays, Site
from farspan.kernels import products
from farspan.kernels.dense import greater_of, rescale, weighted_sum
from farspan.kernels.products import Narrow
from farspan.kernels.records import Records, packed
from farspan.kernels.runs import suits
from farspan.sums.floats import Sums
from farspan.sums.strips import StripCode

_VALUES_PER_CALL = 2**21  # of a product; a call costs about as much as that many
_ROWS_ROUNDED_TOGETHER = 4096  # at least, where a shard has them
_MIXING_ARRAYS = 3  # as large as a shard's scores, that a task holds while it mixes and rounds them
_LARGEST_TERM = 4  # in entries; a coarser grid would magnify one row's effect on a product
_HEADROOM_BITS = 4  # in a sum; an uncentred column is up to sqrt(OFF_CENTRE + 1) times as long


class Directions(NamedTuple):
    """Vectors over the items, strip by strip, and the site's scores on them, shard by shard."""

    strips: Block
    scores: Block

    def drop(self) -> None:
        """Free what is cached for them."""
        self.strips.drop()
        self.scores.drop()


class Product(NamedTuple):
    """X'Z, and Z as it was rounded for that."""

    strips: Block
    scores: Block


class Rows:
    """X is `matrix` times `scale`, less the centre. `count` is the number of the site's rows."""

    def __init__(
        self,
        site: Site,
        job: Job,
        split: Split,
        columns: Columns,
        count: int,
        matrix: Matrix,
        scale: float,
        shares: Parts | None,
        grid: Grid,
        sums: Sums,
    ) -> None:
        self.site = site
        self.layout = layout = job.layout
        self.coordinator = job.coordinator
        self.decider = None if job.all_decide else job.coordinator  # of the rounds
        self.split = split
        self.own_strips = [strip for strip, node in enumerate(split.holders) if node == site.node]
        self.columns = columns
        self.count = count
        self.shard_holders = matrix.raw.holders
        self._shard_rows = count // len(self.shard_holders)  # on average
        # An open job's sums of floats are cut by shard, so other pieces would change their bits.
        self.pieces = Pieces(1 + self._shard_rows // layout.piece_rows * job.is_private)
        self.code = StripCode(columns.item_scale, layout.exact_type)
        self.float_type = np.float64 if layout.textbook else np.float32
        self.matrix = matrix
        self.tiles = matrix.tiles
        self.shards = matrix.raw.units  # this node's
        self.scale = scale
        self.sums = sums  # of a job without noise
        self._shares = shares
        self._forward = Forward(
            site, layout, columns, matrix, scale, grid.loads, _summing(job, columns)
        )
        self._transposed = Transposed(site, ByColumn(site, self.tiles), grid, split.holders)

    @classmethod
    async def of(
        cls,
        site: Site,
        job: Job,
        columns: Columns,
        count: int,
        matrix: Matrix,
        scale: float,
        shares: Parts | None,
        sums: Sums | None = None,
    ) -> "Rows":
        """The rows on the grid that suits them."""
        split, holders = job.split(site, job.layout.strips), matrix.raw.holders
        shape = await site.compute(Shape.of, columns, job.layout, count, len(holders))
        grid = await site.compute(plan, site.members, holders, split.holders, shape)
        sums = sums or Sums(site)
        return cls(site, job, split, columns, count, matrix, scale, shares, grid, sums)

    def sample(self, shards: int) -> "Rows":
        """So many shards. Rows go to shards by their keys' hashes, so they are a fair sample.

        They are evenly spaced, since a node holds adjacent ones. The others have no holder.
        """
        sample, holders = copy.copy(self), self.shard_holders
        sample.count = self.count * shards // len(holders)  # about
        taken = {number * len(holders) // shards for number in range(shards)}
        sample.shard_holders = [node * (shard in taken) for shard, node in enumerate(holders)]
        sample.shards = [shard for shard in self.shards if shard in taken]
        return sample

    async def shares(self, strip: int) -> Array:
        """The site's part of each item's entries, in an open job."""
        assert self._shares
        return (await self._shares(strip))[0]

    def directions(
        self,
        name: str,
        width: int,
        part: Callable[[int], Awaitable[Deferred]],
        precise: bool = False,
        reused: bool = True,
        alike: bool = False,
        exact: bool = False,
    ) -> Directions:
        """Directions whose strips any node can make, rounded to bytes unless `precise`.

        Holders with room cache their strips of those that are `reused`, to spare decoding them.
        `alike` says that every site has the same ones. The scores of `exact` ones are float64.
        """
        dtype = self.layout.exact_type or ("float32" if precise else "int8")
        dtype = "float64" if exact else dtype

        async def rounded(strip: int) -> Callable[[], Narrow]:
            make = await part(strip)

            def work() -> Narrow:
                return products.narrow(make(), dtype)

            return await self.site.alike((name, strip), work) if alike else work

        async def own_or_rounded(strip: int) -> Callable[[], Narrow]:
            if self.split.holders[strip] != self.site.node:
                return await rounded(strip)
            arrays = await own(strip)
            return lambda: Narrow(*arrays())

        if not reused or self.layout.exact_type:
            return self.rounded_directions(name, width, dtype, rounded)
        own = Remade(self.site, f"strips of {name}", self.layout.strips, rounded, costly=True)
        strips, scores = self.rounded_directions(name, width, dtype, own_or_rounded)
        return Directions(strips._replace(drop=own.drop), scores)

    def rounded_directions(
        self,
        name: str,
        width: int,
        dtype: Any,
        part: Callable[[int], Awaitable[Callable[[], Narrow]]],
        backward: bool = True,
        waits: bool = False,
    ) -> Directions:
        """Directions whose strips come rounded already. `backward` says that X'Z will follow.

        A product that `waits` shares its read with the next, as in `Forward.parts`.
        """

        async def strip_of(strip: int) -> Deferred:
            make = await part(strip)
            return lambda: products.widen(make())

        def reader() -> Reader:
            if backward:
                self._transposed.prefetch()
            return self._forward.scoring(width, dtype, part)

        scores = self._forward.parts(f"scores of {name}", self.shard_holders, reader, waits)
        return Directions(Block(width, strip_of), self._by_piece(scores, width))

    def looped(self, name: str, width: int, loop: Loop) -> Block:
        """Some numbers for each row, from its entries. It may share the next product's read."""
        return self._by_piece(self._forward.looped(name, self.shard_holders, loop), width)

    def _by_piece(self, parts: Parts, width: int) -> Block:
        return stored(parts, width) if self.pieces.each == 1 else self.pieces.stored(parts, width)

    def scores_of(self, name: str, w: Block, precise: bool = False) -> Block:
        """The scores of cached strips just as they are, in float64 if `precise`."""
        dtype = np.float64 if precise else self.float_type

        async def part(strip: int) -> Callable[[], Narrow]:
            make, used = await w.part(strip), self.columns.used[self.layout.span(strip)]
            return lambda: Narrow(np.ascontiguousarray(make(), dtype), used.astype(np.float32))

        return self.rounded_directions(name, w.width, dtype, part, backward=False).scores

    def score_bytes(self, *scores: Block) -> int:
        """About those of one shard."""
        return 4 * sum(block.width for block in scores) * self._shard_rows

    def _are_too_many(self, scores: Sequence[Block]) -> bool:
        """For one task to read them all from the disk."""
        return self.site.spills and self.score_bytes(*scores) > self.site.work_bytes

    def mixed(self, scores: Sequence[Block], mix: Array | Mix, how: Arithmetic = "plain") -> Block:
        """`blocks.mixed`, for blocks over the shards."""
        at_once, in_turn = mixed(scores, mix, how), mixed_in_turn(self.site, scores, mix, how)

        async def part(shard: int) -> Deferred:
            return await (in_turn if self._are_too_many(scores) else at_once).part(shard)

        return at_once._replace(part=part)

    def gram(
        self, name: str, old: Sequence[Block], new: Sequence[Block], precise: bool
    ) -> Callable[[], Awaitable[Array]]:
        """The site's `gram_rows` of some scores."""

        async def score_all() -> None:  # so that no block waits for another's strips
            first = self.shards[:1]  # a node scores all its shards at once
            await together(block.part(shard) for block in [*old, *new] for shard in first)

        async def term(shard: int) -> Deferred:
            await self.site.shared.run(("scored", name), score_all)
            if not self._are_too_many([*old, *new]):
                return partial(
                    gram_rows, await parts_of(old, shard), await parts_of(new, shard), precise
                )
            parts = await parts_of(new, shard)
            fresh = await self.site.compute(lambda: [part() for part in parts])
            found = [
                await self.site.compute(columns, fresh, await each.part(shard)) for each in old
            ]
            own = [partial(np.asarray, each) for each in fresh]
            return lambda: np.hstack([*found, gram_rows([], own, precise)])

        def columns(fresh: list[Array], make: Deferred) -> Array:
            return gram_columns(fresh, make(), precise)

        size = sum(a.width * b.width for a in new for b in [*old, *new])
        return total(
            self.site, name, self.shards, term, read_bytes=self.score_bytes(*old, *new), values=size
        )

    async def _sizes(self) -> Array:
        """Powers of two just above each item's typical term, and above its length: (2, D).

        A term is what gets rounded: an entry, or in crowded shards the sum of several.
        """
        columns = self.columns
        at_once = min(self._shard_rows + 1, _ROWS_ROUNDED_TOGETHER)
        share = np.sqrt((1 << at_once.bit_length() - 1) / columns.rows)

        def of_strip(strip: int) -> Array:
            entry, length = columns.entry_size(strip), columns.stored_length(strip)
            term = np.clip(length * share, entry, _LARGEST_TERM * entry)
            sizes = np.array([term, length], np.float32)
            powers: Array = np.ldexp(np.sign(sizes), np.frexp(sizes)[1])
            return powers

        def of_all() -> Array:
            return np.hstack([of_strip(strip) for strip in range(self.layout.strips)])

        key = "item sizes", self.tiles.name
        return await self.site.shared.run(key, lambda: self.site.compute(of_all))

    def loadings(
        self,
        name: str,
        z: Block,
        rows: int,
        precision: Precision,
        factors: Array | None = None,
    ) -> Product:
        """X'Z times each column's factor. Over `rows` rows, Z's columns have length 1 or less."""
        columns, factors = self.columns, np.ones(z.width) if factors is None else factors
        term_bits = precision.bits + rows.bit_length() // 2  # a score is about 1 / sqrt(rows)
        integer_bits = 8 * _integer_type(precision.dtype).itemsize
        fineness = np.ldexp(1.0, [-term_bits, _HEADROOM_BITS - integer_bits])

        async def score_sum(shard: int) -> Deferred:
            own, r = await operands(shard), await self.matrix.r(shard)
            return partial(weighted_sum, *own, *([] if r is None else [1 / r]))

        def steps(strip: int, sizes: Array, scale: float = 1.0) -> Array:
            term, length = sizes[:, self.layout.span(strip)]
            return greater_of(term, fineness[0], length, fineness[1], scale)

        async def steps_of_tiles() -> Callable[[int], Array]:
            own = partial(steps, sizes=await self._sizes(), scale=self.scale)
            if (c := self.matrix.item_factors) is None:
                return own
            return lambda strip: own(strip) / c[self.layout.span(strip)]

        async def part(strip: int) -> Deferred:
            sums, sizes = await score_sums(), await self._sizes()
            whole = await product.strips.part(strip)

            def real() -> Array:
                shift = columns.centre(strip), sums * factors
                return rescale(whole(), (steps(strip, sizes), factors), shift, self.float_type)

            return real

        z = self._by_row(np.multiply, z)
        product, operands = self._integer_loadings(name, z, precision.dtype, steps_of_tiles)
        score_sums = total(self.site, f"sums of {name}", self.shards, score_sum)
        return Product(Block(z.width, part), self._by_row(np.divide, product.scores))

    def _by_row(self, operation: np.ufunc, z: Block) -> Block:
        """Scores times their rows' factors, or over them."""

        async def part(shard: int) -> Deferred:
            make, r = await z.part(shard), await self.matrix.r(shard)
            if r is None:
                return make
            return lambda: operation(own := make(), r.astype(own.dtype)[:, None])

        return z._replace(part=part) if self.matrix.row_factors else z

    def exact_loadings(
        self, name: str, z: Parts, width: int, planes: int, units: Callable[[int], Array]
    ) -> Block:
        """X'Z without the centring, as by an exact `products.loadings`, in each item's `units`.

        A part of `z` is a `Narrow` of integers of one or two bytes, which are its `planes`.
        Those are multiplied side by side.
        """
        site, layout, c = self.site, self.layout, self.matrix.item_factors

        def in_planes(values: Array, scale: Array, r: Array | None) -> Arrays:
            scale = (scale if r is None else scale * r).astype(np.float32)
            scale[scale < np.finfo(np.float32).tiny] = 0  # it may have been rounded far up
            return packed(Narrow(_planes(values), scale))

        async def of_shard(shard: int) -> Arrays:
            values, scale = await z(shard)
            return await site.compute(in_planes, values, scale, await self.matrix.r(shard))

        def unpacked(part: Arrays) -> Records:
            return Records.over(part[0], part[1], planes * width, "int8")

        async def steps() -> Callable[[int], Array]:
            return lambda s: units(s) / self.scale / (1 if c is None else c[layout.span(s)])

        def joined(sums: Deferred) -> Array:
            whole = sums()
            return whole if planes == 1 else whole[:, :width] + (whole[:, width:] << 8)

        async def part(strip: int) -> Deferred:
            return partial(joined, await gather(strip))

        def drop() -> None:
            forget()
            operands.drop()

        task_bytes = 3 * planes * width * self._shard_rows
        operands = Parts(site, f"operands of {name}", self.shard_holders, of_shard, task_bytes)
        run = max(1, _VALUES_PER_CALL // (layout.strip_width * width))
        add = partial(_added, layout, planes * width, np.int64)
        gather, forget = self._transposed.sums(name, operands, unpacked, steps, run, add, True)
        return Block(width, part, drop)

    def _integer_loadings(
        self,
        name: str,
        z: Block,
        dtype: str,
        steps: Callable[[], Awaitable[Callable[[int], Array]]],
    ) -> tuple[Product, Callable[[int], Awaitable[Records]]]:
        """The tiles times Z, in each item's `steps`. Also each shard's Z, as that `dtype`."""
        site = self.site

        async def round_scores(shard: int) -> Arrays:
            make = await z.part(shard)
            return await site.compute(lambda: packed(products.narrow(make(), dtype)))

        def unpacked(part: Arrays) -> Records:
            return Records.over(part[0], part[1], z.width, dtype)

        async def records(shard: int) -> Records:
            return unpacked(await operands(shard))

        async def rounded(shard: int) -> Deferred:
            return partial(products.widen, await records(shard))

        def drop() -> None:
            forget()
            operands.drop()

        task_bytes = _MIXING_ARRAYS * self.score_bytes(z)
        operands = Parts(site, f"operands of {name}", self.shard_holders, round_scores, task_bytes)
        run = max(1, _VALUES_PER_CALL // (self.layout.strip_width * z.width))
        add = partial(_added, self.layout, z.width, _integer_type(dtype))
        part, forget = self._transposed.sums(name, operands, unpacked, steps, run, add)
        return Product(Block(z.width, part), Block(z.width, rounded, drop)), records


def _summing(job: Job, columns: Columns) -> products.Summing:
    """In a private job no row may change another's scores, so only public sizes have a say."""
    if not job.is_private:
        return products.Summing.FASTEST
    shards = shard_count(columns.rows, columns.entries, job.columns)
    crowded = suits(columns.rows // shards, job.columns, columns.entries // shards)
    return products.Summing.ROUNDED if crowded else products.Summing.IN_ORDER


def _added(
    layout: Layout, width: int, dtype: Any, strip: int, parts: list[Arrays], total: Array | None
) -> Array:
    total = np.zeros((layout.items(strip), width), dtype) if total is None else total
    for part in parts:
        products.add_loadings(total, part)
    return total


def _planes(values: Array) -> Array:
    """Signed low bytes, and after them any high ones, each of which counts for 256."""
    low = values.astype(np.int8, copy=False)
    return low if low is values else np.hstack([low, ((values - low) >> 8).astype(np.int8)])


def _integer_type(dtype: str) -> np.dtype[np.signedinteger]:
    return np.dtype(np.int64 if np.dtype(dtype).kind == "f" else np.int32)
