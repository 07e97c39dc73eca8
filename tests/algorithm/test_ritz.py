"""Rayleigh-Ritz on a basis that grows."""

import numpy as np

from farspan.algorithm.ritz import Span, eigenpairs


def test_a_span_that_grows_by_blocks_has_the_ritz_pairs_of_its_whole_basis():
    rng = np.random.default_rng(0)
    spectrum, basis = 1 / np.arange(1, 901), rng.normal(size=(900, 330)) / 30
    basis[:, 35] = basis[:, 2] - basis[:, 31]  # adds nothing, across two blocks
    scatter, overlap, span = basis.T * spectrum @ basis, basis.T @ basis, Span()
    for size in 30, 40, 330:
        span = span.extended(scatter[:size, :size], overlap[:size, :size], precise=False)
    values, mix = eigenpairs(span, 5)
    axes, vectors = np.linalg.qr(np.delete(basis, 35, axis=1))[0], basis @ mix
    assert span.unit.shape == (330, 329)
    assert np.allclose(values, np.linalg.eigvalsh(axes.T * spectrum @ axes)[::-1][:5])
    assert np.allclose(vectors.T * spectrum @ vectors, np.diag(values))
    assert np.allclose(vectors.T @ vectors, np.eye(5))
