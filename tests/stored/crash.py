"""`python -m tests.stored.crash NAME` keeps the data folders that a crash leaves in mid-work.

Loads are half done, one erasure waits for its deadline and one for its rewrite, and no log has a
checkpoint. It uses only what every release has, so put an earlier one's source on PYTHONPATH.
"""

import sys
import tarfile
import tempfile
import time
from contextlib import suppress
from itertools import count
from pathlib import Path
from unittest.mock import patch

import pyarrow as pa

from farspan import Client
from farspan.client.rows import RowsClient
from farspan.failpoints import Trap
from farspan.inputs import staging
from farspan.sim.federation import Federation
from farspan.specs import ModelSpec

SITES = ("east", "west")
KEPT = ("node.json", "sitelog", "rows")
BATCH_BYTES = 2**10
USERS = [f"user {number:03}." for number in range(200)]
# By dataset: the options of its half-done load.
LOADS = {
    "replaced": {"load_id": "night"},
    "added": {"op": "add", "load_id": "night"},
    "unnamed": {"op": "add"},
}
ERASURES = {"due": (USERS[:10], 0), "pending": (USERS[10:20], 86_400)}  # by id, with seconds


def lines(item):
    """Every user has the item once, and item 0 at least once."""
    values = [value for number in range(len(USERS)) for value in (1 + number % 3, 1)]
    users = [user for user in USERS for _ in range(2)]
    return pa.table({"user": users, "item": [0, item] * len(USERS), "value": values})


def load_half(client, dataset):
    sender = "stage_batch" if hasattr(RowsClient, "stage_batch") else "put"
    put, calls = getattr(RowsClient, sender), count()

    def dying(*arguments, **options):
        if next(calls) >= 3:
            raise InterruptedError
        return put(*arguments, **options)

    with patch.object(RowsClient, sender, dying), suppress(InterruptedError):
        needed = {"load_id": "any-new-id"} if sender == "stage_batch" else {}
        client.ingest(dataset, lines(2), **needed | LOADS[dataset])
        raise AssertionError("the load had too few batches")


def live(federation):
    east, west = (Client(federation.connect(site)) for site in SITES)
    for node in federation.nodes(SITES[0]):
        federation.arm(SITES[0], node, {"rows.before_swap": Trap("raise", times=None)})
    for dataset in LOADS:
        east.rows.create_dataset(dataset, columns=4)
        east.jobs.create_model(ModelSpec(name=dataset, dataset=dataset, k=1))
        east.jobs.wait_declared(dataset)
        west.ingest(dataset, lines(3))
        east.ingest(dataset, lines(1), load_id="first")
        load_half(east, dataset)
        for batch_id, (keys, within_s) in ERASURES.items():
            east.rows.erase(dataset, keys, within_s, batch_id)
    leader = SITES[0], federation.leader(SITES[0])
    while federation.arm(*leader).fired.get("rows.before_swap", 0) < len(LOADS):
        time.sleep(0.1)


def main():
    (release,) = sys.argv[1:]
    staging.BATCH_BYTES = BATCH_BYTES
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        with Federation(folder, SITES, wan=None, policy="open", threads=1) as federation:
            live(federation)
            for site in SITES:
                federation.kill(site)
        with tarfile.open(Path(__file__).parent / "crashed" / f"{release}.tar.xz", "x:xz") as tar:
            for path in (each for part in KEPT for each in sorted(folder.glob(f"data/*/*/{part}"))):
                tar.add(path, path.relative_to(folder), filter=anonymous)


def anonymous(member):
    return member.replace(uid=0, gid=0, uname="", gname="", mtime=0, deep=False)


if __name__ == "__main__":
    main()
