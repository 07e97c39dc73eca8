"""Open bugs of privacy. Each test shows one, and fails until it is fixed."""

import asyncio

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.algorithm.privacy.noise import GRAM_SHARE
from farspan.jobs.api import JobRequest
from farspan.rows.batch import Batch
from farspan.rows.records import mix
from farspan.specs import COLD_ALLOWANCE, ModelSpec
from tests.jobs.stage import COLUMNS, on_stage
from tests.leak.observe import Watcher
from tests.privacy.test_price import ANY_COST, MIDDLING, SMALL
from tests.rows.support import quick_service
from tests.support.site import Cluster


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


@known("the books go by the dataset's name")
@on_stage()
async def test_the_same_rows_under_another_name_keep_their_exposure(stage):
    stage.script.pays = True
    await stage.rows["a"].create_dataset("copy", columns=COLUMNS)
    await stage.jobs["a"].create_model(ModelSpec(name="copy", dataset="copy", k=3))
    await stage.jobs["a"].wait_declared("copy")
    for dataset in "d", "copy":
        await stage.rows["a"].put(dataset, "same", Batch(["user"], [0, 2], [1, 2], [1, 1]))
    await stage.commit("first")
    await stage.jobs["a"].submit(JobRequest(model="copy"), "second")
    await stage.wait("second")
    assert stage.spent("a", "copy") > 1.1 * COLD_ALLOWANCE.usual


@known("a row's digest has no secret key, so a loader can give two rows the same one")
def test_a_crafted_entry_changes_its_row_s_identity(tmp_path):
    terms = np.array([mix(np.uint64(column + 1)) for column in range(64)], np.uint64)
    sizes = abs(terms.view(np.float64))
    column = int(np.flatnonzero((sizes > 1e-30) & (sizes < 1))[-1])

    async def main():
        async with Cluster(tmp_path, quick_service()) as cluster:
            rows, found = cluster.site.services["n0"], []
            await rows.catalogues.set_width("d", 65)
            crafted = Batch(["a"], [0, 2], [column, 64], [terms.view(np.float64)[column], 1])
            for job, batch in ("old", Batch(["a"], [0, 1], [64], [1])), ("new", crafted):
                await rows.put("d", job, batch)
                found.append((await rows.listing(await rows.cut("d", None, job), 0, 1)).identities)
            return found

    old, new = asyncio.run(main())
    assert (old != new).all()


@known("the other rows count as noise on the probes, but a reader can take them out")
def test_a_heavy_row_cannot_be_read_off_the_probes_of_a_large_site():
    rng, common, columns = np.random.default_rng(0), 100, 200

    def ones(among, rows=40_000, length=5):
        shares = 1 / (np.arange(among) + 10.0)
        items = rng.choice(among, rows * length, p=shares / shares.sum())
        places = np.arange(rows).repeat(length), items
        return sp.csr_array((np.ones(len(items)), places), (rows, columns)).sign()

    row = np.zeros((1, columns))
    row[0, items := np.sort(rng.choice(np.arange(common, columns), 7, replace=False))] = 20
    sites = [ones(columns), ones(columns), sp.vstack([ones(common), sp.csr_array(row)], "csr")]
    result, _ = (watcher := Watcher()).run(sites, 8, ANY_COST, policy="private")
    probed = watcher.sketcher.probed(result, watcher.items).values[2]
    probes = watcher.sketcher.probes[:, : len(probed)].astype(float)
    lines = np.linalg.lstsq(probes.T, probed, rcond=None)[0][common:]
    loudest = common + np.argsort(-abs(np.linalg.svd(lines)[0][:, 0]))[:7]
    assert np.isin(loudest, items).sum() <= 3
