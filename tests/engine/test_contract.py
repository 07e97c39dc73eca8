"""The accuracy contract, against exact float64 PCA, on data that is meant to break it."""

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.errors import BadInput, Refused
from farspan.sim.inprocess import fit
from farspan.specs import SolverSettings, Weighting
from farspan.weighting import inverse_frequency, weigh
from tests.engine.harness import Run, split, tastes


def rng():
    return np.random.default_rng(7)


def with_columns(matrix, dense):
    return sp.hstack([sp.csr_array(dense), matrix.astype(np.float64)], format="csr")


def between_sites_only():
    return [np.tile(rng().random((3, 400))[site], (200 + site, 1)) for site in range(3)], 2


def buried_direction():
    """Each site has 40 private directions above the shared one, which leads only in the sum."""
    random, sites = rng(), []
    for site in range(3):
        x = sp.lil_array((4100, 1300))
        for direction in range(41):
            first = 0 if direction == 40 else 10 + 10 * (40 * site + direction)
            size = 0.85 if direction == 40 else 1.3 - direction / 150
            scores = random.choice([-size, size], 100)
            x[100 * direction : 100 * direction + 100, first : first + 10] = scores[:, None]
        sites.append(x)
    return sites, 8


def full_columns(level):
    return split(with_columns(tastes(3000, 900), level + rng().normal(size=(3000, 5)))), 12


def dominant_direction():
    x = tastes(3000, 900)
    spike = np.outer(rng().normal(size=3000), 1000 * rng().random(30) / 3)
    return split(with_columns(x, spike)), 10


def dominant_everywhere():
    random = rng()
    x = random.normal(size=(1500, 300)) * 0.98 ** np.arange(300)
    axis = random.normal(size=300)
    return split(x + 1000 * np.outer(random.normal(size=1500), axis / np.linalg.norm(axis))), 10


def near_ties(spread=0.02, k=32):
    random = rng()
    group = np.arange(12000) % 240
    columns = (5 * group[:, None] + np.arange(5)).ravel()
    scores = random.choice([-1.0, 1.0], 12000) * (1 + spread * random.random(240))[group]
    x = sp.csr_array((scores.repeat(5), (np.arange(12000).repeat(5), columns)))
    return split(x + 0.1 * sp.random_array(x.shape, density=0.005, rng=random)), k


def signed_groups(sizes, rows_each, columns, random):
    """Each group has five items of its own, and rows of either sign."""
    group = np.arange(len(sizes)).repeat(rows_each)
    scores = np.resize([-1.0, 1.0], len(group)) * sizes[group]
    entries = scores.repeat(5) * (1 + 0.05 * random.normal(size=5 * len(group)))
    at = np.arange(len(group)).repeat(5), (5 * group[:, None] + np.arange(5)).ravel()
    return sp.csr_array((entries, at), (len(group), columns))


def low_rank(rank, columns):
    random = rng()
    x = random.integers(-3, 4, (900, rank)) @ random.integers(-3, 4, (rank, columns))
    return split(x.astype(np.float32)), 10


def low_rank_with_faint_noise():
    random = rng()
    x = random.integers(-3, 4, (900, 2)) @ random.integers(-3, 4, (2, 500))
    return split(x + 0.01 * random.normal(size=x.shape)), 4


def with_empty_parts():
    x = sp.hstack([tastes(2500, 700), sp.csr_array((2500, 2300))])
    x = sp.vstack([x, sp.csr_array((500, 3000))])
    return split(x, (0.6, 0, 0.4)), 10


CASES = {
    "heavy tails": lambda: (split(tastes(6000, 4000)), 32),
    "equal popularity": lambda: (split(sp.random_array((6000, 1500), density=0.01, rng=1)), 16),
    "one component": lambda: (split(tastes(3000, 900)), 1),
    "between sites only": between_sites_only,
    "buried direction": buried_direction,
    "full columns near 1e5": lambda: full_columns(1e5),
    "full columns near 1e9": lambda: full_columns(1e9),
    "dominant direction": dominant_direction,
    "dominant in every column": dominant_everywhere,
    "one column 5000x the rest": lambda: (
        split(with_columns(tastes(3000, 900), 5000 * rng().normal(size=(3000, 1)))),
        10,
    ),
    "near ties": near_ties,
    "nearer ties, few components": lambda: near_ties(0.003, 4),
    "low rank with faint noise": low_rank_with_faint_noise,
    "rank below k, wide": lambda: low_rank(3, 500),
    "rank below m, wide": lambda: low_rank(13, 500),
    "rank below k, narrow": lambda: low_rank(3, 20),
    "fewer rows than k": lambda: (split(rng().random((10, 200))), 12),
    "all zeros": lambda: (split(sp.csr_array((300, 2000))), 5),
    "few used columns": lambda: (
        split(sp.hstack([tastes(500, 4, 2, 2), (sp.csr_array((500, 1500)))])),
        8,
    ),
    "empty rows, columns and site": with_empty_parts,
    "two columns": lambda: (split(rng().normal(size=(300, 2)) @ [[1, 2], [0, 1]]), 1),
    "k = D": lambda: (split(rng().normal(size=(600, 40)) * np.arange(1, 41)), 40),
    "barely wide": lambda: (split(rng().normal(size=(90, 30)) * np.arange(1, 31)), 4),
    "near 1e-8": lambda: (split(tastes(3000, 900) * 1e-8), 10),
    "near 1e9": lambda: (split(tastes(3000, 900) * 1e9), 10),
    "near 1e-60": lambda: (split(tastes(3000, 900).astype(np.float64) * 1e-60), 10),
}


@pytest.mark.parametrize("case", CASES)
def test_meets_the_contract_and_its_estimate_holds(open_sites, case):
    run = Run(open_sites, *CASES[case]())
    model = run.fit()
    accuracy, estimate = run.accuracy(model), model.manifest.solution.quality.missed_estimate
    print(case, model.manifest.solution.rounds, estimate, accuracy)
    assert accuracy.passes, accuracy
    assert accuracy.missed <= max(2 * estimate, 1e-4)
    w = model.components_.astype(np.float64)
    assert np.allclose(w @ w.T, np.eye(len(w)), atol=1e-3)
    assert (np.diff(model.explained_variance_) <= 0).all()
    assert (w.max(axis=1) >= -w.min(axis=1)).all()


@pytest.mark.parametrize("method", ["textbook", "float32"])
def test_other_methods_agree(open_sites, method):
    run = Run(open_sites, split(tastes(3000, 900)), 10)
    assert run.accuracy(run.fit(SolverSettings(method=method))).passes


def test_constant_columns_have_no_variance(open_sites):
    model = Run(open_sites, split(np.full((300, 100), 0.1)), 5).fit()
    assert not model.explained_variance_.any()
    assert (model.mean_ == np.float32(0.1)).all()
    assert np.array_equal(model.components_ @ model.components_.T, np.eye(5))


def test_a_tighter_loss_is_met(open_sites):
    run = Run(open_sites, split(tastes(3000, 900)), 30)
    assert run.accuracy(run.fit(SolverSettings(loss=1e-5)), loss=1e-5).passes


def test_uncentred(open_sites):
    run = Run(open_sites, split(tastes(3000, 900)), 10)
    assert run.accuracy(run.fit(SolverSettings(centre=False)), centre=False).passes


def test_fixed_rounds_are_exempt(open_sites):
    run = Run(open_sites, *CASES["equal popularity"]())
    model = run.fit(SolverSettings(rounds=2))
    assert model.manifest.solution.rounds == 2
    assert 1e-3 < run.accuracy(model).missed < model.manifest.solution.quality.missed_estimate


@pytest.mark.parametrize(
    "weighting",
    [
        Weighting(values="binary"),
        Weighting(values="log1p", row_norm="clip", max_norm=4),
        Weighting(idf=True, row_norm="unit"),
    ],
)
def test_weightings_apply_to_fitting_and_scoring(open_sites, weighting):
    x = tastes(3000, 900)
    idf = inverse_frequency(np.bincount(x.indices, minlength=900), 3000) if weighting.idf else None
    values = weigh(x.indptr, x.indices, x.data, weighting, idf)
    weighted = sp.csr_array((values, x.indices, x.indptr), x.shape)
    run = Run(open_sites, split(x), 10, weighting)
    model = run.fit()
    assert run.accuracy(model, [weighted]).passes
    assert np.allclose(model.transform(x).var(axis=0, ddof=1), model.explained_variance_, 1e-3)


@pytest.mark.parametrize(
    ("make", "k", "cause"),
    [
        (lambda: with_columns(tastes(900, 500), 1e9 * rng().random((900, 1))), 5, "rescale"),
        (lambda: tastes(900, 500).astype(np.float64) * 1e200, 5, "must be from"),
        (lambda: np.ones((1, 50)), 5, "1 rows"),
        (lambda: np.ones((100, 5)), 6, "columns"),
    ],
)
def test_what_cannot_be_answered_is_refused(open_sites, make, k, cause):
    with pytest.raises((Refused, BadInput), match=cause):
        Run(open_sites, split(make(), (1, 0, 0)), k).fit()


def test_a_warm_start_finds_a_new_trend_and_keeps_its_axes(open_sites):
    x = tastes(6000, 2000)
    run = Run(open_sites, split(x), 16)
    parent = run.fit()
    trend = sp.lil_array((120, 2000))
    trend[:, 1990:] = 4
    run.put(1, 10_000 + np.arange(120), trend.tocsr())
    model = run.fit(parent="latest", warm=True)
    assert run.accuracy(model, [x, trend.tocsr()]).passes
    drift = model.manifest.solution.drift_radians
    assert max(drift) > 1 and np.median(drift) < 0.1
    overlap = model.components_ @ parent.components_.T
    assert (overlap.min(axis=1) > -0.5).all()


def rows_and_a_thin_trend():
    matrices, k = buried_direction()
    trend = sp.lil_array((100, 1300))
    trend[:, :10] = 0.85
    return [x.tocsr()[:4000] for x in matrices], trend.tocsr(), k


def test_a_warm_start_finds_a_trend_too_thin_for_any_site(open_sites):
    old, trend, k = rows_and_a_thin_trend()
    run = Run(open_sites, old, k)
    run.fit()
    for site in range(3):
        run.put(site, 10_000 + np.arange(100), trend)
    model = run.fit(parent="latest", warm=True)
    assert run.accuracy(model, [*old, *[trend] * 3]).passes
    assert np.linalg.norm(model.components_[0, :10]) > 0.99


def test_a_warm_start_is_cheaper_although_it_has_a_trend_to_find():
    """A search takes 2 to 8 rounds by chance, so one seed would show nothing."""
    old, trend, k = rows_and_a_thin_trend()
    new, rounds = [sp.vstack([x, trend], format="csr") for x in old], []
    for seed in range(8):
        cold = fit(old, k, settings := SolverSettings(seed=seed))
        warm = fit(new, k, settings, parent=cold, warm=True)
        rounds.append((cold.solution.rounds, warm.solution.rounds))
    cold_rounds, warm_rounds = np.mean(rounds, axis=0)
    assert warm_rounds < cold_rounds - 1


@pytest.mark.parametrize("seed", range(3))
def test_a_warm_start_finds_a_slight_trend_that_leaves_the_mean_unmoved(open_sites, seed):
    random = rng()
    sizes = np.sqrt(np.r_[2, 1.6, 1.3, 1, np.linspace(0.75, 0.5, 600), 1.05])
    sites = [signed_groups(sizes, 4, 3100, random) for _ in range(3)]
    run = Run(open_sites, [x[:-4] for x in sites], 4)
    run.fit()
    for site, x in enumerate(sites):
        run.put(site, 10_000 + np.arange(4), x[-4:])
    accuracy = run.accuracy(run.fit(SolverSettings(seed=seed), parent="latest", warm=True), sites)
    assert accuracy.passes, accuracy


@pytest.mark.parametrize("seed", range(3))
def test_a_cliff_after_the_spares_does_not_spoil_the_gram_matrices(open_sites, seed):
    random = rng()
    sizes = 1 + 0.01 * random.random(125)
    noise = [0.02 * sp.random_array((1000, 1100), density=0.003, rng=random) for _ in range(3)]
    run = Run(open_sites, [signed_groups(sizes, 8, 1100, random) + x for x in noise], 100)
    model = run.fit(SolverSettings(seed=seed, loss=0.01))
    accuracy = run.accuracy(model, loss=0.01)
    assert accuracy.passes, accuracy
    assert model.manifest.solution.rounds < 20


@pytest.mark.parametrize("seed", range(3))
def test_a_basis_wider_than_the_data_gives_no_false_eigenvalues(open_sites, seed):
    x = sp.random_array((3000, 121), density=0.15, rng=rng()) * np.arange(1, 122) ** -0.82
    run = Run(open_sites, split(x), 32)
    for warm in False, True:
        model = run.fit(SolverSettings(seed=seed), parent="latest", warm=warm)
        assert run.accuracy(model).passes
        assert max(model.manifest.solution.quality.history) < 1
        assert model.manifest.solution.rounds < 10
