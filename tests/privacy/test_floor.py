"""The noise on a Gram matrix must not pass for variance."""

from types import SimpleNamespace

import numpy as np
import pytest

from farspan.algorithm import ritz
from farspan.algorithm.layout import Layout
from farspan.algorithm.privacy.floor import Floor
from farspan.inputs.generate import Recipe, matrix
from farspan.sim.inprocess import fit
from farspan.specs import SolverSettings

ROWS, SITES, ITEMS, STEPS = 4_000_000, 6, 600, 200


@pytest.mark.parametrize(
    ("new_part", "chained"), [(2e-4, 0), (2e-3, 0), (0.02, 0), (0.2, 0), (0.02, 1)]
)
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


def test_a_warm_job_with_many_rounds_keeps_its_last_components():
    """Smaller inputs do not show the fault: unchecked, this one gives a residual of 0.28."""
    recipe = Recipe(600_000, 10_000, 100, values="binary", planted=4)
    matrices, result = [matrix(recipe, site) for site in range(recipe.sites)], None
    for rounds in (None, 9):
        settings, warm = SolverSettings(rounds=rounds), result is not None
        result = fit(matrices, 100, settings, policy="private", secret=1, parent=result, warm=warm)
    w, centre = result.components.T, result.components @ result.mean.astype(np.float32)
    product = sum(rows.T @ (rows @ w - centre) for rows in matrices)
    inside = w.T @ product
    assert (np.linalg.norm(product - w @ inside, axis=0) / np.diag(inside)).max() < 0.1
