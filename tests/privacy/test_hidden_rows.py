"""The passes see little of outsized rows, so the cost has all that those may hide."""

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.algorithm.privacy import outsized
from tests.algorithm import sweep
from tests.privacy.test_figures import private, thirds
from tests.privacy.test_outsized_rows import off
from tests.privacy.test_trends import excess


def with_fans(sites, count, items, value, fill=(0.015, 0.21), columns=600):
    """30,000 users of four tastes, and `count` who have only `items` like items."""
    rng = np.random.default_rng(1)
    taste = np.arange(600) % 4 == rng.integers(4, size=(30_000, 1))
    usual = sp.csr_array(1.0 * (rng.random(taste.shape) < fill[0] + fill[1] * taste))
    usual.resize((30_000, columns))
    fans = np.zeros((count, columns))
    fans[:, -items:] = value
    x = sp.vstack([usual, fans], "csr")
    return [x[site::sites] for site in range(sites)]


FANS = {
    "many short rows": (2, 270, 1, 11, (0.2, 0.16)),
    "a large value at each site": (3, 3, 1, 147),
    "at each of six": (6, 6, 1, 120),
    "a long row at each site": (3, 3, 5400, 2, (0.015, 0.21), 6000),
}


@pytest.mark.parametrize("name", FANS)
def test_a_component_in_outsized_rows_is_priced(name):
    sites = with_fans(*FANS[name])
    first = private(sites, 3)
    assert excess(sites, first) <= 0 and excess(sites, private(sites, 3, first)) <= 0


@pytest.mark.parametrize("fans", [(3, 3, 1, 70), (2, 2000, 1, 1), (3, 100, 1, 10)])
def test_outsized_rows_that_cannot_make_a_component_cost_little(fans):
    assert private(with_fans(*fans), 3).solution.quality.privacy_cost < 0.003


def test_copies_of_a_long_row_are_priced_beside_other_long_rows():
    rng = np.random.default_rng(0)
    others = (rng.random((3, 9, 12_000)) < 0.48) * (np.arange(12_000) < 6600) * 1.0
    sites = with_fans(3, 3, 5400, 2, columns=12_000)
    sites = [sp.vstack(each, "csr") for each in zip(sites, others, strict=True)]
    assert excess(sites, private(sites, 3)) <= 0


@pytest.mark.parametrize("secret", range(2))
def test_a_night_prices_a_crowd_of_short_rows_that_is_too_large_to_be_scaled_down(secret):
    rng = np.random.default_rng(9)
    taste = np.arange(400) % 3 == rng.integers(3, size=(20_000, 1))
    usual = 1.0 * (rng.random(taste.shape) < 0.045 + 0.27 * taste)
    fans = np.tile(17.0 * (np.arange(400) == 7), (280, 1))
    parent = private(thirds(sp.csr_array(usual)), 2, secret=secret)
    sites = thirds(sp.csr_array(np.vstack([usual, fans])))
    assert excess(sites, private(sites, 2, parent, secret=secret)) <= 0


def beside_a_small_site(count, items, value):
    usual = with_fans(2, 0, 1, 0, columns=900)
    few = (np.random.default_rng(0).random((count, 900)) < 0.9) * (np.arange(900) >= 900 - items)
    return [*usual, sp.csr_array(few * float(value))]


@pytest.mark.parametrize("few", [(15, 1, 70), (15, 200, 5), (40, 1, 43)])
def test_a_component_in_a_small_site_s_rows_is_priced(few):
    sites = beside_a_small_site(*few)
    first = private(sites, 3)
    assert excess(sites, first) <= 0 and excess(sites, private(sites, 3, first)) <= 0


def test_small_sites_of_usual_rows_add_nothing_to_the_cost(monkeypatch):
    x, gains, gain = sp.vstack(with_fans(1, 0, 1, 0), "csr"), [], outsized.gain
    monkeypatch.setattr(outsized, "gain", lambda *a: gains.append(gain(*a)) or gains[-1])
    private([x[:260], x[260:520], x[520::2], x[521::2]], 8)
    assert gains and not any(gains)


def test_a_variance_has_what_sets_a_small_site_apart():
    sites = beside_a_small_site(20, 900, 2)
    result = private(sites, 4)
    assert np.square(result.components[:, 600:]).sum() > 0.2
    assert off(sp.vstack(sites), result) <= result.solution.quality.variance_error


def test_a_lone_row_just_under_the_only_component_is_priced_under_any_noise():
    _, (sites, *_), k, *_ = sweep.case("private", 70231)
    assert all(excess(sites, private(sites, k, secret=secret)) <= 0 for secret in (3, 4, 7))


@pytest.mark.parametrize("seed", [5077, 50], ids=["a dear job", "a large job and its nights"])
def test_large_amounts_keep_the_bound(seed):
    assert [each for each in sweep.outcomes("private", seed) if "wrong" in each] == []
