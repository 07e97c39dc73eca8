import numpy as np
import pytest

from farspan.dataflow import times


@pytest.mark.parametrize("rows", [0, 3, 401])
def test_a_chain_of_products_is_right_and_has_the_same_bits_in_any_parts(monkeypatch, rows):
    rng = np.random.default_rng(0)
    a, b, c = (rng.normal(size=shape).T for shape in ((333, rows), (350, 333), (299, 350)))
    product = times.times(a, b, c)
    np.testing.assert_allclose(product, a @ b @ c, rtol=0, atol=1e-10)
    monkeypatch.setattr(times, "_PARTS", 1)
    assert np.array_equal(times.times(a, b, c), product)
