"""Private jobs find what exact PCA finds, and say truly what they do not."""

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.algorithm.privacy import solve
from farspan.sim.inprocess import fit
from farspan.specs import MIN_RELIABILITY, Allowance, SolverSettings
from tests.privacy import trials
from tests.privacy.test_price import ANY_COST, generated


@pytest.mark.parametrize("seed", [2, 3], ids=trials.TRENDS[2:4])
def test_a_chain_with_a_trend_keeps_every_promise(seed):
    assert [each.faults() for each in trials.chain(seed, nights=2)] == [[]] * 3


def test_many_noisy_rounds_leave_no_false_component():
    matrices, result = generated(40_000, 800, 40, values="binary", planted=4), None
    c = trials.covariance(matrices)
    for rounds in (None, 9):
        settings = SolverSettings(rounds=rounds, max_privacy_cost=1)
        result = fit(matrices, 40, settings, policy="private", parent=result, warm=bool(result))
        along = np.diag(result.components @ c @ result.components.T)
        np.testing.assert_allclose(along, trials.top(c, 40)[::-1], rtol=0.05)


def test_items_that_cannot_rise_above_the_noise_do_not_cross(monkeypatch):
    common, rng, crossed = (
        generated(100_000, 500, 10, values="binary"),
        np.random.default_rng(0),
        [],
    )
    rare = [sp.random_array((x.shape[0], 3000), density=1e-5, rng=rng).ceil() for x in common]
    matrices, select = (
        [sp.hstack(each, "csr") for each in zip(common, rare, strict=True)],
        solve.select,
    )
    monkeypatch.setattr(solve, "select", lambda *a: crossed.append(a[2]) or select(*a))
    monkeypatch.setattr(solve.dose, "least_spread", lambda columns, _: columns.kth_spread(500))
    result = None
    for _ in range(2):
        result = fit(matrices, 8, policy="private", parent=result, warm=bool(result))
        published, quality = result.components.any(axis=0), result.solution.quality
        assert len(crossed[-1]) < 1000 and set(np.flatnonzero(published)) <= set(crossed[-1])
        assert np.array_equal(published, result.reliability >= np.float32(MIN_RELIABILITY))
        assert published[:500].mean() > 0.95 and quality.resolved_items == published.mean()
        assert quality.resolved_entries == pytest.approx(1, abs=0.02)
        assert not trials.outcome("", matrices, result).faults()


def test_nights_bring_back_items_that_a_first_job_left_at_zero():
    matrices, allowance = generated(60_000, 12_000, 30), Allowance(0.3, 0.3)
    cold = night = fit(matrices, 4, ANY_COST, policy="private")
    for secret in range(5):
        how = {"parent": night, "warm": True, "allowance": allowance, "secret": secret}
        night = fit(matrices, 4, ANY_COST, policy="private", **how)
    zeroed, kept = cold.reliability == 0, night.reliability > 0
    assert "step" in night.mail.bytes_by_kind() and zeroed.mean() > 0.05
    assert kept[zeroed].mean() > 0.3 and kept[~zeroed].mean() > 0.9
    assert np.array_equal(night.components.any(axis=0), kept)
