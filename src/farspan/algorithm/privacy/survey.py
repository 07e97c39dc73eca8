"""A private job's row bound, and what released histograms show of the rows under it."""

import math
from functools import partial
from typing import NamedTuple

import numpy as np

from farspan.algorithm.matrix import Matrix
from farspan.algorithm.privacy.histograms import Histogram, histograms
from farspan.algorithm.privacy.release import Outlet
from farspan.dataflow.blocks import Block, Deferred, mapped

UNEVEN = 1.3  # the largest value over a usual one, from which masses are poor counts
_SHARE = 0.005  # of a job's usual exposure, for each histogram
_OCTAVES = 200  # on either side of 1, within which a bound can be picked
# A bound leaves so many rows above it, or that share. With fewer, a handful of rows at the bound
# could make a component that no release can find.
_ABOVE = 48, 0.005
_NO_BOUND = 8.0  # for rows so few that no histogram shows them
_WHOLE_VALUES = 0.995  # of the rows, whose values the moments take as they are
_HAIR = 1 + 1e-6  # so that rounding does not put values of 1 just above their bin
_MIDDLE = 0.917  # of a bin, over its height
_MARGIN = 1.25
_SURE = 3  # deviations


class Survey(NamedTuple):
    """Of the bounded rows, in their own units."""

    row_bound: float
    bounded_share: float
    outgrown: bool  # whether more rows are over the bound than a picked one leaves
    oversized: bool  # whether the rows seem to end under half of the bound
    value_bound: float  # on what a row adds to an item's sum
    usual_value: float
    mean_square: float  # of a row
    longest: float  # a little over the longest row that shows
    shrunk: float = 1  # the bound over the parent's, if it is lower

    @property
    def is_even(self) -> bool:
        """Whether the values are so alike that an item's mass tells its number of rows."""
        return self.value_bound <= UNEVEN * self.usual_value


def sizes_of(matrix: Matrix, first: int, stop: int) -> Block:
    """Some of the rows' lengths, largest values and numbers of entries, side by side."""
    sizes = matrix.sizes

    async def part(shard: int) -> Deferred:
        return partial(np.column_stack, (await sizes(shard))[first:stop])

    return Block(stop - first, part)


async def length_histogram(
    outlet: Outlet, name: str, shards: list[int], lengths: Block
) -> Histogram:
    """Of rows that have no bound yet."""
    exposure = 4 * _SHARE * outlet.usual
    (found,) = await histograms(outlet, name, shards, lengths, exposure, _OCTAVES)
    return found


def picked_bound(outlet: Outlet, found: Histogram) -> float:
    """Where the tail of the rows' lengths ends."""
    return found.tail_end(min(_ABOVE[0], _ABOVE[1] * outlet.rows), _NO_BOUND)


async def surveyed(outlet: Outlet, matrix: Matrix, row_bound: float) -> Survey:
    """Of the rows as they would be under that bound."""
    shards, sizes = matrix.raw.units, sizes_of(matrix, 0, 2)

    def relative(_: int, own: np.ndarray) -> np.ndarray:
        over = np.maximum(own[:, 0], row_bound)
        return np.column_stack([np.minimum(own[:, 0] / row_bound, 1.1), own[:, 1] / over / _HAIR])

    name, exposure = f"survey {outlet.planned}", 2 * _SHARE * outlet.usual
    lengths, peaks = await histograms(outlet, name, shards, mapped(2, relative, sizes), exposure)
    if lengths.counts.any() and peaks.counts.any():
        outlet.widen((lengths.quantile(0.5) / peaks.quantile(0.5)) ** 2)
    over = float(lengths.noised[lengths.heights > 1][0])
    value = min(_HAIR * peaks.quantile(_WHOLE_VALUES), 1)
    squares, highest = np.square(lengths.heights * _MIDDLE).clip(0, 1), lengths.quantile(1)
    square = lengths.counts @ squares / (lengths.counts.sum() or 1)
    square = float(square or value * value) * row_bound * row_bound
    return Survey(
        row_bound,
        float(np.clip(over / outlet.rows, 0, 1)),
        over - _SURE * lengths.deviation
        > max(_ABOVE[1] * outlet.rows, min(2 * _ABOVE[0], outlet.rows / 10)),
        # The more rows the noise hides, the further a tail may reach beyond those that show.
        2 * highest * max(_SURE * lengths.deviation / _ABOVE[0], 1) <= 1,
        value * row_bound,
        min(math.sqrt(square * outlet.rows / max(outlet.entries, 1)), value * row_bound),
        square,
        _MARGIN * highest * row_bound,
    )
