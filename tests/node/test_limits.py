"""The costliest requests that the limits allow, many at once, to a real node with 256 MiB."""

import json
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from farspan.client.connection import Connection
from farspan.client.rows import RowsClient
from farspan.errors import FarspanError
from farspan.rows.api import MAX_ITEMS
from farspan.rows.batch import Batch
from farspan.sim.federation import Federation

MIB = 2**20
AT_ONCE = 6
BATCH, NAMES = "/v1/datasets/d/batches/b{}", "/v1/datasets/named/lookup"


def repeated(start, unit, end, size=30 * MIB):
    return start + unit + (b"," + unit) * (size // (len(unit) + 1)) + end


def binary_batch(rows=50_000, length=40):
    entries = np.arange(rows * length)
    return Batch(range(rows), np.arange(rows + 1) * length, entries % 999, entries % 3).encode()


def json_batch(rows=30_000):
    row = {"columns": list(range(300, 340)), "values": [1] * 40}
    return json.dumps({"rows": [{"key": key, **row} for key in range(rows)]}).encode()


CASES = {
    "binary batch": ("PUT", BATCH, binary_batch, "ok"),
    "JSON batch": ("PUT", BATCH, json_batch, "ok"),
    "empty rows": ("PUT", BATCH, lambda: repeated(b'{"rows":[', b"{}", b"]}"), "TooLarge"),
    "numbers for rows": ("PUT", BATCH, lambda: repeated(b'{"rows":[', b"1", b"]}"), "BadInput"),
    "one long row": (
        "PUT",
        BATCH,
        lambda: repeated(b'{"rows":[{"key":1,"values":[', b"1", b"]}]}"),
        "TooLarge",
    ),
    "items": (
        "POST",
        "/v1/models/m/versions/1/items",
        lambda: repeated(b'{"items":[', b"999", b"]}"),
        "TooLarge",
    ),
    "short names": ("POST", NAMES, lambda: repeated(b'{"names":[', b'"ab"', b"]}"), "TooLarge"),
    "names with commas": (
        "POST",
        NAMES,
        lambda: json.dumps({"names": ["," * 20] * MAX_ITEMS}).encode(),
        "ok",
    ),
    "a long answer": ("POST", NAMES, lambda: json.dumps({"columns": [0] * 50_000}).encode(), "ok"),
}


@pytest.fixture(scope="module")
def federation(tmp_path_factory):
    folder = tmp_path_factory.mktemp("limits")
    with Federation(folder, 2, wan=None, threads=1, memory_bytes=256 * MIB) as federation:
        rows = RowsClient(federation.connect(federation.sites[0]))
        rows.create_dataset("d", columns=1000)
        rows.create_dataset("named", items=["x" * 1024])
        yield federation


def peak_bytes(pid):
    return 1024 * int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1])


@pytest.mark.parametrize("case", CASES)
def test_requests_stay_within_memory_and_keep_the_leader(federation, case):
    verb, path, make_body, expected = CASES[case]
    site, body = federation.sites[0], make_body()
    leader = federation.leader(site)
    kind = "application/octet-stream" if case == "binary batch" else "application/json"
    options = {"headers": {"Content-Type": kind}, "address": federation.address(site, leader)}

    def send(number):
        with Connection(federation.profile(site), retry_s=120, timeout_s=120) as connection:
            try:
                connection.request(verb, path.format(f"{len(body)}-{number}"), body=body, **options)
            except FarspanError as error:
                return type(error).__name__
            return "ok"

    with ThreadPoolExecutor(AT_ONCE) as pool:
        assert set(pool.map(send, range(AT_ONCE))) == {expected}
    assert peak_bytes(federation.state(site, leader).pid) < 640 * MIB
    assert federation.leader(site) == leader
