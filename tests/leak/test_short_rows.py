"""An observer who knows part of a short row seeks the rest in the lines."""

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.sim.chain import Chain
from tests.leak.observe import Watcher
from tests.leak.rows import ANY_COST, generated

ROWS, KNOWN, OWN, POOL = 40, 3, 6, 30
HIDDEN = 1.5 * OWN / POOL  # half as much again as by chance


def share_found(chain, secret=0, jobs=1, k=16, **fields):
    """Each row has 3 popular items, which the observer knows, and 6 of 30 that no other has."""
    rng, usual = np.random.default_rng(0), generated(1500, 2000, 20, **fields)
    popular, first = np.argsort(-sp.vstack(usual).sum(axis=0))[:12], usual[0].shape[1]
    told, own = np.zeros((ROWS, first), "f4"), np.zeros((ROWS, ROWS, POOL), "f4")
    for row in range(ROWS):
        told[row, rng.choice(popular, KNOWN, replace=False)] = 1
        own[row, row, rng.choice(POOL, OWN, replace=False)] = 1
    sites = [sp.hstack([x, sp.csr_array((x.shape[0], ROWS * POOL))], "csr") for x in usual]
    sites[3] = sp.vstack([sites[3], np.hstack([told, own.reshape(ROWS, -1)])], "csr")
    matches = np.zeros((ROWS, POOL))
    for _ in range(jobs):
        result, seen = Watcher(chain.night).run(sites, k, ANY_COST, secret=secret)
        for each in seen:
            scores = (told @ each.w[:first] - result.mean @ each.w) * each.gains
            scores /= np.linalg.norm(scores, axis=1, keepdims=True) * each.sigma**2
            matches += np.einsum("rik,rk->ri", each.lines[first:].reshape(ROWS, POOL, -1), scores)
    return np.take_along_axis(own.sum(axis=1), np.argsort(-matches)[:, :OWN], axis=1).mean()


@pytest.mark.parametrize(
    "how",
    [{}, {"values": "binary"}, {"k": 2}, {"jobs": 8}],
    ids=["counts", "ones", "little noise", "the whole budget"],
)
def test_the_lines_do_not_give_the_rest_of_a_short_row(how):
    assert share_found(Chain(how.get("jobs", 1) - 1), **how) < HIDDEN


def test_they_do_under_a_far_higher_limit():
    assert share_found(Chain(limit=1e4)) > 2 * HIDDEN


def test_under_an_epsilon_the_lines_do_not_give_the_rest_of_a_short_row():
    assert np.mean([share_found(Chain(epsilon=13), secret) for secret in range(3)]) < HIDDEN
