"""A real node on a full disk lets its admin delete and revoke."""

import pytest

from farspan import Client
from farspan.client.connection import Connection
from farspan.client.operator import OperatorClient
from farspan.node.api import Revoke
from farspan.rows.batch import Batch
from farspan.sim.federation import Federation
from tests.campaign.patience import insist


@pytest.mark.parametrize("what", ["deletion", "revocation"])
def test_a_full_site_takes_these_without_waiting_to_be_stuck(tmp_path, what):
    with Federation(tmp_path, ["a"], wan=None, threads=1) as federation:
        connection = Connection(federation.profile("a"), retry_s=30)
        rows, operator = Client(connection).rows, OperatorClient(connection)
        rows.create_dataset("d", 1)
        rows.put("d", "b", Batch(["u"], [0, 1], [0], [1]))
        reserves = [federation.data_dir("a", node) / "reserve" for node in federation.nodes("a")]
        insist(
            "the reserves", lambda: all(each.exists() and each.stat().st_size for each in reserves)
        )
        federation.fill_disk("a")
        if what == "deletion":
            rows.delete_dataset("d")
            assert not rows.datasets()
        else:
            assert [operator.revoke(Revoke(site="a", serial="1f"))] == operator.revocations()
