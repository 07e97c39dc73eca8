"""Files as spreadsheets, browsers and desktops in any language leave them."""

import gzip

import pandas as pd
import pytest

from farspan.cli.erasures import _keys
from farspan.cli.rows import _items
from farspan.errors import BadInput
from farspan.inputs.options import ReadOptions
from farspan.inputs.sources import open_sources
from tests.inputs.support import read, write

TEXT = "user,item,plays\nzoë,a,3\n"


def with_users(folder, users):
    return write(folder, "a.csv", "user;item\n" + "".join(f"{user};a\n" for user in users))


@pytest.mark.parametrize(
    "user", ["12.345.678", "1.001", "1.234.567.890", "1,23,45,678", "1\u2019001", "\uff11\uff12"]
)
def test_a_user_s_number_in_a_local_form_is_refused(tmp_path, user):
    with pytest.raises(BadInput, match=r"line 3: .* --verbatim-ids"):
        read(with_users(tmp_path, ["999", user]))


@pytest.mark.parametrize("users", [["192.168.100.200", "10.0.0.1"], ["12.345", "12.7"]])
def test_points_may_belong_to_an_id(tmp_path, users):
    assert set(read(with_users(tmp_path, users))) == set(users)


@pytest.mark.parametrize(("name", "pack"), [("a.csv", bytes), ("a.csv.gz", gzip.compress)])
def test_a_code_page_does_not_overrule_a_byte_order_mark(tmp_path, name, pack):
    assert "zoë" in read(write(tmp_path, name, pack(TEXT.encode("cp1252"))), encoding="cp1252")
    with pytest.raises(BadInput, match="marked as utf-8"):
        read(write(tmp_path, name, pack(TEXT.encode("utf-8-sig"))), encoding="cp1252")


def test_a_hole_in_an_ignored_column_hides_no_lines(tmp_path):
    text = "user,item,plays,note\nu,a,1,be" + "\0" * 4096 + "nd\nv,a,1,x\n"
    with pytest.raises(BadInput, match="line 2: here it has only zero bytes"):
        read(write(tmp_path, "a.csv", text))


@pytest.mark.parametrize(
    "copy",
    [
        "eu/plays(1).csv",
        "eu/plays - Kopie.csv",
        "eu/Copy of plays.csv",
        "eu copy/plays.csv",
        "eu/plays - 2027-01-05T101500.123.csv",
    ],
)
def test_a_copy_does_not_count_twice_whatever_it_is_called(tmp_path, copy):
    for name in "eu/plays.csv", copy:
        (tmp_path / name).parent.mkdir(exist_ok=True)
        write(tmp_path, name, TEXT)
    with pytest.raises(BadInput, match="one file and its copy"):
        read(tmp_path)
    write(tmp_path, copy, TEXT.replace("3", "4"))
    assert read(tmp_path) == {"zoë": {"a": 7}}


@pytest.mark.parametrize("text", ["ann,2027-01-05\nbo,web\n", "ann\t1\nbo\t2\n", '"ann"\n"bo"\n'])
@pytest.mark.parametrize("names", [_items, lambda path: _keys([], path)], ids=["items", "keys"])
def test_a_table_is_no_list_of_names(tmp_path, text, names):
    with pytest.raises(BadInput, match=r"\.json list"):
        names(write(tmp_path, "a.csv", text))
    assert names(write(tmp_path, "a.txt", "ann\r\n  \r\n\ufeffbo\x1a")) == ["ann", "bo"]


def test_a_header_does_not_become_the_first_item(tmp_path):
    with pytest.raises(BadInput, match="looks like a header"):
        _items(write(tmp_path, "a.csv", "item_id\njazz\n"))
    assert _items(write(tmp_path, "a.txt", "book\nParis, Texas\n")) == ["book", "Paris, Texas"]


def test_a_list_to_erase_may_have_a_header_of_two_words(tmp_path):
    path = write(tmp_path, "a.csv", "User ID\nann \n  \nbo\n")
    (source,) = open_sources(path, ReadOptions(), users_only=True)
    assert next(source.read()).keys.to_pylist() == ["ann", "bo"]


@pytest.mark.parametrize("key", ["cy,by mail", "cy; web", "cy\t1", "'cy'"])
def test_even_one_key_with_a_note_or_quotes_stops_an_erasure(tmp_path, key):
    with pytest.raises(BadInput, match=r"\.json list"):
        _keys([], write(tmp_path, "a.txt", f"ann\nbo\n{key}\n"))


def test_a_user_in_single_quotes_is_refused(tmp_path):
    with pytest.raises(BadInput, match="is wrapped"):
        read(with_users(tmp_path, ["'ann'"]))


def test_a_flag_is_no_rival_of_a_name(tmp_path):
    path = write(tmp_path, "a.csv", "username,item,plays,is_android\nann,a,3,1\n")
    assert read(path) == {"ann": {"a": 3}}


def test_a_position_that_is_no_text_is_named():
    with pytest.raises(BadInput, match="user_column is 1"):
        ReadOptions(user_column=1)


@pytest.mark.parametrize(
    ("files", "cause"),
    [
        ({"a.tsv": 'user\titem\n9f3ab1\t"Heroes\n77c0ee\tvinyl 12"\n'}, "a quote here"),
        ({"a.tsv": 'user\titem\nC1\t"Heroes\nC10001\tvinyl 12"\n'}, "a quote here"),
        ({"a.csv": "user,item,data\nu,a,20270105\n"}, "may be times"),
        ({"a.csv": TEXT, "a (Bo's conflicted copy 2027-01-05).csv": TEXT + "v,a,1\n"}, "its copy"),
    ],
)
def test_another_reading_that_fits_stops_the_load(tmp_path, files, cause):
    with pytest.raises(BadInput, match=cause):
        read([write(tmp_path, *each) for each in files.items()])


def test_a_slash_does_not_cut_a_partition_s_item_short(tmp_path):
    (folder := tmp_path / "item=AC/DC").mkdir(parents=True)
    pd.DataFrame({"user": ["u"], "plays": [1]}).to_parquet(folder / "part.0.parquet")
    with pytest.raises(BadInput, match="only the start of the item"):
        read(tmp_path)


@pytest.mark.parametrize(
    "lines",
    ["u\uff17,a", "\uff35\uff17,a", "\u0661\u0662,a", "\uff17,a\n1.2.3.4,a", "u,\uff17\nv,8"],
)
def test_an_id_with_wide_or_other_digits_is_refused(tmp_path, lines):
    path = write(tmp_path, "a.csv", f"user,item\n{lines}\n")
    with pytest.raises(BadInput, match=r"line 2: .* digits other than 0 to 9"):
        read(path)
    assert read(path, verbatim_ids=True)


def test_names_and_titles_may_have_them(tmp_path):
    assert read(write(tmp_path, "a.csv", "user,item\n\u592a\u90ce\uff12,AKB\uff14\uff18\n"))


@pytest.mark.parametrize("user", ["ann   ", "zoë  ", "    17"])
def test_users_that_a_database_has_padded_are_refused(user):
    frame = pd.DataFrame({"user": ["carmen", user, "guest"], "item": "a"})
    with pytest.raises(BadInput, match=r"row 2: .* padded"):
        read(frame)
    assert user in read(frame, verbatim_ids=True)


def test_a_partition_with_a_longer_value_is_no_copy(tmp_path):
    for name in "event=play", "event=replay":
        (tmp_path / name).mkdir()
        write(tmp_path, f"{name}/a.csv", TEXT)
    assert read(tmp_path) == {"zoë": {"a": 6}}
    (tmp_path / "event=replay").rename(tmp_path / "event=play_bak")
    with pytest.raises(BadInput, match="one file and its copy"):
        read(tmp_path)
