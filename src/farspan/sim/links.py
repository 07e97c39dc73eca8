"""All links of a simulated federation, served by one process: `Links` is the handle to it."""

import asyncio
import resource
import socket
import sys
from collections.abc import Iterable, Sequence
from functools import partial
from itertools import permutations

import msgspec
import uvloop
from msgspec import Struct

from farspan.sim.child import ChildProcess, send_answer
from farspan.sim.proxy import Caller, Link, Uplink
from farspan.sim.wan import Conditions, Pair, Wan

LOOPBACK = "127.0.0.1"


class Route(Struct, frozen=True):
    """The way from one site to the node that listens on `port` at another."""

    source: str
    target: str
    port: int


class _Create(Struct, tag=True):
    sites: list[str]
    uplink_mbit_s: float | None


class _Open(Struct, tag=True):
    routes: list[Route]


class _Change(Struct, tag=True):
    links: list[tuple[Pair, Conditions]]


class _Count(Struct, tag=True):
    pass


class Links:
    """Emulated links between every two sites. With no `wan`, they only count bytes."""

    def __init__(self, sites: Sequence[str], wan: Wan | None) -> None:
        self.normal: dict[Pair, Conditions] = {}
        self.conditions: dict[Pair, Conditions] = {}
        self._wan = wan
        self._child = ChildProcess("farspan.sim.links")
        self.connect(sites)

    def connect(self, sites: Sequence[str]) -> None:
        """Make the links that these sites still lack between them."""
        wan, plain = self._wan, dict.fromkeys(permutations(sites, 2), Conditions())
        self.normal = (wan.conditions(sites) if wan else plain) | self.normal
        self._child.ask(_Create(list(sites), wan.mbit_s if wan and wan.uplink else None), bool)
        self.restore([pair for pair in self.normal if pair not in self.conditions])

    def open(self, routes: Sequence[Route]) -> list[int]:
        """Return, for each route, the loopback port that its source must connect to."""
        return self._child.ask(_Open(list(routes)), list[int])

    def change(self, pairs: Iterable[Pair], **fields: float | bool) -> None:
        """Set some fields of `Conditions` on these links."""
        self._apply({p: msgspec.structs.replace(self.conditions[p], **fields) for p in pairs})

    def restore(self, pairs: Iterable[Pair]) -> None:
        self._apply({pair: self.normal[pair] for pair in pairs})

    def sent_bytes(self) -> dict[Pair, int]:
        """What each directed link has carried: all of TCP's payload, TLS included."""
        return dict(self._child.ask(_Count(), list[tuple[Pair, int]]))

    def close(self) -> None:
        self._child.close()

    def _apply(self, conditions: dict[Pair, Conditions]) -> None:
        self.conditions.update(conditions)
        self._child.ask(_Change(list(conditions.items())), bool)


async def _listen(route: Route, links: dict[Pair, Link]) -> int:
    out, back = links[route.source, route.target], links[route.target, route.source]
    listener = socket.create_server((LOOPBACK, 0))
    port: int = listener.getsockname()[1]
    accept = partial(Caller, out, back, LOOPBACK, route.port)
    await asyncio.get_running_loop().create_server(accept, sock=listener)
    return port


async def _serve() -> None:
    requests = asyncio.StreamReader(limit=2**24)
    await asyncio.get_running_loop().connect_read_pipe(
        lambda: asyncio.StreamReaderProtocol(requests), sys.stdin
    )
    decoder = msgspec.json.Decoder(_Create | _Open | _Change | _Count)
    uplinks: dict[str, Uplink] = {}
    links: dict[Pair, Link] = {}
    async for line in requests:
        answer: object = True
        match decoder.decode(line):
            case _Create(sites, uplink_mbit_s):
                uplinks = {site: Uplink(uplink_mbit_s) for site in sites} | uplinks
                links = {(a, b): Link(uplinks[a]) for a, b in permutations(sites, 2)} | links
            case _Open(routes):
                answer = [await _listen(route, links) for route in routes]
            case _Change(changes):
                for pair, conditions in changes:
                    links[pair].change(conditions)
            case _Count():
                answer = [(pair, link.sent_bytes) for pair, link in links.items()]
        send_answer(answer)


if __name__ == "__main__":
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(most_files, 2**16), most_files))
    uvloop.run(_serve())
