"""A program's retries, late batches and odd tables lose no rows."""

import pandas as pd
import pyarrow as pa
import pytest

from farspan import LongTable
from farspan.cli.erasures import _keys
from farspan.client.history import ingest_any
from farspan.errors import BadInput, Conflict
from farspan.rows.api import BUCKETS, LoadRequest
from farspan.rows.batch import Batch
from tests.inputs.site import LINES, YESTERDAY, ago, table
from tests.inputs.support import read, write

BEGIN = LoadRequest(op="replace", content="a" * 16, bounds=[0, BUCKETS], columns=3)


def row(key, column):
    return Batch([key], [0, 1], [column], [1])


def test_a_spent_stream_stands_for_no_export(site):
    site.declare(YESTERDAY)
    stream = table(LINES).append_column("day", pa.array([YESTERDAY] * len(LINES))).to_reader()
    stream.read_all()

    def refused(**options):
        with pytest.raises(BadInput, match="may have been read before"):
            ingest_any(site.connection, "d", stream, **options)

    for dating in {"day": YESTERDAY}, {"day_column": "day"}:
        refused(load_id="night", **dating)
        refused(seal="night", **dating)
    refused(op="erase")
    assert not site.client.loads("d") and not site.client.sealed("d", "night")


def test_nor_does_it_pass_for_the_rerun_of_a_load_without_an_id(site):
    site.declare()
    site.client.begin_load("d", BEGIN)
    with pytest.raises(BadInput, match="may have been read before"):
        ingest_any(site.connection, "d", table(LINES)[:0].to_reader())


def test_batches_and_loads_heed_each_other_s_dates(site):
    site.declare()
    site.load([("ann", "a", 1)], as_of=ago(5))
    with pytest.raises(Conflict, match="would replace newer rows"):
        site.client.put("d", "late", row("ann", 1), as_of=ago(6))
    first = site.client.put("d", "first", row("ann", 1), as_of=ago(3))
    with pytest.raises(Conflict, match="would replace newer rows"):
        site.load([("ann", "a", 1)], as_of=ago(4))
    site.client.put("d", "mistyped", row("ann", 0), as_of=ago(-300))
    site.client.put("d", "last", row("ann", 2), as_of=ago(2))
    assert site.client.put("d", "first", row("ann", 1), as_of=ago(3)) == first
    site.check([("ann", "c", 1)])


def test_entries_that_were_added_today_do_not_stop_last_night_s_export(site):
    site.declare()
    site.client.put("d", "live", Batch(["bo"], [0, 1], [1], [1], "add"), as_of=ago(0))
    site.load([("ann", "a", 1)], as_of=ago(1))
    site.check([("ann", "a", 1), ("bo", "b", 1)])


def test_a_staged_batch_may_be_repeated_but_not_changed(site):
    site.declare()
    load = site.client.begin_load("d", BEGIN)
    for _ in range(2):
        site.client.stage_batch("d", load, 0, row("ann", 0))
    with pytest.raises(Conflict, match="other rows in that batch"):
        site.client.stage_batch("d", load, 0, row("bo", 0))


@pytest.mark.parametrize("items", ["['a', 'b']", '[""a""]', "[1 2]", "{1,2}", "{'a': 2}"])
def test_a_printed_list_is_no_item(tmp_path, items):
    text = "user,item\nbo,[REC]\n"
    assert read(write(tmp_path, "a.csv", text)) == {"bo": {"[REC]": 1}}
    with pytest.raises(BadInput, match="printed list"):
        read(write(tmp_path, "a.csv", f'{text}ann,"{items}"\n'))


def test_keys_to_erase_have_not_passed_through_a_float(tmp_path):
    for given in (["8.0"], None), ([], write(tmp_path, "keys.txt", "8.0\n9.0\n")):
        with pytest.raises(BadInput, match="float prints it"):
            _keys(*given)
    assert _keys([], write(tmp_path, "keys.json", '["8.0"]')) == ["8.0"]


@pytest.mark.parametrize("form", [pd.DataFrame, pa.table])
def test_a_reader_refuses_a_change_feed_as_a_load_does(form):
    lines = form({"user": ["ann", "bo"], "item": [1, 2], "_fivetran_deleted": [False, True]})
    assert LongTable(lines[:1]).values.tolist() == [1]
    with pytest.raises(BadInput, match=r"row 2: .* change feed"):
        LongTable(lines)
