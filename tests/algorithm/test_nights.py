"""A warm job starts from its parent's components and spares, and steps only where it must."""

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.algorithm import stop
from farspan.algorithm.layout import Layout
from farspan.algorithm.ritz import Spectrum
from farspan.inputs.generate import Recipe, matrix
from farspan.report.accuracy import check
from farspan.sim.inprocess import fit
from farspan.specs import SolverSettings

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


@pytest.mark.parametrize("policy", ["open", "secure"])
def test_nights_beside_a_strong_component_miss_less_than_they_state(policy):
    """Two thirds of the variance lie in one direction, and all directions drift alike."""
    rng, k, result = np.random.default_rng(3), 32, None
    variances = np.r_[2 * k, np.ones(k - 1), np.full(44, 0.02)]
    scores = np.linalg.qr(rng.normal(size=(150, len(variances))))[0] * np.sqrt(variances)
    axes = np.linalg.qr(rng.normal(size=(400, len(variances))))[0]
    for _ in range(8):
        axes += rng.normal(0, 0.0015, axes.shape)
        rows = [sp.csr_array(scores[site::3] @ axes.T, dtype="f4") for site in range(3)]
        result = fit(rows, k, parent=result, warm=True, policy=policy)
        accuracy = check(rows, result.components, result.solution.explained_variance, result.mean)
        assert accuracy.passes and accuracy.missed < result.solution.quality.missed_estimate


def test_a_night_goes_on_if_the_probes_may_understate_its_strong_component():
    """With half of the variance and twice the square that they show, it would miss 0.105%."""
    layout = Layout(10**5, 200, SolverSettings(), inherited=248)
    values = np.r_[199, np.ones(199), np.full(layout.width - 200, 0.01)]
    residuals, zero = np.full(layout.width, np.sqrt(7e-4)), np.zeros(layout.width)
    now = Spectrum(values, residuals, zero, zero + 1, np.zeros((32, layout.width)))
    verdict = stop.judge([now] * 2, 0, layout, 1e3)
    assert verdict.missed > 1.05e-3 and verdict.unmet and not verdict.searching
    assert verdict.loads[0, 0] > verdict.loads[0, 1:].sum()
