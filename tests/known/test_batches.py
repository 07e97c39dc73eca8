"""Open bugs of batches. Each is described in the README's known issues."""

from farspan.errors import Conflict
from farspan.rows.batch import Batch
from tests.inputs.conftest import services, site  # noqa: F401
from tests.known.test_loads import known

# ruff: noqa: F811


@known("the stored terms of an exact sum depend on the order of its lines", raises=Conflict)
def test_the_same_entries_in_another_order_are_the_same_batch(site):
    """A repair of lost rows compares the same digests."""

    def put(values):
        return site.client.put("d", "b", Batch(["ann"], [0, 5], [0] * 5, values))

    site.declare()
    amounts = [19.99, 0.07, 84.31, 3.3, 0.1]
    assert put(amounts) == put(sorted(amounts))
