"""A night whose rows have lost most of what its parent found is not refused."""

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.sim.inprocess import fit
from farspan.specs import SolverSettings
from tests.algorithm import sweep
from tests.engine.harness import split, tastes


@pytest.mark.parametrize("plays", [18, 21, 24, 27, 30])
def test_components_stay_orthonormal_once_the_item_behind_one_is_withdrawn(plays):
    rows = tastes(4000, 2000)
    fans = rows[:, [np.bincount(rows.indices).argmax()]]
    parent = fit(split(sp.hstack([rows, plays * fans])), 8)
    sites = split(sp.hstack([rows, 0 * fans]))
    night = fit(sites, 8, parent=parent, warm=True)
    assert sweep.faults(sites, night, SolverSettings()) == []
    w = night.components.astype(float)
    assert abs(w @ w.T - np.eye(8)).max() < 2e-4


@pytest.mark.parametrize("rank", [2, 3])
def test_rows_of_a_rank_under_k_end_in_a_few_rounds(rank):
    rows = tastes(12_000, 2000, 40)
    rows.data = np.random.default_rng(0).lognormal(3, 1.2, rows.nnz).round(2)
    parent = fit(split(rows), 5)
    sites = split(sp.vstack([rows[:rank], sp.csr_array((12_000 - rank, 2000))]))
    for settings in (SolverSettings(seed=seed) for seed in range(12)):
        night = fit(sites, 5, settings, parent=parent, warm=True).solution
        assert np.count_nonzero(night.explained_variance) == rank and night.rounds < 8
        assert sum(night.explained_variance) == pytest.approx(night.total_variance, rel=1e-3)
