"""Real node processes: the commands, and loads that go on while nodes crash."""

import itertools
import json
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from farspan.cli import main
from farspan.client.connection import Connection, url
from farspan.client.rows import RowsClient
from farspan.failpoints import Trap
from farspan.rows.api import Receipt
from farspan.rows.batch import Batch
from farspan.sim.federation import Federation


@pytest.fixture
def site(tmp_path):
    with Federation(tmp_path / "federation", sites=["a"], wan=None) as federation:
        yield federation


def test_the_commands(site, tmp_path, capsys):
    def run(*words, code=0):
        with pytest.raises(SystemExit) as ended:
            main([*map(str, words), "--profile", str(site.profile("a"))])
        printed = capsys.readouterr()
        assert ended.value.code == code, printed
        return printed.out + printed.err

    items = tmp_path / "items.txt"
    items.write_bytes("\ufeff007\r\nNA\r\n".encode())
    assert "2 columns (named items)" in run("dataset", "create", "d", "--items", items)
    items.write_text("NA\ncafé\n", "utf-8")
    run("dataset", "extend", "d", "--items", items)
    assert run("dataset", "items", "d") == "007\nNA\ncafé\n"
    assert "either" in run("dataset", "create", "e", code=2)
    assert "letters, digits" in run("dataset", "create", "my data", "--columns", 5, code=2)
    assert "not declared" in run("dataset", "extend", "e", "--columns", 5, code=2)
    assert [each["name"] for each in json.loads(run("dataset", "list", "--json"))] == ["d"]

    RowsClient(site.connect("a")).put("d", "b", Batch(["ann", "bot"], [0, 1, 2], [0, 2], [1, 9]))
    run("rows", "seal", "d", "monday")
    assert "last sealed: monday" in run("dataset", "show", "d")
    run("rows", "quarantine", "d", "bot", "--reason", "a crawler")
    assert "a crawler" in run("rows", "quarantines", "d")
    assert json.loads(run("rows", "blocking", "d", "--json")) == []
    assert "is saved, but is still on disk" in run(
        "rows", "erase", "d", "ann", "--wait-s", 0.01, code=75
    )
    assert "done" in run("rows", "erase", "d", "bot", "--within-hours", 0, "--wait-s", 120)
    assert run("rows", "erasures", "d").count("done") == 2
    assert json.loads(run("dataset", "show", "d", "--json"))["segments"] == 0


def test_each_batch_is_saved_once_through_a_crash_at_each_step(site):
    client = RowsClient(site.connect("a"))
    client.create_dataset("d", columns=1)
    receipts, turns = {}, itertools.count()

    def put(name):
        body = Batch([name], [0, 1], [0], [1], "add").encode()
        path = url("datasets", "d", "batches", name)
        return site.connect("a").call("PUT", path, Receipt, body=body, spread=next(turns))

    with ThreadPoolExecutor(3) as loaders:
        for point in ["after_copy", "before_receipt", "after_receipt"]:
            node = site.leader("a")
            site.arm("a", node, {f"rows.{point}": Trap("crash")})
            while site.state("a", node).pid:
                names = [f"batch-{len(receipts) + i}" for i in range(3)]
                receipts.update(zip(names, loaders.map(put, names), strict=True))
            site.start("a", node)
            site.wait_ready("a")
    assert {name: put(name) for name in receipts} == receipts
    assert client.holdings("d").batches == len(receipts)


@pytest.mark.parametrize("entries", [1, 2**22])  # the larger fills the socket's buffers
def test_a_loader_leaves_a_node_that_died_without_hanging_up(site, entries):
    connection = Connection(site.profile("a"), timeout_s=3600)
    RowsClient(connection).create_dataset("d", columns=entries)
    address = connection.request("GET", url("whoami")).address
    site.pause("a", next(node for node in site.nodes("a") if site.address("a", node) == address))
    batch = Batch(["row"], [0, entries], np.arange(entries), np.ones(entries))
    with ThreadPoolExecutor(1) as loader:
        try:
            receipt = loader.submit(RowsClient(connection).put, "d", "b", batch).result(timeout=120)
        finally:
            site.kill("a")
    assert receipt.entries == entries
