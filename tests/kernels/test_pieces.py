"""Tiles decode piece by piece into what was laid out, and pieces join into the very same tiles."""

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.kernels import products
from farspan.kernels.narrow import SLAB

VALUES = {
    "ones": lambda rng, count: np.ones(count),
    "twos": lambda rng, count: np.full(count, 2),
    "tenths": lambda rng, count: np.full(count, 0.1),
    "counts": lambda rng, count: rng.geometric(0.8, count),
    "a few large counts": lambda rng, count: np.where(rng.random(count) < 3e-5, 65535, 1),
    "a few that are no counts": lambda rng, count: np.where(rng.random(count) < 3e-5, 0.3, 2),
    "zeros too": lambda rng, count: rng.integers(0, 300, count),
    "signed halves": lambda rng, count: rng.integers(-9, 9, count) / 2,
    "huge integers": lambda rng, count: rng.integers(2**40, size=count),
    "real": lambda rng, count: rng.random(count, np.float32),
}
SHAPES = [
    (0, 9, 1),
    (1, 1, 1),
    (70, 70, 1),
    (900, 9000, 0.01),
    (4200, 4200, 0.01),
    (300, 9000, 1e-3),
]


@pytest.fixture(params=SHAPES, ids=str)
def pattern(request):
    *shape, fill = request.param
    return sp.random_array(tuple(shape), density=fill, format="csr", rng=0)


def laid_out(x, values):
    return products.lay_out(x.indptr, x.indices, values, x.shape[1], 2 * SLAB)


def same(tiles, others):
    return [(a.dtype, a.tobytes()) for a in tiles] == [(a.dtype, a.tobytes()) for a in others]


@pytest.mark.parametrize("kind", VALUES)
def test_pieces_hold_the_entries_and_join_into_the_same_tiles(pattern, kind):
    x, parts = pattern, []
    x.data = VALUES[kind](np.random.default_rng(0), x.nnz)
    tiles = laid_out(x, x.data)
    for first in range(0, x.shape[1], SLAB):
        span = slice(first, min(first + SLAB, x.shape[1]))
        own, expected = products.piece(tiles, span), x[:, span]
        csr = own.indptr, own.indices, own.values()
        assert all(map(np.array_equal, csr, (expected.indptr, expected.indices, expected.data)))
        parts.append(products.lay_out_piece(*csr, own.columns))
    if products.is_counts(tiles):
        assert same(products.joined(parts, 2 * SLAB), tiles)
    assert same(laid_out(x, x.data.astype(float)), tiles)
    assert sum(len(own.indices) for own in products.pieces(tiles)) == x.nnz


@pytest.mark.parametrize("kind", VALUES)
def test_a_function_of_the_values(pattern, kind):
    values = VALUES[kind](np.random.default_rng(0), pattern.nnz)
    tiles = products.mapped(laid_out(pattern, values), lambda a: a / 3)
    assert np.array_equal(products.entries(tiles)[2], values.astype(float) / 3)


def test_weighted_counts_share_the_bytes_and_keep_their_codes():
    x = sp.random_array((900, 5 * SLAB), density=0.01, format="csr", rng=0)
    counts = np.random.default_rng(0).geometric(0.5, x.nnz).astype(np.uint8)
    weighted = products.mapped(tiles := laid_out(x, counts), np.log1p)
    assert weighted[-1] is tiles[-1]
    assert products.is_counts(tiles) and not products.is_counts(weighted)
    assert np.array_equal(products.piece(weighted, slice(0, 5 * SLAB)).codes, counts)
    assert [span.stop // SLAB for span in products.spans(tiles, 70_000)] == [2, 4, 5]
