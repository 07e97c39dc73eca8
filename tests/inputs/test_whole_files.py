"""A file that is unfinished, cut short or changed is never loaded as whole, and a sound one is."""

import bz2
import io
import math
import random
import threading
from fractions import Fraction

import numpy as np
import pyarrow as pa
import pyarrow.feather
import pyarrow.parquet as pq
import pytest
import scipy.sparse as sp
from deltalake import DeltaTable, write_deltalake
from deltalake.exceptions import DeltaError

from farspan.errors import BadInput, Unavailable
from farspan.inputs import agreement, delimited, lines
from farspan.inputs.columns import Columns
from farspan.inputs.entries import Source
from farspan.inputs.folders import Walker
from farspan.inputs.options import ReadOptions
from farspan.inputs.sources import open_sources
from farspan.inputs.staging import Staged
from farspan.inputs.threads import map_ahead
from tests.inputs import test_outages
from tests.inputs.support import read, rows_of, write

store = test_outages.store
TABLE = pa.table({"user": [1, 2], "item": [0, 2**32 - 1]})  # which ends as an end marker does
TEXT = "user,item\nu,a\n"


def stream(file, **options):
    writer = pa.ipc.new_stream(file, TABLE.schema, options=pa.ipc.IpcWriteOptions(**options))
    writer.write_table(TABLE)
    writer.close()


@pytest.mark.parametrize("legacy", [False, True])
def test_an_arrow_stream_needs_its_end_marker(tmp_path, legacy):
    stream(whole := io.BytesIO(), use_legacy_format=legacy)
    assert len(read(write(tmp_path, "a.arrows", whole.getvalue()))) == 2
    for size in range(8, whole.tell(), 4):
        with pytest.raises(BadInput):
            read(write(tmp_path, "a.arrows", whole.getvalue()[:size]))


@pytest.mark.parametrize(
    ("name", "save"),
    [
        ("a.arrows", stream),
        ("a.feather", lambda file: pyarrow.feather.write_feather(TABLE, file)),
        ("a.parquet", lambda file: pq.write_table(TABLE, file)),
        ("a.npz", lambda file: sp.save_npz(file, sp.eye(2, format="csr"))),
    ],
)
def test_a_file_with_another_appended_is_refused(tmp_path, name, save):
    save(content := io.BytesIO())
    assert len(read(write(tmp_path, name, content.getvalue()))) == 2
    with pytest.raises(BadInput, match="appended"):
        read(write(tmp_path, name, 2 * content.getvalue()))


@pytest.mark.parametrize("suffix", ["gz", "bz2", "zst"])
def test_compressed_text_that_is_cut_short_is_refused(tmp_path, suffix):
    with pa.output_stream(path := tmp_path / f"a.csv.{suffix}") as file:
        file.write(TEXT.encode() * 100)
    assert read(path) == {"u": {"a": 100}}
    with pytest.raises(BadInput):
        read(write(tmp_path, path.name, path.read_bytes()[:-3]))


@pytest.mark.parametrize(
    "pending", [".part-1.csv.Xk3PqA", "part-1.csv_.gstmp", "part-1.csv.tmp", "_temporary"]
)
def test_a_part_on_its_way_stops_the_folder_and_its_named_files(tmp_path, pending):
    done = write(tmp_path, "part-0.csv", TEXT)
    write(tmp_path, pending, TEXT)
    for data in tmp_path, done:
        with pytest.raises(BadInput, match="unfinished"):
            read(data)


def test_a_partition_is_unfinished_while_its_table_is(tmp_path):
    (folder := tmp_path / "region=eu/day=1").mkdir(parents=True)
    (tmp_path / "_temporary").mkdir()
    for data in folder, write(folder, "part-0.csv", TEXT):
        with pytest.raises(BadInput, match="unfinished"):
            read(data)


def test_a_named_file_may_lie_beside_unrelated_ones(tmp_path):
    for other in "film.mp4.crdownload", "2027-01-06.csv.tmp", "_tmp":
        write(tmp_path, other, "")
    assert read(write(tmp_path, "2027-01-05.csv", TEXT)) == {"u": {"a": 1}}


def test_a_folder_must_have_all_of_its_counted_shards(tmp_path):
    first = write(tmp_path, "plays-00000-of-00002.csv", TEXT)
    with pytest.raises(BadInput, match="only 1 of the files"):
        read(tmp_path)
    assert read(first) == {"u": {"a": 1}}
    write(tmp_path, "plays-00001-of-00002.csv", TEXT)
    assert read(tmp_path) == {"u": {"a": 2}}


@pytest.mark.parametrize("blank", ["\f\n", "\u3000\n", '""\x1c'])
def test_a_blank_part_does_not_end_its_folder(tmp_path, blank):
    for name, text in ("0.csv", TEXT), ("1.csv", blank), ("2.csv", TEXT):
        write(tmp_path, name, text)
    assert read(tmp_path) == {"u": {"a": 2}}


def test_nor_does_a_reader_s_stray_stop():
    with pytest.raises(RuntimeError):
        list(map_ahead(next, [iter("a"), iter(""), iter("b")], alone=True))


def test_ctrl_c_does_not_wait_for_other_files(monkeypatch):
    reading, released, waited = threading.Event(), threading.Event(), []

    def endless():
        reading.set()
        waited.append(released.wait(20))
        yield from ()

    def interrupted():
        reading.wait()
        raise KeyboardInterrupt

    monkeypatch.setattr(agreement, "usable_cores", lambda: 2)
    with pytest.raises(KeyboardInterrupt):
        agreement.stage_sites(
            [[Source("a", "table", read)] for read in (interrupted, endless)], 1, 0
        )
    assert not waited
    released.set()


def test_a_folder_without_files_has_no_rows_if_its_writer_says_so(tmp_path):
    with pytest.raises(BadInput, match="has no files"):
        read(tmp_path)
    write(tmp_path, "_SUCCESS", "")
    assert read(tmp_path) == {}


@pytest.mark.parametrize("change", [TEXT + "v,a\n", TEXT + "cut sho", None])
def test_a_file_that_changes_under_the_load_asks_for_a_retry(tmp_path, change):
    (source,) = open_sources(path := write(tmp_path, "a.csv", TEXT), ReadOptions())
    path.write_text(change) if change else path.unlink()
    with pytest.raises(Unavailable, match="changed while it was read"):
        list(source.read())


def test_so_does_an_object_that_is_replaced(store):
    store.objects["a.csv"] = TEXT.encode()
    chunks = open_sources("s3://b/a.csv", ReadOptions())[0].read()
    next(chunks)
    store.objects["a.csv"] += b"v,a\n"
    with pytest.raises(Unavailable, match="changed while it was read"):
        list(chunks)


@pytest.mark.parametrize("call", ["partitions"])
def test_an_outage_at_any_step_of_opening_a_delta_table_is_one(store, tmp_path, monkeypatch, call):
    def outage(*_):
        raise DeltaError("Server returned non-2xx status code: 503 Service Unavailable")

    write_deltalake(tmp_path / "t", test_outages.LINES, partition_by=["item"])
    for path in (tmp_path / "t").rglob("*.*"):
        store.objects[str(path.relative_to(tmp_path))] = path.read_bytes()
    monkeypatch.setattr(DeltaTable, call, outage)
    with pytest.raises(Unavailable, match="does not answer"):
        read("s3://b/t")


def test_parquet_may_have_its_own_compression_in_its_name(tmp_path):
    pq.write_table(TABLE, path := tmp_path / "a.parquet.gz", compression="gzip")
    assert len(read(path)) == 2


@pytest.mark.parametrize("size", [40, 77, 300])
@pytest.mark.parametrize(("quoting", "quote"), [("backslash", '\\"'), ("double", '""')])
def test_no_block_ends_inside_a_field(tmp_path, monkeypatch, quoting, quote, size):
    def read_blocks(file, encoding, characters=size, skip_lines=0):
        return lines.read_blocks(file, encoding, characters, skip_lines)

    monkeypatch.setattr(delimited, "read_blocks", read_blocks)
    draw = random.Random(0)
    notes = ("".join(draw.choices(["ok ", f"12{quote}", "\n", ","], k=5)) for _ in range(300))
    sizes = draw.choices(["7", '7"'], k=300)
    body = "".join(f'u,a,1,{inches},"{note}"\n' for inches, note in zip(sizes, notes, strict=True))
    path = write(tmp_path, "a.csv", "user,item,rating,size,note\n" + body)
    assert read(path, quoting=quoting) == {"u": {"a": 300}}


@pytest.mark.parametrize("values", [[1], [0.1, 2**60, 1e-9]], ids=["clicks", "fractions"])
def test_a_busy_user_s_duplicates_are_summed_exactly_before_they_are_sent(values):
    count = 600_000
    items, given = np.arange(count + 1) % 100, np.resize(np.array(values, float), count + 1)
    table = pa.table({"user": ["guest"] * count + ["ann"], "item": items, "value": given})
    staged = Staged(open_sources(table, ReadOptions()), Columns(100))
    batch = staged.batch(0)
    assert len(staged) == 1 and batch.entries <= 301
    sent = batch.take(np.array([list(batch.keys).index("guest")]))
    exact = sum(map(Fraction, given[:count:100].tolist()))
    assert sum(map(Fraction, sent.values[sent.indices == 0].tolist())) == exact
    assert math.isclose(rows_of(staged)["ann"][0], values[0])


@pytest.mark.parametrize("at", range(3))
def test_a_bz2_file_may_have_empty_streams(tmp_path, at):
    streams = [bz2.compress(part) for part in (TEXT.encode(), b"v,a\n" * 50_000)]
    streams[at:at] = [bz2.compress(b"")] * 2
    (path := tmp_path / "a.csv.bz2").write_bytes(b"".join(streams))
    assert read(path) == {"u": {"a": 1}, "v": {"a": 50_000}}


@pytest.mark.parametrize("damage", [lambda s: s[:-1], lambda s: s[:2], lambda s: b"?" + s[1:]])
def test_but_none_that_is_damaged(tmp_path, damage):
    streams = bz2.compress(TEXT.encode()), damage(bz2.compress(b"v,a\n"))
    (path := tmp_path / "a.csv.bz2").write_bytes(b"".join(streams))
    with pytest.raises(BadInput, match="cannot be read"):
        read(path)


@pytest.mark.parametrize("names", [["0.csv", "1.csv"], ["1.csv"]])
def test_a_folder_that_is_swapped_after_its_listing_is_not_read_in_part(
    tmp_path, monkeypatch, names
):
    for folder, own in ("old", ["0.csv"]), ("new", names):
        (tmp_path / folder).mkdir()
        for name in own:
            (tmp_path / folder / name).write_text(TEXT)
    (link := tmp_path / "current").symlink_to("old")
    walk = Walker.walk

    def swapped(*arguments):
        found = walk(*arguments)
        link.unlink(), link.symlink_to("new")
        return found

    monkeypatch.setattr(Walker, "walk", swapped)
    with pytest.raises(Unavailable, match="changed while it was read"):
        read(link)
    assert read(link) == {"u": {"a": len(names)}}


def test_duckdb_s_unfinished_rewrite_does_not_load_beside_its_file(tmp_path):
    other = write(tmp_path, "tmp_plays.csv", TEXT)
    assert read(tmp_path) == {"u": {"a": 1}}
    for data in tmp_path, [write(tmp_path, "plays.csv", TEXT), other]:
        with pytest.raises(BadInput, match=r"holds tmp_plays\.csv, so a write to it is unfinished"):
            read(data)
