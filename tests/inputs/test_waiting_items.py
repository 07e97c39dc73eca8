"""Entries of items that the dataset lacks wait with their rows, and count once it has them."""

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.errors import BadInput, Conflict, Unavailable
from farspan.rows.api import RowShard
from farspan.rows.batch import WAITING, Batch
from farspan.rows.reading import waiting
from tests.inputs.site import LINES
from tests.rows.support import destroy


def test_an_addition_counts_once_as_its_items_come(site, gate):
    site.client.create_dataset("d", items=["a"])
    options = {"op": "add", "load_id": "monday"}
    gate.die_before(3, site.load, LINES, unknown_items="skip", **options)
    site.client.add_items("d", ["c"])
    loaded = site.load(LINES[::-1], unknown_items="skip", **options)
    assert (loaded.batches_found, loaded.left_out) == (3, {"b": 200})
    site.check([line for line in LINES if line[1] != "b"])
    loaded = site.load(LINES, unknown_items="add", **options)
    assert (loaded.batches_found, loaded.entries) == (loaded.batches, len(LINES))
    site.check(LINES)


def test_waiting_entries_share_the_fate_of_their_rows(site):
    site.client.create_dataset("d", items=["a"])
    lines = [(user, "new", 2) for user in ("kept", "replaced", "erased", "summed")]
    site.load([*lines, ("kept", "never", 1), ("kept", "a", 1)], unknown_items="skip")
    site.load([("replaced", "a", 7)])
    site.client.erase("d", ["erased"])
    before, known = site.cut(), [("kept", "a", 1), ("replaced", "a", 7)]
    for item in "other", "new":
        site.client.add_items("d", [item])
        assert site.differs_from(before) == (item == "new")
    site.load([("summed", "new", 0.1)], op="add", load_id="more")
    site.check([*known, ("kept", "new", 2), ("summed", "new", 2.1)])
    site.check([*known, ("summed", None, 0)], before)
    assert site.client.awaited_items("d") == ["never"]
    with pytest.raises(BadInput, match=f"column {WAITING}"):
        site.client.put("d", "stray", Batch(["u"], [0, 1], [WAITING], [1]))


def test_entries_wait_for_integer_columns(site):
    site.client.create_dataset("d", 2)
    lines = [("u", 1, 1), ("u", 3, 1), ("u", 9, 1)]
    assert site.load(lines, unknown_items="skip").entries == 1
    site.client.widen("d", 4)
    site.check(lines[:2])


@pytest.mark.parametrize("seed", range(30))
def test_placing_waiting_entries_is_a_sum_of_matrices(seed):
    random = np.random.default_rng(seed)
    values = [[0, 1], [0, 0, 1, -1, 2**-30], [0, 0, 0, 0.1]][seed % 3]
    dense = random.choice(values, (6, 12)) * (random.random((6, 1)) < 0.8)
    columns, stored = random.permutation(9)[:5].astype(np.int32), sp.csr_array(dense)
    indices = np.where(stored.indices < 7, stored.indices, stored.indices - 7 + WAITING)
    data = stored.data if seed % 3 else np.broadcast_to(np.float32(1), stored.nnz)
    shard = RowShard(np.arange(6), stored.indptr.astype(np.int64), indices, data)
    (_, indptr, indices, data), _ = waiting.place(shard, columns, 7)
    right = dense[:, :7].astype(float)
    right[:, columns[columns < 7]] += dense[:, 7:][:, columns < 7]
    right = sp.csr_array(right)
    for found, wanted in (indptr, right.indptr), (indices, right.indices), (data, right.data):
        assert found.tolist() == wanted.tolist()


@pytest.mark.parametrize("unknown_items", ["add", "skip"])
def test_a_refused_load_leaves_no_items(site, unknown_items):
    site.declare()
    site.load(LINES, load_id="night")
    with pytest.raises(Conflict):
        site.load([("u", "private", 1)], load_id="night", unknown_items=unknown_items)
    assert site.client.catalogue("d") + site.client.awaited_items("d") == ["a", "b", "c"]


@pytest.fixture
def names_lost(site):
    site.client.create_dataset("d", items=["a"])
    site.load([("u", "x", 1), ("u", "y", 2)], unknown_items="skip", load_id="first")
    destroy(site.nodes, site.service.store.state.files[site.ledger.awaited[0].file])
    site.until(lambda: site.service.holdings("d").lost_awaited)
    with pytest.raises(Unavailable, match="names are in a lost file"):
        site.check([])
    yield
    assert not site.client.holdings("d").unreadable


def test_running_the_load_again_repairs_the_names_of_awaited_items(site, names_lost):
    site.load(later := [("u", "a", 4)], op="add", load_id="later")
    site.load(first := [("u", "x", 1), ("u", "y", 2)], unknown_items="skip", load_id="first")
    site.client.add_items("d", ["y", "x"])
    site.check(first + later)


def test_a_full_load_does_without_them(site, names_lost):
    site.load([("v", "y", 3), ("v", "z", 4)], unknown_items="skip", full=True)
    site.client.add_items("d", ["y", "z"])
    site.check([("v", "y", 3), ("v", "z", 4)])


def test_entries_under_an_old_and_a_new_number_of_an_item_are_summed(site, names_lost):
    site.load([("u", "y", 5)], unknown_items="skip", op="add", load_id="more")
    site.client.await_items("d", ["x", "y"])
    site.client.add_items("d", ["y"])
    site.check([("u", "y", 7)])
