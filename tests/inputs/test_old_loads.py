"""A load of any age counts once, though the site lists only the latest ones."""

import pytest

from farspan.client.history import ingest_any
from farspan.errors import Conflict
from farspan.rows.table import forgotten, old_loads
from farspan.rows.writing import archives
from tests.inputs.site import LINES, OTHER, TODAY, ago, with_and_without_days
from tests.inputs.test_history import history


@pytest.fixture(params=["in the table", "in a file"])
def age(site, request, monkeypatch):
    """Makes the site forget all its loads so far, by others that have no lines."""
    monkeypatch.setattr("farspan.rows.commands.loads.KEPT_LOADS", 3)
    monkeypatch.setattr(forgotten, "BUCKETS", 2)

    def age(day):
        for _ in range(3):
            site.load([], day=day)
        if request.param == "in a file":
            with monkeypatch.context() as patch:
                patch.setattr(archives, "FILE_TRACES", 1)
                site.sync(), site.call(archives.archive_if_due(site.service.store, "d"))
            assert not any(site.ledger.forgotten.values())
        assert not any(load.rows for load in site.client.loads("d"))

    return age


@with_and_without_days
@pytest.mark.parametrize("op", ["add", "replace"])
def test_an_old_id_loads_nothing_again(site, age, day, op):
    site.declare(day)
    site.client.erase("d", ["u0"])
    first = site.load(LINES, op=op, load_id="monday", day=day)
    site.load(OTHER[:9], day=day)
    rows = site.rows()
    age(day)
    again = site.load(LINES, op=op, load_id="monday", day=day, seal="night")
    assert (again.rows, again.entries, again.erased_rows) == (first.rows, first.entries, 1)
    assert site.sealed("night") and old_loads.has(site.ledger, "monday")
    for correct in False, True:
        with pytest.raises(Conflict, match="too old to be corrected"):
            site.load(OTHER, op=op, load_id="monday", day=day, correct=correct)
    assert site.rows() == rows


@with_and_without_days
def test_an_old_addition_s_lines_need_again(site, age, day):
    site.declare(day)
    site.load(LINES, op="add", load_id="monday", day=day)
    age(day)
    with pytest.raises(Conflict, match="--again"):
        site.load(LINES, op="add", load_id="tuesday", day=day and TODAY)
    site.load(LINES, op="add", load_id="tuesday", day=day and TODAY, again=True)
    site.check(2 * LINES)


def test_an_old_history_is_neither_added_again_nor_half_corrected(site, age):
    def add(load_id, *days, **options):
        lines = history([("ann", "a", 1, ago(day)) for day in days])
        ingest_any(
            site.connection, "d", lines, op="add", load_id=load_id, day_column="at", **options
        )

    site.declare(TODAY)
    add("log", 2, 1)
    age(TODAY)
    add("log", 2, 1)
    with pytest.raises(Conflict, match="too old to be corrected"):
        add("log", 2, correct=True)
    with pytest.raises(Conflict, match="--again"):
        add("copy", 1)
    add("today", 0)
    site.check([("ann", "a", 3)])


@pytest.mark.parametrize("load_id", [None, "monday"])
def test_an_old_replace_s_lines_need_again_except_to_replace_them(site, age, load_id):
    site.declare(TODAY)
    site.load(LINES, load_id=load_id, day=ago(1))
    age(TODAY)
    for options in {"day": TODAY}, {"day": ago(1), "op": "add", "load_id": "late"}:
        with pytest.raises(Conflict, match="--again"):
            site.load(LINES, **options)
    site.load(LINES, day=ago(1))
    site.check(LINES)
