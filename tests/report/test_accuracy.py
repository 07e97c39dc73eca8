"""The checker is right about exact PCA, and fails each kind of wrong answer."""

import numpy as np
import pytest
import scipy.sparse

from farspan.report.accuracy import Truth, check, exact_pca


def sparse_rows(rows, columns, seed=0):
    x = scipy.sparse.random_array((rows, columns), density=0.05, rng=seed).toarray()
    return x * (1 + 20 / np.arange(1, columns + 1))


def with_large_full_column(x):
    x[:, 3] = 1e5 + np.random.default_rng(1).standard_normal(len(x))
    return x


CASES = {
    "narrow": lambda: sparse_rows(300, 40),
    "few rows": lambda: sparse_rows(8, 90),
    "tall": lambda: sparse_rows(800, 620),
    "wide": lambda: sparse_rows(620, 800),
    "large mean": lambda: with_large_full_column(sparse_rows(700, 620)),
    "one dominant": lambda: sparse_rows(700, 620) * np.r_[1e3, np.ones(619)],
    "low rank": lambda: np.tile(sparse_rows(4, 620), (160, 1)),
    "tiny": lambda: sparse_rows(700, 620) * 1e-8,
    "zeros": lambda: np.zeros((700, 620)),
}


@pytest.mark.parametrize("case", CASES)
@pytest.mark.parametrize("centre", [True, False])
def test_exact_pca_matches_a_dense_svd(case, centre):
    x, k = CASES[case](), 5
    sites = [scipy.sparse.csr_array(x[:5]), x[5:], x[:0]]
    mean = x.mean(axis=0) * centre
    _, singular, axes = np.linalg.svd(x - mean, full_matrices=False)
    variances = singular**2 / (len(x) - 1)
    truth = exact_pca(sites, k, centre)
    np.testing.assert_allclose(truth.variances, variances[: k + 1], 1e-7, 1e-13 * variances[0])
    result = check(sites, axes[:k], variances[:k], mean.astype("f4"), truth, centre=centre)
    assert result.passes, result


def test_each_wrong_answer_fails(tmp_path):
    x, k = [sparse_rows(400, 60)], 4
    exact_pca(x, k + 3).save(tmp_path / "truth")
    truth = Truth.load(tmp_path / "truth")
    w, variances, mean = truth.components[:k], truth.variances[:k], truth.mean
    assert check(x, w, variances, mean, truth).passes

    swapped = check(x, truth.components[[0, 1, 2, 6]], variances, mean, truth)
    assert swapped.missed > 1e-3 and swapped.angle_degrees > 89
    wrong = [
        swapped,
        check(x, w, variances * 1.03, mean, truth),
        check(x, w[::-1], variances, mean, truth),
        check(x, w, variances, mean * (1 + 1e-6), truth),
        check(x, w * 1.002, variances, mean, truth),
        check(x, w * np.nan, variances, mean, truth),
    ]
    assert not any(result.passes for result in wrong)
