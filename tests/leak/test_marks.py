"""Many nights of a trend's marks do not add up to the items that are one row's own."""

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.algorithm.privacy import marking
from farspan.sim.inprocess import fit
from tests.leak.observe import Watcher
from tests.leak.test_variance import NIGHT
from tests.privacy.test_price import ANY_COST, assert_honest, generated

COLUMNS, FANS, SHARED, OWN, NIGHTS = 400, 10, 24, 12, 16
CROWD = generated(12_000, COLUMNS, 5, sites=2, values="binary")


def summed_marks(trend):
    """Of the strongest spike, over some nights. The reader is told which way each one points."""
    sites, how, added = [CROWD[0], sp.vstack([CROWD[1], sp.csr_array(trend)], "csr")], {}, 0
    for _ in range(NIGHTS):
        result, _ = (watcher := Watcher()).run(sites, 1, ANY_COST, policy="private", **how)
        marks = watcher.sketcher.probed(result, watcher.items).marks[1, 0].astype(float)
        probes = watcher.sketcher.probes.astype(float)
        added += marks * np.sign(trend.sum(axis=0) @ probes @ marks)
        how = {"parent": result, "warm": True, "allowance": NIGHT}
    assert np.count_nonzero(added) > 200
    return added / np.linalg.norm(added), probes


@pytest.mark.parametrize("guarded", [True, False])
def test_nights_around_an_erasure_do_not_give_a_long_row_s_own_items(monkeypatch, guarded):
    """The reader knows the items that the rows share. Unguarded, the search finds the others."""
    if not guarded:
        monkeypatch.setattr(marking, "_SHARED", 0)
    rng, trend = np.random.default_rng(0), np.zeros((FANS, COLUMNS))
    shared, rest = np.split(rng.permutation(np.argsort(CROWD[1].sum(axis=0))[:-50]), [SHARED])
    trend[:, shared] = 2
    for row, own in zip(trend, rest[: FANS * OWN].reshape(FANS, OWN), strict=True):
        row[own] = 2
    (before, probes), (after, _) = summed_marks(trend), summed_marks(trend[1:])
    change, known = before - after, probes[shared].sum(axis=0)
    change -= known * (known @ change) / (known @ known)
    found = np.count_nonzero(trend[0, rest[np.argsort(-probes[rest] @ change)[:OWN]]])
    assert (found <= 3) == guarded  # chance gives one or none


def test_several_trends_that_are_left_without_marks_are_all_priced():
    """Each has three rows at a site, whose largest values hide the items that they share."""
    rng, shape = np.random.default_rng(1), (12, 1500)
    crowds = [(rng.random(shape) < 0.7) * rng.geometric(0.65, shape) for _ in range(4)]
    heavy, usual = sp.csr_array(sp.block_diag(crowds), dtype="f4"), generated(20_000, 400, 20)
    sites = [sp.block_diag([rows, heavy[site::4]], "csr") for site, rows in enumerate(usual)]
    assert_honest(sites, fit(sites, 8, ANY_COST, policy="private"))
