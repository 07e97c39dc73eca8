"""No site learns of an item that only erased users have."""

from datetime import UTC, datetime, timedelta

import pyarrow as pa
import pytest

from farspan.client.history import ingest_history
from farspan.client.loading import ingest
from farspan.client.rows import RowsClient
from farspan.sim.federation import Federation

TODAY = datetime.now(UTC).date()


@pytest.fixture(scope="module")
def connection(tmp_path_factory):
    with Federation(tmp_path_factory.mktemp("site"), ["a"], wan=None, policy="open") as sites:
        yield sites.connect("a")


def lines(*items, **more):
    return pa.table({"user": ["ann", "ann", "gone", "gone"], "item": items, **more})


@pytest.mark.parametrize("history", [False, True])
def test_such_an_item_joins_the_catalogue_only_once_its_user_is_readmitted(connection, history):
    rows, name, items = RowsClient(connection), f"d{history:d}", ("old", "both", "both", "own")

    def load(day):
        options = {"unknown_items": "add", "load_id": f"of-{day}", "again": True}
        if history:
            data = lines(*items, at=[day] * 4)
            return ingest_history(connection, name, data, day_column="at", **options)
        return ingest(connection, name, lines(*items), day=day, **options)

    rows.create_dataset(name, items=["old"], window_days=30)
    rows.erase(name, ["gone"])
    assert load(TODAY - timedelta(1)).columns_added == 1
    assert list(rows.catalogue(name)) == ["old", "both"]
    rows.readmit(name, ["gone"], TODAY, purged=True)
    assert load(TODAY - timedelta(1)).columns_added == 0
    assert load(TODAY).columns_added == 1
    assert list(rows.catalogue(name)) == ["old", "both", "own"]


def test_nor_does_its_number_widen_the_dataset(connection):
    rows = RowsClient(connection)
    rows.create_dataset("numbered", columns=2)
    rows.erase("numbered", ["gone"])
    loaded = ingest(connection, "numbered", lines(0, 4, 4, 987), unknown_items="add")
    assert (rows.dataset("numbered").columns, loaded.entries, loaded.erased_rows) == (5, 2, 1)
