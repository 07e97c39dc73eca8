"""A check of 16 components estimates the miss of them all."""

from pathlib import Path

import numpy as np
import pytest

with pytest.MonkeyPatch.context() as patch:
    patch.syspath_prepend(Path(__file__).parents[1] / "benchmarks")
    from real_night.check import Answer, Effort, check

K, COLUMNS = 200, 2000


class Diagonal:
    """A covariance whose first direction has a sixth of the variance, as in `night.py`."""

    variances = np.r_[40, np.linspace(1.5, 0.5, K - 1), np.geomspace(0.4, 1e-3, COLUMNS - K)]
    columns, mean, total_variance = COLUMNS, np.ones(COLUMNS), variances.sum()

    def __call__(self, directions):
        return directions * self.variances


def test_a_strong_first_component_s_gain_counts_once():
    rng, covariance = np.random.default_rng(0), Diagonal()
    w = np.linalg.qr(np.eye(COLUMNS, K) + rng.normal(0, 6e-4, (COLUMNS, K)))[0].T
    w[:, :K] = np.diag(np.linalg.norm(w[:, :K], axis=1))  # as Ritz vectors, they are not mixed
    along = np.square(w) @ covariance.variances
    answer = Answer(w, along, covariance.mean, covariance.total_variance)
    finding = check(covariance, answer, Effort(16), rng)
    missed = 1 - along.sum() / covariance.variances[:K].sum()
    assert finding.figures["missed"] == pytest.approx(missed, rel=0.05)
    assert not finding.faults
