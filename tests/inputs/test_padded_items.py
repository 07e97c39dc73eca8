"""A CHAR(n) column is trimmed in CSV but not in typed tables, so one item has two spellings."""

import pyarrow as pa
import pytest

from farspan.errors import BadInput
from farspan.inputs.columns import Columns
from farspan.inputs.options import ReadOptions
from farspan.inputs.sources import open_sources


def columns_of(items, catalogue, **options):
    table = pa.table({"user": ["ann"] * len(items), "item": items})
    (source,) = open_sources(table, ReadOptions(**options))
    columns = Columns(len(catalogue), catalogue, unknown_items="add")
    return columns.of(source, next(source.read()))[0].tolist()


@pytest.mark.parametrize(("known", "new"), [("jazz", "jazz  "), ("jazz  ", "jazz"), ("17", "  17")])
def test_a_new_item_that_differs_from_a_known_one_only_by_spaces_is_refused(known, new):
    with pytest.raises(BadInput, match=r"row 2: .* only in the spaces"):
        columns_of(["soul", new], ["soul", known])
    assert columns_of(["soul", new], ["soul", known], verbatim_ids=True) == [0, 2]


@pytest.mark.parametrize("catalogue", [[], ["jazz  "], ["jazz  ", "folk  ", "jazz"]])
def test_items_that_are_always_padded_or_already_known_still_load(catalogue):
    assert columns_of(["jazz  ", "folk  ", "pop   "], catalogue)[:2] == [0, 1]
