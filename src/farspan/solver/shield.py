"""Keeps entries out of the rounds that would show a single row's scores to other sites."""

import numpy as np

from farspan.solver.arrays import Array, reciprocal
from farspan.specs import Policy

SHORT_ROW = 7  # entries


def shielded(row: Array, rows: int, support: Array, policy: Policy, narrow: bool) -> Array:
    """Which entries to leave out, given each one's row and the rows at the site with its item."""
    hidden: Array = support < policy.min_support
    if policy.shield:
        lone = support == 1
        length = np.bincount(row, minlength=rows)
        exposed = (length <= SHORT_ROW) | (2 * np.bincount(row[lone], minlength=rows) > length)
        # In a scatter matrix, a lone item's line is its whole row.
        hidden |= lone & (exposed[row] | narrow)
    return hidden


def shield_cost(gain: Array, sums_of_squares: Array) -> float:
    """The share of captured variance that leaving entries out has cost, to first order.

    `gain[j]` is the squared length of the left-out entries' part of component j's residual.
    An EM step along it would add `gain[j] / sums_of_squares[j]` to that component.
    """
    total = sums_of_squares.sum()
    real = np.where(sums_of_squares > 1e-11 * total, sums_of_squares, 0)
    lost = float((gain * reciprocal(real)).sum())
    return lost / float(total + lost) if lost else 0.0
