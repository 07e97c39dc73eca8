"""Writes float64 numbers as narrow integers where that loses nothing, as with sums of counts.

The form is (factors, numbers), and stands for factors[0] * numbers + factors[1] * base.
"""

import numpy as np

from farspan.arrays import Array

INTEGERS = "i1 or i2 or i4 or i8"
_BITS = 30  # of the largest multiple
_OCTAVES = 900  # within which a unit and its inverse are normal numbers

Multiples = tuple[Array, Array]


def narrowest(integers: Array) -> Array:
    """The same integers, in the smallest signed type that holds them."""
    most = max(int(integers.max(initial=0)), -1 - int(integers.min(initial=0)))
    return integers.astype(np.min_scalar_type(-1 - most))


def forms(length: int) -> tuple[tuple[str, int], tuple[str, int]]:
    """The types and lengths of the factors and the numbers."""
    return ("f8", 2), (f"{INTEGERS} or f8", length)


def of(x: Array, base: Array | None = None) -> Multiples:
    """Multiples of a power of two, or else `x` itself. `base` is taken off if `x` is near it."""
    near = base is not None and 2 * abs(x - base).sum() < abs(x).sum()
    rest = x - base if near else x
    exponent = int(np.frexp(abs(rest).max(initial=0))[1]) - _BITS
    if abs(exponent) < _OCTAVES and np.isfinite(rest).all():
        whole = np.ldexp(rest, -exponent).astype(np.int32)
        used = int(np.bitwise_or.reduce(whole)) or 1
        shift = (used & -used).bit_length() - 1
        found = np.array([np.ldexp(1.0, exponent + shift), near]), narrowest(whole >> shift)
        if np.array_equal(value(*found, base), x):
            return found
    return np.array([1.0, 0]), x


def of_unit(x: Array, unit: float) -> Multiples | None:
    """Multiples of `unit`, if that is what `x` holds."""
    if not abs(x).max(initial=0) < unit * 2**_BITS < np.inf:
        return None
    found = np.array([unit, 0.0]), narrowest(np.rint(x / unit).astype(np.int32))
    return found if np.array_equal(value(*found), x) else None


def value(factors: Array, numbers: Array, base: Array | None = None) -> Array:
    """The float64 numbers."""
    x: Array = np.multiply(numbers, factors[0], dtype=np.float64)
    if factors[1] and base is not None:
        x += base
    return x
