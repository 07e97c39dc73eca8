"""The dense side of a product: a few bits a value, and one scale a row."""

from typing import NamedTuple

import numpy as np
from numpy.typing import DTypeLike

from farspan.kernels.jit import Array, frozen, kernel
from farspan.kernels.lanes import LANES, absolute, bits_of, lane_max, maximum, repeated
from farspan.kernels.vectors import converted, load_first_lanes, load_lanes, store

SCALE_BITS = 3  # so that the scales of like rows are small multiples of one unit
_DROPPED = (1 << 24 - SCALE_BITS) - 1
_LEAST_SCALE = 2.0**-100


class Narrow(NamedTuple):
    """The matrix values * scale[:, None]."""

    values: Array  # (n, m) int8, int16, float32 or float64
    scale: Array  # (n,) float32


def narrow(a: Array, dtype: DTypeLike) -> Narrow:
    """Round one strip of directions, or one shard's scores, whose columns are of like size.

    A row that is not finite gets a scale that is not finite.
    """
    if np.dtype(dtype).kind == "f":
        return Narrow(np.ascontiguousarray(a, dtype), np.ones(len(a), np.float32))
    values, scale = np.empty(a.size + LANES, dtype), np.empty(len(a), np.float32)
    largest = np.float32(np.iinfo(values.dtype).max)
    _narrow(frozen(a, np.float32), largest, values, scale)
    return Narrow(values[: a.size].reshape(a.shape), scale)


def widen(a: Narrow) -> Array:
    """The float32 matrix that `a` stands for, or the float64 one if its values are."""
    values, scale = checked(a, len(a.values))
    wide = np.empty(values.shape, real_type(values))
    _widen(values, scale, wide)
    return wide


def real_type(values: Array) -> type[np.floating]:
    """The type in which products with these values are summed."""
    return np.float64 if values.dtype == np.float64 else np.float32


def checked(a: Narrow, rows: int) -> Narrow:
    """`a` as kernels take it, which check no bounds."""
    if a.values.ndim != 2 or len(a.values) != rows or a.scale.shape != (rows,):
        raise ValueError(f"values {a.values.shape} and scales {a.scale.shape} are not {rows} rows")
    return Narrow(frozen(a.values), frozen(a.scale, np.float32))


@kernel
def _narrow(a: Array, largest: np.float32, values: Array, scale: Array) -> None:
    """Each row's last vector spills into the next row, which is written later."""
    m = a.shape[1]
    whole = m & -LANES
    for row in range(len(a)):
        last = load_first_lanes(a, row * m + whole, LANES, m - whole)
        top = bits_of(absolute(last))
        for at in range(row * m, row * m + whole, LANES):
            top = maximum(top, bits_of(absolute(load_lanes(a, at, LANES))))
        step = np.int32(lane_max(top)).view(np.float32) / largest
        if _LEAST_SCALE <= step < np.inf:
            step = np.int32(np.float32(step).view(np.int32) + _DROPPED & ~_DROPPED).view(np.float32)
            inverse = np.float32(1) / step
            for at in range(row * m, row * m + whole, LANES):
                store(values, at, converted(load_lanes(a, at, LANES) * inverse, values))
            store(values, row * m + whole, converted(last * inverse, values))
        else:
            step *= np.float32(0)
            for at in range(row * m, row * m + m, LANES):
                store(values, at, converted(repeated(0), values))
        scale[row] = step


@kernel
def _widen(values: Array, scale: Array, wide: Array) -> None:
    for row in range(len(values)):
        factor = scale[row]
        for column in range(values.shape[1]):
            wide[row, column] = values[row, column] * factor
