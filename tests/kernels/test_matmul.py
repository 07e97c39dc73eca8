import numpy as np
import pytest

from farspan.kernels.matmul import add_inner, add_product


@pytest.mark.parametrize(
    "shape", [(1, 1, 1), (7, 300, 17), (131, 5, 64), (250, 513, 115), (0, 3, 2)]
)
def test_products_are_exact_on_integers_and_stay_inside_their_output(shape):
    rows, depth, columns = shape
    rng = np.random.default_rng(0)
    a, b = (rng.integers(-9, 9, size).astype("f4") for size in ((rows, depth), (depth, columns)))
    room = np.ones((rows + 2, columns), "f4")
    add_product(room[1:-1], a, b)
    add_inner(room[1:-1], a.T.copy(), b)
    assert np.array_equal(room[1:-1], 1 + 2 * a @ b) and (room[[0, -1]] == 1).all()
    gram = np.zeros((columns, columns), "f4")
    add_inner(gram, b, b)
    assert np.array_equal(np.tril(gram), np.tril(b.T @ b))


def test_an_element_does_not_depend_on_its_place_in_a_tile():
    rng = np.random.default_rng(0)
    a, b = rng.standard_normal((40, 600), "f4"), rng.standard_normal((600, 90), "f4")
    whole, part = np.zeros((40, 90), "f4"), np.zeros((9, 13), "f4")
    add_product(whole, a, b)
    add_product(part, a[5:14], b[:, 50:63])
    assert np.array_equal(part, whole[5:14, 50:63])


def test_shapes_are_checked():
    with pytest.raises(ValueError, match="do not fit"):
        add_product(np.zeros((2, 2), "f4"), np.zeros((2, 3), "f4"), np.zeros((4, 2), "f4"))
