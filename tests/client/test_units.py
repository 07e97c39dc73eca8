"""Under an item power, aligned scores and drift do not follow the number of users."""

import pickle
from functools import cache

import numpy as np
import pytest
import scipy.sparse as sp
from msgspec.structs import replace

from farspan import Model
from farspan.client.items import LocalCatalogue
from farspan.client.local import LocalVersion
from farspan.parameters import Parameters
from farspan.sim.inprocess import fit
from farspan.specs import SolverSettings, Weighting
from farspan.versions import gate
from farspan.versions.block import mean_products
from tests.versions.support import manifest_for

ITEMS, TASTES, K = 400, 5, 4
README = Weighting(values="log1p", row_power=0.5, item_power=0.5)
WEIGHTINGS = {
    "readme": README,
    "with idf": Weighting(idf=True, item_power=1),
    "unit rows": Weighting(item_power=0.5, row_norm="unit"),
    "all clipped": Weighting(item_power=0.5, row_norm="clip", max_norm=0.01),
    "none clipped": Weighting(item_power=0.5, row_norm="clip", max_norm=100),
}


def users(seed, count, first=0):
    """They have half of the items, from the `first`."""
    rng, shares = np.random.default_rng(seed), np.arange(TASTES, 0, -1) + 2.0
    taste = rng.choice(TASTES, (count, 1), p=shares / shares.sum())
    chances = np.where(np.arange(ITEMS // 2) % TASTES == taste, 0.3, 0.015)
    rows = np.zeros((count, ITEMS))
    rows[:, first : first + ITEMS // 2] = rng.random(chances.shape) < chances
    return sp.csr_array(rows)


FEW = users(0, 2000)
MANY = sp.vstack([FEW, users(1, 6000)], format="csr")


def solved(rows, weighting, **how):
    return fit([rows[::2], rows[1::2]], K, weighting=weighting, **how)


def as_model(result, weighting):
    whole = Parameters(np.ascontiguousarray(result.components.T), result.mean, result.idf)
    manifest = replace(manifest_for(1, whole, [], 8192, weighting), solution=result.solution)
    return Model(LocalVersion(manifest, whole, mean_products(whole)), LocalCatalogue(None))


@cache
def small_and_large(weighting):
    return [as_model(solved(rows, weighting), weighting) for rows in (FEW, MANY)]


def deviations_off(aligned, first):
    trained = first.transform(FEW)
    errors = np.sqrt(np.square(aligned.transform(FEW) - trained).mean(axis=0))
    return (errors / trained.std(axis=0)).max()


@pytest.mark.parametrize("order", [1, -1], ids=["grown", "shrunk"])
@pytest.mark.parametrize("weighting", WEIGHTINGS.values(), ids=WEIGHTINGS)
def test_a_row_keeps_its_aligned_scores(weighting, order, tmp_path):
    first, later = small_and_large(weighting)[::order]
    first.axes().save(tmp_path / "axes")
    aligned = pickle.loads(pickle.dumps(later.aligned_to(tmp_path / "axes")))
    assert deviations_off(aligned, first) < 0.15 and aligned.kept_.min() > 0.95


def test_renewed_axes_keep_the_first_units():
    small, large = small_and_large(README)
    renewed = large.aligned_to(small).axes()
    assert max(deviations_off(each.aligned_to(renewed), small) for each in (small, large)) < 0.15


def test_users_of_other_items_change_no_unit():
    first = small_and_large(README)[0]
    rows = sp.vstack([FEW, users(2, 6000, ITEMS // 2)], format="csr")
    later = as_model(fit([rows[::2], rows[1::2]], 3 * K, weighting=README), README)
    assert deviations_off(later.aligned_to(first), first) < 0.15


def test_aligned_vectors_still_give_the_values_of_the_picks():
    small, large = small_and_large(README)
    own, aligned = (
        each.user_vectors(FEW[:50]) @ each.item_vectors().vectors.T
        for each in (large, large.aligned_to(small))
    )
    assert np.linalg.norm(aligned - own) < 0.1 * np.linalg.norm(own)


def drift(before, now, weighting, policy="open"):
    how = {"policy": policy, "settings": SolverSettings(max_privacy_cost=1)}
    parent = solved(before, weighting, **how)
    night = solved(now, weighting, parent=parent, warm=True, **how)
    return gate.measured(*(as_model(each, weighting).manifest for each in (night, parent)))


@pytest.mark.parametrize("order", [1, -1], ids=["grown", "shrunk"])
@pytest.mark.parametrize("weighting", WEIGHTINGS.values(), ids=WEIGHTINGS)
def test_more_or_fewer_users_of_the_same_tastes_are_no_drift(weighting, order):
    assert drift(*(FEW, MANY)[::order], weighting).drift < 0.15


def test_a_private_night_of_half_the_users_has_a_drift_that_is_measured():
    rows = users(3, 40_000)
    assert drift(rows, rows[:20_000], README, "private").drift < 0.15


def test_other_tastes_are_a_drift_however_the_users_grow():
    shuffled = MANY[:, np.r_[np.random.default_rng(0).permutation(200), 200:ITEMS]]
    assert drift(FEW, shuffled, README).drift > 0.6


def test_junk_lines_that_dilute_every_row_are_a_drift():
    junk = users(4, 2000, ITEMS // 2) + users(5, 2000, ITEMS // 2)
    junk += users(6, 2000, ITEMS // 2)
    assert drift(FEW, sp.csr_array(FEW + junk.sign()), README).drift > 0.6


def test_aligned_loadings_do_not_grow_with_the_users():
    small, large = small_and_large(README)
    loadings = large.aligned_to(small).of_loadings(large.components_.T)
    np.testing.assert_allclose(np.linalg.norm(loadings, axis=0), 1, atol=0.03)
