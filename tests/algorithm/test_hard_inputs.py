"""A quick share of the trials in `trials.py`."""

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.algorithm import coordinator, loop, stop, textbook
from farspan.algorithm.decision import columnwise
from farspan.algorithm.layout import Layout, Slope
from farspan.algorithm.ritz import Spectrum
from farspan.algorithm.search import Search
from farspan.errors import Refused
from farspan.inputs.generate import Recipe, matrix
from farspan.report.accuracy import check
from farspan.sim.inprocess import fit
from farspan.specs import SolverSettings
from tests.algorithm import hard_inputs
from tests.algorithm.trials import trial


def passes(sites, result, loss=1e-3):
    variances = result.solution.explained_variance
    return check(sites, result.components, variances, result.mean, loss=loss).passes


@pytest.mark.parametrize("seed", range(2 * len(hard_inputs.FAMILIES)))
def test_each_family_meets_the_contract_cold_and_warm(seed):
    outcome = trial(seed, most_k=12)
    assert outcome.verdict == "met", outcome


def test_a_loose_loss_leaves_each_components_limits_as_they_are():
    sites = hard_inputs.flat_noise(np.random.default_rng(0), 20, 3)
    assert passes(sites, fit(sites, 20, SolverSettings(loss=0.1)), loss=0.1)


@pytest.mark.parametrize(("method", "module"), [("fast", coordinator), ("textbook", textbook)])
def test_a_job_that_runs_out_of_rounds_is_refused_unless_they_are_fixed(
    method, module, monkeypatch
):
    sites = hard_inputs.flat_noise(np.random.default_rng(0), 20, 3)
    monkeypatch.setattr(module, "MOST_ROUNDS", 1)
    with pytest.raises(Refused, match="missed its accuracy contract after 1 rounds"):
        fit(sites, 20, SolverSettings(method=method))
    assert fit(sites, 20, SolverSettings(method=method, rounds=2)).solution.rounds == 2


def test_unrounded_components_past_the_rank_have_no_variance():
    random = np.random.default_rng(0)
    x = random.integers(-3, 4, (400, 60)) @ random.integers(-3, 4, (60, 700))
    sites = hard_inputs.deal(x.astype(np.float32), 3, random)
    result = fit(sites, 80, SolverSettings(method="float32"))
    assert passes(sites, result)
    assert np.allclose(result.components @ result.components.T, np.eye(80), atol=1e-3)


def test_a_flat_spectrum_gets_a_wider_block_and_takes_fewer_rounds(monkeypatch):
    recipe = Recipe(2400, 12_000, 300, "equal", sites=4, values="real", tastes=24)
    sites = [matrix(recipe, site) for site in range(recipe.sites)]
    wide = fit(sites, 12)
    monkeypatch.setattr(Layout, "m", 20)
    assert passes(sites, wide)
    assert wide.solution.rounds < fit(sites, 12).solution.rounds


def test_near_ties_that_lack_the_same_direction_go_on():
    """The spares are those of a night that missed its contract: one mix of them rose 5%."""
    layout = Layout(3000, 3, SolverSettings(loss=0.01))
    values = np.r_[1.085, 1.027, 1, 0.977, 0.973, 0.921, 0.915, 0.887, 0.873, 0.819, 0.792]
    residuals = np.r_[0.003, 0.003, 0.003, 0.069, 0.059, 0.112, 0.047, 0.098, 0.038, 0.07, 0.07]
    values, residuals = (np.pad(a, (0, layout.scouts)) for a in (values, residuals))

    def unmet(sketch):
        now = Spectrum(values, residuals, 0 * residuals, np.ones(layout.width), sketch)
        return stop.judge([now] * 4, 0, layout, 1e3).unmet

    apart = np.eye(32, layout.width)
    assert unmet(apart) is None
    assert unmet(apart[:, [0] * layout.width]) is not None


def test_a_night_with_much_room_asks_for_more_evidence():
    """The figures are those of a night on Gowalla that stopped without its trend."""
    layout = Layout(3000, 31, SolverSettings(), inherited=39)
    values = np.r_[np.linspace(2, 1.03, 29), 1.01, 1, np.full(layout.width - 31, 0.89)]
    residuals = np.full(layout.width, 1e-3)
    now = Spectrum(values, residuals, residuals, np.ones(layout.width), np.eye(32, layout.width))
    assert stop.judge([now] * 3, 1.11, layout, 11).searching
    assert stop.judge([now] * 3, 1.11, layout, 70).unmet is None


def test_dominant_directions_cost_no_rounds_and_stay_out_of_the_steps(monkeypatch):
    """Four groups of heavy items, with 10,000 times the variance of the last component."""
    recipe, random = Recipe(60_000, 12_000, 100, "equal", 3, tastes=64), np.random.default_rng(0)
    plain = [matrix(recipe, site) for site in range(recipe.sites)]
    heavy = [30.0 * (random.random((x.shape[0], 4)) < 0.04).repeat(16, 1) for x in plain]
    sites = [sp.hstack([x, sp.csr_array(y)], "csr") for x, y in zip(plain, heavy, strict=True)]
    strengths = []

    class Watched(coordinator.Coordinator):
        def decide(self, scatter_rows, overlap_rows):
            decision = super().decide(scatter_rows, overlap_rows)
            own = np.diag(scatter_rows[:, -len(scatter_rows) :])
            strengths.append(np.median(own) / columnwise(decision).values[-1])
            return decision

    monkeypatch.setattr(Layout, "small", False)
    monkeypatch.setattr(loop, "Coordinator", Watched)
    result = fit(sites, 32)
    assert passes(sites, result)
    assert result.solution.rounds == 3
    assert strengths[-1] < 100


def test_a_gentle_spectrum_gets_more_spares_and_a_night_keeps_them():
    sites = hard_inputs.flat_noise(np.random.default_rng(0), 24, 2)
    cold = fit(sites, 24)
    warm = fit(sites, 24, parent=cold, warm=True)
    gentle = Layout(sites[0].shape[1], 24, SolverSettings(), spectrum=Slope.GENTLE)
    assert cold.spares.shape[1] == warm.spares.shape[1] == gentle.m - 24 > 8
    assert passes(sites, cold)
    assert passes(sites, warm)


def test_the_evidence_does_not_depend_on_the_level_that_earlier_rounds_sought():
    layout = Layout(10_000, 2, SolverSettings())
    ones = np.ones(layout.width)
    now = Spectrum(ones, ones / 2, ones, ones, ones)

    def evidence(first_level):
        search = Search(layout, layout.columns)
        search.evidence(now, np.eye(layout.width), first_level, True)
        search.extend(np.arange(layout.width))
        return search.evidence(now, np.eye(2 * layout.width)[:, layout.width :], 3, True)

    assert evidence(1.5) == evidence(3) == pytest.approx(layout.scouts * 4**4 / layout.columns)


def test_a_secure_night_waits_for_a_trend_whose_residual_the_probes_understate():
    outcome = trial(11000655, [hard_inputs.power_law], policy="secure")
    assert outcome.verdict == "met", outcome
