"""Orthonormal directions over the strips, with the rows' scores on them. Nothing here crosses."""

from typing import NamedTuple

import numpy as np

from farspan.algorithm.privacy.strips import Strips
from farspan.algorithm.probes import random_bytes
from farspan.arrays import Array, reciprocal
from farspan.dataflow.blocks import Block, Deferred, inner, mapped, mixed_from_cache
from farspan.kernels.cholesky import orthonormal
from farspan.kernels.dense import column_squares, picked

# Of a new direction's square: the least that must lie outside the earlier ones, before and after it
# is rounded. Dividing by a small remainder after that would magnify the errors of earlier scores.
_NEW, _STILL_NEW = 1e-6, 0.25
_MOST_MAGNIFIED = 32  # those errors' squares, where directions are rounded as they come


def beside(*blocks: Block) -> Block:
    """Side by side."""
    return mapped(sum(block.width for block in blocks), lambda _, *own: np.hstack(own), *blocks)


def columns(block: Block, first: int, stop: int) -> Block:
    """Those of them that it has."""
    return mapped(min(stop, block.width) - first, lambda _, own: own[:, first:stop], block)


def added(a: Block, b: Block) -> Block:
    """In float32."""
    return mapped(a.width, lambda _, a, b: np.add(a, b, dtype=np.float32), a, b)


def single_items(strips: Strips, items: Array) -> Block:
    """A direction for each."""

    def part(strip: int) -> Array:
        own = strips.places(strip) + strips.rows.layout.span(strip).start
        return np.asarray(own[:, None] == items, np.float32)

    return strips.constant(part, len(items))


async def heaviest(strips: Strips, count: int) -> Block:
    """A direction for each of the items that have the largest masses."""
    order = await strips.site.compute(lambda: np.argsort(-strips.counts, kind="stable"))
    return single_items(strips, order[:count].copy())


def random_directions(strips: Strips, width: int, favour: float = 0) -> Block:
    """Their squares follow the items' counts so far."""
    seed = strips.seed(), width

    def part(strip: int) -> Array:
        noise = random_bytes((len(strips.places(strip)), width), *seed, strip) + np.float32(0.5)
        sizes = np.sqrt(1 + favour * strips.of(strips.counts, strip)).astype(np.float32)
        return np.asarray(noise * sizes[:, None])

    return strips.constant(part, width)


class Basis(NamedTuple):
    """The directions are [lines] @ mix, and the scores on them [scores] @ mix."""

    strips: Strips
    lines: tuple[Block, ...] = ()
    scores: tuple[Block, ...] = ()
    mix: Array = np.zeros((0, 0))

    @property
    def width(self) -> int:
        """The number of directions."""
        return int(self.mix.shape[1])

    @property
    def w(self) -> Block:
        """The directions."""
        return self._mixed(self.lines)

    @property
    def z(self) -> Block:
        """The rows' scores on them."""
        return self._mixed(self.scores)

    async def times(self, mix: Array) -> "Basis":
        """Those mixes of the directions."""
        return self._replace(mix=await self.strips.site.compute(np.matmul, self.mix, mix))

    def columns(self, first: int, stop: int | None = None) -> "Basis":
        """Some of the directions."""
        return self._replace(mix=self.mix[:, first:stop])

    async def inner(self, other: Block) -> Array:
        """w' other."""

        def term(_: int, other: Array, *parts: Array) -> Array:
            return np.vstack([inner(each, other.astype(np.float32, copy=False)) for each in parts])

        overlaps = await self.strips.sum(term, other, *self.lines)
        return np.asarray(await self.strips.site.compute(np.matmul, self.mix.T, overlaps))

    async def extended(self, new: Block, fine: bool) -> tuple["Basis", Array]:
        """With what the `new` directions add, which takes a read. Also which of them add anything.

        They are rounded first, to two bytes if `fine`. Only published items get loadings.
        """
        strips = self.strips

        def published(strip: int, own: Array) -> Array:
            wanted = strips.of(strips.published, strip)[:, None]
            return np.asarray(own if wanted.all() else own * wanted, np.float32)

        new = strips.kept_if_room(mapped(new.width, published, new))
        found = None if fine else await self._with_unmixed(new)
        found = found or await self._with_mixed(new, fine)
        new.drop()
        return found

    async def settled(self) -> "Basis":
        """The same directions in blocks of their own. What they were mixed from is freed."""
        strips = self.strips

        async def in_place(strip: int) -> Deferred:
            part = await w.part(strip)
            for block in self.lines:
                block.drop([strip])
            return part

        w, z = strips.kept(self.w), strips.kept_by_row(self.z)
        await strips.made(w._replace(part=in_place), scores=z)
        self.drop()
        return Basis(strips, (w,), (z,), np.eye(self.width))

    def drop(self) -> None:
        """Frees what is cached for them."""
        for block in (*self.lines, *self.scores):
            block.drop()

    async def _with_unmixed(self, new: Block) -> tuple["Basis", Array] | None:
        """None unless they are nearly orthogonal already. It takes a quarter of the products."""
        strips = self.strips
        squares = await strips.sum(lambda _, own: column_squares(own, np.ones(len(own))), new)
        places = np.flatnonzero(kept := squares > 0)
        factors = reciprocal(np.sqrt(squares))[places]
        if not len(places):
            return None
        level = mapped(len(places), lambda _, own: picked(own, places, factors), new)
        rounded, scores = strips.multiplied(level, False)
        mix, is_new = await self._with(rounded, 1 / _MOST_MAGNIFIED)
        if is_new.all() and np.square(mix[-len(places) :]).sum(axis=0).max() < _MOST_MAGNIFIED:
            return await strips.site.compute(self._beside, rounded, scores, mix), kept
        rounded.drop()
        return None

    async def _with_mixed(self, new: Block, fine: bool) -> tuple["Basis", Array]:
        """They are made orthonormal before they are rounded, and again after."""
        mix, kept = await self._with(new, _NEW)
        if not kept.any():
            return self, kept
        outside = mixed_from_cache(self.strips.site, [*self.lines, new], mix)
        rounded, scores = self.strips.multiplied(outside, fine)
        mix, kept[kept] = await self._with(rounded, _STILL_NEW)
        return await self.strips.site.compute(self._beside, rounded, scores, mix), kept

    def _beside(self, rounded: Block, scores: Block, mix: Array) -> "Basis":
        both = np.zeros((len(mix), self.width + mix.shape[1]))
        both[: len(self.mix), : self.width], both[:, self.width :] = self.mix, mix
        return Basis(self.strips, (*self.lines, rounded), (*self.scores, scores), both)

    async def _with(self, new: Block, least: float) -> tuple[Array, Array]:
        """The mix of [lines, new] that is orthonormal and outside the directions."""

        def term(_: int, new: Array, *parts: Array) -> Array:
            return np.vstack([inner(each, new, precise=least == _NEW) for each in (*parts, new)])

        def outside(overlaps: Array) -> tuple[Array, Array]:
            along, own = self.mix.T @ overlaps[: -new.width], overlaps[-new.width :]
            mix, kept = orthonormal(own - along.T @ along, least * own.diagonal())
            return np.vstack([-self.mix @ (along @ mix), mix]), kept

        overlaps = await self.strips.sum(term, new, *self.lines)
        return await self.strips.site.compute(outside, overlaps)

    def _mixed(self, blocks: tuple[Block, ...]) -> Block:
        """A mix that only picks and scales columns takes no product."""
        if len(blocks) > 1 or ((filled := self.mix != 0).sum(axis=0) != 1).any():
            return mixed_from_cache(self.strips.site, blocks, self.mix)
        places, columns = np.nonzero(filled.T)[::-1]
        factors = self.mix[places, columns].astype(np.float32)
        return mapped(self.width, lambda _, own: picked(own, places, factors), *blocks)
