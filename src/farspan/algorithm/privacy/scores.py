"""A site's scores on some directions, mixed a few rows at a time so that they stay in cache."""

from collections.abc import Awaitable, Callable, Iterator, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np

from farspan.algorithm.privacy.sizes import Guard, RowSizes
from farspan.arrays import Array
from farspan.dataflow.blocks import Arithmetic, Block, Deferred, combine, parts_of
from farspan.dataflow.parts import total
from farspan.dataflow.site import Site

_CHUNK_ROWS = 2048
_SAMPLED_ROWS = 2**16  # of a site. A shard's rows are in the order of their keys' hashes.

Chunks = Iterator[tuple[slice, RowSizes, Array]]
"""Some rows of a shard, their sizes, and their scores, which may be overwritten."""


class Scores(NamedTuple):
    """[blocks] @ mix - centre. `squares` bounds each column's sum of squares at this site."""

    blocks: Sequence[Block]
    mix: Array
    centre: Array
    squares: Array
    arithmetic: Arithmetic = "plain"

    def over(self, units: Array) -> "Scores":
        """With each column divided by its unit."""
        squares = self.squares / np.square(units)
        return self._replace(mix=self.mix / units, centre=self.centre / units, squares=squares)

    async def chunks(
        self, guard: Guard, shard: int, stop: int | None = None
    ) -> Callable[[], Chunks]:
        """The work on one shard, up to a row."""
        own, parts = RowSizes(*await guard.sizes(shard)), await parts_of(self.blocks, shard)
        return partial(self._chunks, own, parts, stop)

    def sample(
        self, site: Site, name: str, guard: Guard, term: Callable[[RowSizes, Array], Array]
    ) -> Callable[[], Awaitable[Array]]:
        """The sum over shards of a term of their first rows."""

        def work(chunks: Callable[[], Chunks], own: RowSizes) -> Array:
            scores = np.vstack([np.zeros((0, len(self.centre)), "f4"), *(z for *_, z in chunks())])
            return term(own.of_rows(slice(len(scores))), scores)

        async def of_shard(shard: int) -> Deferred:
            stop = max(_SAMPLED_ROWS // len(guard.sizes.holders), 256)
            own = RowSizes(*await guard.sizes(shard))
            return partial(work, await self.chunks(guard, shard, stop), own)

        return total(site, name, guard.sizes.units, of_shard)

    def _chunks(self, own: RowSizes, parts: list[Deferred], stop: int | None) -> Chunks:
        whole, scales = [part()[:stop] for part in parts], np.diagonal(self.mix)
        plain = (
            self.mix.shape[0] == len(scales) and np.count_nonzero(self.mix - np.diag(scales)) == 0
        )
        for first in range(0, len(whole[0]), _CHUNK_ROWS):
            span = slice(first, min(first + _CHUNK_ROWS, len(whole[0])))
            if plain and len(whole) == 1:
                z = whole[0][span] * scales.astype(whole[0].dtype)
            else:
                z = combine(
                    [partial(np.asarray, a[span]) for a in whole], self.mix, self.arithmetic
                )
            z -= self.centre.astype(z.dtype)
            yield span, own.of_rows(span), z
