"""Single passes over a dense matrix, which numpy would need several temporaries for."""

import numpy as np

from farspan.kernels.jit import Array, check_output, frozen, kernel


def column_squares(a: Array, row_weights: Array) -> Array:
    """The float64 sum of squares of each column of a * row_weights[:, None]."""
    out = np.zeros(a.shape[1])
    _column_squares(frozen(a), frozen(row_weights, np.float64), out)
    return out


def weighted_sum(a: Array, row_weights: Array) -> Array:
    """row_weights @ a. numpy would hold the interpreter lock for so short a result."""
    out = np.zeros(a.shape[1])
    _weighted_sum(frozen(a), frozen(row_weights, np.float64), out)
    return out


def rescale(
    integers: Array, row_scale: Array, column_scale: Array, left: Array, right: Array
) -> Array:
    """integers * outer(row_scale, column_scale) - outer(left, right), typed as `row_scale`."""
    out = np.empty(integers.shape, row_scale.dtype)
    vectors = (frozen(vector, out.dtype) for vector in (row_scale, column_scale, left, right))
    _rescale(frozen(integers), *vectors, out)
    return out


def add_digits(total: Array, x: Array, scale: float, base: float) -> None:
    """Add the nearest integer to x * scale to total[0], and each further digit to the next."""
    check_output(
        "total", digits := total.reshape(len(total), x.size), (len(total), x.size), np.dtype("i8")
    )
    _add_digits(digits, frozen(x, np.float64).reshape(-1), scale, base)


@kernel
def _add_digits(total: Array, x: Array, scale: float, base: float) -> None:
    for place in range(len(x)):
        rest = x[place] * scale
        for digit in range(len(total)):
            whole = np.rint(rest)
            total[digit, place] += np.int64(whole)
            rest = (rest - whole) * base


@kernel
def _column_squares(a: Array, row_weights: Array, out: Array) -> None:
    for i in range(a.shape[0]):
        row, weight = a[i], row_weights[i]
        for j in range(len(out)):
            value = row[j] * weight
            out[j] += value * value


@kernel
def _weighted_sum(a: Array, row_weights: Array, out: Array) -> None:
    for i in range(a.shape[0]):
        row, weight = a[i], row_weights[i]
        for j in range(len(out)):
            out[j] += row[j] * weight


@kernel
def _rescale(
    integers: Array, row_scale: Array, column_scale: Array, left: Array, right: Array, out: Array
) -> None:
    for i in range(out.shape[0]):
        source, row, scale, shift = integers[i], out[i], row_scale[i], left[i]
        for j in range(len(row)):
            row[j] = out.dtype.type(source[j]) * column_scale[j] * scale - shift * right[j]
