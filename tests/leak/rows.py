"""Ordinary rows, among which the tests plant unusual ones."""

import numpy as np
import scipy.sparse as sp

from farspan.inputs.generate import Recipe, matrix
from farspan.specs import SolverSettings
from tests.leak.search import as_matrix

ANY_COST = SolverSettings(max_privacy_cost=1)


def generated(*shape, sites=4, **fields):
    recipe = Recipe(*shape, sites=sites, tastes=20, **fields)
    return [matrix(recipe, site) for site in range(sites)]


def crawlers(count, width, rng):
    """Each has its own 5 to 50% of the items."""
    lengths = (width * rng.uniform(0.05, 0.5, count)).astype(int)
    return as_matrix([np.sort(rng.choice(width, n, replace=False)) for n in lengths], width)


def with_heavy_users(rows, share, rng):
    """Their values are 10 to 1,000 times as large."""
    count = rows.shape[0]
    factors = np.where(rng.random(count) < share, 10 ** rng.uniform(1, 3, count), 1)
    return sp.csr_array(rows * np.rint(factors).astype(np.float32)[:, None])
