"""A client's connection to one site. Any of the site's nodes can answer any request."""

import http.client
import os
import random
import socket
import ssl
import tempfile
import threading
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import closing, contextmanager, nullcontext, suppress
from pathlib import Path
from typing import Any, NamedTuple, Self, TypeVar, overload
from urllib.parse import quote, urlencode

import msgspec

from farspan.config import Profile, read_file, split_address
from farspan.errors import BadInput, FarspanError, Forbidden, Unavailable
from farspan.transport.api import Failure

PROFILE_VARIABLE = "FARSPAN_PROFILE"
CONNECT_TIMEOUT_S = 3.0
FIRST_PAUSE_S = 0.02
LONGEST_PAUSE_S = 0.5
MAX_IDLE_PER_NODE = 32
AVOID_BUSY_S = 1.0  # for how long a node that failed is tried last
AVOID_SILENT_S = 30.0
PULSE_S = 1.5  # a write that takes longer checks that its node lives, and waits this long to hear

T = TypeVar("T")


class Reply(NamedTuple):
    body: bytes
    headers: http.client.HTTPMessage
    address: str  # of the node that answered


def url(*segments: object) -> str:
    """``/v1/`` and then the segments, each quoted so that it stays one segment."""
    return "/v1/" + "/".join(quote(str(segment), safe="") for segment in segments)


class Connection:
    """Sends requests from any number of threads, and rides out the loss of nodes.

    A request that meets `Unavailable` or a dead node is sent again to the next node, until
    ``retry_s`` has passed. So every request must be safe to repeat. ``timeout_s`` is how long one
    node may stay silent. Without a ``profile``, the file is named by ``$FARSPAN_PROFILE``.
    """

    def __init__(
        self, profile: str | Path | None = None, *, retry_s: float = 60.0, timeout_s: float = 15.0
    ) -> None:
        profile = profile or os.environ.get(PROFILE_VARIABLE)
        if not profile:
            raise BadInput(f"no profile: pass --profile FILE or set {PROFILE_VARIABLE}")
        self.profile = Path(profile)
        settings = read_file(self.profile, Profile)
        self.site = settings.site
        self.addresses = settings.addresses
        self.retry_s = retry_s
        self.timeout_s = timeout_s
        self._context = _context(self.profile, settings)
        self._lock = threading.Lock()
        self._idle: dict[str, list[http.client.HTTPSConnection]] = {}
        self._pid = os.getpid()
        self._avoid_until_s: dict[str, float] = {}
        self._first = random.SystemRandom().randrange(len(self.addresses))

    def request(
        self,
        verb: str,
        path: str,
        *,
        json: object = None,
        body: Any = None,
        query: Mapping[str, object] | None = None,
        headers: Mapping[str, str] | None = None,
        timeout_s: float | None = None,
        retry_s: float | None = None,
        spread: int = 0,
        address: str | None = None,
    ) -> Reply:
        """Send a request, and return its successful answer or raise its error.

        ``body`` is a contiguous buffer or a list of them. Query values of None are left out.
        ``spread`` picks which node is tried first, to share a series of requests among them, and
        ``address`` allows one node only.
        """
        headers = dict(headers or {})
        if json is not None:
            body = msgspec.json.encode(json)
            headers["Content-Type"] = "application/json"
        buffers = _buffers(body)
        if buffers or verb != "GET":
            headers["Content-Length"] = str(sum(buffer.nbytes for buffer in buffers))
        if fields := {name: value for name, value in (query or {}).items() if value is not None}:
            path += "?" + urlencode(fields, doseq=True)
        deadline = time.monotonic() + (self.retry_s if retry_s is None else retry_s)
        pause_s = FIRST_PAUSE_S
        watched = verb == "PUT" and not address
        while True:
            errors: dict[str, Unavailable] = {}
            for target in [address] if address else self._in_order(spread):
                try:
                    return self._attempt(target, verb, path, buffers, headers, timeout_s, watched)
                except Unavailable as error:
                    errors[target] = error
                    silent = isinstance(error.__cause__, TimeoutError)
                    avoid_s = AVOID_SILENT_S if silent else AVOID_BUSY_S
                    self._avoid_until_s[target] = time.monotonic() + avoid_s
            causes = "; ".join(f"{target}: {error}" for target, error in errors.items())
            if all(isinstance(e.__cause__, ssl.SSLCertVerificationError) for e in errors.values()):
                raise Forbidden(f"{self.profile} does not trust site {self.site} ({causes})")
            if time.monotonic() + pause_s > deadline:
                answers = {None if error.__cause__ else str(error) for error in errors.values()}
                if len(errors) > 1 and len(answers) == 1 and (answer := answers.pop()):
                    raise Unavailable(f"every node of site {self.site} answers: {answer}")
                raise Unavailable(f"site {self.site} is unavailable ({causes})")
            watched = False  # every node may be merely overloaded
            time.sleep(pause_s)
            pause_s = min(2 * pause_s, LONGEST_PAUSE_S)

    @overload
    def call(self, verb: str, path: str, answer: type[T], **options: Any) -> T: ...
    @overload
    def call(self, verb: str, path: str, answer: Any = Any, **options: Any) -> Any: ...
    def call(self, verb: str, path: str, answer: Any = Any, **options: Any) -> Any:
        """Like `request`, for an answer in JSON of the given type."""
        reply = self.request(verb, path, **options)
        try:
            return msgspec.json.decode(reply.body or b"null", type=answer)
        except msgspec.DecodeError as error:
            raise FarspanError(f"cannot read {reply.address}'s answer to {path}: {error}") from None

    def close(self) -> None:
        with self._lock:
            idle, self._idle = self._idle, {}
        for links in idle.values():
            for link in links:
                link.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _in_order(self, spread: int) -> list[str]:
        first, now_s = (self._first + spread) % len(self.addresses), time.monotonic()
        return sorted(
            self.addresses[first:] + self.addresses[:first],
            key=lambda address: max(now_s, self._avoid_until_s.get(address, now_s)),
        )

    def _attempt(
        self,
        address: str,
        verb: str,
        path: str,
        buffers: Sequence[memoryview],
        headers: Mapping[str, str],
        timeout_s: float | None,
        watched: bool,
    ) -> Reply:
        link = self._borrow(address)
        just_shook_hands = False
        try:
            if link.sock is None:
                link.connect()
                just_shook_hands = True
            link.sock.settimeout(timeout_s or self.timeout_s)
            with self._while_alive(address, link.sock) if watched else nullcontext():
                link.request(verb, path, buffers or None, headers)
                response = link.getresponse()
                body = response.read()
        except BaseException as error:
            link.close()
            if just_shook_hands and isinstance(error, ssl.SSLError | ConnectionError):
                raise Unavailable(f"it hung up, and may not trust {self.profile}") from error
            if isinstance(error, OSError | http.client.HTTPException):
                raise Unavailable(str(error) or type(error).__name__) from error
            raise
        self._give_back(address, link)
        if response.status >= 400:
            raise _error(response.status, body)
        return Reply(body, response.headers, address)

    @contextmanager
    def _while_alive(self, address: str, sock: socket.socket) -> Iterator[None]:
        """Break off a request to a machine that died without closing its connections."""
        done, dead = threading.Event(), threading.Event()

        def watch() -> None:
            while not done.wait(PULSE_S):
                if self._is_silent(address) and not done.is_set():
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

    def _is_silent(self, address: str) -> bool:
        try:
            with closing(self._new_link(address, PULSE_S)) as link:
                link.request("GET", url("whoami"))
                link.getresponse()
        except (OSError, http.client.HTTPException) as error:
            return isinstance(error, TimeoutError)
        return False

    def _borrow(self, address: str) -> http.client.HTTPSConnection:
        if self._pid != os.getpid():  # a forked child must not share its parent's TLS streams
            self._pid, self._lock, self._idle = os.getpid(), threading.Lock(), {}
        with self._lock:
            idle = self._idle.get(address, [])
            while idle:
                link = idle.pop()
                if _still_open(link):
                    return link
                link.close()
        return self._new_link(address, CONNECT_TIMEOUT_S)

    def _new_link(self, address: str, timeout_s: float) -> http.client.HTTPSConnection:
        host, port = split_address(address)
        return http.client.HTTPSConnection(host, port, timeout=timeout_s, context=self._context)

    def _give_back(self, address: str, link: http.client.HTTPSConnection) -> None:
        with self._lock:
            idle = self._idle.setdefault(address, [])
            if link.sock is not None and len(idle) < MAX_IDLE_PER_NODE:
                idle.append(link)
                return
        link.close()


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


def _buffers(body: Any) -> list[memoryview]:
    parts = [] if body is None else body if isinstance(body, list | tuple) else [body]
    views = (memoryview(part) for part in parts)
    return [view.cast("B") for view in views if view.nbytes]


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
