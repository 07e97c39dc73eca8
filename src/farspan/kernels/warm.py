"""Compiles every kernel once, so that nodes load them from numba's cache."""

import numpy as np

from farspan.kernels import sparse


def compile_all() -> None:
    """Fill numba's cache."""
    one = np.ones((1, 1), np.float32)
    tiles = sparse.lay_out(np.array([0, 1]), np.zeros(1, np.int32), one[0], 1, 64)
    sparse.add_scores(tiles, 0, one, one.copy())
