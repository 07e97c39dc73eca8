"""A private job works on pieces of its shards, and keeps large mixes in its cache."""

import asyncio
import tracemalloc

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.algorithm import layout
from farspan.algorithm.privacy import bounded
from farspan.dataflow import blocks
from farspan.dataflow.local import LocalSite
from farspan.sim.inprocess import fit
from farspan.specs import SolverSettings
from tests.engine.harness import split, tastes

BRIEF = SolverSettings(rounds=1, max_privacy_cost=1)


@pytest.mark.parametrize("small", [True, False])
def test_neither_changes_a_bit(small, monkeypatch):
    """A column of years brings in the count of far rows."""

    def nights():
        first = fit(sites, 6, BRIEF, policy="private")
        return first, fit(sites, 6, BRIEF, policy="private", parent=first, warm=True, secret=1)

    monkeypatch.setattr(layout.Layout, "small", small)
    years = np.random.default_rng(0).normal(2000, 3, (6000, 1))
    sites = split(sp.hstack([tastes(6000, 700), sp.csr_array(years)]), (0.7, 0.2998, 0.0002))
    whole = nights()
    monkeypatch.setattr(layout.Layout, "piece_rows", 333)
    monkeypatch.setattr(blocks, "_LARGE_MIX", 100)
    for own, again in zip(whole, nights(), strict=True):
        assert np.array_equal(own.components, again.components) and own.solution == again.solution


def test_no_task_has_the_scores_of_a_whole_shard(monkeypatch):
    heights, integers = [], bounded.integers

    def noting(a, *rest):
        heights.append(len(a) * (a.shape[1] > 2))
        return integers(a, *rest)

    monkeypatch.setattr(bounded, "integers", noting)
    monkeypatch.setattr(layout.Layout, "piece_rows", 500)
    fit([tastes(6000, 300, 5)], 4, BRIEF, policy="private")
    assert 400 < max(heights) <= 500


def test_no_arithmetic_on_a_gram_matrix_is_left_to_the_event_loop(monkeypatch):
    """Outside `compute`, the memory never rises by much at once. The basis has 4 m directions."""

    async def compute(site, fn, *args):
        rises.append(tracemalloc.get_traced_memory()[1] - before[0])
        result = fn(*args)
        tracemalloc.reset_peak()
        before[0] = tracemalloc.get_traced_memory()[0]
        await asyncio.sleep(0)
        return result

    rows, settings = [tastes(400, 1500, 40, 200)], SolverSettings(rounds=3, max_privacy_cost=1)
    fit(rows, 4, settings, policy="private")
    monkeypatch.setattr(LocalSite, "compute", compute)
    monkeypatch.setattr(blocks, "_LARGE_MIX", 10_000, raising=False)
    rises, before = [], [0]
    tracemalloc.start()
    try:
        fit(rows, 160, settings, policy="private")
    finally:
        tracemalloc.stop()
    gram_bytes = 8 * (4 * 200) ** 2
    assert max(rises[1:]) < 2 * gram_bytes, max(rises[1:]) / gram_bytes
