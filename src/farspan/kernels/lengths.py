"""Each row's sum of squares, and its largest value."""

import numpy as np

from farspan.kernels.jit import Array, element, frozen, kernel


def squared_lengths(indptr: Array, values: Array) -> Array:
    """In float64, for CSR rows."""
    if values.strides == (0,):  # one value, broadcast
        return np.diff(indptr) * float(np.square(values[:1], dtype=np.float64).sum())
    squares = np.empty(len(indptr) - 1)
    _add_squares(frozen(indptr, np.int64), frozen(values, np.result_type(values, "f4")), squares)
    return squares


def peaks(indptr: Array, values: Array) -> Array:
    """The largest magnitude in each CSR row, in float64."""
    found, some = np.zeros(len(indptr) - 1), np.flatnonzero(np.diff(indptr))
    if values.strides == (0,):
        found[some] = abs(values[:1].astype(np.float64))
    elif len(some):
        own, starts = values[: indptr[-1]], indptr[some]
        high, low = (each.reduceat(own, starts).astype("f8") for each in (np.maximum, np.minimum))
        found[some] = np.maximum(high, -low)
    return found


@kernel
def _add_squares(indptr: Array, values: Array, squares: Array) -> None:
    for row in range(len(squares)):
        square = 0.0
        for entry in range(indptr[row], indptr[row + 1]):
            value = np.float64(element(values, entry))
            square += value * value
        squares[row] = square
