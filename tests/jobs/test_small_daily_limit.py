"""A declaration that the daily byte limit has no room for is named, and holds up no other."""

import hashlib

from farspan.config import Limits
from farspan.specs import ModelSpec
from tests.jobs.stage import on_stage
from tests.jobs.test_disputes import disputes


@on_stage(limits=Limits(max_background_bytes_per_day=10**6))
async def test_a_catalogue_above_the_daily_limit_holds_up_no_other_declaration(stage):
    items = [hashlib.sha256(b"%d" % number).hexdigest() for number in range(40_000)]
    await stage.rows["a"].create_dataset("big", items=items)
    await stage.jobs["a"].create_model(ModelSpec(name="n", dataset="d", k=1))
    await stage.jobs["a"].wait_declared("n", 30)
    (finding,) = disputes(stage, "a")
    assert finding.subject == "dataset big" and "max_background_bytes_per_day" in finding.advice
