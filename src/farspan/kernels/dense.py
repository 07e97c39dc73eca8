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


def extremes(a: Array) -> Array:
    """(2, m): each column's greatest and least entry, or 0 if that lies beyond them."""
    out = np.zeros((2, a.shape[1]), a.dtype)
    _extremes(frozen(a), out[0], out[1])
    return out


def halves(a: Array) -> Array:
    """a.astype(np.float16), which numpy does one value at a time."""
    if a.dtype != np.float32:
        return a.astype(np.float16)
    out = np.empty(a.size, np.uint16)
    _halves(frozen(a).reshape(-1).view(np.int32), out)
    return out.view(np.float16).reshape(a.shape)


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
def _extremes(a: Array, high: Array, low: Array) -> None:
    for i in range(a.shape[0]):
        row = a[i]
        for j in range(len(high)):
            high[j], low[j] = max(high[j], row[j]), min(low[j], row[j])


@kernel
def _halves(words: Array, out: Array) -> None:
    """Rounds to even. A subnormal result's last bit is that of its sum with one half."""
    for place in range(len(words)):
        size = np.int32(words[place] & 0x7FFFFFFF)
        normal = np.int32(size - (112 << 23) + 0xFFF + (size >> 13 & 1)) >> 13
        subnormal = np.float32(size.view(np.float32) + np.float32(0.5)).view(np.int32) - (126 << 23)
        half = subnormal if size < 113 << 23 else min(normal, 0x7C00)
        out[place] = (0x7E00 if size > 0x7F800000 else half) | words[place] >> 16 & 0x8000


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
