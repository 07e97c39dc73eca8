"""An export is read in the one way that fits it, or is refused."""

import json
import os
import uuid
from datetime import date
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake

from farspan.client.loading import ingest
from farspan.errors import BadInput
from farspan.inputs import sources
from farspan.inputs.days import days_of
from farspan.inputs.options import ReadOptions
from farspan.inputs.partitions import check_day
from farspan.inputs.sources import open_sources
from tests.inputs.support import read, write

UUIDS = [str(uuid.UUID(int=n * 7**40)) for n in range(1, 5)]


def part(path, **columns):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table(columns or {"user": ["u"], "item": ["a"], "rating": [1]}), path)
    return path


def of_users(folder, users):
    return write(folder, "a.csv", "user;item\n" + "".join(f"{user};a\n" for user in users))


@pytest.mark.parametrize(
    "users",
    [
        ["1.2345678E7"],
        ["ann", "1.0E7"],
        ["7", "1e7"],
        ["7.0", "8.0", "guest"],
        ["b'ann'"],
        ['="007"'],
        [*UUIDS, "null"],
        [*UUIDS, "guest", "undefined"],
        ["u1", "u2", "None"],
        ["ann@example.org", "nan"],
        ["null"],
    ],
)
def test_an_id_that_stands_for_another_or_for_none_is_refused(tmp_path, users):
    with pytest.raises(BadInput, match="--verbatim-ids"):
        read(path := of_users(tmp_path, users))
    assert set(read(path, verbatim_ids=True)) == set(users)


@pytest.mark.parametrize(
    "users", [["ann", "nan", "bo7"], ["12e345", "123456"], ["1.5", "10.0.0.1"]]
)
def test_ids_that_only_resemble_those_load(tmp_path, users):
    assert set(read(of_users(tmp_path, users))) == set(users)


def test_an_item_may_have_a_gap_s_name_unless_all_others_are_generated():
    def lines(items):
        return pa.table({"user": ["u"] * len(items), "item": items})

    assert set(read(lines(["track-001", "track-002", "NA"]))["u"]) > {"NA"}
    with pytest.raises(BadInput, match="the item is missing"):
        read(lines([*UUIDS, "null"]))


@pytest.mark.parametrize(
    "days", [np.float32([20270105]), np.float32([1799193599]), ["2.027011e+07"], [np.nan]]
)
def test_a_day_that_may_be_rounded_is_refused(days):
    with pytest.raises(BadInput, match="is not a day"):
        days_of(pa.array(days), str)


@pytest.mark.parametrize("day", [1799193600 * 10**9 - 1, 20270105.0, "20270105.0", 1799193599.9e3])
def test_a_number_is_of_its_own_day(day):
    assert days_of(pa.array([day]), str).tolist() == [date(2027, 1, 5)]


def test_a_decimal_is_the_number_that_its_text_is():
    texts = [f"{n / 100:.2f}" for n in range(1, 1000)]
    table = pa.table({"user": texts, "item": ["a"] * 999, "value": list(map(Decimal, texts))})
    assert read(table, verbatim_ids=True) == {text: {"a": float(text)} for text in texts}


@pytest.mark.parametrize("name", ["1.parquet", "1.csv.gz", "1.arrow", "1.npz", "1.mtx"])
def test_no_marker_excuses_an_empty_file_of_a_format_that_has_bytes(tmp_path, name):
    part(tmp_path / "0.parquet")
    for empty in name, "_SUCCESS":
        write(tmp_path, empty, "")
    with pytest.raises(BadInput, match=f"{name} is empty"):
        read(tmp_path)


def test_a_full_load_takes_no_empty_text_for_no_rows(tmp_path):
    for name, text in ("0.csv", "1,2\n"), ("1.csv", ""), ("_SUCCESS", ""):
        write(tmp_path, name, text)
    with pytest.raises(BadInput, match=r"1\.csv is empty"):
        open_sources(tmp_path, ReadOptions(), full=True)


def test_a_job_s_text_that_is_cut_within_a_value_is_refused(tmp_path):
    write(tmp_path, "part-0.csv", "user,item,plays\nu,a,12")
    assert read(tmp_path) == {"u": {"a": 12}}
    write(tmp_path, "_SUCCESS", "")
    with pytest.raises(BadInput, match=r"line 2: .* cut short"):
        read(tmp_path)


def redshift(root, names):
    entries = [{"url": f"s3://b/run=1/{name}"} for name in names]
    write(root, "manifest", json.dumps({"entries": entries}))


def summary(root, names):
    footers = [pq.read_metadata(root / name) for name in names]
    for footer, name in zip(footers, names, strict=True):
        footer.set_file_path(name)
    pq.write_metadata(pq.read_schema(root / names[0]), root / "_metadata", footers)


def databricks(root, names):
    write(root, "_committed_6", json.dumps({"added": ["gone"]}))
    write(root, "_committed_7", json.dumps({"added": names, "removed": ["gone"]}))


@pytest.mark.parametrize(
    ("list_files", "folder", "named"),
    [
        (redshift, "day=1/", ""),
        (redshift, "day=1/", "day=1"),
        (summary, "", ""),
        (summary, "day=1/", "day=1"),
        (databricks, "", ""),
    ],
)
def test_a_folder_must_have_just_the_files_that_it_lists(tmp_path, list_files, folder, named):
    names = [f"{folder}part-{n}-tid-7-c.parquet" for n in range(3)]
    _, last, stale = (part(tmp_path / name) for name in names)
    list_files(tmp_path, names[:2])
    with pytest.raises(BadInput, match=r"part-2.* does not list"):
        read(tmp_path / named)
    stale.unlink()
    assert read(tmp_path / named) == {"u": {"a": 2}}
    last.unlink()
    with pytest.raises(BadInput, match=r"lacks .*part-1"):
        read(tmp_path / named)


def test_an_empty_checkpoint_covers_no_empty_commit(tmp_path):
    write_deltalake(tmp_path, pa.table({"uid": ["u", "v"], "item": ["a", "a"]}))
    before = set(tmp_path.glob("_delta_log/*"))
    DeltaTable(tmp_path).delete("uid = 'v'")
    DeltaTable(tmp_path).create_checkpoint()
    for path in set(tmp_path.glob("_delta_log/*")) - before:
        os.truncate(path, 0)
    with pytest.raises(BadInput, match=r"1\.json is empty"):
        read(tmp_path)


def test_a_load_reads_one_version_of_a_delta_table(tmp_path, monkeypatch):
    lines = {"uid": ["u", "v", "w"], "item": ["a"] * 3, "n": [1] * 3, "tier": ["x", "x", "y"]}
    write_deltalake(tmp_path, pa.table(lines), partition_by=["tier"])
    open_delta = sources.open_delta

    def open_and_move(*arguments):
        source = open_delta(*arguments)
        DeltaTable(tmp_path).update(new_values={"tier": "y"}, predicate="uid = 'u'")
        return source

    monkeypatch.setattr(sources, "open_delta", open_and_move)
    assert read([tmp_path / "tier=x", tmp_path / "tier=y"]) == {user: {"a": 1} for user in "uvw"}


def test_an_underscore_hides_a_partition_unless_all_have_one(tmp_path):
    part(tmp_path / "_region=eu/0.parquet", user=["old"], item=["a"])
    assert read(tmp_path) == {"old": {"a": 1}}
    part(tmp_path / "region=eu/0.parquet")
    assert read(tmp_path) == {"u": {"a": 1}}


@pytest.mark.parametrize(
    ("folder", "named", "fits"),
    [
        ("eventdate=2026-11-10", "", False),
        ("pt=20261110", "pt=20261110", False),
        ("2027-01-05/ymd=20261110", "2027-01-05", False),
        ("eventdate=2027-01-05", "", True),
        ("run=2027-01-06/day=2027-01-05", "run=2027-01-06", True),
        ("user=20261110", "", True),
        ("day=2027-01-05/run=2027-01-06T02", "", True),
        ("2027-01-05/store_id=20011203", "2027-01-05", True),
    ],
)
def test_a_date_counts_under_any_partition_s_name(tmp_path, folder, named, fits):
    part(tmp_path / folder / "0.parquet")
    (source,) = open_sources(tmp_path / named, ReadOptions())
    try:
        check_day("it", *source.partitions, date(2027, 1, 5))
    except BadInput:
        assert not fits
    else:
        assert fits


@pytest.mark.parametrize(
    ("column", "present", "past"),
    [
        ("dbt_is_deleted", "False", "True"),
        ("dbt_valid_to", "9999-12-31", "2027-01-03"),
        ("_fivetran_active", "true", "false"),
        ("__END_AT", "", "2027-01-03"),
        ("__END_AT", "", "5"),
        ("_sdc_deleted_at", "", "05.01.2027 10:00"),
        ("dbt_valid_to", "12/31/9999", "1/5/2027"),
    ],
)
def test_a_line_s_past_versions_are_not_summed(tmp_path, column, present, past):
    text = f"user,item,rating,{column}\nu,a,5,{present}\n"
    assert read(write(tmp_path, "a.csv", text)) == {"u": {"a": 5}}
    with pytest.raises(BadInput, match=r"line 3: .* change feed"):
        read(write(tmp_path, "a.csv", f"{text}u,a,1,{past}\n"))


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16-le"])
def test_a_byte_order_mark_is_no_part_of_a_line(tmp_path, encoding):
    path = write(tmp_path, "a.csv", '\ufeff1,oat\n2,tea\n\ufeff"3",jam\n'.encode(encoding))
    assert read(path, encoding=encoding) == {"1": {"oat": 1}, "2": {"tea": 1}, "3": {"jam": 1}}


@pytest.mark.parametrize(("delimiter", "inner"), [",|", "\t,", ";,", ",;"])
def test_a_delimiter_inside_ids_wins_no_guess(tmp_path, delimiter, inner):
    item = inner.join(["hat", "red", "42"])
    path = write(tmp_path, "a.csv", f"u{delimiter}{item}\nv{delimiter}{item}\n")
    with pytest.raises(BadInput, match="each split it"):
        read(path, header=False)
    assert read(path, header=False, delimiter=delimiter) == {"u": {item: 1}, "v": {item: 1}}


@pytest.mark.parametrize("line", ["u1,tea,1", "bo,jam", "Bo Li\tjam\t2"])
def test_data_above_a_header_is_no_title(tmp_path, line):
    with pytest.raises(BadInput, match=r"line 1: .* may be data"):
        read(write(tmp_path, "a.csv", f"{line}\nuser,item,rating,source\nann,tea,3,app\n"))


@pytest.mark.parametrize(
    "line", ["Plays, January 5, 2027", "Exported,2027-01-05", "Shop:,North", "Made by,Ann"]
)
def test_prose_or_a_label_is(tmp_path, line):
    path = write(tmp_path, "a.csv", f"{line}\nuser,item,rating,source\nann,tea,3,app\n")
    assert read(path) == {"ann": {"tea": 3}}


@pytest.mark.parametrize("text", ["1:20 0:1 3:2\n0:10 2:4\n", "0:20 qid:1 3:2\n"])
def test_a_label_s_weight_is_no_entry(tmp_path, text):
    with pytest.raises(BadInput, match=r"line 1: .* its weight"):
        read(write(tmp_path, "a.svm", text), index_base=0)


def test_a_name_does_not_outrank_an_id_beside_it():
    lines = {"customer_name": ["Jo", "Jo"], "sku": ["a", "a"], "qty": [1, 2]}
    with pytest.raises(BadInput, match=r"could each be the user; .* --user-column"):
        read(pa.table({"cust_id": [1, 2], **lines}))
    assert read(pa.table({"order_id": [1, 2], **lines})) == {"Jo": {"a": 3}}


def test_all_files_take_a_role_from_one_column(tmp_path):
    part(tmp_path / "0.parquet", user=["u"], asin=["a"], qty=[1])
    part(tmp_path / "1.parquet", userId=["v"], asin=["a"], qty=[2], item_id=[1])
    with pytest.raises(BadInput, match=r"'asin' in .* but 'item_id' in"):
        read(tmp_path)
    assert read(tmp_path, item_column="asin") == {"u": {"a": 1}, "v": {"a": 2}}


@pytest.mark.parametrize(
    "content",
    [
        {"user_id": [1]},
        {"reason": ["x"], "user_id": [1], "ticket": [None]},
        "user_id\n1\n",
        "1\n",
        "requested_at,user_id\n2027-01-05,1\n",
    ],
)
def test_an_erasure_needs_only_users(site, tmp_path, content):
    site.declare()
    site.load([("1", "a", 1), ("2", "b", 2)])
    is_text = isinstance(content, str)
    path = write(tmp_path, "a.csv", content) if is_text else part(tmp_path / "a.pq", **content)
    ingest(site.connection, "d", path, op="erase")
    site.check([("2", "b", 2)])


@pytest.mark.parametrize(
    ("text", "options", "fix"),
    [
        ("request_id,cust_id\n1,71\n", {}, "--user-column"),
        ("person_id,account_id\n73,3\n", {}, "--user-column"),
        ("admin\nu1\nu2\n", {"user_column": "1"}, "--no-header"),
        ("1,1001\n3,1002\n", {}, "--user-column"),
        ("ticket,person,amount\n1,71,5\n", {}, "--user-column"),
        ("id,product\n1,71\n", {}, "--user-column"),
        ("1,1001\n1,1002\n2,1003\n", {}, "--user-column"),
        ("REQ-1,ann\n", {"header": False}, "--user-column"),
        ("case,product\n1,71\n", {}, "--user-column"),
        ("id,account_id,email\n71,1,a@b.org\n", {}, "--user-column"),
        ("id,account_id,score\n71,1,5\n", {}, "--user-column"),
        ("nr,product\n1,71\n", {}, "--user-column"),
        ("u1,u2\n", {}, "--user-column"),
        ("1001\n1002,mail\n1003,web\n", {"user_column": "1", "header": False}, "line 1: .* data"),
        ("ann\nuser,note\nbo,web\n", {"user_column": "1", "header": True}, "line 1: .* data"),
        ("auth0|17\nauth0|18\n", {}, "--delimiter"),
    ],
)
def test_an_erasure_guesses_nothing(tmp_path, text, options, fix):
    with pytest.raises(BadInput, match=fix):
        open_sources(write(tmp_path, "a.csv", text), ReadOptions(**options), users_only=True)


@pytest.mark.parametrize(
    ("options", "user"), [({"item_column": "account"}, "ann"), ({"user_column": "who"}, "bo")]
)
def test_an_erasure_finds_the_users_that_a_load_finds(tmp_path, options, user):
    is_folder = user == "bo"
    columns = {"item": ["a"]} if is_folder else {"follower": ["ann"], "account": [3]}
    path = part(tmp_path / ("who=bo" * is_folder) / "a.pq", **columns)
    (source,) = open_sources(path, ReadOptions(**options), users_only=True)
    assert next(source.read()).keys.to_pylist() == list(read(path, **options)) == [user]


def test_notes_are_no_list_of_files_and_padding_is_no_cut_line(tmp_path):
    for name, text in ("a.csv", "user,item\nu,a\n\x1a"), ("_metadata", "{}"), ("_SUCCESS", ""):
        write(tmp_path, name, text)
    assert read(tmp_path) == {"u": {"a": 1}}
