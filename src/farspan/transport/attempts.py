"""Which attempt at a client's request a node is serving.

A client that gives up on one node repeats its request at another. The first copy may still arrive,
after the client's later requests, and would then undo them. So the site log refuses an attempt
once it has taken a later one.
"""

import re
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

from farspan.errors import BadInput, Unavailable
from farspan.transport.api import ATTEMPT_HEADER

REMEMBERED = 4096  # requests that were repeated

Attempt = tuple[str, int]  # the request's id, and how many attempts came before

# A list, since tasks that a request starts inherit it, and may outlive the request.
_serving: ContextVar[list[Attempt]] = ContextVar("attempt")


@contextmanager
def serving(header: str | None) -> Iterator[None]:
    found = re.fullmatch(r"([\w-]{1,64}) ([0-9]{1,9})", header or "", re.ASCII)
    if header is not None and not found:
        raise BadInput(f"{ATTEMPT_HEADER} is {header[:80]!r}, not a request's id and a number")
    _serving.set(held := [(found[1], int(found[2]))] if found else [])
    try:
        yield
    finally:
        held.clear()


def current() -> Attempt | None:
    return next(iter(_serving.get([])), None)


def admit(latest: dict[str, int], attempt: Attempt, _entry: object) -> None:
    """The `apply` of the site log's table of repeated requests."""
    request, number = attempt
    if number < latest.get(request, 0):
        raise Unavailable("the client has given this attempt up, and repeated its request")
    if number:
        latest[request] = number
        if len(latest) > REMEMBERED:
            del latest[next(iter(latest))]
