"""Passes the lead on if the leader's machine cannot reach a site that another keeper's can.

The lead goes only to a keeper that reaches every site that the leader does, and one more. So it
never comes back, and stays where it is if the whole site is cut off. A trial is a connection that
is closed at once. It carries no bytes, so it is in neither the meter nor the ledger.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Iterable, Mapping
from itertools import compress
from time import monotonic

from farspan.concurrency import Backoff
from farspan.errors import Unavailable
from farspan.sitelog.host import Host
from farspan.transport import sockets
from farspan.transport.api import Method

LOOK_S = 1.0
PATIENCE_S = 4.0  # of an outage, before anything is tried; relays and elections take less
LONGEST_PAUSE_S = 30.0
CONNECT_S = 2.5  # in which a lost first packet is sent again
HAND_OVER_S = 2.0

REACHED = Method[list[str], list[str]]("border.reached", list[str], list[str])
SOUGHT = Method[str, None]("border.sought", str, None)


class Uplink:
    """`missed_s` tells for how long the gateway has tried in vain to reach each other site."""

    def __init__(self, host: Host, missed_s: Callable[[], Mapping[str, float]]) -> None:
        self._host = host
        self._missed_s = missed_s
        self._sought_at: dict[str, float] = {}  # when a follower first sent a site to this node
        self._admitted_at: dict[str, float] = {}
        host.rpc.serve(REACHED, self._answer)
        host.rpc.serve(SOUGHT, self._note_sought)
        host.log.while_leader("border.uplink", self._watch)

    def note_admitted(self, site: str) -> None:
        self._admitted_at[site] = monotonic()

    async def tell_sought(self, leader: str, site: str) -> None:
        """A leader that no site can reach may have no call to make, and so notice nothing."""
        with contextlib.suppress(Unavailable):
            await self._host.rpc.call(leader, SOUGHT, site)

    async def _watch(self) -> None:
        self._sought_at.clear()
        pause = Backoff(PATIENCE_S, LONGEST_PAUSE_S)
        while True:
            await pause.wait(LOOK_S)
            sites = set(missed_s := self._missed_s())
            missed = {site for site in sites if missed_s[site] > PATIENCE_S}
            if not (doubted := missed | (self._never_came() & sites)):
                pause = Backoff(PATIENCE_S, LONGEST_PAUSE_S)
                continue
            if better := await self._better_keepers(doubted, sites):
                with self._host.log.making_way_for(better):
                    await asyncio.sleep(HAND_OVER_S)
            pause.note_try()

    def _never_came(self) -> set[str]:
        """A site dials several nodes at once, so it may have come just before the word of it."""
        due = {site: at for site, at in self._sought_at.items() if monotonic() > at + PATIENCE_S}
        self._sought_at = {site: at for site, at in self._sought_at.items() if site not in due}
        came = self._admitted_at
        return {site for site, at in due.items() if came.get(site, -math.inf) < at - PATIENCE_S}

    async def _better_keepers(self, doubted: set[str], sites: set[str]) -> set[str]:
        log, here = self._host.log, self._host.config.node
        if not (lacking := doubted - await self._reached(doubted)):
            return set()
        members = log.members()
        keepers = [n for n in log.live() if n != here and n in members and members[n].keeper]
        hopeful = [node for node, found in (await self._ask(keepers, lacking)).items() if found]
        if not hopeful:
            return set()
        theirs = await self._ask(hopeful, sites)
        own = await self._reached(sites)  # last, since the site may simply have come back
        return {node for node, found in theirs.items() if found > own}

    async def _ask(self, nodes: list[str], sites: set[str]) -> dict[str, set[str]]:
        async def ask(node: str) -> set[str]:
            with contextlib.suppress(Unavailable):
                return set(await self._host.rpc.call(node, REACHED, list(sites), 2 * CONNECT_S))
            return set()

        return dict(zip(nodes, await asyncio.gather(*map(ask, nodes)), strict=True))

    async def _answer(self, sites: list[str]) -> list[str]:
        return list(await self._reached(sites)) if self._host.log.would_lead else []

    async def _note_sought(self, site: str) -> None:
        self._sought_at.setdefault(site, monotonic())

    async def _reached(self, sites: Iterable[str]) -> set[str]:
        """Those at which some node takes a connection from this one."""
        peers = self._host.config.peers
        tries = [(site, address) for site in sites for address in peers.get(site, {}).values()]
        taken = await asyncio.gather(*(_connects(address) for _, address in tries))
        return {site for site, _ in compress(tries, taken)}


async def _connects(address: str) -> bool:
    with contextlib.suppress(OSError):
        async with asyncio.timeout(CONNECT_S):
            (await sockets.connect(address)).close()
            return True
    return False
