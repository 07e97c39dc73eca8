"""The dense side of a product: a few bits a value, and one scale a row."""

from typing import NamedTuple

import numpy as np
from numpy.typing import DTypeLike

from farspan.kernels.jit import Array, frozen, inlined, kernel
from farspan.kernels.lanes import (
    LANES,
    absolute,
    bits_of,
    from_bits,
    lane_max,
    maximum,
    minimum,
    repeated,
    where,
)
from farspan.kernels.vectors import converted, load_first_lanes, load_lanes, store

SLAB = 4096  # rows whose scales share a unit
_SCALE_BITS = 3  # so that the scales of like rows are small multiples of it
LEAST_SCALE, _INFINITY = 2.0**-100, 0x7F800000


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
    _narrow(frozen(a, np.float32), largest, scale, values)
    return Narrow(values[: a.size].reshape(a.shape), scale)


def widen(a: Narrow) -> Array:
    """The float32 matrix that `a` stands for, or the float64 one if its values are."""
    check(a, len(a.values))
    values, scale = read_only(a)
    wide = np.empty(values.shape, real_type(values))
    _widen(values, scale, wide)
    return wide


def real_type(values: Array) -> type[np.floating]:
    """The type in which products with these values are summed."""
    return np.float64 if values.dtype == np.float64 else np.float32


def fixed_type(values: Array, exact: bool = False) -> type[np.integer]:
    """The type in which loadings from these values are summed."""
    return np.int64 if exact or values.dtype.kind == "f" else np.int32


def check(a: Narrow, rows: int) -> None:
    """Kernels check no bounds."""
    if a.values.ndim != 2 or len(a.values) != rows or a.scale.shape != (rows,):
        raise ValueError(f"values {a.values.shape} and scales {a.scale.shape} are not {rows} rows")


def read_only(a: Narrow) -> Narrow:
    return Narrow(frozen(a.values), frozen(a.scale, np.float32))


@inlined
def unit_of(numbers: Array, count: int) -> tuple[float, float]:
    """The largest power of two that divides `count` float32 numbers, and their largest multiple.

    That is infinite if a number is not finite, or all but zero.
    """
    least, most = repeated(_INFINITY), repeated(0)
    for at in range(0, count, LANES):
        own = bits_of(absolute(load_first_lanes(numbers, at, LANES, min(count - at, LANES))))
        rest = where((own & 0x7FFFFF) > 0, own & own - 1, 0)
        lowest_bit = bits_of(from_bits(own) - from_bits(rest))
        least, most = minimum(least, where(own > 0, lowest_bit, least)), maximum(most, own)
    unit = np.float64(np.int32(-lane_max(0 - least)).view(np.float32))
    top = np.int32(lane_max(most)).view(np.float32)
    if not (unit >= LEAST_SCALE and top < np.inf):
        return 1.0, np.inf
    return (unit, top / unit) if top else (1.0, 0.0)


@kernel
def common_unit(numbers: Array) -> tuple[float, float]:
    """`unit_of` a whole array."""
    return unit_of(numbers, len(numbers))  # type: ignore[no-any-return]


@inlined
def _rounded_up(number: np.float32, bits: int) -> np.float32:
    """To so many significant bits."""
    dropped = (1 << 24 - bits) - 1
    return np.int32(np.float32(number).view(np.int32) + dropped & ~dropped).view(np.float32)


@kernel
def _narrow(a: Array, largest: np.float32, scale: Array, values: Array) -> None:
    for low in range(0, len(a), SLAB):
        slab, own = a[low : low + SLAB], scale[low : low + SLAB]
        _choose_scales(slab, largest, own)
        _divide(slab, own, values[low * a.shape[1] :])


@inlined
def _choose_scales(a: Array, largest: np.float32, scale: Array) -> None:
    """Whole multiples, below 256, of one power of two, so that products can be exact integers.

    A row that would lose over a bit by that gets a smaller power of two.
    """
    m, top = a.shape[1], np.float32(LEAST_SCALE)
    whole = m & -LANES
    for row in range(len(a)):
        most = bits_of(absolute(load_first_lanes(a, row * m + whole, LANES, m - whole)))
        for at in range(row * m, row * m + whole, LANES):
            most = maximum(most, bits_of(absolute(load_lanes(a, at, LANES))))
        step = np.int32(lane_max(most)).view(np.float32) / largest
        if LEAST_SCALE <= step < np.inf:
            scale[row] = _rounded_up(step, _SCALE_BITS)
            top = max(top, scale[row])
        else:
            scale[row] = step * 0
    unit = np.int32(np.float32(top).view(np.int32) & _INFINITY).view(np.float32) / 128
    for row, step in enumerate(scale):
        if step > 0:
            scale[row] = np.ceil(step / unit) * unit if step >= unit / 2 else _rounded_up(step, 1)


@inlined
def _divide(a: Array, scale: Array, values: Array) -> None:
    """Each row's last vector spills into the next row, which is written later."""
    m = a.shape[1]
    whole = m & -LANES
    for row in range(len(a)):
        if scale[row] > 0:
            inverse = np.float32(1) / scale[row]
            for at in range(row * m, row * m + whole, LANES):
                store(values, at, converted(load_lanes(a, at, LANES) * inverse, values))
            last = load_first_lanes(a, row * m + whole, LANES, m - whole)
            store(values, row * m + whole, converted(last * inverse, values))
        else:
            for at in range(row * m, row * m + m, LANES):
                store(values, at, converted(repeated(0), values))


@kernel
def _widen(values: Array, scale: Array, wide: Array) -> None:
    for row in range(len(values)):
        factor = scale[row]
        for column in range(values.shape[1]):
            wide[row, column] = values[row, column] * factor
