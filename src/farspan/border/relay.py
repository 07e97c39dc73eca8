"""Passes the bytes of a connection between two other sites, which cannot reach each other.

Their TLS runs from end to end, so this site can neither read nor forge what it passes. It adds no
byte of its own, so each end knows the cost of both hops, and pays it before it sends.
"""

import asyncio
import contextlib
import secrets
import socket
from collections import Counter, defaultdict, deque
from typing import Annotated, NamedTuple

from msgspec import Meta, Struct

from farspan.border.api import Crossing
from farspan.border.ledger import Ledger
from farspan.concurrency import race
from farspan.errors import Unavailable
from farspan.failpoints import failpoint
from farspan.sitelog.host import Host
from farspan.specs import Name
from farspan.transport import sockets
from farspan.transport.api import Method

GREETING = b"FSPNrly1"  # followed by the pass, and then by the ends' TLS
PASS_BYTES = 16
PASS_LASTS_S = 20.0
MAX_TUNNELS = 4  # from one site to another; the oldest makes way
CHUNK_BYTES = 256 * 2**10
LEDGER_S = 1.0  # what passes in this time is one line


class RelayRequest(Struct, frozen=True, array_like=True):
    target: Name
    job: Name | None


class RelayOffer(Struct, frozen=True, array_like=True):
    """Lets its holder open one tunnel to the target's gateway."""

    secret: Annotated[bytes, Meta(min_length=PASS_BYTES, max_length=PASS_BYTES)]
    bytes_per_s: Annotated[float, Meta(gt=0)] | None  # from the target to the relay


RELAY = Method[RelayRequest, RelayOffer]("border.relay", RelayRequest, RelayOffer)


class _Pass(NamedTuple):
    source: str
    target: str
    connecting: asyncio.Task[socket.socket | None]


class Relay:
    """A tunnel outlasts this node's leadership, since it needs nothing of the site log."""

    def __init__(self, host: Host, ledger: Ledger) -> None:
        self._host = host
        self._ledger = ledger
        self._passes: dict[bytes, _Pass] = {}
        self._tunnels: defaultdict[tuple[str, str], deque[asyncio.Event]] = defaultdict(deque)
        self._unrecorded: Counter[tuple[str, str]] = Counter()
        host.rpc.raw_handlers[GREETING] = self._serve

    def issue(self, source: str, target: str, node: str) -> bytes:
        """A pass for one tunnel. The far hop connects meanwhile."""
        secret = secrets.token_bytes(PASS_BYTES)
        connecting = self._host.spawn(_connect(self._host.config.peers[target][node]))
        self._passes[secret] = _Pass(source, target, connecting)
        asyncio.get_running_loop().call_later(PASS_LASTS_S, self._expire, secret)
        return secret

    def _expire(self, secret: bytes) -> None:
        unused = self._passes.pop(secret, None)
        if unused and not unused.connecting.cancelled() and (far := unused.connecting.result()):
            far.close()

    async def _serve(self, near: socket.socket) -> None:
        async with asyncio.timeout(PASS_LASTS_S):
            secret = await sockets.read_exactly(near, PASS_BYTES)
        if secret not in self._passes:
            return
        source, target, connecting = self._passes.pop(secret)
        if (far := await connecting) is None:
            return
        for sock in (near, far):
            sockets.tune_for_distance(sock)
        tunnels, replaced = self._tunnels[source, target], asyncio.Event()
        tunnels.append(replaced)
        if len(tunnels) > MAX_TUNNELS:
            tunnels[-MAX_TUNNELS - 1].set()
        try:
            with far, contextlib.suppress(Unavailable):
                await race(
                    self._pass_on(near, far, source, target),
                    self._pass_on(far, near, target, source),
                    replaced.wait(),
                )
        finally:
            tunnels.remove(replaced)

    async def _pass_on(
        self, inward: socket.socket, outward: socket.socket, source: str, target: str
    ) -> None:
        loop = asyncio.get_running_loop()
        while chunk := await loop.sock_recv(inward, CHUNK_BYTES):
            failpoint("border.before_relay")
            if not self._unrecorded:
                loop.call_later(LEDGER_S, self._record)
            self._unrecorded[source, target] += len(chunk)
            await loop.sock_sendall(outward, chunk)
            await asyncio.sleep(0)  # neither call yields on a fast link

    def _record(self) -> None:
        now_us = self._host.clock.now_us()
        for (source, target), size_bytes in self._unrecorded.items():
            kind = f"from:{source}"
            self._ledger.note(
                Crossing(
                    time_us=now_us, direction="relayed", peer=target, kind=kind, bytes=size_bytes
                )
            )
        self._unrecorded.clear()


async def _connect(address: str) -> socket.socket | None:
    try:
        sock = await sockets.connect(address)
    except OSError:
        return None
    sockets.keep_alive(sock)
    return sock
