"""Kept tiles that outlive the past in which they were made."""

import shutil
from contextlib import suppress

import numpy as np
import pyarrow as pa
import pytest
import scipy.sparse as sp

from farspan import Client
from farspan.client.operator import OperatorClient
from farspan.errors import Refused
from farspan.jobs.api import JobRequest, Resume
from farspan.rows.batch import Batch
from farspan.runtime import lasting
from farspan.sim.federation import Federation
from farspan.specs import ModelSpec, Weighting
from tests.algorithm.awkward import hashes_of
from tests.algorithm.long_rows import long_rows
from tests.campaign.patience import insist
from tests.engine import test_tile_cache
from tests.engine.harness import Run
from tests.engine.test_tile_cache import counts, noon, run  # noqa: F401
from tests.rows.support import run_load
from tests.support.site import eventually

SITE, COLUMNS = "eu", 1000


def test_entries_follow_their_items_to_other_columns_after_a_restore(tmp_path):
    """Every row waits with a 1 for `one` and a 5 for `five`. The snapshots leave out `tiles/`."""
    items, rng = [f"item-{n}" for n in range(COLUMNS)], np.random.default_rng(0)
    rows = np.hstack([long_rows(rng, 60, COLUMNS, 3).toarray(), np.tile([1, 5], (60, 1))])
    users, columns = rows.nonzero()
    names = np.array([*items, "one", "five"])[columns]
    lines = pa.table({"user": users, "item": names, "plays": rows[users, columns]})

    def means_after_adding(new):
        client.rows.add_items("d", new)
        job = client.jobs.submit(JobRequest(model="m", parent="none")).job
        with client.model("m", client.jobs.wait(job, 300).version, wait_s=60) as model:
            return dict(zip(new, model.mean_[COLUMNS:].tolist(), strict=True))

    with Federation(tmp_path / "nodes", [SITE], wan=None, policy="open", threads=1) as federation:
        client = Client(federation.connect(SITE))
        folders = {node: federation.data_dir(SITE, node) for node in federation.nodes(SITE)}
        client.rows.create_dataset("d", items=items)
        client.jobs.create_model(ModelSpec(name="m", dataset="d", k=2))
        client.ingest("d", lines, unknown_items="skip")
        federation.kill(SITE)
        for node, folder in folders.items():
            shutil.copytree(folder, tmp_path / node, ignore=shutil.ignore_patterns("tiles"))
        federation.start(SITE)
        federation.wait_ready()
        assert means_after_adding(["one", "five"]) == {"one": 1, "five": 5}
        insist("saved tiles", lambda: any(any(f.glob("tiles/*")) for f in folders.values()))

        federation.kill(SITE)
        for node, folder in folders.items():
            old = folder.rename(tmp_path / f"old {node}")
            shutil.copytree(tmp_path / node, folder)
            if (old / "tiles").exists():
                (old / "tiles").rename(folder / "tiles")
        federation.start(SITE)
        federation.wait_ready()
        insist("the restore", client.backups.restore_in_place)
        insist("resuming", lambda: OperatorClient(client.connection).resume(Resume(rows="lost")))
        assert means_after_adding(["five", "one"]) == {"one": 1, "five": 5}


def test_a_load_that_an_empty_correction_withdrew_leaves_the_tiles(run):  # noqa: F811
    """While the node is down, an erasure's compaction removes the record of that correction."""

    @run()
    async def story(node):
        await run_load(node.rows, counts(range(90, 120), seed=1), id="wrong")
        await node.job("first")
        await node.site.stop("n1")
        await run_load(node.rows, Batch([], [0], [], [], "add"), id="wrong", correct=True)
        await node.rows.put("d", "erase", Batch.erasing(np.arange(1)), 0)
        await eventually(lambda: node.rows.holdings("d").erasures[0].rewritten)
        await node.site.start("n1")
        await node.erased()
        await node.job("second")
        assert node.cache.kept_rows() == {"d": 99}


def test_erased_keys_leave_the_files_of_tiles_and_those_of_a_node_that_was_down(tmp_path):
    hashes = [own.tobytes() for own in hashes_of(range(900))]
    erased = set(range(100))

    def keys_at(node):
        found = set()
        for path in federation.data_dir(SITE, node).glob("tiles/*"):
            with suppress(FileNotFoundError):
                content = path.read_bytes()
                found |= {key for key, own in enumerate(hashes) if own in content}
        return found

    with Federation(tmp_path, [SITE], wan=None, policy="open", threads=1) as federation:
        job = Run(federation, [long_rows(np.random.default_rng(0), 900, COLUMNS, 3)], 2)
        job.fit()
        rows, nodes = job.clients[0].rows, federation.nodes(SITE)
        insist("saved tiles", lambda: len(set().union(*map(keys_at, nodes))) == len(hashes))
        down, *others = sorted(nodes, key=lambda node: -len(keys_at(node)))
        federation.kill(SITE, down)
        rows.erase(job.name, np.array(sorted(erased)), within_s=0)
        erasure = lambda: rows.holdings(job.name).erasures[0]  # noqa: E731
        insist("the others' word", lambda: erasure().rewritten and erasure().waiting_for == [down])
        assert keys_at(down) & erased and not any(keys_at(node) & erased for node in others)
        federation.start(SITE, down)
        federation.wait_ready()
        assert not keys_at(down) & erased


def test_kept_tiles_serve_a_wider_job_and_hide_no_negative_value(tmp_path):
    rng = np.random.default_rng(0)
    rows = [long_rows(rng, 200, COLUMNS, 3) for _ in range(2)]
    with Federation(tmp_path, ["a", "b"], wan=None, policy="open", threads=1) as federation:
        job = Run(federation, rows, 2, Weighting(values="log1p"))
        home, first = job.clients[0], job.fit()
        home.rows.widen(job.name, COLUMNS + 1)
        home.jobs.wait_dataset_declared(job.name)
        for kept in ["b"], ["b"], []:
            assert job.fit(keep_previous_cut=kept).mean_.tolist() == [*first.mean_, 0]
        job.put(1, [1000], -long_rows(rng, 1, COLUMNS, 3))
        with pytest.raises(Refused, match="one is negative"):
            job.fit()


def test_tiles_that_follow_an_erasure_keep_the_entries_of_a_newer_item(run):  # noqa: F811
    @run()
    async def story(node):
        await node.job("first")
        await node.rows.catalogues.set_width("d", width := test_tile_cache.COLUMNS + 1, None)
        wide = sp.csr_array(np.ones((5, width), np.float32))
        await node.rows.put("d", "wide", Batch.from_matrix(np.arange(200, 205), wide))
        await node.cache.rows.host.log.sync()
        ledger = node.cache.rows.store.state.ledger("d")
        ledger.barred_us = ledger.clock_us  # as when an erasure is due, before its compaction
        await node.cache._confirm()
        assert await node.job("second") == 105


def test_tiles_that_cannot_be_patched_are_made_anew(run, monkeypatch):  # noqa: F811
    @run()
    async def story(node):
        monkeypatch.setattr(lasting, "patched", lambda *_: 1 / 0)
        await node.job("first")
        await node.rows.put("d", "more", counts(range(100, 110)))
        assert await node.job("second") == 0
        await node.rows.put("d", "erase", Batch.erasing(np.arange(1)), 0)
        await node.erased()
        assert not node.cache.kept_rows()
