"""A private job works on pieces of its shards, and keeps large mixes in its cache."""

import asyncio
import tracemalloc

import numpy as np
import pytest
import scipy.sparse as sp

from farspan import banding
from farspan.algorithm import layout
from farspan.algorithm.privacy import bounded, state
from farspan.algorithm.rows import Rows
from farspan.dataflow import blocks
from farspan.dataflow.local import LocalSite
from farspan.errors import Refused
from farspan.sim.inprocess import fit
from farspan.specs import SolverSettings, Weighting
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


@pytest.mark.parametrize("weighting", [Weighting(), Weighting(values="log1p", item_power=0.5)])
def test_bands_of_items_change_no_bit(weighting, monkeypatch):
    def nights():
        how = {"policy": "private", "weighting": weighting}
        first = fit(split(rows), 6, BRIEF, **how)
        return first, fit(split(rows[:4000]), 6, BRIEF, parent=first, warm=True, secret=1, **how)

    rows = tastes(6000, 700)
    whole = nights()
    monkeypatch.setattr(banding, "BAND", 99)
    for own, again in zip(whole, nights(), strict=True):
        assert np.array_equal(own.components, again.components) and own.solution == again.solution


def test_a_night_holds_few_vectors_over_all_items(monkeypatch):
    """Until its passes begin. In one process, messages and cached values count too."""

    def noting(strips):
        peaks.append(tracemalloc.get_traced_memory()[1])
        raise Refused("enough")

    peaks, how = [], {"policy": "private"}
    monkeypatch.setattr(layout.Layout, "small", False)
    for columns in 2**18, 2**19:
        (rows := tastes(3000, 500)).resize(3000, columns)
        first = fit([rows], 2, BRIEF, **how)
        with monkeypatch.context() as patch, pytest.raises(Refused, match="enough"):
            patch.setattr(state, "inherited", noting)
            tracemalloc.start()
            try:
                fit([rows], 2, BRIEF, parent=first, warm=True, secret=1, **how)
            finally:
                tracemalloc.stop()
    assert (peaks[1] - peaks[0]) / 2**18 < 300  # it was 420


def test_an_open_job_has_the_same_bits_if_it_reads_one_block_at_a_time(monkeypatch):
    def nights():
        first = fit(sites, 6)
        return first, fit(sites, 6, parent=first, warm=True)

    sites = split(tastes(6000, 700))
    at_once = nights()
    monkeypatch.setattr(Rows, "_are_too_many", lambda *_: True)
    for own, again in zip(at_once, nights(), strict=True):
        assert np.array_equal(own.components, again.components) and own.solution == again.solution
