"""The border's state for one term of a node's leadership."""

import asyncio
import contextlib
from collections.abc import Callable
from time import monotonic
from typing import NamedTuple

from farspan.border.accounts import BorderState, Command, Tidy, account_name
from farspan.border.channel import Channel
from farspan.border.exchange import Exchange
from farspan.border.frames import Call, Dropped, Request
from farspan.border.handshake import JOINED
from farspan.border.ledger import Ledger
from farspan.border.link import Link
from farspan.border.messages import MessageName
from farspan.border.meter import BackgroundMeter, Meter
from farspan.border.responder import Handlers, Responder
from farspan.border.sender import Sender
from farspan.border.store import Store
from farspan.border.streams import MAX_STREAMS
from farspan.border.tap import Tap
from farspan.errors import Unavailable
from farspan.sitelog.host import Host
from farspan.sitelog.table import Table
from farspan.transport.api import Caller

TIDY_S = 10.0
IDLE_METER_S = 60.0
JOIN_TIMEOUT_S = 60.0
MAX_CONNECTIONS = 16  # from one site; the oldest makes way


class Origin(NamedTuple):
    """Which connection of another site's gateway this is."""

    term: int  # of that gateway's leadership
    number: int
    via: str | None
    serial: str  # of its certificate


class Gateway:
    """Links to the other sites, their connections to us, and each job's meter and exchange."""

    def __init__(
        self,
        host: Host,
        table: Table[BorderState, Command],
        store: Store,
        ledger: Ledger,
        tap: Tap,
        is_member: Callable[[str], bool],
    ) -> None:
        self.exchanges: dict[str, Exchange] = {}
        self.meters: dict[str, Meter] = {}  # by account
        self.links: dict[str, Link] = {}
        for peer in host.config.peers:
            self.links[peer] = Link(
                host, Sender(host, ledger, tap, peer), self.links, self.meter, is_member
            )
        self.unended_jobs: list[str] | None = None
        self._host = host
        self._table = table
        self._store = store
        self._is_member = is_member
        self._responders: dict[str, dict[Origin, Responder]] = {p: {} for p in self.links}
        self._used_at: dict[str, float] = {}
        self._closed = False

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as group:
                for link in self.links.values():
                    group.create_task(link.run())
                group.create_task(self._tidy_for_ever())
        finally:
            for job in list(self.exchanges):
                self.close_exchange(job)
            self._closed = True
            for responders in self._responders.values():
                for responder in responders.values():
                    responder.close()
            for meter in self.meters.values():
                self._host.spawn(meter.settle())

    def meter(self, job: str | None) -> Meter:
        if self._closed:
            raise Unavailable(f"node {self._host.config.node} is no longer the gateway")
        name = account_name(job, self._host.clock.now_us())
        if name not in self.meters:
            self.meters[name] = (Meter if job else BackgroundMeter)(self._host, self._table, name)
        self._used_at[name] = monotonic()
        return self.meters[name]

    def begin(self, job: str, submitted_us: int) -> None:
        """An id may be used again once the sites have forgotten its job, but not its account."""
        meter = self.meter(job)
        if meter.submitted_us not in (0, submitted_us):
            self.close_exchange(job)
            self._host.spawn(meter.settle())
            self.meters[job] = Meter(self._host, self._table, job, submitted_us)
        self.meters[job].submitted_us = submitted_us

    def warm(self, job: str | None) -> None:
        for site in filter(self._is_member, self.links):
            self.links[site].warm(job)

    def open_exchange(self, job: str) -> Exchange:
        if job not in self.exchanges:
            self.meter(job).open()
            self.exchanges[job] = Exchange(
                self._host, self._store, self.links, self.meter(job), self._offered
            )
            self.warm(job)
        return self.exchanges[job]

    def close_exchange(self, job: str) -> None:
        if job in self.exchanges:
            self.exchanges.pop(job).close()
            self.meter(job).close()

    async def admit(
        self,
        caller: Callable[[], Caller],
        origin: Origin,
        channel: Channel[Request],
        handlers: Handlers,
    ) -> None:
        """Serve another site's connection. `caller` raises once its certificate is not trusted."""
        who = caller()
        link, responders = self.links[who.site], self._responders[who.site]
        sender = link.sender.through(origin.via)
        responder = Responder(self._host, sender, channel, self.exchanges, self.meter, handlers)

        def close_others(ended: Callable[[Origin], bool]) -> None:
            for other in [other for other in responders if ended(other)]:
                responders.pop(other).close()

        def on_packet(packet: Request) -> None:
            caller()
            if isinstance(packet, Call):
                self.warm(packet.job)
            elif isinstance(packet, Dropped):
                close_others(
                    lambda each: each.term == origin.term and each.number in packet.numbers
                )

        link.heard_from(who.name, origin.via)
        surplus = list(responders)[: 1 - MAX_CONNECTIONS]
        # Two copies of a site must not close each other's connections in turn.
        close_others(lambda other: other.term < origin.term or other in (origin, *surplus))
        responders[origin] = responder
        try:
            await responder.run(on_packet)
        finally:
            if responders.get(origin) is responder:
                del responders[origin]

    async def join(
        self, site: str, origin: Origin, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        """Serve one more stream of a connection, if that is open and has room for it."""
        with contextlib.suppress(OSError, EOFError):
            await asyncio.wait_for(reader.readexactly(len(JOINED)), JOIN_TIMEOUT_S)
            if responder := self._responders[site].get(origin):
                channel = responder.channel
                if not channel.closed and len(channel.streams) < MAX_STREAMS:
                    channel.streams.add(reader, writer)
                    await channel.ended.wait()

    def _offered(self, site: str, job: str, name: MessageName) -> None:
        for responder in self._responders[site].values():
            responder.offered(job, name)

    async def _tidy_for_ever(self) -> None:
        """Give back the leases of ended jobs, and keep link speeds for the next gateway."""
        while True:
            await asyncio.sleep(TIDY_S)
            idle = [
                job
                for job, used_at in self._used_at.items()
                if job not in self.exchanges and monotonic() - used_at > IDLE_METER_S
            ]
            for job in idle:
                del self._used_at[job]
                self._host.spawn(self.meters.pop(job).settle())
            rates = {p: rate for p, link in self.links.items() if (rate := link.rate.bytes_per_s)}
            if idle or rates.items() - self._table.state.bytes_per_s.items():
                today, jobs = account_name(None, self._host.clock.now_us()), self.unended_jobs
                kept = None if jobs is None else [*jobs, today]
                with contextlib.suppress(Unavailable):
                    await self._table.propose(Tidy(kept, rates))
