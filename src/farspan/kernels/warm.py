"""Compiles the kernels of ordinary jobs once, so that nodes load them from numba's cache."""

import numpy as np

from farspan.kernels import dense, gaussian, lengths, matmul, products, rows, short_matmul, tally

_SIDE = 64
_WIDTHS = (16, 32, 64, 96, 128, 256)


def compile_products(dtype: str) -> None:
    """Run both layouts on each kind of value, and their products at each usual width.

    Products in floats, and of under 9 columns, compile when a job first needs them.
    """
    indices = np.tile(np.arange(_SIDE), _SIDE)
    for count in 2, len(indices):
        indptr = np.minimum(np.arange(_SIDE + 1) * _SIDE, count)
        for other in 1, 2, 0.3:
            values = np.resize(np.array([1, other], np.float32), count)
            tiles = products.lay_out(indptr, indices[:count], values, _SIDE, _SIDE)
            rows.Renumbering(indices[:1], _SIDE).rows(*products.entries(tiles))
            for m in _WIDTHS:
                w = products.narrow(np.ones((_SIDE, m), np.float32), dtype)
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
    matmul.add_product(np.zeros((_SIDE, 1), np.float32), ones[:, None], ones[:1, None])
    for values in ones, ones.astype(np.float64):
        lengths.squared_lengths(np.arange(2), values)
    gaussian.add_gaussian(np.zeros((1, 1), np.float32), np.zeros((1, 1), np.uint16), ones[:1])
    dense.add_digits(np.zeros((1, _SIDE), np.int64), ones, 1.0, 1.0)
    short_matmul.add_short_product(np.zeros((_SIDE, 1), np.float32), ones[:, None], ones[:1, None])
    dense.column_squares(ones[:, None], ones)
    dense.rescale(row[:, None], ones, ones[:1], ones, ones[:1])
