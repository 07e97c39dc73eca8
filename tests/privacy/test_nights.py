"""Private nights whose parent was averaged."""

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.algorithm.privacy import dose
from farspan.inputs.generate import Recipe, matrix
from farspan.sim.inprocess import fit
from farspan.specs import SolverSettings

K = 32


@pytest.mark.parametrize("loud", [False, True], ids=["its own loop", "the loud loop"])
def test_a_night_does_not_split_the_strongest_component(monkeypatch, loud):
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

    if loud:
        monkeypatch.setattr(dose, "is_loud", lambda *_: True)
    first = job(0.94)
    averaged = job(0.96, first)
    assert not loud or averaged.spares.shape[1] == K + 4  # with its variance, and three counts
    night = job(0.98, averaged).solution
    np.testing.assert_allclose(night.explained_variance, first.solution.explained_variance, 0.05)
    assert night.quality.privacy_cost < 0.03


@pytest.mark.parametrize("secret", range(3))
def test_the_means_noise_does_not_pass_for_a_component(secret):
    """The scout follows it. Once chosen, it made nine tenths of the items unresolved."""
    recipe = Recipe(2000, 8000, 30, sites=4, tastes=20, values="binary")
    sites, settings = (
        [matrix(recipe, site) for site in range(4)],
        SolverSettings(max_privacy_cost=1),
    )
    first = fit(sites, K, settings, policy="private", secret=secret)
    night = fit(sites, K, settings, policy="private", secret=secret, parent=first, warm=True)
    before, after = first.solution, night.solution
    assert after.quality.resolved_items > 0.9 * before.quality.resolved_items
    old, new = ((sp.vstack(sites) @ each.components.T).var(axis=0).sum() for each in (first, night))
    assert new > 0.98 * old
    assert sum(after.explained_variance) > 0.98 * sum(before.explained_variance)
