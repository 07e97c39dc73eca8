"""Plans which node multiplies which rows and columns in X'Z. The plan cannot change the result.

X S needs no traffic if a node holds whole rows, and X'Z needs none if it holds whole columns. So
each shard stays on one node by row, and its copy by column is spread over a grid: the nodes form
groups, and each member takes some strips of all of its group's shards. Larger groups send fewer
partial sums but more scores, and their entries must move once. A group of one node needs no second
copy of crowded shards.

All nodes must arrive at the same plan, so it uses only integers and basic arithmetic.
"""

from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from farspan.algorithm.columns import Columns
from farspan.algorithm.layout import Layout
from farspan.arrays import Array
from farspan.kernels.runs import suits

_COLD_PASSES, _WARM_PASSES = 5, 2
_SLACK = 1.05  # over its share of the entries, up to which a node keeps the strips that it holds
_TILE_BYTES = {True: 1.3, False: 5.0}  # of an entry, if crowded or not
_COPY_BYTES = 2 * _TILE_BYTES[True]  # read and written, for a second copy of a crowded entry
_SUM_BYTES = 1.3  # of a partial sum's value
# Work, as the bytes that a node could send in its time.
_WORK_PER_SUM, _WORK_PER_PRODUCT = 0.15, {True: 0.001, False: 0.005}
_LEAST_GAIN_BYTES = 2**24  # that is worth a grid's calls


class Shape(NamedTuple):
    """About what a site's backward products will have to do."""

    rows: int
    loads: Array  # each strip's entries, as integers
    counts: Array  # how many items have about 1, 2, 4, ... entries
    crowded: bool
    directions: int  # summed over the passes

    @staticmethod
    def of(columns: Columns, layout: Layout, rows: int, shards: int) -> "Shape":
        """That of a site with so many rows, if they are like all sites'."""
        fewer = (columns.rows // max(rows, 1)).bit_length()
        bits = np.maximum(columns.count_bits - np.int8(fewer), 0)[columns.used]
        firsts = np.arange(0, layout.columns, layout.strip_width)
        pooled = np.add.reduceat(np.left_shift(3, columns.count_bits, dtype=np.int64), firsts) >> 2
        loads = (pooled * (rows / columns.rows)).astype(np.int64)
        crowded = suits(rows // shards, layout.columns, int(loads.sum()) // shards)
        passes = _WARM_PASSES if layout.inherited else _COLD_PASSES
        return Shape(rows, loads, np.bincount(bits), crowded, passes * layout.width)


class Grid(NamedTuple):
    """A group without shards takes no part."""

    shards: dict[str, list[int]]  # that each node multiplies
    nodes: list[tuple[str, ...]]  # that multiply each strip, one of each group
    loads: Array  # about each strip's work, in any unit


def plan(
    members: Sequence[str],
    shard_holders: Sequence[str],
    strip_holders: Sequence[str],
    shape: Shape,
) -> Grid:
    """Groups follow from all `members`, up or not, so that a loss moves little."""
    count = min(range(len(members), 0, -1), key=lambda groups: _cost(groups, len(members), shape))
    groups = [members[first::count] for first in range(count)]
    places = {node: place for group in groups for place, node in enumerate(group)}
    weights, shards, columns = Counter(shard_holders), dict[str, list[int]](), []
    loads = shape.loads + shape.loads.sum() // (8 * len(shape.loads)) + 1  # an empty one costs too
    for group in groups:
        if own := [shard for shard, node in enumerate(shard_holders) if node in group]:
            shards |= dict.fromkeys(group, own)
            wanted = [group[places[holder] % len(group)] for holder in strip_holders]
            columns.append(_balanced(wanted, loads, {n: weights[n] for n in group}))
    return Grid(shards, list(zip(*columns, strict=True)), loads)


def _cost(groups: int, nodes: int, shape: Shape) -> float:
    """About the bytes that the busiest node moves in the whole job, with its work counted in."""

    def in_group_of(wide: int) -> float:
        share, counts = wide / nodes, enumerate(shape.counts.tolist())
        touched = sum(count * min(1.0, 2**bits * share) for bits, count in counts)
        sums = touched / wide * (_SUM_BYTES * (1 - share) + _WORK_PER_SUM)
        scores = shape.rows * share * (1 - 1 / wide)
        entries = max(int(shape.loads.sum()) / nodes, int(shape.loads.max()) * share)
        moved = entries * _TILE_BYTES[shape.crowded] * (1 - 1 / wide) + _LEAST_GAIN_BYTES
        moved += entries * _COPY_BYTES * shape.crowded
        work = entries * _WORK_PER_PRODUCT[shape.crowded]
        return moved * (wide > 1) + shape.directions * (sums + scores + work)

    return max(in_group_of(nodes // groups), in_group_of(-(-nodes // groups)))


def _balanced(wanted: list[str], loads: Array, weights: dict[str, int]) -> list[str]:
    """Each strip's node: the one it wants, unless that has its share. Heavy strips choose first."""
    if len(weights) == 1:
        return wanted
    sizes = loads.tolist()
    total, taken = sum(sizes) / sum(weights.values()), dict.fromkeys(weights, 0)
    able, chosen = [node for node in weights if weights[node]], list(wanted)
    for strip in np.argsort(-loads, kind="stable").tolist():
        node, size = wanted[strip], sizes[strip]
        if taken[node] + size > _SLACK * total * weights[node]:
            node = min(able, key=lambda node: (taken[node] + size) / weights[node])
        chosen[strip] = node
        taken[node] += size
    return chosen
