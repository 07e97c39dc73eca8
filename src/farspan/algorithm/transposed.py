"""A site's entries by column, spread over its `Grid`, and the integer sums of X'Z from them."""

from collections.abc import Awaitable, Callable
from functools import partial
from itertools import count

import numpy as np

from farspan.algorithm.grid import Grid
from farspan.algorithm.lasting import Change, Kept, Lasting, changes_of
from farspan.arrays import Array
from farspan.concurrency import both
from farspan.dataflow.parts import Parts, in_runs
from farspan.dataflow.site import Arrays, Site
from farspan.kernels import patch, products
from farspan.kernels.device import OfStrip
from farspan.kernels.patch import Origin
from farspan.kernels.products import Narrow
from farspan.kernels.runs import Crowded

Cell = tuple[list[int], list[Arrays]]
"""Some strips, and their tiles for each of a group's shards."""


class Transposed:
    """A node keeps its cells across attempts. After a loss it adds one, for the strips it gains."""

    def __init__(
        self, site: Site, tiles: Parts, grid: Grid, holders: list[str], lasting: Lasting | None
    ) -> None:
        self._site = site
        self._tiles = tiles
        self._grid = grid
        self._holders = holders
        self._name = f"transposed {tiles.name}"
        self._lists = f"strips of {self._name}"
        self._changes = changes_of(tiles.name)
        self._lasting = lasting
        self._asked: list[list[int]] = []
        self._shards = grid.shards.get(site.node, [])
        site.define(self._name, self._at_holder)
        site.define(self._changes, self._change)
        site.define(self._lists, self._strips_of)

    def prefetch(self) -> None:
        """Start moving the entries."""
        self._site.shared.start(self._name, self._cells)

    def sums(
        self,
        name: str,
        z: Parts,
        unpacked: Callable[[Arrays], Narrow],
        steps: Callable[[], Awaitable[Callable[[int], Array]]],
        run: int,
    ) -> tuple[Callable[[int], Awaitable[list[Arrays]]], Callable[[], None]]:
        """A function for a strip's holder that gives each group's `products.loadings`.

        Also one that frees what that keeps. `steps` gives each strip's rounding, and a call
        takes up to `run` strips.
        """
        site, copies = self._site, f"copies of {z.name}"

        async def scores(shard: int) -> Narrow:
            if z.holders[shard] == site.node:
                return unpacked(await z(shard))
            return unpacked(await site.kept(copies, shard, partial(z, shard)))

        async def prepare() -> dict[int, tuple[OfStrip, int]]:
            cells, every = await both(
                site.shared.run(self._name, self._cells), site.each(self._shards, scores)
            )
            found: dict[int, tuple[OfStrip, int]] = {}
            for strips, tiles in cells:
                pairs = list(zip(tiles, every, strict=True))
                of_strip = await site.compute(products.prepare_loadings, pairs)
                found |= {strip: (of_strip, place) for place, strip in enumerate(strips)}
            return found

        async def on_this_node(strips: list[int]) -> list[Arrays]:
            found, step = await site.shared.run(("prepared", name), prepare), await steps()
            return await site.compute(lambda: [found[s][0](found[s][1], step(s)) for s in strips])

        def drop() -> None:
            site.shared.forget(("prepared", name))
            site.drop(copies, range(len(z.holders)))

        return in_runs(site, name, self._holders, self._grid.nodes, run, on_this_node), drop

    async def _cells(self) -> list[Cell]:
        site, cells = self._site, []
        needed = {strip for strip, nodes in enumerate(self._grid.nodes) if site.node in nodes}
        if self._lasting:
            self._lasting.keep_only("column", self._shards if needed else ())
        for number in count():
            if not needed:
                break
            known = site.cached(f"cells of {self._name}", number)
            known = known or await site.keep(
                f"cells of {self._name}", number, [np.array(sorted(needed))]
            )
            if not needed.isdisjoint(strips := known[0].tolist()):
                needed.difference_update(strips)
                tiles = await site.each(self._shards, partial(self._tile, number, strips))
                cells.append((strips, tiles))
        return cells

    async def _tile(self, cell: int, strips: list[int], shard: int) -> Arrays:
        def make() -> Awaitable[Arrays]:
            if self._lasting and not cell:
                return self._lasting_tile(self._lasting, name, shard, strips)
            return self._ask(self._name, shard, strips)

        return await self._site.kept(name := f"{self._name} {cell}", shard, make)

    async def _lasting_tile(
        self, lasting: Lasting, name: str, shard: int, strips: list[int]
    ) -> Arrays:
        """Patch an earlier job's, and fetch only the strips that it lacks."""
        old = lasting.get("column", shard)
        had = sorted(set(strips).intersection(old[0].strips)) if old else []
        if not (found := await self._ask(self._changes, shard, had)):
            lasting.forget("column", shard)
            return await self._ask(self._name, shard, strips)
        change, compute = Change(*found), self._site.compute
        origin = await compute(change.origin, *old, had) if old else None
        if origin is None:
            tiles = await self._ask(self._name, shard, strips)
        elif had != strips:
            more = sorted(set(strips).difference(had))
            gained = Crowded(*await self._ask(self._name, shard, more))
            origins = [origin, Origin.of(gained, more, np.arange(len(change.identities)))]
            tiles = await compute(patch.by_column, change.shape, origins)
        else:
            tiles = await compute(patch.by_column, change.shape, [origin])
        shards, weighted = len(self._tiles.holders), bool(change.weighted[0])
        kept = Kept(shards, change.identities, weighted, strips=strips)
        reused = len(change.identities) - len(change.fresh) if origin else 0
        return await lasting.put("column", shard, kept, name, tiles, reused)

    def _ask(self, name: str, shard: int, strips: list[int]) -> Awaitable[Arrays]:
        """The unit names a shard, the node that asks, and one of that node's lists of strips."""
        site, holders = self._site, self._tiles.holders
        if strips not in self._asked:
            self._asked.append(strips)
        asker = self._asked.index(strips) * len(site.nodes) + site.nodes.index(site.node)
        return site.ask(holders[shard], name, asker * len(holders) + shard)

    async def _asked_for(self, unit: int) -> tuple[int, Array, Arrays]:
        """At the holder: the shard, the strips, and the tiles by row."""
        site = self._site
        asker, shard = divmod(unit, len(self._tiles.holders))
        number, node = divmod(asker, len(site.nodes))
        ask = partial(site.ask, site.nodes[node], self._lists, number)
        (strips,), tiles = await both(
            site.shared.run((self._lists, asker), ask), self._tiles(shard)
        )
        return shard, strips, tiles

    async def _at_holder(self, unit: int) -> Arrays:
        _, strips, tiles = await self._asked_for(unit)
        return await self._site.compute(products.transposed, tiles, strips.tolist())

    async def _change(self, unit: int) -> Arrays:
        shard, strips, _ = await self._asked_for(unit)
        change = self._site.cached(self._changes, shard)
        return await self._site.compute(Change(*change).of_strips, strips) if change else []

    async def _strips_of(self, number: int) -> Arrays:
        return [np.array(self._asked[number], np.int64)]
