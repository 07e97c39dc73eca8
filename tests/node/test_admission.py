"""Whom a node serves while it is not a working part of its site."""

import asyncio
import shutil
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from farspan import cli
from farspan.client.connection import url
from farspan.client.operator import OperatorClient
from farspan.errors import Forbidden, Unavailable
from farspan.node.api import Revoke
from farspan.node.credentials import Credentials
from farspan.node.device import open_device
from farspan.node.process import Process
from farspan.transport.http import json_response
from tests.support.keys import Layout
from tests.support.site import Cluster, eventually


def build(host):
    async def answer(request):
        return json_response("served")

    host.api.route("POST", "/v1/recover", "admin", answer)
    Credentials(host)
    return host.log.table("notes", list[str], str, [], lambda notes, note, _: notes.append(note))


async def ask(site, node, path, verb="GET"):
    with site.connect(retry_s=0) as connection:
        address = site.layout.address(site.name, node)
        return await asyncio.to_thread(connection.call, verb, url(path), address=address)


async def revoke_the_admin(site):
    serial = (await ask(site, "n0", "whoami"))["serial"]
    with site.connect() as connection:
        await asyncio.to_thread(OperatorClient(connection).revoke, Revoke(site="a", serial=serial))
    for host in site.hosts.values():
        await host.log.sync()
    journals = [host.log._replica.core.journal for host in site.hosts.values()]
    await eventually(lambda: all(journal.saved == journal.last for journal in journals))
    await asyncio.gather(*map(site.stop, site.nodes))


def test_a_revocation_holds_from_the_first_request_after_a_restart(tmp_path):
    async def main():
        async with Cluster(tmp_path, build) as cluster:
            await revoke_the_admin(site := cluster.site)
            await site.start("n0")
            with pytest.raises(Forbidden, match="revoked"):
                await ask(site, "n0", "recover", "POST")

    asyncio.run(main())


def test_a_node_with_an_empty_disk_asks_the_others_who_is_revoked(tmp_path, monkeypatch):
    monkeypatch.setattr("farspan.node.credentials.ASK_TIMEOUT_S", 30, raising=False)

    async def main():
        async with Cluster(tmp_path, build) as cluster:
            await revoke_the_admin(site := cluster.site)
            shutil.rmtree(site.data_dir("n0"))
            await site.start("n0")
            await site.start("n1")
            with pytest.raises(Forbidden, match="revoked"):
                await ask(site, "n0", "recover", "POST")

    asyncio.run(main())


def test_a_node_of_another_release_serves_no_client_and_logs_nothing(tmp_path):
    async def main():
        async with Cluster(tmp_path, build) as cluster:
            await (site := cluster.site).stop("n2")
            newer = await site.start("n2", arithmetic="newer")
            await eventually(lambda: newer.log.caught_up and newer.log.leader)
            with pytest.raises(Unavailable, match="has arithmetic newer"):
                await ask(site, "n2", "whoami")
            with pytest.raises(Unavailable, match="has arithmetic newer"):
                await site.services["n2"].propose("unknown to the others")
            assert await ask(site, "n2", "recover", "POST") == "served"

    asyncio.run(main())


def test_most_nodes_of_a_new_release_log_nothing_that_most_keepers_could_not_read(tmp_path):
    async def main():
        async with Cluster(tmp_path, build, nodes=4) as cluster:
            site, log = cluster.site, cluster.site.hosts["n0"].log
            site.hosts["n0"].log.info = newer = replace(log.info, arithmetic="12-newer")
            log._nodes.state = dict(log._nodes.state, n0=newer, n3=newer)
            log._nodes.state = dict(sorted(log._nodes.state.items()))  # the tie goes to the newer
            assert not log.differs
            with pytest.raises(Unavailable, match="site restart"):
                await site.services["n0"].propose("unknown to most keepers")

    asyncio.run(main())


def test_a_node_that_ran_out_of_memory_in_an_entry_does_not_go_on_from_half_of_it(tmp_path):
    def exhaust(notes, note, _entry):
        notes.append("half")
        raise MemoryError

    async def main():
        async with Cluster(tmp_path, build) as cluster:
            site = cluster.site
            leader = await site.leader()
            node = next(node for node in site.nodes if node != leader)
            site.services[node]._apply = exhaust
            await site.services[leader].propose("whole")
            await eventually(lambda: site.services[node].state)
            assert "MemoryError" in (site.hosts[node].supervisor.gave_up or "")
            with pytest.raises(Unavailable, match="stopped serving"):
                await ask(site, node, "whoami")
            await site.restart(node)
            assert site.services[node].state == ["whole"]

    asyncio.run(main())


def test_key_files_that_cannot_be_loaded_show_in_health(tmp_path, monkeypatch):
    monkeypatch.setattr("farspan.node.credentials.RELOAD_S", 0.01)

    def build_with_health(host):
        Credentials(host)
        return Process(host, open_device("cpu"))

    async def main():
        async with Cluster(tmp_path, build_with_health) as cluster:
            host, process = cluster.site.hosts["n0"], cluster.site.services["n0"]
            text = (path := host.config.ca_files["a"]).read_text()
            path.write_text(text[: len(text) // 2])
            await eventually(lambda: host.rpc.identity.trouble)
            assert "old keys" in (await process.health()).trouble
            path.write_text(text)
            await eventually(lambda: not host.rpc.identity.trouble)

    asyncio.run(main())


@pytest.mark.parametrize("words", [("job", "wait", "night"), ("version", "wait", "m")])
def test_a_wait_for_a_site_that_is_down_ends_at_its_timeout(tmp_path, monkeypatch, words):
    pauses_s, layout = [], Layout(tmp_path)
    clock = SimpleNamespace(sleep=pauses_s.append, monotonic=lambda: sum(pauses_s))
    monkeypatch.setattr("farspan.client.connection.time", clock)
    with pytest.raises(SystemExit, match="75"):
        cli.main([*words, "--timeout", "0s", "--profile", str(layout.profile("a"))])
    assert sum(pauses_s) < 1
