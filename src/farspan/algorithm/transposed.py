"""A site's entries by column, spread over its `Grid`, and the integer sums of X'Z from them."""

from collections.abc import Awaitable, Callable
from functools import partial
from itertools import count

import numpy as np

from farspan.algorithm.by_column import ByColumn
from farspan.algorithm.grid import Grid
from farspan.arrays import Array
from farspan.concurrency import both
from farspan.dataflow.parts import Parts, in_runs
from farspan.dataflow.site import Arrays, Site
from farspan.kernels import products
from farspan.kernels.device import OfStrip
from farspan.kernels.products import Narrow

Cell = tuple[list[int], list[Arrays]]
"""Some strips, and their tiles for each of a group's shards."""


class Transposed:
    """A node keeps its cells across attempts. After a loss it adds one, for the strips it gains."""

    def __init__(self, site: Site, by_column: ByColumn, grid: Grid, holders: list[str]) -> None:
        self._site = site
        self._by_column = by_column
        self._grid = grid
        self._holders = holders
        self._name = f"cells of {by_column.name}"
        self._shards = grid.shards.get(site.node, [])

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
                of_strip = await site.compute(products.prepare_loadings, pairs, site.device)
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
        self._by_column.keep_only(self._shards if needed else ())
        for number in count():
            if not needed:
                break
            known = site.cached(self._name, number)
            known = known or await site.keep(self._name, number, [np.array(sorted(needed))])
            if not needed.isdisjoint(strips := known[0].tolist()):
                needed.difference_update(strips)
                tiles = partial(self._by_column, strips, not number)
                cells.append((strips, await site.each(self._shards, tiles)))
        return cells
