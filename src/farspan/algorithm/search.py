"""Measures how thoroughly the rounds have searched for a component that the start lacked."""

from typing import NamedTuple

import numpy as np

from farspan.algorithm.layout import Layout
from farspan.algorithm.ritz import Spectrum
from farspan.arrays import Array, reciprocal


class _Steps(NamedTuple):
    """Those from the Ritz vectors [basis] @ mix."""

    mix: Array
    values: Array
    residuals: Array  # 0 where a step counts for nothing

    def overlaps(self, basis: Array, eigenvalue: float) -> Array:
        growth = (eigenvalue * reciprocal(self.values) - 1) * reciprocal(self.residuals)
        own: Array = (basis @ self.mix * growth).clip(-1e50, 1e50)
        return own


class Search:
    """Follows an imagined eigenvector u that lies outside the result.

    A scout starts from noise, so its squared overlap with u is about 1 / items. A step from w has
    the overlap (u'w) (u's eigenvalue / w's value - 1) / (w's residual). No unit vector can have an
    overlap above 1, so once the steps' would be far above that, there is no such u.

    The eigenvalue to rule out rises with the components, so each round follows u anew.
    """

    def __init__(self, layout: Layout, items: int, surplus: int = 0) -> None:
        """The first basis has `surplus` columns more than the layout, ahead of the scouts."""
        self._k = layout.k
        # In a warm job, the last scout follows the mean.
        random = slice(layout.m + layout.found_scouts, layout.width - bool(layout.inherited))
        scouts = np.eye(layout.width, surplus + layout.width, surplus)[random]
        self._first: Array = scouts / np.sqrt(max(items, 1))
        self._basis = self._first
        self._next = _Steps(*np.zeros((3, 0)))
        self._taken: list[_Steps] = []  # since the last restart

    def evidence(self, now: Spectrum, mix: Array, eigenvalue: float, trusted: bool) -> float:
        """The squared overlap that the next steps of the spares and scouts would have with u.

        Unless this round's figures are `trusted`, these steps count for nothing.
        """
        self._basis = self._first
        for steps in self._taken:
            self._basis = np.hstack([self._basis, steps.overlaps(self._basis, eigenvalue)])
        self._next = _Steps(mix.copy(), now.values, now.residuals * trusted)
        return float(np.square(self._next.overlaps(self._basis, eigenvalue)[:, self._k :]).sum())

    def restart(self, kept: Array) -> None:
        """The basis becomes this mix of itself, which begins with the Ritz vectors."""
        self._first, self._taken = self._basis @ kept, []
        self._next = self._next._replace(mix=np.eye(kept.shape[1], len(self._next.values)))

    def state(self) -> list[Array]:
        """What later rounds need, in a round that has restarted and extended the basis."""
        (steps,) = self._taken
        return [self._first, *steps]

    def resume(self, first: Array, *steps: Array) -> None:
        """Go on from a `state`."""
        self._first, self._taken = first, [_Steps(*steps)]

    def extend(self, wanted: Array) -> None:
        """These directions' steps join the basis."""
        self._taken.append(_Steps(*(a[..., wanted] for a in self._next)))
