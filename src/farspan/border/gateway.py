"""The border's state for one term of a node's leadership."""

import asyncio
import contextlib
from collections.abc import Callable
from time import monotonic

from farspan.border.accounts import Books, Command, Tidy
from farspan.border.channel import Channel
from farspan.border.customs import Customs
from farspan.border.exchange import Exchange
from farspan.border.frames import Call, Request
from farspan.border.ledger import Ledger
from farspan.border.link import Link
from farspan.border.messages import MessageName
from farspan.border.meter import Meter
from farspan.border.store import Store
from farspan.border.tap import Tap
from farspan.border.visitor import Handlers, Visitor
from farspan.errors import Unavailable
from farspan.sitelog.host import Host
from farspan.sitelog.table import Table
from farspan.transport.api import Caller

TIDY_S = 10.0
IDLE_METER_S = 60.0


class Gateway:
    """Links to the other sites, their connections to us, and each job's meter and exchange."""

    def __init__(
        self, host: Host, table: Table[Books, Command], store: Store, ledger: Ledger, tap: Tap
    ) -> None:
        self.exchanges: dict[str, Exchange] = {}
        self.meters: dict[str | None, Meter] = {}
        self.links = {
            peer: Link(
                host, Customs(host, ledger, tap, peer), self.meter, lambda: list(self.exchanges)
            )
            for peer in host.config.peers
        }
        self.unended_jobs: list[str] | None = None
        self._host = host
        self._table = table
        self._store = store
        self._visitors: dict[str, Visitor] = {}
        self._used_at: dict[str | None, float] = {}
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
            for visitor in self._visitors.values():
                visitor.close()
            for meter in self.meters.values():
                self._host.spawn(meter.settle())

    def meter(self, job: str | None) -> Meter:
        if self._closed:
            raise Unavailable(f"node {self._host.config.node} is no longer the gateway")
        if job not in self.meters:
            self.meters[job] = Meter(self._host, self._table, job)
        self._used_at[job] = monotonic()
        return self.meters[job]

    def warm(self, job: str | None) -> None:
        for link in self.links.values():
            link.warm(job)

    def open_exchange(self, job: str) -> Exchange:
        if job not in self.exchanges:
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
        channel: Channel[Request],
        handlers: Handlers,
    ) -> None:
        """Serve another site's connection. `caller` raises once its certificate is not trusted."""
        who = caller()
        link = self.links[who.site]
        visitor = Visitor(self._host, link.customs, channel, self.exchanges, self.meter, handlers)

        def on_packet(packet: Request) -> None:
            caller()
            if isinstance(packet, Call):
                self.warm(packet.job)

        link.heard_from(who.name)
        if who.site in self._visitors:  # the site has given that one up, and will ask again
            self._visitors[who.site].close()
        self._visitors[who.site] = visitor
        try:
            await visitor.run(on_packet)
        finally:
            if self._visitors.get(who.site) is visitor:
                del self._visitors[who.site]

    def _offered(self, site: str, job: str, name: MessageName) -> None:
        if site in self._visitors:
            self._visitors[site].offered(job, name)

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
            if any(idle) or rates.items() - self._table.state.bytes_per_s.items():
                with contextlib.suppress(Unavailable):
                    await self._table.propose(Tidy(self.unended_jobs, rates))
