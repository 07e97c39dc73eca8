"""A text file counts as cut short by what its writer has left, and a sound one loads."""

import gzip
import json
import zlib

import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake

from farspan.errors import BadInput
from farspan.inputs.options import ReadOptions
from farspan.inputs.sources import open_sources
from tests.inputs.support import read, write

ENDED, UNENDED = "u1,7,12\n", "u2,7,34"
ROWS = {"u1": {"7": 12}, "u2": {"7": 34}}
SPARK = "part-0000{}-3029ee96-6776-49b6-b2dd-f6807b8d1627-c000.csv".format


def export(folder, files, marker=True):
    for name, content in (files | ({"_SUCCESS": ""} if marker else {})).items():
        write(folder, name, content)
    return folder


def checksums(text):
    """As Hadoop writes them."""
    chunks = (text[at : at + 512].encode() for at in range(0, len(text), 512))
    return b"crc\0" + b"".join(n.to_bytes(4) for n in (512, *map(zlib.crc32, chunks)))


def open_full(folder, **options):
    sources = open_sources(folder, ReadOptions(**options), full=True)
    assert not any(each.beside_empty for each in sources)  # which would stop a correction
    return sources


@pytest.mark.parametrize(
    ("files", "marker"),
    [
        ({"plays.csv": ENDED + UNENDED}, True),
        ({"data_20270105T000000.csv": ENDED + UNENDED}, True),
        ({"north.csv": ENDED, "south.csv": UNENDED}, False),
        ({"week1.csv": ENDED, "week2.csv": UNENDED}, False),
        ({"week1.csv": ENDED[:-1], "week2.csv": UNENDED}, True),
        ({"part-0.csv": ENDED[:-1], "part-1.csv": UNENDED}, False),
        ({"part-0.csv.gz": gzip.compress((ENDED + UNENDED).encode())}, True),
        ({"part-0.csv": ENDED + UNENDED, ".part-0.csv.crc": checksums(ENDED + UNENDED)}, True),
    ],
)
def test_a_last_line_needs_no_end(tmp_path, files, marker):
    assert read(export(tmp_path, files, marker)) == ROWS


@pytest.mark.parametrize(
    ("files", "marker"),
    [
        ({"week1.csv": ENDED, "week2.csv": UNENDED}, True),
        ({"north.csv": ENDED, "south.csv": UNENDED}, True),
        ({"0.part.csv": UNENDED}, True),
        ({"data_0.csv": UNENDED, "data_1.csv": ENDED}, False),
        ({"plays-000000000000.csv": ENDED, "plays-000000000001.csv": UNENDED}, False),
        ({SPARK(0): UNENDED}, False),
    ],
)
def test_unless_its_writer_ends_lines(tmp_path, files, marker):
    for data in export(tmp_path, files, marker), sorted(tmp_path.glob("*.csv")):
        with pytest.raises(BadInput, match=r"line 1: .* cut short"):
            read(data)


@pytest.mark.parametrize("size", [0, 8, 512, 1024, 1592, 1598])
@pytest.mark.parametrize("by", ["checksums", "manifest"])
def test_a_cut_is_found_anywhere_if_the_export_gives_the_length(tmp_path, size, by):
    text = ENDED * 200
    listed = json.dumps({"entries": [{"url": "s3://b/a.csv", "meta": {"content_length": 1600}}]})
    proof = {".a.csv.crc": checksums(text)} if by == "checksums" else {"manifest": listed}
    assert read(export(tmp_path, {"a.csv": text} | proof)) == {"u1": {"7": 2400}}
    with pytest.raises(BadInput, match="cut short or changed"):
        read(export(tmp_path, {"a.csv": text[:size]}))


@pytest.mark.parametrize(
    "files",
    [
        {SPARK(0): "", SPARK(1): ENDED},
        {"part-00000": ENDED, "part-00001": ""},
        {"0.csv": ENDED, "1.csv": "", ".1.csv.crc": checksums("")},
    ],
)
def test_a_full_load_takes_the_empty_parts_that_jobs_write(tmp_path, files):
    sources = open_full(export(tmp_path, files), format="csv")
    assert bool(sources[0].doubts) == (".1.csv.crc" not in files)
    assert read(tmp_path, format="csv") == {"u1": {"7": 12}}


def test_but_none_that_lacks_the_header_of_the_others(tmp_path):
    with pytest.raises(BadInput, match=r"part-00000.* is empty"):
        open_full(export(tmp_path, {SPARK(0): "", SPARK(1): "user,item,plays\n" + ENDED}))


def test_no_load_takes_an_empty_part_that_spark_would_not_have_written(tmp_path):
    with pytest.raises(BadInput, match=r"part-00001.* is empty"):
        read(export(tmp_path, {SPARK(0): ENDED, SPARK(1): ""}))


@pytest.mark.parametrize("feed", ["false", "true"])
def test_a_delta_commit_that_is_cut_at_a_line_s_end_is_refused(tmp_path, feed):
    lines = pa.table({"user": ["u1", "u2"], "item": [7, 7], "value": [1, 3]})
    settings = {"delta.enableChangeDataFeed": feed}
    write_deltalake(tmp_path, lines, partition_by=["user"], configuration=settings)
    table = DeltaTable(tmp_path)
    table.update({"value": "value + 1"})
    table.merge(lines, "s.user = t.user", "s", "t").when_matched_update_all().execute()
    write_deltalake(table, lines[:1], mode="overwrite", predicate="value = 1")
    table.delete("value = 3")
    for more in lines[:0], lines:
        write_deltalake(table, more, mode="append")
    table.optimize.compact()
    table.restore(0)
    write_deltalake(table, lines, mode="overwrite")
    assert read(tmp_path) == {"u1": {"7": 1}, "u2": {"7": 3}}
    commit = max((tmp_path / "_delta_log").glob("*.json"))
    actions = commit.read_text().splitlines(keepends=True)
    for kept in range(1, len(actions)):
        commit.write_text("".join(actions[:kept]))
        with pytest.raises(BadInput, match="cut short"):
            read(tmp_path)


def test_a_part_that_has_left_its_checksums_behind_is_missed(tmp_path):
    parts = {SPARK(0): "", SPARK(1): ENDED, SPARK(2): UNENDED + "\n"}
    export(tmp_path, parts | {f".{name}.crc": checksums(text) for name, text in parts.items()})
    (tmp_path / SPARK(0)).unlink()
    (tmp_path / SPARK(1)).rename(tmp_path / "plays.csv")
    assert read(tmp_path) == ROWS
    for name in SPARK(2), "plays.csv":
        (tmp_path / name).unlink()
        other = write(tmp_path, "joined.csv", "u3,7,1\n")
        assert open_full(other)[0].doubts and open_full(tmp_path)[0].doubts
    other.unlink()
    for left in {}, {SPARK(1): ENDED}:
        export(tmp_path, left)
        with pytest.raises(BadInput, match="has that file's checksums"):
            read(tmp_path)


def test_a_bare_header_does_not_show_that_its_writer_ends_lines(tmp_path):
    files = {"shop_00001.csv": "user,item,n\n" + UNENDED, "shop_00002.csv": "user,item,n\n"}
    assert read(export(tmp_path, files, marker=False)) == {"u2": {"7": 34}}
