"""A site's rows in the main loop of a private job.

Long rows count for less throughout the job, so that all rounds see one matrix. Each product also
caps the few rows whose scores still stand out. That only bends a step, and not the Ritz values.
A site adds all of the noise itself, unless the sums are masked.
"""

from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from itertools import count
from typing import NamedTuple

import numpy as np

from farspan.algorithm.privacy import agreement, noise, shrink, sizes
from farspan.algorithm.privacy.guard import Guard
from farspan.algorithm.privacy.sizes import RowSizes, over_shards
from farspan.algorithm.rounding import Precision
from farspan.algorithm.rows import Origin, Product, Rows
from farspan.arrays import Array
from farspan.codec.exact import pack
from farspan.concurrency import together
from farspan.dataflow.blocks import Block, Deferred
from farspan.dataflow.messages import Channel, whole
from farspan.dataflow.parts import Parts, total
from farspan.dataflow.site import Arrays
from farspan.kernels.dense import column_squares
from farspan.kernels.products import Narrow, narrow, widen
from farspan.keystream import Key
from farspan.sums.api import Sum
from farspan.sums.masked import MaskedSum, Terms

_FULL_WEIGHT = 0.99  # the share of a site's rows that are not shortened
_UNCAPPED = 0.99
_GRAM_NOISE = 2.0  # times sqrt(m) products of two usual scores; one row's part then cannot show


class Cap(NamedTuple):
    """For one product X'Z."""

    most: float  # the longest line that a row may add
    unit: float  # of this site's noise
    fresh: Key


class PrivateRows(Rows):
    """The same rows, weighted, with noise on each product and on each Gram matrix that leaves.

    At an open site they are unchanged, and only take part in the masks.
    """

    def __init__(self, rows: Rows, guard: Guard) -> None:
        vars(self).update(vars(rows))
        self._guard = guard
        self._longest = (
            sizes.quantile(guard.survey.lengths, _FULL_WEIGHT) if guard.private else np.inf
        )
        self._masked = False
        self._agreements = count()
        self._folds: dict[Block, Callable[[], Awaitable[Array]]] = {}
        self._caps: list[tuple[Callable[[], Awaitable[Cap]], int]] = []
        self._terms: Callable[[], Awaitable[Terms]]

    def mask(self) -> Sum:
        """Add only a share of the noise from now on, to products that go into this sum."""

        def shrunk(lines: Array) -> Array:
            deviation = np.float32(noise.LEVEL * agreement.total_deviation(self))
            lines *= shrink.gains(lines / deviation)
            return lines

        self._masked = True
        return MaskedSum(self.site, self.split, lambda: self._terms, shrunk)

    def weights(self, own: RowSizes) -> Array:
        """The factor on each row of a shard."""
        return sizes.weights(own.lengths, self._longest)

    async def _weighted(self, shard: int, z: Array) -> Array:
        factors = self.weights(RowSizes(*await self._guard.sizes(shard))).astype(z.dtype)
        return await self.site.compute(np.multiply, z, factors[:, None], z)

    def loadings(
        self,
        name: str,
        z: Block,
        rows: int,
        precision: Precision,
        factors: Array | None = None,
        origin: Origin | None = None,
    ) -> Product:
        site, guard, masked = self.site, self._guard, self._masked
        if not (guard.private or masked):
            return super().loadings(name, z, rows, precision, factors)
        factors = np.ones(z.width) if factors is None else factors

        def round_and_measure(own: RowSizes, make: Deferred) -> Arrays:
            values, scale = narrow(make(), precision.dtype)
            exposure = sizes.row_lengths(values.astype(np.float32)) * scale * own.amplitudes
            exposure *= self.weights(own)
            counts, summed = sizes.histogram(exposure), exposure.sum()
            return values, scale, exposure, np.r_[counts, sizes.checksum(own, values), summed]

        async def make_operands(shard: int) -> Arrays:
            own, make = RowSizes(*await guard.sizes(shard)), await z.part(shard)
            return await site.compute(round_and_measure, own, make)

        async def measured(shard: int) -> Deferred:
            measures = (await operands(shard))[3]
            return lambda: measures

        async def uncapped(shard: int) -> Deferred:
            return partial(widen, Narrow(*(await operands(shard))[:2]))

        async def capped(shard: int) -> Deferred:
            (values, scale, exposure, _), most = await operands(shard), (await cap()).most
            own = self.weights(RowSizes(*await guard.sizes(shard))) * sizes.weights(exposure, most)
            return partial(widen, Narrow(values, (scale * own).astype(np.float32)))

        def add_noise(strip: int, make: Deferred, own: Cap, drawn_from: Array) -> Array:
            lines, units = make(), own.unit * factors
            if own.unit:
                lines, key = lines.astype(np.float32, copy=False), own.fresh.derive(factors)
                guard.noise.on_lines(lines, self.layout.span(strip), key, drawn_from, units)
            if own.unit and not masked:
                lines *= shrink.line_gains(lines, noise.LEVEL * units)[:, None]
            return lines

        async def noised(strip: int) -> Deferred:
            drawn_from = await site.shared.run(f"table of {name}", table)
            return partial(
                add_noise, strip, await exact.strips.part(strip), await cap(), drawn_from
            )

        def drop() -> None:
            operands.drop()
            exact.scores.drop()
            site.shared.forget(f"table of {name}")

        operands = Parts(site, f"exposures of {name}", self.shard_holders, make_operands)
        measure = total(site, f"cap of {name}", operands.units, measured)
        # With a steady unit, two products cannot be combined so as to cancel the lasting noise.
        steadying = float(np.sqrt(self.layout.width / z.width))
        if masked:
            cap = self._shared_cap(measure, steadying, factors)
        else:
            cap = self._own_cap(measure, steadying)
        self._caps.append((cap, rows))
        exact = super().loadings(name, Block(z.width, capped), rows, precision, factors)
        table = self._table(name, origin, z.width)
        return Product(Block(z.width, noised), Block(z.width, uncapped, drop))

    def reported_gram(
        self, name: str, old: Sequence[Block], new: Sequence[Block], precise: bool
    ) -> Callable[[], Awaitable[tuple[Array, float]]]:
        if not self._guard.private:
            return super().reported_gram(name, old, new, precise)

        def squares_of(own: RowSizes, *parts: Array) -> Array:
            return np.concatenate([column_squares(z, np.ones(len(z), z.dtype)) for z in parts])

        def add_noise(exact: Array, squares: Array) -> Array:
            units = np.sqrt(squares * _GRAM_NOISE * np.sqrt(self.layout.m) / max(self.count, 1))
            draws = self._guard.noise.fresh(name, exact).normal(*exact.shape)
            noised: Array = exact + draws * units[-len(exact) :, None] * units
            # A message is rounded by its diagonal, which must stay positive.
            np.fill_diagonal(own := noised[:, -len(exact) :], abs(own.diagonal()))
            return noised

        async def report() -> tuple[Array, float]:
            exact = await gram()
            noised = await self.site.compute(add_noise, exact, await squares())
            return noised, (noise.LEVEL * (await cap()).unit) ** 2 * rows / self.columns.rows

        blocks, (cap, rows) = (block.part for block in [*old, *new]), self._caps[-1]
        gram = self.gram(name, old, new, precise)
        squares = over_shards(self.site, f"squares of {name}", self._guard.sizes, *blocks)(
            squares_of
        )
        return report

    def _own_cap(
        self, measure: Callable[[], Awaitable[Array]], steadying: float
    ) -> Callable[[], Awaitable[Cap]]:
        number = len(self._caps)

        async def make(_: int) -> bytes:
            counts, checks = np.split(await measure(), [sizes.RUNGS])
            return pack(np.r_[sizes.quantile(counts, _UNCAPPED), checks])

        async def read() -> Cap:
            (facts,) = (await notes.read(0)).arrays(("f8", 3))
            fresh = self._guard.noise.fresh(number, facts, self.layout.strip_width)
            return Cap(facts[0], facts[0] * steadying, fresh)

        notes = Channel(self.site, "cap", number, whole(self.site, self.site.name))
        notes.keep_at_site(make)
        return partial(self.site.shared.run, f"cap {number}", read)

    def _shared_cap(
        self, measure: Callable[[], Awaitable[Array]], steadying: float, factors: Array
    ) -> Callable[[], Awaitable[Cap]]:
        agreed = agreement.agree(self, self._guard, next(self._agreements), measure, [_UNCAPPED])

        async def cap() -> Cap:
            (most,), _, _, fresh = await agreed()
            if not self._guard.private:
                return Cap(np.inf, 0.0, fresh)
            return Cap(most, most * steadying * agreement.noise_share(self), fresh)

        async def terms() -> Terms:
            (most,), _, masks, _ = await agreed()
            steps = partial(agreement.grid, self, 1 / (most * steadying))
            return Terms(masks, steps, most * steadying * np.where(factors > 0, factors, 1))

        self._terms = terms
        return cap

    def _table(
        self, name: str, origin: Origin | None, width: int
    ) -> Callable[[], Awaitable[Array]]:
        """The lasting noise's table. A product that stays at the site needs none to last."""
        if origin is None:
            key = self._guard.noise.fresh("table", name)
            return partial(self.site.compute, key.signs, noise.BUCKETS, width)
        for place, block in enumerate(origin.basis):
            if block not in self._folds:
                where = self.site, f"{name} {place}", self.layout, self.own_strips
                self._folds[block] = self._guard.noise.folded(*where, block)
        self._folds = {block: self._folds[block] for block in origin.basis}
        folds = list(self._folds.values())

        async def table() -> Array:
            folded = await together(fold() for fold in folds)
            return await self.site.compute(noise.table_of, folded, origin.mix)

        return table
