"""Known issues of privacy's reported cost. The README lists each."""

import numpy as np
import scipy.sparse as sp

from farspan.sim.inprocess import fit
from farspan.specs import SolverSettings, Weighting
from tests.algorithm import tables
from tests.known.test_answers import known
from tests.privacy.test_figures import private
from tests.privacy.test_price import generated, with_crowds
from tests.privacy.test_trends import excess


@known("each may be a single row, so no marks match them, and heavy users are nearly as long")
def test_small_crowds_of_long_rows_are_priced():
    sites = with_crowds(generated(20_000, 400, 20), 4, 8, 3000, 1)
    assert excess(sites, private(sites, 8)) <= 0


def drawn(rng, *counts):
    """The cases below were drawn among others, which took these choices."""
    for count in counts:
        rng.integers(count)
    return rng


@known("a small site's strongest directions change with the components, which passes for a rise")
def test_nights_on_unchanged_rows_beside_small_sites_hunt_no_trend():
    rng, count = drawn(np.random.default_rng([3, 11]), 2, 2, 3, 2, 2, 3), 30_000
    tastes = rng.choice(8, count, p=rng.dirichlet(np.full(8, 4)))
    liked = drawn(rng, 2).integers(8, size=800) == np.arange(8)[:, None]
    shares = (1 + 3 * liked) * (np.arange(800) + 20) ** -0.6
    shares *= 15 / shares.sum(axis=1, keepdims=True)
    draws, activity = rng.random((count, 800), "f4"), rng.lognormal(0, 0.4, (count, 1))
    x = sp.csr_array(1.0 * (draws < shares.astype("f4")[tastes] * activity.astype("f4")))
    x.data *= drawn(rng, 6).integers(1, 6, x.nnz)
    places = rng.choice(6, count, p=[0.246] * 4 + [0.008] * 2)
    sites, result = [x[places == site] for site in range(6)], None
    for night in range(4):
        result = private(sites, 8, result, secret=1)
        assert not night or result.solution.quality.exposure < 0.05


def with_cliques(rng, rows):
    x = tables.ones(rng, rows, 200).toarray()
    for _ in range(rng.integers(1, 6)):
        users = rng.choice(rows, rng.integers(2, rows // 30), replace=False)
        items = rng.choice(200, rng.integers(2, 25), replace=False)
        x[users] *= rng.random() >= 0.5
        x[np.ix_(users, items)] = 1
    return x


@known("its 32 probes came out low, and its residuals lie among near ties")
def test_a_night_of_unit_rows_on_a_plateau_keeps_its_bound():
    rng = drawn(np.random.default_rng([29, 7]), 3, 3, 14, 6, 3, 4, 4)
    rng.random()
    old = with_cliques(drawn(rng, 4, 2), 40_000)
    rng.random()
    new = np.vstack([old, with_cliques(drawn(rng, 3, 10), 13_333)])
    settings, result = SolverSettings(seed=29, max_privacy_cost=1), None
    for x in old, new:
        rng = np.random.default_rng(29)
        places = rng.choice(3, len(x), p=rng.dirichlet(np.full(3, 0.3)))
        sites = [sp.csr_array(x[places == site]) for site in range(3)]
        how = {"weighting": Weighting(idf=True, row_norm="unit"), "parent": result, "warm": True}
        result = fit(sites, 24, settings, policy="private", secret=29, **how)
    weighted = new * result.idf
    weighted /= np.linalg.norm(weighted, axis=1, keepdims=True)
    assert excess([sp.csr_array(weighted)], result) <= 0
