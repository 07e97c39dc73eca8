"""Takes noise back out of a product. It sees only noised values, so it leaks nothing."""

import numpy as np

from farspan.arrays import Array, reciprocal

_TAKEN = 0.65  # of an item's share of noise; more keeps more variance, and less recommends better
_LEAST_GAIN = 0.02
_OUTSTANDING, _OWN_EVIDENCE = (
    2,
    0.4,
)  # a value's square, and what it counts past that


def gains(lines: Array) -> Array:
    """A factor for each value of float32 lines whose noise has variance 1.

    An item that belongs to one component has one large value, which its line's mean would drown.
    """
    squares = np.square(lines)
    power = squares.mean(axis=1, keepdims=True) + np.float32(1e-9)
    squares -= _OUTSTANDING
    own = 1 - 1 / (power + _OWN_EVIDENCE * squares.clip(0))
    factors: Array = np.maximum(own, np.maximum(1 - _TAKEN / power, _LEAST_GAIN))
    return factors


def line_gains(lines: Array, deviations: Array) -> Array:
    """A factor for each line. It is 0 for nearly all that are only noise, to save their bits."""
    weights = reciprocal(len(deviations) * np.square(deviations))
    power = np.square(lines) @ weights.astype(np.float32)
    chance = np.float32(1 + 2 * np.sqrt(2 / len(deviations)))
    factors: Array = np.where(power > chance, 1 - 1 / np.maximum(power, chance), np.float32(0))
    return factors
