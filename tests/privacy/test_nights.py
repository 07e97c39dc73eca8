"""Private nights whose parent was averaged."""

import numpy as np

from farspan.inputs.generate import Recipe, matrix
from farspan.sim.inprocess import fit
from farspan.specs import SolverSettings

K = 32


def test_a_night_does_not_split_the_strongest_component():
    """A heavy item's average dwarfs its loadings. On fewer rows, rounding keeps both."""
    recipe = Recipe(100_000, 300_000, 50, sites=3, seed=31, unevenness=1.5)
    pools, settings = (
        [matrix(recipe, site) for site in range(3)],
        SolverSettings(max_privacy_cost=1),
    )

    def job(share, parent=None):
        sites = [x[: int(share * x.shape[0])] for x in pools]
        options = {"policy": "private", "secret": 31, "threads": 2}
        return fit(sites, K, settings, parent=parent, warm=bool(parent), **options)

    first = job(0.94)
    averaged = job(0.96, first)
    assert averaged.spares.shape[1] == K + 1
    night = job(0.98, averaged).solution
    np.testing.assert_allclose(night.explained_variance, first.solution.explained_variance, 0.05)
    assert night.quality.privacy_cost < 0.03
