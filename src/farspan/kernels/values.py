"""A shard's values, in as few bytes as hold them exactly: a unit, and multiples of it.

The multiples are int8 or int16, or none at all if every one is 1. Other values stay floats.
"""

from typing import NamedTuple

import numpy as np

from farspan.kernels.jit import Array, element, frozen, inlined
from farspan.kernels.narrow import common_unit
from farspan.kernels.vectors import FLOAT32, FLOAT64, INT8, INT16, array_at


class Values(NamedTuple):
    unit: float
    largest: int  # of the multiples, or 0 if they are floats
    multiples: Array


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
