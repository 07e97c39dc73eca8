"""A real node on a full disk lets its admin delete and revoke."""

import json
from contextlib import contextmanager

import pytest

from farspan import Client
from farspan.client.connection import Connection, url
from farspan.client.operator import OperatorClient
from farspan.node.api import Revoke
from farspan.rows.batch import Batch
from farspan.sim.federation import Federation
from tests.campaign.patience import insist


@contextmanager
def full_site(folder):
    with Federation(folder, ["a"], wan=None, threads=1) as federation:
        connection = Connection(federation.profile("a"), retry_s=30)
        rows, operator = Client(connection).rows, OperatorClient(connection)
        rows.create_dataset("d", 1)
        rows.put("d", "b", Batch(["u"], [0, 1], [0], [1]))
        reserves = [federation.data_dir("a", node) / "reserve" for node in federation.nodes("a")]
        insist(
            "the reserves", lambda: all(each.exists() and each.stat().st_size for each in reserves)
        )
        federation.fill_disk("a")
        yield federation, rows, operator


@pytest.mark.parametrize("what", ["deletion", "revocation"])
def test_a_full_site_takes_these_without_waiting_to_be_stuck(tmp_path, what):
    with full_site(tmp_path) as (_, rows, operator):
        if what == "deletion":
            rows.delete_dataset("d")
            assert not rows.datasets()
        else:
            assert [operator.revoke(Revoke(site="a", serial="1f"))] == operator.revocations()


def test_status_stays_critical_once_the_reserves_are_given_up(tmp_path):
    with full_site(tmp_path) as (federation, rows, _):
        rows.erase("d", ["u"])
        with Connection(federation.profile("a")) as connection:
            problems = json.loads(connection.request("GET", url("status")).body)["problems"]
        assert any("saves no rows" in p["cause"] and p["severity"] == "critical" for p in problems)
