"""Gets a node its strips of other nodes' shards by column: from their holders, or by a patch."""

import hashlib
from collections.abc import Awaitable, Callable, Sequence
from functools import partial

import numpy as np

from farspan.algorithm.lasting import Change, Kept, Lasting, changes_of
from farspan.arrays import Array
from farspan.dataflow.parts import Parts, on_every_node
from farspan.dataflow.site import Arrays, Site, Stored, Take
from farspan.kernels import patch, products
from farspan.kernels.patch import Origin
from farspan.kernels.runs import Crowded

_EARLY_SHARE = 3  # of a node's tasks, which leaves a thread to the moments


class ByColumn:
    """`tiles` are those by row."""

    def __init__(self, site: Site, tiles: Parts, lasting: Lasting | None) -> None:
        self.name = f"transposed {tiles.name}"
        self.tiles = tiles
        self._site = site
        self._lasting = lasting
        self._fetch = _requests(site, self.name, tiles.holders, self._transposed)
        self._change = _requests(site, changes_of(tiles.name), tiles.holders, self._own_change)
        self._kept = f"kept strips of {self.name}"
        self._kept_by_node = partial(on_every_node(site, f"own {self._kept}", self._own_strips), 0)
        site.define(self._kept, self._all_strips)

    def start(self) -> None:
        """Patch an earlier job's tiles while the sites pool their moments. The grid seldom changes.

        Call it once all shards have been read.
        """
        site = self._site
        if shards := self._lasting.shards("column") if self._lasting else []:
            at_once = min(max(1, site.tasks // _EARLY_SHARE), self.at_once())
            site.shared.start(("early", self.name), lambda: site.each(shards, self._patch, at_once))

    def at_once(self) -> int:
        """How many shards a node may fetch at a time, as their holders may have to read them."""
        sizes = (self._site.disk_bytes(self.tiles.name, shard) for shard in self.tiles.units)
        return self._site.fitting(2 * max(sizes, default=0))

    async def kept_strips(self) -> dict[str, list[int]]:
        """Each node's from an earlier job. The leader asks once, so all nodes get one answer."""
        if not self._lasting:
            return {}
        site = self._site
        each = await site.ask(site.leader, self._kept, 0)
        return {node: strips.tolist() for node, strips in zip(site.nodes, each, strict=True)}

    async def _all_strips(self, _: int) -> Arrays:
        return [own for (own,) in await self._site.shared.run(self._kept, self._kept_by_node)]

    async def _own_strips(self, _: int) -> Arrays:
        lasting = self._lasting
        found = (lasting.known("column", s) for s in lasting.shards("column")) if lasting else ()
        return [np.array(next((old.strips for old in found if old), []), np.int64)]

    def keep_only(self, shards: Sequence[int]) -> None:
        """Give up an earlier job's tiles of all others."""
        for shard in set(self._lasting.shards("column")) - set(shards) if self._lasting else ():
            self._forget(shard)

    async def __call__(self, strips: Sequence[int], lasts: bool, shard: int, take: Take) -> Arrays:
        """Cached tiles of some ascending strips. One list of a node's may last."""
        if lasts := lasts and self._lasting is not None:
            await self._patch(shard)
        make = partial(self._with_strips if lasts else self._fetch, shard, strips)
        return await self._site.kept(self.name_of(strips), shard, make, take=take, bulk=True)

    def _patch(self, shard: int) -> Awaitable[None]:
        return self._site.shared.run((self.name, "patch", shard), partial(self._patch_once, shard))

    async def _patch_once(self, shard: int) -> None:
        """Bring the lasting tiles up to date in the strips that they have, or else give them up."""
        site, lasting = self._site, self._lasting
        if not lasting or not (known := lasting.known("column", shard)):
            return
        if site.peek(self.name_of(strips := known.strips), shard):
            return
        old = await lasting.get("column", shard)
        found = shard < len(self.tiles.holders) and await self._change(shard, strips)
        origin = await site.compute(Change(*found).origin, *old) if old and found else None
        if found and origin:
            change = Change(*found)
            tiles = await site.compute(patch.by_column, change.shape, [origin])
            await self._put(shard, change, strips, tiles)
            lasting.count("column", len(change.identities) - len(change.fresh), len(change.fresh))
        else:
            lasting.forget("column", shard)

    async def _with_strips(self, shard: int, strips: Sequence[int]) -> Arrays:
        """Only the strips that the patched tiles lack are fetched."""
        assert self._lasting
        entry = self._lasting.known("column", shard)  # which another job may have put there
        had = entry.strips if entry else []
        old = await self._site.cached(self.name_of(had), shard)
        more = sorted(set(strips).difference(had if old else ()))
        tiles = await self._fetch(shard, more) if more else []
        if not (found := await self._change(shard, [])):
            return tiles if more == strips else await self._fetch(shard, strips)
        change = Change(*found)
        if old and more != strips:
            rows = np.arange(len(change.identities))
            origins = [Origin.of(Crowded(*old), had, rows, strips)]
            origins += [Origin.of(Crowded(*tiles), more, rows, more)] if more else []
            tiles = await self._site.compute(patch.by_column, change.shape, origins)
        else:
            self._lasting.count("column", 0, len(change.identities))
        self._forget(shard)
        return await self._put(shard, change, strips, tiles)

    def _put(
        self, shard: int, change: Change, strips: Sequence[int], tiles: Arrays
    ) -> Awaitable[Arrays]:
        assert self._lasting
        shards, weighted = len(self.tiles.holders), bool(change.weighted[0])
        kept = Kept(shards, change.identities, weighted, strips=strips)
        return self._lasting.put("column", shard, kept, self.name_of(strips), tiles)

    def _forget(self, shard: int) -> None:
        if self._lasting and (old := self._lasting.known("column", shard)):
            self._site.drop(self.name_of(old.strips), [shard])
            self._lasting.forget("column", shard)

    def stored(self, strips: Sequence[int], shard: int) -> Stored:
        """Those tiles as they lie, or nothing if they are not here."""
        return self._site.peek(self.name_of(strips), shard) or ()

    def name_of(self, strips: Sequence[int]) -> str:
        return f"{self.name} {hashlib.sha256(np.array(strips, np.int64).data).hexdigest()}"

    async def _transposed(self, shard: int, strips: Array) -> Arrays:
        tiles = await self.tiles(shard)
        return await self._site.compute(products.transposed, tiles, strips.tolist())

    async def _own_change(self, shard: int, strips: Array) -> Arrays:
        change = await self._site.cached(changes_of(self.tiles.name), shard)
        return await self._site.compute(Change(*change).of_strips, strips) if change else []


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
