"""Takes noise back out of a product. It sees only noised values, so it leaks nothing."""

from typing import NamedTuple

import numpy as np

from farspan.arrays import Array, reciprocal


class Strength(NamedTuple):
    """Of `gains`."""

    taken: float  # of an item's share of noise
    outstanding: float  # a value's square, from which it is evidence for itself


# Taking more keeps more variance, but blurs the rare items that recommendations need.
MILD = Strength(0.6, 2)
# For a W that will be multiplied again. Its noise gives the rows of rare items new scores in every
# pass, and each new score shows more of its row.
STRICT = Strength(1.1, 5)
_LEAST_GAIN = 0.02
_OWN_EVIDENCE = 0.4  # what an outstanding value counts, beside its line's mean


def gains(lines: Array, strength: Strength = MILD) -> Array:
    """A factor for each value of float32 lines whose noise has variance 1.

    An item that belongs to one component has one large value, which its line's mean would drown.
    """
    squares = np.square(lines)
    power = squares.mean(axis=1, keepdims=True) + np.float32(1e-9)
    squares -= strength.outstanding
    own = 1 - max(strength.taken, 1) / (power + _OWN_EVIDENCE * squares.clip(0))
    factors: Array = np.maximum(own, np.maximum(1 - strength.taken / power, _LEAST_GAIN))
    return factors


def line_gains(lines: Array, deviations: Array) -> Array:
    """A factor for each line. It is 0 for nearly all that are only noise, to save their bits."""
    weights = reciprocal(len(deviations) * np.square(deviations))
    power = np.square(lines) @ weights.astype(np.float32)
    chance = np.float32(1 + 2 * np.sqrt(2 / len(deviations)))
    factors: Array = np.where(power > chance, 1 - 1 / np.maximum(power, chance), np.float32(0))
    return factors
