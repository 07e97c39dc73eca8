"""The variances of outsized rows say nothing of their items."""

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.algorithm.privacy import outsized
from tests.privacy.test_figures import private


@pytest.mark.parametrize("rows", [40_000, 390], ids=["a large site", "a small one"])
def test_they_are_the_same_whichever_items_a_row_has(monkeypatch, rows):
    """Each item is a direction by itself, whose variance without that row the moments tell."""
    rng, shown, found = np.random.default_rng(0), outsized.shown, []
    usual = [1.0 * (rng.random((n, 60)) < 0.5 / np.arange(1, 61)) for n in (40_000, rows)]
    monkeypatch.setattr(outsized, "_UNLIKE", 0)  # or a small site's usual rows would be left out
    monkeypatch.setattr(outsized, "shown", lambda *a: found.append(a[1]) or shown(*a))
    for items in [3, 5, 7], [40, 50, 55]:
        row = np.zeros(60)
        row[items] = 15, 11, 11
        result = private([sp.csr_array(usual[0]), sp.csr_array(np.vstack([usual[1], row]))], 3)
        assert np.square(result.components[:, :3]).sum() > 2.9
    first, second = (figures / figures.max() for figures in found if figures.any())
    np.testing.assert_allclose(first, second, atol=0.01)
