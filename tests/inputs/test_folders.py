"""Folders as Spark, Hive and the table formats leave them."""

import json
import subprocess
import sys

import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake

from farspan.errors import BadInput
from farspan.inputs.columns import agree_on_columns
from farspan.inputs.options import ReadOptions
from farspan.inputs.sources import open_sources
from tests.inputs.support import read

LINES = pa.table(
    {"user": ["007", "007", "7", "u3"], "item": ["a", "b/c d", "a", "é"], "stars": [5, 3, 4, 2]}
)
ROWS = {"007": {"a": 5, "b/c d": 3}, "7": {"a": 4}, "u3": {"é": 2}}


def put(path, content=LINES):
    path.parent.mkdir(parents=True, exist_ok=True)
    if isinstance(content, str):
        path.write_text(content)
    else:
        pq.write_table(content, path)


@pytest.mark.parametrize("kind", ["parquet", "csv", "arrow"])
@pytest.mark.parametrize("columns", [["stars"], ["item"], ["user"]])
def test_partition_folders_are_columns(tmp_path, kind, columns):
    ds.write_dataset(LINES, tmp_path, format=kind, partitioning=columns, partitioning_flavor="hive")
    assert read(tmp_path) == ROWS
    assert read(sorted(tmp_path.rglob(f"*.{kind}"))) == ROWS
    assert read(tmp_path, value_column="stars") == ROWS


def test_a_null_partition_is_a_gap(tmp_path):
    put(tmp_path / "item=__HIVE_DEFAULT_PARTITION__/0.parquet", LINES.drop_columns("item"))
    with pytest.raises(BadInput, match="the item is missing"):
        read(tmp_path)


def test_a_partition_that_may_have_a_role_needs_an_option(tmp_path):
    put(tmp_path / "a/grade=5/0.parquet", pa.table({"user": ["u"], "item": ["a"]}))
    with pytest.raises(BadInput, match="'grade' may or may not be the value"):
        read(tmp_path / "a")
    assert read(tmp_path / "a", value_column="grade") == {"u": {"a": 5}}
    put(tmp_path / "b/what=a/0.parquet", pa.table({"who": ["u"], "total": [5]}))
    with pytest.raises(BadInput, match="--item-column"):
        read(tmp_path / "b")


def test_days_regions_and_empty_partitions_are_passed_over(tmp_path):
    put(tmp_path / "region=eu/day=1/0.csv", "user,item\nu,a\n")
    (tmp_path / "region=eu/day=2").mkdir()
    assert read(tmp_path) == {"u": {"a": 1}}


def test_parts_must_agree(tmp_path):
    put(tmp_path / "0.parquet", pa.table({"who": ["u1"], "what": ["a"], "n": [5]}))
    put(tmp_path / "1.parquet", pa.table({"what": ["b"], "who": ["u2"], "n": [3]}))
    with pytest.raises(BadInput, match="'what' would be the item in"):
        read(tmp_path)
    sites = [open_sources(path, ReadOptions())[0] for path in tmp_path.iterdir()]
    with pytest.raises(BadInput, match="--user-column"):
        agree_on_columns(sites, None, None)
    assert read(tmp_path, user_column="who") == {"u1": {"a": 5}, "u2": {"b": 3}}
    put(tmp_path / "1.parquet", pa.table({"who": ["u2"], "what": ["b"]}))
    with pytest.raises(BadInput, match=r"1\.parquet has none"):
        read(tmp_path)


def test_an_empty_part_needs_its_writer_s_word(tmp_path):
    put(tmp_path / "day=1/part-0.csv", "user,item\nu,a\n")
    put(tmp_path / "day=1/part-1.csv", "")
    with pytest.raises(BadInput, match=r"part-1\.csv is empty"):
        read(tmp_path)
    put(tmp_path / "_SUCCESS", "")
    assert read(tmp_path) == {"u": {"a": 1}}


def test_a_link_that_leads_nowhere_is_not_skipped(tmp_path):
    put(tmp_path / "0.parquet")
    (tmp_path / "1.parquet").symlink_to(tmp_path / "gone")
    with pytest.raises(BadInput, match=r"1\.parquet does not exist"):
        read(tmp_path)


@pytest.mark.parametrize(
    ("marker", "message"),
    [
        ("_temporary/0/part-1.parquet", "unfinished"),
        ("data/.spark-staging-1/part-1.parquet", "unfinished"),
        ("part-1.parquet._COPYING_", "unfinished"),
        ("_started_17", "unfinished"),
        ("data/_committed_17", "still holds 0.parquet"),
        ("metadata/v2.metadata.json", "Iceberg"),
        (".hoodie/hoodie.properties", "Hudi"),
        ("snapshot/snapshot-1", "Paimon"),
        ("delta_0000002_0000002_0000/bucket_0", "Hive"),
        ("_spark_metadata/0", "Spark stream"),
    ],
)
def test_what_is_not_a_plain_folder_is_named(tmp_path, marker, message):
    put(tmp_path / "data/0.parquet")
    put(tmp_path / marker, json.dumps({"added": [], "removed": ["0.parquet"]}))
    with pytest.raises(BadInput, match=message):
        read(tmp_path)
    if message in ("Iceberg", "Hudi"):
        with pytest.raises(BadInput, match=message):
            read(tmp_path / "data/0.parquet")


@pytest.mark.parametrize("partition_by", [None, ["stars"]])
def test_a_delta_table_is_what_its_log_says(tmp_path, partition_by):
    write_deltalake(tmp_path / "a table", LINES, partition_by=partition_by)
    before = open_sources(tmp_path, ReadOptions())[0]
    DeltaTable(tmp_path / "a table").delete("\"user\" = '007'")
    assert read(tmp_path) == {"7": {"a": 4}, "u3": {"é": 2}}
    assert sum(len(entries.values) for entries in before.read()) == 4
    with pytest.raises(BadInput, match="part of the Delta table"):
        read(list(tmp_path.rglob("*.parquet")))


def test_a_damaged_delta_table_is_named(tmp_path):
    write_deltalake(tmp_path, LINES)
    next(tmp_path.glob("*.parquet")).unlink()
    with pytest.raises(BadInput, match="Delta table"):
        read(tmp_path)
    put(tmp_path / f"_delta_log/{1:020}.json", "{")
    with pytest.raises(BadInput, match="Delta table"):
        read(tmp_path)


def test_another_process_reads_a_delta_table_in_the_same_order(tmp_path):
    """Else a rerun of `--op add` would not recognise its batches."""
    for start in range(0, 90, 30):
        table = pa.table({"user": ["u"] * 30, "item": range(start, start + 30)})
        write_deltalake(tmp_path, table, mode="append", partition_by=["item"])
    program = (
        "import sys; from farspan.inputs.sources import *;"
        "print([e.items.to_pylist() for e in open_sources(sys.argv[1], ReadOptions())[0].read()])"
    )
    other = subprocess.check_output([sys.executable, "-c", program, tmp_path], text=True)
    own = [e.items.to_pylist() for e in open_sources(tmp_path, ReadOptions())[0].read()]
    assert json.loads(other) == own


def test_a_partition_gives_the_value_to_lines_without_a_header(tmp_path):
    put(tmp_path / "rating=4/0.csv", "u1,a\n")
    assert read(tmp_path) == {"u1": {"a": 4}}
