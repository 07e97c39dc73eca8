"""Supplies a node with its columns of its group's shards, in the layout that X'Z needs.

A node that multiplies all columns of its own crowded shards uses their one copy. Any other shards
are fetched from the nodes that hold them, and cached.
"""

import hashlib
from collections.abc import Awaitable, Callable, Sequence
from functools import partial

import numpy as np

from farspan.arrays import Array
from farspan.dataflow.parts import Parts
from farspan.dataflow.site import Arrays, Site, Stored, Take, nothing
from farspan.kernels import products


class ByColumn:
    """`tiles` are those by row."""

    def __init__(self, site: Site, tiles: Parts) -> None:
        self.name = f"transposed {tiles.name}"
        self.tiles = tiles
        self._site = site
        self._fetch = _requests(site, self.name, tiles.holders, self._transposed)

    def at_once(self) -> int:
        """How many shards a node may fetch at a time, as their holders may have to read them."""
        sizes = (self._site.disk_bytes(self.tiles.name, shard) for shard in self.tiles.units)
        return self._site.fitting(2 * max(sizes, default=0))

    async def __call__(self, strips: Sequence[int], shard: int, take: Take) -> Arrays:
        """Cached tiles of some ascending strips."""
        if self.tiles.holders[shard] == self._site.node and not self.stored(strips, shard):
            await self.tiles.here(shard, nothing)
        if self._in_place(strips, shard):
            return await self.tiles.here(shard, take)
        make = partial(self._fetch, shard, strips)
        return await self._site.kept(self.name_of(strips), shard, make, take=take, bulk=True)

    def stored(self, strips: Sequence[int], shard: int) -> Stored:
        """Those tiles as they lie, or nothing if they are not here."""
        return self._in_place(strips, shard) or self._site.peek(self.name_of(strips), shard) or ()

    def _in_place(self, strips: Sequence[int], shard: int) -> Stored | None:
        held = self.tiles.holders[shard] == self._site.node
        if held and (own := self._site.peek(self.tiles.name, shard)) and products.serves_both(own):
            _, columns, strip_width = own[0][:3].tolist()
            return own if len(strips) * strip_width >= columns else None
        return None

    def name_of(self, strips: Sequence[int]) -> str:
        return f"{self.name} {hashlib.sha256(np.array(strips, np.int64).data).hexdigest()}"

    async def _transposed(self, shard: int, strips: Array) -> Arrays:
        tiles = await self.tiles(shard)
        return await self._site.compute(products.transposed, tiles, strips.tolist())


def _requests(
    site: Site, name: str, holders: list[str], answer: Callable[[int, Array], Awaitable[Arrays]]
) -> Callable[[int, Sequence[int]], Awaitable[Arrays]]:
    """A function that has a shard's holder answer for some strips.

    A unit names the shard, the node that asks, and one of that node's lists of strips.
    """
    lists, asked = f"strips for {name}", list[Sequence[int]]()

    def ask(shard: int, strips: Sequence[int]) -> Awaitable[Arrays]:
        if strips not in asked:
            asked.append(strips)
        asker = asked.index(strips) * len(site.nodes) + site.nodes.index(site.node)
        return site.ask(holders[shard], name, asker * len(holders) + shard)

    async def at_holder(unit: int) -> Arrays:
        asker, shard = divmod(unit, len(holders))
        number, node = divmod(asker, len(site.nodes))
        fetch = partial(site.ask, site.nodes[node], lists, number)
        return await answer(shard, (await site.shared.run((lists, asker), fetch))[0])

    async def strips_of(number: int) -> Arrays:
        return [np.array(asked[number], np.int64)]

    site.define(name, at_holder)
    site.define(lists, strips_of)
    return ask
