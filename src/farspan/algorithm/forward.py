"""Computes the scores X S of a node's shards, a range of columns at a time, as strips of S arrive.

S therefore need not be in memory all at once, and multiplying overlaps the transfer. The result
does not depend on the ranges. If a crowded shard is on disk, each range reads only its own columns.
One read can serve several products, and loops over the entries too.
"""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from functools import partial
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np

from farspan.algorithm.columns import Columns
from farspan.algorithm.layout import Layout
from farspan.algorithm.matrix import Matrix
from farspan.arrays import Array
from farspan.concurrency import both, together
from farspan.dataflow.parts import Parts
from farspan.dataflow.site import Arrays, Site, bytes_of, whole
from farspan.kernels import products
from farspan.kernels.crowded import SHARING_ROWS
from farspan.kernels.dense import weighted_sum
from farspan.kernels.narrow import SLAB, Narrow, real_type
from farspan.kernels.records import Records, record_bytes, room_for
from farspan.kernels.walks import Walk, walks

_AWAITED_STRIPS = 64
_AWAITED_PER_TASK = 3
_RANGES_IN_MEMORY = 2.5  # one is multiplied while the next one fills
_RANGE_BYTES = 2**25  # of S; a smaller range hides little
_RANGE_ENTRIES = 24  # of a row, for reading its scores again to cost little beside them
_MOST_RANGES = 16  # unless the memory calls for more

Strip = Callable[[int], Awaitable[Callable[[], Narrow]]]
Add = Callable[[list[tuple[Arrays, Arrays]]], None]
"""Takes a range of columns into some shards' sums. Their tiles are whole, or have just those."""


class Reader(NamedTuple):
    """What one read makes of each shard."""

    item_bytes: int  # that it holds for each column of a range
    start: Callable[[int], Arrays]  # the sums of so many rows
    collect: Callable[[range], Awaitable[Add]]  # for a range of strips
    finish: Callable[[Arrays, Array | None], Array]  # from the sums, and any factors of the rows


class Loop(NamedTuple):
    """A `Reader` that goes through the entries."""

    start: Callable[[int], Arrays]
    add: Callable[[Arrays, Walk], None]
    finish: Callable[[Arrays, Array | None], Array]


@dataclass
class Forward:
    """X is `matrix` times `scale`, less the centre. `loads` are the `Grid`'s."""

    site: Site
    layout: Layout
    columns: Columns
    matrix: Matrix
    scale: float
    loads: Array
    summing: products.Summing
    _company: dict[Parts, Callable[[], Reader]] = field(default_factory=dict)  # of the next read

    @property
    def tiles(self) -> Parts:
        """The matrix without its factors."""
        return self.matrix.tiles

    def parts(
        self, name: str, holders: list[str], reader: Callable[[], Reader], waits: bool
    ) -> Parts:
        """By shard. A node makes all of its own when the first is needed.

        If it `waits`, that read also serves any later ones that are defined by then, up to the
        first that does not wait. So none of those may rest on these results.
        """
        site, company = self.site, self._company

        async def read() -> None:
            wanted = {results: reader}
            if results in company:  # a part that is lost later is made alone
                wanted = {own: each for own, each in company.items() if own.missing()}
                company.clear()
            await self.fill({own: each() for own, each in wanted.items()})

        async def make(shard: int) -> Arrays:
            while (found := await site.cached(name, shard)) is None:
                await site.shared.run(("read", id(company)), read, keep=False)
            return found

        results = Parts(site, name, holders, make, None)
        company[results] = reader
        self._company = company if waits else {}
        return results

    def looped(self, name: str, holders: list[str], loop: Loop) -> Parts:
        """By shard. It waits for a product, unless the tiles must be decoded whole."""

        async def collect(strips: range) -> Add:
            return partial(add, self._span(strips))

        def add(span: slice, pairs: list[tuple[Arrays, Arrays]]) -> None:
            for tiles, sums in pairs:
                is_cut = products.columns_of(tiles) == span.stop - span.start
                for walk in walks(tiles if is_cut else products.some_columns(span, tiles)):
                    loop.add(sums, walk._replace(first=span.start + walk.first))

        def whole_shard(factors: Array | None, tiles: Arrays) -> Arrays:
            sums = loop.start(products.rows_of(tiles))
            add(slice(0, self.layout.columns), [(tiles, sums)])
            return [loop.finish(sums, factors)]

        async def alone(shard: int) -> Arrays:
            work = partial(whole_shard, await self.matrix.r(shard))
            return await self.matrix.walk(self.tiles, shard, work)

        if not self.matrix.counts:
            return Parts(self.site, name, holders, alone)
        reader = Reader(0, loop.start, collect, loop.finish)
        return self.parts(name, holders, lambda: reader, waits=True)

    def scoring(self, width: int, dtype: Any, part: Strip) -> Reader:
        """The scores on the directions whose strips `part` gives."""
        site, layout, real = self.site, self.layout, real_type(np.empty(0, dtype))
        shifts = list[Array]()

        async def collect(strips: range) -> Add:
            first, stop, _ = self._span(strips).indices(layout.columns)
            w = room_for(stop - first, width, dtype)

            def place(strip: int, make: Callable[[], Narrow]) -> Array:
                own, span, c = make(), layout.span(strip), self.matrix.item_factors
                weighted = own if c is None else Narrow(own.values, own.scale * c[span])
                w.put(span.start - first, weighted, self.scale)
                return weighted_sum(*own, self.columns.centre(strip))

            async def one(strip: int) -> Array:
                return await site.compute(place, strip, await part(strip))

            # A strip's inputs take memory of their own if they come from the disk.
            awaited = _AWAITED_PER_TASK * site.tasks if site.spills else _AWAITED_STRIPS
            awaited = min(awaited, _AWAITED_STRIPS)
            # If many nodes all began at the same strip, a few holders would serve the whole site.
            turn = site.nodes.index(site.node) % len(strips) * (len(site.nodes) > awaited)
            found = await site.each([*strips[turn:], *strips[:turn]], one, awaited)
            shifts.extend(found[-turn:] + found[:-turn])
            return partial(multiply, first, w)

        def multiply(first: int, w: Records, shards: list[tuple[Arrays, Arrays]]) -> None:
            pairs = [(tiles, z) for tiles, (z,) in shards]
            wide = [pair for pair in pairs if products.columns_of(pair[0]) > len(w.scale)]
            cut = [pair for pair in pairs if products.columns_of(pair[0]) == len(w.scale)]
            products.add_scores(wide, first, w, site.device, self.summing)
            products.add_scores(cut, 0, w, site.device, self.summing)

        def start(rows: int) -> Arrays:
            return [np.zeros((rows, width), real)]

        def finish(sums: Arrays, r: Array | None) -> Array:
            (z,) = sums
            if r is not None:
                z *= r.astype(z.dtype)[:, None]
            z -= np.sum(shifts, axis=0).astype(z.dtype)
            return z

        return Reader(record_bytes(width, dtype), start, collect, finish)

    async def fill(self, readers: dict[Parts, Reader]) -> None:
        """Make this node's missing parts. If a disk damages one on the way, it stays missing."""
        site, layout = self.site, self.layout
        ranges = self._ranges(sum(reader.item_bytes for reader in readers.values()))
        row_bytes = sum(bytes_of(reader.start(1)) for reader in readers.values())
        missing = {results: set(results.missing()) for results in readers}
        shards = sorted(set[int]().union(*missing.values()))

        async def collect(strips: range) -> dict[Parts, Add]:
            adds = await together(reader.collect(strips) for reader in readers.values())
            return dict(zip(readers, adds, strict=True))

        async def count_rows(shard: int) -> int:
            return products.rows_of(await self.tiles.here(shard, lambda tiles: whole(tiles[:1])))

        async def sums_before(strip: int, results: Parts, shard: int) -> Arrays | None:
            """They leave the cache, since they are about to change. At first there are none."""
            if not strip or shard not in missing[results]:
                return [] if shard in missing[results] else None
            found = await site.cached(name := f"{results.name} before {strip}", shard)
            site.drop(name, [shard])
            return found and [np.require(array, requirements="W") for array in found]

        def advance(
            strips: range,
            reader: Reader,
            add: Add,
            shards: dict[int, tuple[Arrays, Array | None]],
            sums: dict[int, Arrays],
        ) -> None:
            sums |= {shard: own or reader.start(rows[shard]) for shard, own in sums.items()}
            add([(shards[shard][0], own) for shard, own in sums.items()])
            if strips.stop == layout.strips:
                for shard, own in sums.items():
                    sums[shard] = [reader.finish(own, shards[shard][1])]

        async def add(strips: range, adds: dict[Parts, Add]) -> None:
            async def one(group: list[int]) -> None:
                read = dict[int, tuple[Arrays, Array | None]]()
                for results, reader in readers.items():
                    sums = {}
                    for shard in group:
                        if (own := await sums_before(strips.start, results, shard)) is not None:
                            sums[shard] = own
                    for shard in [shard for shard in sums if shard not in read]:
                        read[shard] = await self._tiles(shard, strips), await self.matrix.r(shard)
                        self.matrix.count_read(len(strips) / layout.strips)
                    await site.compute(advance, strips, reader, adds[results], read, sums)
                    for shard, own in sums.items():
                        if strips.stop == layout.strips:
                            await results.put(shard, own)
                        else:
                            await site.keep(f"{results.name} before {strips.stop}", shard, own)

            read_bytes = sum(self._read_bytes(shard, strips) for shard in shards)
            groups = self._groups(shards, sum(rows.values()), read_bytes)
            held_bytes = read_bytes + row_bytes * sum(rows.values())
            await site.each(groups, one, site.fitting(held_bytes // max(len(groups), 1)))

        adds, counts = await both(collect(ranges[0]), site.each(shards, count_rows))
        rows = dict(zip(shards, counts, strict=True))
        for strips, later in pairwise(ranges):
            _, adds = await both(add(strips, adds), collect(later))
        await add(ranges[-1], adds)

    def _span(self, strips: range) -> slice:
        return slice(self.layout.span(strips[0]).start, self.layout.span(strips[-1]).stop)

    async def _tiles(self, shard: int, strips: range) -> Arrays:
        if len(strips) < self.layout.strips and self.site.disk_bytes(self.tiles.name, shard):
            return await self.tiles.here(shard, partial(products.some_columns, self._span(strips)))
        return await self.tiles.here(shard)

    def _read_bytes(self, shard: int, strips: range) -> int:
        """About what `_tiles` takes from the disk."""
        size_bytes = self.site.disk_bytes(self.tiles.name, shard)
        if size_bytes and products.is_crowded(self.site.peek(self.tiles.name, shard) or ()):
            return int(size_bytes * self.loads[strips].sum(dtype=float) / self.loads.sum())
        return size_bytes

    def _groups(self, shards: list[int], rows: int, read_bytes: int) -> list[list[int]]:
        """Short shards go together, as each call reads all of S. A thread gets two or more."""
        site = self.site
        fitting = read_bytes * site.tasks // site.work_bytes
        count = min(len(shards), max(site.tasks - 1, 1 + rows // SHARING_ROWS, 1 + fitting))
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
