"""Open bugs of batches. Each is described in the README's known issues."""

from contextlib import suppress

import pytest

from farspan.errors import Conflict
from farspan.rows.batch import Batch
from tests.inputs.conftest import services, site  # noqa: F401
from tests.inputs.site import ago
from tests.known.test_loads import known

# ruff: noqa: F811


@known("a dataset has one date for all of its keys", raises=Conflict)
def test_a_row_that_was_replaced_today_stops_no_older_export_of_other_users(site):
    site.declare()
    site.client.put("d", "live", Batch(["bo"], [0, 1], [1], [1]), as_of=ago(0))
    site.load([("ann", "a", 1)], as_of=ago(1))
    site.check([("ann", "a", 1), ("bo", "b", 1)])


@known("a batch that adds entries records no date")
def test_an_older_export_does_not_replace_entries_that_were_added_today(site):
    site.declare()
    site.client.put("d", "live", Batch(["bo"], [0, 1], [1], [1], "add"), as_of=ago(0))
    with suppress(Conflict):
        site.load([("bo", "a", 1)], as_of=ago(1))
        pytest.fail("the older export was loaded")
    site.check([("bo", "b", 1)])


@known("the stored terms of an exact sum depend on the order of its lines", raises=Conflict)
def test_the_same_entries_in_another_order_are_the_same_batch(site):
    """A repair of lost rows compares the same digests."""

    def put(values):
        return site.client.put("d", "b", Batch(["ann"], [0, 5], [0] * 5, values))

    site.declare()
    amounts = [19.99, 0.07, 84.31, 3.3, 0.1]
    assert put(amounts) == put(sorted(amounts))
