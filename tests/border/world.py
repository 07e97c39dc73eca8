"""Sites that have only a border, behind the simulator's links, all in one event loop."""

import asyncio
import contextlib
import random
from collections.abc import AsyncIterator, Sequence
from itertools import permutations
from pathlib import Path

from msgspec.structs import replace

from farspan.border.exchange import Exchange
from farspan.border.messages import MessageName
from farspan.border.service import Border
from farspan.config import split_address
from farspan.errors import Refused, Unavailable
from farspan.sim.links import Links, Route
from farspan.sim.wan import Wan
from farspan.sitelog.host import Host
from farspan.transport.api import Method
from tests.support.site import PATIENCE_S, Cluster

ECHO = Method[bytes, tuple[str, bytes]]("test.echo", bytes, tuple[str, bytes])
FAIL = Method[bool, None]("test.fail", bool, None)
PLENTY = 10**12


def payload(name: MessageName, size: int) -> bytes:
    return random.Random(repr(name)).randbytes(size)


def names(site: str, count: int, round_: int = 1) -> list[MessageName]:
    return [MessageName("residual", round_, part, site) for part in range(count)]


async def publish(exchange: Exchange, which: Sequence[MessageName], size: int, to: Sequence[str]):
    for name in which:
        await exchange.put(name, payload(name, size))
        exchange.offer(name, to)


async def collect(exchange: Exchange, which: Sequence[MessageName], size: int) -> None:
    await asyncio.gather(*map(exchange.fetch, which))
    for name in which:
        assert await exchange.read(name) == payload(name, size)


def build(host: Host) -> Border:
    async def echo(site: str, request: bytes) -> tuple[str, bytes]:
        return site, request

    async def fail(site: str, on_purpose: bool) -> None:
        raise Refused("on purpose") if on_purpose else KeyError("secret-row-key")

    border = Border(host)
    border.serve(ECHO, echo)
    border.serve(FAIL, fail)
    return border


class World:
    def __init__(self, cluster: Cluster, links: Links) -> None:
        self.cluster = cluster
        self.links = links

    async def border(self, site: str) -> Border:
        """The gateway's border, once it is active."""
        while True:
            border = self.cluster[site].services[await self.cluster[site].leader()]
            with contextlib.suppress(Unavailable):
                await border.call(site, ECHO, b"")
                return border
            await asyncio.sleep(0.01)

    async def exchange(self, site: str, job: str = "j", allowance: int = PLENTY) -> Exchange:
        return (await self.border(site)).exchange(job, "ana", allowance)

    def carried(self) -> int:
        return sum(self.links.sent_bytes().values())

    async def quiet(self) -> int:
        """Wait until the links fall silent, and return all that they have carried."""
        before = None
        while before != (now := self.carried()):
            before = now
            await asyncio.sleep(0.4)
        return now

    async def metered(self, job: str = "j") -> int:
        borders = [await self.border(site) for site in self.cluster.sites]
        return sum(sum(border.sent_bytes(job).values()) for border in borders)


@contextlib.asynccontextmanager
async def world(
    folder: Path, sites: Sequence[str] = "ab", wan: Wan | None = None, build=build, **site_fields
) -> AsyncIterator[World]:
    cluster = Cluster(folder, build, sites, **site_fields)
    layout = cluster.layout
    with contextlib.closing(Links(sites, wan)) as links:
        routes: dict = {site: {} for site in sites}
        for a, b in permutations(sites, 2):
            ports = [split_address(layout.address(b, node))[1] for node in layout.nodes]
            proxies = links.open([Route(a, b, port) for port in ports])
            routes[a][b] = {n: f"127.0.0.1:{p}" for n, p in zip(layout.nodes, proxies, strict=True)}
        entries = {s: replace(e, routes=routes[s]) for s, e in layout.federation.sites.items()}
        layout.federation = replace(layout.federation, sites=entries)
        async with cluster, asyncio.timeout(2 * PATIENCE_S):
            yield World(cluster, links)
