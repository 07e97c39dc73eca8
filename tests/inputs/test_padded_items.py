"""A CHAR(n) column is trimmed in CSV but not in typed tables, so one item has two spellings."""

import pyarrow as pa
import pytest

from farspan.client.history import ingest_history
from farspan.client.loading import ingest
from farspan.errors import BadInput
from farspan.inputs.columns import Columns
from farspan.inputs.options import ReadOptions
from farspan.inputs.sources import open_sources
from tests.inputs.site import TODAY, table, write_csv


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


@pytest.mark.parametrize("item", ["a ", "a|b"])
def test_a_history_takes_verbatim_ids(site, item):
    site.declare(TODAY)
    data = table(lines := [("ann", "a", 1), ("bo", item, 2)]).append_column("at", [[TODAY] * 2])
    options = {"day_column": "at", "unknown_items": "add"}
    with pytest.raises(BadInput, match="pass --verbatim-ids"):
        ingest_history(site.connection, "d", data, **options)
    ingest_history(site.connection, "d", data, options=ReadOptions(verbatim_ids=True), **options)
    site.check(lines)


def test_trimming_only_some_files_of_a_load_makes_no_second_item(site, tmp_path):
    site.declare()
    padded = [("bo", "new  ", 4)]
    parts = [write_csv(tmp_path / "a.csv", [("ann", "new  ", 3)]), table(padded)]
    for data in parts, parts[::-1]:
        with pytest.raises(BadInput, match="only in the spaces"):
            ingest(site.connection, "d", data, unknown_items="add")
    assert site.client.catalogue("d") == ["a", "b", "c"]
    verbatim = ReadOptions(verbatim_ids=True)
    ingest(site.connection, "d", parts, unknown_items="add", options=verbatim)
    site.check([("ann", "new", 3), *padded])


def test_two_spellings_in_typed_tables_and_padding_without_a_twin_still_load(site, tmp_path):
    site.declare()
    site.load(lines := [("ann", "new", 3), ("bo", "new ", 4)], unknown_items="add")
    more = [("cy", "pop", 1), ("di", "pop", 1), ("di", "folk ", 1), ("di", "new ", 1)]
    parts = [write_csv(tmp_path / "a.csv", more[:1]), table(more[1:])]
    ingest(site.connection, "d", parts, unknown_items="add")
    site.check(lines + more)
