"""Finds another site's gateway and connects to it, paying for both directions."""

import asyncio
import contextlib
import http.client
import io
import socket
import struct
import sys
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from farspan.border.channel import READ_BUFFER_BYTES
from farspan.border.customs import Customs
from farspan.border.frames import PROTOCOL
from farspan.border.meter import Meter, Purpose
from farspan.border.tasks import wait_at_most
from farspan.config import split_address
from farspan.errors import FarspanError, Unavailable
from farspan.sitelog.host import Host
from farspan.transport import sockets

PATH = "/v1/border"
GATEWAY_HEADER = "Farspan-Gateway"

HANDSHAKE_BYTES = 6 * 2**10  # an upper bound, paid first; what is not used is given back
GOODBYE_BYTES = 64  # a TLS alert that may follow a failed attempt
STAGGER_S = 2.0  # an attempt gets this long before the next node is tried beside it
MAX_ATTEMPTS = 3
FULL_STAGGER_S = 15.0  # with all attempts hanging, the oldest makes way after this long
HANDSHAKE_TIMEOUT_S = 60.0  # long, because waiting is free and trying again is not
MIN_PAUSE_S = 0.1
MAX_PAUSE_S = 3.0

_TCP_INFO_BYTES = struct.Struct("=120xQQ")  # Linux's tcpi_bytes_acked and tcpi_bytes_received


class Connected(NamedTuple):
    node: str
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter


class Dialler:
    """`payer` names the meter that an attempt is charged to."""

    def __init__(self, host: Host, customs: Customs, payer: Callable[[], Meter]) -> None:
        self.problem: str | None = None
        self._host = host
        self._customs = customs
        self._payer = payer
        self._peer = customs.peer
        self._addresses = host.config.peers[customs.peer]
        self._nodes = deque(self._addresses)  # in the order to try them
        self._news = asyncio.Event()

    def prefer(self, node: str | None) -> None:
        """Try this node next, and at once."""
        self._move(node, self._nodes.appendleft)
        self._news.set()

    async def dial(self, avoid: str | None) -> Connected:
        """Try the site's nodes in turn, and follow their word on who leads, until one accepts."""
        attempts: dict[asyncio.Task[Connected | str | None], str] = {}
        failures = 0
        self._move(avoid, self._nodes.append)
        try:
            while True:
                if not any(task.done() for task in attempts):
                    self._news.clear()
                node = next((node for node in self._nodes if node not in attempts.values()), None)
                if node is not None and not self._news.is_set():
                    if len(attempts) >= MAX_ATTEMPTS:
                        oldest = next(iter(attempts))
                        oldest.cancel()
                        del attempts[oldest]
                    self._move(node, self._nodes.append)
                    attempts[task := asyncio.create_task(self._attempt(node))] = node
                    task.add_done_callback(lambda task: None if task.cancelled() else self._news.set())
                full = len(attempts) >= MAX_ATTEMPTS
                await wait_at_most(self._news, FULL_STAGGER_S if full else STAGGER_S)
                failed = [task for task in attempts if task.done()]
                for task in failed:
                    node = attempts.pop(task)
                    outcome = task.result()
                    if isinstance(outcome, Connected):
                        self.problem = None
                        self.prefer(node)
                        return outcome
                    self._move(outcome, self._nodes.appendleft)
                    failures += 1
                if failed and failures > MAX_ATTEMPTS:
                    self._news.clear()
                    pause_s = min(MAX_PAUSE_S, MIN_PAUSE_S * (failures - MAX_ATTEMPTS))
                    await wait_at_most(self._news, pause_s)
        finally:
            for task in attempts:
                if not task.cancel() and isinstance(spare := task.result(), Connected):
                    spare.writer.transport.abort()

    def _move(self, node: str | None, place: Callable[[str], None]) -> None:
        if node is not None and node in self._nodes:
            self._nodes.remove(node)
            place(node)

    async def _attempt(self, node: str) -> Connected | str | None:
        """A connection, or else the node that this one takes for the gateway."""
        host, port = split_address(self._addresses[node])
        try:
            with socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET) as sock:
                sock.setblocking(False)
                sockets.tune(sock)
                async with asyncio.timeout(sockets.CONNECT_TIMEOUT_S):
                    await asyncio.get_running_loop().sock_connect(sock, (host, port))
                return await self._pay_and_greet(node, sock)
        except (OSError, EOFError, ValueError, http.client.HTTPException, FarspanError) as error:
            self.problem = f"node {node}: {str(error) or type(error).__name__}"
            return None

    async def _pay_and_greet(self, node: str, sock: socket.socket) -> Connected | str | None:
        meter = self._payer()
        await meter.spend(self._peer, HANDSHAKE_BYTES, Purpose.UPKEEP)
        used_bytes = HANDSHAKE_BYTES  # stands if the attempt is abandoned with bytes in flight
        try:
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
                try:
                    outcome = await self._greet(node, sock)
                except (OSError, EOFError):
                    used_bytes = _carried_bytes(sock) + GOODBYE_BYTES
                    raise
            used_bytes = _carried_bytes(sock) + GOODBYE_BYTES
            return outcome
        finally:
            meter.adjust(self._peer, used_bytes - HANDSHAKE_BYTES)
            self._customs.note_upkeep(meter, "handshake", used_bytes)

    async def _greet(self, node: str, sock: socket.socket) -> Connected | str | None:
        identity = self._host.rpc.identity
        reader, writer = await asyncio.open_connection(
            sock=sock.dup(),
            ssl=identity.client_context(self._peer),
            server_hostname="",
            ssl_handshake_timeout=HANDSHAKE_TIMEOUT_S,
            limit=READ_BUFFER_BYTES,
        )
        with contextlib.ExitStack() as on_failure:
            on_failure.callback(writer.transport.abort)
            tls = writer.get_extra_info("ssl_object")
            who = identity.caller(tls and tls.getpeercert(binary_form=True))
            if who.site != self._peer or "peer" not in who.roles:
                raise Unavailable(f"{who.name} of site {who.site} answered")
            request = f"GET {PATH} HTTP/1.1\r\nHost: {self._peer}\r\nUpgrade: {PROTOCOL}\r\n\r\n"
            writer.write(request.encode())
            try:
                status, _, rest = (await reader.readuntil(b"\r\n\r\n")).partition(b"\r\n")
            except asyncio.LimitOverrunError as error:
                raise Unavailable("its answer is not HTTP") from error
            if status.startswith(b"HTTP/1.1 101 "):
                on_failure.pop_all()
                return Connected(who.name, reader, writer)
            headers = http.client.parse_headers(io.BytesIO(rest))
            size = min(int(headers.get("Content-Length", 0)), HANDSHAKE_BYTES)
            body = (await reader.readexactly(size)).decode(errors="replace")
            self.problem = f"node {node}: {body or status.decode(errors='replace')}"
            return headers.get(GATEWAY_HEADER)


def _carried_bytes(sock: socket.socket) -> int:
    """What the connection has carried both ways, or the bound where the kernel does not tell."""
    if sys.platform == "linux":
        with contextlib.suppress(OSError, struct.error):
            info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO_BYTES.size)
            return sum(_TCP_INFO_BYTES.unpack(info)) or HANDSHAKE_BYTES
    return HANDSHAKE_BYTES
