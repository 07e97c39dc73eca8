"""What the price shows of the ratings: a line is no better than the components that it lies in.

A line's own errors know nothing of a wrong direction, or of the bias of scaling rows down.
journal/bug-ratings-of-wrong-components.md has the fit.
"""

import math
from functools import partial
from typing import NamedTuple

import numpy as np

from farspan.algorithm.columns import Columns
from farspan.algorithm.privacy.lines import Vouched
from farspan.algorithm.privacy.price import Price
from farspan.algorithm.publish import Places
from farspan.arrays import Array, reciprocal
from farspan.dataflow.blocks import Block, Deferred, parts_of
from farspan.specs import MIN_RELIABILITY

_NARROWEST = 0.02  # of a component's value: the least gap below it
_DEAREST = 0.99  # a cost
_UNCOUNTED = 0.5  # the most for a line that has stood out in nights, but that no row need have made
_STEPS = 1024  # in which a rating is lowered, so that float16 keeps exactly by how much
_SLIGHT = 0.97  # a factor that is within the fit's own error, and lowers nothing
_TURNED, _DWARFED = 0.45, 0.8  # the most that either takes of a rating
_DWARFING = 30  # the unit's square, over an entry's part of the variance outside the components


class Discount(NamedTuple):
    """Figures that all sites know."""

    columns: Columns
    price: Price
    bounded: Array | None  # the Ritz values, with the spares'. An average has no spares.
    published: int  # items
    vouched: Vouched

    def applied(self, w: Block, places: Places, reliability: Block) -> Block:
        """The ratings to publish. The price is for all lines of `w`, so none becomes unresolved."""

        def lower(strip: int, make: Deferred, rated: Deferred) -> Array:
            ratings = rated().astype(np.float32)
            own, factors = ratings[places(strip), 0], (self._factors(make()) / _SLIGHT).clip(0, 1)
            most = np.where(self.vouched(strip), np.ones(len(ratings)), _UNCOUNTED)[places(strip)]
            taken = own - np.clip(own * factors, np.float32(MIN_RELIABILITY), most)
            ratings[places(strip), 0] = own - np.floor(taken.clip(0) * _STEPS) / _STEPS
            return ratings

        async def part(strip: int) -> Deferred:
            return partial(lower, strip, await w.part(strip), await reliability.part(strip))

        return Block(1, part)

    def _factors(self, w: Array) -> Array:
        columns, price, bounded, published, _ = self
        k, values, cost = w.shape[1], price.values, min(price.cost, _DEAREST)
        missed, outside = cost / (1 - cost) * values.sum(), max(price.trace - values.sum(), 0)
        squares = np.square(w, dtype=np.float64)
        length = squares.sum(axis=1)

        def by_line(each: Array) -> Array:
            return np.asarray((squares * each).sum(axis=1) * reciprocal(length))

        chance = by_line(_share(outside * (1 / columns.rows + 1 / len(columns.counts)), values))
        if bounded is None:
            return np.asarray(1 - chance)
        # A small loss of variance is a large turn if the next direction is nearly as strong.
        gaps = (1 + _NARROWEST) * bounded[:k] - bounded[k : k + 1].sum()
        turned = by_line(_share(missed / math.sqrt(k), gaps.clip(0)))
        # One large column sets the noise for all, and the others' short lines are little else.
        unit = columns.sum_noise * columns.scale / columns.count_noise
        dwarfed = _share(unit * unit * columns.entries, _DWARFING * outside)
        dwarfed = dwarfed * _share(k / max(published, 1), length) * (1 - length).clip(0)
        biased = _share(price.removed * price.removed / columns.rows, by_line(values) * length)
        return np.asarray(
            (1 - _TURNED * turned * turned)
            * (1 - chance * turned)
            * (1 - _DWARFED * dwarfed * dwarfed * dwarfed)
            * (1 - biased * biased * biased)
        )


def beside(spares: Block, places: Places, rated: Block, before: Block) -> Block:
    """With what was taken off each rating, so that nights do not take it off again and again.

    It is kept as -1 less that, which no direction has in all of its items.
    """

    def join(strip: int, own: Deferred, new: Deferred, old: Deferred) -> Array:
        return np.hstack([own(), (new() - old() - 1)[places(strip)]], dtype=np.float32)

    async def part(strip: int) -> Deferred:
        return partial(join, strip, *await parts_of([spares, rated, before], strip))

    return Block(spares.width + 1, part)


def _share(part: float, rest: Array | float) -> Array:
    return np.asarray(part * reciprocal(np.asarray(part + rest, np.float64)))
