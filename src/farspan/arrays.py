"""Small array operations whose bits are the same on every CPU.

numpy picks its `log`, `exp` and `power` by instruction set, so the solver uses only the basic
operations, square roots, and what is built from them here.
"""

from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]

_LN2 = 0.6931471805599453


class Sliceable(Protocol):
    """An array, or one that is on disk and reads only the rows that are asked for."""

    @property
    def shape(self) -> tuple[int, ...]: ...

    @property
    def nbytes(self) -> int: ...

    def __len__(self) -> int: ...

    def __getitem__(self, rows: slice, /) -> Array: ...

    def ravel(self) -> "Sliceable": ...


def log(x: Array) -> Array:
    """The natural logarithm of positive float64 values, to about 1e-15."""
    fraction, exponent = np.frexp(x)
    low = fraction < 0.7071067811865476
    fraction, exponent = np.where(low, 2 * fraction, fraction), exponent - low
    t = (fraction - 1) / (fraction + 1)
    square, series = t * t, np.zeros_like(t)
    for odd in range(19, 0, -2):
        series = series * square + 1 / odd
    result: Array = 2 * t * series + exponent * _LN2
    return result


def exp(x: Array) -> Array:
    """The inverse of `log`."""
    octaves = np.rint(x / _LN2)
    rest, series = x - octaves * _LN2, np.ones_like(x)
    for term in range(13, 0, -1):
        series = series * rest / term + 1
    result: Array = np.ldexp(series, octaves.astype(np.int32))
    return result


def reciprocal(x: Array) -> Array:
    """1 / x where x is positive, and 0 elsewhere."""
    result: Array = np.divide(1, x, out=np.zeros_like(x), where=x > 0)
    return result


def row_of_each_entry(indptr: Array) -> Array:
    """The row index of every entry of a CSR matrix."""
    return np.repeat(np.arange(len(indptr) - 1, dtype=np.int32), np.diff(indptr))


def noise(shape: tuple[int, ...], *seed: int) -> Array:
    """Seeded float32 noise, uniform with mean 0 and variance 1."""
    uniform = np.random.Generator(np.random.PCG64(seed)).random(shape, dtype=np.float32)
    result: Array = (uniform - np.float32(0.5)) * np.float32(3.4641016)
    return result
