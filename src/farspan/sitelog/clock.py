"""The time by most wall clocks, for whatever one wrong clock must not decide.

At a large site, the nodes share one node's routine poll. That can only confirm a node's own clock:
a node that differs from it, or that dates a change, asks every clock itself.
"""

import asyncio
import contextlib
import math
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import NamedTuple

from farspan.errors import FarspanError, Unavailable
from farspan.sitelog.leadership import LARGE_SITE
from farspan.steady import Instant, Span
from farspan.transport.api import Method
from farspan.transport.rpc import Rpc

UNKNOWN = Span(0, 2**62)
AGREE_US = 1_000_000  # a site's clocks that are this close need no further witness
CONFIRMED_US = 10_000_000  # how long a node then goes by its own, unless that is set
EXACT_US = 20_000  # for dating a change, which a cutoff may follow closely
DATING_US = 1_000_000  # how long one such reading serves
LEAP_US = 60_000_000
LEAPS_LAST_US = 3600 * 10**6  # a time that has stood for longer may well have been set right
ASTRAY_US = 23 * 3600 * 10**6  # certificates are valid from a day before they are made
LEAST_VOTERS = 3  # so that a node that nobody answers knows nothing
TIMEOUT_S = 1.0

READ: Method[None, int] = Method("sitelog.wall_clock", None, int)


class Polled(NamedTuple):
    """What a node's last poll of all clocks makes the time now."""

    site_us: int
    age_us: int


LAST_POLL: Method[None, Polled] = Method("sitelog.last_poll", None, Polled)


def median(spans: Sequence[Span], voters: int) -> Span:
    """Bounds on the median of all voters, whatever those that have not answered would say."""
    every = [*spans, *[UNKNOWN] * (voters - len(spans))]
    least, most = (sorted(bounds) for bounds in zip(*every, strict=True))
    return Span(least[(voters - 1) // 2], most[voters // 2])


class Poll:
    """Readings of several wall clocks, carried forward by this node's steady one."""

    def __init__(self, steady: Callable[[], Instant]) -> None:
        self._steady = steady
        self._heard: list[tuple[Span, Span]] = []  # what a clock read, and when

    async def ask(
        self, clocks: Sequence[Callable[[], Awaitable[Span]]], enough: Callable[[], bool]
    ) -> None:
        """Read the clocks at once, until there are enough. Some may be unavailable."""

        async def read(clock: Callable[[], Awaitable[Span]]) -> None:
            with contextlib.suppress(Unavailable):
                asked_us = self._steady().us
                reading = await clock()
                self._heard.append((reading, Span(asked_us, self._steady().us)))

        tasks = [asyncio.create_task(read(clock)) for clock in clocks]
        try:
            for task in asyncio.as_completed(tasks):
                await task
                if enough():
                    return
        finally:
            for task in tasks:
                task.cancel()

    def readings(self) -> list[Span]:
        """What the clocks that answered read now."""
        now_us = self._steady().us
        return [reading.later(Span(now_us, now_us).since(when)) for reading, when in self._heard]


class OtherSites(NamedTuple):
    """The federation's word on deleting something that has grown old."""

    now_us: int  # the most that the time can be, by most sites
    needed_from_us: int  # no site's clock or unfinished job is earlier; 0 if a site is silent
    passed_us: int  # steady clocks bear out that this time has come


def _within(span: Span, time_us: int) -> int:
    return max(span.least_us, min(time_us, span.most_us))


async def _alone() -> OtherSites:
    return OtherSites(*[UNKNOWN.most_us] * 3)


class _Agreed(NamedTuple):
    """The site's time when its clocks last agreed, and what this node's own read then."""

    site_us: int
    wall_us: int
    steady_us: int


class SiteClock:
    """The median of the wall clocks of a site's nodes."""

    def __init__(
        self,
        node: str,
        rpc: Rpc,
        live: Callable[[], Sequence[str]],
        now_us: Callable[[], int],
        steady: Callable[[], Instant],
    ) -> None:
        self._node = node
        self._rpc = rpc
        self._live = live
        self._now_us = now_us
        self._steady = steady
        self._confirmed = -math.inf, 0  # this node's steady and wall clock, when the site agreed
        self._agreed: _Agreed | None = None
        self._leaps: deque[tuple[int, int]] = deque(maxlen=64)  # when by the steady clock; how far
        self.ask_other_sites: Callable[[], Awaitable[OtherSites]] = _alone
        """Works on the leader. The service that talks to them sets it."""
        rpc.serve(READ, self._tell)
        rpc.serve(LAST_POLL, self._tell_last_poll)

    async def read(self) -> Span:
        """It is wide if a node is down and the others differ. Raises Unavailable if none answer."""
        steady_us, wall_us = self._steady().us, self._now_us()
        since_us = steady_us - self._confirmed[0]
        if since_us < CONFIRMED_US and abs(wall_us - self._confirmed[1] - since_us) < AGREE_US:
            return Span(wall_us, wall_us)
        if await self._is_confirmed_by_poller():
            return Span(*[self._now_us()] * 2)
        found, wall_us = await self._poll(AGREE_US), self._now_us()
        if found.most_us - AGREE_US < wall_us < found.least_us + AGREE_US:
            self._confirmed = self._steady().us, wall_us
            return Span(wall_us, wall_us)
        return found

    async def exact(self, lasts_us: int = 0) -> Span:
        """The median itself, for dating a change. A reading up to `lasts_us` old may serve.

        If a node is down and the others differ, the time that they last agreed on decides. Only a
        node that knows of none gives a span of some width.
        """
        if not self._is_current(lasts_us):
            found, wall_us = await self._poll(EXACT_US), self._now_us()
            if found.width_us >= AGREE_US:
                self._confirmed = -math.inf, 0
                return Span(*[_within(found, self.now_us())] * 2) if self._agreed else found
            site_us = _within(found, wall_us)
            if self._agreed and abs(leap_us := site_us - self.now_us()) > LEAP_US:
                self._leaps.append((self._steady().us, leap_us))
            self._agreed = _Agreed(site_us, wall_us, self._steady().us)
            if abs(self._agreed.site_us - wall_us) >= AGREE_US:
                self._confirmed = -math.inf, 0
        return Span(*[self.now_us()] * 2)

    def now_us(self) -> int:
        """The last agreed time, carried forward. Until there is one, this node's wall clock."""
        if self._agreed is None:
            return self._now_us()
        elapsed_us, by_wall_us = self._since(self._agreed)
        stepped = abs(by_wall_us - elapsed_us) >= EXACT_US
        return self._agreed.site_us + (elapsed_us if stepped else by_wall_us)

    def leapt_us(self) -> int:
        """How far the site's time has lately been set in all, as far as this node has seen."""
        since_us = self._steady().us - LEAPS_LAST_US
        return sum(leap_us for at_us, leap_us in self._leaps if at_us > since_us)

    async def refresh(self) -> None:
        """Bring `now_us` up to date, if other nodes answer."""
        lasts_us = CONFIRMED_US // 2 if self._poller() == self._node else CONFIRMED_US
        if not (self._is_current(lasts_us) or await self._is_confirmed_by_poller()):
            with contextlib.suppress(Unavailable):
                await self.exact()

    def is_astray(self) -> bool:
        """Whether this node's wall clock, by which it judges certificates, is far off."""
        return abs(self._now_us() - self.now_us()) > ASTRAY_US

    async def keep_current(self, on_reading: Callable[[bool], None]) -> None:
        """So that `now_us` follows the site, and `exact` has a time to fall back on."""
        while True:
            await self.refresh()
            on_reading(self.is_astray())
            await asyncio.sleep(TIMEOUT_S if self._agreed else TIMEOUT_S / 10)

    def _since(self, agreed: _Agreed) -> tuple[int, int]:
        """The time since then, by this node's steady clock and by its wall clock."""
        return self._steady().us - agreed.steady_us, self._now_us() - agreed.wall_us

    def _is_current(self, lasts_us: int) -> bool:
        """Whether this node's wall clock was lately right, and has not been set since."""
        if self._agreed is None or abs(self._agreed.site_us - self._agreed.wall_us) >= AGREE_US:
            return False
        elapsed_us, by_wall_us = self._since(self._agreed)
        return elapsed_us < lasts_us and abs(by_wall_us - elapsed_us) < EXACT_US

    def _poller(self) -> str | None:
        """The node whose poll a large site shares. The first ones tend to be keepers already."""
        nodes = self._live()
        return nodes[-1] if len(nodes) > LARGE_SITE else None

    async def _is_confirmed_by_poller(self) -> bool:
        """Whether its last poll bears this node's clocks out. If so, that counts as a poll here."""
        if (poller := self._poller()) is None or poller == self._node:
            return False
        asked_us = self._steady().us
        try:
            site_us, age_us = await self._rpc.call(poller, LAST_POLL, None, TIMEOUT_S)
        except FarspanError:
            return False
        steady_us, wall_us = self._steady().us, self._now_us()
        site_us = _within(Span(site_us, site_us + steady_us - asked_us), wall_us)
        age_us = max(DATING_US, age_us + steady_us - asked_us)  # so that it dates no change
        off_us = max(abs(site_us - wall_us), abs(site_us - self.now_us()))
        if age_us >= CONFIRMED_US or off_us + steady_us - asked_us >= AGREE_US:
            return False
        self._agreed = _Agreed(site_us - age_us, wall_us - age_us, steady_us - age_us)
        self._confirmed = self._agreed.steady_us, self._agreed.wall_us
        return True

    async def _tell_last_poll(self, _request: None) -> Polled:
        if self._agreed is None:
            raise Unavailable(f"node {self._node} has yet to read the site's clocks")
        return Polled(self.now_us(), self._since(self._agreed)[0])

    async def _poll(self, enough_us: int) -> Span:
        poll, nodes = Poll(self._steady), self._live()

        def time(voters: int) -> Span:
            return median(poll.readings(), max(LEAST_VOTERS, voters))

        clocks = [partial(self._read_at, node) for node in nodes]
        await poll.ask(clocks, lambda: time(len(nodes)).width_us < enough_us)
        if (found := time(len(nodes))).width_us >= AGREE_US:
            found = time(len(poll.readings()))
        if found == UNKNOWN:
            raise Unavailable("no other node of this site has told the time")
        return found

    async def _read_at(self, node: str) -> Span:
        wall_us = await self._rpc.call(node, READ, None, TIMEOUT_S)
        return Span(wall_us, wall_us)

    async def _tell(self, _request: None) -> int:
        return self._now_us()
