"""The first blocks of the basis: any parent, and the merge of the sites' truncated SVDs."""

from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

from farspan.algorithm.job import Source
from farspan.algorithm.layout import Layout
from farspan.algorithm.local_svd import local_svd
from farspan.algorithm.merge import merge
from farspan.algorithm.rows import Directions, Rows
from farspan.dataflow.blocks import Block
from farspan.dataflow.parts import Parts
from farspan.dataflow.site import Arrays
from farspan.kernels.products import Narrow, narrow


class Start(NamedTuple):
    """The first blocks of the basis. The scouts are its last columns."""

    basis: list[Directions]
    layout: Layout  # the job's, with more spares if the spectrum is flat
    room: float  # about the largest eigenvalue of a direction that every summary is blind to
    drop: Sequence[Block]  # once the basis has its scores


async def begin(rows: Rows, source: Source) -> Start:
    """A warm job starts from its parent, and its local SVDs look only outside that."""
    source.begin("local SVD")
    parent = _parent(rows, source) if rows.layout.inherited else None
    summary, spent = await local_svd(rows, [parent[0].scores] if parent else [])
    source.begin("merge")
    merged, layout, room = await merge(rows, summary, parent[1] if parent else None)
    return Start([parent[0], merged] if parent else [merged], layout, room, spent)


def _parent(rows: Rows, source: Source) -> tuple[Directions, Parts]:
    """Its components, rounded, and for each strip also its mean."""
    site, layout = rows.site, rows.layout
    dtype = layout.exact_type or ("int8" if layout.settings.loss >= 1e-3 else "int16")

    async def read(strip: int) -> Arrays:
        span = layout.span(strip)
        w, mean = await source.parent(span)
        values, scale = await site.compute(narrow, w, dtype)
        await means.put(strip, [mean.copy()])
        return values, scale * rows.columns.used[span]

    async def read_mean(strip: int) -> Arrays:
        return [(await source.parent(layout.span(strip)))[1].copy()]

    async def part(strip: int) -> partial[Narrow]:
        return partial(Narrow, *await strips(strip))

    strips = Parts(site, "parent", rows.split.holders, read)
    means = Parts(site, "parent's mean", rows.split.holders, read_mean)
    return rows.rounded_directions("parent", layout.k, dtype, part), means
