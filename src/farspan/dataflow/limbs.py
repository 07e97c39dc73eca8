"""Sums of small matrices that do not depend on the order of their terms.

A term is cut into int64 limbs of 44 bits, the first of which is its whole part. Limbs add
exactly, so nodes and sites may sum any subset first.
"""

import numpy as np

from farspan.arrays import Array

LIMB_BITS = 44
_LIMB = float(2**LIMB_BITS)


def to_limbs(x: Array, limbs: int) -> Array:
    """`x` as (limbs, *x.shape) integers. Up to 2**19 such terms may be added."""
    out, rest = np.empty((limbs, *x.shape), np.int64), x.astype(np.float64)
    for limb in range(limbs):
        out[limb] = whole = np.rint(rest)
        rest -= whole
        rest *= _LIMB
    return out


def from_limbs(total: Array) -> Array:
    """The float64 value of a sum of terms."""
    value = np.zeros(total.shape[1:])
    for limb in total[::-1]:
        value = value / _LIMB + limb
    return value
