"""A request to quarantine a row can be repeated."""

import pytest

from farspan.errors import NotFound
from farspan.rows.api import QuarantineRequest
from farspan.rows.batch import Batch


def test_a_repeated_quarantine_gets_its_first_answer(with_dataset):
    async def story(site, rows):
        await rows.put("d", "row", Batch(["ann"], [0, 1], [0], [1.0]))
        first = await rows.quarantine("d", QuarantineRequest(key="ann"), "admin")
        await rows.put("d", "erasure", Batch.erasing(["ann"]))
        assert rows.quarantines("d") == [first]
        assert await rows.quarantine("d", QuarantineRequest(key="ann"), "admin") == first
        await rows.quarantine("d", QuarantineRequest(key="ann", lift=True), "admin")
        with pytest.raises(NotFound):
            await rows.quarantine("d", QuarantineRequest(key="ann"), "admin")

    with_dataset(story)
