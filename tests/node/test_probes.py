"""The health port, as a load balancer or Kubernetes uses it."""

import asyncio
import socket
from types import SimpleNamespace

import pytest

from farspan.config import FederationConfig, NodeEntry, SiteEntry
from farspan.errors import BadInput, Unavailable
from farspan.node import probes
from farspan.node.probes import Probes
from farspan.sim.federation import Federation
from tests.support.site import eventually
from tests.support.waiting import until

OK = (200, b"OK\n")
NOT_READY = (503, b"Service Unavailable\n")


async def get(port, path):
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    writer.write(f"GET {path} HTTP/1.1\r\nHost: node\r\n\r\n".encode())
    head, _, body = (await reader.read()).partition(b"\r\n\r\n")
    writer.close()
    return int(head.split()[1]), body


def test_a_node_is_live_without_its_site_and_ready_with_it_and_tells_nothing_else(tmp_path):
    with socket.socket() as reserved:
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("127.0.0.1", 0))
        port = reserved.getsockname()[1]

        def probe(path):
            return asyncio.run(get(port, path))

        own = {"a": {"nodes": {"n0": {"health_port": port}}}}
        with Federation(tmp_path, ["a"], wan=None, overrides=own) as federation:
            until(lambda: probe("/readyz") == OK)
            for path in ("/", "/v1/health", "/v1/status", "/metrics"):
                assert probe(path) == (404, b"Not Found\n")
            for node in ("n1", "n2"):
                federation.kill("a", node)
            until(lambda: probe("/readyz") == NOT_READY)
            assert probe("/livez") == OK


def test_a_hung_disk_is_asked_once_and_idle_connections_give_way(monkeypatch):
    monkeypatch.setattr(probes, "MAX_CONNECTIONS", 4)
    monkeypatch.setattr(probes, "CONNECTION_S", 3600)
    looks = []

    async def health():
        looks.append(disk := asyncio.Event())
        await disk.wait()
        return SimpleNamespace(ready=True)

    async def main():
        running = Probes(health)
        server = await running.start("127.0.0.1:0")
        port, idle = server.sockets[0].getsockname()[1], []
        for count in range(1, 5):
            idle.append(await asyncio.open_connection("127.0.0.1", port))
            await eventually(lambda: len(running._http.connections) == count)  # noqa: B023
        assert [await get(port, "/readyz") for _ in range(2)] == [NOT_READY] * 2
        assert len(looks) == 1 and await idle[0][0].read() == b""
        server.close()

    asyncio.run(main())


def test_a_port_in_use_is_named():
    async def main():
        with socket.create_server(("127.0.0.1", 0)) as other:
            address = f"127.0.0.1:{other.getsockname()[1]}"
            with pytest.raises(Unavailable, match=address):
                await Probes(None).start(address)

    asyncio.run(main())


def test_the_port_is_off_by_default_and_binds_where_the_node_does(tmp_path):
    nodes = {
        "n0": NodeEntry(address="a.example.com:7400"),
        "n1": NodeEntry(address="b.example.com:7400", listen="[::]:7400", health_port=8000),
        "n2": NodeEntry(address="c.example.com:7400", listen="0.0.0.0:7400"),
    }

    def listens(**site):
        config = FederationConfig(sites={"eu": SiteEntry(nodes=nodes, **site)})
        return [config.for_node(tmp_path, "eu", node).health_listen for node in nodes]

    assert listens() == [None, "[::]:8000", None]
    assert listens(health_port=7401) == ["a.example.com:7401", "[::]:8000", "0.0.0.0:7401"]
    with pytest.raises(BadInput, match="health_port of node n0 is 7400"):
        listens(health_port=7400)
