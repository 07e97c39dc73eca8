"""A site's entries by column, spread over its `Grid`, and the integer sums of X'Z from them.

If a node has the entries and the scores in memory, it sums each strip when that is asked for.
Otherwise it *sweeps*: it holds the sums of some adjacent strips, and streams those strips of all
shards past them. Integers add up in any order, so both give the same bits.
"""

import hashlib
from collections.abc import Awaitable, Callable
from functools import partial
from itertools import count, pairwise
from typing import NamedTuple

import numpy as np

from farspan.algorithm.by_column import ByColumn
from farspan.algorithm.grid import Grid
from farspan.arrays import Array
from farspan.concurrency import both
from farspan.dataflow.parts import Parts, in_runs
from farspan.dataflow.site import Arrays, Site, Take, bytes_of, nothing, whole
from farspan.kernels import compact, products
from farspan.kernels.device import OfStrip
from farspan.kernels.narrow import fixed_type
from farspan.kernels.products import Narrow

_FEWEST_SWEEPS = 4  # so that the links carry one's strips during the next
_BATCHES_IN_MEMORY = 2.5  # one is multiplied while the next one is read
_BATCH_BYTES_PER_TASK = 2**24  # a larger batch would only delay the first product

Steps = Callable[[], Awaitable[Callable[[int], Array]]]


class Cell(NamedTuple):
    """Some ascending strips, and their cached tiles for each of a group's shards."""

    strips: list[int]
    name: str
    tiles: Callable[[int, Take], Awaitable[Arrays]]


class Transposed:
    """A node keeps its cells across attempts. After a loss it adds one, for the strips it gains."""

    def __init__(self, site: Site, by_column: ByColumn, grid: Grid, holders: list[str]) -> None:
        self.site = site
        self.grid = grid
        self.shards = grid.shards.get(site.node, [])
        self._by_column = by_column
        self._holders = holders
        self._name = f"cells of {by_column.name}"

    def prefetch(self) -> None:
        """Start moving the entries."""
        self.site.shared.start(self._name, self._cells)

    def sums(
        self, name: str, z: Parts, unpacked: Callable[[Arrays], Narrow], steps: Steps, run: int
    ) -> tuple[Callable[[int], Awaitable[list[Arrays]]], Callable[[], None]]:
        """A function for a strip's holder that gives each group's `products.loadings`.

        Also one that frees what that keeps. `steps` gives each strip's rounding, and a call
        takes up to `run` strips.
        """
        own = _Sums(self, name, z, unpacked, steps)
        return in_runs(self.site, name, self._holders, self.grid.nodes, run, own.of), own.drop

    async def cells(self) -> list[Cell]:
        """This node's, once their tiles are here."""
        return await self.site.shared.run(self._name, self._cells)

    async def _cells(self) -> list[Cell]:
        site, cells = self.site, []
        needed = {strip for strip, nodes in enumerate(self.grid.nodes) if site.node in nodes}
        self._by_column.keep_only(self.shards if needed else ())
        for number in count():
            if not needed:
                break
            known = await site.cached(self._name, number)
            known = known or await site.keep(self._name, number, [np.array(sorted(needed))])
            if not needed.isdisjoint(strips := known[0].tolist()):
                needed.difference_update(strips)
                tiles = partial(self._by_column, strips, not number)
                await site.each(
                    self.shards, partial(tiles, take=nothing), self._by_column.at_once()
                )
                cells.append(Cell(strips, self._by_column.name_of(strips), tiles))
        return cells


class _Sums:
    """One product's sums over the shards of this node's group."""

    def __init__(
        self, x: Transposed, name: str, z: Parts, unpacked: Callable[[Arrays], Narrow], steps: Steps
    ) -> None:
        self._x = x
        self._site = x.site
        self._z = z
        self._unpacked = unpacked
        self._steps = steps
        self._copies = f"copies of {z.name}"
        self._prepared = f"prepared {name}"
        # The cache outlasts this attempt, and the next may give the group other shards.
        self._swept = f"swept {name} {hashlib.sha256(str(x.shards).encode()).hexdigest()}"
        self._answered: set[int] = set()

    async def of(self, strips: list[int]) -> list[Arrays]:
        site = self._site
        found, step = await site.shared.run(self._prepared, self._prepare), await self._steps()
        if not found:
            return [await self._from_sweep(strip) for strip in strips]
        self._answered.update(strips)
        if len(self._answered) == len(found):
            site.shared.forget(self._prepared)  # it would keep the tiles from leaving the memory
            self._answered.clear()
        return await site.compute(lambda: [found[s][0](found[s][1], step(s)) for s in strips])

    def drop(self) -> None:
        self._site.shared.forget(self._prepared)
        self._site.drop(self._copies, range(len(self._z.holders)))
        self._site.drop(self._swept, range(len(self._x.grid.nodes)))

    async def _scores(self, shard: int, take: Take = whole) -> Arrays:
        if self._z.holders[shard] == self._site.node:
            return await self._z.here(shard, take)
        return await self._site.kept(self._copies, shard, partial(self._z, shard), take=take)

    async def _multiplier(self, cell: Cell, take: Take, shards: list[int]) -> OfStrip:
        async def pair(shard: int) -> tuple[Arrays, Narrow]:
            return await cell.tiles(shard, take), self._unpacked(await self._scores(shard))

        pairs = await self._site.each(shards, pair)
        return await self._site.compute(products.prepare_loadings, pairs, self._site.device)

    def _disk_bytes(self, *names: str) -> int:
        return sum(self._site.disk_bytes(name, shard) for name in names for shard in self._x.shards)

    async def _prepare(self) -> dict[int, tuple[OfStrip, int]]:
        """How to sum each strip, and its place in its cell. Empty unless all is in memory."""
        gather = self._site.each(self._x.shards, partial(self._scores, take=nothing))
        cells, _ = await both(self._x.cells(), gather)
        found: dict[int, tuple[OfStrip, int]] = {}
        if not self._disk_bytes(self._z.name, self._copies, *(cell.name for cell in cells)):
            for cell in cells:
                of_strip = await self._multiplier(cell, whole, self._x.shards)
                found |= {strip: (of_strip, place) for place, strip in enumerate(cell.strips)}
        return found

    async def _from_sweep(self, strip: int) -> Arrays:
        """A strip's sums wait in the cache until they are asked for, which is usually once."""
        site = self._site
        cell, places = (await site.shared.run(self._swept, self._plan_sweeps))[strip]
        await site.shared.run((self._swept, cell.name, places), partial(self._sweep, cell, places))
        while (sums := await site.cached(self._swept, strip)) is None:
            place = cell.strips.index(strip)
            await self._sweep(cell, range(place, place + 1))
        site.drop(self._swept, [strip])
        return sums

    async def _zeros(self) -> Callable[[int], Array]:
        """A function that starts a strip's sums."""
        z, step = self._unpacked(await self._scores(self._x.shards[0])).values, await self._steps()
        width, dtype = z.shape[1], fixed_type(z)
        return lambda strip: np.zeros((len(step(strip)), width), dtype)

    async def _plan_sweeps(self) -> dict[int, tuple[Cell, range]]:
        """Each strip's sweep, as places in a cell."""
        site, zeros, sweeps = self._site, await self._zeros(), {}
        for cell in await self._x.cells():
            places = range(len(cell.strips))
            fitting = max(1, site.work_bytes // (2 * zeros(cell.strips[0]).nbytes + 1))
            length = min(fitting, max(site.tasks, -(-len(places) // _FEWEST_SWEEPS)))
            for place, strip in enumerate(cell.strips):
                sweeps[strip] = cell, places[place - place % length :][:length]
        return sweeps

    async def _sweep(self, cell: Cell, places: range) -> None:
        site, step, zeros = self._site, await self._steps(), await self._zeros()
        strips = cell.strips[places.start : places.stop]
        heaviest_first = sorted(strips, key=lambda strip: -self._x.grid.loads[strip])
        read = partial(self._multiplier, cell, partial(products.some_strips, places))

        async def add(of_strip: OfStrip) -> None:
            def multiply(strip: int) -> None:
                products.add_loadings(sums[strip], of_strip(strips.index(strip), step(strip)))

            await site.each(heaviest_first, lambda strip: site.compute(multiply, strip))

        async def finish(strip: int) -> None:
            own = sums.pop(strip)
            await site.keep(self._swept, strip, await site.compute(compact.of, own, own.shape[1]))

        async with site.shared.locks[self._swept]:
            sums = await site.compute(lambda: {strip: zeros(strip) for strip in strips})
            first, *later = self._batches(cell, strips)
            of_strip = await read(first)
            for shards in later:
                _, of_strip = await both(add(of_strip), read(shards))
            await add(of_strip)
            await site.each(strips, finish)

    def _batches(self, cell: Cell, strips: list[int]) -> list[list[int]]:
        """The shards that a sweep reads together."""
        site, shards, loads = self._site, self._x.shards, self._x.grid.loads
        tiles = [site.peek(cell.name, shard) or () for shard in shards]
        copied = any(map(products.is_crowded, tiles))  # even from memory, to join their slabs
        all_bytes = sum(map(bytes_of, tiles)) if copied else self._disk_bytes(cell.name)
        read_bytes = all_bytes * (loads[strips].sum() / loads[cell.strips].sum())
        read_bytes += self._disk_bytes(self._z.name, self._copies)
        most_bytes = min(site.work_bytes / _BATCHES_IN_MEMORY, site.tasks * _BATCH_BYTES_PER_TASK)
        batches = min(len(shards), 1 + int(read_bytes / most_bytes))
        bounds = (len(shards) * batch // batches for batch in range(batches + 1))
        return [shards[start:stop] for start, stop in pairwise(bounds)]
