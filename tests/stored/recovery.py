"""Keeps the data folders and backups of a site that is halfway through its second recovery.

They have the stored fields that only a restore sets. `python -m tests.stored` runs this too.
"""

import sys
import tempfile
from contextlib import suppress
from datetime import date
from functools import partial
from pathlib import Path
from unittest import mock

import numpy as np
import pyarrow as pa
import scipy.sparse as sp

from farspan import Client
from farspan.client.operator import OperatorClient
from farspan.client.rows import RowsClient
from farspan.inputs import staging
from farspan.jobs.api import JobRequest, Resume
from farspan.rows.batch import Batch
from farspan.sim.federation import Federation
from farspan.specs import ModelSpec
from tests.campaign.patience import insist
from tests.stored.folders import PATIENCE_S, write_archive
from tests.stored.survey import SITES
from tests.support.waiting import until

FOLDER = Path(__file__).with_name("recovering")
EAST, WEST = SITES
DAY = date(2020, 1, 1)
REDECLARED = "dropped", "listed"  # east replays rows into one, and only lists the other's


def put(client, dataset, key, **options):
    return client.rows.put(dataset, key, Batch([key], [0, 1], [0], [1]), **options)


def erase_a_list(client):
    users = pa.table({"user": [f"user {number}" for number in range(200)]})
    with mock.patch.object(staging, "BATCH_BYTES", 700):
        return client.ingest("d", users, op="erase", load_id="list")


def load_in_full(client, **options):
    lines = pa.table({"user": ["ann"], "item": [0]})
    return client.ingest("full", lines, full=True, load_id="night", **options)


def load_late(client, name="late", **options):
    return client.ingest("d", pa.table({"user": [name], "item": [0]}), load_id=name, **options)


def leave_open(load, client):
    dies = mock.patch.object(RowsClient, "commit_load", side_effect=InterruptedError)
    with dies, suppress(InterruptedError):
        load(client)


def spent(client):
    standings = insist("a plan", partial(client.jobs.plan, JobRequest(model="m"))).exposure
    return {site: standing.spent for site, standing in standings.items()}


def restore(federation, east):
    federation.wipe(EAST)
    federation.wait_ready(EAST)
    east.backups.restore(federation.folder / "store")


def catch_up(client):
    until(lambda: not OperatorClient(client.connection).sites().catching_up_with, PATIENCE_S)


def recover_under_other_ids(federation, east):
    east.backups.back_up(federation.folder / "store")
    east.rows.erase("d", ["ann"], batch_id="first")
    east.rows.readmit("d", ["ann"], DAY, "back", purged=True)
    restore(federation, east)
    catch_up(east)
    east.rows.erase("d", ["ann"], batch_id="repeat")
    east.rows.readmit("d", ["ann"], DAY, "back-again", after="repeat", purged=True)
    OperatorClient(east.connection).resume(Resume(rows="reloaded"))


def spend_and_renew(east, west):
    east.jobs.create_model(ModelSpec(name="m", dataset="d", k=1, max_privacy_cost=1))
    east.jobs.wait_declared("m")
    rows = sp.csr_array(np.random.default_rng(0).poisson(2.0, (300, 4)) + 1.0)
    for client in east, west:
        client.rows.put("d", "all", Batch.from_matrix([f"user {n}" for n in range(300)], rows))
    east.jobs.wait(east.jobs.submit(JobRequest(model="m")).job, PATIENCE_S, linger_s=PATIENCE_S)
    OperatorClient(east.connection).renew_exposure("d")


def leave_other_notes(federation, east, west):
    """West shortens a long id. It also keeps the loads of east's old disks, and drops them."""
    west.rows.erase("d", ["cy"], batch_id="an-id-that-is-too-long-for-a-note-" * 2)
    federation.snapshot(EAST)
    load_late(east, "undone")
    federation.roll_back(EAST)
    federation.wait_ready(EAST)
    operator = OperatorClient(east.connection)
    until(lambda: not all(loss.settlement for loss in operator.losses()), PATIENCE_S)
    catch_up(east)
    load_late(east, "undone", replay=True)
    operator.resume(Resume(rows="reloaded"))


def begin_another_recovery(federation, east, west):
    for name in (*REDECLARED, "full"):
        west.rows.create_dataset(name, columns=1)
        west.jobs.wait_dataset_declared(name)
        put(east, name, "old")
    east.backups.back_up(federation.folder / "store")  # so that the next one has its record
    leave_open(load_in_full, east)
    put(east, "full", "meanwhile")
    east.backups.back_up(federation.folder / "store")
    load_late(east)
    east.rows.erase("d", ["bo"], batch_id="lost")
    for name in REDECLARED:
        west.rows.delete_dataset(name)
        west.rows.create_dataset(name, columns=1)
    ids = {dataset.id for dataset in west.rows.datasets()}
    federation.kill(WEST)
    restore(federation, east)
    put(east, "dropped", "new", replay=True)
    east.rows.quarantine("dropped", "new", "a robot")
    federation.start(WEST)
    until(lambda: {dataset.id for dataset in east.rows.datasets()} == ids, PATIENCE_S)
    catch_up(east)
    leave_open(erase_a_list, east)


def main(release):
    with tempfile.TemporaryDirectory() as name:
        federation = Federation(Path(name, "sites"), SITES, wan=None, threads=1)
        with federation:
            east, west = (Client(federation.connect(site)) for site in SITES)
            east.rows.create_dataset("d", columns=4)
            recover_under_other_ids(federation, east)
            spend_and_renew(east, west)
            leave_other_notes(federation, east, west)
            begin_another_recovery(federation, east, west)
            write_archive(FOLDER / f"{release}.tar.xz", federation, ["store/*/manifests"])


if __name__ == "__main__":
    main(sys.argv[1])
