"""Open bugs of the longest rows."""

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.errors import Refused
from farspan.sim.inprocess import fit
from farspan.specs import SolverSettings
from tests.engine.harness import tastes


@pytest.mark.xfail(strict=True, raises=(AssertionError, Refused), reason="scores sum in float32")
def test_a_row_of_three_million_ones_has_its_variance():
    (rows := tastes(200, 1000)).resize(200, 3_000_000)
    rows = sp.vstack([rows, sp.csr_array(np.ones((1, rows.shape[1])))]).tocsr()
    gram = (rows @ rows.T).toarray()
    gram -= gram.mean(axis=0)
    exact = np.linalg.eigvalsh(gram - gram.mean(axis=1, keepdims=True))[-1] / 200
    found = fit([rows], 1, SolverSettings(rounds=1)).solution.explained_variance
    assert found[0] == pytest.approx(exact, rel=1e-3)
