"""Matrices and tables in every format, written by the libraries that users write them with."""

import gzip
import re
import uuid
from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.feather
import pyarrow.parquet as pq
import pytest
import scipy.io
import scipy.sparse as sp
from sklearn.datasets import dump_svmlight_file

from farspan.errors import BadInput
from farspan.inputs import arrays, tables
from farspan.inputs.agreement import stage_sites
from farspan.inputs.columns import Columns
from farspan.inputs.options import ReadOptions
from farspan.inputs.sources import open_sources, readings
from farspan.inputs.staging import Staged
from tests.inputs.support import dense_rows, read, write

DENSE = np.round(np.random.default_rng(0).normal(size=(9, 6)), 3)
DENSE[np.abs(DENSE) < 0.7] = 0
DENSE[[2, 7, 8]] = 0  # an empty row in the middle, and two at the end
MATRIX = sp.csr_matrix(DENSE)
BANNER = "%%MatrixMarket matrix coordinate real general\n"
SYMMETRIC = BANNER.replace("general", "symmetric")


def as_table():
    rows, columns = np.indices(DENSE.shape).reshape(2, -1)
    return pa.table({"user": rows, "item": columns, "value": DENSE.ravel()})


def write_stream(path):
    with pa.ipc.new_stream(path, as_table().schema) as writer:
        writer.write_table(as_table(), max_chunksize=5)


WRITERS = {
    "csr.npz": lambda path: sp.save_npz(path, MATRIX),
    "csc.npz": lambda path: sp.save_npz(path, sp.csc_array(MATRIX), compressed=False),
    "coo.npz": lambda path: sp.save_npz(path, sp.coo_array(MATRIX)),
    "dense.npy": lambda path: np.save(path, np.asfortranarray(DENSE)),
    "rows.npy": lambda path: np.save(path, DENSE.astype(">f8")),
    "sparse.mtx": lambda path: scipy.io.mmwrite(path, MATRIX, comment="two\nlines"),
    "array.mtx": lambda path: scipy.io.mmwrite(path, DENSE),
    "zero.svm": lambda path: dump_svmlight_file(MATRIX, np.zeros(9), str(path), comment="c"),
    "one.svm": lambda path: dump_svmlight_file(
        MATRIX, np.ones(9), str(path), zero_based=False, query_id=np.arange(9)
    ),
    "t.parquet": lambda path: pq.write_table(as_table(), path, row_group_size=10),
    "t.feather": lambda path: pyarrow.feather.write_feather(as_table(), path),
    "t.arrows": write_stream,
    "t.csv": lambda path: pa.csv.write_csv(as_table(), path),
}


@pytest.fixture(autouse=True)
def small_chunks(monkeypatch):
    for module in (arrays, tables):
        monkeypatch.setattr(module, "CHUNK_ENTRIES", 7)
    monkeypatch.setattr(arrays, "SPARSE_ENTRIES", 7)


@pytest.mark.parametrize("name", WRITERS)
def test_every_format_gives_the_same_rows(tmp_path, name):
    WRITERS[name](tmp_path / name)
    assert read(tmp_path / name, columns=6) == dense_rows(DENSE)


@pytest.mark.parametrize("name", ["sparse.mtx", "zero.svm", "t.csv"])
def test_text_may_be_gzipped_with_a_bom_and_crlf(tmp_path, name):
    WRITERS[name](tmp_path / name)
    text = b"\xef\xbb\xbf" + (tmp_path / name).read_bytes().replace(b"\n", b"\r\n")
    assert read(write(tmp_path, f"{name}.gz", gzip.compress(text)), 6) == dense_rows(DENSE)


@pytest.mark.parametrize("name", WRITERS)
def test_a_damaged_file_is_named_or_read_but_never_crashes(tmp_path, name):
    WRITERS[name](tmp_path / name)
    whole, random = (tmp_path / name).read_bytes(), np.random.default_rng(1)
    for _ in range(25):
        damaged = bytearray(whole[: random.integers(len(whole) // 2, 2 * len(whole))])
        damaged[random.integers(len(damaged))] = random.integers(256)
        try:
            read(write(tmp_path, name, bytes(damaged)), columns=6)
        except BadInput as error:
            assert name in str(error)


@pytest.mark.parametrize("layout", ["csr", "csc", "coo", "lil", "dok", "bsr", "dia"])
def test_scipy_matrices(layout):
    assert read(MATRIX.asformat(layout)) == dense_rows(DENSE)


def test_duplicates_sum_past_the_range_of_their_type():
    values = np.array([2**31 - 1, 2**31 - 1, 3], np.int32)
    assert read(sp.coo_matrix((values, ([0, 0, 0], [1, 1, 1])))) == {"0": {1: 2**32 + 1}}
    table = pa.table({"user": ["u"], "item": ["i"], "count": [2**40 + 1]})
    assert read(table) == {"u": {"i": 2**40 + 1}}


@pytest.mark.parametrize("dense", [False, True])
@pytest.mark.parametrize(("symmetry", "sign"), [("symmetric", 1), ("skew-symmetric", -1)])
def test_matrix_market_mirrors_its_triangle(tmp_path, dense, symmetry, sign):
    square = DENSE[:6] + sign * DENSE[:6].T
    scipy.io.mmwrite(
        tmp_path / "m.mtx", square if dense else sp.coo_matrix(square), symmetry=symmetry
    )
    assert read(tmp_path / "m.mtx") == dense_rows(square)


def test_matrix_market_pattern(tmp_path):
    text = "%MatrixMarket matrix coordinate pattern symmetric\n\n3 3 2\n2 1\n 1\t1 \n\n"
    assert read(write(tmp_path, "m.mtx", text)) == {"0": {0: 1, 1: 1}, "1": {0: 1}, "2": {}}


@pytest.mark.parametrize(
    ("name", "text", "message"),
    [
        ("m.mtx", BANNER + "2 2 2\n1 1 1\n\n1 3 1\n", "line 5: column 3 is out of range"),
        ("m.mtx", BANNER + "2 2 1\n0 1 1\n", "line 3: row 0 is out of range"),
        ("m.mtx", BANNER + "2 2 2\n1 1 1\n", "promises 2 entries, but the file has 1"),
        ("m.mtx", BANNER + "2 2 1\n1 1\n", "line 3: expected 3 numbers, not 2"),
        ("m.mtx", BANNER + "%\n2 2 1\n1 1 inf\n", "line 4: the value is inf"),
        ("m.mtx", BANNER.replace("real", "complex"), "line 1: expected a real"),
        ("m.svm", "# c\n1 1:2\n\n1 2:nan\n", "line 4: the value is nan"),
        ("m.svm", "1 1:2\n1 2:1 3\n", "line 2: expected index:value, not '3'"),
        ("m.svm", "1 1:2\n1 x:1\n", "line 2: the index 'x' is not a whole number"),
        ("m.svm", "1 1:2\n1 4294967297:1\n", "line 2: column 4294967297 is out of range"),
        ("m.svm", "plays\n1 1:2\n", "line 1: this word is neither a row nor"),
        ("m.svm", "0:1\n\n1:2\n", "line 2: this blank line may be an empty row"),
        ("m.svm", "2 5 1\n0 1:2\n", "promises 2 rows, but the file has 1"),
        ("m.mtx", SYMMETRIC + "2 2 2\n2 1 1\n1 2 1\n", "line 4: a symmetric matrix stores one"),
        ("m.npy", b"\x93NUMPY\x01\x00\x08\x00{'a':(\x08\n", "cannot be read as npy"),
        ("m.csv", "", "is empty"),
        ("m.csv.gz", gzip.compress(b"", mtime=0), "is empty"),
        ("m.dat", "1 1:2\n", "give --format"),
    ],
)
def test_errors_name_the_file_and_line(tmp_path, name, text, message):
    with pytest.raises(BadInput, match=f"{name}.*{re.escape(message)}"):
        read(write(tmp_path, name, text))


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({"indices": [0, 5]}, "row 1, column 5: column 5 is out of range"),
        ({"indices": [0, -1]}, "column -1 is out of range"),
        ({"indices": [0]}, "one integer row and column for each value"),
        ({"indptr": [0, 3, 2]}, "indptr must rise"),
        ({"indptr": [0, 2]}, "indptr has 2 values"),
        ({"data": [1, np.nan]}, "row 1, column 1: the value is nan"),
        ({"data": [1, 1j]}, "must be real numbers"),
        ({"format": "bsr"}, "save it as CSR"),
    ],
)
def test_an_npz_is_not_trusted(tmp_path, change, message):
    good = {
        "format": "csr",
        "shape": (2, 2),
        "indptr": [0, 1, 2],
        "indices": [0, 1],
        "data": [1, 1],
    }
    np.savez(tmp_path / "m.npz", **good | change)
    with pytest.raises(BadInput, match=message):
        read(tmp_path / "m.npz")


def test_base_and_width_are_decided_once_for_all_files(tmp_path):
    files = [write(tmp_path, "a.svm", "0 1:1\n"), write(tmp_path, "b.svm", "0 0:2 4:3\n")]
    assert read(files) == {"0": {1: 1}, "1": {0: 2, 4: 3}}
    assert stage_sites([open_sources(files, ReadOptions())], None, None)[0].count == 5
    assert read(files[0]) == {"0": {0: 1}}


def test_one_site_alone_never_guesses_the_base(tmp_path):
    sources = open_sources(write(tmp_path, "a.svm", "0 1:1\n"), ReadOptions())
    with pytest.raises(BadInput, match="--index-base"):
        Staged(sources, Columns(5))


def test_matrices_of_different_widths_need_a_stated_width():
    with pytest.raises(BadInput, match="--columns 3"):
        read([np.ones((1, 2)), np.ones((1, 3))])
    assert read([np.eye(1, 2), np.eye(1, 3, 2)], columns=3) == {"0": {0: 1}, "1": {2: 1}}


def test_tables_are_read_by_name_whatever_the_types():
    users = pa.DictionaryArray.from_arrays([1, 1], ["unused", "007"])
    table = pa.table({"ts": [5, 6], "Item ID": [7.0, 10.0], "clicks": [True, True], "uid": users})
    assert read(table) == {"007": {"7": 1, "10": 1}}


def test_a_gap_in_a_table_names_its_row(tmp_path):
    pq.write_table(pa.table({"user": range(20), "item": [*range(19), None]}), tmp_path / "t.pq")
    with pytest.raises(BadInput, match=r"t\.pq, row 20: the item is missing"):
        read(tmp_path / "t.pq")


def test_a_folder_is_one_load(tmp_path):
    write(tmp_path, "_SUCCESS", "")
    write(tmp_path, "part-0.csv", "user,item\nu,a\n")
    write(tmp_path, "part-1.csv", "user,item\nu,b\n")
    assert read(tmp_path) == {"u": {"a": 1, "b": 1}}


def test_an_arrow_file_s_offsets_are_not_trusted(tmp_path):
    path = tmp_path / "a.arrow"
    table = pa.table({"user": ["aaa", "bbbb", "ccccc"], "item": [1, 2, 3]})
    pyarrow.feather.write_feather(table, path, compression="uncompressed")
    good, bad = (np.array([0, 3, end, 12], np.int32).tobytes() for end in (7, 2**30))
    path.write_bytes(path.read_bytes().replace(good, bad))
    with pytest.raises(BadInput, match="cannot be read as arrow"):
        read(path)


def test_a_parquet_file_s_checksums_are_checked(tmp_path):
    path = tmp_path / "a.parquet"
    table = pa.table({"user": [1], "item": [2], "value": [1234.5]})
    pq.write_table(table, path, compression="none", write_page_checksum=True)
    path.write_bytes(path.read_bytes().replace(np.float64(1234.5).tobytes(), bytes(8), 1))
    with pytest.raises(BadInput, match="cannot be read as parquet"):
        read(path)


@pytest.mark.parametrize(
    ("users", "message"),
    [
        (np.array([1, 2**53 + 1], np.float64), "row 2: the user .* too large for float64"),
        (np.array([1, 2**24 + 1], np.float32), "row 2: the user .* too large for float32"),
        (pa.DictionaryArray.from_arrays([0, 1], ["u", None]), "row 2: the user is missing"),
        (pa.array([b"u", b"\xff"]).view(pa.string()), "Invalid UTF8"),
        (pa.array([b"u", b"\xff"]), "Invalid UTF8"),
    ],
)
def test_ids_that_arrow_lets_through_are_refused_before_anything_is_sent(users, message):
    with pytest.raises(BadInput, match=message):
        next(open_sources(pa.table({"user": users, "item": ["a", "b"]}), ReadOptions())[0].read())


def test_a_whole_decimal_is_the_same_id_as_its_integer():
    ids = pa.array([Decimal(0), Decimal(7)], pa.decimal128(38, 10))
    assert read(pa.table({"user": ids, "item": ids})) == {"0": {"0": 1}, "7": {"7": 1}}


def test_what_has_two_readings_is_refused():
    with pytest.raises(BadInput, match="several columns named 'user'"):
        read(
            pa.table([["u"], ["a"], [1]], names=["user", "item", "user"]),
            user_column="1",
            value_column="3",
        )
    with pytest.raises(BadInput, match="masked entries"):
        read(np.ma.masked_equal([[1, -999]], -999))


def test_a_parquet_file_is_not_held_in_memory(tmp_path, monkeypatch):
    monkeypatch.setattr(tables, "CHUNK_ENTRIES", 2**14)
    ids = np.random.default_rng(0).integers(2**62, size=2**21)
    path = tmp_path / "a.parquet"
    pq.write_table(pa.table({"user": ids, "item": ids}), path, row_group_size=2**16)
    before = pa.total_allocated_bytes()
    held = max(pa.total_allocated_bytes() for _ in open_sources(path, ReadOptions())[0].read())
    assert held - before < path.stat().st_size / 4


def test_svmlight_rows_without_labels_or_entries_count(tmp_path):
    labels = sp.csr_matrix(np.eye(9, 2))
    dump_svmlight_file(MATRIX, labels, str(tmp_path / "a.svm"), multilabel=True)
    assert read(tmp_path / "a.svm", columns=6) == dense_rows(DENSE)


def test_svmlight_may_start_with_its_size(tmp_path):
    path = write(tmp_path, "a.svm", "2 5 4\n0,1 1:1 3:2\n2 1:4\n")
    assert read(path) == {"0": {1: 1, 3: 2}, "1": {1: 4}}
    assert open_sources(path, ReadOptions())[0].columns == 5


def test_uuids_and_categories_are_text():
    user = uuid.UUID(int=7)
    items = pa.DictionaryArray.from_arrays(
        pa.array([1], pa.uint32()), pa.array("ab", "string_view")
    )
    table = pa.table({"user": pa.array([user.bytes], pa.uuid()), "item": items})
    assert read(table) == {str(user): {"b": 1}}


@pytest.mark.parametrize("saved", ["memory", "parquet", "feather"])
def test_a_frame_s_index_stands_first(tmp_path, saved):
    def load(frame):
        if saved == "memory":
            return read(frame)
        getattr(frame, f"to_{saved}")(tmp_path / f"a.{saved}")
        return read(tmp_path / f"a.{saved}")

    frame = pd.DataFrame({"who": [1, 1, 2], "what": [10, 20, 10], "count": [5, 3, 4]})
    expected = {"1": {"10": 5, "20": 3}, "2": {"10": 4}}
    assert load(frame.groupby(["who", "what"]).sum()) == expected
    assert load(frame.set_index("who")) == expected
    assert load(frame.iloc[[2, 0, 1]]) == expected
    ranged = frame[["what", "count"]].set_axis(pd.RangeIndex(4, 10, 2, name="who"))
    if saved != "memory":  # a file has only a note of the range
        with pytest.raises(BadInput, match="reset_index"):
            load(ranged)
        ranged = ranged.reset_index()
    assert load(ranged) == {"4": {"10": 5}, "6": {"20": 3}, "8": {"10": 4}}
    with pytest.raises(BadInput, match="--value-column"):
        load(frame.rename(columns={"count": "total"}).groupby(["who", "what"]).sum())


def test_a_series_is_the_value_of_its_index():
    frame = pd.DataFrame({"who": [1, 1], "what": [10, 10]})
    assert read(frame.groupby(["who", "what"]).size()) == {"1": {"10": 2}}


def test_what_is_not_one_entry_a_line_gets_advice():
    with pytest.raises(BadInput, match=r"sparse\.to_coo"):
        read(pd.DataFrame.sparse.from_spmatrix(MATRIX))
    with pytest.raises(BadInput, match=r"'features' holds lists or vectors.*explode"):
        read(pa.table({"user": ["u"], "features": [{"indices": [0], "values": [1.0]}]}))


def test_the_reading_is_put_in_words(tmp_path):
    for name in ("a.csv", "b.csv"):
        write(tmp_path, name, "Plays\nsong;user;date\na;u;2027-01-05\n")
    assert readings(open_sources(tmp_path, ReadOptions())) == [
        f"{tmp_path}/a.csv and 1 more: user from column 'user', item from column 'song', each line "
        "counts 1; split at semicolon, with a header, from line 2 on"
    ]
