"""Releases before 0.2.0 kept no note of a rollback."""

from asyncio import to_thread

import pytest
from msgspec.structs import replace

from farspan.client.versions import VersionsClient
from farspan.errors import Refused
from tests.versions.support import random_block, stage
from tests.versions.test_service import run  # noqa: F401


@pytest.mark.parametrize(
    ("drift", "most", "parent"), [(None, None, 1), (None, None, 2), (0.01, None, 1), (None, 0.3, 1)]
)
def test_a_plain_rollback_takes_no_version_that_may_have_been_left(run, drift, most, parent):  # noqa: F811
    async def scenario(cluster, site, client):
        service = site.services["n0"]
        for number, built_on in (1, None), (2, 1), (3, parent):
            manifest, blocks = await stage([service], number, random_block(number))
            manifest = replace(manifest, solution=replace(manifest.solution, most_drift=most))
            await service.hold(replace(manifest, parent=built_on, drift=drift), blocks)
            await service.publish("m", number)
        with site.connect("admin") as connection:
            roll_back = VersionsClient(connection).roll_back
            if (drift, most, parent) == (None, None, 1):
                with pytest.raises(Refused, match="version 2 may have been rolled back"):
                    await to_thread(roll_back, "m")
                assert await to_thread(roll_back, "m", 2) == 2
            else:
                assert await to_thread(roll_back, "m") == 2

    run(scenario)
