"""The matrices that grow with k squared count towards a node's memory."""

import pytest

from farspan.algorithm import layout, loop
from farspan.jobs.footprint import Size, footprint
from farspan.runtime.memory import Room
from farspan.sim.inprocess import fit
from farspan.specs import SolverSettings
from tests.engine.harness import tastes
from tests.jobs.test_footprint import GIB, TB, demand


def need(k, budget_bytes, columns=8000):
    rooms = [Room(1, budget_bytes, 64 * GIB, TB)] * 3
    return footprint(demand(columns, k), Size(3000, 120_000, 1), rooms, private=False)


def test_a_plan_states_them_and_a_budget_that_cannot_hold_them_is_refused():
    assert need(800, 4 * GIB).memory_bytes > 1.4 * GIB  # a node took 1,358 MiB
    assert not need(800, 4 * GIB).doubt
    short = need(800, GIB)
    assert "lower k" in short.lack
    assert not need(800, short.memory_bytes).doubt


@pytest.mark.parametrize(("k", "budget_bytes", "columns"), [(200, 2**20, 8000), (1024, GIB, 1100)])
def test_a_usual_k_or_a_narrow_dataset_is_not(k, budget_bytes, columns):
    assert need(k, budget_bytes, columns).fits


def test_a_budget_that_fits_a_cold_job_fits_its_warm_successor():
    def need(warm, budget_bytes):
        rooms = [Room(1, budget_bytes, 64 * GIB, TB)] * 3
        return footprint(demand(8000, 240, warm), Size(3000, 120_000, 1), rooms, private=False)

    least_bytes = need(False, GIB).least_budget_bytes
    assert need(True, least_bytes).fits and need(False, least_bytes).fits


def test_a_machine_that_cannot_hold_them_is_refused_whatever_its_budget():
    rooms = [Room(1, 64 * GIB, GIB, TB)] * 3
    assert "of memory" in footprint(demand(8000, 800), Size(3000, 120_000, 1), rooms, False).lack


def test_a_job_is_as_good_if_its_basis_restarts_every_round(monkeypatch):
    """As that of a large k does."""
    rows, settings = (
        [tastes(2000, 1500, groups=80, seed=n) for n in (0, 1)],
        SolverSettings(loss=1e-5),
    )
    deep = fit(rows, 40, settings).solution
    monkeypatch.setattr(layout, "_DEEPEST_BASIS", 0)
    shallow = fit(rows, 40, settings).solution
    assert sum(shallow.explained_variance) == pytest.approx(sum(deep.explained_variance), rel=1e-5)
    assert 3 < shallow.rounds <= 1.5 * deep.rounds


def test_a_site_keeps_no_mix_of_an_earlier_round(monkeypatch):
    held, step = [], loop._step

    def counted(rows, sums, round, state, decision):
        held.append(sum(mix._value is not None for mix in state.mixes))
        step(rows, sums, round, state, decision)

    monkeypatch.setattr(loop, "_step", counted)
    fit([tastes(500, 400, 10)] * 2, 4, SolverSettings(rounds=4))
    assert held == [0] * 8
