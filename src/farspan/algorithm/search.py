"""How hard the scouts have looked for a direction that the start was blind to."""

import numpy as np

from farspan.algorithm.layout import Layout
from farspan.algorithm.ritz import Spectrum
from farspan.arrays import Array, reciprocal


class Search:
    """Follows an imagined eigenvector u that lies outside the result.

    A scout starts from noise, so its squared overlap with u is about 1 / items. A step from w has
    the overlap (u'w) (u's eigenvalue / w's value - 1) / (w's residual). No unit vector can have an
    overlap above 1, so once the steps' would be far above that, there is no such u.
    """

    def __init__(self, layout: Layout, items: int) -> None:
        self._k = layout.k
        # In a warm job, the last scout follows the mean.
        random = slice(layout.m + layout.found_scouts, layout.width - bool(layout.inherited))
        self._basis: Array = np.eye(layout.width)[random] / np.sqrt(max(items, 1))  # for each scout
        self._steps = np.zeros_like(self._basis)

    def evidence(self, now: Spectrum, mix: Array, eigenvalue: float) -> float:
        """The squared overlap that the next steps of the spares and scouts would have with u.

        If the eigenvalue is 0, for not known, these steps count for nothing.
        """
        growth = (eigenvalue * reciprocal(now.values) - 1) * reciprocal(now.residuals)
        growth *= eigenvalue > 0
        self._steps = (self._basis @ mix * growth).clip(-1e50, 1e50)
        return float(np.square(self._steps[:, self._k :]).sum())

    def restart(self, kept: Array) -> None:
        """The basis becomes this mix of itself."""
        self._basis = self._basis @ kept

    def extend(self, wanted: Array) -> None:
        """These directions' steps join the basis."""
        self._basis = np.hstack([self._basis, self._steps[:, wanted]])
