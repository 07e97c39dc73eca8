"""Input that may be a failed export, or mean something else, is refused."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.feather
import pyarrow.parquet as pq
import pytest

from farspan import LongTable
from farspan.client.loading import ingest
from farspan.errors import BadInput
from farspan.rows.batch import Batch
from tests.client.test_two_readings import model
from tests.inputs.support import read, write
from tests.inputs.test_folders import put

LINES = "user,item\nu,a\n"


@pytest.mark.parametrize("other", ["a", "z"])
def test_an_empty_partition_lacks_the_marker_that_the_others_have(tmp_path, other):
    put(tmp_path / f"region={other}/0.csv", LINES), put(tmp_path / f"region={other}/_SUCCESS", "")
    (tmp_path / "region=us/day=1").mkdir(parents=True)
    with pytest.raises(BadInput, match="day=1 has no files"):
        read(tmp_path)
    for marker in tmp_path / "region=us/day=1/_SUCCESS", tmp_path / "_SUCCESS":
        marker.touch()
        assert read(tmp_path) == {"u": {"a": 1}}
        marker.unlink()


def test_a_partition_s_only_data_is_hidden(tmp_path):
    put(tmp_path / "region=eu/0.csv", LINES), put(tmp_path / "region=us/_part-0.csv", LINES)
    with pytest.raises(BadInput, match="region=us has only hidden files"):
        read(tmp_path)


def test_a_full_load_drops_no_rows_for_an_empty_partition(site, tmp_path_factory):
    site.client.create_dataset("d", items=["a"])
    site.load([("v", "a", 1)])
    put((folder := tmp_path_factory.mktemp("input")) / "region=eu/0.csv", LINES)
    (folder / "region=us").mkdir()
    with pytest.raises(BadInput, match="region=us has no files"):
        ingest(site.connection, "d", folder, full=True)
    site.check([("v", "a", 1)])


@pytest.mark.parametrize("use", [Batch.erasing, model().lookup])
@pytest.mark.parametrize("keys", [b"\x04\x02", bytearray(1), pd.DataFrame([7]), {1: ["ann"]}])
def test_bytes_and_tables_are_no_lists_of_keys_or_items(use, keys):
    with pytest.raises(BadInput, match="expected a list"):
        use(keys)


@pytest.mark.parametrize("when", [1_799_000_000, 1_799_000_000_000])
def test_times_are_not_taken_for_durations(tmp_path, when):
    frame = pd.DataFrame({"user": ["u"], "item": ["a"], "view_time": [when]})
    for data in pa.table(frame), write(tmp_path, "a.csv", frame.to_csv(index=False)):
        with pytest.raises(BadInput, match="may be times"):
            read(data)
        assert read(data, value_column="view_time") == {"u": {"a": when}}
    with pytest.raises(BadInput, match="may be times"):
        LongTable(frame)
    assert read(frame.assign(view_time=90_000)) == {"u": {"a": 90_000}}


@pytest.mark.parametrize("names", ["ab", "ba"])
def test_a_part_s_decimal_comma_puts_another_s_point_in_doubt(tmp_path, names):
    for name, value in zip(names, ['"2,5"', "1.500"], strict=True):
        write(tmp_path, f"{name}.csv", f"user,item,value\nu,a,{value}\n")
    with pytest.raises(BadInput, match="--decimal"):
        read(tmp_path)
    assert read(tmp_path, decimal=",") == {"u": {"a": 1502.5}}


def test_0_1_may_be_pandas_header(tmp_path):
    path = write(tmp_path, "a.csv", "0,1\n500,2\n")
    with pytest.raises(BadInput, match="--header or --no-header"):
        read(path)
    assert read(path, header=True) == {"500": {"2": 1}}
    assert read(path, header=False) == {"0": {"1": 1}, "500": {"2": 1}}


@pytest.mark.parametrize("save", [pq.write_table, pyarrow.feather.write_feather])
@pytest.mark.parametrize("order", [[0, 1, 2], [1, 0, 2], [2, 1, 0]])
def test_users_are_never_taken_from_a_file_s_note_of_a_range_index(tmp_path, save, order):
    frame = pd.DataFrame({"item": ["a", "b", "c"]}, pd.RangeIndex(3, name="user"))
    path = tmp_path / ("a.parquet" if save is pq.write_table else "a.arrow")
    save(pa.table(frame).take(order), path)
    with pytest.raises(BadInput, match="reset_index"):
        read(path)
    save(pa.table(frame.reset_index()).take(order), path)
    assert read(path) == read(frame) == {"0": {"a": 1}, "1": {"b": 1}, "2": {"c": 1}}


def test_durations_in_microseconds_are_no_times():
    rng = np.random.default_rng(0)
    frame = pd.DataFrame({"user": range(200), "item": "a"})
    played = np.where(rng.random(200) < 0.7, rng.uniform(20, 25, 200), rng.uniform(0, 20, 200))
    assert len(read(frame.assign(play_time=(played * 60e6).round()))) == 200
    for first, last in (1.7e9, 1.8e9), (8.5e8, 1.04e9):
        times = rng.integers(first, last, 200)
        times[:60] = [0, -1, 1, 9_999_999_999] * 15
        with pytest.raises(BadInput, match="may be times"):
            read(frame.assign(play_time=times))
