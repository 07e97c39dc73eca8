"""Items get their lines and weights by their numbers of rows, however small their values are."""

from functools import cache
from unittest.mock import patch

import numpy as np
import pytest
import scipy.sparse as sp
from msgspec.structs import replace

from farspan.algorithm.layout import Layout
from farspan.sim.inprocess import fit
from farspan.specs import SolverSettings, Weighting
from farspan.weighting import counts_of
from tests.privacy import rows
from tests.privacy.judge import NOTHING_SPARE
from tests.privacy.rows import baskets, private, random, split, widened, without

POWERS = {"weighting": Weighting(values="log1p", row_power=0.5, item_power=0.5)}
ITEMS = 300


def with_items(x, items, fans, fill=1.0):
    """So many more columns, each of which that share of so many new rows has."""
    own = sp.csr_array(random(1).random((fans, items)) < fill, dtype="f4")
    return split(sp.block_diag([x, own], "csr"))


def share_on_new_items(result):
    return np.square(result.components[:, ITEMS:]).sum()


def weighed_as(result):
    return counts_of(result.idf, result.solution.rows)[ITEMS:]


@cache
def weighted_parent():
    return private(split(baskets()), 7, **POWERS)


def test_a_night_takes_in_a_group_whose_long_rows_have_small_values():
    night = private(with_items(baskets(), 400, 1000, 0.5), 7, weighted_parent(), **POWERS)
    assert night.reliability[ITEMS:].all() and share_on_new_items(night) > 0.9


def test_so_does_a_large_cold_job():
    with patch.object(Layout, "small", False):
        first = private(with_items(baskets(), 100, 150, 0.7), 7, **POWERS)
    assert first.reliability[ITEMS:].all() and share_on_new_items(first) > 0.9


def test_a_new_item_may_be_rarer_than_all_of_the_parent_s():
    x = baskets(popularity="equal", rows=60_000)
    night = private(with_items(x, 12, 400), 7, private(split(x), 7, **POWERS), **POWERS)
    assert rows.counts_of([x]).min() > 1200 and abs(weighed_as(night) - 400).max() < 200


def test_an_obscure_item_that_rises_is_weighed_near_its_count_in_that_night():
    def with_fans(fans):
        own = sp.csr_array(np.arange(30_000)[:, None] // fans == np.arange(20))
        return split(sp.hstack([baskets(), own]))

    parent = private(with_fans(3), 7, **POWERS)
    assert np.median(weighed_as(private(with_fans(90), 7, parent, **POWERS))) > 20
    one = sp.hstack([baskets(), (np.arange(30_000) < 300)[:, None], sp.csr_array((30_000, 19))])
    assert 100 < weighed_as(private(split(one), 7, parent, **POWERS))[0] < 500


def test_cheap_items_leave_in_a_night_as_dear_ones_do():
    x, prices = baskets(), np.exp(3 + 1.5 * random(0).standard_normal(ITEMS))
    sites, counts = split(x * prices), rows.counts_of([x])
    gone = np.flatnonzero((counts > 300) & (counts < 600) & (prices < np.median(prices)))[:10]
    parent = private(sites, 7)
    assert len(gone) == 10 and parent.reliability[gone].all()
    assert not private(without(sites, gone), 7, parent).reliability[gone].any()


def test_the_resolved_share_is_one_of_entries_and_not_of_values():
    """The items of one row each have a fifth of the entries, and next to none of the values."""
    x = baskets()
    own = np.arange(2 * 30_000)
    single = sp.csr_array((own * 0 + 0.01, (own // 2, own)))
    first = private(sites := split(sp.hstack([x, single])), 4)
    true = rows.counts_of(sites)[first.reliability > 0].sum() / (x.nnz + single.nnz)
    assert true < 0.9 and first.solution.quality.resolved_entries == pytest.approx(true, abs=0.03)


def test_unused_columns_do_not_raise_the_forecast():
    sites = split(baskets(rows=60_000))
    narrow, wide = (
        fit(each, 4, SolverSettings(max_privacy_cost=0.05), policy="private", **POWERS).forecast
        for each in (sites, widened(sites, 100_000))
    )
    assert wide.least_cost < narrow.least_cost + 0.01


@pytest.mark.parametrize("how", [{}, POWERS], ids=["plain", "powers"])
def test_a_night_follows_the_items_of_a_parent_that_kept_no_counts(how):
    """Such are the versions up to release 0.11.0."""
    first, counts = private(sites := split(baskets()), 7, **how), rows.counts_of([baskets()])
    spares = np.delete(first.spares, -4, axis=1)
    spares[:, -1] = spares[:, -2]
    solution = replace(first.solution, privacy=replace(first.solution.privacy, count_noise=None))
    gone = np.flatnonzero(counts > 300)[:10]
    night = private(
        without(sites, gone), 7, first._replace(spares=spares, solution=solution), **how
    )
    assert not night.reliability[gone].any() and np.delete(night.reliability, gone).all()


def with_community():
    """Each of its 1,000 items has 30 rows, which is little over a night's noise."""
    own = random(2).random((3000, 1000)).argsort(axis=1, kind="stable") < 10
    return split(sp.block_diag([baskets(), sp.csr_array(own, dtype="f4")], "csr"))


def test_a_night_counts_again_for_many_items_that_are_faint_one_by_one():
    night = private(with_community(), 7, weighted_parent(), **POWERS)
    assert night.reliability[ITEMS:].astype(bool).mean() > 0.9 and share_on_new_items(night) > 0.5


def test_one_that_cannot_afford_that_counts_their_direction_as_unseen():
    night = private(with_community(), 7, weighted_parent(), allowance=NOTHING_SPARE, **POWERS)
    assert night.solution.quality.privacy_cost > 0.02
