"""Keeps the data folders of three sites, while the home of their model and datasets is down.

The sites were `secure` and then `private`. The archive also has tiles and a folder of scores.
`python -m tests.stored` runs this too.
"""

import json
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from farspan import Client
from farspan.client.operator import OperatorClient
from farspan.errors import Refused, Unavailable
from farspan.failpoints import Trap
from farspan.jobs.api import JobRequest
from farspan.sim.federation import Federation
from farspan.specs import ModelSpec, Weighting
from tests.stored.folders import PATIENCE_S, write_archive
from tests.stored.survey import KEPT, versions_of
from tests.support.waiting import outcome, until

FOLDER = Path(__file__).with_name("outage")
SITES = EAST, NORTH, WEST = "east", "north", "west"
USERS, COLUMNS = 20, 140  # only long rows get lasting tiles
WEIGHTING = Weighting(values="log1p", row_power=0.5, item_power=0.5)
NIGHT = "2020-01-05T1400"


def counts(site):
    """By a formula, which no release of numpy can change."""
    users, items = np.ogrid[:USERS, :COLUMNS]
    users = users + USERS * SITES.index(site)
    liked = (items % 3 == users % 3) * (2 + users % 7 * (3 - items % 3))
    return ((users + items**2) % 29 > 0) * (1 + liked + (users * items) % 2)


def lines(*pairs):
    return pa.table(dict(zip(("user", "item"), zip(*pairs, strict=True), strict=True)))


def lines_of(site):
    users, items = (own := counts(site)).nonzero()
    keys = [f"{site} {user}" for user in users]
    return pa.table({"user": keys, "item": items, "value": own[users, items]})


def add_to_ann(client, load_id, **options):
    return client.ingest("ordered", lines(("ann", 0)), op="add", load_id=load_id, **options)


def run(client, job, **request):
    client.jobs.submit(JobRequest(model="m", **request), job)
    return outcome(client.jobs, job, PATIENCE_S, linger_s=PATIENCE_S)


def noted(federation):
    """What the readers and the admin of the sites that are up can see."""
    found = {}
    for site in NORTH, WEST:
        client = Client(federation.connect(site))
        found[site] = {
            "datasets": client.rows.datasets(),
            "loads": [client.rows.loads(name) for name in ("d", "ordered", "named")],
            "awaited": client.rows.awaited_items("named"),
            "model": client.jobs.model("m").model,
            "versions": versions_of(client, "m"),
            "consents": OperatorClient(client.connection).sites().absence_consents,
        }
    return msgspec.json.decode(msgspec.json.encode(found))


def begin_securely(federation):
    east = Client(federation.connect(EAST))
    east.rows.create_dataset("d", columns=COLUMNS)
    east.rows.create_dataset("ordered", columns=1)
    east.rows.create_dataset("named", items=[])
    spec = ModelSpec(
        name="m", dataset="d", k=3, weighting=WEIGHTING, max_privacy_cost=1, min_sites=2
    )
    east.jobs.create_model(spec)
    east.jobs.wait_declared("m")
    for name in "ordered", "named":
        east.jobs.wait_dataset_declared(name)
    for site in SITES:
        Client(federation.connect(site)).ingest("d", lines_of(site), load_id="all")
    run(east, "secure")


def consent(federation, absent):
    for site in set(SITES) - {absent}:
        OperatorClient(federation.connect(site)).consent_without(absent)


def miss_a_job_and_return(federation, at):
    consent(federation, WEST)
    federation.kill(WEST)
    version = run(at[EAST], "without-west", without=(WEST,)).version
    federation.start(WEST)
    federation.wait_ready(WEST)
    at[WEST].model("m", after=version - 1, wait_s=PATIENCE_S).close()


def lose_the_home_before_a_commit(federation, at):
    nodes = federation.nodes(EAST)
    for node in nodes:
        federation.arm(EAST, node, {"jobs.before_decide": Trap("crash")})
    with suppress(Unavailable):
        at[NORTH].jobs.submit(JobRequest(model="m"), "promised")
    until(lambda: any(federation.state(EAST, node).pid is None for node in nodes), PATIENCE_S)
    federation.kill(EAST)


def run_a_night_without_the_home(federation, at):
    """North declares its night empty, and west has a dated one that changes no row."""
    consent(federation, EAST)
    (exports := federation.folder / "exports").mkdir()
    nightly = [
        Path(sys.executable).with_name("farspan"),
        "nightly",
        "d",
        exports,
        NIGHT,
        "--profile",
    ]
    subprocess.run([*nightly, federation.profile(NORTH), "--allow-empty"], check=True)
    (exports / NIGHT).mkdir()
    pq.write_table(lines_of(WEST), exports / NIGHT / "part-0.parquet")
    subprocess.run([*nightly, federation.profile(WEST)], check=True)
    run(at[NORTH], "without-east", without=(EAST,), wait_for_seal=NIGHT)
    for site in NORTH, WEST:
        with suppress(Refused):
            outcome(at[site].jobs, "promised", PATIENCE_S)


def load_without_the_owner(west):
    """Two users' item is offered, and one user's waits for a second."""
    named = lines(("ann", "jazz"), ("bo", "jazz"), ("ann", "folk"))
    assert west.ingest("named", named, unknown_items="add").waits_for_owner == EAST
    west.ingest("ordered", lines(("ann", 0), ("bo", 0)), as_of="2020-01-05T14:00")
    add_to_ann(west, "first", as_of="2020-01-05T15:00")
    add_to_ann(west, "second", as_of="2020-01-05T16:00", again=True)
    west.rows.erase("ordered", ["bo"])
    west.rows.readmit("ordered", ["bo"], "2020-01-01")


def main(release):
    with tempfile.TemporaryDirectory() as name:
        with Federation(name, SITES, wan=None, policy="secure", threads=1) as federation:
            begin_securely(federation)
        with Federation(name, SITES, wan=None, threads=1) as federation:
            at, folder = {s: Client(federation.connect(s)) for s in SITES}, federation.folder
            miss_a_job_and_return(federation, at)
            lose_the_home_before_a_commit(federation, at)
            run_a_night_without_the_home(federation, at)
            load_without_the_owner(at[WEST])
            at[WEST].scores.write("m", folder / "scores", k=2, vectors=True)
            expected = {"time_s": time.time(), "noted": noted(federation)}
            (folder / "expected.json").write_text(json.dumps(expected))
            others = "expected.json", "scores"
            write_archive(FOLDER / f"{release}.tar.xz", federation, others, (*KEPT, "tiles"))


if __name__ == "__main__":
    main(sys.argv[1])
