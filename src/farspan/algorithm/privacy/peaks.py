"""How much one row may add to a single component's squares.

A component may be one item, so the few that a row scores on can name its items. A bound on the
scores' length does not help, as all of that can lie on those few. So no row may add more than
the noise covers, nor stand far above the site's other rows on any component.
"""

import numpy as np

from farspan.algorithm.privacy import sizes
from farspan.algorithm.privacy.noise import Outlet
from farspan.algorithm.privacy.sizes import RowSizes
from farspan.arrays import Array

_OCTAVES, _LOWEST = 16, -2  # of scores in their deviations, from 2 ** _LOWEST down and up
_BEYOND = 2  # times a component's eighth largest score, by its octave
_CHEAP = 12  # deviations: up to here, a cap may be as far beyond the eighth largest of all scores
_MOST_SPARED = 16  # times the cap


def _sizes(own: RowSizes, white: Array) -> Array:
    """As loaded. A row with more entries than there are components cannot be solved for."""
    spared = (own.unknowns / white.shape[1]).clip(1, _MOST_SPARED)
    return np.asarray(abs(white) / (own.factors * spared).astype(white.dtype)[:, None])


def histograms(own: RowSizes, white: Array) -> Array:
    """Of the rows' largest scores, and then of each component's by octaves."""
    each, k = _sizes(own, white), white.shape[1]
    octaves = (np.frexp(each.clip(2.0 ** (_LOWEST - 1)))[1] - _LOWEST).clip(0, _OCTAVES - 1)
    counts = np.bincount((octaves + _OCTAVES * np.arange(k)).ravel(), minlength=k * _OCTAVES)
    return np.concatenate([sizes.histogram(each.max(axis=1)), counts])


def caps(outlet: Outlet, counts: Array) -> Array:
    """For each component, in its scores' deviations, from the `histograms`."""
    largest, octaves = counts[: sizes.RUNGS], counts[sizes.RUNGS :].reshape(-1, _OCTAVES)
    if not outlet.private:
        return np.full(len(octaves), np.inf)
    accompanied = (octaves[:, :0:-1].cumsum(axis=1) >= sizes.COMPANY).sum(axis=1)
    top = outlet.quantile("peak", 1, largest, 1)
    most = max(top, min(_BEYOND * top, _CHEAP))
    return np.asarray(np.minimum(_BEYOND * np.ldexp(1.0, accompanied + _LOWEST), most))


def weights(caps: Array, own: RowSizes, white: Array) -> Array:
    """The factors that bring the rows under those."""
    if not caps.all():
        return np.zeros(len(white))
    return sizes.weights((_sizes(own, white) / caps).max(axis=1), 1)
