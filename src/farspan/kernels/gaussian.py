"""Turns uniform 16-bit draws into Gaussian noise, by a table of quantiles."""

from functools import cache
from statistics import NormalDist

import numpy as np

from farspan.kernels.jit import Array, check_output, element, frozen, kernel

_DRAWS = 2**16
_UNIT = 2.0**-12  # so coarse that the last bit of a CPU's logarithm does not show


@cache
def _quantiles() -> Array:
    lower = map(NormalDist().inv_cdf, ((np.arange(_DRAWS // 2) + 0.5) / _DRAWS).tolist())
    half = np.rint(np.array(list(lower)) / _UNIT)
    return frozen(np.r_[half, -half], np.int16)


def add_gaussian(a: Array, draws: Array, deviations: Array) -> None:
    """Add noise to float32 `a` (n, m), from uint16 `draws` (n, m), with each column's deviation."""
    check_output("a", a, (len(draws), len(deviations)), np.dtype(np.float32))
    _add(
        a, frozen(draws.reshape(a.shape), np.uint16), _quantiles(), frozen(deviations * _UNIT, "f4")
    )


@kernel
def _add(a: Array, draws: Array, table: Array, scales: Array) -> None:
    for row in range(len(a)):
        line, own = a[row], draws[row]
        for column in range(len(scales)):
            line[column] += np.float32(element(table, own[column])) * scales[column]
