"""What pipelines and warehouses leave in a folder is read as the table's rows, or refused."""

import bz2
import gzip
import io
import json
import lzma
import zipfile

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from farspan.errors import BadInput
from tests.inputs.support import read, write

TEXT, ROWS = "user,item\nu,a\n", {"u": {"a": 1}}


@pytest.mark.parametrize("name", ["beam-temp-plays-3f9a3f9a", ".temp-beam-0b1c2d3e-1111"])
def test_a_failed_beam_job_is_refused_however_its_files_are_named(tmp_path, name):
    shard = write(tmp_path, "plays-00000-of-00001.csv", TEXT)
    (tmp_path / name).mkdir()
    write(tmp_path / name, "0b1c.plays.csv", TEXT)
    for data in tmp_path, shard, tmp_path / name:
        with pytest.raises(BadInput, match="unfinished"):
            read(data)


@pytest.mark.parametrize(
    "names",
    [
        ["p-00000-of-00001.csv", "p-00000-of-00002.csv", "p-00001-of-00002.csv"],
        ["p-0-of-1.csv.gz", "p-0-of-2.csv", "p-1-of-2.csv"],
        ["p-00000-of-00001-2a1df75c.csv", "p-00000-of-00001-77c0e1b2.csv"],
        ["plays.csv", "plays (1).csv"],
        ["plays.csv", "plays - Copy.csv"],
        ["plays.csv", "plays copy 2.csv.gz"],
    ],
)
def test_two_runs_of_one_export_are_not_summed(tmp_path, names):
    packed = gzip.compress(TEXT.encode())
    files = [write(tmp_path, name, packed if name.endswith("gz") else TEXT) for name in names]
    for data in tmp_path, files:
        with pytest.raises(BadInput, match="would count twice"):
            read(data)
    assert read(files[0]) == ROWS


@pytest.mark.parametrize(
    "names",
    [
        ["eu-0-of-1.csv", "us-0-of-2.csv", "us-1-of-2.csv"],
        ["p-0-of-1-en.csv", "p-0-of-1-fr.csv", "p-0-of-1-de.csv"],
        ["p-0-of-1-20270104.csv", "p-0-of-1-20270105.csv", "p-0-of-1-20270106.csv"],
        ["eu/p-0-of-1.csv", "us/p-0-of-2.csv", "us/p-1-of-2.csv"],
        ["plays.csv", "plays (2026).csv", "plays (2027).csv"],
    ],
)
def test_different_exports_are(tmp_path, names):
    for name in names:
        (tmp_path / name).parent.mkdir(exist_ok=True)
        write(tmp_path, name, TEXT)
    assert read(tmp_path) == {"u": {"a": 3}}


@pytest.mark.parametrize("name", ["manifest", "plays_manifest"])
@pytest.mark.parametrize(("ending", "options"), [(".csv", {}), ("", {"format": "csv"})])
def test_a_manifest_says_which_files_an_export_has(tmp_path, name, ending, options):
    parts = [write(tmp_path, f"000{at}_part_00{ending}", TEXT) for at in range(2)]
    entries = [{"url": f"s3://example/plays/{part.name}"} for part in parts]
    write(tmp_path, name, json.dumps({"entries": entries}))
    assert read(tmp_path, **options) == {"u": {"a": 2}}
    stale = write(tmp_path, f"0002_part_00{ending}", TEXT)
    with pytest.raises(BadInput, match=f"{stale.name}.*earlier export"):
        read(tmp_path, **options)
    stale.unlink()
    parts[1].unlink()
    with pytest.raises(BadInput, match=f"lacks {parts[1].name}"):
        read(tmp_path, **options)


def test_another_side_file_is_named_with_advice_that_works(tmp_path):
    write(tmp_path, "plays.csv", TEXT)
    side = write(tmp_path, "README.md", "Plays, by user\n")
    with pytest.raises(BadInput, match=r"README\.md.*put _ before its name"):
        read(tmp_path)
    side.rename(tmp_path / "_README.md")
    assert read(tmp_path) == ROWS


def test_what_a_file_system_keeps_is_no_part_of_an_export(tmp_path):
    for folder in "plays", "lost+found", "$RECYCLE.BIN":
        (tmp_path / folder).mkdir()
    for name in "plays/part-0.csv", "$RECYCLE.BIN/$R1.csv", "Thumbs.db":
        write(tmp_path, name, TEXT)
    write(tmp_path, "plays/_SUCCESS", "")
    assert read(tmp_path) == ROWS


@pytest.mark.parametrize("form", ["memory", "parquet", "csv"])
@pytest.mark.parametrize(
    ("marker", "plain", "changed"),
    [
        ("_change_type", "insert", "update_preimage"),
        ("_change_type", "INSERT", "DELETE"),
        ("METADATA$ACTION", "INSERT", "DELETE"),
        ("__$operation", 2, 1),
        ("Op", "I", "U"),
        ("op", "delete", "d"),
        ("__deleted", "false", "true"),
        ("_fivetran_deleted", False, True),
        ("_ab_cdc_deleted_at", None, "2027-01-04"),
    ],
)
def test_a_change_feed_is_refused_at_its_first_change(tmp_path, form, marker, plain, changed):
    def load(kinds):
        table = pa.table({marker: kinds, "user": ["u", "v"], "item": ["a", "a"], "rating": [1, 2]})
        if form == "memory":
            return read(table)
        save = pq.write_table if form == "parquet" else pyarrow.csv.write_csv
        save(table, path := tmp_path / f"a.{form}")
        return read(path)

    assert load([plain, plain]) == {"u": {"a": 1}, "v": {"a": 2}}
    with pytest.raises(BadInput, match=r"(row 2|line 3): .* change feed"):
        load([plain, changed])


def test_so_is_one_that_is_partitioned_by_its_changes(tmp_path):
    for kind in "insert", "delete":
        (tmp_path / f"_change_type={kind}").mkdir()
        write(tmp_path, f"_change_type={kind}/0.csv", TEXT)
    with pytest.raises(BadInput, match="change feed"):
        read(tmp_path)


@pytest.mark.parametrize(
    ("written", "meant"),
    [(r"rock\|pop", "rock|pop"), (r"a\\n", r"a\n"), (r"7\"", '7"'), (r"AC\DC", r"AC\DC")],
)
def test_escapes_inside_quotes_are_read_if_they_are_declared(tmp_path, written, meant):
    path = write(tmp_path, "a.csv", f'"user"|"item"\n"u"|"{written}"\n')
    assert read(path, quoting="backslash") == {"u": {meant: 1}}


@pytest.mark.parametrize(
    ("line", "options"),
    [
        (r"u|AC\\DC|1", {}),
        (r"u|rock\|1", {}),
        (r'u|"rock\|pop"|1', {}),
        (r"u|caf\u00e9|1", {}),
        (r"u|it\'s|1", {}),
        ("u\ta\\tb\t1", {}),
        (r'u|"a\nb"|1', {"quoting": "backslash"}),
        (r"u|AC\\DC|1", {"quoting": "backslash"}),
    ],
)
def test_any_other_escape_in_an_id_is_refused(tmp_path, line, options):
    path = write(tmp_path, "a.csv", line[1].join(["user", "item", f"value\n\n{line}\n"]))
    with pytest.raises(BadInput, match=r"line 3: the item .* has an escape"):
        read(path, **options)
    assert "\\" in next(iter(read(path, verbatim_ids=True, **options)["u"]))


def test_backslashes_are_text_if_one_begins_no_escape_or_they_are_in_another_column(tmp_path):
    text = "user\titem\tvalue\tnote\nCORP\\tom\ta\t1\tx\\ny\nCORP\\ann\ta\t2\t\\\\N\n"
    assert read(write(tmp_path, "a.tsv", text)) == {"CORP\\tom": {"a": 1}, "CORP\\ann": {"a": 2}}


def test_an_escaped_null_is_missing(tmp_path):
    with pytest.raises(BadInput, match="line 2: the user is missing"):
        read(write(tmp_path, "a.csv", "101|tea|1\n\\\\N|tea|3\n"))


@pytest.mark.parametrize("rule", ["-------,-------", "---- , ---", "====,====\n"])
@pytest.mark.parametrize("top", ["", "Plays\n\n"])
def test_a_header_may_be_underlined(tmp_path, top, rule):
    path = write(tmp_path, "a.csv", f"{top}user_id,item_id\n{rule}\n1,10\n-,-\n")
    assert read(path) == {"1": {"10": 1}, "-": {"-": 1}}


@pytest.mark.parametrize("text", ["1,10\n2,10\n===,===\n", "user,item\n1,10\n----,----\n"])
def test_a_line_of_dashes_elsewhere_is_no_row(tmp_path, text):
    with pytest.raises(BadInput, match="drawn across"):
        read(write(tmp_path, "a.csv", text))


def zipped(data):
    with zipfile.ZipFile(packed := io.BytesIO(), "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr("a.csv", data)
    return packed.getvalue()


@pytest.mark.parametrize("name", ["a.csv", "a.parquet"])
@pytest.mark.parametrize(
    ("tool", "pack"),
    [("gzip", gzip.compress), ("bz2", bz2.compress), ("xz", lzma.compress), ("zip", zipped)],
)
def test_compression_that_a_name_does_not_show_is_named(tmp_path, name, tool, pack):
    with pytest.raises(BadInput, match=f"is compressed with {tool}"):
        read(write(tmp_path, name, pack(TEXT.encode())))
