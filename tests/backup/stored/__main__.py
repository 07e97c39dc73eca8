"""Adds a backup by the present code: `python -m tests.backup.stored NAME`.

Its two sites have named items, three loads, an erasure that is not yet due, a version, and a
ledger. The archive also has their authorities' keys, which protect nothing else.
"""

import shutil
import sys
import tempfile
from pathlib import Path

import pyarrow as pa

from farspan import Client
from farspan.jobs.api import JobRequest
from farspan.sim.federation import Federation
from farspan.specs import ModelSpec

SITES, ITEMS, USERS = ["east", "west"], ["tea", "café", "007"], 20
ERASED = "monday-0"


def lines(day):
    """Each user has every item, with counts that depend on the user alone."""
    cells = [(user, item) for user in range(USERS) for item in range(len(ITEMS))]
    return pa.table(
        {
            "user": [f"{day}-{user}" for user, _ in cells],
            "item": [ITEMS[item] for _, item in cells],
            "count": [1 + user * (item + 1) for user, item in cells],
        }
    )


def fit(client):
    job = client.jobs.submit(JobRequest(model="m")).job
    return client.model("m", client.jobs.wait(job, 120).version)


def main(name):
    with tempfile.TemporaryDirectory() as scratch:
        kept = Path(scratch, "kept")
        with Federation(Path(scratch, "sites"), SITES, wan=None, policy="open") as federation:
            east, west = (Client(federation.connect(site)) for site in SITES)
            east.rows.create_dataset("d", items=ITEMS)
            east.jobs.create_model(ModelSpec(name="m", dataset="d", k=1))
            east.jobs.wait_declared("m")
            for client, day in (east, "monday"), (east, "tuesday"), (west, "monday"):
                client.ingest("d", lines(day), load_id=day)
            fit(east)
            east.rows.erase("d", [ERASED], batch_id="request")
            for site, client in zip(SITES, (east, west), strict=True):
                client.backups.back_up(kept)
                shutil.copy(federation.layout.authority(site).key_file, kept / f"{site}.key")
        shutil.make_archive(
            str(Path(__file__).parent / name), "xztar", kept, owner="root", group="root"
        )


if __name__ == "__main__":
    main(sys.argv[1])
