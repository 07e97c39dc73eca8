"""The gateway's way to one other site: connected while there is demand, and silent otherwise."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator
from time import monotonic

from farspan.border.api import LinkState
from farspan.border.channel import Rate
from farspan.border.customs import Customs
from farspan.border.dial import HANDSHAKE_BYTES, Connected, Dialler
from farspan.border.messages import MessageName
from farspan.border.meter import Meter, Purpose
from farspan.border.session import Receiver, Sample, Session
from farspan.border.store import Message
from farspan.concurrency import wait_at_most
from farspan.errors import FarspanError
from farspan.sitelog.host import Host

PING_AFTER_S = 1.5  # of silence, while something is awaited
SUSPECT_AFTER_S = 3.0  # of no answer to a ping, beyond the round trips
STALE_AFTER_S = 30.0
WARM_S = 10.0  # how long a link with no other demand tries to connect
LINGER_S = 5.0  # the same after a call gave up, since its caller is likely to try again
TICK_S = 0.25


class Link:
    """`meter_of` gives a job's present meter, and `open_jobs` those that can pay for warming."""

    def __init__(
        self,
        host: Host,
        customs: Customs,
        meter_of: Callable[[str | None], Meter],
        open_jobs: Callable[[], list[str]],
    ) -> None:
        self.customs = customs
        self.rate = Rate()
        self._host = host
        self._meter_of = meter_of
        self._open_jobs = open_jobs
        self._dialler = Dialler(host, customs, self._payer)
        self._session: Session | None = None
        self._gateway: str | None = None  # the best guess
        self._sample: Sample | None = None
        self._wanted: dict[Receiver, dict[MessageName, None]] = {}  # ordered sets
        self._callers: list[str | None] = []  # the job of each open call
        self._warming: tuple[str | None, float] = (None, 0.0)  # a job, and until when
        self._must_ping = False
        self._down_since: float | None = None
        self._wake = asyncio.Event()
        self._up = asyncio.Event()
        self._measured = asyncio.Event()

    def state(self) -> LinkState:
        session, down_since = self._session, self._down_since
        down_s = 0.0 if down_since is None else monotonic() - down_since
        failing = self._dialler.problem is not None or down_s > SUSPECT_AFTER_S
        return LinkState(
            reachable=True if self._healthy() else False if session or failing else None,
            gateway=self._gateway,
            round_trip_s=self._sample and self._sample.round_trip_s,
            clock_offset_s=self._sample and self._sample.clock_offset_s,
            bytes_per_s=self.rate.bytes_per_s,
            silent_s=session.silent_s() if session else down_s,
            problem=None if self._healthy() else self._dialler.problem,
        )

    def warm(self, job: str | None) -> None:
        """Connect ahead of need, or check a connection that may have died while it was idle."""
        session = self._session
        if session is None or monotonic() - session.channel.heard_at > STALE_AFTER_S:
            self._must_ping = True
            self._warming = (job, monotonic() + WARM_S)
            self._wake.set()

    async def measured(self) -> None:
        await self._measured.wait()

    def heard_from(self, node: str) -> None:
        """The site's gateway has just connected to us, so our own connection may be stale."""
        self._must_ping = self._session is not None
        self._gateway = node
        self._dialler.prefer(node)
        self._wake.set()

    async def call(
        self, method: str, request: Message, job: str | None, timeout_s: float | None
    ) -> bytes:
        with self._calling(job):
            while self._session is None or not self._healthy():
                if not (meter := self._meter_of(job)).affords(HANDSHAKE_BYTES, Purpose.UPKEEP):
                    raise meter.refusal(HANDSHAKE_BYTES)
                self._up.clear()
                await self._up.wait()
            return await self._session.call(method, request, self._meter_of(job), timeout_s)

    def want(self, receiver: Receiver, name: MessageName) -> None:
        """Ask for a message on this connection and every later one, until it is `received`."""
        names = self._wanted.setdefault(receiver, {})
        if not names:
            self._wake.set()
        names[name] = None
        if self._session is not None:
            self._session.want(receiver, name)

    def received(self, receiver: Receiver, name: MessageName) -> None:
        self._wanted.get(receiver, {}).pop(name, None)

    def forget(self, receiver: Receiver) -> None:
        if self._wanted.pop(receiver, None) and self._session is not None:
            self._session.forget(receiver, self._meter_of(receiver.job))
        if self._warming[0] == receiver.job:
            self._warming = (None, 0.0)

    async def run(self) -> None:
        try:
            while True:
                self._wake.clear()
                if self._session is not None and self._session.channel.closed:
                    self._session = None
                if self._healthy():
                    await self._tend()
                elif self._demand():
                    await self._reconnect()
                    continue
                await wait_at_most(self._wake.wait(), TICK_S if self._demand() else None)
        finally:
            if self._session is not None:
                self._session.close()

    @contextlib.contextmanager
    def _calling(self, job: str | None) -> Iterator[None]:
        self._callers.append(job)
        self._wake.set()
        try:
            yield
        finally:
            self._callers.remove(job)
            self._warming = (job, max(self._warming[1], monotonic() + LINGER_S))

    def _demand(self) -> list[str | None]:
        """The jobs that wait on this link."""
        jobs = [receiver.job for receiver, names in self._wanted.items() if names] + self._callers
        job, until = self._warming
        pinging = self._must_ping or (self._session and self._session.pinged_at is not None)
        if monotonic() < until and (pinging or not self._healthy()):
            return [*jobs, job]
        return jobs

    def _payer(self) -> Meter:
        """A job that waits, else any open one. Without a job only if a call has none."""
        demand = self._demand()
        jobs: list[str | None] = [*filter(None, demand), *self._open_jobs()]
        if None in demand or not jobs:
            jobs.append(None)
        meters = [self._meter_of(job) for job in jobs]
        return next((m for m in meters if m.affords(HANDSHAKE_BYTES, Purpose.UPKEEP)), meters[0])

    def _healthy(self) -> bool:
        session = self._session
        if session is None or session.channel.closed or session.node != self._gateway:
            return False
        round_trip_s = self._sample.round_trip_s if self._sample else 1.0
        return session.silent_s() < SUSPECT_AFTER_S + 2 * round_trip_s

    async def _tend(self) -> None:
        session = self._session
        assert session is not None
        self._down_since = None
        self._up.set()
        if session.samples:
            self._sample = min(session.samples)
            self._measured.set()
        quiet = monotonic() - session.channel.heard_at > PING_AFTER_S
        if session.pinged_at is None and (self._must_ping or (quiet and self._demand())):
            with contextlib.suppress(FarspanError):  # out of bytes: the job is about to end
                await session.ping(self._payer())
            self._must_ping = False

    async def _reconnect(self) -> None:
        """Dial. A silent connection is kept meanwhile: if it revives, nothing is sent twice."""
        self._down_since = self._down_since or monotonic()
        silent = self._session is not None and self._session.node == self._gateway
        dialling = asyncio.create_task(self._dialler.dial(avoid=self._gateway if silent else None))
        dialling.add_done_callback(lambda _: self._wake.set())
        try:
            while self._demand() and not (dialling.done() or self._healthy()):
                self._wake.clear()
                await wait_at_most(self._wake.wait(), TICK_S)
        finally:
            if not dialling.cancel():
                self._adopt(dialling.result())

    def _adopt(self, found: Connected) -> None:
        if self._session is not None:
            self._session.close()
        self._session = Session(self._host, self.customs, found, self.rate, self._wake)
        self._gateway = found.node
        self._must_ping = True
        for receiver, names in self._wanted.items():
            for name in names:
                self._session.want(receiver, name)
