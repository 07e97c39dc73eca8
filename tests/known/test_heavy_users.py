"""Good nights that are refused. The README lists them."""

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.errors import Refused
from farspan.sim.chain import Chain
from tests.privacy.test_drowned_items import ANY_COST, long_tail

COLUMNS, TASTES = 30_000, 16


def refused(reason):
    return pytest.mark.xfail(strict=True, raises=Refused, reason=reason)


def users(rng, count, items):
    """Most of a user's items are of one taste."""
    rows = np.arange(count).repeat(rng.lognormal(np.log(items) - 0.125, 0.5, count).astype(int))
    tastes = uneven(rng, TASTES, 0.7, count)[rows]
    tastes = np.where(rng.random(len(rows)) < 0.8, tastes, rng.integers(TASTES, size=len(rows)))
    columns = TASTES * uneven(rng, COLUMNS // TASTES, 0.4, len(rows)) + tastes
    return (sp.csr_array((np.ones(len(rows)), (rows, columns)), (count, COLUMNS)) > 0).astype("f4")


def uneven(rng, choices, skew, count):
    weights = (np.arange(choices) + 2.0) ** -skew
    return rng.choice(choices, count, p=weights / weights.sum())


@refused("the ceiling on a release's breadth follows the median row")
def test_nights_commit_beside_three_percent_of_heavy_users():
    rng, chain = np.random.default_rng(1), Chain()
    sites = [sp.vstack([users(rng, 33_000, 10), users(rng, 1000, 2500)]) for _ in range(3)]
    for _ in range(3):
        chain.night(sites, 12)


@refused("noise spoils the components")
def test_no_night_on_few_rows_is_refused_under_a_strict_epsilon():
    sites = long_tail()
    for secret, jobs in (40, 5), (1, 5), (26, 5), (52, 3):
        chain = Chain(epsilon=4)
        for _ in range(jobs):
            chain.night(sites, 16, ANY_COST, secret=secret)
