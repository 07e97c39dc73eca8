"""The components' final order and signs, and how they relate to the parent version's."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from farspan.solver.arrays import Array

_SAME_AXIS = 0.5  # a component this close to one of the parent's takes its sign


class Orientation(NamedTuple):
    """`rotation` (k, parent's k) takes scores onto the parent's axes."""

    signs: Array
    drift_radians: list[float] | None = None
    rotation: bytes | None = None


def extreme(rows: Array | Sequence[Array]) -> Array:
    """Each column's entry of largest magnitude; a tie goes to the positive one."""
    high, low = np.max(rows, axis=0), np.min(rows, axis=0)
    chosen: Array = np.where(high >= -low, high, low)
    return chosen


def orient(extremes: Array, overlap: Array | None) -> Orientation:
    """Make each component's largest loading positive, unless it continues one of the parent's.

    `overlap` is W' (the parent's W).
    """
    signs = np.where(extremes < 0, -1.0, 1.0)
    if overlap is None:
        return Orientation(signs)
    closest = extreme(overlap.T)
    signs = np.where(abs(closest) > _SAME_AXIS, np.sign(closest), signs)
    left, cosines, right = np.linalg.svd(overlap * signs[:, None], full_matrices=False)
    # Whole microradians, since arccos differs in its last bits between CPUs.
    drift = np.round(np.arccos(np.minimum(cosines, 1)), 6)
    return Orientation(signs, drift.tolist(), (left @ right).astype("<f4").tobytes())
