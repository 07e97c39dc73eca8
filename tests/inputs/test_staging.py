"""Sorting a load into batches of whole rows."""

from collections import Counter

import numpy as np
import pyarrow as pa
import pytest

from farspan.errors import BadInput
from farspan.inputs import columns, staging, tables
from farspan.inputs.columns import Columns, agree_on_columns
from farspan.inputs.options import ReadOptions
from farspan.inputs.sources import open_sources
from farspan.inputs.staging import Staged
from tests.inputs.support import rows_of


def sources(**fields):
    return open_sources(pa.table(fields), ReadOptions())


def test_scattered_lines_end_up_in_one_batch(monkeypatch):
    monkeypatch.setattr(tables, "CHUNK_ENTRIES", 500)
    monkeypatch.setattr(staging, "BATCH_BYTES", 20_000)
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


def test_the_digest_follows_the_content_and_the_op():
    def digest(value, op):
        return Staged(sources(user=["u"], item=[0], value=[value]), Columns(1), op).digest

    assert digest(1, "add") == digest(1, "add")
    assert len({digest(1, "add"), digest(2, "add"), digest(1, "replace")}) == 3


def test_numbered_rows_go_on_through_sources_and_take_the_prefix():
    matrices = open_sources([np.eye(2, 1), np.eye(1)], ReadOptions())
    rows = rows_of(Staged(matrices, Columns(1), key_prefix="n-"))
    assert rows == {"n-0": {0: 1}, "n-1": {}, "n-2": {0: 1}}


def test_an_erasure_has_keys_only():
    staged = Staged(sources(user=["u", "u"], item=["gone", "too"]), Columns(1, ["a"]), "erase")
    assert rows_of(staged) == {"u": {}}


def test_items_are_matched_by_name_even_when_hashes_collide(monkeypatch):
    monkeypatch.setattr(columns, "hash_texts", lambda texts: np.zeros(len(texts), np.uint64))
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
    assert agree_on_columns(files, None, None).items == expected
    assert agree_on_columns(files[::-1], None, None).items == expected
