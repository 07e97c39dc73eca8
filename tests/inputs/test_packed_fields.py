"""One field may hold several things: a label and its weight, or a list of items."""

import pyarrow as pa
import pytest

from farspan.errors import BadInput
from tests.inputs.support import read, write


def table(items):
    return pa.table({"user": [f"u{n}" for n in range(len(items))], "item": items})


@pytest.mark.parametrize("second", ["0:2", "0", "2:0.5"])
def test_a_weight_is_no_entry_though_the_indices_ascend(tmp_path, second):
    path = write(tmp_path, "a.svm", f"1:0.5 3:1\n{second} 4:7\n")
    with pytest.raises(BadInput, match=r"line 1: .* --labels"):
        read(path, index_base=0)
    assert read(path, index_base=0, labels=True) == {"0": {3: 1}, "1": {4: 7}}
    assert read(path, index_base=0, labels=False)["0"] == {1: 0.5, 3: 1}


@pytest.mark.parametrize("text", ["1:2 3:1\n4:7\n", " 1:2 3:1\n0 4:7\n", "1:2 3:1\n0,1 4:7\n"])
def test_pairs_that_cannot_be_labels_need_no_option(tmp_path, text):
    assert read(write(tmp_path, "a.svm", text), index_base=0) == {"0": {1: 2, 3: 1}, "1": {4: 7}}


@pytest.mark.parametrize("items", ["[jazz, soul]", "jazz|soul", "{jazz,soul}", "soul;new;jazz"])
def test_a_list_of_bare_words_does_not_become_an_item(site, items):
    site.client.create_dataset("d", items=["jazz", "soul"])
    for unknown_items in "add", "refuse":
        with pytest.raises(BadInput, match="is a list of items"):
            site.load([("ann", items, 1)], unknown_items=unknown_items)
    assert site.load([("ann", items, 1)], unknown_items="skip").left_out == {items: 1}
    assert list(site.client.catalogue("d")) == ["jazz", "soul"]


@pytest.mark.parametrize(
    "items", [["jazz", "soul", "jazz|soul"], ["jazz|soul", "soul|folk", "folk|soul|jazz"]]
)
def test_a_list_shows_without_a_catalogue(items):
    with pytest.raises(BadInput, match=r"'jazz\|soul' is a list"):
        read(table(items))
    assert len(read(table(items), verbatim_ids=True)) == 3


@pytest.mark.parametrize(
    "items",
    [
        ["shoe|red", "shoe|blue", "hat|red", "hat", "shoe"],
        ["Paris", "Texas", "Paris, Texas"],
        ["LHR|JFK", "JFK|LHR"],
        ["1|2", "2|1", "2|3", "3|1"],
        ["Music", "Music|Jazz", "Music|Jazz|Bebop"],
        ["Hello", "Goodbye", "Hello, Goodbye", "Come On, Eileen"],
    ],
)
def test_titles_paths_and_composite_ids_are_no_lists(items):
    assert [item for row in read(table(items)).values() for item in row].count(items[-1]) == 1


@pytest.mark.parametrize("items", ["jazz|soul", "12|34|56", '"jazz,soul"', "jazz;soul\nbo,folk"])
def test_a_list_shows_in_a_file_with_one_line_for_each_user(tmp_path, items):
    with pytest.raises(BadInput, match=r"line 2: .* is a list of items"):
        read(write(tmp_path, "plays.csv", f"user,item\nann,{items}\n"))


@pytest.mark.parametrize(
    "text",
    [
        "user,item\nann,shoe|red\nann,hat|blue\n",
        pytest.param(
            "user,item\n" + "".join(f"u{n},hat\n" for n in range(2500)) + "u1,a|b\nann,hat\n",
            id="by item",
        ),
        "user,item,plays\nann,shoe|red,2\n",
        'user,item\nann,"10,000 Maniacs"\nbo,"Earth, Wind & Fire"\n',
    ],
)
def test_a_file_of_entries_may_have_such_names(tmp_path, text):
    assert "ann" in read(write(tmp_path, "plays.csv", text))
