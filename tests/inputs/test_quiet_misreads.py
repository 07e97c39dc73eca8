"""Input that would load as other rows than were meant is refused."""

import os
from datetime import date

import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake

from farspan.client.loading import ingest
from farspan.errors import BadInput
from farspan.inputs.options import ReadOptions
from farspan.inputs.partitions import check_day
from farspan.inputs.sources import open_sources
from tests.inputs.site import table, write_csv
from tests.inputs.support import read, write

NEW = [(f"u{n}", 3, 1) for n in range(20)]


def commits(folder):
    for user in "uvw":
        write_deltalake(folder, pa.table({"user": [user], "item": ["a"]}), mode="append")
    return sorted((folder / "_delta_log").glob("*.json"))


@pytest.mark.parametrize("checkpoint", [False, True])
def test_a_delta_table_s_empty_commit_matters_after_its_checkpoint(tmp_path, checkpoint):
    middle = commits(tmp_path)[1]
    if checkpoint:
        DeltaTable(tmp_path).create_checkpoint()
    os.truncate(middle, 0)
    if checkpoint:
        assert len(read(tmp_path)) == 3
    else:
        with pytest.raises(BadInput, match=r"1\.json is empty"):
            read(tmp_path)


def test_a_commit_that_is_being_copied_is_not_one_that_its_writer_gave_up(tmp_path):
    last = commits(tmp_path)[2]
    copy = last.rename(last.with_name(f".{last.name}.Xk3PqA"))
    with pytest.raises(BadInput, match="is unfinished"):
        read(tmp_path)
    copy.rename(last.with_name(f".{last.name}.0b5f3c1e-52aa-4a4e-9f0c-7d1c2f6e8a90.tmp"))
    assert len(read(tmp_path)) == 2


@pytest.mark.parametrize("first", [202701051200, 20270105120000, 20270105120000123, 1799150400])
@pytest.mark.parametrize("line", ["u,17,{}", "{},u,17", "u,{},17"])
def test_times_get_no_role_by_their_position(tmp_path, first, line):
    path = write(tmp_path, "a.csv", "".join(f"{line.format(first + n)}\n" for n in range(9)))
    with pytest.raises(BadInput, match="may be times"):
        read(path)


def test_ids_of_ten_digits_are_no_times(tmp_path):
    text = "".join(f"{1_300_000_000 + n * 50_000_000},a,1\n" for n in range(9))
    assert len(read(write(tmp_path, "a.csv", text))) == 9


@pytest.mark.parametrize("name", ["email", "E-Mail", "email_address", "phone"])
def test_people_s_addresses_do_not_become_items_by_order(tmp_path, name):
    with pytest.raises(BadInput, match="does not look like the item"):
        read(write(tmp_path, "a.csv", f"title,{name},rating\nDune,ann@example.com,5\n"))
    path = write(tmp_path, "b.csv", f"{name},title,rating\nann@example.com,Dune,5\n")
    assert read(path) == {"ann@example.com": {"Dune": 5}}


def test_a_footer_is_no_row(tmp_path):
    text = 'user,item\nu,a\n"# 1 fan",a\n#tag,a\n'
    assert len(read(write(tmp_path, "a.csv", text))) == 3
    with pytest.raises(BadInput, match=r"line 5: .* may be a comment"):
        read(write(tmp_path, "a.csv", text + "# exported today, 3 rows\n"))


def test_neither_an_empty_list_nor_a_spent_stream_takes_a_load_back(site):
    site.client.create_dataset("d", 4)
    stream, night = table(NEW).to_reader(), {"load_id": "night", "correct": True}
    ingest(site.connection, "d", stream, **night)
    for data in stream, []:
        with pytest.raises(BadInput, match="pass an empty table"):
            ingest(site.connection, "d", data, **night)
        assert not ingest(site.connection, "d", data).rows
    site.check(NEW)
    ingest(site.connection, "d", table(NEW)[:0], **night)
    site.check([])


@pytest.mark.parametrize("folder", ["2027-01-04", "day=2027-01-04", "year=2027/month=1/day=4"])
def test_a_link_has_the_day_of_its_folder(tmp_path, folder):
    (tmp_path / folder).mkdir(parents=True)
    write_csv(tmp_path / folder / "a.csv", NEW)
    (tmp_path / "latest").symlink_to(folder)
    (source,) = open_sources(tmp_path / "latest", ReadOptions())
    check_day(source.name, source.partitions[0], date(2027, 1, 4))
    with pytest.raises(BadInput, match="--any-day"):
        check_day(source.name, source.partitions[0], date(2027, 1, 5))


@pytest.mark.parametrize(
    "lines",
    [
        [f"{2_000_000_001 + n},a,3" for n in range(9)],
        [f"u{n},{1876543210987654321 + n * 10**14},1" for n in range(9)],
        ["user_id,email_campaign,clicks", *(f"u{n},a,3" for n in range(9))],
        ["# user,item", "v,a", "# user,item", *(f"u{n},a" for n in range(8))],
    ],
)
def test_sound_files_that_are_a_little_like_those_load(tmp_path, lines):
    assert len(read(write(tmp_path, "a.csv", "\n".join(lines)))) == 9


@pytest.mark.parametrize(
    "lines",
    [
        [f"u,a,{20270105120000 + n if n else 0}" for n in range(20)],
        [f"{1_750_000_000 + n * 3_000_000},u,17" for n in range(20)],
        ["user,item,view_time", "u,a,20270105120000"],
    ],
    ids=["with a gap", "over years", "named"],
)
def test_nor_do_other_times_load(tmp_path, lines):
    with pytest.raises(BadInput, match="may be times"):
        read(write(tmp_path, "a.csv", "\n".join(lines)))
