"""The gateway's way to one other site: connected while there is demand, and silent otherwise.

It has one direct connection. While that is cut or thin, it has one through each of several third
sites, and deals its requests among them so that no other link carries much more. A thin link keeps
the share that its speed allows, and so shows it soon if it was only slow for a moment.
"""

import asyncio
import itertools
import logging
import math
import statistics
from collections.abc import Callable, Mapping
from functools import partial
from time import monotonic
from typing import cast

from farspan.border.api import NO_OUTAGE, LinkState, Outage, Purpose
from farspan.border.dealing import Dealer, Speed
from farspan.border.demand import Demand
from farspan.border.dial import Dialler
from farspan.border.frames import decode
from farspan.border.handshake import HANDSHAKE_BYTES, Connected, Handshake
from farspan.border.messages import MessageName
from farspan.border.meter import Meter, Payer
from farspan.border.rate import Rate
from farspan.border.relay import RELAY, RelayOffer, RelayRequest
from farspan.border.relay_dial import Candidate, RelayDialler
from farspan.border.requester import PING_BYTES, Receiver, Requester, Sample
from farspan.border.sender import Sender
from farspan.border.store import Message, hashed
from farspan.border.widening import streams_wanted, widen
from farspan.concurrency import Backoff, Tasks, Wakeup, wait_at_most
from farspan.errors import Unavailable
from farspan.plain import packed
from farspan.sitelog.host import Host

TICK_S = 0.1
PING_AFTER_S = 0.5  # of silence, while something is awaited
PING_IDLE_SHARE = 1 / 8  # in a long wait, the gap between pings is this share of it
LONGEST_PING_GAP_S = 300.0
OVERDUE_AFTER_S = 0.25  # of no answer to a ping, beyond 1.5 round trips: relays are asked
SUSPECT_AFTER_S = 3.0  # the same, beyond two round trips: the connection is replaced
UNANSWERED_S = 1.2  # of dialling with no answer from any node: relays are asked
STALE_AFTER_S = 30.0
FRESH_S = 0.25  # a sign of life this recent shows that the link works now

MAX_RELAYS = 4
THIN_SHARE = 1 / 4  # of the other links' speed
RELAY_SHARE = 1 / 2  # of a relay's speed, since its links have their own traffic too
GATHER_S = 1.0  # how long a relay that is still connecting keeps its share of the requests
FIRST_HOLD_S = 10.0  # how long a direct link that is thin, or keeps failing, is gone round
LONGEST_HOLD_S = 30.0
FEW_REQUESTS = 4  # a relay may finish these, once the direct link is back

# A large job loads the gateways so that they answer late. It also loses little by a longer wait.
PATIENCE_A_MESSAGE_S = 0.06  # for each that a job has wanted at once
LONGEST_PATIENCE_S = 15.0
LATE_HALF_LIFE_S = 10.0  # of the memory of this process's own delays

logger = logging.getLogger(__name__)


class Link:
    """`links` are all the gateway's links, and `meter_of` gives a job's present meter."""

    def __init__(
        self,
        host: Host,
        sender: Sender,
        links: Mapping[str, "Link"],
        meter_of: Callable[[str | None], Meter],
        is_member: Callable[[str], bool],
    ) -> None:
        self.sender = sender
        self.rate = Rate()  # of the direct link
        self._host = host
        self._term = host.log.term
        self._links = links
        self._is_member = is_member
        self._meter_of = meter_of
        self._demand = Demand(meter_of)
        self._dialler = Dialler(host, sender, self)
        self._relays = RelayDialler(sender, self)
        self._widening = Tasks()
        self._numbers = itertools.count()
        self._connections: dict[str | None, Requester] = {}  # by relay; None is the direct one
        self._dropped: list[int] = []  # connections whose end the other site may not know of
        self._dealer = Dealer()
        self._undealt = False  # whether some wanted message may be asked for on no connection
        self._gather_until = 0.0
        self._gateway: str | None = None  # the best guess
        self._sample: Sample | None = None
        self._down_since: float | None = None
        self._lost_at, self._back_at = NO_OUTAGE
        self._doubted_at = -math.inf  # when the other site last reached us through a relay
        self._given_up_at = -math.inf
        self._hold = Backoff(FIRST_HOLD_S, LONGEST_HOLD_S)
        self._found_thin: float | None = None  # at this speed, while relays take most requests
        self._late_s = 0.0  # the longest that a tick was late by, fading
        self._wake = asyncio.Event()
        self._stepped = Wakeup()

    def state(self) -> LinkState:
        working, down_since = self._working(), self._down_since
        down_s = 0.0 if down_since is None else monotonic() - down_since
        failing = self._connections or self._dialler.problem or down_s > SUSPECT_AFTER_S
        silences_s = [each.silent_s() for each in self._connections.values()]
        return LinkState(
            reachable=True if working else False if failing else None,
            gateway=self._gateway,
            via=sorted(filter(None, (each.sender.via for each in working))),
            round_trip_s=self._sample and self._sample.round_trip_s,
            clock_offset_s=self._sample and self._sample.clock_offset_s,
            bytes_per_s=self.rate.bytes_per_s,
            rough=self.rate.rough,
            silent_s=min(silences_s, default=down_s),
            problem=None if working else self._dialler.problem,
        )

    def missed_s(self) -> float:
        """For how long no connection has worked, if one is wanted now."""
        return monotonic() - self._down_since if self._down_since and self._demand.expected() else 0

    def recent_trip_s(self) -> float | None:
        """By the last two pings, where `state` goes by eight. It also asks for another."""
        connections = self._usable()
        for connection in connections:
            connection.must_ping = True
        self.wake()
        samples = [sample for each in connections for sample in list(each.samples)[-2:]]
        return min(samples).round_trip_s if samples else None

    def warm(self, job: str | None) -> None:
        """Connect ahead of need, or check a connection that may have died while it was idle."""
        self._demand.warm(job)
        for connection in self._connections.values():
            connection.must_ping |= monotonic() > connection.channel.heard_at + STALE_AFTER_S
        self.wake()

    async def measured(self) -> None:
        await self._stepped.until(lambda: self._sample)

    async def confirm(self, job: str | None) -> str:
        """Wait for a sign that the direct link works now, and return the site's gateway."""
        since = monotonic() - FRESH_S
        self.warm(job)
        while not ((direct := self._direct()) and direct.channel.heard_at > since):
            if direct and direct.pinged_at is None:
                direct.must_ping = True
            await self._stepped.wait()
        return direct.node

    def heard_from(self, node: str, via: str | None) -> None:
        """The site's gateway has just connected to us, so our own connections may be stale."""
        for connection in self._connections.values():
            connection.must_ping = True
        self._gateway = node
        if via is not None:
            self._doubted_at = monotonic()
        self._dialler.invite(node)
        self.wake()

    async def call(
        self,
        method: str,
        request: Message,
        job: str | None,
        purpose: Purpose,
        timeout_s: float | None,
        on_sent: Callable[[], None],
        setbacks: Callable[[], int] = int,
    ) -> bytes:
        """The request and any dialling draw on the reserve. `purpose` is that of the answer."""
        asking = max(purpose, Purpose.CALLS)
        with self._demand.calling(job, asking):
            self.wake()
            while not (usable := self._usable()):
                if not (meter := self._meter_of(job)).affords(HANDSHAKE_BYTES, asking):
                    raise meter.refusal(HANDSHAKE_BYTES)
                await self._stepped.wait()
            payer = Payer(self._meter_of(job), asking)
            call = usable[0].call
            return await call(method, request, payer, purpose, timeout_s, on_sent, setbacks())

    def want(self, receiver: Receiver, name: MessageName) -> None:
        """Ask for a message, again on another connection if need be, until it is `received`."""
        names = self._demand.wanted.setdefault(receiver, {})
        if not names:
            self.wake()
        names[name] = None
        most = self._demand.most_wanted
        most[receiver] = max(len(names), most.get(receiver, 0))
        self._demand.moved_at = monotonic()
        if direct := self._sound_direct():
            self._ask(direct, receiver, name)
        elif ways := {each: self._speed(each) for each in self._usable()}:
            self._ask(self._dealer.choose(name, ways), receiver, name)
        else:
            self._undealt = True

    def received(self, receiver: Receiver, name: MessageName, size_bytes: int) -> None:
        self._dealer.note_size(name, size_bytes)
        self._demand.moved_at = monotonic()
        if way := self._demand.wanted.get(receiver, {}).pop(name, None):
            self._end_outage(way.sender.via)

    def _end_outage(self, via: str | None) -> None:
        if via:
            self._relays.end_outage(via)
        else:
            self._dialler.end_outage()

    def forget(self, receiver: Receiver) -> None:
        if self._demand.wanted.pop(receiver, None):
            for connection in self._connections.values():
                connection.forget(receiver)
        self._demand.most_wanted.pop(receiver, None)
        self._demand.cool(receiver.job)
        self._dealer.reset()

    async def run(self) -> None:
        try:
            while True:
                self._wake.clear()
                self._judge_again()
                self._drop_unwanted()
                self._deal()
                self._tend()
                self._widen()
                self._dial()
                self._stepped.fire()
                await self._rest()
        finally:
            self._dialler.close()
            self._relays.close()
            self._widening.cancel()
            for connection in self._connections.values():
                connection.close()

    async def _rest(self) -> None:
        ticking, since = self._demand.expected(), monotonic()
        await wait_at_most(self._wake.wait(), TICK_S if ticking else None)
        rested_s = monotonic() - since
        faded_s = self._late_s * 0.5 ** (rested_s / LATE_HALF_LIFE_S)
        self._late_s = max(faded_s, ticking * (rested_s - TICK_S))

    def _patience_s(self) -> float:
        """How much longer than usual the link may be silent or slow."""
        by_size_s = PATIENCE_A_MESSAGE_S * max(self._demand.most_wanted.values(), default=0)
        return min(by_size_s + 2 * self._late_s, LONGEST_PATIENCE_S)

    # What the diallers use

    def wake(self) -> None:
        self._wake.set()

    def payer(self, size_bytes: int, *, urgent: bool = False) -> Payer | None:
        return self._demand.payer(size_bytes, urgent)

    def handshake(self, sender: Sender) -> Handshake:
        return Handshake(self._host.rpc.identity, sender, self._term, next(self._numbers))

    def adopt(self, found: Connected) -> None:
        via = found.sender.via
        if (old := self._connections.get(via)) and self._works(old) and old.node == found.node:
            found.writer.transport.abort()  # the old one has revived, so nothing is sent twice
            return
        if old:
            self._drop(old)
        if via is None:
            self.rate.restart()
        elif not self._relayed():
            self._gather_until = monotonic() + GATHER_S
        rate, on_progress = Rate() if via else self.rate, partial(self._end_outage, via)
        self._connections[via] = Requester(
            self._host, found, rate, self.wake, on_progress, self._outage
        )
        self._gateway = found.node
        self._drop_unwanted()
        self._deal(self._connections.get(via))

    # The connections

    def _works(self, connection: Requester) -> bool:
        if connection.channel.closed or connection.node != self._gateway:
            return False
        silent_s = connection.silent_s() - self._patience_s()
        return silent_s < SUSPECT_AFTER_S + 2 * connection.round_trip_s

    def _outage(self) -> Outage:
        return self._lost_at, monotonic() if self._down_since else self._back_at

    def _working(self) -> list[Requester]:
        return [each for each in self._connections.values() if self._works(each)]

    def _direct(self) -> Requester | None:
        direct = self._connections.get(None)
        return direct if direct and self._works(direct) else None

    def _sound_direct(self) -> Requester | None:
        return None if self._found_thin else self._direct()

    def _relayed(self) -> list[Requester]:
        return [each for each in self._working() if each.sender.via]

    def _usable(self) -> list[Requester]:
        """Where new requests go, the nearest first, and a thin link last."""
        if direct := self._sound_direct():
            return [direct]
        relayed, far = self._relayed(), self._relays.far_bytes_per_s
        rates = [far[cast(str, each.sender.via)] for each in relayed]
        floor = THIN_SHARE * max(filter(None, rates), default=0)
        fast = [each for each, rate in zip(relayed, rates, strict=True) if (rate or floor) >= floor]
        return [*sorted(fast, key=lambda each: each.round_trip_s), *filter(None, [self._direct()])]

    def _speed(self, connection: Requester) -> Speed:
        if connection.sender.via is None and self._found_thin:
            return Speed(connection.round_trip_s, self._found_thin / RELAY_SHARE)
        return Speed(connection.round_trip_s, self._usual_bytes_per_s())

    def _usual_bytes_per_s(self) -> float:
        """The speed of the site's other links, or 0 if none is measured."""
        others = [link.rate.least_bytes_per_s for link in self._links.values() if link is not self]
        return statistics.median_low(list(filter(None, others)) or [0])

    def _thin_bytes_per_s(self) -> float | None:
        """The direct link's speed, if it has lately been far below that of the others."""
        lately = self.rate.best_bytes_per_s(self._patience_s())
        thin = lately and lately < THIN_SHARE * self._usual_bytes_per_s()
        return lately if thin else self._found_thin

    def _judge_again(self) -> None:
        """A link that was found thin gets all requests back once it is faster, or after a while."""
        if self._found_thin:
            lately = max(self.rate.least_bytes_per_s or 0, self.rate.sustained_bytes_per_s or 0)
            fast = lately >= THIN_SHARE * self._usual_bytes_per_s()
            self._found_thin = None if fast or self._hold.due else lately or self._found_thin
            if not self._found_thin:
                self.rate.restart()

    def _silent_gateway(self) -> str | None:
        """The gateway, if the direct connection to it is open but no longer answers."""
        direct = self._connections.get(None)
        return (
            direct.node if direct and direct.node == self._gateway and not self._direct() else None
        )

    def _seems_cut(self) -> bool:
        if direct := self._direct():
            silent_s = direct.silent_s() - self._patience_s()
            overdue = silent_s > OVERDUE_AFTER_S + 1.5 * direct.round_trip_s
            return overdue or (silent_s > 0 and direct.channel.heard_at < self._doubted_at)
        if self._silent_gateway() or self._relayed():
            return True
        since, answered_at = self._down_since or monotonic(), self._dialler.answered_at
        unanswered = monotonic() > max(since, answered_at) + UNANSWERED_S
        return (unanswered or answered_at < self._doubted_at) and not self._dialler.site_is_electing

    def _drop_unwanted(self) -> None:
        """A silent connection is kept while there is no other: it may revive."""
        working, direct = self._working(), self._direct()
        for connection in list(self._connections.values()):
            if connection.channel.closed or (working and connection not in working):
                self._drop(connection)
        if not (direct and (relayed := self._relayed())):
            return
        thin = None if self._found_thin else self._thin_bytes_per_s()
        far = [self._relays.far_bytes_per_s[cast(str, each.sender.via)] or 0 for each in relayed]
        if thin and thin >= THIN_SHARE * max(far):  # the other gateway is slow on every link
            thin = None
        if thin or self._seems_cut():
            if thin or monotonic() < self._given_up_at + FIRST_HOLD_S:
                self._hold.note_try()
            self._given_up_at = monotonic()
            logger.warning("the link to site %s is %s", self.sender.peer, "thin" if thin else "cut")
            self._drop(direct)  # which takes back its requests
            self._found_thin = thin
            if thin:
                self.rate.forget()
                self.rate.restart()
        elif not self._found_thin:
            for connection in relayed:
                if connection.idle() or connection.requests() > FEW_REQUESTS:
                    self._drop(connection)

    def _drop(self, connection: Requester) -> None:
        connection.close()
        del self._connections[connection.sender.via]
        self._dropped.append(connection.number)
        for names in self._demand.wanted.values():
            names.update({name: None for name, asked_on in names.items() if asked_on is connection})
        self._undealt = True

    def _deal(self, newcomer: Requester | None = None) -> None:
        """Ask for the messages that no connection has been asked for.

        While relays are connecting, each that is ready leaves the others their share.
        """
        if not (self._undealt and (usable := self._usable())):
            return
        gathering = not self._sound_direct() and monotonic() < self._gather_until
        pending = self._relays.pending - (newcomer is not None) if gathering else 0
        ways: dict[Requester | int, Speed] = {each: self._speed(each) for each in usable}
        if pending > 0:
            if newcomer is None or newcomer not in usable:
                return
            later = Speed(newcomer.round_trip_s + GATHER_S / 4, self._usual_bytes_per_s())
            ways = {**dict.fromkeys(range(pending), later), newcomer: ways[newcomer]}
        self._undealt = pending > 0
        self._dealer.reset()
        for receiver, names in self._demand.wanted.items():
            for name in [name for name, asked_on in names.items() if asked_on is None]:
                if isinstance(way := self._dealer.choose(name, ways), Requester):
                    self._ask(way, receiver, name)

    def _ask(self, connection: Requester, receiver: Receiver, name: MessageName) -> None:
        self._demand.wanted[receiver][name] = connection
        connection.want(receiver, name)

    def _tend(self) -> None:
        if not (working := self._working()):
            return
        _, self._back_at = self._outage()
        self._down_since = None
        if samples := [min(each.samples) for each in self._usable() if each.samples]:
            self._sample = min(samples)
        if direct := self._direct():
            self.rate.round_trip_s = direct.round_trip_s
        idle_s, awaited = self._demand.idle_s(), self._demand.awaited()
        gap_s = min(max(PING_AFTER_S, PING_IDLE_SHARE * idle_s), LONGEST_PING_GAP_S)
        for each in working:
            due = each.must_ping or (awaited and monotonic() > each.channel.heard_at + gap_s)
            if due and each.may_ping and (payer := self.payer(2 * PING_BYTES)):
                each.ping(payer.meter)
        if self._dropped and (payer := self.payer(2 * PING_BYTES)):
            working[0].announce_dropped(self._dropped, payer.meter)
            self._dropped = []

    def _dial(self) -> None:
        expected, direct = self._demand.expected(), self._direct()
        if direct:
            self._dialler.rest()
        elif expected and (self._hold.due or self._found_thin or not self._relayed()):
            if not (self._working() or self._down_since):
                self._down_since = monotonic()
                self._lost_at = self._down_since - self.state().silent_s
            self._dialler.advance(self._silent_gateway())
        thin = None if self._seems_cut() else direct and self._thin_bytes_per_s()
        if expected and (thin or self._seems_cut()) and self._is_member(self.sender.peer):
            self._relays.advance(self._candidates(), (thin or 0) / THIN_SHARE)
        else:
            self._relays.rest()

    def _widen(self) -> None:
        direct, addresses = self._direct(), self._host.config.peers[self.sender.peer]
        wanted = streams_wanted(direct, self.rate) if direct else 0
        while direct and direct.streams_tried < wanted:
            if direct.node not in addresses or not (payer := self.payer(HANDSHAKE_BYTES)):
                return
            direct.streams_tried += 1
            self.rate.restart()  # so that one stream's speed does not make the link thin
            identity = self._host.rpc.identity
            handshake = Handshake(identity, self.sender, self._term, direct.number, joins=True)
            self._widening.start(widen(direct, addresses[direct.node], handshake, payer))

    # Relays

    def _candidates(self) -> list[Candidate]:
        """The nearest third sites that are not yet in use."""
        used = [each.sender.via for each in self._relayed()]
        reached = [
            (direct.round_trip_s, site, direct.node, link)
            for site, link in self._links.items()
            if link is not self and (direct := link._direct())
            if not (link._seems_cut() or link._thin_bytes_per_s())
        ]
        peers = self._host.config.peers
        return [
            Candidate(site, peers[site][node], link._ask_to_relay)
            for _, site, node, link in sorted(reached)
            if site not in used and node in peers[site] and self._is_member(site)
        ][: max(0, MAX_RELAYS - len(used))]

    async def _ask_to_relay(
        self, request: RelayRequest, payer: Payer, timeout_s: float
    ) -> RelayOffer:
        message = await hashed(self._host, packed(request))
        if (direct := self._direct()) is None:
            raise Unavailable(f"site {self.sender.peer} does not answer")
        answer = await direct.call(RELAY.name, message, payer, payer.purpose, timeout_s)
        return cast(RelayOffer, decode(answer, RelayOffer))
