"""Folders as Spark, Hive and the table formats leave them."""

import json
import subprocess
import sys
from datetime import date

import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake

from farspan.errors import BadInput
from farspan.inputs.agreement import stage_sites
from farspan.inputs.options import ReadOptions
from farspan.inputs.partitions import check_day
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


@pytest.mark.parametrize(
    "value", ["__HIVE_DEFAULT_PARTITION__", "NULL", "null", "None", "nan", "", "%5CN", "%3CNA%3E"]
)
def test_a_null_partition_is_a_gap(tmp_path, value):
    put(tmp_path / f"item={value}/0.parquet", LINES.drop_columns("item"))
    with pytest.raises(BadInput, match="the item is missing"):
        read(tmp_path)


@pytest.mark.parametrize("value", ["7.0", "4.0000000001e%2B10", "4.0000000001E10", "1e+05"])
def test_a_float_in_a_folder_s_name_is_no_id(tmp_path, value):
    put(tmp_path / f"user={value}/0.csv", "item,rating\na,1\n")
    with pytest.raises(BadInput, match="as a float prints it"):
        read(tmp_path)
    assert len(read(tmp_path, verbatim_ids=True)) == 1


@pytest.mark.parametrize("item", ["spare.part", "a.tmp", "a.lance", "1e5", "1.5"])
def test_a_partition_s_value_is_no_marker(tmp_path, item):
    put(tmp_path / f"item={item}/0.csv", "user,rating\nu,2\n")
    assert read(tmp_path) == read(tmp_path / f"item={item}/0.csv") == {"u": {item: 2}}


def test_a_column_outranks_a_folder_s_name(tmp_path):
    put(tmp_path / "user=etl/product=music/score=3/0.csv", "listener,song_id,plays\nu,a,2\n")
    assert read(tmp_path) == {"u": {"a": 2}}
    assert read(tmp_path, item_column="product") == {"u": {"music": 2}}


@pytest.mark.parametrize(
    ("path", "named", "text", "option"),
    [
        ("product=music/0.csv", "", "user,tune,plays\nu,a,2\n", "--item-column"),
        ("product=music/0.csv", "", "u,a,2\n", "--item-column"),
        ("rating=5/0.csv", "", "user,item,grade\nu,a,2\n", "--value-column"),
        ("n=1000/0.csv", "", "user,item\nu,a\n", "--value-column"),
        ("rating=5/0.csv", "rating=5", "user,item\nu,a\n", "--value-column"),
        ("rating=5/00/0.csv", "rating=5/00/0.csv", "user,item\nu,a\n", "--value-column"),
    ],
)
def test_a_folder_s_name_guesses_no_role(tmp_path, path, named, text, option):
    put(tmp_path / path, text)
    with pytest.raises(BadInput, match=f"the folder's .* {option}"):
        read(tmp_path / named)
    if "rating" in path:
        assert read(tmp_path / named, value_column="rating") == {"u": {"a": 5}}


@pytest.mark.parametrize(
    ("same", "other"),
    [
        ("day=2027-01-05", "day=2026-11-26"),
        ("dt=20270105/hour=03", "dt=20270104/hour=03"),
        ("event_date=2027-01-05 00%3A00%3A00/00", "event_date=2027-01-06 00%3A00%3A00/00"),
        ("year=2027/month=1/day=05", "year=2027/month=2/day=05"),
        ("month=2027-01/birth_year=1990", "month=202612"),
    ],
)
def test_partitions_must_agree_with_the_day(tmp_path, same, other):
    def check(path):
        for source in open_sources(path, ReadOptions()):
            for values in source.partitions:
                check_day(source.name, values, date(2027, 1, 5))

    put(tmp_path / same / "0.parquet")
    check(tmp_path)
    put(tmp_path / other / "0.parquet")
    for path in tmp_path, tmp_path / other, tmp_path / other / "0.parquet":
        with pytest.raises(BadInput, match="the load's day is 2027-01-05"):
            check(path)


def test_folders_of_several_days_are_not_one_day(tmp_path):
    def days(path):
        return [source.partitions[0].get("date") for source in open_sources(path, ReadOptions())]

    for day in "2027-01-05", "20270106":
        put(tmp_path / day / "00/0.parquet")
    assert days(tmp_path) == days(sorted(tmp_path.rglob("*.parquet"))) == ["2027-01-05", "20270106"]
    assert days(sorted(tmp_path.iterdir())) == ["2027-01-05", "20270106"]
    assert days(tmp_path / "2027-01-05") == [None]  # it may be named after the night of its export


def test_the_doubt_about_a_value_names_each_candidate(tmp_path):
    events = {"user_id": ["u"], "track_id": ["a"], "device": ["web"], "ms_played": [900]}
    put(tmp_path / "0.parquet", pa.table(events))
    with pytest.raises(BadInput, match="'device' or 'ms_played' may or may not be the value"):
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
        stage_sites([[source] for source in sites], None, None)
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


def test_no_file_counts_twice(tmp_path):
    put(file := tmp_path / "t/day=5/0.parquet")
    write_deltalake(tmp_path / "delta", LINES, partition_by=["stars"])
    assert len(read([tmp_path / "delta/stars=5", tmp_path / "delta/stars=4"])) == 2
    (tmp_path / "t/latest").symlink_to("day=5")
    for paths in [file, file], tmp_path / "t", [tmp_path / "delta", tmp_path / "delta/stars=5"]:
        with pytest.raises(BadInput, match="would count twice"):
            read(paths)
    put(tmp_path / "u/item=a/0.csv", "user,rating\nu,1\n")
    (tmp_path / "u/item=b").symlink_to("item=a")
    assert read(tmp_path / "u") == {"u": {"a": 1, "b": 1}}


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


@pytest.mark.parametrize(
    ("marker", "message"),
    [
        ("_delta_log/00000000000000000000.json", "Delta"),
        ("metadata/00001-a.metadata.json", "Iceberg"),
        (".hoodie/hoodie.properties", "Hudi"),
        ("snapshot/snapshot-1", "Paimon"),
        ("_spark_metadata/0", "Spark stream"),
    ],
)
def test_no_path_leads_round_a_table_s_log(tmp_path, marker, message):
    put(file := tmp_path / "table/data/2027/01/x7/0.parquet")
    put(tmp_path / "table" / marker, "{}")
    (links := tmp_path / "links").mkdir()
    (links / "0.parquet").symlink_to(file)
    for path in file, file.parent, links, links / "0.parquet", links / "../table/data":
        with pytest.raises(BadInput, match=message):
            read(path)


@pytest.mark.parametrize("key", ["iceberg.schema", "hoodie_min_record_key"])
def test_a_table_s_file_is_known_away_from_its_log(tmp_path, key):
    with pq.ParquetWriter(tmp_path / "0.parquet", LINES.schema, store_schema=False) as writer:
        writer.write_table(LINES)
        writer.add_key_value_metadata({key: "{}"})
    with pytest.raises(BadInput, match=r"is part of an? (Iceberg|Hudi) table"):
        read(tmp_path)


def test_a_delta_log_beside_another_may_be_the_older(tmp_path):
    write_deltalake(tmp_path, LINES)
    put(tmp_path / ".hoodie/hoodie.properties", "")
    with pytest.raises(BadInput, match="Hudi"):
        read(tmp_path)


def test_a_delta_partition_is_read_through_the_log(tmp_path):
    days = pa.array([date(2027, 1, day) for day in (4, 5, 5, 5)])
    lines = LINES.append_column("day", days).append_column("shop", [["it's"] * 3 + ["b"]])
    for _ in range(2):
        write_deltalake(tmp_path, lines, mode="overwrite", partition_by=["day", "shop"])
    assert read(tmp_path / "day=2027-01-04") == {"007": {"a": 5}}
    assert read(tmp_path / "day=2027-01-05/shop=it%27s") == {"007": {"b/c d": 3}, "7": {"a": 4}}
    assert {"day": "2027-01-04", "shop": "it's"} in open_sources(tmp_path, ReadOptions())[
        0
    ].partitions
    with pytest.raises(BadInput, match="not a partition"):
        read(tmp_path / "day=2027-01-06")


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
