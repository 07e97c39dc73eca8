"""The product keeps its stated error for any k, any rows and any panels."""

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.scores.product import Product


@pytest.mark.parametrize("k", [1, 16, 23, 200, 401])
@pytest.mark.parametrize("dtype", [np.float32, np.float64])
def test_each_result_is_within_the_error(k, dtype):
    rng, columns, error = np.random.default_rng(k), 3000, 1e-4
    rows = sp.random_array((200, columns), density=0.05, format="csr", rng=rng)
    rows = sp.csr_array(rows * 10.0 ** rng.integers(-2, 7, (200, 1)), dtype=dtype)
    loadings = abs(rng.normal(size=(columns, k)))
    loadings = (loadings / np.linalg.norm(loadings, axis=0)).astype(np.float32)
    product = Product((rows.indptr, rows.indices, rows.data), k, error)
    for first, stop in (0, 0), (0, 1), (1, 2900), (2900, columns):
        product.add(first, loadings[first:stop])
    assert abs(product.result - rows.astype(np.float64) @ loadings).max() < error
