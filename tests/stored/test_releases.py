"""This release opens the data folders of every release before it, whole.

The nodes get new keys and ports, and a clock that is years from the one that wrote the folders.
"""

import json
import shutil
import tarfile
import time
from datetime import date, datetime
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
import scipy.sparse as sp

from farspan import Client
from farspan.errors import Conflict
from farspan.jobs.api import JobRequest
from farspan.report.accuracy import check
from farspan.rows.batch import Batch
from farspan.sim.federation import Federation
from tests.stored.survey import (
    DATASET,
    DATED,
    HISTORY,
    LINES,
    LOADED,
    SITES,
    WINDOWED,
    add_to_shared_day,
    load_history,
    narrowed,
    survey,
)

ARCHIVES = sorted(Path(__file__).parent.glob("*.tar.xz"))
YEAR_S = 365 * 86_400
PATIENCE_S = 300

each_release = pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name)


def files(archive):
    with tarfile.open(archive) as tar:
        return {each.name: tar.extractfile(each).read() for each in tar if each.isfile()}


def unpack(archive, folder):
    """Returns what the release that wrote it expects to be found."""
    for name, content in files(archive).items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_bytes(content)
    return json.loads((folder / "expected.json").read_text())


def test_the_earlier_releases_are_kept():
    assert {"0.1.0.tar.xz", "040411f.tar.xz", "0.2.0.tar.xz"} <= {each.name for each in ARCHIVES}


@each_release
def test_an_archive_holds_no_key_no_path_and_no_erased_row(archive):
    for name, content in files(archive).items():
        assert not [text for text in (b"-----BEGIN", b"/tmp/", b"/home/") if text in content], name
        assert not (name.startswith("data/east") and b"listener 3\0" in content), name


@each_release
@pytest.mark.parametrize("years", [-5, 20])
def test_everything_is_read_back_and_the_next_job_runs(archive, years, tmp_path):
    expected = unpack(archive, tmp_path)
    with Federation(tmp_path, SITES, wan=None, policy="open", threads=1) as federation:
        for site in SITES:
            federation.skew_clock(site, offset_s=years * YEAR_S)
        found = survey(federation, expected["batch_ids"], expected["jobs"])
        assert narrowed(found, expected["survey"]) == expected["survey"]

        client = Client(federation.connect(SITES[1]))

        def run():
            job = client.jobs.submit(JobRequest(model="raw", warm=True)).job
            return client.model("raw", client.jobs.wait(job, PATIENCE_S).version)

        model = run()
        rows = [sp.csr_array(np.array(expected["rows"][site])) for site in SITES]
        assert (model.version, model.manifest.parent) == (3, 2)
        assert model.n_samples_ == sum(each.shape[0] for each in rows)
        accuracy = check(rows, model.components_, model.explained_variance_, model.mean_)
        assert accuracy.passes, accuracy

        # Its receipts still tell a retry from other content.
        with pytest.raises(Conflict):
            client.rows.put(DATASET, "batch-0", Batch.from_matrix(["listener 9"], rows[1][[0]]))

        # Where it recorded loads, they are still known by their lines.
        if LOADED in {dataset["name"] for dataset in found[SITES[0]]["datasets"]}:
            owner = Client(federation.connect(SITES[0]))
            load = partial(owner.ingest, LOADED, pa.table(LINES), unknown_items="skip")
            assert owner.rows.awaited_items(LOADED) == ["late"]
            assert load(load_id="night").batches_found == load().erased_rows == 1


@pytest.mark.parametrize(
    "archive", [each for each in ARCHIVES if each.name != "0.1.0.tar.xz"], ids=lambda p: p.name
)
def test_a_private_window_goes_on_the_next_night(archive, tmp_path):
    with Federation(tmp_path, SITES, wan=None, threads=1) as federation:
        for site in SITES:  # so that the days are never seen under today's clock
            federation.kill(site)
        shutil.rmtree(tmp_path / "data")
        expected = unpack(archive, tmp_path)
        window = expected["window"]
        next_noon_s = datetime.fromisoformat(f"{window['today']}T12:00Z").timestamp() + 86_400
        for site in SITES:
            federation.skew_clock(site, offset_s=next_noon_s - time.time())
            federation.start(site)
        federation.wait_ready()
        client = Client(federation.connect(SITES[1]))
        standings = client.jobs.plan(JobRequest(model="raw")).exposure
        spent = {site: standing.spent for site, standing in standings.items()}
        assert spent == expected.get("exposure", dict.fromkeys(SITES, 0))

        def night():
            job = client.jobs.submit(JobRequest(model=WINDOWED)).job
            return client.model(WINDOWED, client.jobs.wait(job, PATIENCE_S).version).manifest

        manifest, second = night(), night()
        owner = Client(federation.connect(SITES[0]))
        if HISTORY in {dataset.name for dataset in owner.rows.datasets()}:
            assert not owner.rows.sealed(HISTORY, HISTORY)
            # By chance, an addition to another day has the one line of one of these days.
            history = load_history(owner, date.fromisoformat(window["today"]), 2, again=True)
            assert [day.corrected for day in history.loads] == [True] * 2 and not history.seal_held
        if DATED in {dataset.name for dataset in owner.rows.datasets()}:
            assert add_to_shared_day(
                owner, date.fromisoformat(window["today"]), "second", 3
            ).corrected
            with pytest.raises(Conflict, match="would replace newer rows"):
                owner.rows.put(DATED, "late", Batch(["ann"], [0, 0], [], []), as_of="2020-01-01")
    days = window["days"][2:]
    unbounded = "040411f", "0.2.0", "0.3.0", "0.4.0", "23cf76c"  # their versions have no row bound
    trusted = archive.name.removesuffix(".tar.xz") not in unbounded
    assert (manifest.version, manifest.parent, manifest.warm) == (3, 2, trusted)
    assert (second.version, second.parent, second.warm) == (4, 3, True)
    assert {str(cut.first_day) for cut in manifest.cuts.values()} == {days[0]}
    assert manifest.solution.rows == len(SITES) * len(days) * window["day_rows"]
