"""Who waits on a link, and so who pays for keeping it up."""

import contextlib
import math
from collections.abc import Callable, Iterator
from time import monotonic
from typing import NamedTuple

from farspan.border.api import Purpose
from farspan.border.messages import MessageName
from farspan.border.meter import Meter, Payer
from farspan.border.requester import Receiver, Requester

WARM_S = 10.0  # how long a link with no other demand tries to connect
LINGER_S = 5.0  # the same after a call gave up, since its caller is likely to try again


class _Caller(NamedTuple):
    job: str | None
    purpose: Purpose
    since: float


class Demand:
    """The messages that jobs want from one site, and the calls that are open to it."""

    def __init__(self, meter_of: Callable[[str | None], Meter]) -> None:
        self.wanted: dict[Receiver, dict[MessageName, Requester | None]] = {}
        """Each message, and the connection on which it has been asked for."""
        self.most_wanted: dict[Receiver, int] = {}  # at one time
        self.moved_at = monotonic()  # when a message was last wanted or received
        self._meter_of = meter_of
        self._callers: list[_Caller] = []
        self._warm_until: dict[str | None, float] = {}

    def warm(self, job: str | None, seconds: float = WARM_S) -> None:
        self._warm_until[job] = max(self._warm_until.get(job, 0.0), monotonic() + seconds)

    def cool(self, job: str) -> None:
        self._warm_until.pop(job, None)

    @contextlib.contextmanager
    def calling(self, job: str | None, purpose: Purpose) -> Iterator[None]:
        self._callers.append(caller := _Caller(job, purpose, monotonic()))
        try:
            yield
        finally:
            self._callers.remove(caller)
            self.warm(job, LINGER_S)

    def awaited(self) -> bool:
        """Whether a message or an answer is due."""
        return bool(self._callers) or any(self.wanted.values())

    def expected(self) -> bool:
        """Whether one is due, or soon will be."""
        now = monotonic()
        self._warm_until = {job: until for job, until in self._warm_until.items() if now < until}
        return bool(self._warm_until) or self.awaited()

    def idle_s(self) -> float:
        """For how long all that is awaited has been."""
        newest_call = max((caller.since for caller in self._callers), default=-math.inf)
        return monotonic() - max(self.moved_at, newest_call)

    def payer(self, size_bytes: int, urgent: bool) -> Payer | None:
        """A job that can afford it, before the background. If `urgent`, a call's reserve counts."""
        claims: list[tuple[str | None, Purpose]] = [
            (receiver.job, Purpose.UPKEEP) for receiver, names in self.wanted.items() if names
        ]
        claims += [(c.job, c.purpose if urgent else Purpose.UPKEEP) for c in self._callers]
        claims += [(job, Purpose.UPKEEP) for job in self._warm_until]
        for job, purpose in sorted(claims, key=lambda claim: claim[0] is None):
            if (meter := self._meter_of(job)).affords(size_bytes, purpose):
                return Payer(meter, purpose)
        return None
