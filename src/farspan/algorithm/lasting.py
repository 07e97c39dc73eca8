"""A shard's raw tiles, and the copy of them that a node may keep from job to job.

That copy is only a cache. A patch gives the very tiles that laying out would, so no bit depends on
what a node has kept.
"""

from collections.abc import Awaitable, Callable
from typing import NamedTuple, Protocol

import numpy as np

from farspan.algorithm.job import Shard
from farspan.algorithm.layout import Layout
from farspan.arrays import Array
from farspan.dataflow.site import Arrays
from farspan.kernels import products
from farspan.kernels.lengths import peaks

_USUAL_RANGE = 2.0**20  # either way from 1, in which float32 has room for values and their factors


class Raw(NamedTuple):
    """A shard as it was loaded."""

    tiles: Arrays
    entries: int
    float_bytes: int = 0  # that each value took as it was read, unless it was an integer
    doubles: bool = False  # whether it may have values that float32 does not hold
    extreme: bool = False  # whether any row's largest value is far from 1

    @staticmethod
    def of(rows: Shard, layout: Layout) -> "Raw":
        """From its rows."""
        _, indptr, indices, values = rows
        tiles = products.lay_out(indptr, indices, values, layout.columns, layout.strip_width)
        float_bytes = values.strides[0] if values.dtype.kind == "f" else 0
        if values.dtype.kind != "f" or products.is_counts(tiles):
            return Raw(tiles, len(indices), float_bytes)
        extreme = _is_extreme(indptr, values)
        return Raw(tiles, len(indices), float_bytes, values.dtype == np.float64, extreme)


def _is_extreme(indptr: Array, values: Array) -> bool:
    """A row's first value nearly always shows that it is not minute."""
    if max(values.max(initial=0), -values.min(initial=0)) > _USUAL_RANGE:
        return True
    some = np.flatnonzero(np.diff(indptr))
    if (abs(values[indptr[some]]) * _USUAL_RANGE >= 1).all():
        return False
    return bool((peaks(indptr, values)[some] * _USUAL_RANGE < 1).any())


class Lasting(Protocol):
    """A node's copy of the job's dataset."""

    likely_shards: int  # the same at all nodes

    async def patched(self, name: str, shard: int, count: int) -> Raw | None:
        """A shard of the job's cut, if the copy can give it. Its tiles are cached under `name`."""

    async def read(
        self, name: str, shard: int, count: int, lay_out: Callable[[Shard], Awaitable[Raw]]
    ) -> Raw:
        """The same from the stored rows. Tiles that suit the copy go into it."""

    def keep_only(self, shards: list[int], count: int) -> None:
        """Note the number of shards, and give up all but these."""
