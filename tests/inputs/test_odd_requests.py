"""Requests that only a program of the user's own sends."""

import pytest

from farspan.errors import BadInput
from farspan.rows.batch import WAITING


def test_a_json_batch_may_have_entries_that_wait(site):
    site.client.create_dataset("d", items=["a"])
    (number,) = site.client.await_items("d", ["new"])
    batch = {"rows": [{"key": "u", "columns": [0, WAITING + number], "values": [1, 2]}]}
    path = "/v1/datasets/d/batches/b"
    with pytest.raises(BadInput, match=f"column {WAITING}"):
        site.connection.request("PUT", path, json=batch)
    site.connection.request("PUT", path, json=batch, query={"waiting": True})
    site.client.add_items("d", ["new"])
    site.check([("u", "a", 1), ("u", "new", 2)])


def test_a_load_of_too_many_columns_is_bad_input(site):
    site.client.create_dataset("d", 2)
    load = {"op": "add", "content": "0" * 17, "bounds": [0], "columns": 2**64}
    with pytest.raises(BadInput, match="columns"):
        site.connection.request("POST", "/v1/datasets/d/loads", json=load)
