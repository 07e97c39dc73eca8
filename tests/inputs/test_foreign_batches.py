"""A correction takes back no batch of a program whose ids look like its own."""

import pytest

from farspan.errors import Conflict
from farspan.rows.batch import Batch
from tests.inputs.test_overlaps import before_batch, declare, die_at, one_sender  # noqa: F401
from tests.inputs.test_reruns import TODAY, at_a_site  # noqa: F401

# ruff: noqa: F811

APP, FIRST, SECOND = ("app", "a", 1), ("web", "b", 1), ("web", "b", 2)


def put(site, batch_id, day):
    site.client.put("d", batch_id, Batch(["app"], [0, 1], [0], [1]), day=day)


@pytest.mark.parametrize("day", [None, TODAY])
def test_a_first_load_is_no_correction_of_them(at_a_site, day):
    @at_a_site
    def story(site):
        declare(site, day)
        put(site, "night:0", day)
        with pytest.raises(Conflict, match=r"batch night:0 .* another --id"):
            site.load([FIRST], load_id="night", correct=True, day=day)
        site.check([APP])
        site.load([FIRST], load_id="export", correct=True, day=day)
        site.check([APP, FIRST])


@pytest.mark.parametrize("batch_id", ["night:7", "night:app", "night:app:0"])
@pytest.mark.parametrize("when", ["before", "interrupted", "begun"])
def test_nor_does_a_later_one_take_them(at_a_site, before_batch, die_at, batch_id, when):
    @at_a_site
    def story(site):
        declare(site, TODAY)
        night = {"load_id": "night", "correct": True, "day": TODAY}
        site.load([FIRST], **night)
        if when == "interrupted":
            die_at(":0", site.load, [SECOND], **night)
        if when == "begun":
            before_batch[":0"] = lambda: put(site, batch_id, TODAY)
        else:
            put(site, batch_id, TODAY)
        with pytest.raises(Conflict, match=f"batch {batch_id} "):
            site.load([SECOND], **night)
        site.check([APP, FIRST])
