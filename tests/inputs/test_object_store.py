"""Loads from URLs. Those from S3 need SeaweedFS's `weed` on the path, and run it on loopback."""

import gzip
import json
import os
import shutil
import socket
import subprocess
import sys
import time

import numpy as np
import pyarrow as pa
import pyarrow.dataset as ds
import pytest
import scipy.sparse as sp
from deltalake import DeltaTable, write_deltalake

from farspan.client.rows import RowsClient
from farspan.inputs.files import shown
from farspan.sim.federation import Federation
from tests.inputs.support import read, write

KEY, SECRET = "loader", "not-a-real-secret"
LINES = pa.table({"user": ["u1", "u1", "u2"], "item": [0, 1, 0], "rating": [5, 3, 4]})

needs_weed = pytest.mark.skipif(not shutil.which("weed"), reason="SeaweedFS is not installed")


def environment(port, **changes):
    """Everything is explicit, so that no client looks for a region or for keys elsewhere."""
    kept = {k: v for k, v in os.environ.items() if not k.startswith("AWS_")}
    return kept | {
        "AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}",
        "AWS_ALLOW_HTTP": "true",
        "AWS_REGION": "us-east-1",
        "AWS_ACCESS_KEY_ID": KEY,
        "AWS_SECRET_ACCESS_KEY": SECRET,
        "AWS_EC2_METADATA_DISABLED": "true",
        "NO_PROXY": "127.0.0.1",
        "no_proxy": "127.0.0.1",
        **changes,
    }


def free_ports(count):
    sockets = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
    ports = [each.getsockname()[1] for each in sockets]
    for each in sockets:
        each.close()
    return ports


@pytest.fixture(scope="module")
def port(tmp_path_factory):
    """Of an S3 server whose bucket `night` holds the same lines in several forms."""
    folder = tmp_path_factory.mktemp("s3")
    keys = [{"accessKey": KEY, "secretKey": SECRET}]
    identities = {"identities": [{"name": KEY, "credentials": keys, "actions": ["Admin"]}]}
    names = [
        f"{part}.port{kind}"
        for part in ("s3", "master", "volume", "filer")
        for kind in ("", ".grpc")
    ]
    ports = dict(zip(names, free_ports(len(names)), strict=True))
    command = ["weed", "server", "-s3", "-ip=127.0.0.1", f"-dir={folder}", "-s3.port.iceberg=0"]
    command += [f"-s3.config={write(folder, 's3.json', json.dumps(identities))}"]
    command += ["-master.telemetry=false", "-master.volumeSizeLimitMB=64"]
    command += [f"-{name}={number}" for name, number in ports.items()]
    with (
        (folder / "log").open("w") as log,
        subprocess.Popen(command, stdout=log, stderr=log, cwd=folder) as server,
    ):
        try:
            upload(ports["s3.port"], tmp_path_factory.mktemp("night"))
            yield ports["s3.port"]
        finally:
            server.kill()


def upload(port, folder):
    ds.write_dataset(
        LINES,
        folder / "parts",
        format="parquet",
        partitioning=["rating"],
        partitioning_flavor="hive",
    )
    write(folder, "a #1%20.csv.gz", gzip.compress(b"user,item,rating\nu1,0,5\nu1,1,3\nu2,0,4\n"))
    sp.save_npz(folder / "a.npz", sp.csr_array([[5, 3], [4, 0]]))
    np.save(folder / "a.npy", [[5, 3], [4, 0]])
    write_deltalake(
        folder / "a delta", pa.concat_tables([LINES, LINES.set_column(0, "user", [["gone"] * 3])])
    )
    DeltaTable(folder / "a delta").delete("\"user\" = 'gone'")
    deadline_s = time.monotonic() + 60
    while True:
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", port)) == 0:
                break
        assert time.monotonic() < deadline_s, "SeaweedFS did not start"
        time.sleep(0.2)
    program = (
        "import sys, pyarrow.fs as fs;"
        "s3, _ = fs.FileSystem.from_uri('s3://night?allow_bucket_creation=true');"
        "s3.create_dir('night'); fs.copy_files(sys.argv[1], 'night', destination_filesystem=s3)"
    )
    subprocess.run([sys.executable, "-c", program, folder], env=environment(port), check=True)


@pytest.fixture(scope="module")
def ingest(tmp_path_factory):
    with Federation(tmp_path_factory.mktemp("sim"), sites=["a"], wan=None) as federation:
        RowsClient(federation.connect("a")).create_dataset("plays", columns=2)
        profile = federation.profile("a", "loader")

        def run(url, env):
            command = [sys.executable, "-m", "farspan.cli", "ingest", "plays", url, "--json"]
            done = subprocess.run(
                [*command, "--profile", profile], env=env, capture_output=True, text=True
            )
            assert SECRET not in done.stdout + done.stderr
            return done.returncode, json.loads(done.stdout)

        yield run


@needs_weed
@pytest.mark.parametrize("key", ["parts", "parts/", "a #1%20.csv.gz", "a.npz", "a.npy", "a delta"])
def test_a_store_serves_a_load(port, ingest, key):
    code, loaded = ingest(f"s3://night/{key}", environment(port))
    assert (code, loaded.get("rows"), loaded.get("entries")) == (0, 2, 3), loaded


@needs_weed
@pytest.mark.parametrize(
    ("url", "changes", "message"),
    [
        ("s3://night/missing", {}, "s3://night/missing does not exist"),
        ("s3://night/parts", {"AWS_SECRET_ACCESS_KEY": "wrong"}, "ACCESS_DENIED"),
        (
            f"s3://{KEY}:{SECRET}@night/a delta",
            {},
            "s3://night/a delta is a Delta table, which takes no",
        ),
    ],
)
def test_a_store_s_refusal_is_named(port, ingest, url, changes, message):
    code, failure = ingest(url, environment(port, **changes))
    assert code == 2 and message in failure["message"]


@needs_weed
def test_a_store_that_is_down_asks_for_a_retry(ingest):
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        code, failure = ingest("s3://night/parts", environment(deaf.getsockname()[1]))
    assert code == 75 and "does not answer" in failure["message"]


def test_a_url_goes_through_its_file_system(tmp_path):
    write(tmp_path, "a b.csv", "user,item\nu,a\n")
    assert read(tmp_path.as_uri()) == {"u": {"a": 1}}


def test_messages_leave_out_a_url_s_keys():
    assert shown("s3://key:se/cret@bucket/a=1?token=t") == "s3://bucket/a=1"
    assert shown("abfs://container@account/a") == "abfs://container@account/a"
