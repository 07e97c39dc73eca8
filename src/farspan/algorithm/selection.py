"""A job on some of its items. Products, strips and messages all shrink with their number."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass, replace
from functools import partial

import numpy as np

from farspan.algorithm.job import Job
from farspan.algorithm.layout import Layout
from farspan.algorithm.rows import Rows
from farspan.arrays import Array
from farspan.concurrency import together
from farspan.dataflow.blocks import Block, Deferred
from farspan.dataflow.parts import Parts
from farspan.dataflow.site import Arrays, Site
from farspan.kernels import products
from farspan.kernels.rows import Renumbering

_BUILD_BYTES_PER_ENTRY = 24


@dataclass(frozen=True)
class Selection:
    """`job` and `rows` have the chosen `items` alone, numbered from 0."""

    whole: Rows
    items: Array  # ascending
    job: Job
    rows: Rows

    async def gathered(self, read: Callable[[slice], Awaitable[Arrays]], span: slice) -> Arrays:
        """A span of the chosen items' lines, where `read` gives those of a whole strip."""
        return await _gathered(self.whole.site, self.whole.layout, self.items[span], read)

    def scattered(self, name: str, block: Block) -> Block:
        """A cached block, widened to all items with zeros for those that were left out."""
        name = f"scattered {name}"
        site, whole, width = self.whole.site, self.whole.layout, self.rows.layout.strip_width
        firsts = np.searchsorted(self.items, np.arange(whole.strips + 1) * whole.strip_width)

        async def at_holder(unit: int) -> Arrays:
            strip, own = divmod(unit, self.rows.layout.strips)
            make, wanted = await block.part(own), firsts[strip : strip + 2] - own * width
            return [await site.compute(lambda: make()[slice(*wanted.clip(0))].copy())]

        def place(strip: int, pieces: list[Arrays]) -> Array:
            a = np.zeros((whole.items(strip), block.width), self.rows.float_type)
            places = self.items[slice(*firsts[strip : strip + 2])] - whole.span(strip).start
            if pieces:
                a[places] = np.concatenate([piece for (piece,) in pieces])
            return a

        async def part(strip: int) -> Deferred:
            (first, stop), holders = firsts[strip : strip + 2].tolist(), self.rows.split.holders
            covering = range(first // width, (stop - 1) // width + 1) if stop > first else []
            ask = [site.ask(holders[own], name, strip * len(holders) + own) for own in covering]
            return partial(place, strip, await together(ask))

        site.define(name, at_holder)
        return Block(block.width, part)


async def select(whole: Rows, job: Job, items: Array) -> Selection:
    """Call it once in a job. The whole rows' tiles are dropped as the new ones are made."""
    site, job = whole.site, replace(job, columns=len(items))
    layout, own = job.layout, await site.compute(whole.columns.of, items, job.layout)
    renumbering = await site.compute(Renumbering, items, whole.layout.columns)

    def lay_out(tiles: Arrays) -> Arrays:
        indptr, indices, values = renumbering.rows(*products.entries(tiles))
        values = np.asarray(values, whole.float_type) if values.strides[0] else values
        return products.lay_out(indptr, indices, values, layout.columns, layout.strip_width)

    async def make_tiles(shard: int) -> Arrays:
        made = await site.compute(lay_out, await whole.tiles(shard))
        whole.tiles.drop([shard])
        return made

    async def read_shares(span: slice) -> Arrays:
        return [await whole.shares(span.start // whole.layout.strip_width)]

    async def make_shares(strip: int) -> Arrays:
        return await _gathered(site, whole.layout, items[layout.span(strip)], read_shares)

    entries = own.entries * whole.count // own.rows // len(whole.shard_holders)
    task_bytes = _BUILD_BYTES_PER_ENTRY * entries
    tiles = Parts(site, "chosen tiles", whole.shard_holders, make_tiles, task_bytes)
    shares = Parts(site, "chosen shares", job.split(site, layout.strips).holders, make_shares)
    scale = whole.scale * own.scale / whole.columns.scale
    rows = await Rows.of(site, job, own, whole.count, tiles, scale, shares)
    return Selection(whole, items, job, rows)


async def _gathered(
    site: Site, whole: Layout, items: Array, read: Callable[[slice], Awaitable[Arrays]]
) -> Arrays:
    strips = items // whole.strip_width

    async def of_strip(strip: int) -> Arrays:
        arrays, places = await read(whole.span(strip)), items[strips == strip] % whole.strip_width
        return [array[places] for array in arrays]

    pieces = await site.each(np.unique(strips).tolist(), of_strip, 2)
    return [np.concatenate(each) for each in zip(*pieces, strict=True)]
