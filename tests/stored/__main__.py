"""`python -m tests.stored` keeps the data folders of a short history, as this release writes them.

Run it once for each release, and commit the archive. An older release's is never made again.
An argument names the archive, in place of the release's number.
"""

import json
import sys
import tarfile
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from importlib import metadata
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import scipy.sparse as sp

from farspan import Client
from farspan.border.demand import WARM_S
from farspan.client.operator import OperatorClient
from farspan.jobs.api import JobRequest
from farspan.node.api import Revoke
from farspan.rows.batch import Batch
from farspan.sim.federation import Federation
from farspan.sitelog.machine import COMPACT_RECORDS
from farspan.specs import ModelSpec, Weighting
from tests.stored import outage, recovery
from tests.stored.survey import (
    DATASET,
    DATED,
    HISTORY,
    KEPT,
    LINES,
    LOADED,
    SITES,
    WINDOWED,
    add_to_shared_day,
    anonymous,
    load_history,
    survey,
)

ITEMS = ["007", "naïve", *(f"track {number}" for number in range(22))]
PATIENCE_S = 300
WINDOW_DAYS = 3
DAY_ROWS = 30


class History:
    """Loads rows, and keeps its own account of what each site should then hold."""

    def __init__(self, federation):
        self.at = {site: Client(federation.connect(site)) for site in SITES}
        self.rows = {site: {} for site in SITES}
        self.batch_ids = {site: [] for site in SITES}
        self.jobs = []
        self._random = np.random.default_rng(0)

    def draw(self, count):
        tastes = self._random.random((count, 3)) ** 2 * [6, 3, 1.5]
        liked = np.eye(3)[np.arange(len(ITEMS)) % 3].T
        return self._random.poisson(0.3 + tastes @ liked)

    def put(self, site, numbers, op="replace", scale=1.0):
        values = self.draw(len(numbers)) * scale
        keys = [f"listener {number}" for number in numbers]
        batch = Batch.from_matrix(keys, sp.csr_array(values), op)
        self.at[site].rows.put(DATASET, self._batch_id(site), batch)
        for key, row in zip(keys, values, strict=True):
            self.rows[site][key] = row + (self.rows[site].get(key, 0) if op == "add" else 0)

    def erase(self, site, number, **when):
        key = f"listener {number}"
        self.at[site].rows.erase(DATASET, [key], batch_id=self._batch_id(site), **when)
        del self.rows[site][key]

    def run(self, model, **request):
        self.jobs.append(job := f"night-{len(self.jobs) + 1}")
        jobs = self.at[SITES[0]].jobs
        jobs.submit(JobRequest(model=model, **request), job)
        jobs.wait(job, PATIENCE_S, linger_s=PATIENCE_S)

    def _batch_id(self, site):
        self.batch_ids[site].append(batch_id := f"batch-{len(self.batch_ids[site])}")
        return batch_id


def until(condition):
    deadline_s = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline_s
        time.sleep(0.2)


def slide_a_window(federation, history):
    """Load a day that expires, one that only its grace keeps, and those of the window."""
    home, today = history.at[SITES[0]], datetime.now(UTC).date()
    home.rows.create_dataset(WINDOWED, columns=len(ITEMS), window_days=WINDOW_DAYS)
    home.jobs.create_model(ModelSpec(name=WINDOWED, dataset=WINDOWED, k=3, max_privacy_cost=1))
    home.jobs.wait_declared(WINDOWED)
    days = [today - timedelta(back) for back in range(WINDOW_DAYS + 2, -1, -1)]
    for day in days:
        for site in SITES:  # a day is refused once it has left the window
            federation.skew_clock(site, offset_s=-86_400 * max(0, (today - day).days - WINDOW_DAYS))
        for client in history.at.values():
            keys = [f"visitor {day} {number}" for number in range(DAY_ROWS)]
            batch = Batch.from_matrix(keys, sp.csr_array(history.draw(DAY_ROWS) * 1.0))
            client.rows.put(WINDOWED, str(day), batch, day=day)
        if day in days[-2:]:
            history.run(WINDOWED, warm=True)
    until(lambda: all(c.rows.holdings(WINDOWED).days == days[1:] for c in history.at.values()))
    return {"today": str(today), "days": list(map(str, days[1:])), "day_rows": DAY_ROWS}


def load_and_erase(client):
    """Leave a load's record, an entry that waits for its item, and the mark of an erased key."""
    client.rows.create_dataset(LOADED, items=["a"])
    client.ingest(LOADED, pa.table(LINES), load_id="night", unknown_items="skip")
    client.rows.erase(LOADED, ["ann"])


def leave_a_history_open(client):
    """Its correction has staged one day, and holds the label."""

    def die(stage, share):
        if stage == "saving":
            raise InterruptedError

    today = datetime.now(UTC).date()
    client.rows.create_dataset(HISTORY, columns=1, window_days=3660)
    load_history(client, today, 1)
    with suppress(InterruptedError):
        load_history(client, today, 2, on_progress=die)


def date_and_share_rows(client):
    """Leave a batch's date, and a corrected addition in a day that it shares."""
    today, ann = datetime.now(UTC).date(), Batch(["ann"], [0, 1], [0], [1], "add")
    client.rows.create_dataset(DATED, columns=1)
    client.rows.put(DATED, "live", ann, as_of=today)
    for name, value in ("first", 1), ("second", 1), ("first", 2):
        add_to_shared_day(client, today, name, value, again=True)


def overlap_a_full_load(client):
    """Leave the note of an overlap here and at the other site, and the origin of an addition."""

    def meanwhile(stage, share):
        if stage == "saving":
            client.rows.put("overlapped", "live", Batch(["bo"], [0, 1], [0], [1]), day=today)

    today, lines = datetime.now(UTC).date(), pa.table({"user": ["ann"], "item": [0]})
    client.rows.create_dataset("overlapped", columns=1, window_days=3660)
    client.ingest("overlapped", lines, day=today, full=True, on_progress=meanwhile)
    with tempfile.NamedTemporaryFile(suffix=".parquet") as file:
        pq.write_table(lines, file.name)
        client.ingest("overlapped", file.name, op="add", load_id="hour", day=today)


def live(federation):
    """Play the history, and return what a later release must find."""
    history, (east, west) = History(federation), SITES
    home = history.at[east]
    home.rows.create_dataset(DATASET, items=ITEMS[:20])
    home.rows.add_items(DATASET, ITEMS[20:])
    weighting = Weighting(values="log1p", idf=True, row_norm="unit")
    models = {"raw": {}, "weighted": {"weighting": weighting}, "gated": {"max_row_change": 0.01}}
    for name, fields in models.items():
        home.jobs.create_model(
            ModelSpec(name=name, dataset=DATASET, k=3, max_privacy_cost=1, **fields)
        )
        home.jobs.wait_declared(name)
    for site in SITES:
        history.put(site, range(80))
        history.at[site].rows.seal(DATASET, "monday")
    history.run("raw", wait_for_seal="monday")
    history.run("gated")

    history.erase(east, 3, within_s=0)  # compacted at once
    until(lambda: home.rows.holdings(DATASET).erasures[0].done)
    history.erase(west, 4)  # left for whoever opens the folders
    for site in SITES:
        history.put(site, range(70, 100))
        history.put(site, range(60, 75), "add", scale=0.1)  # these need float64
    history.at[west].rows.quarantine(DATASET, "listener 5", "a robot")
    del history.rows[west]["listener 5"]
    history.run("raw", warm=True)
    history.run("gated")  # which is held back
    for _ in range(2):
        history.run("weighted")
    home.versions.roll_back("weighted")
    until(lambda: not home.versions.history("weighted")[0].unaware)
    load_and_erase(home)
    window = slide_a_window(federation, history)
    leave_a_history_open(home)
    date_and_share_rows(home)
    overlap_a_full_load(home)
    OperatorClient(home.connection).revoke(Revoke(east, "abc123", "lost"))

    # One site's log keeps every command, and the other's becomes a checkpoint of every table.
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda _: home.rows.seal(DATASET, "monday"), range(COMPACT_RECORDS)))
    time.sleep(WARM_S)  # until then, the last jobs pay for keeping the link up, in the ledger too
    return {
        "batch_ids": history.batch_ids,
        "jobs": history.jobs,
        "window": window,
        "exposure": {
            site: standing.spent
            for site, standing in home.jobs.plan(JobRequest(model="raw")).exposure.items()
        },
        "rows": {s: [row.tolist() for row in rows.values()] for s, rows in history.rows.items()},
        "survey": survey(federation, history.batch_ids, history.jobs),
    }


def main():
    (release,) = sys.argv[1:] or [metadata.version("farspan")]
    archive = Path(__file__).with_name(f"{release}.tar.xz")
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        with Federation(folder, SITES, wan=None, threads=1) as federation:
            (folder / "expected.json").write_text(json.dumps(live(federation)))
            nodes = [(site, node) for site in SITES for node in federation.nodes(site)]
            for site in SITES:
                federation.stop(site)
            until(lambda: all(federation.state(*node).pid is None for node in nodes))
        kept = [path for part in KEPT for path in sorted(folder.glob(f"data/*/*/{part}"))]
        with tarfile.open(archive, "x:xz") as tar:
            for path in [folder / "expected.json", *kept]:
                tar.add(path, path.relative_to(folder), filter=anonymous)
    print(f"wrote {archive.name}, {archive.stat().st_size:,} bytes")
    recovery.main(release)
    outage.main(release)


if __name__ == "__main__":
    main()
