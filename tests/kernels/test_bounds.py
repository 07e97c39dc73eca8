"""Kernels check no bounds, so here every array touches a page that cannot be read or written."""

import ctypes
import mmap

import numpy as np
import pytest

from tests.kernels.test_products import KINDS, check_products, shard

PAGE = mmap.PAGESIZE


def fenced(array, at_end):
    """A copy that ends, or starts, at such a page."""
    size = -(-array.nbytes // PAGE) * PAGE
    pages = np.frombuffer(mmap.mmap(-1, size + 2 * PAGE), np.uint8)
    for offset in (0, PAGE + size):
        assert not ctypes.CDLL(None).mprotect(ctypes.c_void_p(pages.ctypes.data + offset), PAGE, 0)
    start = PAGE + at_end * (size - array.nbytes)
    copy = pages[start : start + array.nbytes].view(array.dtype).reshape(array.shape)
    copy[...] = array
    return copy


@pytest.mark.parametrize("at_end", [False, True])
@pytest.mark.parametrize("dtype", [np.int8, np.float64])
def test_no_product_reads_outside_its_arrays(dtype, at_end):
    rng = np.random.default_rng(0)
    for m in (*range(17, 33), *[33, 63, 64, 65, 200] * (dtype == np.int8)):
        columns, width = rng.choice([1, 65, 300, 4097]), rng.choice([64, 512, 8192])
        fills = [0, 0.0003, 0.01, min(0.3, 30 / columns)]
        xs = [
            shard(rng, rows, np.full(columns, rng.choice(fills)), rng.choice(KINDS))
            for rows in rng.choice([0, 1, 50, 1000, 4097], 3)
        ]
        check_products(rng, xs, int(width), m, dtype, place=lambda array: fenced(array, at_end))
