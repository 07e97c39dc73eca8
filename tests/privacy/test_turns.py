"""A large job's quiet nights refine the components in turns."""

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.algorithm import layout
from farspan.algorithm.privacy import passes
from farspan.algorithm.privacy.pace import Pace
from farspan.inputs.generate import Recipe, matrix
from farspan.sim.inprocess import fit
from tests.privacy.trials import outcome

K, ROWS, COLUMNS = 40, 40_000, 500


@pytest.fixture(scope="module")
def first():
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(layout, "_SMALL_JOB_VALUES", 0)
        recipe = Recipe(3 * ROWS, COLUMNS, 30, sites=2, tastes=100, unevenness=1, values="binary")
        pools = [matrix(recipe, site) for site in range(2)]
        yield pools, fit([x[:ROWS] for x in pools], K, policy="private")


def night(sites, parent, monkeypatch):
    """Its result, and how many components each pass refined."""
    plans, summed = {}, passes.summed

    def spy(rows, guard, trail, plan, refine):
        plans[plan.number] = plan.components
        return summed(rows, guard, trail, plan, refine)

    with monkeypatch.context() as patch:
        patch.setattr(passes, "summed", spy)
        result = fit(sites, K, policy="private", parent=parent, warm=True)
    return result, list(plans.values())


def test_quiet_nights_take_turns_and_keep_the_cost(first, monkeypatch):
    pools, result = first
    cold, refined = outcome("", [x[:ROWS] for x in pools], result), 0
    for number in range(1, 5):
        sites = [x[number * ROWS // 50 :][:ROWS] for x in pools]
        result, components = night(sites, result, monkeypatch)
        assert 0 < sum(components) < K / 3
        refined += sum(components)
    assert refined >= K
    assert outcome("", sites, result).true < cold.true + 1e-3


def test_a_night_whose_items_have_all_changed_refines_all_components(first, monkeypatch):
    pools, parent = first
    order = np.argsort(pools[0].sum(axis=0))
    neighbours = np.empty(COLUMNS, int)
    neighbours[order] = np.roll(order.reshape(-1, 2), 1, axis=1).ravel()
    sites = [x[:ROWS][:, neighbours] for x in pools]
    result, components = night(sites, parent, monkeypatch)
    assert K in components
    assert outcome("", sites, result).true < 0.01


@pytest.mark.parametrize("every", [100, 10])
def test_a_trend_gets_through_even_in_a_turn(first, monkeypatch, every):
    monkeypatch.setattr(Pace, "can_wait", lambda *_: True)
    pools, parent = first
    rare = np.argsort(pools[0].sum(axis=0))[:15]
    fans = sp.csr_array(np.outer(np.arange(ROWS) % every == 0, np.isin(np.arange(COLUMNS), rare)))
    sites = [x[:ROWS].maximum(fans) for x in pools]
    result, components = night(sites, parent, monkeypatch)
    assert components[0] < K / 3
    assert outcome("", sites, result).true < 0.002
    assert np.square(result.components[:, rare].sum(axis=1)).sum() / len(rare) > 0.9
