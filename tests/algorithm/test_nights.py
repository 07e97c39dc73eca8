"""A warm job starts from its parent's components and spares, and steps only where it must."""

import numpy as np
import pytest

from farspan.algorithm.layout import Layout
from farspan.inputs.generate import Recipe, matrix
from farspan.report.accuracy import check
from farspan.sim.inprocess import fit

K = 24
RECIPE = Recipe(30_000, 4000, 60, sites=3, tastes=60)
SITES = [matrix(RECIPE, site) for site in range(RECIPE.sites)]


@pytest.fixture(autouse=True)
def as_a_large_job(monkeypatch):
    monkeypatch.setattr(Layout, "small", False)


def night(changed, parent):
    """A window of three quarters of the rows, moved on by a share of itself."""
    rows = [x[int(changed * 0.75 * x.shape[0]) :][: 3 * x.shape[0] // 4] for x in SITES]
    result = fit(rows, K, parent=parent, warm=True)
    assert check(rows, result.components, result.solution.explained_variance, result.mean).passes
    return result


def step_bytes(result):
    sizes = result.mail.bytes_by_kind()
    return sizes["residual"] + sizes["step"]


def test_a_version_keeps_spares_that_are_orthonormal_to_its_components():
    cold = night(0, None)
    both = np.hstack([cold.components.T, cold.spares])
    assert both.shape[1] > K
    assert np.allclose(both.T @ both, np.eye(both.shape[1]), atol=5e-3)


def test_a_night_sends_the_less_the_less_has_changed():
    cold = night(0, None)
    still, usual, busy = (step_bytes(night(changed, cold)) for changed in (0, 0.02, 0.2))
    assert still < usual < busy
    assert usual < 0.6 * step_bytes(cold)


def test_a_parent_without_spares_has_a_child_with_them():
    cold = night(0, None)
    assert night(0.02, cold._replace(spares=None)).spares.shape == cold.spares.shape
