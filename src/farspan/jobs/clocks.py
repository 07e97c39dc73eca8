"""Relates the steady clocks of a site's nodes to each other, also while some nodes are down."""

import contextlib
from itertools import islice
from typing import TypeAlias

from farspan.concurrency import together, wait_at_most
from farspan.errors import Unavailable
from farspan.sitelog.host import Host
from farspan.sitelog.table import Entry
from farspan.steady import Instant, Moment, Span
from farspan.transport.api import Method

KEPT_ABSENT = 256  # clocks of nodes that are down, or whose machines have booted since
READ_TIMEOUT_S = 0.5
RECORD_S = 300.0
RECORD_AGAIN_S = 5.0  # after a live node did not answer

READ: Method[None, Instant] = Method("jobs.clock", None, Instant)


Readings: TypeAlias = dict[int, Span]
"""By clock: what it read at one moment, the same for all."""


def extended(fresh: Readings, old: Readings) -> Readings:
    """`fresh`, with the clocks that only `old` has, if one clock is in both to tell the time."""
    elapsed = [fresh[clock].since(old[clock]) for clock in fresh.keys() & old.keys()]
    if not elapsed:
        return fresh
    by = min(elapsed, key=lambda span: span.width_us)
    absent = ((clock, span.later(by)) for clock, span in old.items() if clock not in fresh)
    return fresh | dict(islice(absent, KEPT_ABSENT))


def moment_of(instant: Instant, readings: Readings) -> Moment:
    """The moment at which the clock of `instant`, which must be among the readings, showed it."""
    back = Span(instant.us, instant.us).since(readings[instant.clock])
    return {clock: span.later(back).most_us for clock, span in readings.items()}


def _replace(state: Readings, readings: Readings, _entry: Entry) -> None:
    state.clear()
    state.update(readings)


class Clocks:
    """The leader keeps readings in the site log, so that they outlive any node."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self._table = host.log.table("clocks", Readings, Readings, Readings(), _replace)
        host.rpc.serve(READ, self._tell)
        host.log.while_leader("jobs.record_clocks", self._keep_recorded)

    async def moment(self, own: Instant) -> Moment:
        """What every known clock read, at most, when this node's showed `own`."""
        return moment_of(own, extended(await self._read(), self._table.state))

    async def passed_by(self, instant: Instant | None) -> Instant:
        """The earliest reading of this node's clock by which a past instant had surely come."""
        return await self.related(instant) or self._host.steady()

    async def related(self, instant: Instant | None) -> Instant | None:
        """`passed_by`, or None if all machines have booted since."""
        now = self._host.steady()
        if instant is None or instant.clock == now.clock:
            return instant
        readings = extended(await self._read(), self._table.state)
        if instant.clock not in readings:
            return None
        return Instant(now.clock, min(now.us, moment_of(instant, readings)[now.clock]))

    async def record(self) -> bool:
        """Log what the clocks read now, and say whether every live node answered."""
        fresh = await self._read()
        await self._table.propose(extended(fresh, self._table.state))
        return len(fresh) >= len(self._host.log.live())

    async def _keep_recorded(self) -> None:
        log = self._host.log

        def processes() -> list[int]:
            return [log.node_info(node).incarnation for node in log.live()]

        while True:
            before = processes()
            pause_s = RECORD_S if await self.record() else RECORD_AGAIN_S
            await wait_at_most(log.until(lambda: processes() != before), pause_s)  # noqa: B023

    async def _read(self) -> Readings:
        """The clocks of this node and of those that answer."""
        host = self._host
        heard: list[tuple[Instant, Span]] = []

        async def ask(node: str) -> None:
            with contextlib.suppress(Unavailable):
                asked_us = host.steady().us
                instant = await host.rpc.call(node, READ, None, READ_TIMEOUT_S)
                heard.append((instant, Span(asked_us, host.steady().us)))

        await together(map(ask, host.log.live()))
        now = host.steady()
        own = Span(now.us, now.us)
        others = {i.clock: Span(i.us, i.us).later(own.since(when)) for i, when in heard}
        return others | {now.clock: own}

    async def _tell(self, _request: None) -> Instant:
        return self._host.steady()
