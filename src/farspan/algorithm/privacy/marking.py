"""What a trend's marks are made of: the items that several of its longer rows have.

Nights average the marks' noise away, and a reader can then solve them for a few dozen items. So an
item is left out unless its line is more than any one row can add. No marks then change with an
entry that is a row's own.
"""

from collections.abc import Awaitable, Callable
from functools import partial

import numpy as np

from farspan.algorithm.privacy import sizes
from farspan.algorithm.privacy.sizes import RowSizes
from farspan.algorithm.publish import Places
from farspan.algorithm.rounding import Precision
from farspan.algorithm.rows import Rows
from farspan.arrays import Array, reciprocal
from farspan.dataflow.blocks import Block, Deferred, inner
from farspan.dataflow.parts import total

_SHORT = 32  # entries of about half its largest: with fewer, a row could be solved for from marks
_SHARED = 1.2  # times the most that one row adds to an item's line


def weights(own: RowSizes, scores: Array) -> Array:
    """Of the rows as the products see them, from their scores as they were loaded."""
    many = (own.entries >= _SHORT) & (2 * own.lengths >= _SHORT**0.5 * own.peaks)
    return np.asarray(scores * (many / own.factors)[:, None])


def measures(own: RowSizes, weights: Array) -> Array:
    """For each trend, a histogram of what the rows may add to a line, and their sum of squares."""
    counts = [sizes.histogram(each) for each in abs(weights).T * own.peaks]
    return np.column_stack([counts, np.square(weights).sum(axis=0)])


def shared(
    rows: Rows,
    weights: Block,
    measured: Callable[[], Awaitable[Array]],
    precision: Precision,
    onto: tuple[Block, Places, Block],
) -> Callable[[], Awaitable[Array]]:
    """Each trend's shared items, along some components with their places and then some probes.

    `measured` is the sum of the rows' `measures`. Call it at all nodes.
    """
    w, places, probes = onto

    async def shrunk(shard: int) -> Deferred:
        make, scales = await weights.part(shard), reciprocal(np.sqrt((await measured())[:, -1]))
        return lambda: (make() * scales).astype(rows.float_type)

    def along(strip: int, measures: Array, make: Deferred, *others: Deferred) -> Array:
        lines = make() * np.sqrt(measures[:, -1])
        lines *= abs(lines) > [_SHARED * sizes.quantile(each[:-1], 1) for each in measures]
        own, signs = (np.asarray(other(), np.float64) for other in others)
        return np.hstack([inner(lines[places(strip)], own), inner(lines, signs)])

    async def term(strip: int) -> Deferred:
        parts = await product.strips.part(strip), await w.part(strip), await probes.part(strip)
        return partial(along, strip, await measured(), *parts)

    product = rows.loadings("marks", Block(weights.width, shrunk), max(rows.count, 1), precision)
    return total(rows.site, "shared items of spikes", rows.own_strips, term)
