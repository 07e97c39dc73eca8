"""A private job's total variance.

The rows' squares less those of a noised mean would be a small difference of large, noisy terms. So
each site measures its rows about its own exact mean, and only the sites' distances rest on the
moments.
"""

import math
from functools import partial
from typing import NamedTuple

import numpy as np

from farspan.algorithm.columns import Columns
from farspan.algorithm.privacy import sizes
from farspan.algorithm.privacy.sizes import Guard, RowSizes
from farspan.algorithm.rounding import EXACT
from farspan.algorithm.rows import Rows
from farspan.arrays import Array
from farspan.codec.exact import pack
from farspan.dataflow.blocks import Block, Deferred
from farspan.dataflow.messages import note
from farspan.dataflow.parts import total

_SURE = 4.5  # deviations
_MOST_RESTORED = 64  # of a row that was scaled down; few are further, and so hardly move the mean
_SMALL = 2.0**-14  # keeps the sums in range, however far the noise has lowered a column's length


class Spread(NamedTuple):
    """Scaled sums of squares over a site's rows, or over all sites'."""

    within: float  # about the site's own mean
    apart: float  # of that mean, about the moments' noised one


class OwnSums(NamedTuple):
    """Of a site's mean, over its rows. They never leave it as they are."""

    stored: float  # its squares, as its entries are stored
    apart: float
    removed: float  # the most that scaling rows down has taken from any item's sum

    def spread(self, squares: float) -> Spread:
        """Given the squares of its stored entries."""
        return Spread(squares - self.stored, self.apart)


async def own_sums(rows: Rows, guard: Guard) -> OwnSums:
    """It takes a product with all items, for the rows as loaded and as bounded."""
    site, columns, count = rows.site, rows.columns, max(rows.count, 1)
    if not rows.layout.settings.centre:
        return OwnSums(0, 0, 0)

    async def weights(shard: int) -> Deferred:
        factors = RowSizes(*await guard.sizes(shard)).factors
        both = np.c_[1 / factors.clip(1 / _MOST_RESTORED), np.ones(len(factors))]
        return lambda: (both * unit).astype(rows.float_type)

    async def restored_term(shard: int) -> Deferred:
        make, own = await weights(shard), RowSizes(*await guard.sizes(shard))
        further = (1 / own.factors - _MOST_RESTORED).clip(0) @ own.peaks
        return lambda: np.append(make().sum(axis=0, dtype=np.float64) / unit, further)

    def squares(strip: int, make: Deferred, restored: Array) -> Array:
        span, (loaded, bounded) = rows.layout.span(strip), make().T.astype(np.float64) / unit
        mean = columns.mean[span] * columns.scale
        loaded += mean * (restored[0] - restored[1])
        removed = sizes.histogram(abs(loaded - bounded).max(keepdims=True))
        loaded += columns.centre(strip) * rows.count
        bounded -= (columns.noised_mean[span] * columns.scale - mean) * rows.count
        return np.append(np.square([loaded, bounded]).sum(axis=1) / count, removed)

    async def term(strip: int) -> Deferred:
        return partial(squares, strip, await product.strips.part(strip), await restored())

    async def make() -> bytes:
        sums, further = await summed(), (await restored())[2]
        return pack(np.append(sums[:2], sizes.quantile(sums[2:], 1) + further), compress=False)

    unit = _SMALL / 2 ** (count.bit_length() // 2)
    product = rows.loadings("own sums", Block(2, weights), count, EXACT)
    restored = total(site, "restored rows", guard.sizes.units, restored_term)
    summed = total(site, "squares of own sums", rows.own_strips, term)
    (sums,) = (await note(site, "own sums", 0, make)).arrays(("f8", 3))
    product.scores.drop()
    return OwnSums(*sums.tolist())


def joined(spread: Spread, variance: float, seen: float, columns: Columns) -> float:
    """All rows' sum of squares about their mean.

    `variance` is that of the noise on each field, and `seen` is the sites' spread along the
    components. The noise of the moments counts as distance only as far as chance cannot explain it.
    """
    each = np.square(columns.sum_noise * columns.scale) / columns.rows
    noise = (
        each
        * columns.used_count
        * (1 + columns.private_sites / 12 / (columns.count_noise or 1) ** 2)
    )
    doubt = _SURE * math.sqrt(2 * (columns.used_count + 4) * each * each + variance)
    usual = max(seen, spread.within * (np.count_nonzero(columns.site_rows) - 1) / columns.rows)
    more = spread.apart - noise - usual
    return spread.within + usual + (more - doubt * doubt / more if more > doubt else 0)
