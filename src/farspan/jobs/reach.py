"""Tries the links to the other sites on request, since idle ones carry no heartbeats."""

import asyncio
import math
import time

from msgspec.structs import replace

from farspan.border.api import LinkState
from farspan.errors import FarspanError, Unavailable
from farspan.jobs.site import SiteServices
from farspan.transport.api import Method

REACH_TIMEOUT_S = 3.5  # enough to connect over a long link, or through a relay

PING: Method[None, None] = Method("status.ping", None, None)
LINKS: Method[float, dict[str, LinkState]] = Method("status.reach", float, dict[str, LinkState])


class Reach:
    """Works on the leader. No job pays for its calls."""

    def __init__(self, site: SiteServices) -> None:
        self._site = site
        self._trying = asyncio.Lock()
        self._tried_s = -math.inf
        self._silent: set[str] = set()  # at the last try
        site.border.serve(PING, lambda _peer, _request: asyncio.sleep(0))
        site.host.rpc.serve(LINKS, self.links)

    async def links(self, within_s: float) -> dict[str, LinkState]:
        """They are tried again unless they were within that time."""
        async with self._trying:
            if time.monotonic() > self._tried_s + within_s:
                peers = self._site.peers
                answers = zip(peers, await asyncio.gather(*map(self._answers, peers)), strict=True)
                self._silent = {peer for peer, answered in answers if not answered}
                self._tried_s = time.monotonic()
        return {
            peer: replace(link, reachable=False)
            if link.reachable is None and peer in self._silent
            else link
            for peer, link in self._site.border.links().items()
        }

    async def _answers(self, peer: str) -> bool:
        try:
            await self._site.border.call(peer, PING, None, timeout_s=REACH_TIMEOUT_S)
        except FarspanError as error:
            return not isinstance(error, Unavailable)
        return True
