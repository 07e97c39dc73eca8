"""The log1p weighting in one pass. It has the bits of `weighting`'s, which needs no compiler."""

import math

import numpy as np

from farspan.kernels.jit import Array, frozen, kernel

_LN2 = math.log(2)
_ROOT_OF_HALF = int(np.float64(math.sqrt(0.5)).view(np.int64))


def log1p(values: Array) -> Array:
    """Of values of 0 or more, in float64."""
    _log1p(frozen(values, np.float64), found := np.empty(len(values)))
    return found


@kernel
def _log1p(values: Array, found: Array) -> None:
    for at in range(len(values)):
        value = values[at]
        bits = np.float64(1 + value).view(np.int64)
        exponent = (bits - _ROOT_OF_HALF) >> 52
        fraction = np.int64(bits - (exponent << 52)).view(np.float64)
        t, series = (fraction - 1) / (fraction + 1), np.float64(0)
        for odd in range(19, 0, -2):
            series = series * (t * t) + 1 / odd
        found[at] = value - value * value / 2 if value < 1e-6 else 2 * t * series + exponent * _LN2
