"""What a node tells readers while it is parted from its site, or differs from it."""

import asyncio
from asyncio import to_thread

import pytest

from farspan.client.items import SiteCatalogue
from farspan.client.rows import RowsClient
from farspan.client.versions import VersionsClient
from farspan.errors import NotFound, NotReady, Unavailable
from farspan.rows.routes import serve_rows
from farspan.versions import reads
from farspan.versions.api import RENEWAL_HEADER
from tests.support.site import Cluster, eventually
from tests.versions.support import manifest_for, publish, random_block
from tests.versions.test_service import run  # noqa: F401


def only(site, node):
    connection = site.connect("reader", retry_s=0)
    connection.addresses = [site.hosts[node].config.address]
    return connection


def test_an_old_version_opens_without_keepers_but_its_lease_is_not_called_renewed(
    run,  # noqa: F811
    monkeypatch,
):
    monkeypatch.setattr(reads, "_SYNC_TIMEOUT_S", 0.2)

    async def scenario(cluster, site, client):
        for number in (1, 2):
            await publish(list(site.services.values()), number)
        await site.hosts["n0"].log.sync()
        for node in ("n1", "n2"):
            await site.stop(node)
        await eventually(lambda: site.hosts["n0"].log.leader is None)
        with only(site, "n0") as connection:
            assert (await to_thread(VersionsClient(connection).open, "m", 1)).manifest.version == 1
            with pytest.raises(Unavailable):
                path, headers = "/v1/models/m/versions/2", {RENEWAL_HEADER: "1"}
                await to_thread(connection.request, "GET", path, headers=headers)

    run(scenario, keep_versions=1)


async def delete_unheard(site):
    """Returns a node that is cut off, and so still has version 1."""
    await publish(list(site.services.values()), 1)
    leader = await site.leader()
    node = next(node for node in site.nodes if node != leader)
    await site.hosts[node].log.sync()
    network = site.hosts[node].log._replica._network
    network._deliver = network._deliver_answers = lambda messages: None
    await eventually(lambda: site.hosts[node].log.leader is None)
    await site.services[leader].drop_before("m", 2)
    return node


@pytest.mark.parametrize("wait_s", [0, 0.1])
def test_a_reader_that_first_asks_a_cut_off_node_gets_no_deleted_version(
    run,  # noqa: F811
    monkeypatch,
    wait_s,
):
    monkeypatch.setattr("farspan.client.versions._CONFIRM_S", 60, raising=False)

    async def scenario(cluster, site, client):
        first = site.hosts[await delete_unheard(site)].config.address
        with site.connect("reader") as connection:
            connection._in_order = lambda _: sorted(connection.addresses, key=first.__ne__)
            with pytest.raises(NotFound):
                await to_thread(VersionsClient(connection).open, "m", 1, wait_s=wait_s)

    run(scenario)


def test_an_unknown_item_is_found_unknown_without_keepers(tmp_path):
    async def main():
        async with Cluster(tmp_path, serve_rows) as cluster:
            site = cluster.site
            dataset = await to_thread(
                RowsClient(site.connect()).create_dataset, "d", items=["jazz"]
            )
            manifest = manifest_for(1, random_block(1), [], 64, dataset=dataset)
            with only(site, "n0") as connection:
                await to_thread(SiteCatalogue(connection, manifest).columns_of, ["jazz"])
                for node in ("n1", "n2"):
                    await site.stop(node)
                catalogue = SiteCatalogue(connection, manifest)
                assert await to_thread(catalogue.columns_of, ["jazz", "new"]) == [0, None]

    asyncio.run(main())


def test_a_node_logs_reads_of_a_version_that_only_its_own_setting_would_keep(run):  # noqa: F811
    async def scenario(cluster, site, client):
        for number in (1, 2):
            await publish(list(site.services.values()), number)
        await to_thread(client.open, "m", 1)
        await site.hosts["n0"].log.sync()
        assert site.services["n0"]._table.state.held("m", 1).renewals

    run(scenario, keep_versions=5)


def test_a_version_s_age_goes_by_most_clocks(run):  # noqa: F811
    async def scenario(cluster, site, client):
        await publish(list(site.services.values()), 1)
        host = site.hosts["n0"]
        right = host.now_us
        host.now_us = lambda: right() - 3_600_000_000
        with only(site, "n0") as connection, pytest.raises(NotReady, match="maximum age"):
            await to_thread(VersionsClient(connection).open, "m", max_age_s=0)

    run(scenario)
