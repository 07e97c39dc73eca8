"""Exports and additions count in the order of their declared dates and times."""

from datetime import UTC, date, datetime, time, timedelta, timezone

import pytest

from farspan.client.rows import as_export_date
from farspan.errors import BadInput, Conflict
from farspan.rows.api import AsOf
from farspan.rows.batch import Batch
from tests.inputs.site import TODAY, YESTERDAY


@pytest.mark.parametrize(
    "value",
    [
        "2026-01-05T23:30",
        "2026-01-05 23:30:00Z",
        "2026-01-06T01:30+02:00",
        datetime(2026, 1, 5, 23, 30, tzinfo=UTC),
        datetime(2026, 1, 5, 18, 30, tzinfo=timezone(timedelta(hours=-5))),
    ],
    ids=str,
)
def test_an_export_s_time_is_in_utc(value):
    assert as_export_date(value) == AsOf(date(2026, 1, 5), time(23, 30))


@pytest.mark.parametrize("value", ["monday", "2026-01-05T25", datetime(2026, 1, 5)], ids=str)
def test_anything_else_is_no_date(value):
    with pytest.raises(BadInput, match="must be a date"):
        as_export_date(value)


def test_a_date_without_a_time_may_be_any_moment_of_its_day(site):
    def load(op, at, value):
        site.load([("ann", "a", value)], op=op, load_id=f"n{value}", as_of=f"2026-01-05{at}")

    site.declare()
    load("replace", "T02:00", 1), load("add", "T03:00", 2)
    for op, at in ("add", ""), ("add", "T02:00"), ("replace", "T02:30"):
        with pytest.raises(Conflict, match="--any-day"):
            load(op, at, 3)
    load("replace", "", 4)
    with pytest.raises(Conflict, match="give both their times"):
        load("add", "T23:00", 5)
    site.check([("ann", "a", 4)])


@pytest.mark.parametrize("export", ["load", "batches"])
def test_a_batch_adds_nothing_that_is_older_than_an_export(site, export):
    def put(name, op, **options):
        site.client.put("d", name, Batch(["ann"], [0, 1], [0], [1], op), **options)

    site.declare()
    put("early", "add", as_of=YESTERDAY)
    if export == "load":
        site.load([("ann", "a", 1)], as_of=TODAY)
    else:
        put("export", "replace", as_of=TODAY, full_from="export")
    with pytest.raises(Conflict, match="may count twice"):
        put("late", "add", as_of=YESTERDAY)
    put("early", "add", as_of=YESTERDAY), put("live", "add", as_of=TODAY), put("undated", "add")
    site.check([("ann", "a", 3)])


def test_a_mistyped_year_stops_no_addition(site):
    site.declare()
    site.load([("ann", "a", 5)], as_of="2096-01-05")
    site.load([("ann", "a", 1)], op="add", load_id="monday", as_of=TODAY)
    site.check([("ann", "a", 6)])
