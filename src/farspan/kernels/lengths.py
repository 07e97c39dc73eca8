"""Each row's sum of squares."""

import numpy as np

from farspan.kernels.jit import Array, element, frozen, kernel


def squared_lengths(indptr: Array, values: Array) -> Array:
    """In float64, for CSR rows."""
    if values.strides == (0,):  # one value, broadcast
        return np.diff(indptr) * float(np.square(values[:1], dtype=np.float64).sum())
    squares = np.empty(len(indptr) - 1)
    _add_squares(frozen(indptr, np.int64), frozen(values, np.result_type(values, "f4")), squares)
    return squares


@kernel
def _add_squares(indptr: Array, values: Array, squares: Array) -> None:
    for row in range(len(squares)):
        square = 0.0
        for entry in range(indptr[row], indptr[row + 1]):
            value = np.float64(element(values, entry))
            square += value * value
        squares[row] = square
