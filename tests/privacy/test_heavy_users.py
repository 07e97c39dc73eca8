"""Rows that have many of the entries count in full, however few they are."""

import numpy as np
import scipy.sparse as sp

from farspan.sim.chain import Chain

COLUMNS, TASTES = 30_000, 16


def users(rng, count, items, spread=0.5):
    """Most of a user's items are of one taste."""
    lengths = rng.lognormal(np.log(items) - spread * spread / 2, spread, count)
    rows = np.arange(count).repeat(lengths.astype(int))
    tastes = uneven(rng, TASTES, 0.7, count)[rows]
    tastes = np.where(rng.random(len(rows)) < 0.8, tastes, rng.integers(TASTES, size=len(rows)))
    columns = TASTES * uneven(rng, COLUMNS // TASTES, 0.4, len(rows)) + tastes
    return (sp.csr_array((np.ones(len(rows)), (rows, columns)), (count, COLUMNS)) > 0).astype("f4")


def uneven(rng, choices, skew, count):
    weights = (np.arange(choices) + 2.0) ** -skew
    return rng.choice(choices, count, p=weights / weights.sum())


def test_nights_commit_beside_three_percent_of_heavy_users():
    rng, chain = np.random.default_rng(1), Chain()
    sites = [sp.vstack([users(rng, 33_000, 10), users(rng, 1000, 2500)]) for _ in range(3)]
    for _ in range(3):
        assert chain.night(sites, 12).solution.privacy.epsilon < 1000
