"""Compiles the kernels of ordinary jobs once, so that nodes load them from numba's cache."""

import itertools
from collections.abc import Callable
from functools import partial

import numpy as np

from farspan.kernels import (
    dense,
    gaussian,
    lengths,
    matmul,
    patch,
    products,
    records,
    rows,
    short_matmul,
    tally,
)
from farspan.kernels.runs import Crowded

_SIDE = 64
_WIDTHS = (16, 32, 64, 96, 128, 256)
_VALUES = (1, 2, 0.3)  # beside ones, each gives another type of tile

Task = Callable[[], None]


def all_tasks() -> list[Task]:
    """Products in floats, and of under 9 columns, compile when a job first needs them."""
    layouts = [partial(_lay_out, crowded, value) for crowded in (True, False) for value in _VALUES]
    kinds = itertools.product((True, False), ("int8", "int16"), _WIDTHS)
    return [
        *_DENSE,
        compile_passes,
        _patch,
        *layouts,
        *(partial(_multiply, *kind) for kind in kinds),
    ]


def tasks_of_job(width: int, crowded: bool) -> list[Task]:
    """The slowest of those that a job with so many directions is likely to need."""
    widths = {"int8": (width, *_WIDTHS[:2]), "int16": (width,)}
    return [*_DENSE, *(partial(_multiply, crowded, t, m) for t in widths for m in widths[t])]


def compile_short_product() -> None:
    short_matmul.add_short_product(np.zeros((1, 1), np.float32), np.ones((1, 1)), np.ones((1, 1)))


def _matmul() -> None:
    matmul.add_product(np.zeros((1, 1), np.float32), np.ones((1, 1)), np.ones((1, 1)))


_DENSE = compile_short_product, _matmul


def _tiles(crowded: bool, value: float) -> products.Tiles:
    count = _SIDE * _SIDE if crowded else 2
    indptr, indices = np.minimum(np.arange(_SIDE + 1) * _SIDE, count), np.arange(count) % _SIDE
    values = np.resize(np.array([1, value], np.float32), count)
    return products.lay_out(indptr, indices, values, _SIDE, _SIDE)


def _lay_out(crowded: bool, value: float) -> None:
    products.transposed(tiles := _tiles(crowded, value))
    rows.Renumbering(np.arange(1), _SIDE).rows(*products.entries(tiles))


def _patch() -> None:
    for value in _VALUES[:2]:
        tiles, places = Crowded(*_tiles(True, value)), np.arange(_SIDE)
        patch.column_sums(patch.by_row(tiles, places, patch.Fresh.none(), _SIDE, _SIDE))
        patch.Fresh.none().by_column(tiles.shape)
        origin = patch.Origin.of(Crowded(*products.transposed(tiles)), [0], places - 1, [0])
        patch.by_column(np.r_[_SIDE - 1, tiles.shape[1:]], [origin])


def _multiply(crowded: bool, dtype: str, m: int) -> None:
    tiles, w = _tiles(crowded, 1), products.narrow(np.ones((_SIDE, m), np.float32), dtype)
    z = products.narrow(products.scores(tiles, w), dtype)
    part = products.loadings([(products.transposed(tiles), z)], 0, np.ones(_SIDE))
    products.add_loadings(products.widen(w).astype(np.int32), part)
    dense.weighted_sum(w.values, w.scale)


def compile_passes() -> None:
    """Run the single passes over entries and dense matrices."""
    row, ones = np.arange(_SIDE, dtype=np.int32), np.ones(_SIDE, np.float32)
    tally.by_band(row, ones, _SIDE, _SIDE)
    _, items, moved = tally.by_band(row, ones.astype(np.int8), _SIDE, _SIDE)
    tally.add_powers(items, moved, np.zeros((_SIDE, 3), np.int64))
    tally.count_long_rows(np.array([0, _SIDE]), row, _SIDE, _SIDE)
    tally.add_counts(items, 1, np.zeros(_SIDE, np.int64))
    tally.tally(items, ones, _SIDE)
    rows.rewrite((np.arange(2), row, ones), row[:0], row[:0], ones[:0], 1.0, np.float32)
    for values in ones, ones.astype(np.float64):
        lengths.squared_lengths(np.arange(2), values)
    gaussian.add_gaussian(np.zeros((1, 1), np.float32), np.zeros((1, 1), np.uint16), ones[:1])
    dense.add_digits(np.zeros((1, _SIDE), np.int64), ones, 1.0, 1.0)
    dense.halves(dense.extremes(ones[:, None]))
    records.packed(products.narrow(ones[:, None], np.int8))
    dense.column_squares(ones[:, None], ones)
    dense.rescale(row[:, None], ones, ones[:1], ones, ones[:1])
