"""A stray character makes another key, so an erasure that has one must not pass for done."""

import pandas as pd
import pyarrow as pa
import pytest

from farspan.cli.erasures import _keys
from farspan.errors import BadInput
from farspan.inputs.options import ReadOptions
from farspan.inputs.sources import open_sources
from farspan.rows.batch import Batch
from tests.inputs.support import write

STRAY = ["ann\n", "ann\r", "ann  ", "\tann", "\ufeffann"]


def to_erase(data, **options):
    (source,) = open_sources(data, ReadOptions(**options), users_only=True)
    return [str(key) for entries in source.read() for key in entries.keys.to_pylist()]


def store(site, dataset, keys):
    site.client.create_dataset(dataset, 1)
    ones = [1] * len(keys)
    site.client.put(dataset, "rows", Batch(keys, range(len(keys) + 1), [0] * len(keys), ones))


def test_a_program_is_told_that_its_erasure_may_have_missed(site):
    store(site, "d", ["ann", "8", "7"])
    for key in [*STRAY, "7.0"]:
        with pytest.raises(BadInput, match=r"is saved, but .* may have missed"):
            site.client.erase("d", ["8", key])
    with pytest.raises(BadInput, match="may have missed"):
        site.client.erase_from_all(["ann\n"])
    assert site.client.erased("d", ["ann", "8", "7", "ann\n"], None) == [1, 3]


def test_a_program_still_erases_odd_keys_that_have_rows_and_plain_ones_that_have_none(site):
    store(site, "d", ["ann", "ann ", "7.0", "bo\n"])
    store(site, "other", ["cy"])
    assert site.client.erase("d", ["ann ", "7.0", "ann "]).found == 2
    assert site.client.erase_from_all(["bo\n"])["d"].found == 1
    assert site.client.erase("d", ["Di Li", 17]).found == 0
    assert site.client.erase("d", ["ed "], verbatim_ids=True).found == 0
    assert site.client.erase_from_all(["ed "], verbatim_ids=True)["d"].found == 0
    site.check([("ann", 0, 1)])


@pytest.mark.parametrize("key", STRAY)
def test_a_command_and_a_table_refuse_the_key(key):
    with pytest.raises(BadInput, match=r"\.json list"):
        _keys(["bo", key], None)
    table = pa.table({"user": ["a longer name", key]})
    with pytest.raises(BadInput, match=r"row 2: .* --verbatim-ids"):
        to_erase(table)
    assert to_erase(table, verbatim_ids=True) == ["a longer name", key]


@pytest.mark.parametrize("delimiter", ",;\t|")
@pytest.mark.parametrize("users", [["17", "18"], ["ann", "bo"], ["ann"]])
def test_the_users_beside_a_frame_s_line_numbers_are_erased(tmp_path, delimiter, users):
    pd.DataFrame({"user_id": users}).to_csv(path := tmp_path / "a.csv", sep=delimiter)
    assert to_erase(path) == users
    with pytest.raises(BadInput):
        to_erase(path, delimiter="comma" if delimiter == "\t" else "tab")


@pytest.mark.parametrize("key", ["auth0|12", "urn:u:1", "Ann Lee", "Lee, Ann"])
def test_a_line_that_could_be_split_under_one_name_needs_a_delimiter(tmp_path, key):
    path = write(tmp_path, "a.csv", f"user_id\nbo\n{key}\n")
    with pytest.raises(BadInput, match=r"line 3: .* or if it is one key, pass --delimiter tab"):
        to_erase(path)
    assert to_erase(path, delimiter="tab") == ["bo", key]
