"""Writers leave the files of an earlier write, whether the next one replaces or extends it."""

import uuid

import pandas as pd
import pytest

from farspan.errors import BadInput
from farspan.inputs.options import ReadOptions
from farspan.inputs.sources import open_sources
from tests.inputs.support import read

SPARK, DUCKDB = "part-00000-{}-c000.snappy.parquet", "data_{}.parquet"


def write(folder, users, plays=1, region="eu"):
    frame = pd.DataFrame({"user": users, "item": "jazz", "plays": plays, "region": region})
    frame.to_parquet(folder, partition_cols=["region"])


@pytest.mark.parametrize(
    ("first", "second"),
    [([0], [0]), (range(900), range(800, -100, -1)), (range(300), range(3000))],
    ids=["corrected", "in another order", "grown"],
)
def test_an_export_that_was_written_again_is_refused(tmp_path, first, second):
    write(tmp_path, first, 30)
    write(tmp_path, second, 3)
    with pytest.raises(BadInput, match=r"would count twice; .* --trust-files"):
        read(tmp_path)
    assert read(tmp_path, trust_files=True)["0"] == {"jazz": 33}


def test_appended_lines_and_partitions_are_summed(tmp_path):
    write(tmp_path, range(100))
    write(tmp_path, range(70, 170))
    write(tmp_path, range(100), region="us")
    rows = read(tmp_path)
    assert [rows[user]["jazz"] for user in ("0", "70", "169")] == [2, 3, 1]


def test_a_small_write_is_judged_by_all_its_lines(tmp_path):
    write(tmp_path, range(600_000))
    for day in range(1, 20):  # each with a late line in the first folder
        write(tmp_path, [day, -day, -100 - day], region=["eu", f"d{day}", f"d{day}"])
    open_sources(tmp_path, ReadOptions())
    write(tmp_path, [-1, -101], region="d1")
    with pytest.raises(BadInput, match="would count twice"):
        open_sources(tmp_path, ReadOptions())


def write_as(folder, name, users, plays=1):
    frame = pd.DataFrame({"user": users, "item": "jazz", "plays": plays})
    frame.to_parquet(folder / name.format(uuid.uuid4()))


@pytest.mark.parametrize("name", [SPARK, DUCKDB])
def test_a_second_write_of_spark_or_duckdb_is_refused(tmp_path, name):
    write_as(tmp_path, name, range(900), 30)
    write_as(tmp_path, name, range(800, 2000))
    assert read(tmp_path)["800"] == {"jazz": 31}
    write_as(tmp_path, name, range(899, -1, -1), 3)
    with pytest.raises(BadInput, match=r"would count twice; .* --trust-files"):
        read(tmp_path)


def test_the_files_of_duckdb_s_threads_may_share_most_entries(tmp_path):
    write_as(tmp_path, DUCKDB, range(900))
    write_as(tmp_path, DUCKDB, range(1, 901))
    assert read(tmp_path)["1"] == {"jazz": 2}


def test_spark_may_append_a_few_late_lines_of_the_same_users_and_items(tmp_path):
    write_as(tmp_path, SPARK, range(900))
    write_as(tmp_path, SPARK, range(3))
    assert read(tmp_path)["1"] == {"jazz": 2}
