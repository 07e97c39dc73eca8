"""The reported cost is honest, and a job that accepts any cost is never refused for privacy."""

from unittest import mock

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.algorithm.privacy import lines
from farspan.errors import Refused
from farspan.inputs.generate import Recipe, matrix
from farspan.report.accuracy import check
from farspan.sim.inprocess import fit
from farspan.specs import Allowance, SolverSettings, Weighting
from tests.privacy import trials

ANY_COST = SolverSettings(max_privacy_cost=1)


def generated(*shape, sites=4, **fields):
    recipe = Recipe(*shape, sites=sites, **{"tastes": 20} | fields)
    return [matrix(recipe, site) for site in range(sites)]


def with_bots(matrices, count, length, value):
    bots = np.zeros((count, matrices[0].shape[1]), np.float32)
    bots[:, np.random.default_rng(0).permutation(bots.shape[1])[:length]] = value
    return [
        sp.vstack([rows, bots[site :: len(matrices)]], "csr") for site, rows in enumerate(matrices)
    ]


def with_crowds(matrices, crowds, count, items, value):
    """Heavy rows, each with most of its crowd's items, which no usual row has."""
    rng, sites = np.random.default_rng(0), len(matrices)
    heavy = sp.block_diag([value * (rng.random((count, items)) < 0.7) for _ in range(crowds)])
    heavy = sp.csr_array(heavy, dtype=np.float32)
    return [sp.block_diag([rows, heavy[site::sites]], "csr") for site, rows in enumerate(matrices)]


def form(result):
    kinds = result.mail.bytes_by_kind()
    return "averaged" if "total" in kinds else "masked" if "masked" in kinds else "coded"


def assert_honest(matrices, result, **options):
    solution = result.solution
    cost, found = solution.quality.privacy_cost, (result.components, solution.explained_variance)
    accuracy = check(matrices, *found, result.mean, privacy_cost=cost, **options)
    assert accuracy.passes, (accuracy, cost)
    return accuracy


CROWDED, MIDDLING, SMALL = (
    generated(60_000, 400, 20),
    generated(20_000, 1500, 30),
    generated(1500, 2000, 20),
)


@pytest.mark.parametrize(
    ("matrices", "policy", "expected"),
    [
        (CROWDED, "private", "masked"),
        (CROWDED, ["open", "private", "open", "open"], "coded"),
        (CROWDED, ["open", "masked", "private", "private"], "masked"),
        (MIDDLING, "private", "masked"),
        (MIDDLING, ["open", "private", "private", "private"], "masked"),
    ],
)
def test_crowded_rows_need_no_acceptance_cold_or_warm(matrices, policy, expected):
    cold = fit(matrices, 8, policy=policy)
    for result in cold, fit(matrices, 8, policy=policy, parent=cold, warm=True):
        assert form(result) == expected
        assert_honest(matrices, result)
        pooled = sp.vstack(matrices).astype(float)
        variance = pooled.power(2).mean(axis=0).sum() - np.square(pooled.mean(axis=0)).sum()
        assert result.solution.total_variance == pytest.approx(variance, rel=0.002)
        along = (pooled @ result.components.T).var(axis=0)
        np.testing.assert_allclose(result.solution.explained_variance, along, rtol=0.01)


HARD = {
    "small": SMALL,
    "flat": generated(6000, 1500, 15, "equal", tastes=400),
    "one loud bot": with_bots(CROWDED, 1, 40, 1e4),
    "copies of a long bot": with_bots(MIDDLING, 24, 700, 1),
    "a crowd of loud rows": with_crowds(CROWDED, 1, 400, 60, 12),
    "crowds of long rows": with_crowds(CROWDED, 4, 12, 3000, 1),
    "tiny sites": [SMALL[0], SMALL[1][:1], SMALL[2][:0], SMALL[3][:3]],
    "two rows": [SMALL[0][:1], SMALL[1][:1]],
    "one site": SMALL[:1],
    "rows without entries": [SMALL[0], 0 * SMALL[1], 0 * SMALL[2]],
    "narrow": generated(5000, 20, 4),
    "as many columns as components": generated(500, 8, 3),
    "far from zero": [sp.csr_array(rows[:300, :60].toarray() + 1e4) for rows in SMALL],
    "minute": [rows.astype(float) * 1e-40 for rows in SMALL],
    "huge": [rows.astype(float) * 1e30 for rows in SMALL],
}


@pytest.mark.parametrize("name", HARD)
def test_the_cost_is_never_understated(name):
    result = fit(HARD[name], 8, ANY_COST, policy="private")
    assert_honest(HARD[name], result)
    assert result.solution.rows == sum(rows.shape[0] for rows in HARD[name])


@pytest.mark.parametrize("strength", [0.4, 1.1], ids=["harmless", "hidden"])
def test_a_trend_in_long_rows_on_old_items_is_priced_closely(strength):
    """Usual rows add a third to its variance, and the parent's many weak directions nothing."""
    usual = generated(60_000, 1000, 15, "equal", sites=3, tastes=100, values="binary")
    parent, rng = fit(usual, 4, ANY_COST, policy="private"), np.random.default_rng(0)
    count = int(strength * parent.solution.explained_variance[-1] * 20_000 / (0.64 * 60))
    fans = (sp.csr_array(rng.random((count, 60)) < 0.8, dtype="f4") for _ in usual)
    fans = [sp.hstack([rows, sp.csr_array((count, 940))]) for rows in fans]
    matrices = [sp.vstack(each, "csr") for each in zip(usual, fans, strict=True)]
    how = {"parent": parent, "warm": True, "allowance": Allowance(0.01, 0.01)}
    found = trials.outcome("", matrices, fit(matrices, 4, ANY_COST, policy="private", **how))
    assert not found.faults() and (found.true > 0.03) == (strength > 1)


@pytest.mark.parametrize(
    "fields", [{"method": "textbook", "rounds": 4}, {"method": "float32"}, {"centre": False}]
)
@pytest.mark.parametrize("matrices", [SMALL, MIDDLING], ids=["small", "middling"])
def test_every_method_is_private(matrices, fields):
    result = fit(matrices, 8, SolverSettings(max_privacy_cost=1, **fields), policy="private")
    assert form(result) != "coded" and result.solution.rounds == fields.get(
        "rounds", result.solution.rounds
    )
    assert_honest(matrices, result, centre=fields.get("centre", True))


def test_counts_for_idf_are_noised_and_scaled_rows_pass():
    weighting = Weighting(idf=True, row_norm="unit")
    sent = [
        fit(SMALL, 4, ANY_COST, weighting=weighting, policy=p).mail for p in ("open", "private")
    ]
    fills = [address for address in sent[0].payloads if address.kind == "fill"]
    assert fills and all(sent[0].payloads[a][64:] != sent[1].payloads[a][64:] for a in fills)


def test_a_repeat_of_small_data_with_another_seed_tells_nothing_new():
    first, second = (
        fit(SMALL, 32, SolverSettings(seed=seed, max_privacy_cost=1), policy="private").mail
        for seed in (1, 2)
    )
    large = [address for address in first.payloads if address.kind in ("moments", "masked")]
    assert large and all(first.payloads[address] == second.payloads[address] for address in large)


def test_a_quiet_site_does_not_reuse_its_masks_or_noise_on_other_values():
    changed = [SMALL[0][1:], *SMALL[1:]]
    first, second = (fit(rows, 32, ANY_COST, policy="private").mail for rows in (SMALL, changed))
    keys = [
        address
        for address in first.payloads
        if address.kind == "caps" and address in second.payloads
    ]
    assert keys and all(first.payloads[a][-32:] != second.payloads[a][-32:] for a in keys)


def test_a_warm_night_of_small_data_makes_one_pass_unless_the_rows_have_changed_much():
    cold = night = fit(SMALL, 32, ANY_COST, policy="private")
    for _ in range(3):
        night = fit(SMALL, 32, ANY_COST, policy="private", parent=night, warm=True)
        assert {a.round for a in night.mail.payloads if a.kind == "masked"} == {1}
    assert assert_honest(SMALL, night).missed < assert_honest(SMALL, cold).missed + 0.03
    other = generated(1500, 2000, 20, seed=1, shuffled=False)
    ample = Allowance(0.037, 4.5)
    moved = fit(other, 32, ANY_COST, policy="private", parent=night, warm=True, allowance=ample)
    assert assert_honest(other, moved).missed < assert_honest(SMALL, cold).missed + 0.05
    paced = Allowance(0.037, 0.27)  # what the default limit leaves after that first job
    moved = fit(other, 32, ANY_COST, policy="private", parent=night, warm=True, allowance=paced)
    assert assert_honest(other, moved).missed < 0.6


@pytest.mark.parametrize("matrices", [SMALL, MIDDLING], ids=["small", "middling"])
def test_after_an_unfit_parent_the_mean_is_counted_again_or_shows_in_the_cost(matrices):
    rows = sp.vstack(matrices)
    other = generated(*rows.shape, rows.nnz // rows.shape[0], seed=1, shuffled=False)
    parent, cold = (fit(each, 8, ANY_COST, policy="private") for each in (other, matrices))
    night = fit(matrices, 8, ANY_COST, policy="private", parent=parent, warm=True)
    assert_honest(matrices, night)

    def error(result):
        return np.square(result.mean - rows.mean(axis=0)).sum()

    assert error(night) < 2 * error(cold)
    assert night.solution.quality.exposure == pytest.approx(sum(night.paid[0].values()))

    # Fit components with a wrong mean, and no allowance to mend it
    how = {"policy": "private", "warm": True, "allowance": Allowance(0.037, 0.037)}
    usual, astray = (
        fit(matrices, 8, ANY_COST, parent=each, **how)
        for each in (cold, cold._replace(mean=parent.mean))
    )
    assert not any(a.round for a in usual.mail.payloads if a.kind == "moments")
    added = astray.solution.quality.privacy_cost - usual.solution.quality.privacy_cost
    best = trials.top(trials.covariance(matrices), 8).sum()
    assert 0.4 < added / (error(astray) / best) < 2


def test_a_parents_average_does_not_round_away_its_components():
    """In one byte-wide line with it, heavy items' loadings were lost, and the first one split."""
    cold = fit(SMALL, 8, ANY_COST, policy="private")
    rows, start = [], lines.measured

    async def spy(*arguments):
        basis, *rest = await start(*arguments)
        rows.append(basis.overlap)
        return basis, *rest

    with mock.patch.object(lines, "measured", spy):
        night = fit(SMALL, 8, ANY_COST, policy="private", parent=cold, warm=True)
    assert cold.spares.shape[1] == 10  # an average, its variance and the counts
    np.testing.assert_allclose(rows[0][:8, :8], np.eye(8), atol=0.01)
    assert rows[0].diagonal().max() < 2
    assert abs(night.components[0] @ cold.components[0]) > 0.95


def test_a_refusal_names_a_figure_that_works_and_whose_job_is_free():
    with pytest.raises(Refused, match=r"about \d.*--max-privacy-cost (\S+) .*open") as refusal:
        fit(SMALL, 32, policy="private")
    figure = float(str(refusal.value).split("--max-privacy-cost ")[1].split()[0])
    accepted, any_cost = (
        fit(SMALL, 32, SolverSettings(max_privacy_cost=limit), policy="private")
        for limit in (figure, 1)
    )
    assert figure - 0.001 <= accepted.solution.quality.privacy_cost <= figure
    assert accepted.paid == any_cost.paid and accepted.mail.payloads == any_cost.mail.payloads


def test_the_cap_of_the_probes_spares_the_rows_that_make_the_components():
    """Each row has two items, and the components lie in the few rows whose two go together."""
    rng, rows = np.random.default_rng(0), np.arange(150_000).repeat(2)
    items = rng.integers(600, size=len(rows))
    liked = rng.random(len(rows)) < 0.2
    items[liked] = (rows // 3 % 6 * 25 + items % 25)[liked]
    x = sp.csr_array((np.ones(len(rows)), (rows, items))).sign()
    sites = [x[site::3] for site in range(3)]
    how = {"parent": fit(sites, 3, ANY_COST, policy="private"), "warm": True}
    found = trials.outcome("", sites, fit(sites, 3, ANY_COST, policy="private", **how))
    assert "understated" not in found.faults() and found.reported < 4 * found.true + 0.002
