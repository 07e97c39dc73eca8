"""Asks the other sites whether they reach a gateway of this one, before `node recover` makes one.

A site without a leader has no border, so the asking node connects by itself. Like `node check`, it
sends no data, and is not metered.
"""

import asyncio
import http.client
from contextlib import closing, suppress

from farspan.border.handshake import GATEWAY_HEADER, PATH
from farspan.config import split_address
from farspan.sitelog.host import Host

ASKING_HEADER = "Farspan-Whose-Gateway"
LOOK_S = 5.0  # for which the other site tries its link
ASKED_NODES = 3  # of each site


async def find_gateway(host: Host) -> tuple[str, str] | None:
    """A site that reaches one, and the node."""

    def ask(site: str, address: str) -> tuple[str, str] | None:
        context = host.rpc.identity.client_context(site)
        link = http.client.HTTPSConnection(
            *split_address(address), timeout=LOOK_S + 2, context=context
        )
        with closing(link), suppress(OSError, http.client.HTTPException):
            link.request("GET", PATH, headers={ASKING_HEADER: "1"})
            answer = link.getresponse()
            if answer.status == http.client.OK and (node := answer.headers[GATEWAY_HEADER]):
                return site, node
        return None

    asked = [
        asyncio.to_thread(ask, site, address)
        for site, nodes in host.config.peers.items()
        for address in list(nodes.values())[:ASKED_NODES]
    ]
    return next(filter(None, await asyncio.gather(*asked)), None)
