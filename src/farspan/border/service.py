"""The border as the rest of a node sees it. It runs on every node and is active on the leader."""

import asyncio
import contextlib
import os
import re
from collections import Counter
from collections.abc import Awaitable, Callable, Collection
from functools import partial
from typing import cast

import msgspec
from aiohttp import web

from farspan.border import accounts, other_half
from farspan.border.accounts import Account, BorderState, Command, account_name
from farspan.border.api import RESERVE_BYTES, LinkState, Purpose, ends_of_hop
from farspan.border.audit import Gaps, add_audit_routes
from farspan.border.channel import Channel
from farspan.border.exchange import Exchange
from farspan.border.frames import OTHER_PROTOCOL, PROTOCOL, decode
from farspan.border.frames import Request as RequestPacket
from farspan.border.gateway import Gateway, Origin
from farspan.border.handshake import (
    ACCEPTED,
    CONNECTION_HEADER,
    GATEWAY_HEADER,
    JOIN_HEADER,
    PATH,
    WAITING,
)
from farspan.border.ledger import Ledger
from farspan.border.messages import check_size
from farspan.border.relay import RELAY, Relay, RelayOffer, RelayRequest
from farspan.border.responder import ServedMethod
from farspan.border.segments import Segments
from farspan.border.store import Store, hashed
from farspan.border.streams import READ_BUFFER_BYTES
from farspan.border.tap import Tap
from farspan.border.uplink import Uplink
from farspan.concurrency import Backoff, Wakeup, together
from farspan.errors import BadInput, FarspanError, Unavailable
from farspan.plain import packed
from farspan.sitelog.host import Host
from farspan.transport.api import Answer, Method, Request
from farspan.transport.http import caller

CALL_TIMEOUT_S = 30.0
WARM_TIMEOUT_S = 5.0
LEADERLESS_S = 0.3  # after this long without a leader, a site that dials is told so
PROBE_BYTES = 512 * 2**10
PROBE_COUNTS, STILL_RISING = (1, 2, 4, 8), 1.2

PROBE = Method[None, bytes]("border.probe", None, bytes)
THEIR_GATEWAY = Method[str, str]("border.their_gateway", str, str)


class Border:
    """The one way out of a site. All that passes is metered, capped and in the audit ledger."""

    def __init__(self, host: Host) -> None:
        self.members: Callable[[], Collection[str]] = lambda: host.config.sites
        """The sites that take part now. Others are dialled only for a call, and never relay."""
        self.gaps: Gaps = list
        self.setbacks: Callable[[str], int] = lambda _site: 0
        """What a call to a site claims, which its handler finds in `claimed_setbacks`."""
        self._host = host
        self._table = host.log.table("border", BorderState, Command, BorderState(), accounts.apply)
        self._store = Store(host)
        self._ledger = Ledger(host)
        self._tap = Tap(host, self._table)
        self._handlers: dict[str, ServedMethod] = {}
        self._gateway: Gateway | None = None
        self._uplink = Uplink(host, self._missed_s)
        self._relay = Relay(host, self._ledger)
        self._changed = Wakeup()
        self.serve(PROBE, _probe)
        self.serve(RELAY, self._offer_relay)
        host.rpc.serve(THEIR_GATEWAY, lambda site: self._leading().links[site].confirm(None))
        self.segments = Segments(host)
        add_audit_routes(host, self.segments, self._ledger, self._tap, lambda: self.gaps())
        host.api.route("GET", PATH, "peer", self._admit)
        host.log.while_leader("border.gateway", self._lead)

    def serve(
        self,
        method: Method[Request, Answer],
        handler: Callable[[str, Request], Awaitable[Answer]],
        *,
        last_word: bool = False,
    ) -> None:
        """List a method for other sites. The handler gets the calling site's proven name.

        The text of a `FarspanError` that it raises crosses the border. The handler is cancelled
        at the caller's timeout, or when the connection ends. A call whose job cannot pay for the
        answer gets none, but with `last_word` it gets a `Refused`, from the bytes for ending it.
        """
        if method.name in self._handlers:
            raise ValueError(f"method {method.name} is served twice")
        self._handlers[method.name] = ServedMethod(method, handler, last_word)

    async def call(
        self,
        site: str,
        method: Method[Request, Answer],
        request: Request,
        *,
        job: str | None = None,
        timeout_s: float | None = CALL_TIMEOUT_S,
        purpose: Purpose = Purpose.CALLS,
        backoff: Backoff | None = None,
    ) -> Answer:
        """Call a site's gateway. After `Unavailable` the handler may or may not have run.

        Nothing is sent into a link that is known to be dead. A job pays for its calls and their
        answers, and gets `Refused` once its reserve is gone too. This site is called directly.

        With the purpose `MESSAGES` the answer is bulk, and waits for a higher allowance as a
        message does. `backoff` notes a try only if the request leaves, and so costs bytes.
        """
        gateway = self._leading()
        try:
            async with asyncio.timeout(timeout_s):
                if site == self._host.config.site:
                    return cast(Answer, await self._handlers[method.name].handler(site, request))
                if site not in gateway.links:
                    raise BadInput(f"{site!r} is not one of {', '.join(self._host.config.sites)}")
                payload = packed(request)
                check_size(f"the request of {method.name}", len(payload))
                if job is None:  # it is paid from the account of the site's day
                    await self._host.clock.refresh()
                gateway.warm(job)
                message = await hashed(self._host, payload)
                on_sent = backoff.note_try if backoff else lambda: None
                asked = method.name, message, job, purpose, timeout_s, on_sent
                answer = await gateway.links[site].call(*asked, partial(self.setbacks, site))
        except TimeoutError:
            problem = site in gateway.links and gateway.links[site].state().problem
            raise Unavailable(
                f"site {site} did not answer {method.name} within {timeout_s} s"
                + (f" ({problem})" if problem else "")
            ) from None
        return cast(Answer, decode(answer, method.answer_type))

    async def turn_tap_off(self) -> None:
        """After a restore, since its admin may have done so since."""
        await self._tap.turn(False)

    def begin(self, job: str, submitted_us: int) -> None:
        """Say which job of this id is meant, so that it has an account of its own."""
        self._leading().begin(job, submitted_us)

    def allow(
        self, job: str, submitter: str, allowance_bytes: int, reserve_bytes: int = RESERVE_BYTES
    ) -> None:
        """Set or raise a job's limits.

        Over all its gateways, the site sends at most `allowance_bytes` for the job's messages,
        and at most `reserve_bytes` more for calls and upkeep.
        """
        meter = self._leading().meter(job)
        meter.describe(submitter, reserve_bytes)
        meter.allow(allowance_bytes)

    async def give_back(self, job: str, recalls: int) -> tuple[int, int]:
        """Give up the unspent allowance, once for each value of `recalls`. It then counts as used.

        Returns the highest such value, and all the bytes that were ever given up.
        """
        return await self._leading().meter(job).give_back(recalls)

    def exchange(
        self, job: str, submitter: str, allowance_bytes: int, reserve_bytes: int = RESERVE_BYTES
    ) -> Exchange:
        """`allow`, and then open the job's exchange, or return the open one."""
        self.allow(job, submitter, allowance_bytes, reserve_bytes)
        return self._leading().open_exchange(job)

    def close(self, job: str) -> None:
        """End a job's offers and requests. Its calls and its meter go on."""
        if self._gateway is not None:
            self._gateway.close_exchange(job)

    def keep_only(self, jobs: Collection[str]) -> None:
        """Close the exchanges of all other jobs, and delete their messages from this node."""
        if self._gateway is not None:
            self._gateway.unended_jobs = list(jobs)
            for job in self._gateway.exchanges.keys() - set(jobs):
                self._gateway.close_exchange(job)
        self._store.keep_only(jobs)

    def sent_bytes(self, job: str | None) -> dict[str, int]:
        """A job's bytes by hop, or today's outside jobs. Off the gateway, a lease counts whole."""
        name = account_name(job, self._host.clock.now_us())
        if self._gateway is not None and name in self._gateway.meters:
            return self._gateway.meters[name].sent_bytes()
        account = self._table.state.accounts.get(name) or Account()
        return accounts.sent_bytes(account, list(self._host.config.peers))

    def links(self) -> dict[str, LinkState]:
        """What is known of each link, without waiting. Off the gateway, only what the log has."""
        states, background = {}, Counter[str]()
        for hop, size_bytes in self.sent_bytes(None).items():
            background[ends_of_hop(self._host.config.site, hop)[1]] += size_bytes
        for peer in self._host.config.peers:
            state = self._gateway.links[peer].state() if self._gateway else LinkState()
            if not state.bytes_per_s:  # an earlier gateway's, however well that knew it
                earlier = self._table.state.bytes_per_s.get(peer)
                state = msgspec.structs.replace(state, bytes_per_s=earlier, rough=True)
            states[peer] = msgspec.structs.replace(state, background_bytes=background[peer])
        return states

    def recent_trips_s(self) -> dict[str, float]:
        """At the gateway: round trips that follow a change sooner than those of `links`."""
        links = self._gateway.links if self._gateway else {}
        return {peer: trip_s for peer, link in links.items() if (trip_s := link.recent_trip_s())}

    async def warm(self, job: str | None = None) -> None:
        """Connect to every site and time a round trip. Gives up on the silent after a while."""
        gateway = self._leading()
        gateway.warm(job)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(WARM_TIMEOUT_S):
                for site in filter(self._is_member, gateway.links):
                    await gateway.links[site].measured()

    async def measure(self, job: str | None = None, but: Collection[str] = ()) -> None:
        """Pull `PROBE_BYTES` from each site whose speed is unknown. Jobs measure it for free.

        A job only compares links. A dry run needs their true speed, which TCP's slow start hides,
        so it doubles the probe for as long as the speed rises.
        """

        async def probe(site: str) -> None:
            before = 0.0
            with contextlib.suppress(FarspanError):
                for count in PROBE_COUNTS[: 1 if job else None]:
                    rate = self._leading().links[site].rate
                    rate.forget()
                    await together(
                        self.call(site, PROBE, None, job=job, timeout_s=WARM_TIMEOUT_S)
                        for _ in range(count)
                    )
                    if (speed := rate.bytes_per_s or 0) < STILL_RISING * before:
                        return
                    before = speed

        unknown = [site for site, link in self.links().items() if not link.bytes_per_s]
        unknown = [site for site in unknown if site not in but]
        await asyncio.gather(*map(probe, filter(self._is_member, unknown)))

    def _is_member(self, site: str) -> bool:
        return site in self.members()

    def _missed_s(self) -> dict[str, float]:
        links = self._gateway.links if self._gateway else {}
        return {site: links[site].missed_s() for site in filter(self._is_member, links)}

    def _leading(self) -> Gateway:
        if self._gateway is None:
            raise Unavailable(f"node {self._host.config.node} is not its site's gateway")
        return self._gateway

    async def _lead(self) -> None:
        self._gateway = Gateway(
            self._host, self._table, self._store, self._ledger, self._tap, self._is_member
        )
        self._changed.fire()
        try:
            await self._gateway.run()
        finally:
            self._gateway = None

    async def _admit(self, request: web.Request) -> web.StreamResponse:
        """Take the connection over from HTTP, or name the node that would."""
        if other_half.ASKING_HEADER in request.headers:
            return await self._name_their_gateway(caller(request).site)
        if (asked := request.headers.get("Upgrade", "")) != PROTOCOL:
            raise BadInput(f"{OTHER_PROTOCOL} {PROTOCOL}, not {asked[:64]!r}")
        origin, transport = self._origin(request), request.transport
        if transport is None:
            raise Unavailable("the connection closed")
        identity = self._host.rpc.identity
        certificate = transport.get_extra_info("ssl_object").getpeercert(binary_form=True)
        leader = await self._await_gateway(partial(_tell_waiting, transport))
        who = identity.caller(certificate)  # only now is this node sure to know of all revocations
        if (gateway := self._gateway) is None:
            self._host.spawn(self._uplink.tell_sought(leader, who.site))
            text = f"the gateway is {leader}"
            return web.Response(status=421, text=text, headers={GATEWAY_HEADER: leader})
        self._uplink.note_admitted(who.site)
        reader = asyncio.StreamReader(READ_BUFFER_BYTES)
        protocol = asyncio.StreamReaderProtocol(reader)
        transport.set_protocol(protocol)
        protocol.connection_made(transport)
        writer = asyncio.StreamWriter(transport, protocol, reader, asyncio.get_running_loop())
        writer.write(ACCEPTED)
        try:
            if JOIN_HEADER in request.headers:
                await gateway.join(who.site, origin, reader, writer)
            else:
                check = partial(identity.caller, certificate)
                channel = Channel[RequestPacket](reader, writer, RequestPacket, check)
                with contextlib.closing(channel):
                    await gateway.admit(check, origin, channel, self._handlers)
        finally:
            transport.abort()
            request.protocol.connection_lost(None)
        return web.Response()

    async def _name_their_gateway(self, site: str) -> web.Response:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(other_half.LOOK_S):
                leader = await self._await_gateway(lambda: None)
                node = await self._host.rpc.call(leader, THEIR_GATEWAY, site, other_half.LOOK_S)
                return web.Response(headers={GATEWAY_HEADER: node})
        raise Unavailable(f"site {self._host.config.site} reaches no gateway of site {site}")

    def _origin(self, request: web.Request) -> Origin:
        text = request.headers.get(CONNECTION_HEADER, "")
        found = re.fullmatch(r"([0-9]{1,20}) ([0-9]{1,20})(?: (.+))?", text.strip())
        if not found or found[3] not in (None, *self._host.config.peers):
            raise BadInput(f"{CONNECTION_HEADER} is {text[:64]!r}, not a term, a number and a site")
        return Origin(int(found[1]), int(found[2]), found[3], caller(request).serial)

    async def _await_gateway(self, on_leaderless: Callable[[], None]) -> str:
        """A node that is known to lead. Waiting here spares the caller a handshake for each try."""
        log, node = self._host.log, self._host.config.node
        telling = asyncio.get_running_loop().call_later(LEADERLESS_S, on_leaderless)
        try:
            while self._gateway is None:
                with contextlib.suppress(Unavailable):
                    await log.sync()
                    if log.leader not in (None, node) and log.caught_up:
                        return log.leader
                if self._gateway is None:
                    await self._changed.wait(LEADERLESS_S / 3)
            return node
        finally:
            telling.cancel()

    async def _offer_relay(self, source: str, request: RelayRequest) -> RelayOffer:
        """Answer once this site reaches the target."""
        links = self._leading().links
        ends = {source, request.target}
        if len(ends & links.keys() & set(self.members())) < 2:
            raise BadInput(f"site {self._host.config.site} cannot relay to {request.target}")
        link = links[request.target]
        node = await link.confirm(request.job)
        if node not in self._host.config.peers[request.target]:
            raise Unavailable(f"site {self._host.config.site} has no address of node {node}")
        return RelayOffer(
            self._relay.issue(source, request.target, node), link.rate.least_bytes_per_s
        )


async def _probe(site: str, request: None) -> bytes:
    return os.urandom(PROBE_BYTES)  # incompressible, in case something on the way compresses


def _tell_waiting(transport: asyncio.Transport) -> None:
    if not transport.is_closing():
        transport.write(WAITING)
