"""Sorting a load into batches of whole rows."""

from collections import Counter
from itertools import combinations_with_replacement, pairwise, product

import numpy as np
import pyarrow as pa
import pytest
import scipy.sparse as sp

from farspan.errors import BadInput, TooLarge
from farspan.inputs import arrays, names, staging, tables
from farspan.inputs.agreement import stage_sites
from farspan.inputs.columns import Columns
from farspan.inputs.ids import key_hashes
from farspan.inputs.options import ReadOptions
from farspan.inputs.sources import open_sources
from farspan.inputs.staging import Staged
from farspan.rows import batch
from farspan.rows.api import BUCKETS
from farspan.rows.segments.segment import hash_keys
from tests.inputs.support import dense_rows, rows_of


def sources(**fields):
    return open_sources(pa.table(fields), ReadOptions())


def test_scattered_lines_end_up_in_one_batch(monkeypatch):
    monkeypatch.setattr(tables, "CHUNK_ENTRIES", 500)
    monkeypatch.setattr(staging, "BATCH_BYTES", 20_000)
    monkeypatch.setattr(staging, "HELD_BYTES", 30_000)
    monkeypatch.setattr(staging, "CHUNK_ENTRIES", 500)
    random = np.random.default_rng(0)
    users = [f"a-long-shared-prefix-{n}" for n in random.integers(300, size=10_000)]
    items = random.integers(40, size=10_000).tolist()
    staged = Staged(sources(user=users, item=items), Columns(40))
    assert len(staged) > 10
    rows = rows_of(staged)
    found = {(user, item): n for user, row in rows.items() for item, n in row.items()}
    assert found == Counter(zip(users, items, strict=True))


def test_a_chunk_may_have_more_rows_than_one_radix_pass_sorts():
    users = np.random.default_rng(0).permutation(140_000) // 2
    rows = rows_of(Staged(sources(user=users, item=users % 9), Columns(9)))
    assert rows == {str(user): {user % 9: 2} for user in range(70_000)}


@pytest.mark.parametrize("part", ["content", "checksum"])
def test_the_content_is_the_lines_in_any_order_and_with_any_catalogue(monkeypatch, part):
    def content(lines, items=("a", "b")):
        user, item, value = zip(*lines, strict=True)
        known = Columns(len(items), items, unknown_items="skip")
        return getattr(Staged(sources(user=user, item=item, value=value), known), part)

    lines = [("u", "a", 1), ("v", "b", 2), ("u", "b", 3), ("u", "a", 1)]
    swapped = [("u", "a", 1), ("v", "b", 3), ("u", "b", 2), ("u", "a", 1)]
    moved = [("u", "a", 1), ("v", "a", 2), ("u", "b", 3), ("u", "b", 1)]
    first = content(lines)
    assert len({first, content(swapped), content(moved), content(lines[:3])}) == 4
    monkeypatch.setattr(tables, "CHUNK_ENTRIES", 3)
    assert first == content(lines[::-1], ["b"]) == content(sorted(lines), ["c", "b", "a"])


def test_a_batch_from_another_order_of_lines_is_made_to_fit(monkeypatch):
    monkeypatch.setattr(tables, "CHUNK_ENTRIES", 10)
    monkeypatch.setattr(staging, "CHUNK_ENTRIES", 10)
    monkeypatch.setattr(staging, "BATCH_BYTES", 1000)
    for module in (batch, staging):
        monkeypatch.setattr(module, "MAX_BATCH_ROWS", 20)
    staged = Staged(sources(user=np.arange(300) % 10, item=np.arange(300) // 10), Columns(30))
    staged.split_at([0, staged.bounds[-1]])
    assert rows_of(staged) == {str(user): dict.fromkeys(range(30), 1) for user in range(10)}
    assert staged.batch(0).rows == 10


def test_numbered_rows_go_on_through_sources_and_take_the_prefix():
    matrices = open_sources([np.eye(2, 1), np.eye(1)], ReadOptions())
    rows = rows_of(Staged(matrices, Columns(1), key_prefix="n-"))
    assert rows == {"n-0": {0: 1}, "n-1": {}, "n-2": {0: 1}}


def test_an_erasure_has_keys_only():
    staged = Staged(sources(user=["u", "u"], item=["gone", "too"]), Columns(1, ["a"]), "erase")
    assert rows_of(staged) == {"u": {}}


def test_items_are_matched_by_name_even_when_hashes_collide(monkeypatch):
    monkeypatch.setattr(names, "hash_texts", lambda texts: np.zeros(len(texts), np.uint64))
    catalogue = Columns(3, ["b", "007", "7"])
    staged = Staged(sources(user=[1, 1], item=["7", "007"], value=[2, 3]), catalogue)
    assert rows_of(staged) == {"1": {2: 2, 1: 3}}
    with pytest.raises(BadInput, match="row 2: the item '07' is not in the dataset's catalogue"):
        Staged(sources(user=[1, 1], item=["b", "07"]), catalogue)


@pytest.mark.parametrize(
    ("items", "expected"), [(["10", "9"], ["2", "9", "10"]), (["10", "09"], ["09", "10", "2"])]
)
def test_a_catalogue_does_not_depend_on_the_order_of_files(items, expected):
    files = sources(user=[1, 1], item=items) + sources(user=[1], item=[2])
    assert stage_sites([files], None, None)[0].items == expected
    assert stage_sites([files[1:], files[:1]], None, None)[0].items == expected


def test_long_rows_come_back_whole_from_the_few_runs_that_hold_them(monkeypatch):
    monkeypatch.setattr(arrays, "SPARSE_ENTRIES", 2000)
    monkeypatch.setattr(staging, "BATCH_BYTES", 20_000)
    dense = (np.random.default_rng(0).random((40, 2000)) < 0.3).astype(np.float64)
    dense[20:] *= np.arange(2000) / 3  # some runs are binary, and some need float64
    dense[7] = 0
    staged = Staged(open_sources(sp.csr_array(dense), ReadOptions()), Columns(2000))
    assert len(staged) > 8 and rows_of(staged) == dense_rows(dense)


def test_a_row_too_long_for_a_batch_is_named_before_anything_is_sent(monkeypatch):
    for module in (batch, staging):
        monkeypatch.setattr(module, "MAX_BATCH_BYTES", 2000)
    with pytest.raises(TooLarge, match="the row 'bot' has 1,000 entries"):
        Staged(sources(user=["ann"] + ["bot"] * 1000, item=range(1001)), Columns(1001))


def test_the_content_is_the_same_in_every_release():
    """A rerun after an upgrade must still be known by its lines."""
    table = sources(user=["b", "a", "b"], item=[2, 0, 1], value=[1, 1, 1])
    matrix = open_sources(sp.csr_array(np.eye(3, dtype=np.float32)), ReadOptions())
    staged = Staged(table + matrix, Columns(3), "add")
    assert (staged.content, staged.checksum) == ("67ce765ca5e0f63d6", "9ad12198f2b4e2cb")


@pytest.mark.parametrize("named", [False, True])
def test_all_small_loads_of_a_few_ids_have_their_own_checksum(named):
    ids = [str(number) for number in range(3)]
    lines = list(product(ids, ids, [1, 2]))
    loads = [each for size in (1, 2) for each in combinations_with_replacement(lines, size)]
    checksums = set()
    for load in loads:
        user, item, value = zip(*load, strict=True)
        columns = Columns(3, ids if named else None)
        checksums.add(Staged(sources(user=user, item=item, value=value), columns).checksum)
    assert len(checksums) == len(loads)


def test_batches_are_ranges_of_the_hashes_that_nodes_store_rows_under(monkeypatch):
    monkeypatch.setattr(staging, "BATCH_BYTES", 20_000)
    users = [f"{n}é"[::-1] + "x" * (n % 40) for n in range(2000)]
    staged = Staged(sources(user=users, item=[0] * 2000), Columns(1), key_prefix="eu-")
    assert len(staged) > 5 and (staged.bounds[0], staged.bounds[-1]) == (0, BUCKETS)
    for number, (start, stop) in enumerate(pairwise(staged.bounds)):
        keys = staged.batch(number).keys
        assert np.array_equal(key_hashes(keys), stored := hash_keys(keys))
        assert start <= int(stored.min()) >> 46 <= int(stored.max()) >> 46 < stop
