"""Turns a TCP socket into a connection to another site's gateway, paying for both directions."""

import asyncio
import contextlib
import http.client
import io
import socket
import ssl
import struct
from collections.abc import Callable
from time import monotonic
from typing import NamedTuple

from farspan.border.frames import PROTOCOL
from farspan.border.meter import Payer
from farspan.border.sender import Sender
from farspan.border.streams import READ_BUFFER_BYTES
from farspan.errors import FarspanError, Unavailable
from farspan.transport import sockets
from farspan.transport.identity import Identity

PATH = "/v1/border"
GATEWAY_HEADER = "Farspan-Gateway"
CONNECTION_HEADER = "Farspan-Connection"  # the dialling gateway's term, a number, and any relay
JOIN_HEADER = "Farspan-Join"  # the stream is one more for a connection that is open
JOINED = b"\n"  # then sent by its dialler, who has counted the handshake's bytes: frames may follow
WAITING = b"HTTP/1.1 102 Processing\r\n\r\n"  # the final answer follows once there is a gateway
ACCEPTED = b"HTTP/1.1 101 Switching Protocols\r\n\r\n"

HANDSHAKE_BYTES = 6 * 2**10  # an upper bound, paid first; what is not used is given back
GOODBYE_BYTES = 64  # a TLS alert that may follow a failed attempt, or `JOINED`
LONGEST_GUESS_S = 2.0  # of the round trip: the answer may have waited for an election
TIMEOUT_S = 3600.0  # long, because waiting is free and trying again is not

UNTIMELY = 9, 10  # OpenSSL's codes for a certificate that is not yet valid, or has expired
FAILURES = (OSError, EOFError, ValueError, http.client.HTTPException, FarspanError)

_TCP_INFO_BYTES = struct.Struct("=120xQQ")  # Linux's tcpi_bytes_acked and tcpi_bytes_received


class Connected(NamedTuple):
    node: str
    certificate: bytes
    number: int
    round_trip_s: float  # a first guess
    sender: Sender
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter


class Declined(NamedTuple):
    """A node of the site has answered, but is not its gateway."""

    cause: str
    gateway: str | None


class Handshake:
    """One attempt. `paid_bytes` is its cost on each hop, or the bound while it lasts."""

    def __init__(
        self, identity: Identity, sender: Sender, term: int, number: int, joins: bool = False
    ) -> None:
        self.paid_bytes = 0
        self.on_waiting: Callable[[], None] = lambda: None
        self._identity = identity
        self._sender = sender
        self._term = term
        self._number = number
        self._joins = joins

    async def run(
        self, sock: socket.socket, payer: Payer, preamble: bytes = b""
    ) -> Connected | Declined:
        """Raises one of `FAILURES`. The `preamble` goes first, outside TLS."""
        meter, hops = payer.meter, self._sender.hops
        await meter.spend(hops, HANDSHAKE_BYTES, payer.purpose)
        self.paid_bytes = HANDSHAKE_BYTES  # stands if it is abandoned with bytes in flight
        try:
            async with asyncio.timeout(TIMEOUT_S):
                try:
                    sockets.keep_alive(sock)
                    sock.sendall(preamble)
                    outcome = await self._greet(sock)
                    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 0)
                except (OSError, EOFError):
                    self.paid_bytes = _carried_bytes(sock) + GOODBYE_BYTES
                    raise
            self.paid_bytes = _carried_bytes(sock) + GOODBYE_BYTES
            return outcome
        finally:
            meter.adjust(hops, self.paid_bytes - HANDSHAKE_BYTES)
            self._sender.note_upkeep(meter, "handshake", self.paid_bytes)

    async def _greet(self, sock: socket.socket) -> Connected | Declined:
        peer = self._sender.peer
        try:
            reader, writer = await asyncio.open_connection(
                sock=sock.dup(),
                ssl=self._identity.client_context(peer),
                server_hostname="",
                ssl_handshake_timeout=TIMEOUT_S,
                limit=READ_BUFFER_BYTES,
            )
        except ssl.SSLCertVerificationError as error:
            self._identity.met_untimely |= error.verify_code in UNTIMELY
            raise
        with contextlib.ExitStack() as on_failure:
            on_failure.callback(writer.transport.abort)
            tls = writer.get_extra_info("ssl_object")
            certificate = tls and tls.getpeercert(binary_form=True)
            who = self._identity.caller(certificate)
            if who.site != peer or "peer" not in who.roles:
                raise Unavailable(f"{who.name} of site {who.site} answered")
            asked_at = monotonic()
            via = self._sender.via
            writer.write(upgrade_request(peer, self._term, self._number, via, self._joins))
            while (head := await _read_head(reader)) == WAITING:
                self.on_waiting()
            if head == ACCEPTED:
                on_failure.pop_all()
                trip_s = min(monotonic() - asked_at, LONGEST_GUESS_S)
                return Connected(
                    who.name, certificate, self._number, trip_s, self._sender, reader, writer
                )
            status, _, rest = head.partition(b"\r\n")
            headers = http.client.parse_headers(io.BytesIO(rest))
            size = min(int(headers.get("Content-Length", 0)), HANDSHAKE_BYTES)
            cause = await reader.readexactly(size) or status
            return Declined(cause.decode(errors="replace"), headers.get(GATEWAY_HEADER))


def upgrade_request(
    peer: str, term: int, number: int, via: str | None = None, joins: bool = False
) -> bytes:
    joining = f"{JOIN_HEADER}: 1\r\n" * joins
    return (
        f"GET {PATH} HTTP/1.1\r\nHost: {peer}\r\nUpgrade: {PROTOCOL}\r\n"
        f"{CONNECTION_HEADER}: {term} {number} {via or ''}\r\n{joining}\r\n"
    ).encode()


async def _read_head(reader: asyncio.StreamReader) -> bytes:
    try:
        return await reader.readuntil(b"\r\n\r\n")
    except asyncio.LimitOverrunError as error:
        raise Unavailable("its answer is not HTTP") from error


def _carried_bytes(sock: socket.socket) -> int:
    """What the connection has carried both ways, or the bound where the kernel does not tell."""
    with contextlib.suppress(OSError, struct.error):
        info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO_BYTES.size)
        return sum(_TCP_INFO_BYTES.unpack(info)) or HANDSHAKE_BYTES
    return HANDSHAKE_BYTES
