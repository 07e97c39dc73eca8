"""No open job commits a wrong answer, whatever its units, its rounds or its parent."""

import numpy as np
import pytest
import scipy.sparse as sp
from msgspec.structs import replace

from farspan.algorithm import loop, textbook
from farspan.algorithm.ritz import orthonormal
from farspan.dataflow.blocks import mixed
from farspan.errors import Refused
from farspan.sim.inprocess import fit
from farspan.specs import SolverSettings
from farspan.versions import gate
from tests.algorithm import sweep, tables
from tests.versions.test_latest import version

ONCE_WRONG = {108: "mixed units", 145: "money beside ones", 174: "100 rounds", 201: "float32"}
ONCE_WRONG |= {2: "narrow residuals", 29: "a huge row's residuals"}


def halves(x):
    return [x[::2], x[1::2]]


@pytest.mark.parametrize("seed", [*ONCE_WRONG, 0, 1, 3, 4, 5, 6, 8, 9, 10])
def test_a_share_of_the_sweep_is_right(seed):
    assert [each for each in sweep.outcomes("open", seed) if each.verdict != "right"] == []


def test_blocks_that_each_lean_on_the_last_do_not_blow_up_the_mix():
    basis, mix = np.eye(12) / 30 + np.eye(12, k=1), None
    for size in range(1, 13):
        mix = orthonormal((basis.T @ basis)[:size, :size], True, mix)
    assert np.linalg.norm(mix * np.linalg.norm(basis, axis=0)[:, None], axis=0).max() <= 100


SPOILS = {
    "orthonormal only": lambda found: found._replace(strips=mixed([found.strips], np.tri(4))),
    "orthonormal only to": lambda found: found._replace(
        strips=mixed([found.strips], np.full((4, 4), np.nan))
    ),
    "fit the total": lambda found: found._replace(values=found.values * 1e6),
    "component 2 lacks": lambda found: found._replace(values=found.values * [1, 0.98, 1, 1]),
    "component 4 lacks": lambda found: found._replace(values=found.values * [1, 1, 1, 0]),
}


@pytest.mark.parametrize("words", SPOILS)
def test_a_wrong_result_is_refused_even_with_fixed_rounds(words, monkeypatch):
    refine = loop.refine

    async def spoilt(*arguments):
        return SPOILS[words](await refine(*arguments))

    monkeypatch.setattr(loop, "refine", spoilt)
    with pytest.raises(Refused, match=f"last check: .*{words}"):
        fit(halves(tables.ones(np.random.default_rng(0), 600, 200)), 4, SolverSettings(rounds=2))


@pytest.mark.parametrize("policy", ["open", "private"])
@pytest.mark.parametrize("factor", [0, 1e-9, 1e12, np.nan])
def test_a_parent_that_was_committed_wrongly_does_not_spoil_a_night(policy, factor):
    sites = halves(tables.ones(np.random.default_rng(1), 20_000, 300, 12))
    parent, settings = fit(sites, 40), SolverSettings(max_privacy_cost=1)
    garbage = parent._replace(
        components=parent.components * factor, spares=np.zeros_like(parent.spares)
    )
    night = fit(sites, 40, settings, policy=policy, parent=garbage, warm=True)
    assert sweep.faults(sites, night, settings) == []


@pytest.mark.parametrize("warm", [True, False])
@pytest.mark.parametrize("policy", ["open", "private"])
@pytest.mark.parametrize("k", [1, 4])
def test_drift_shows_shuffled_items(k, policy, warm):
    rng, settings = np.random.default_rng(0), SolverSettings(max_privacy_cost=1)
    x = tables.ones(rng, 20_000, 600, 30)
    parent = fit(halves(x), k, settings, policy=policy)

    def drift(rows):
        night = fit(halves(rows), k, settings, policy=policy, parent=parent, warm=warm)
        new, old = (replace(version(1), solution=each.solution) for each in (night, parent))
        return gate.measured(new, old).drift

    assert drift(x) < 0.1 and 0.6 < drift(x[:, rng.permutation(600)]) < 1.05


@pytest.mark.parametrize(("items", "warm"), [(10, True), (120, False)], ids=["narrow", "ties"])
def test_like_rows_have_little_drift_under_noise(items, warm):
    rng, settings, results = np.random.default_rng(0), SolverSettings(max_privacy_cost=1), [None]
    for _ in range(2):
        tastes = rng.integers(5, size=(40_000, 1)) == np.arange(items) % 5
        x = sp.csr_array((rng.random(tastes.shape) < 0.5) * tastes * 1.0)
        how = {"policy": "private", "parent": results[-1], "warm": warm}
        results.append(fit(halves(x), 2, settings, **how))
    old, new = (replace(version(1), solution=each.solution) for each in results[1:])
    assert gate.measured(new, old).drift < 0.1


def manifest_between(old, new, k, policy):
    settings = SolverSettings(max_privacy_cost=1)
    parent = fit(halves(old), k, settings, policy=policy)
    night = fit(halves(new), k, settings, policy=policy, parent=parent, warm=True)
    manifests = (replace(version(1), solution=each.solution) for each in (night, parent))
    return gate.measured(*manifests)


def drift_between(old, new, k):
    return manifest_between(old, new, k, "open").drift


def flat(items, last):
    """Equal variances, but for the first and the last. Each lies along all items."""
    rng = np.random.default_rng(0)
    rows = np.linalg.qr((rows := rng.normal(size=(4000, items))) - rows.mean(axis=0))[0]
    turn = np.linalg.qr(rng.normal(size=(items, items)))[0]
    return sp.csr_array(
        rows * np.r_[1.02, np.ones(min(items - 2, 30)), [0.3] * (items - 32), last] @ turn
    )


@pytest.mark.parametrize("items", [12, 200])
def test_drift_tells_a_newcomer_that_just_tops_a_flat_spectrum_from_a_swap(items):
    assert 0.9 < drift_between(flat(items, 0.01), flat(items, 1.04), 2) < 1.1
    assert drift_between(flat(items, 0.99), flat(items, 1.04), 2) < 0.15


def test_a_private_newcomer_that_just_tops_a_flat_spectrum_is_held_back_but_no_swap():
    def night(before):
        old, new = (sp.vstack([flat(12, last)] * 20, "csr") for last in (before, 1.1))
        found = manifest_between(old, new, 2, "private")
        return replace(found, parent=1), replace(found, model=replace(found.model, max_drift=0.5))

    free, limited = night(0.01)
    assert free.drift is None and 1.05 < free.solution.most_drift < 1.3
    assert "could not be measured, and may be 1." in gate.oddities(free)[0]
    assert gate.past_limits(limited)
    free, limited = night(0.99)
    assert 0.15 < free.drift < 0.3 and not gate.oddities(free) and not gate.past_limits(limited)


def test_a_drift_that_is_no_number_holds_a_version_back():
    assert gate.past_limits(version(2, 1, float("nan"), max_drift=0.5))


def test_the_textbook_method_lets_no_stronger_direction_hide_among_many_components():
    """A direction that is 2% stronger breaks the contract at any k, and shows as a residual."""
    assert textbook._settled(100, 35) == textbook._settled(20, 35) < 0.005
