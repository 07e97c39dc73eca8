"""A connection that never finishes a request does not keep its place."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from farspan.client import links
from farspan.client.connection import Connection
from farspan.transport import http
from tests.support.keys import Layout
from tests.support.site import eventually
from tests.transport.servers import running


@pytest.mark.parametrize("sent", [b"", b"GET /v1/x HTTP/1.1\r\nHost: x\r\n"], ids=["none", "half"])
def test_silence_before_the_headers_end_lasts_no_longer_than_in_a_body(tmp_path, monkeypatch, sent):
    monkeypatch.setattr(http, "IDLE_CONNECTION_S", http.IDLE_CONNECTION_S / http.STALLED_BODY_S)

    async def main():
        layout = Layout(tmp_path)
        async with running(layout, lambda _: None) as servers:
            with Connection(layout.profile("a", "reader"), retry_s=0) as connection:
                link = connection._links.borrow(servers[0].config.listen)
                await asyncio.to_thread(link.connect)
                link.sock.sendall(sent)
                link.sock.settimeout(30)
                assert await asyncio.to_thread(link.sock.recv, 1) == b""
                link.close()
            await eventually(lambda: servers[0].connections() == 0)

    asyncio.run(main())


@pytest.mark.parametrize("idle_s, reused", [(0, True), (http.IDLE_CONNECTION_S - 1, False)])
def test_a_client_gives_up_an_idle_connection_before_the_node_does(
    tmp_path, monkeypatch, idle_s, reused
):
    """The node's goodbye may never come, if a firewall has forgotten the connection."""
    clock = SimpleNamespace(monotonic=lambda: 0.0, time=time.time)
    monkeypatch.setattr(links, "time", clock)

    async def main():
        layout = Layout(tmp_path)
        async with running(layout, lambda _: None) as servers:
            with Connection(layout.profile("a", "reader"), retry_s=0) as connection:
                pool, address = connection._links, servers[0].config.listen
                await asyncio.to_thread((link := pool.borrow(address)).connect)
                pool.give_back(address, link)
                clock.monotonic = lambda: idle_s
                assert (pool.borrow(address) is link) == reused
                link.close()

    asyncio.run(main())
