"""A job on some of its items. Products, strips and messages all shrink with their number."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass, replace
from functools import partial

import numpy as np

from farspan.algorithm.job import Job
from farspan.algorithm.layout import BUILD_BYTES_PER_ENTRY, Layout
from farspan.algorithm.rows import Rows
from farspan.arrays import Array
from farspan.concurrency import together
from farspan.dataflow.blocks import Block, Deferred
from farspan.dataflow.parts import Parts
from farspan.dataflow.site import Arrays, Site
from farspan.kernels import products
from farspan.kernels.rows import Renumbering

Pick = Callable[[int, Array], Awaitable[Arrays]]
"""Gives the lines at some places of a whole strip."""


@dataclass(frozen=True)
class Selection:
    """`job` and `rows` have the chosen `items` alone, numbered from 0."""

    whole: Rows
    items: Array  # ascending
    job: Job
    rows: Rows

    def places(self, strip: int) -> Array:
        """The chosen items of a whole strip, counted from its first."""
        span = self.whole.layout.span(strip)
        first, stop = np.searchsorted(self.items, [span.start, span.stop])
        return np.asarray(self.items[first:stop] - span.start)

    async def gathered(self, read: Pick, span: slice) -> Arrays:
        """A span of the chosen items' lines."""
        return await _gathered(self.whole.site, self.whole.layout, self.items[span], read)

    def regrouped(self, name: str, block: Block) -> Block:
        """A cached block by whole strips, each of which has the lines of its `places`."""
        name = f"regrouped {name}"
        site, whole, width = self.whole.site, self.whole.layout, self.rows.layout.strip_width
        firsts = np.searchsorted(self.items, np.arange(whole.strips + 1) * whole.strip_width)

        async def at_holder(unit: int) -> Arrays:
            strip, own = divmod(unit, self.rows.layout.strips)
            make, wanted = await block.part(own), firsts[strip : strip + 2] - own * width
            return [await site.compute(lambda: make()[slice(*wanted.clip(0))].copy())]

        def join(pieces: list[Arrays]) -> Array:
            none = np.zeros((0, block.width), self.rows.float_type)
            return np.concatenate([none, *(piece for (piece,) in pieces)], dtype=none.dtype)

        async def part(strip: int) -> Deferred:
            (first, stop), holders = firsts[strip : strip + 2].tolist(), self.rows.split.holders
            covering = range(first // width, (stop - 1) // width + 1) if stop > first else []
            ask = [site.ask(holders[own], name, strip * len(holders) + own) for own in covering]
            return partial(join, await together(ask))

        site.define(name, at_holder)
        return Block(block.width, part)

    def scattered(self, name: str, block: Block) -> Block:
        """The same, widened to all items with zeros for those that were left out."""
        lines = self.regrouped(name, block)

        def place(strip: int, make: Deferred) -> Array:
            a = np.zeros((self.whole.layout.items(strip), block.width), self.rows.float_type)
            a[self.places(strip)] = make()
            return a

        async def part(strip: int) -> Deferred:
            return partial(place, strip, await lines.part(strip))

        return Block(block.width, part)


async def select(whole: Rows, job: Job, items: Array) -> Selection:
    """Call it once in a job. The whole rows' tiles are released as the new ones are made."""
    site, job = whole.site, replace(job, columns=len(items))
    layout, own = job.layout, await site.compute(whole.columns.of, items, job.layout)
    renumbering = await site.compute(Renumbering, items, whole.layout.columns)

    def lay_out(tiles: Arrays) -> Arrays:
        indptr, indices, values = renumbering.rows(*products.entries(tiles))
        values = np.asarray(values, whole.float_type) if values.strides[0] else values
        return products.lay_out(indptr, indices, values, layout.columns, layout.strip_width)

    async def make_tiles(shard: int) -> Arrays:
        made = await site.compute(lay_out, await whole.tiles(shard))
        whole.release(shard)
        return made

    async def read_shares(strip: int, places: Array) -> Arrays:
        return [(await whole.shares(strip))[places]]

    async def make_shares(strip: int) -> Arrays:
        return await _gathered(site, whole.layout, items[layout.span(strip)], read_shares)

    entries = own.entries * whole.count // own.rows // len(whole.shard_holders)
    task_bytes = BUILD_BYTES_PER_ENTRY * entries
    tiles = Parts(site, "chosen tiles", whole.shard_holders, make_tiles, task_bytes)
    shares = Parts(site, "chosen shares", job.split(site, layout.strips).holders, make_shares)
    scale = whole.scale * own.scale / whole.columns.scale
    rows = await Rows.of(site, job, own, whole.count, tiles, scale, shares)
    return Selection(whole, items, job, rows)


async def _gathered(site: Site, whole: Layout, items: Array, read: Pick) -> Arrays:
    strips = items // whole.strip_width

    def of_strip(strip: int) -> Awaitable[Arrays]:
        return read(strip, items[strips == strip] % whole.strip_width)

    pieces = await site.each(np.unique(strips).tolist(), of_strip, 2)
    return [np.concatenate(each) for each in zip(*pieces, strict=True)]
