"""Cuts a site's shards into runs of rows, so that a task on their scores takes little memory.

A shard has up to 65,536 rows whatever k is. At k = 200, one task on all of its scores took 1.1 GB.
"""

from typing import NamedTuple

import numpy as np

from farspan.arrays import Sliceable
from farspan.dataflow.blocks import Block, Deferred
from farspan.dataflow.parts import Parts
from farspan.dataflow.site import Arrays, Stored


class Pieces(NamedTuple):
    """Each shard has so many, which are numbered through. A piece may be empty."""

    each: int

    def units(self, shards: list[int]) -> list[int]:
        """The pieces of some shards."""
        return [shard * self.each + place for shard in shards for place in range(self.each)]

    def holders(self, shard_holders: list[str]) -> list[str]:
        return [holder for holder in shard_holders for _ in range(self.each)]

    async def read(self, parts: Parts, piece: int) -> Arrays:
        """At its holder: a piece's lines of a shard's arrays. A disk reads only those."""

        def take(stored: Stored) -> Arrays:
            return [np.asarray(array[self._lines(array, piece)]) for array in stored]

        return await parts.here(piece // self.each, take)

    def stored(self, parts: Parts, width: int) -> Block:
        """The block whose parts are cached by shard."""

        async def part(piece: int) -> Deferred:
            (array,) = await self.read(parts, piece)
            return lambda: array

        return Block(width, part, parts.drop)

    def of(self, block: Block) -> Block:
        """From a narrow block over the shards."""

        async def part(piece: int) -> Deferred:
            make = await block.part(piece // self.each)
            return lambda: (own := make())[self._lines(own, piece)]

        return block._replace(part=part)

    def _lines(self, array: Sliceable, piece: int) -> slice:
        place = piece % self.each
        return slice(len(array) * place // self.each, len(array) * (place + 1) // self.each)
