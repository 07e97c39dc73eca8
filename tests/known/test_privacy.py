"""Open bugs of privacy. Each test shows one, and fails until it is fixed."""

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.algorithm.moments import unpack_tally
from farspan.algorithm.privacy.noise import GRAM_SHARE
from farspan.dataflow.messages import Message
from farspan.dataflow.site import Address
from farspan.jobs.api import Resume
from farspan.sim.inprocess import fit
from tests.jobs.stage import SITES, on_stage
from tests.leak.observe import Watcher
from tests.privacy import trials
from tests.privacy.test_price import ANY_COST, MIDDLING, SMALL, generated, with_bots
from tests.support.site import eventually


def known(reason):
    return pytest.mark.xfail(strict=True, reason=reason, raises=AssertionError)


@known("at the default limit, the lines of a short row's rare items rise above their noise")
def test_the_lines_do_not_give_the_rest_of_a_short_row():
    """Each row has three popular items, which the reader knows, and 6 of 30 that no other has."""
    rng, count, pool = np.random.default_rng(0), 40, 30
    popular = np.argsort(-sp.vstack(SMALL).sum(axis=0))[:12]
    told, own = np.zeros((count, SMALL[0].shape[1]), "f4"), np.zeros((count, count, pool), "f4")
    for row in range(count):
        told[row, rng.choice(popular, 3, replace=False)] = 1
        own[row, row, rng.choice(pool, 6, replace=False)] = 1
    sites = [sp.hstack([x, sp.csr_array((x.shape[0], count * pool))], "csr") for x in SMALL]
    sites[3] = sp.vstack([sites[3], np.hstack([told, own.reshape(count, -1)])], "csr")
    result, seen = Watcher().run(sites, 16, ANY_COST, policy="private")
    first, matches = told.shape[1], np.zeros((count, pool))
    for each in seen:
        scores = (told @ each.w[:first] - result.mean @ each.w) * each.gains
        scores /= np.linalg.norm(scores, axis=1, keepdims=True)
        matches += np.einsum("rik,rk->ri", each.lines[first:].reshape(count, pool, -1), scores)
    found = np.take_along_axis(own.sum(axis=1), np.argsort(-matches)[:, :6], axis=1)
    assert found.mean() < 1.5 * 6 / pool


@known("a Gram matrix is booked at a sixteenth of a pass, whatever it shows of a popular item")
def test_a_gram_matrix_shows_no_more_of_any_entry_than_is_paid_for():
    watcher, rows = Watcher(), MIDDLING[3]
    result, seen = watcher.run(MIDDLING, 8, ANY_COST, policy="private")
    w, _, deviations = next(watcher.sketcher.grams(result, watcher.items))
    line, scores = w[np.square(w).sum(axis=1).argmax()], rows @ w - result.mean @ w
    change = line[:, None] * scores[:, None] + scores[..., None] * line
    shown = np.square(np.tril(change / deviations[3])).sum(axis=(1, 2))
    assert np.quantile(shown, 0.9) <= GRAM_SHARE / seen[0].sigma ** 2


@known("moments are booked for a value of one unit, and rows may have two")
def test_the_moments_show_no_more_of_a_large_value_than_is_paid_for():
    """A crowd has an item to itself, so its moments show what one of its entries adds."""
    sites = generated(200_000, 20, 2, sites=2, values="binary")
    sites = [sp.hstack([x, sp.csr_array((x.shape[0], 500))], "csr") for x in sites]
    crowd = sp.csr_array(([2.0] * 64, (range(64), [20] * 64)), (64, 520))
    result = fit([sp.vstack([sites[0], crowd], "csr"), sites[1]], 2, ANY_COST, policy="private")
    address = Address("moments", 0, 0, "site00")
    fields = unpack_tally(Message(address, result.mail.payloads[address]), 520)[1]
    shown = sum((field[20] / 64 / field[21:].std()) ** 2 for field in fields)
    assert shown <= 1.2 * next(iter(result.paid[0].values()))


@known("a site witnesses a message only once it has paid for its own")
@on_stage()
async def test_a_restore_refunds_nothing_of_a_job_that_ended_while_others_lagged(stage):
    stage.script.pays = True
    await stage.commit("first")
    await stage.back_up("b")
    gates = [stage.script.gate(site, "start")[0] for site in "ac"]
    await stage.submit("night")
    await eventually(lambda: stage.spent("b") > 3 and all(gate.is_set() for gate in gates))
    paid = stage.spent("b")
    await stage.jobs["a"].cancel("night")
    await eventually(lambda: not any(stage.table(site).open for site in SITES))
    await stage.lose("b")
    await eventually(lambda: stage.table("b").history.open_loss())
    await stage.operator["b"].resume(Resume(rows="lost"))
    assert stage.spent("b") >= paid


@known("the true cost and the total variance both follow such a row")
def test_the_size_of_an_outsized_row_does_not_show():
    less, more = (
        fit(with_bots(MIDDLING, 1, 40, value), 8, ANY_COST, policy="private").solution
        for value in (1e4, 2e4)
    )
    assert more.total_variance < 2 * less.total_variance


@known("the noise that hides rows in a night's probes is larger than a flat spectrum's residuals")
def test_a_night_on_a_flat_spectrum_does_not_overstate_its_cost():
    sites = generated(20_000, 1000, 10, "equal", sites=2, values="binary", tastes=40)
    result, found = fit(sites, 8, ANY_COST, policy="private"), []
    for secret in range(4):
        how = {"parent": result, "warm": True, "secret": secret}
        night = fit(sites, 8, ANY_COST, policy="private", **how)
        found += trials.outcome("", sites, night).faults()
    assert "overstated" not in found


@known("each site's strongest directions outside the components are partly taken for one trend")
def test_regions_of_short_rows_do_not_add_up_to_a_trend():
    regions = generated(120_000, 300, 6, "equal", sites=4, values="binary", tastes=4)
    stacked = sp.block_diag([x[:15_000] for x in regions], "csr")
    sites = [stacked[site * 15_000 :][:15_000] for site in range(4)]
    assert not trials.outcome("", sites, fit(sites, 6, ANY_COST, policy="private")).faults()
