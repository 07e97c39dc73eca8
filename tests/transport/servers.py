"""Bare servers, with no site log, for the transport's tests."""

from collections.abc import Callable
from contextlib import asynccontextmanager

from farspan.transport.server import Server
from tests.support.keys import Layout


async def start(layout: Layout, site: str, node: str, prepare: Callable[[Server], None]) -> Server:
    server = Server(layout.config(site, node))
    prepare(server)
    await server.start(layout.listener(site, node))
    return server


@asynccontextmanager
async def running(layout: Layout, prepare: Callable[[Server], None], site: str = "a"):
    """The site's servers, in a list whose members a test may replace."""
    servers = [await start(layout, site, node, prepare) for node in layout.nodes]
    try:
        yield servers
    finally:
        for server in servers:
            await server.close()
