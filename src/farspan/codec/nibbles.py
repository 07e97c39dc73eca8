"""Packs integers that are mostly from -8 to 7 in little more than their entropy.

In bytes of such small numbers, zstd finds chance repeats that cost more than they save. So two
numbers' low four bits share a byte, and the rest, which is mostly zero, goes apart.
"""

import math

import numpy as np

from farspan.arrays import Array
from farspan.codec.multiples import INTEGERS, narrowest

_BITS = 4
_LOW = (1 << _BITS) - 1
_OFFSET = 1 << _BITS - 1


def split(integers: Array) -> tuple[Array, Array]:
    """Two flat arrays for `exact.pack`."""
    shifted = narrowest(integers.ravel() + _OFFSET)
    low, half = shifted.astype(np.uint8) & _LOW, (len(shifted) + 1) // 2
    low[: len(low) - half] |= low[half:] << _BITS
    high = shifted >> _BITS
    return low[:half], narrowest(high)


def forms(shape: tuple[int, ...]) -> tuple[tuple[str, int], tuple[str, int]]:
    """Their types and lengths."""
    return ("u1", (math.prod(shape) + 1) // 2), (INTEGERS, math.prod(shape))


def joined(pairs: Array, high: Array) -> Array:
    """The flat integers that were `split`."""
    integers: Array = high.astype(f"i{min(2 * high.itemsize, 8)}") << _BITS
    integers += np.concatenate([pairs & _LOW, pairs >> _BITS])[: len(high)].view(np.int8) - _OFFSET
    return integers
