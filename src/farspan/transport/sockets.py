"""Opening TCP sockets, and the greetings that let several protocols share a node's one port."""

import asyncio
import ipaddress
import socket
import threading
from concurrent.futures import Future
from contextlib import ExitStack, suppress
from functools import cache

from farspan.config import split_address
from farspan.errors import Unavailable

# HTTPS needs no greeting: TLS begins with 0x16. The last byte is the protocol's version.
RPC_GREETING = b"FSPNrpc1"
BULK_GREETING = b"FSPNblk1"
GREETING_BYTES = 8

CONNECT_TIMEOUT_S = 5.0
# Of a closed stream. uvloop raises the middle two, and asyncio may give None for its socket.
CLOSED_ERRORS = OSError, ValueError, RuntimeError, AttributeError
DEAD_PEER_S = 20
DEAD_NODE_S = 7  # within a site. Its kernel answers for a node that is merely busy or paused.
BACKLOG = 1024
TCP_NOTSENT_LOWAT = 25  # Linux has it, even where Python was built without it

_lookups: dict[str, Future[str]] = {}  # the latest of each node's name


def listen(address: str) -> socket.socket:
    host, port = split_address(address)
    try:
        return socket.create_server((host, port), family=_family(host), backlog=BACKLOG)
    except OSError as error:
        raise Unavailable(f"cannot listen on {address}: {error.strerror}") from error


def tune(sock: socket.socket, dead_s: int = DEAD_PEER_S) -> None:
    """Send small writes at once, and notice a peer that vanished without closing."""
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if hasattr(socket, "TCP_USER_TIMEOUT"):
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, dead_s * 1000)


def tune_for_distance(sock: socket.socket) -> bool:
    """Ask for BBR, which neither backs off for a stray loss nor starts slowly after a pause.

    Returns whether the host allows it.
    """
    with suppress(*CLOSED_ERRORS):
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
        return True
    return False


@cache
def has_bbr() -> bool:
    with socket.socket() as sock:
        return tune_for_distance(sock)


def keep_alive(sock: socket.socket, dead_s: int = DEAD_PEER_S) -> None:
    """Probe an idle connection. The probes carry no payload, so no meter counts them."""
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    if hasattr(socket, "TCP_KEEPIDLE"):
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, dead_s // 2)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, max(1, dead_s // 10))


async def connect(address: str) -> socket.socket:
    """A tuned, non-blocking socket. A host's name stands for its first IPv4 address."""
    host, port = split_address(address)
    with ExitStack() as on_failure:
        sock = on_failure.enter_context(socket.socket(_family(host)))
        sock.setblocking(False)
        tune(sock)
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            await asyncio.get_running_loop().sock_connect(sock, (await _resolve(host), port))
        on_failure.pop_all()
    return sock


async def _resolve(host: str) -> str:
    """Each name has one lookup at a time, on a thread of its own, and no answer is kept.

    A lookup cannot be cancelled. In the event loop's few threads, those that wait for another
    site's dead name server would keep this site's nodes from reaching each other.
    """
    with suppress(ValueError):
        return str(ipaddress.ip_address(host))
    lookup = _lookups.get(host)
    if lookup is None or lookup.done():
        lookup = Future()
        lookup.set_running_or_notify_cancel()  # so a caller that gives up leaves it to the others
        threading.Thread(target=_look_up, args=(host, lookup), daemon=True).start()
        _lookups[host] = lookup
    return await asyncio.wrap_future(lookup)


def _look_up(host: str, lookup: Future[str]) -> None:
    try:
        *_, address = socket.getaddrinfo(host, None, socket.AF_INET, socket.SOCK_STREAM)[0]
        lookup.set_result(str(address[0]))
    except (OSError, UnicodeError) as error:
        lookup.set_exception(error)


async def dial(address: str, greeting: bytes) -> socket.socket:
    """Connect to a node of this site and greet it."""
    with ExitStack() as on_failure:
        sock = on_failure.enter_context(await connect(address))
        tune(sock, DEAD_NODE_S)
        keep_alive(sock, DEAD_NODE_S)
        sock.sendall(greeting)  # an empty buffer takes it at once
        on_failure.pop_all()
    return sock


class Watched(socket.socket):
    """Stays registered with the event loop from one wait to the next, which saves system calls."""

    def __init__(self, sock: socket.socket) -> None:
        """Takes over the connection of `sock`."""
        super().__init__(fileno=sock.detach())
        self.setblocking(False)
        self._loop = asyncio.get_running_loop()
        self._waiter: asyncio.Future[None] | None = None  # the last one, while it is registered

    def readable(self) -> asyncio.Future[None]:
        """For one waiter at a time. A read may still find nothing."""
        if self._waiter is None:
            self._loop.add_reader(self.fileno(), self._wake)
        self._waiter = self._loop.create_future()
        return self._waiter

    def close(self) -> None:
        self._unregister()
        super().close()

    def _wake(self) -> None:
        if self._waiter is not None and not self._waiter.done():
            self._waiter.set_result(None)
        else:  # nobody reads, so the loop would call this without end
            self._unregister()

    def _unregister(self) -> None:
        if self._waiter is not None:
            self._loop.remove_reader(self.fileno())
            self._waiter = None


async def read_exactly(sock: socket.socket, count: int) -> bytes:
    """Read a few bytes from a non-blocking socket, and none past them."""
    data = b""
    while len(data) < count:
        await until_readable(sock)
        more = sock.recv(count - len(data))
        if not more:
            raise ConnectionResetError("the connection was closed")
        data += more
    return data


async def until_readable(sock: socket.socket) -> None:
    loop = asyncio.get_running_loop()
    readable = asyncio.Event()
    descriptor = sock.fileno()
    loop.add_reader(descriptor, readable.set)
    try:
        await readable.wait()
    finally:
        loop.remove_reader(descriptor)


def _family(host: str) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in host else socket.AF_INET
