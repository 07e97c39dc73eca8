"""A version against exact PCA of the rows that it should have."""

from collections.abc import Iterator

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import LinearOperator, eigsh

from farspan.report.exact import bounded
from farspan.versions.api import Manifest

MOST_BOUND_COST = 0.002


def _best(rows: sparse.csr_array, count: int) -> tuple[np.ndarray, np.ndarray]:
    mean = rows.mean(axis=0)

    def covariance(v: np.ndarray) -> np.ndarray:
        return rows.T @ (rows @ v - mean @ v) / (rows.shape[0] - 1)

    operator = LinearOperator((len(mean), len(mean)), covariance, dtype=float)
    values, vectors = eigsh(operator, count, which="LA", tol=1e-9)
    return values[::-1], vectors[:, ::-1]


def _captured(rows: sparse.csr_array, span: np.ndarray) -> float:
    return (rows @ span).var(axis=0, ddof=1).sum()


def broken_terms(manifest: Manifest, table: np.ndarray, pooled: sparse.csr_array) -> Iterator[str]:
    """Of the accuracy contract, or under noise of the bound that replaces it."""
    solution, loss = manifest.solution, manifest.settings.loss
    true_rows, [pooled] = pooled, bounded([pooled], solution.row_bound)
    k, components, mean = solution.k, table[:, :-1].astype(float), pooled.mean(axis=0)
    values, vectors = _best(pooled, k + 1)
    span = np.linalg.qr(components)[0]
    missed = 1 - _captured(pooled, span) / values[:k].sum()
    private = solution.quality.exposure is not None
    if missed > (most := loss + private * (1.25 * solution.quality.privacy_cost + 0.001)):
        yield f"{manifest.job} misses {missed:.3%} of the variance, and may miss {most:.3%}"
    if private:
        cost = 1 - _captured(true_rows, vectors[:, :k]) / _best(true_rows, k)[0].sum()
        if cost > MOST_BOUND_COST:
            yield f"the row bound of {manifest.job} costs the true rows {cost:.3%}"
        return
    if (error := np.abs(solution.explained_variance / values[:k] - 1).max()) > 0.02:
        yield f"a variance of {manifest.job} is off by {error:.1%}"
    clear = vectors[:, values >= 1.1 * values[k]]
    if (np.linalg.norm(span.T @ clear, axis=0) < np.cos(np.radians(10))).any():
        yield f"a clear component is over 10 degrees from the span of {manifest.job}"
    if not np.allclose(table[:, -1], mean, 2e-7, 0):
        yield f"the mean of {manifest.job} is not exact"
