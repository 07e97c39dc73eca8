"""This release finishes the loads and erasures that an earlier one's crash left under way."""

from pathlib import Path

import numpy as np
import pytest

from farspan import Client
from farspan.inputs import staging
from farspan.jobs.api import JobRequest
from farspan.sim.federation import Federation
from tests.stored.crash import BATCH_BYTES, ERASURES, LOADS, SITES, USERS, lines
from tests.stored.test_releases import PATIENCE_S, YEAR_S, files
from tests.support.waiting import until

# They recorded neither erased keys nor a load's lines. So their erasures are to be repeated after
# an upgrade, and their unfinished loads to be corrected.
FIRST = ("fb59941", "040411f")
# Their unfinished loads have saved nothing, and so just go on.
STAGING = ("8391cb7", "a34d072", "f1e2299", "9f96017")


@pytest.mark.parametrize("years", [-5, 20])
@pytest.mark.parametrize("release", [*FIRST, "0.2.0", "0.3.0", "0.4.0", "23cf76c", *STAGING])
def test_loads_and_erasures_that_were_under_way_end_right(release, years, tmp_path, monkeypatch):
    monkeypatch.setattr(staging, "BATCH_BYTES", BATCH_BYTES)
    for name, content in files(Path(__file__).parent / "crashed" / f"{release}.tar.xz").items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_bytes(content)
    erased = [key for keys, _ in ERASURES.values() for key in keys]
    counts = np.array([1 + number % 3 for number in range(len(USERS))])
    left, left_sum = len(USERS) - len(erased), counts[len(erased) :].sum()
    with Federation(tmp_path, SITES, wan=None, policy="open", threads=1) as federation:
        for site in SITES:
            federation.skew_clock(site, offset_s=years * YEAR_S)
        client = Client(federation.connect(SITES[0]))
        for dataset, options in LOADS.items():
            for batch_id, (keys, within_s) in ERASURES.items() if release in FIRST else ():
                client.rows.erase(dataset, keys, within_s, batch_id)
            options = {"load_id": "any-new-id"} | options
            if release in FIRST:
                options |= {"load_id": client.rows.loads(dataset)[-1].id, "correct": True}
            loaded = client.ingest(dataset, lines(2), **options)
            assert loaded.corrected == (release not in STAGING)
            assert loaded.erased_rows == len(erased)

            job = client.jobs.submit(JobRequest(model=dataset)).job
            model = client.model(dataset, client.jobs.wait(job, PATIENCE_S).version)
            adds = options.get("op") == "add"
            sums = [counts.sum() + left_sum * (1 + adds), left * adds, left, len(USERS)]
            assert model.n_samples_ == len(USERS) + left
            assert (model.mean_ * model.n_samples_).round().tolist() == sums

        def done(dataset):
            due = [
                e for e in client.rows.holdings(dataset).erasures if e.batch_id.startswith("due")
            ]
            return due and all(each.done for each in due)

        until(lambda: all(map(done, LOADS)), PATIENCE_S)
    stored = b"".join(path.read_bytes() for path in tmp_path.glob("data/east/*/rows/*"))
    assert [key for key in USERS[:10] + USERS[-1:] if key.encode() in stored] == USERS[-1:]
