"""Random bits from a number, for kernels that draw in any order."""

from typing import Any

import numpy as np

from farspan.kernels.jit import inlined

_GOLDEN = np.uint64(0x9E3779B97F4A7C15)


@inlined
def scramble(value: Any) -> Any:
    """SplitMix64's output function."""
    value = np.uint64(value) + _GOLDEN
    value = (value ^ value >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    value = (value ^ value >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return np.int64(value ^ value >> np.uint64(31))
