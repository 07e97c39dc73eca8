"""Under a row norm, the mean is exact to float32 even for an item whose terms are all small."""

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.report.accuracy import MAX_MEAN_ERROR
from farspan.sim.inprocess import fit
from farspan.specs import SolverSettings, Weighting
from tests.algorithm.awkward import weighted


@pytest.mark.parametrize(
    ("columns", "top", "how"),
    [
        (1000, 60_000, Weighting(row_norm="unit")),
        (1000, 3000, Weighting(row_norm="clip", max_norm=500)),
        (60_000, 5, Weighting(values="log1p", idf=True, row_norm="unit")),
    ],
)
def test_single_plays_in_long_rows_have_an_exact_mean(columns, top, how):
    rng = np.random.default_rng(0)
    x = (rng.random((160, columns)) < 0.3) * rng.integers(1, top + 1, (160, columns))
    x[:, :160] = np.eye(160)
    sites = [sp.csr_array(own, dtype=float) for own in np.split(x, 2)]
    mean = fit(sites, 2, SolverSettings(rounds=1), weighting=how).mean
    np.testing.assert_allclose(mean, weighted(sites, how)[0].mean(axis=0), MAX_MEAN_ERROR)
