"""What a night inherits from its parent. It only steers the job, whose check measures afresh.

A private version's spares have a line for each published item. That has the spare directions, and
then the roots of four figures: the item's count, the odds that it has left all rows, its mass over
the row bound, and the count that it has held. All but the odds are for each row.

A version without a `count_noise` lacks the first figure, and its last is a mass too. Up to release
0.10.0, other columns stood in place of the odds.
"""

from typing import NamedTuple

import numpy as np

from farspan.algorithm.job import Job, Source
from farspan.algorithm.parent import Packed, read_parent
from farspan.algorithm.privacy.counts import Earlier
from farspan.algorithm.privacy.items import Known
from farspan.algorithm.privacy.strips import Strips
from farspan.arrays import Array
from farspan.dataflow.blocks import Block, Deferred, mapped
from farspan.dataflow.parts import Parts
from farspan.dataflow.site import Arrays, Site
from farspan.parameters import rows_of
from farspan.specs import Solution
from farspan.weighting import counts_of

_FIGURES = 4


class Inherited(NamedTuple):
    """Values are sums of squares, in the products' units and for tonight's number of rows."""

    w: Block  # the components, and then the spares
    values: Array
    miss: float  # that the parent was seen to have
    unseen: float


def spares(strips: Strips, w: Block, row_bound: float) -> Block:
    """What a version with those directions keeps."""
    counts, n = strips.items.counts, strips.n
    each = counts.rows, counts.odds, strips.items.mass, counts.held

    def part(strip: int, w: Array) -> Array:
        figures = np.column_stack([strips.of(own, strip) for own in each]) / [
            n,
            1,
            n * row_bound,
            n,
        ]
        roots = np.copysign(np.sqrt(abs(figures)), figures)  # which fit float16
        lines = np.hstack([w[:, strips.k :], roots], dtype=np.float32)
        return np.asarray(lines * strips.of(strips.published, strip)[:, None])

    return mapped(w.width - strips.k + _FIGURES, part, w)


def directions(strips: Strips, width: int) -> Block:
    """The first of the parent's components and spares, without the items that have left."""

    def lines(strip: int, old: Packed) -> Array:
        return old.directions(width, strips.places(strip), strips.of(strips.published, strip))

    async def part(strip: int) -> Deferred:
        old = await read_parent(strips.site, strips.job.layout, strips.source, strip)
        return lambda: lines(strip, old)

    return Block(width, part)


async def inherited(strips: Strips) -> Inherited | None:
    """None if there is nothing to start from. An open parent's spares get its last variance."""
    parent = await strips.source.parent_solution() if strips.job.layout.inherited else None
    if not (parent and any(parent.explained_variance)):
        return None
    variances = np.r_[parent.explained_variance, parent.spare_variances or []][: strips.m]
    if not parent.privacy:
        variances = np.pad(variances, (0, strips.m - len(variances)), "edge")
    unit = (strips.n - 1) * np.square(strips.scale * strips.survey.shrunk)
    values = (np.nan_to_num(variances, posinf=0) * unit).clip(strips.least_value)
    unseen = parent.quality.unseen_cost or 0  # earlier releases stated it on top of the cost
    miss = max(parent.quality.privacy_cost - unseen * _has_counts(parent), 0)
    return Inherited(directions(strips, len(values)), values, miss, unseen)


async def known(site: Site, job: Job, source: Source, rows: int, idf: Array | None) -> Known:
    """The parent's items, for so many rows. The `idf` is the parent's, if it has one."""
    if not job.layout.inherited:
        zeros = np.zeros(job.columns)
        none = zeros > 0
        return Known(zeros, zeros, zeros, zeros, Earlier(zeros, zeros, 0, zeros, none), none)

    async def of_strip(strip: int) -> Arrays:
        old = await read_parent(site, job.layout, source, strip)
        return [old.mean.astype(np.float64), *await site.compute(_figures, old, parent)]

    def joined(parts: list[Arrays]) -> Known:
        mean, count, odds, mass, held, stated = map(np.concatenate, zip(*parts, strict=True))
        privacy, is_counted = parent.privacy, stated & _has_counts(parent)
        noise = np.broadcast_to(rows * ((privacy and privacy.mass_noise) or 0.0), len(mass))
        if idf is not None:
            if not _has_counts(parent):
                count = held = np.nan_to_num(counts_of(idf, parent.rows)).clip(0) / parent.rows
                count, held = (np.pad(a, (0, len(mass) - len(a))) * stated for a in (count, held))
            is_counted = np.broadcast_to(True, len(mass))  # the masses depend on the weights
        # New rows may lack the old items, so an item has held no more rows than it did.
        held, doubt = held * min(rows, parent.rows), rows * ((privacy and privacy.count_noise) or 0)
        counts = Earlier(count * rows, held, doubt, odds, stated)
        return Known(mean, mass * rows, noise, held, counts, is_counted)

    parent, strips = await source.parent_solution(), job.layout.strips
    each = Parts(site, "parent's items", job.split(site, strips).holders, of_strip)
    return await site.compute(joined, await site.each(range(strips), each))


def _has_counts(parent: Solution) -> bool:
    return bool(parent.privacy and parent.privacy.count_noise is not None)


def _figures(old: Packed, parent: Solution) -> list[Array]:
    """A strip's four figures, and which of its items have lines.

    An item without a line has only its mean to go by.
    """
    guessed, width = abs(old.mean).astype(np.float64), _FIGURES - (not _has_counts(parent))
    none = np.zeros(len(guessed))
    if not parent.privacy or old.spares.shape[1] < width:
        return [none, none, guessed, guessed, (old.reliability > 0) & (guessed > 0)]
    roots = rows_of(old.spares[:, -width:], old.spared).astype(np.float64)
    *count, odds, mass, held = (roots * abs(roots)).T
    mass, bound = np.where(old.spared, mass * parent.privacy.row_bound, guessed), 1.0
    if not count:
        count, bound = [none], parent.privacy.row_bound
    has_odds = old.spares.shape[1] == len(parent.spare_variances or []) + width
    return [*count, odds * has_odds, mass, held * bound, old.spared & (has_odds | (held > 0))]
