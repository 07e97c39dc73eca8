"""Sums of small matrices that do not depend on the order of their terms.

A term is cut into int64 limbs of 44 bits, the first of which is its whole part. Limbs add
exactly, so nodes and sites may sum any subset first.
"""

import numpy as np

from farspan.arrays import Array
from farspan.kernels.dense import add_digits

LIMB_BITS = 44
_LIMB = float(2**LIMB_BITS)


def add_limbs(total: Array | None, x: Array, limbs: int, scale: float = 1.0) -> Array:
    """Add x * scale to a sum (limbs, *x.shape), or start one. It takes up to 2**19 terms."""
    total = np.zeros((limbs, *x.shape), np.int64) if total is None else total
    add_digits(total, x, scale, _LIMB)
    return total


def from_limbs(total: Array) -> Array:
    """The float64 value of a sum of terms."""
    value = np.zeros(total.shape[1:])
    for limb in total[::-1]:
        value = value / _LIMB + limb
    return value
