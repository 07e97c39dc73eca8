"""Known issues of versions. The README lists each."""

from asyncio import to_thread

import pytest

from farspan.client.versions import VersionsClient
from farspan.errors import FarspanError
from tests.support.site import eventually
from tests.versions.support import publish
from tests.versions.test_alone import only
from tests.versions.test_service import run  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it cannot tell a cut from an outage")
def test_a_node_that_is_cut_off_serves_no_deleted_model(run):  # noqa: F811
    async def scenario(cluster, site, client):
        await publish(list(site.services.values()), 1)
        leader = await site.leader()
        node = next(node for node in site.nodes if node != leader)
        await site.hosts[node].log.sync()
        site.hosts[node].log._replica._network._deliver = lambda messages: None
        await eventually(lambda: site.hosts[node].log.leader is None)
        await site.services[leader].drop_before("m", 2)
        with only(site, node) as connection:
            try:
                opened = await to_thread(VersionsClient(connection).open, "m", 1)
            except FarspanError:
                opened = None
        assert opened is None

    run(scenario)
