"""A client's connection to one site. Any of the site's nodes can answer any request."""

import itertools
import os
import queue
import re
import secrets
import ssl
import threading
import time
from collections.abc import Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any, Self, TypeVar, overload
from urllib.parse import quote, urlencode

import msgspec

from farspan.client.links import Exchange, Links, Reply, Request
from farspan.compatible import decode_answer, encode
from farspan.config import Profile, read_file
from farspan.errors import BadInput, FarspanError, Forbidden, Unavailable, Unreachable
from farspan.transport.api import ATTEMPT_HEADER
from farspan.transport.patience import Patience

__all__ = ["HEDGED_ITEMS", "PROFILE_VARIABLE", "Connection", "Reply", "Untrusted", "url"]

PROFILE_VARIABLE = "FARSPAN_PROFILE"
FIRST_PAUSE_S = 0.02
LONGEST_PAUSE_S = 0.5
AVOID_BUSY_S = 1.0  # for how long a node that failed is tried last
AVOID_SILENT_S = 30.0
HEDGED_ITEMS = 512  # a lookup of no more takes milliseconds

T = TypeVar("T")


def url(*segments: object) -> str:
    """``/v1/`` and then the segments, each quoted so that it stays one segment."""
    return "/v1/" + "/".join(quote(str(segment), safe="") for segment in segments)


class Untrusted(Forbidden):
    """No node that was asked has a certificate that the profile accepts."""


class Connection:
    """Sends requests from any number of threads, and rides out the loss of nodes.

    A request that meets `Unavailable` or a dead node is sent again to the next node, until
    ``retry_s`` has passed. So every request must be safe to repeat. ``timeout_s`` is how long one
    node may stay silent. Without a ``profile``, the file is named by ``$FARSPAN_PROFILE``.
    Unless it ``waits_for_sites``, a request that needs a site that is down is not sent again.
    """

    def __init__(
        self,
        profile: str | Path | None = None,
        *,
        retry_s: float = 60.0,
        timeout_s: float = 15.0,
        waits_for_sites: bool = True,
    ) -> None:
        profile = profile or os.environ.get(PROFILE_VARIABLE)
        if not profile:
            raise BadInput(f"no profile: pass --profile FILE or set {PROFILE_VARIABLE}")
        self.profile = Path(profile)
        self._file = self.profile.absolute()
        self._settings = settings = read_file(self.profile, Profile)
        self.site = settings.site
        self.addresses = settings.addresses
        self.retry_s = retry_s
        self.timeout_s = timeout_s
        self.waits_for_sites = waits_for_sites
        self._links = Links(self.profile, settings)
        self._avoid_until_s: dict[str, float] = {}
        self._salt = secrets.token_hex(8)
        self._patience = Patience()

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
        hedge: bool = False,
    ) -> Reply:
        """Send a request, and return its successful answer or raise its error.

        ``body`` is a contiguous buffer or a list of them. Query values of None are left out.
        ``spread`` picks which node is tried first, to share a series of requests among them, and
        ``address`` allows one node only. ``hedge`` is for reads that take milliseconds: if a node
        is late, the next is asked too, and the first answer counts.
        """
        headers = dict(headers or {})
        if json is not None:
            body = encode(json)
            headers["Content-Type"] = "application/json"
        buffers = _buffers(body)
        if buffers or verb != "GET":
            headers["Content-Length"] = str(sum(buffer.nbytes for buffer in buffers))
        if fields := {name: value for name, value in (query or {}).items() if value is not None}:
            path += "?" + urlencode(fields, doseq=True)
        deadline = time.monotonic() + (self.retry_s if retry_s is None else retry_s)
        pause_s = FIRST_PAUSE_S
        request = Request(verb, path, buffers, headers, timeout_s or self.timeout_s)
        attempts, watched = _attempts(request), not address
        while True:
            errors: dict[str, Unavailable] = {}
            targets = [address] if address else self._in_order(spread)
            settings = self._settings
            try:
                if hedge:
                    reply = self._ask_hedged(targets, request, errors)
                else:
                    reply = self._ask_in_turn(targets, attempts, errors, watched)
            except Forbidden:
                if self._is_reissued(settings):
                    continue
                raise
            except Unreachable:
                if not self.waits_for_sites or time.monotonic() + LONGEST_PAUSE_S > deadline:
                    raise
                time.sleep(LONGEST_PAUSE_S)
                continue
            if reply is not None:
                return reply
            if self._is_reissued(settings):
                continue
            causes = "; ".join(f"{target}: {error}" for target, error in errors.items())
            if all(isinstance(e.__cause__, ssl.SSLCertVerificationError) for e in errors.values()):
                raise Untrusted(f"{self.profile} does not trust site {self.site} ({causes})")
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
            return decode_answer(reply.body or b"null", answer)
        except msgspec.DecodeError as error:
            raise FarspanError(f"cannot read {reply.address}'s answer to {path}: {error}") from None

    def close(self) -> None:
        self._links.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _is_reissued(self, used: Profile) -> bool:
        """Whether the file has other keys or nodes for this site by now, which are taken up."""
        with suppress(BadInput, Forbidden):
            settings = read_file(self._file, Profile)
            if settings != self._settings and _authorities(settings) & _authorities(used):
                old, self._links = self._links, Links(self._file, settings)
                if settings.addresses != self._settings.addresses:
                    self.addresses = settings.addresses
                self._settings = settings
                old.close()
        return self._settings != used

    def _in_order(self, spread: int) -> list[str]:
        """Each client has its own order, so a dead node's clients spread over all the others."""
        addresses = sorted(self.addresses, key=lambda address: hash(address + self._salt))
        first, now_s = spread % len(addresses), time.monotonic()
        return sorted(
            addresses[first:] + addresses[:first],
            key=lambda address: max(now_s, self._avoid_until_s.get(address, now_s)),
        )

    def _ask_in_turn(
        self,
        targets: list[str],
        attempts: Iterator[Request],
        errors: dict[str, Unavailable],
        watched: bool,
    ) -> Reply | None:
        for target in targets:
            try:
                return Exchange(self._links, target, next(attempts)).finish(watched)
            except Unreachable:
                raise
            except Unavailable as error:
                errors[target] = self._avoid(target, error)
        return None

    def _ask_hedged(
        self, targets: list[str], request: Request, errors: dict[str, Unavailable]
    ) -> Reply | None:
        """A late exchange ends on a thread of its own, and its node is tried last until then."""
        outcomes: queue.SimpleQueue[tuple[Exchange, Reply | Exception]] = queue.SimpleQueue()
        patience, running = self._patience, 0

        def finish(exchange: Exchange) -> None:
            outcome: Reply | Exception
            try:
                outcome = exchange.finish()
                self._avoid_until_s.pop(exchange.address, None)
            except Unavailable as error:
                outcome = self._avoid(exchange.address, error)
            except Exception as error:
                self._avoid_until_s.pop(exchange.address, None)
                outcome = error
            outcomes.put((exchange, outcome))

        while targets or running:
            wait_s = None
            if targets:
                exchange = Exchange(self._links, targets.pop(0), request)
                inline = exchange.connected and not running
                if inline and exchange.answers_within(patience.wait_s()):
                    finish(exchange)
                else:
                    self._avoid_until_s[exchange.address] = time.monotonic() + AVOID_SILENT_S
                    threading.Thread(target=finish, args=[exchange], daemon=True).start()
                running += 1
                if targets:
                    wait_s = 0 if inline else patience.wait_s(running)
            try:
                exchange, outcome = outcomes.get(timeout=wait_s)
            except queue.Empty:
                continue
            if isinstance(outcome, Reply):
                patience.note(time.monotonic() - exchange.started_s)
                return outcome
            if not isinstance(outcome, Unavailable):
                raise outcome
            errors[exchange.address] = outcome
            running -= 1
        return None

    def _avoid(self, target: str, error: Unavailable) -> Unavailable:
        silent = isinstance(error.__cause__, TimeoutError)
        self._avoid_until_s[target] = time.monotonic() + (
            AVOID_SILENT_S if silent else AVOID_BUSY_S
        )
        return error


def _authorities(profile: Profile) -> set[str]:
    """These tell a site from another of its name. One that is being replaced is still listed."""
    return set(re.findall("BEGINCERTIFICATE-+([^-]+)", "".join(profile.authority.split())))


def _attempts(request: Request) -> Iterator[Request]:
    """Numbered, so that one which arrives after its repeat changes nothing."""
    name = secrets.token_hex(8)
    for number in itertools.count():
        header = {} if request.verb == "GET" else {ATTEMPT_HEADER: f"{name} {number}"}
        yield request._replace(headers={**request.headers, **header})


def _buffers(body: Any) -> list[memoryview]:
    parts = [] if body is None else body if isinstance(body, list | tuple) else [body]
    views = (memoryview(part) for part in parts)
    return [view.cast("B") for view in views if view.nbytes]
