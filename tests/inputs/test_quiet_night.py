"""A night without files seals its label, unless an earlier run has saved half of its rows."""

import pytest

from farspan.errors import Conflict
from tests.inputs import test_reruns
from tests.inputs.test_reruns import LINES

at_a_site = test_reruns.at_a_site
NIGHT = {"load_id": "night", "seal": "night", "correct": True}


@pytest.mark.parametrize("correction", [False, True])
def test_half_a_load_is_not_sealed(at_a_site, correction):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", items=["a", "b", "c"])
        assert site.client.seal_if_whole("d", "quiet") == site.client.seal("d", "quiet")
        if correction:
            site.load(LINES[:9], **NIGHT)
        site.crash(LINES, **NIGHT)
        for _ in range(2):
            with pytest.raises(Conflict, match="half done"):
                site.client.seal_if_whole("d", "night")
        site.load(LINES, **NIGHT)
        sealed_us = site.client.seal_if_whole("d", "night").time_us
        site.check(LINES, site.call(site.service.cut("d", sealed_us, "job")))
