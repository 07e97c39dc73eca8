"""Patched tiles are the very bytes that laying out the new rows gives."""

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.kernels import products
from farspan.kernels.patch import patched


def counts(rng, rows, columns, fill, top):
    x = sp.random_array((rows, columns), density=fill, format="csr", rng=rng)
    x.data = np.where(x.data < 0.7, 1, rng.integers(1, top + 1, x.nnz)).astype(np.float32)
    return x


def csr(x):
    x = sp.csr_array(x)
    x.sum_duplicates()
    x.eliminate_zeros()
    return x.indptr, x.indices, x.data


def tiles_of(x, width=4096):
    return products.lay_out(*csr(x), x.shape[1], width)


def assert_same(found, wanted):
    for a, b in zip(found, wanted, strict=True):
        assert (a.dtype, a.shape) == (b.dtype, b.shape) and a.tobytes() == b.tobytes()


@pytest.mark.parametrize("seed", range(12))
def test_a_random_history_of_patches_gives_fresh_tiles(seed):
    rng = np.random.default_rng(seed)
    rows, columns, fill = [(90, 40_000, 0.1), (4090, 4090, 0.02), (200, 3000, 0.6)][seed % 3]
    tiles = tiles_of(x := counts(rng, rows, columns, fill, 1 + seed % 2))
    for _ in range(5):
        sources = np.flatnonzero(rng.random(x.shape[0]) < rng.choice([1, 0.95]))
        sources = np.insert(sources, rng.integers(len(sources) + 1, size=rng.choice([0, 9])), -1)
        columns += int(rng.choice([0, 0, 7, 4096]))
        x.resize(x.shape[0] + 1, columns)
        old, width = x[sources], int(rng.choice([512, 4096, 16384]))
        x, top = old.copy(), int(rng.choice([1, 3, 300, 13_000]))
        x.data -= rng.random(x.nnz) < rng.choice([0, 0.02, 0.1])
        x = x + counts(rng, *x.shape, rng.choice([0, 0.002, 0.02]), top)
        x.data = x.data.clip(0, top)
        tiles, entries = patched(tiles, sources, csr(x - old), columns, width)
        assert entries == x.count_nonzero()
        assert_same(tiles, tiles_of(x, width))


@pytest.mark.parametrize("step", [0.5, -2, 65_535, 1e30])
def test_a_sum_that_is_no_count_gives_no_tiles(step):
    change = np.arange(51).clip(0, 1), np.array([3]), np.array([step])
    assert not patched(tiles_of(np.ones((50, 50))), np.arange(50), change, 50, 4096)


def test_nor_do_rows_that_are_no_longer_crowded():
    nothing = np.zeros(3, int), np.zeros(0, int), np.zeros(0)
    assert not patched(tiles_of(np.ones((50, 50))), np.arange(2), nothing, 50, 4096)


@pytest.mark.parametrize("sources", [[0, 50], [1, 1], [0]])
def test_bad_sources_never_reach_the_unchecked_loop(sources):
    nothing = np.zeros(3, int), np.zeros(0, int), np.zeros(0)
    with pytest.raises(ValueError, match="source"):
        patched(tiles_of(np.ones((50, 50))), np.array(sources), nothing, 50, 4096)
