"""Where two readings fit a load, it is refused with the option that settles it."""

import gzip
from datetime import date

import numpy as np
import pandas as pd
import pytest

from farspan.errors import BadInput
from farspan.inputs import sources
from farspan.inputs.agreement import stage_sites
from farspan.inputs.columns import Columns
from farspan.inputs.options import ReadOptions
from farspan.inputs.partitions import check_day
from farspan.inputs.sources import open_sources
from farspan.inputs.staging import Staged
from tests.inputs.support import read, write

BOTH = {"u1": {"7": 2}, "u2": {"8": 3}}


def positions(*places):
    return dict(zip(["user_column", "item_column", "value_column"], map(str, places), strict=True))


@pytest.mark.parametrize(
    ("first", "second", "places"),
    [
        ("item,user,rating\n7,u1,2\n", "8,u2,3\n", (2, 1, 3)),
        ("user,rating,item\nu1,2,7\n", "u2,3,8\n", (1, 3, 2)),
    ],
)
def test_a_part_without_a_header_is_not_read_in_another_order(tmp_path, first, second, places):
    files = [write(tmp_path, "0.csv", first), write(tmp_path, "1.csv", second)]
    with pytest.raises(BadInput, match=r"1\.csv has no header.*--user-column"):
        read(tmp_path)
    with pytest.raises(BadInput, match="has no header"):
        stage_sites([open_sources(file, ReadOptions()) for file in files], None, None)
    assert read(tmp_path, **positions(*places)) == BOTH


def test_parts_in_the_usual_order_need_no_option(tmp_path):
    write(tmp_path, "0.csv", "user,item,rating\nu1,7,2\n")
    write(tmp_path, "1.csv", "u2,8,3\n")
    assert read(tmp_path) == BOTH


def test_a_part_s_first_line_is_not_dropped_as_a_header(tmp_path):
    write(tmp_path, "0.csv", "what,who,total\n7,u1,2\n")
    write(tmp_path, "1.csv", "8,u2,3\n")
    with pytest.raises(BadInput, match="may be a header or data"):
        read(tmp_path, header=True, **positions(2, 1, 3))


@pytest.mark.parametrize("unknown_items", ["add", "skip"])
def test_users_are_not_taken_for_new_items(tmp_path, unknown_items):
    def stage(**options):
        columns = Columns(2, ["jazz", "folk"], unknown_items=unknown_items)
        Staged(open_sources(path, ReadOptions(**options)), columns)
        return columns.new.texts.to_pylist()

    path = write(tmp_path, "a.csv", "jazz,u1,1\nfolk,u2,1\njazz,u3,1\n")
    with pytest.raises(BadInput, match="line 1: the user 'jazz' is an item"):
        stage()
    assert stage(**positions(2, 1, 3)) == []
    assert len(stage(**positions(1, 2, 3))) == 3


@pytest.mark.parametrize("saved", ["frame", "csv"])
def test_a_number_that_is_a_name_and_a_position_is_refused(tmp_path, saved):
    data, options = pd.DataFrame([("u1", 7, 2, 881), ("u2", 8, 3, 882)]), {}
    if saved == "csv":
        data, options = write(tmp_path, "a.csv", data.to_csv(index=False)), {"header": True}
        with pytest.raises(BadInput, match="a header"):
            read(data, **positions(1, 2, 3))
    with pytest.raises(BadInput, match="name:1 or position:1"):
        read(data, **options, **positions(1, 2, 3))
    for spelt in (
        (0, 1, 2),
        ("name:0", "name:1", "position:3"),
        ("position:1", "position:2", "name:2"),
    ):
        assert read(data, **options, **positions(*spelt)) == BOTH


@pytest.mark.parametrize(
    ("text", "fix", "options"),
    [
        ("user_id,song_id,track,plays\nu1,7,1,2\nu2,8,1,3\n", "--item-col", {"item_column": "2"}),
        ("user,asin,product_name,rating\nu1,7,x,2\nu2,8,x,3\n", "--item-col", {"item_column": "2"}),
        ("reviewer_id,user_name,item,n\nu1,x,7,2\nu2,x,8,3\n", "--user-col", {"user_column": "1"}),
        ("user,item,views,rating\nu1,7,2,1\nu2,8,3,1\n", "--value-col", {"value_column": "3"}),
    ],
)
def test_a_usual_name_does_not_outrank_a_rarer_one(tmp_path, text, fix, options):
    with pytest.raises(BadInput, match=f"could each be .*{fix}"):
        read(path := write(tmp_path, "a.csv", text))
    assert read(path, **options) == BOTH


@pytest.mark.parametrize("odd", ["978300760", "978300760000", "0"])
def test_one_odd_time_does_not_make_times_values(tmp_path, odd):
    with pytest.raises(BadInput, match="may be times"):
        read(write(tmp_path, "a.csv", f"u1,7,{odd}\nu2,7,1700000000\nu3,7,1700000001\n"))


def test_a_line_that_equals_a_header_of_numbers_is_not_dropped(tmp_path):
    path = write(tmp_path, "a.csv", "0,1,2\n0,0,3\n0,1,2\n")
    with pytest.raises(BadInput, match=r"line 3: this line equals the header.*--skip-lines 1"):
        read(path, header=True, **positions(0, 1, 2))
    assert read(path, header=False, skip_lines=1) == {"0": {"0": 3, "1": 2}}


@pytest.mark.parametrize(
    "text",
    [
        "user,item\nann,jazz\nitem_id,user_id\njazz,bo\n",
        "user,item\nann,jazz\nSong ID,Listener\njazz,bo\n",
        "user,item,date\nann,jazz,x\ndate,user,item\nx,bo,jazz\n",
    ],
)
def test_another_header_is_not_loaded_as_a_line(tmp_path, text):
    with pytest.raises(BadInput, match="line 3: the header changes here"):
        read(path := write(tmp_path, "a.csv", text))
    assert len(read(path, verbatim_ids=True)) == 3


@pytest.mark.parametrize(
    "text",
    [
        'user,item,n\nu1,"Heroes,1\nu2,Low,1\nu3,vinyl 12",1\n',
        'user,item,n,note\nu1,a,1,"\nu2,b,1,x\nu3,b,1,"\n',
        'user,item\nann,"Heroes\nbo,Low\ncy,vinyl 12"\n',
        'user,item,n\nu1,"Heroes,1\n' + "u2,Low,1\n" * 20_000 + 'u3,vinyl 12",1\n',
    ],
    ids=["item", "note", "pairs", "far"],
)
def test_a_stray_quote_does_not_merge_lines(tmp_path, text):
    with pytest.raises(BadInput, match=r"line 2: .*quote"):
        read(path := write(tmp_path, "a.csv", text))
    assert len(read(path, quoting="none")) == 3
    assert len(text) > 100 or len(read(path, quoting="double")) == 1


@pytest.mark.parametrize("ids", [["7.0", "8.0"], ["ann", "NULL"], ["7", "nan"]])
@pytest.mark.parametrize("role", ["user", "item"])
def test_damaged_ids_are_refused_in_typed_tables_too(tmp_path, role, ids):
    frame = pd.DataFrame({"user": ["u", "v"], "item": ["a", "b"], role: ids})
    frame.to_parquet(tmp_path / "a.parquet")
    for data in frame, tmp_path / "a.parquet":
        with pytest.raises(BadInput, match=rf"row \d: the {role} .*--verbatim-ids"):
            read(data)
        assert len(read(data, verbatim_ids=True)) == 2


def test_a_compressed_copy_is_not_loaded_beside_its_file(tmp_path):
    write(tmp_path, "a.csv.gz", gzip.compress(write(tmp_path, "a.csv", "u1,7,2\n").read_bytes()))
    with pytest.raises(BadInput, match="compressed copy"):
        read(tmp_path)


@pytest.mark.parametrize("tags", [["", "", ""], ["-9f3a", "-c07e", "-55b1"]])
def test_numbered_rows_need_parts_in_order_of_number(tmp_path, tags):
    in_order = [tmp_path / f"part-{n}{tag}.npy" for n, tag in zip((1, 2, 10), tags, strict=True)]
    for path in in_order:
        np.save(path, np.eye(1))
    for data in tmp_path, sorted(tmp_path.iterdir()):
        with pytest.raises(BadInput, match=r"part-10.* comes before .*part-2"):
            sources.check_row_order(open_sources(data, ReadOptions()))
    sources.check_row_order(open_sources(in_order, ReadOptions()))


@pytest.mark.parametrize(
    "folder", ["2027-01-05", "20270105", "2027/01/05", "2027/1/5", "2027_01_05"]
)
@pytest.mark.parametrize("named", ["", "{}", "{}/03/a.csv"])
def test_a_dated_folder_must_be_of_the_day_however_it_is_named(tmp_path, folder, named):
    def check(day):
        for source in open_sources(tmp_path / named.format(folder), ReadOptions()):
            for values in source.partitions:
                check_day(source.name, values, date(2027, 1, day))

    (tmp_path / folder / "03").mkdir(parents=True)
    write(tmp_path / folder, "03/a.csv", "u1,7,2\n")
    check(5)
    with pytest.raises(BadInput, match="--any-day"):
        check(6)


def test_a_partition_s_day_outranks_the_date_of_its_export(tmp_path):
    (folder := tmp_path / "2027-01-06/day=2027-01-05").mkdir(parents=True)
    write(folder, "a.csv", "u1,7,2\n")
    assert open_sources(folder, ReadOptions())[0].partitions == [{"day": "2027-01-05"}]


@pytest.mark.parametrize("parts", [["1.500\nu2\t8\t12"], ["2,5", "1.500"], ["1.500", "2,5"]])
def test_a_point_that_may_group_thousands_is_not_guessed(tmp_path, parts):
    for number, part in enumerate(parts):
        write(tmp_path, f"{number}.tsv", f"u{part[0]}\t7\t{part}\n")
    with pytest.raises(BadInput, match="may be a fraction or thousands"):
        read(tmp_path)
    assert read(tmp_path, decimal=",")["u1"] == {"7": 1500}


def test_a_fixed_format_needs_no_option(tmp_path):
    assert read(write(tmp_path, "a.tsv", "u1\t7\t2.000\nu2\t8\t3.000\n")) == BOTH


def test_a_first_line_of_data_is_not_dropped_as_a_comment(tmp_path):
    with pytest.raises(BadInput, match=r"line 1: .* may be data.*quote its first field"):
        read(write(tmp_path, "a.csv", "# 1 fan,7,2\nu2,8,3\n"))
    assert len(read(write(tmp_path, "a.csv", '"# 1 fan",7,2\nu2,8,3\n'))) == 2
    assert read(write(tmp_path, "a.tsv", "# FromNodeId\tToNodeId\n5\t7\n")) == {"5": {"7": 1}}


def test_verbatim_ids_are_not_joined_by_trimming(tmp_path):
    with pytest.raises(BadInput, match="would be one"):
        read(write(tmp_path, "a.csv", 'user,item\n"ann",a\n"ann ",a\n'), verbatim_ids=True)


@pytest.mark.parametrize(
    "header",
    [
        "isbn10,user_id",
        "isbn10,email",
        "B10,user_id",
        "2024,user_id",
        "email_sha256,sku",
        "id,ga360",
    ],
)
def test_a_header_with_digits_is_not_taken_for_data(tmp_path, header):
    path = write(tmp_path, "a.csv", f"{header}\nB1234,ann@example.com\n030640615X,bo@example.com\n")
    with pytest.raises(BadInput, match="--header or --no-header"):
        read(path)


def test_long_numbers_that_are_items_show_swapped_columns(tmp_path):
    books = [f"97803064061{n:02}" for n in range(9)]
    path = write(tmp_path, "a.csv", "".join(f"{book},u{book[-1]}\n" for book in books))
    with pytest.raises(BadInput, match="--user-column and --item-column"):
        Staged(open_sources(path, ReadOptions()), Columns(len(books), books, None, "add"))


def test_a_matrix_s_parts_are_not_numbered_in_a_locale_s_order(tmp_path):
    for number in 1, 2, 10:
        np.save(tmp_path / f"part-{number}.npy", np.eye(1))

    def check(*numbers):
        paths = [tmp_path / f"part-{number}.npy" for number in numbers]
        sources.check_row_order(open_sources(paths, ReadOptions()))

    with pytest.raises(BadInput, match="after it by number"):
        check(10, 1, 2)
    check(1, 2, 10), check(2, 1)
