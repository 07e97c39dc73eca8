"""Where two readings fit a load, it is refused with the option that settles it."""

import pandas as pd
import pytest

from farspan.errors import BadInput
from farspan.inputs.agreement import stage_sites
from farspan.inputs.columns import Columns
from farspan.inputs.options import ReadOptions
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
