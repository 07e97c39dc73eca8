"""No field of `variance` shows a row to a reader who can take the other rows out."""

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.algorithm.privacy import noise, probing
from farspan.codec.exact import unpack
from farspan.specs import Allowance, SolverSettings
from tests.leak.observe import Watcher
from tests.leak.sensing import pursued
from tests.privacy.test_price import ANY_COST, assert_honest

COMMON, COLUMNS, OWN = 100, 200, 7
NIGHT = Allowance(0.015, 0.015)


def ones(rng, among, rows=40_000, length=5):
    shares = 1 / (np.arange(among) + 10.0)
    items = rng.choice(among, rows * length, p=shares / shares.sum())
    places = np.arange(rows).repeat(length), items
    return sp.csr_array((np.ones(len(items)), places), (rows, COLUMNS)).sign()


def beside_few_items(value, sites=2, rows=40_000):
    """Only the observer's rows, and one row of the last site, have the rare items."""
    rng, row = np.random.default_rng(0), np.zeros((1, COLUMNS))
    row[0, items := np.sort(rng.choice(np.arange(COMMON, COLUMNS), OWN, replace=False))] = value
    *others, last = (ones(rng, COMMON, rows) for _ in range(sites - 1))
    return [ones(rng, COLUMNS, rows), *others, sp.vstack([last, sp.csr_array(row)], "csr")], items


def heard(sites, **options):
    result, _ = (watcher := Watcher()).run(sites, 8, ANY_COST, policy="private", **options)
    probed = watcher.sketcher.probed(result, watcher.items)
    return result, probed, watcher.sketcher.probes[:, : len(probed.values)].astype(float)


def paid_for_probes(result, usual):
    """Their payments come last: the `usual` one, and any for less noise."""
    *_, last = result.paid[-1].values()
    return usual + last * (last != pytest.approx(usual))


@pytest.mark.parametrize("sites", [2, 3])
@pytest.mark.parametrize("value", [20, 1000])
def test_a_heavy_row_cannot_be_read_off_the_probes_of_a_large_site(value, sites):
    matrices, items = beside_few_items(value, sites)
    _, probed, probes = heard(matrices)
    lines = np.linalg.lstsq(probes.T, probed.values, rcond=None)[0][COMMON:]
    loudest = COMMON + np.argsort(-abs(np.linalg.svd(lines)[0][:, 0]))[:OWN]
    assert np.isin(loudest, items).sum() <= 3


@pytest.mark.parametrize("spare", [None, 0, 0.003, 0.5])
@pytest.mark.parametrize(("value", "sites"), [(1, 2), (6, 3), (20, 2), (1e4, 4)])
def test_the_probes_show_no_more_of_an_entry_than_is_paid_for(monkeypatch, value, sites, spare):
    """To a reader who knows every other row, and so in any sum or difference of jobs.

    So few rows cannot afford a night's noise, so a night buys less with what is `spare`.
    """
    matrices, items = beside_few_items(value, sites, 8000)
    for x in matrices[:2]:  # the row has large scores, and a site like it raises the cap
        x.data[np.isin(x.indices, items)] = 2
    how = {}
    if spare is not None:
        allowance = Allowance(NIGHT.usual, NIGHT.usual + spare)
        how = {"parent": heard(matrices)[0], "warm": True, "allowance": allowance}
    sums, sent, parts = [], probing.Probing.sent, []
    weights = probing.Probing.weights

    def weighed(self, own, z):
        each = weights(self, own, z)
        entry = (each * own.amplitudes / np.square(own.factors))[:, None] * z
        parts.append(self.shown * np.square(entry / self.units).sum(axis=1).max())
        return each

    monkeypatch.setattr(probing.Probing, "weights", weighed)
    monkeypatch.setattr(probing.Probing, "sent", lambda *a: sums.append(a) or sent(*a))
    result, probed, _ = heard(matrices, **how)
    usual = min(noise._PROBES_SHARE * (NIGHT.usual if how else 3), noise._MOST_FOR_PROBES)
    paid = paid_for_probes(result, usual)
    assert paid / 4 < max(parts) / (sites - 1) <= paid
    assert not how or sum(result.paid[-1].values()) <= how["allowance"].most * (1 + 1e-9)

    others = [(own, a[: own.shown]) for own, a in sums if own.masks._place]
    exact = sum(a / own.units for own, a in others) / np.sqrt(sites - 1)
    assert np.std(probed.values / probed.deviations - exact) == pytest.approx(1, abs=0.15)


def test_a_small_night_s_probes_show_no_more_than_is_paid_for():
    sites, _ = beside_few_items(1, 2, 8000)
    how = {"parent": heard(sites)[0], "warm": True, "allowance": NIGHT}
    result, _ = (watcher := Watcher()).run(sites, 8, ANY_COST, policy="private", **how)
    own = watcher.sketcher._probing
    sigma = paid_for_probes(result, own.outlet.sigma**-2) ** -0.5
    assert (own.units >= sigma * own.shown**0.5 * own.cap * own.scales).all()


def test_one_site_s_probes_are_masked():
    result, *_ = heard(beside_few_items(1, 3, 2000)[0])
    sent = [p for a, p in result.mail.payloads.items() if a.kind == "variance"]
    for payload in sent:
        bits = np.unpackbits(unpack(payload, 2**30)[2].view(np.uint8)).reshape(-1, 64)
        assert abs((bits[:, 1:] == bits[:, :-1]).mean() - 0.5) < 0.02


def test_a_few_heavy_rows_that_overlap_do_not_show_in_their_trend_s_marks():
    (observer, own), order = beside_few_items(0, rows=20_000)[0], np.arange(COMMON, COLUMNS)
    items, rows = np.random.default_rng(0).permutation(order)[:13], np.zeros((3, COLUMNS))
    for row, rest in zip(rows, items[4:].reshape(3, 3), strict=True):
        row[[*items[:4], *rest]] = 30
    sites, how, added = [observer, sp.vstack([own, sp.csr_array(rows)], "csr")], {}, 0
    for _ in range(4):
        result, _ = (watcher := Watcher()).run(sites, 8, ANY_COST, policy="private", **how)
        marks = watcher.sketcher.probed(result, watcher.items).marks[1, 0].astype(float)
        probes = watcher.sketcher.probes[COMMON:].astype(float)
        added += marks * np.sign(rows.sum(axis=0)[COMMON:] @ probes @ marks)
        how = {"parent": result, "warm": True, "allowance": NIGHT}
        assert_honest(sites, result)
    guess = next(each for each in pursued(probes[:, :120], added[:120]) if len(each) >= len(items))
    assert np.isin(COMMON + guess, items).sum() <= 6


@pytest.mark.parametrize("value", [1, 2, 20])
def test_a_row_whose_items_are_components_does_not_show_in_their_squares(monkeypatch, value):
    """The site's other rows have other items, so a reader knows what they add there."""
    rng, row, told, noised = np.random.default_rng(0), np.zeros((1, 60)), [], noise.Outlet.noised
    row[0, rng.choice(30, OWN, replace=False)] = value
    first, second = (ones(rng, 30, 20_000, 3)[:, :60] for _ in range(2))
    crowd, settings = second[:, ::-1], SolverSettings(centre=False, max_privacy_cost=1)
    monkeypatch.setattr(noise.Outlet, "noised", lambda *a: told.append(a[1:]) or noised(*a))
    sites, watcher = [first, sp.vstack([crowd, sp.csr_array(row)], "csr")], Watcher()
    w = watcher.sketcher.probed(watcher.run(sites, 60, settings, policy="private")[0], None).w
    known = np.square(crowd @ w * watcher.sketcher.scale).sum(axis=0)
    others = np.square(w[:30]).sum(axis=0) > 0.5
    shown = [abs(a - known)[others] / each[others] for name, a, each in told if name == "squares"]
    assert min(each.max() for each in shown) < 0.2  # a year's nights then show 4 deviations
