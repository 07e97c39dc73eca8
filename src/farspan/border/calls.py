"""Calls within the site that do not wait for a paused node."""

import asyncio

from farspan.errors import Unavailable
from farspan.sitelog.host import Host
from farspan.transport.api import Answer, Method, Request

CALL_TIMEOUT_S = 60.0


async def call_while_up(
    host: Host, node: str, method: Method[Request, Answer], request: Request
) -> Answer:
    """Call a node, and give up as soon as the site sees it go down."""
    if node == host.config.node:
        return await host.rpc.call(node, method, request, None)
    call = asyncio.create_task(host.rpc.call(node, method, request, CALL_TIMEOUT_S))
    down = asyncio.create_task(host.log.until_down(node))
    try:
        await asyncio.wait([call, down], return_when=asyncio.FIRST_COMPLETED)
        if not call.done():
            raise Unavailable(f"node {node} went down during {method.name}")
        return call.result()
    finally:
        call.cancel()
        down.cancel()
