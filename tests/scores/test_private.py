"""Under `private`, rare items are unresolved, and long rows are bounded in the job alone."""

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.specs import Weighting
from tests.scores.support import check, check_picks, read, sites_in, users

X = users(20_000)
X.resize(20_000, 3000)
X = sp.csr_array(X + sp.random_array(X.shape, density=2e-4, rng=0, dtype="f4"))
X = sp.csr_array(sp.vstack([10 * X[:5], X[5:]]))


@pytest.fixture(scope="module")
def sites(tmp_path_factory):
    with sites_in(tmp_path_factory.mktemp("private"), "private") as sites:
        yield sites


@pytest.mark.parametrize(
    ("name", "weighting"),
    [("raw", Weighting()), ("unit", Weighting(values="log1p", idf=True, row_norm="unit"))],
)
def test_scores_and_picks_are_those_of_the_model(sites, tmp_path, name, weighting):
    row_keys = sites.fill(name, X)
    model = sites.fit(f"{name}-model", name, weighting=weighting)
    assert 0 < np.mean(model.lookup_columns(range(3000)).resolved) < 1
    sites.scores.write(model.name, tmp_path / "out", top=5)
    check(lines := read(tmp_path / "out"), model, row_keys, X)
    check_picks([lines[key]["picks"] for key in row_keys[:100]], model, X[:100], 5)
    found = sites.scores.lookup(model.name, row_keys[:9], top=5).rows
    check({row.key: {"scores": row.scores} for row in found}, model, row_keys[:9], X[:9])
    none, all_five = sites.scores.evaluate(model.name, [0, 5]).trials
    assert all_five.recall > none.recall > 0 and all_five.variance > none.variance == 0
