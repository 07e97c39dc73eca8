"""The noise on a Gram matrix must not pass for variance."""

from types import SimpleNamespace

import numpy as np
import pytest

from farspan.algorithm import ritz
from farspan.algorithm.layout import Layout
from farspan.algorithm.privacy.floor import Floor
from farspan.specs import SolverSettings

ROWS, SITES, ITEMS, STEPS = 4_000_000, 6, 600, 200


@pytest.mark.parametrize(("new_part", "chained"), [(2e-4, 0), (2e-3, 0), (0.2, 0), (0.02, 1)])
def test_steps_nearly_inside_the_basis_raise_no_value_past_its_eigenvalue(
    monkeypatch, new_part, chained
):
    monkeypatch.setattr(ritz, "_CHUNK", 50)
    layout, random = Layout(ITEMS, 200, SolverSettings()), np.random.default_rng(0)
    m, eigenvalues = layout.m, 1 + 170 / np.arange(1, ITEMS + 1) ** 1.3
    eigenvalues[m:] = 0.5
    inside = random.normal(size=(m, STEPS)) / np.sqrt(m)
    outside = np.sqrt(new_part) * np.eye(ITEMS - m, STEPS)
    outside += chained * np.eye(ITEMS - m, STEPS, 50)  # mostly the last block's new part
    basis = np.hstack([np.eye(ITEMS, m), np.vstack([inside, outside])])
    scatter = basis.T @ (eigenvalues[:, None] * basis)
    lengths, draws = np.sqrt(np.diag(scatter)), np.triu(random.normal(size=scatter.shape))
    level = 2 * np.sqrt(m * SITES) / ROWS  # as the sites add it
    scatter += level * (draws + np.triu(draws, 1).T) * lengths * lengths[:, None]

    columns = SimpleNamespace(
        rows=ROWS, private_sites=SITES, used_count=ITEMS, inverse_scale_squares=ITEMS
    )
    floor = Floor(1.0, columns, layout)
    unit = ritz.orthonormal(basis.T @ basis, True, floor.least_new)
    values, _ = ritz.eigenpairs(floor.cautious(scatter), unit, layout.k)
    np.testing.assert_allclose(values, eigenvalues[: layout.k], rtol=0.01)
