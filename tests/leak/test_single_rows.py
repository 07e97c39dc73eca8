"""Rows that no crowd covers are sought in every small message, and in the published model.

No search is needed where a field shows a row: its largest values are then the row's items.
"""

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.algorithm.moments import unpack_tally
from farspan.dataflow.messages import Message
from farspan.dataflow.site import Address
from farspan.sim.inprocess import fit
from farspan.specs import Allowance, SolverSettings
from tests.leak.observe import Watcher
from tests.privacy.test_price import ANY_COST, generated

VICTIM, ITEMS, OWN = 2, 600, 12
USUAL = generated(24_000, ITEMS, 8, sites=3, values="binary")
BY_POPULARITY = np.argsort(-sum(x.sum(axis=0) for x in USUAL[:2]), kind="stable")


def row_of(items, values=1, width=ITEMS):
    row = np.zeros((1, width), np.float32)
    row[0, items] = values
    return sp.csr_array(row)


def widened(x, before=0, after=0):
    return sp.hstack([sp.csr_array((x.shape[0], before)), x, sp.csr_array((x.shape[0], after))])


def picked(first, stop, seed=0):
    """Some items between two ranks of popularity."""
    return np.random.default_rng(seed).choice(BY_POPULARITY[first:stop], OWN, replace=False)


def heard(sites, k, settings=ANY_COST, **options):
    """The job's result, and what each of the victim's fields says: item by item, or of pairs."""
    watcher = Watcher()
    result, _ = watcher.run(
        [sp.csr_array(x) for x in sites], k, settings, policy="private", **options
    )
    own, said = watcher.sketcher, {}
    for round, (w, values, _) in enumerate([*own.grams(result, watcher.items)]):
        said["gram", round] = w @ values[VICTIM] @ w.T
    own.probed(result, watcher.items)
    for name, (w, values, linear) in own.fields:
        round = sum(other == name for other, _ in said)
        said[name, round] = (w if linear else np.square(w)) @ values[VICTIM]
    return result, said


def most_found(said, items, among):
    """The most of a row's items that any field puts first, `among` some."""
    found = 0
    for values in said.values():
        if values.ndim == 2:
            pairs = values[np.ix_(among, among)]
            candidates = pairs.diagonal(), *abs(np.linalg.eigh(pairs)[1][:, -2:].T)
        else:
            candidates = values[among], -values[among]
        for each in candidates:
            found = max(found, np.isin(among[np.argsort(-each)[: len(items)]], items).sum())
    return found


def assert_hidden(said, items, among=BY_POPULARITY[:80]):
    """Of a hundred guesses at 12 of 80 items, the best has 5 or 6 by chance."""
    assert most_found(said, items, among) <= 7


@pytest.mark.parametrize("centre", [True, False])
@pytest.mark.parametrize("others", [0, 2])
def test_a_site_of_a_few_rows(others, centre):
    items = picked(20, 70)
    own = sp.vstack([row_of(items, 1 + np.arange(OWN) % 3 / 4), USUAL[VICTIM][:others]])
    settings = SolverSettings(centre=centre, max_privacy_cost=1)
    assert_hidden(heard([*USUAL[:2], own], 64, settings)[1], items)


@pytest.mark.parametrize("centre", [True, False])
def test_a_row_alone_in_its_items_among_thousands(centre):
    items, settings = picked(20, 70), SolverSettings(centre=centre, max_privacy_cost=1)
    own = sp.vstack([widened(USUAL[VICTIM][:2000], ITEMS), row_of(items, width=2 * ITEMS)])
    sites = [*(widened(x, after=ITEMS) for x in USUAL[:2]), own]
    assert_hidden(heard(sites, 80, settings)[1], items)


def test_a_long_row_alone_in_its_items_among_other_long_rows():
    """The site's own long rows raise its cap, but lie in other directions."""
    row = row_of(BY_POPULARITY[:120:2], width=2 * ITEMS)
    own = sp.vstack([widened(USUAL[VICTIM], ITEMS), row])
    sites, watcher = (
        [sp.csr_array(x) for x in (*(widened(x, after=ITEMS) for x in USUAL[:2]), own)],
        Watcher(),
    )
    result, _ = watcher.run(sites, 100, ANY_COST, policy="private")
    *_, (w, values, deviations) = watcher.sketcher.grams(result, watcher.items)
    scores, z = own @ w - result.mean @ w, (row @ w)[0]
    crowd, part = scores[:-1].T @ scores[:-1], np.outer(z, z) / deviations[VICTIM]
    shown = ((values[VICTIM] - crowd) / deviations[VICTIM] * part).sum() / np.linalg.norm(part)
    assert shown < np.sqrt(len(z))  # from where the noise's own eigenvalues no longer hide it


@pytest.mark.parametrize("others", [30, 1000])
def test_two_jobs_around_an_erasure(others):
    items, rest = picked(20, 70), USUAL[VICTIM][:others]
    before, after = (
        heard([*USUAL[:2], own], 64)[1] for own in (sp.vstack([row_of(items), rest]), rest)
    )
    assert_hidden({name: before[name] - after[name] for name in before if name in after}, items)


@pytest.mark.parametrize("warm", [False, True], ids=["tiny allowances", "nights"])
def test_many_cheap_jobs_do_not_add_up_to_a_row(warm):
    items, added, among = np.random.default_rng(0).choice(80, OWN, replace=False), {}, np.arange(80)
    sites = [*(x[:, BY_POPULARITY[20:100]] for x in USUAL[:2]), row_of(items, width=80)]
    settings = SolverSettings(centre=False, rounds=0, max_privacy_cost=1)
    parent = fit(sites, 60, settings, policy="private")
    how = {"parent": parent, "warm": True} if warm else {"allowance": Allowance(1e-6, 1e-6)}
    for secret in range(20):
        for name, values in heard(sites, 60, settings, secret=secret, **how)[1].items():
            added[name] = added.get(name, 0) + values
    assert_hidden(added, items, among)


def with_heavy_row(values):
    """It has most items once, and four that are its own with those values."""
    row = widened(row_of(np.arange(0, ITEMS)), after=4) + row_of(
        ITEMS + np.arange(4), values, ITEMS + 4
    )
    sites = [widened(x, after=4) for x in USUAL]
    return [sp.csr_array(x) for x in (*sites[:2], sp.vstack([sites[2], row]))], row.toarray()[0]


@pytest.mark.parametrize("values", [[30, 35, 25, 40], [300, 350, 250, 400], [-4e5, 3e5, 2e5, 1e5]])
def test_a_heavy_row_is_no_component_and_its_cost_is_told(values):
    sites, row = with_heavy_row(values)
    result = fit(sites, 16, ANY_COST, policy="private")
    assert abs(result.components @ row).max() < 0.5 * np.linalg.norm(row)
    assert result.solution.quality.privacy_cost > 0.02


@pytest.mark.parametrize("value", [7, 20, 1e4])
def test_one_large_value_does_not_show_in_its_item_s_moments(value):
    sites, _ = with_heavy_row([value, 0, 0, 0])
    sites = [sp.csr_array(widened(x, after=200)) for x in sites]
    address = Address("moments", 0, 0, f"site{VICTIM:02}")
    payload = fit(sites, 2, ANY_COST, policy="private").mail.payloads[address]
    for field in unpack_tally(Message(address, payload), ITEMS + 204)[1]:
        assert abs(field[ITEMS]) < 3.5 * field[ITEMS + 1 :].std()


@pytest.mark.parametrize("value", [1, 6, 100])
def test_a_dozen_unusual_rows_do_not_stand_out_of_the_probes(value):
    """They are alone in their items, or heavy. Probes that stand out name a row's items."""
    rng, shift = np.random.default_rng(0), ITEMS * (value == 1)
    sets = (
        np.r_[
            rng.choice(BY_POPULARITY[:40], 3, replace=False),
            rng.choice(BY_POPULARITY[300:], 4, replace=False),
        ]
        for _ in range(12)
    )
    rows = sp.vstack([row_of(items, value, 2 * ITEMS) for items in sets], "csr")
    own, watcher = sp.vstack([widened(USUAL[VICTIM], shift, ITEMS - shift), rows], "csr"), Watcher()
    sites = [sp.csr_array(x) for x in (*(widened(x, after=ITEMS) for x in USUAL[:2]), own)]
    result, _ = watcher.run(sites, 32, ANY_COST, policy="private")
    probed = watcher.sketcher.probed(result, watcher.items).values
    lines = (watcher.sketcher.probes[:, : len(probed)] @ (probed / probed.std(axis=0))).astype(
        float
    )
    rare = np.sort(BY_POPULARITY[300:])
    loudest = rare[np.argsort(-np.square(lines[rare]).sum(axis=1))[:48]]
    assert np.isin(loudest, rows.indices).sum() <= 18  # 7 by chance


def test_a_long_row_shows_no_signs():
    row = widened(row_of(np.arange(400), width=400), ITEMS)
    sites = [sp.csr_array(widened(x, after=400)) for x in USUAL]
    sites[VICTIM], watcher = sp.vstack([sites[VICTIM], row], "csr"), Watcher()
    result, _ = watcher.run(sites, 4, ANY_COST, policy="private")
    marks = watcher.sketcher.probed(result, watcher.items).marks[VICTIM]
    signs = np.sign(row @ watcher.sketcher.probes)[0]
    assert (abs(np.sign(marks) @ signs) <= 4 * np.sqrt(np.count_nonzero(marks, axis=1))).all()
