"""Scores which, over a row's factor, are those of the row as it was loaded.

A row that was scaled down has lost the whole mean, and should have lost only that part of it.
"""

from collections.abc import Awaitable, Callable
from functools import partial

import numpy as np

from farspan.algorithm.privacy.scores import Scores
from farspan.algorithm.privacy.sizes import Guard, RowSizes
from farspan.algorithm.publish import Places, everywhere
from farspan.algorithm.rows import Directions, Rows
from farspan.arrays import Array
from farspan.codec.exact import pack
from farspan.dataflow.blocks import Block, Deferred
from farspan.dataflow.messages import note
from farspan.dataflow.parts import total
from farspan.kernels.dense import weighted_sum


async def on_components(
    rows: Rows, guard: Guard, w: Block, places: Places, scores: Scores
) -> Scores:
    """`w` has the lines at those `places`."""

    async def make() -> bytes:
        return pack(await summed(), compress=False)

    summed = _along_mean(rows, "components", w, places)
    (along,) = (await note(rows.site, "along the mean", 0, make)).arrays(("f8", w.width))
    mix = np.vstack([scores.mix, along + scores.centre])
    return scores._replace(blocks=[*scores.blocks, _lacking(rows, guard)], mix=mix)


def on_directions(rows: Rows, guard: Guard, name: str, directions: Directions) -> Block:
    """Call it at all nodes."""

    def add(along: Array, scores: Deferred, share: Deferred) -> Array:
        return scores() + own * along.astype(own.dtype) if (own := share()).any() else scores()

    async def part(shard: int) -> Deferred:
        parts = await directions.scores.part(shard), await lacking.part(shard)
        return partial(add, await along(), *parts)

    along, lacking = _along_mean(rows, name, directions.strips, everywhere), _lacking(rows, guard)
    return Block(directions.scores.width, part)


def product(rows: Rows, strips: Block, lacking: Array) -> Block:
    """X'Z for the rows of which those are the scores. `lacking` is (1 - the rows' factors) @ Z."""

    def add(strip: int, make: Deferred) -> Array:
        lines, mean = make(), rows.columns.mean[rows.layout.span(strip)] * rows.columns.scale
        return np.asarray(lines + np.outer(mean, lacking), lines.dtype)

    async def part(strip: int) -> Deferred:
        return partial(add, strip, await strips.part(strip))

    return Block(strips.width, part) if lacking.any() else strips


def _along_mean(rows: Rows, name: str, w: Block, places: Places) -> Callable[[], Awaitable[Array]]:
    async def term(strip: int) -> Deferred:
        make, mean = await w.part(strip), rows.columns.mean[rows.layout.span(strip)]
        return lambda: weighted_sum(make(), mean[places(strip)] * rows.columns.scale)

    return total(rows.site, f"mean along {name}", rows.own_strips, term)


def _lacking(rows: Rows, guard: Guard) -> Block:
    async def part(shard: int) -> Deferred:
        factors = RowSizes(*await guard.sizes(shard)).factors
        return lambda: (1 - factors[:, None]).astype(rows.float_type)

    return Block(1, part)
