"""Rounded rows keep their bounds, and the sums of their outer products are exact."""

import numpy as np
import pytest

from farspan.kernels.integers import MOST_IN_OUTER, integers, outer_sum, squared_rows

WIDTHS = [0, 1, 15, 16, 61, 253]


@pytest.mark.parametrize("dtype", ["f4", "f8"])
@pytest.mark.parametrize("width", WIDTHS)
def test_rows_are_the_nearest_integers_unless_those_are_too_long(width, dtype):
    rng = np.random.default_rng(width)
    a, factors = rng.standard_cauchy((200, width)).astype(dtype), rng.uniform(1, 50, 200)
    most, nearest = rng.uniform(0, 9000, 200), np.rint(a * factors[:, None])
    found, lengths = integers(a, factors, most, np.int16)
    np.testing.assert_array_equal(lengths, np.sqrt(np.square(found, dtype="f8").sum(axis=1)))
    assert (lengths <= most).all()
    shares = most / np.maximum(np.linalg.norm(nearest, axis=1), most)
    np.testing.assert_array_equal(found, np.trunc(nearest * shares[:, None]))
    np.testing.assert_allclose(squared_rows(a), np.square(a, dtype="f8").sum(axis=1), rtol=1e-14)


def test_a_row_that_is_not_finite_counts_for_nothing():
    a = np.array([[1, np.nan], [np.inf, 1], [1e300, -1e300], [3, -4]])
    found, lengths = integers(a, 1, 100, np.int32)
    assert found.tolist() == [[0, 0]] * 3 + [[3, -4]] and lengths.tolist() == [0, 0, 0, 5]


@pytest.mark.parametrize("largest", [100, 3000, MOST_IN_OUTER])
@pytest.mark.parametrize("rows", [0, 1, 2, 777])
@pytest.mark.parametrize("width", WIDTHS)
def test_outer_products_are_summed_exactly(width, rows, largest):
    rng = np.random.default_rng(rows)
    a, b = (rng.integers(-largest, largest, (rows, own), np.int16) for own in (width, 70))
    a[:, :1], b[:, -1] = -largest, -largest
    np.testing.assert_array_equal(outer_sum(a, b), a.T.astype("i8") @ b)
    np.testing.assert_array_equal(outer_sum(b, a), b.T.astype("i8") @ a)
    np.testing.assert_array_equal(np.tril(outer_sum(a, a)), np.tril(a.T.astype("i8") @ a))
