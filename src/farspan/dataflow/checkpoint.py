"""Parts that stand for all that came before them, so that a loss need not replay that."""

from collections.abc import Sequence
from functools import partial

import numpy as np

from farspan.dataflow.blocks import Block, Deferred
from farspan.dataflow.parts import Parts, on_every_node
from farspan.dataflow.site import Arrays, Make, Site, nothing


class Checkpoint:
    """Each part is made from `inputs`, which a node drops once it has all of its own parts.

    If it is `copied`, a second node caches each part too. A part that no node has any more is made
    again from the checkpoint `before`, one checkpoint at a time, in the memory of the first run.
    """

    def __init__(
        self,
        site: Site,
        name: str,
        holders: list[str],
        make: Make,
        inputs: Sequence[Block],
        before: "Checkpoint | None",
        copied: bool,
    ) -> None:
        self._site = site
        self._name = name
        self._make = make
        self._inputs = inputs
        self._before = before
        self._copied = copied
        self._parts = Parts(site, name, holders, self._find_or_make)
        self._needed = self._parts.units
        self._unmade: set[int] = set()
        self._units_by_node = on_every_node(site, f"units of {name}", self._cached_units)
        site.define(f"cached {name}", self._cached)
        site.define(f"copying {name}", self._copy)

    def block(self, place: int, width: int) -> Block:
        """One of each part's arrays. Dropping it leaves the copies of other nodes' parts."""

        async def part(unit: int) -> Deferred:
            array = (await self._parts(unit))[place]
            return lambda: array

        return Block(width, part, partial(self._parts.drop, self._parts.units))

    def ahead_of(self, block: Block) -> Block:
        """A later block, whose parts wait for this one's, so as to take no memory in a replay."""

        async def part(unit: int) -> Deferred:
            await self._restore()
            return await block.part(unit)

        return block._replace(part=part)

    def drop(self) -> None:
        """Free the parts and the copies."""
        self._copied = False
        self._parts.drop()

    async def _find_or_make(self, unit: int) -> Arrays:
        site = self._site
        arrays: Arrays = []
        if node := (await self._whereabouts()).get(unit):
            arrays = await site.ask(node, f"cached {self._name}", unit)
        if not arrays:
            await site.shared.run(("inputs", self._name), self._restore_inputs)
            arrays = await self._make(unit)
        arrays = await site.keep(self._name, unit, arrays)
        if unit in self._unmade:
            self._unmade.remove(unit)
            for block in () if self._unmade else self._inputs:
                block.drop()
        if self._copied and (others := site.apart):
            site.spawn(self._send_copy(others[self._parts.units.index(unit) % len(others)], unit))
        return arrays

    async def _restore_inputs(self) -> None:
        found = await self._whereabouts()
        self._unmade = set(self._parts.missing()).intersection(self._needed) - set(found)
        if before := self._before:
            before._needed = sorted(self._unmade)
            await before._restore()

    async def _restore(self) -> None:
        async def restore() -> None:
            await self._site.each(self._needed, partial(self._parts.here, take=nothing))

        await self._site.shared.run(("restored", self._name), restore)

    async def _whereabouts(self) -> dict[int, str]:
        async def ask() -> dict[int, str]:
            replies = zip(self._site.nodes, await self._units_by_node(0), strict=True)
            return {unit: node for node, (units,) in replies for unit in units.tolist()}

        return await self._site.shared.run(("whereabouts", self._name), ask)

    async def _send_copy(self, node: str, unit: int) -> None:
        await self._site.ask(node, f"copying {self._name}", unit)

    async def _copy(self, unit: int) -> Arrays:
        arrays = await self._site.ask(self._parts.holders[unit], f"cached {self._name}", unit)
        if arrays and self._copied:
            await self._parts.put(unit, arrays)
        return []

    async def _cached(self, unit: int) -> Arrays:
        return await self._site.cached(self._name, unit) or []

    async def _cached_units(self, _: int) -> Arrays:
        units = range(len(self._parts.holders))
        return [np.flatnonzero([self._site.peek(self._name, unit) is not None for unit in units])]
