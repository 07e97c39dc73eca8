import numpy as np
import pytest

from farspan.kernels.matmul import add_inner, add_product
from farspan.kernels.short_matmul import add_short_product


@pytest.mark.parametrize(
    "shape",
    [
        (1, 1, 1),
        (7, 300, 17),
        (131, 5, 64),
        (250, 513, 115),
        (0, 3, 2),
        (5, 0, 3),
        (9, 8192, 3),
        (9, 8200, 70),
    ],
)
@pytest.mark.parametrize("dtype, most", [("f4", 9), ("f8", 2**18)])
def test_products_are_exact_on_integers_and_stay_inside_their_output(shape, dtype, most):
    rows, _, columns = shape
    rng = np.random.default_rng(0)
    a, b = (rng.integers(-most, most, size).astype(dtype) for size in (shape[:2], shape[1:]))
    room = np.ones((rows + 2, columns), dtype)
    add_product(room[1:-1], a, b)
    add_inner((room := room.astype("f8"))[1:-1], a.T.copy(), b, dtype == "f8")
    assert np.array_equal(room[1:-1], 1 + 2 * a @ b) and (room[[0, -1]] == 1).all()
    gram = np.zeros((columns, columns))
    add_inner(gram, b, b, dtype == "f8")
    assert np.array_equal(np.tril(gram), np.tril(b.T @ b))


def test_an_element_does_not_depend_on_its_place_in_a_tile():
    rng = np.random.default_rng(0)
    a, b = rng.standard_normal((40, 600), "f4"), rng.standard_normal((600, 90), "f4")
    whole, part = np.zeros((40, 90), "f4"), np.zeros((9, 13), "f4")
    add_product(whole, a, b)
    add_product(part, a[5:14], b[:, 50:63])
    assert np.array_equal(part, whole[5:14, 50:63])


@pytest.mark.parametrize("add", [add_product, add_short_product])
def test_a_blank_output_counts_as_zeros(add):
    rng = np.random.default_rng(0)
    a, b = rng.standard_normal((131, 300), "f4"), rng.standard_normal((300, 70), "f4")
    a[::3] = 0
    zeros, blank = np.zeros((131, 70), "f4"), np.full((131, 70), np.nan, "f4")
    add(zeros, a, b)
    add(blank, a, b, blank=True)
    assert np.array_equal(blank, zeros)


def test_shapes_are_checked():
    with pytest.raises(ValueError, match="do not fit"):
        add_product(np.zeros((2, 2), "f4"), np.zeros((2, 3), "f4"), np.zeros((4, 2), "f4"))


@pytest.mark.parametrize("shape", [(1, 1, 1), (7, 301, 17), (200, 254, 254), (99, 4096, 70)])
def test_the_short_product_is_close_whatever_the_scales_and_never_overflows(shape):
    rows, depth, columns = shape
    rng = np.random.default_rng(0)
    terms = 10.0 ** rng.uniform(-4, 4, depth)
    a = rng.standard_normal((rows, depth)) * terms * 10.0 ** rng.uniform(-9, 9, (rows, 1))
    b = rng.standard_normal((depth, columns)) / terms[:, None]
    a[0], b[:, 0], a[1::3] = terms, 1 / terms, 0  # the largest sum that there can be, and zeros
    room = np.zeros((rows + 2, columns), "f4")
    add_short_product(room[1:-1], a.astype("f4"), b)
    error = np.linalg.norm(room[1:-1] - a @ b, axis=1)
    assert (error <= 5e-3 * np.linalg.norm(a @ b, axis=1)).all() and not room[[0, -1]].any()
