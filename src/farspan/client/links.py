"""A client's HTTPS connections to the nodes of its site, and one request on one of them."""

import http.client
import os
import selectors
import socket
import ssl
import tempfile
import threading
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import closing, contextmanager, nullcontext, suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from farspan.config import Profile, split_address
from farspan.errors import BadInput, FarspanError, Forbidden, Unavailable
from farspan.transport.api import Failure

CONNECT_TIMEOUT_S = 3.0
MAX_IDLE_PER_NODE = 32
MAX_IDLE_S = 30.0  # a node closes a connection after twice this, and a firewall may hide that
PULSE_S = 1.5  # a request that takes longer checks that its node lives, and waits this long to hear


class Request(NamedTuple):
    verb: str
    path: str
    buffers: Sequence[memoryview]
    headers: Mapping[str, str]
    timeout_s: float


class Reply(NamedTuple):
    body: bytes
    headers: http.client.HTTPMessage
    address: str  # of the node that answered


class Links:
    """Keeps idle connections for any number of threads."""

    def __init__(self, path: Path, profile: Profile) -> None:
        self.profile = path
        self.context = _context(path, profile)
        self._lock = threading.Lock()
        self._idle: dict[str, list[tuple[http.client.HTTPSConnection, float]]] = {}
        self._pid = os.getpid()

    def borrow(self, address: str) -> http.client.HTTPSConnection:
        if self._pid != os.getpid():  # a forked child must not share its parent's TLS streams
            self._pid, self._lock, self._idle = os.getpid(), threading.Lock(), {}
        with self._lock:
            idle = self._idle.get(address, [])
            while idle:
                link, until_s = idle.pop()
                if time.monotonic() < until_s and _still_open(link):
                    return link
                link.close()
        return self._new(address, CONNECT_TIMEOUT_S)

    def give_back(self, address: str, link: http.client.HTTPSConnection) -> None:
        with self._lock:
            idle = self._idle.setdefault(address, [])
            if link.sock is not None and len(idle) < MAX_IDLE_PER_NODE:
                idle.append((link, time.monotonic() + MAX_IDLE_S))
                return
        link.close()

    def is_silent(self, address: str) -> bool:
        try:
            with closing(self._new(address, PULSE_S)) as link:
                link.request("GET", "/v1/whoami")
                link.getresponse()
        except (OSError, http.client.HTTPException) as error:
            return isinstance(error, TimeoutError)
        return False

    def close(self, address: str | None = None) -> None:
        """Close the idle connections to one node, or to all."""
        with self._lock:
            idle = [self._idle.pop(each, []) for each in ([address] if address else [*self._idle])]
        for links in idle:
            for link, _ in links:
                link.close()

    def _new(self, address: str, timeout_s: float) -> http.client.HTTPSConnection:
        host, port = split_address(address)
        return http.client.HTTPSConnection(host, port, timeout=timeout_s, context=self.context)


class Exchange:
    """One request to one node. A broken or silent connection is `Unavailable`."""

    def __init__(self, links: Links, address: str, request: Request) -> None:
        self.address = address
        self.started_s = time.monotonic()
        self._links = links
        self._request = request
        self._link = links.borrow(address)
        self.connected = self._link.sock is not None
        self._sent = False

    def answers_within(self, seconds: float) -> bool:
        """Send a small request on an open connection, and see whether `finish` would be quick."""
        self._link.sock.settimeout(self._request.timeout_s)
        with suppress(OSError):  # `finish` finds the connection broken too
            self._send()
        with selectors.DefaultSelector() as selector:
            selector.register(self._link.sock, selectors.EVENT_READ)
            return bool(selector.select(seconds))

    def finish(self, watched: bool = False) -> Reply:
        """The successful answer, or its error. If `watched`, a frozen node is given up early."""
        link, just_shook_hands = self._link, False
        try:
            if not self.connected:
                link.connect()
                just_shook_hands = True
            with self._while_alive(link.sock) if watched else nullcontext():
                if not self._sent:
                    link.sock.settimeout(self._request.timeout_s)
                    self._send()
                response = link.getresponse()
                body = response.read()
        except BaseException as error:
            link.close()
            if isinstance(error, TimeoutError):  # whatever cut this one has cut the idle ones too
                self._links.close(self.address)
            if just_shook_hands and isinstance(error, ssl.SSLError | ConnectionError):
                raise Unavailable(f"it hung up, and may not trust {self._links.profile}") from error
            if isinstance(error, OSError | http.client.HTTPException):
                raise Unavailable(str(error) or type(error).__name__) from error
            raise
        self._links.give_back(self.address, link)
        if response.status >= 400:
            raise _error(response.status, body)
        return Reply(body, response.headers, self.address)

    def _send(self) -> None:
        request, self._sent = self._request, True
        self._link.request(request.verb, request.path, request.buffers or None, request.headers)

    @contextmanager
    def _while_alive(self, sock: socket.socket) -> Iterator[None]:
        """Break off a request to a machine that died without closing its connections."""
        done, dead = threading.Event(), threading.Event()

        def watch() -> None:
            while not done.wait(PULSE_S):
                if self._links.is_silent(self.address) and not done.is_set():
                    dead.set()
                    with suppress(OSError):
                        socket.socket.shutdown(sock, socket.SHUT_RDWR)  # beneath TLS
                    return

        threading.Thread(target=watch, name="farspan pulse", daemon=True).start()
        try:
            yield
        except (OSError, http.client.HTTPException) as error:
            if dead.is_set():
                raise TimeoutError("it has stopped answering") from error
            raise
        finally:
            done.set()


def _context(path: Path, profile: Profile) -> ssl.SSLContext:
    """Only the site's nodes hold server certificates, so their host names need no check."""
    if profile.expires and profile.expires.timestamp() < time.time():
        raise Forbidden(f"{path} expired on {profile.expires:%Y-%m-%d}; ask for a new profile")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    try:
        context.load_verify_locations(cadata=profile.authority)
        if profile.credentials.encode() in path.read_bytes():
            context.load_cert_chain(path)
        else:  # JSON has escaped the lines, and OpenSSL reads a key only from a file
            with tempfile.TemporaryDirectory() as private:
                Path(private, "key.pem").write_text(profile.credentials)
                context.load_cert_chain(Path(private, "key.pem"))
    except (ssl.SSLError, ValueError) as error:
        raise BadInput(f"the credentials in {path} are damaged: {error}") from error
    return context


def _still_open(link: http.client.HTTPSConnection) -> bool:
    link.sock.setblocking(False)
    try:
        link.sock.recv(1)
    except OSError as error:
        return isinstance(error, ssl.SSLWantReadError)
    return False


def _error(status: int, body: bytes) -> FarspanError:
    try:
        return msgspec.json.decode(body, type=Failure).rebuild()
    except msgspec.DecodeError:
        return FarspanError(f"HTTP status {status}: {body[:200].decode(errors='replace')}")
