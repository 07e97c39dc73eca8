"""A shard's values, in as few bytes as hold them exactly.

A thin shard has a unit, and multiples of it as int8 or int16. A crowded one has a table, and codes
that point into it. Neither is stored if every one is 1. Other values stay floats.
"""

from typing import NamedTuple

import numpy as np

from farspan.kernels.jit import Array, element, frozen, inlined
from farspan.kernels.narrow import common_unit
from farspan.kernels.vectors import FLOAT32, FLOAT64, INT8, INT16, array_at, clamped

USUAL = 1  # the code that takes no room, and the least time
MOST_CODES = 1 << 16
HEAVIEST = (1 << 15) - 1  # of the whole weights


class Coded(NamedTuple):
    """A count is its own code. Other values are coded by their multiples, negative ones last."""

    table: Array  # float64, or empty if the codes are floats
    codes: Array  # uint16 or floats, or empty if all are usual


class Values(NamedTuple):
    unit: float
    largest: int  # of the multiples, or 0 if they are floats
    multiples: Array


def coded(values: Array) -> Coded:
    """Equal values give equal codes, whatever their type."""
    none, distinct = np.empty(0, np.uint16), values if values.strides[0] else values[:1]
    low, high = (float(distinct.min()), float(distinct.max())) if len(values) else (1.0, 1.0)
    may_count = low >= 0 and high < MOST_CODES and low.is_integer() and high.is_integer()
    if low == high and (low == USUAL or not may_count):
        return Coded(np.array([0.0, low]), none)
    if may_count:
        codes = frozen(values, np.uint16)
        if values.dtype.kind != "f" or (codes == values).all():
            return Coded(np.arange(max(high, USUAL) + 1.0), codes)
    unit, largest, multiples = shrink(as_floats(values))
    if not largest:
        return Coded(np.empty(0), multiples)
    table = np.r_[0 : max(high / unit, USUAL) + 1, min(low / unit, 0) : 0] * unit
    return Coded(table, (multiples + (multiples < 0) * np.int32(len(table))).astype(np.uint16))


def as_floats(values: Array) -> Array:
    """As float32 if that is exact. One value, broadcast, stays so."""
    if len(values) > 1 and not values.strides[0]:
        return np.broadcast_to(as_floats(values[:1]), values.shape)
    for part in values[:64], values:
        with np.errstate(over="ignore"):
            singles = part.astype(np.float32, copy=False)
        if not np.can_cast(part.dtype, np.float32) and (singles != part).any():
            return values.astype(np.float64, copy=False)
    return singles


def shrink(values: Array) -> Values:
    """Most shards that fail a test do so in their first few values."""
    parts = values[:64], values
    if not len(values) or not values.strides[0] or all(p.min() == p.max() for p in parts):
        return Values(values[0] if len(values) else 1.0, 1, np.empty(0, np.int8))
    for part in parts:
        with np.errstate(over="ignore"):
            singles = frozen(part, np.float32)
        unit, largest = common_unit(singles)
        if largest >= 1 << 15 or (part.dtype != singles.dtype and (singles != part).any()):
            return Values(1.0, 0, values)
    multiples = np.empty(len(values), np.int8 if largest < 1 << 7 else np.int16)
    return Values(unit, int(largest), np.divide(singles, unit, out=multiples, casting="unsafe"))


def size_bytes(multiples: Array) -> int:
    """What `multiple_at` takes, so that one compiled loop serves all types."""
    return multiples.itemsize if len(multiples) else 0


@inlined
def whole_at(address: int, size: int, entry: int) -> int:
    if size == 0:
        return 1
    if size == 1:
        return int(element(array_at(address, INT8), entry))
    return int(element(array_at(address, INT16), entry))


@inlined
def multiple_at(address: int, size: int, entry: int) -> np.float64:
    if size == 4:
        return np.float64(element(array_at(address, FLOAT32), entry))
    if size == 8:
        return np.float64(element(array_at(address, FLOAT64), entry))
    return np.float64(whole_at(address, size, entry))


@inlined
def whole_weight(factor: float, inverse: float) -> int:
    """An entry's weight in an exact product: towards zero, and no more than `HEAVIEST`."""
    return int(clamped(factor * inverse, float(HEAVIEST)))
