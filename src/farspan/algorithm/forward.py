"""The scores X S of a node's shards, a range of columns at a time, as the strips of S arrive.

So S is never whole in memory, and multiplying overlaps the links. No bit depends on the ranges.
"""

from collections.abc import Awaitable, Callable
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np

from farspan.algorithm.columns import Columns
from farspan.algorithm.layout import Layout
from farspan.arrays import Array
from farspan.concurrency import both
from farspan.dataflow.parts import Parts
from farspan.dataflow.site import Arrays, Site
from farspan.kernels import products
from farspan.kernels.crowded import SHARING_ROWS
from farspan.kernels.dense import weighted_sum
from farspan.kernels.narrow import SLAB, Narrow, real_type
from farspan.kernels.records import Records, record_bytes, room_for

_AWAITED_STRIPS = 64
_RANGES_IN_MEMORY = 2.5  # one is multiplied while the next one fills
_RANGE_BYTES = 2**25  # of S; a smaller range hides little
_RANGE_ENTRIES = 24  # of a row, for reading its scores again to cost little beside them
_MOST_RANGES = 16  # unless the memory calls for more

Strip = Callable[[int], Awaitable[Callable[[], Narrow]]]


class Forward(NamedTuple):
    """X is `tiles` times `scale`, less the centre."""

    site: Site
    layout: Layout
    columns: Columns
    tiles: Parts
    scale: float

    async def scores(self, shards: list[int], width: int, dtype: Any, part: Strip) -> list[Array]:
        """Those of some of this node's shards."""
        site, layout, real = self.site, self.layout, real_type(np.empty(0, dtype))
        ranges, shifts = self._ranges(record_bytes(width, dtype)), list[Array]()
        found: dict[int, Array] = {}

        async def collect(strips: range) -> Records:
            first, stop = layout.span(strips[0]).start, layout.span(strips[-1]).stop
            w = room_for(stop - first, width, dtype)

            def place(strip: int, make: Callable[[], Narrow]) -> Array:
                w.put(layout.span(strip).start - first, own := make(), self.scale)
                return weighted_sum(*own, self.columns.centre(strip))

            async def one(strip: int) -> Array:
                return await site.compute(place, strip, await part(strip))

            shifts.extend(await site.each(strips, one, _AWAITED_STRIPS))
            return w

        def multiply(pairs: list[tuple[Arrays, Array]], strips: range, w: Records) -> None:
            with site.changing([z for _, z in pairs]):
                if not strips.start:
                    for _, z in pairs:
                        z.fill(0)
                products.add_scores(pairs, layout.span(strips.start).start, w, site.device)
                if strips.stop == layout.strips:
                    for _, z in pairs:
                        z -= np.sum(shifts, axis=0).astype(z.dtype)

        async def count_rows(shard: int) -> int:
            return products.rows_of(await self.tiles(shard))

        async def add(strips: range, w: Records) -> None:
            async def pair(shard: int) -> tuple[Arrays, Array]:
                tiles = await self.tiles(shard)
                if not strips.start:
                    found[shard] = await site.allocate((products.rows_of(tiles), width), real)
                return tiles, found[shard]

            async def one(group: list[int]) -> None:
                await site.compute(multiply, [await pair(shard) for shard in group], strips, w)

            await site.each(groups, one)

        w, rows = await both(collect(ranges[0]), site.each(shards, count_rows))
        groups = self._groups(shards, sum(rows))
        for strips, later in pairwise(ranges):
            _, w = await both(add(strips, w), collect(later))
        await add(ranges[-1], w)
        return [found[shard] for shard in shards]

    def _groups(self, shards: list[int], rows: int) -> list[list[int]]:
        """Short shards go together, as each call reads all of S. A thread gets two or more."""
        count = min(len(shards), max(self.site.tasks - 1, 1 + rows // SHARING_ROWS))
        return [shards[first::count] for first in range(count)]

    def _ranges(self, item_bytes: int) -> list[range]:
        """Of strips, in whole slabs."""
        layout, size_bytes = self.layout, self.layout.columns * item_bytes
        row_entries = self.columns.entries // self.columns.rows
        worthwhile = min(size_bytes // _RANGE_BYTES, row_entries // _RANGE_ENTRIES, _MOST_RANGES)
        count = max(1 + int(_RANGES_IN_MEMORY * size_bytes / self.site.work_bytes), worthwhile)
        least, strips = max(1, SLAB // layout.strip_width), range(layout.strips)
        step = least * -(-layout.strips // (count * least))
        return [strips[first : first + step] for first in strips[::step]]
