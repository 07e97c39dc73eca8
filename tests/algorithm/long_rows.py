"""Rows that are long enough for their tiles to last."""

import numpy as np
import scipy.sparse as sp


def long_rows(rng, rows, columns, top):
    """About 700 entries a row, with values up to `top`."""
    taste = rng.integers(4, size=(rows, 1))
    picked = rng.random((rows, columns)) < 400 / columns * (
        1 + 3 * (np.arange(columns) % 4 == taste)
    )
    return sp.csr_array(picked * rng.integers(1, top + 1, picked.shape).astype(np.float32))
