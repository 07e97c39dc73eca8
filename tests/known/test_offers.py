"""Open bugs of new items that wait for their dataset's owner. See docs/known-issues.md."""

import pytest

from tests.jobs.stage import on_stage
from tests.jobs.test_offers import both, declare, load, offered


@pytest.mark.xfail(strict=True, reason="only the stored rows could tell", raises=AssertionError)
@on_stage(policy="private")
async def test_an_erasure_takes_back_the_offer_of_its_users_item(stage):
    await declare(stage, home="b")
    await stage.stop("a")
    await load(stage, "b", *both("jazz"))
    await stage.rows["b"].erase("e", ["ann", "bo"])
    assert not offered(stage, "b")
