"""Compiles the kernels once, so that nodes load them from numba's cache."""

import numpy as np

from farspan.kernels import dense, products, rows, sketch, sparse, tally

_SIDE = 64


def compile_products() -> None:
    """Run the int8 products at the usual widths. Others compile when a job first needs them."""
    indptr, indices = np.arange(3), np.arange(2)
    tiles = products.lay_out(indptr, indices, np.ones(2, np.float32), _SIDE, _SIDE)
    for m in (16, 32, 64, 96, 128, 256):
        w = products.narrow(np.ones((_SIDE, m), np.float32), np.int8)
        z = products.narrow(products.scores(tiles, w), np.int8)
        part = products.loadings([(tiles, z)], 0, np.ones(_SIDE))
        products.add_loadings(products.widen(w).astype(np.int32), part)


def compile_all() -> None:
    """Run both products on a crowded and a thin strip, in both precisions."""
    compile_products()
    row = np.arange(_SIDE, dtype=np.int32)
    indices = np.r_[np.tile(row, _SIDE), _SIDE]
    indptr = np.r_[np.arange(_SIDE) * _SIDE, len(indices)]
    rows.marked_entries(row, np.zeros(_SIDE, np.uint8))
    for real, fixed in ((np.float32, np.int32), (np.float64, np.int64)):
        tiles = sparse.lay_out(indptr, indices, np.ones(len(indices), real), 2 * _SIDE, _SIDE)
        z = np.zeros((_SIDE, 1), real)
        ones = np.ones(_SIDE, real)
        tally.tally(*tally.by_strip(row, ones, _SIDE, _SIDE)[1:], _SIDE)
        for source in (np.float32, np.float64):
            rows.rewrite(
                (indptr[:2], row, ones.astype(source)), row[:0], row[:0], ones[:0], 1.0, real
            )
        sparse.squared_distances(tiles, np.zeros(2 * _SIDE), 0.0)
        dense.column_squares(z, ones)
        dense.column_survey(z)
        dense.weighted_sum(z, ones)
        sketch.add_sketch(tiles, 0, z)
        dense.rescale(z.astype(fixed), ones, ones[:1], ones, ones[:1])
        parts = dense.split_by_size(row, z.astype(fixed))
        for items, part in (parts[:2], parts[2:]):
            dense.add_rows(z.astype(fixed), items, part)
        dense.take_off(z, z, ones, ones[:1], None)
        sparse.add_scores(tiles, 0, np.ones((2 * _SIDE, 1), real), z)
        for strip in range(2):
            sparse.sum_loadings([(tiles, z)], strip, ones, ones[:1])
