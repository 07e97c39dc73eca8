"""The asking end of one connection. Its requests die with it, and the next one asks again."""

import asyncio
import contextlib
import itertools
import logging
from collections import defaultdict, deque
from collections.abc import Callable
from functools import partial
from time import monotonic
from typing import NamedTuple, Protocol

from farspan.border.api import Delivery, Outage, Purpose
from farspan.border.channel import Channel, joined
from farspan.border.frames import (
    MAX_NAMES_PER_WANT,
    Answer,
    Call,
    Data,
    Dropped,
    Forget,
    Have,
    Packet,
    Ping,
    Pong,
    Reply,
    Rest,
    Run,
    Want,
    age_s,
    decode,
    wire_bytes,
)
from farspan.border.handshake import JOINED, Connected
from farspan.border.messages import CROSSING_KINDS, MessageName
from farspan.border.meter import Meter, Payer
from farspan.border.rate import Rate
from farspan.border.sender import Transfer
from farspan.border.store import BUFFER_SHARE, Message, hashed
from farspan.concurrency import Tasks
from farspan.errors import BadInput, FarspanError, Forbidden, Unavailable
from farspan.sitelog.host import Host
from farspan.transport.api import Failure

PONG_BYTES = wire_bytes(Pong(2**60))
PING_BYTES = wire_bytes(Ping()) + PONG_BYTES
MAX_OPEN_CALLS = 1024
STORING_BYTES = 16 * 2**20  # past this much that waits for the disk, reading stops
STORING_MESSAGES = 64
CLOCK_SAMPLES = 8

logger = logging.getLogger(__name__)


class Begun(NamedTuple):
    """What broken connections have brought of a message."""

    name: MessageName
    chunks: list[bytes | memoryview]


class Receiver(Protocol):
    """A job that wants messages."""

    job: str
    meter: Meter
    begun: dict[str, Begun]  # by author; a connection has one unfinished message at most

    async def accept(self, name: MessageName, message: Message, delivery: Delivery) -> None: ...


class Sample(NamedTuple):
    round_trip_s: float
    clock_offset_s: float


class _OpenCall(NamedTuple):
    method: str
    meter: Meter
    answer: asyncio.Future[tuple[bool, bytes] | None]  # None: the connection was lost


class Requester:
    """`on_change` is called when the connection ends, or shows life while a ping is open.

    `on_progress` is called if it ends with a part of a message, which the next one will complete.
    """

    def __init__(
        self,
        host: Host,
        found: Connected,
        rate: Rate,
        on_change: Callable[[], None],
        on_progress: Callable[[], None],
        outage: Callable[[], Outage],
    ) -> None:
        self.node = found.node
        self.number = found.number
        self.sender = found.sender
        check = partial(host.rpc.identity.caller, found.certificate)
        self.channel = Channel[Reply](found.reader, found.writer, Reply, check, rate)
        self.samples: deque[Sample] = deque(maxlen=CLOCK_SAMPLES)
        self.pinged_at: float | None = None
        self.streams_tried = 1
        self.must_ping = True
        self.may_ping = True  # no ping is open
        self._host = host
        self._guessed_trip_s = found.round_trip_s
        self._certificate = found.certificate
        self._on_change = on_change
        self._on_progress = on_progress
        self._outage = outage
        self._tasks = Tasks(on_failure=self.close)
        self._next_ticket = 0
        self._calls: dict[int, _OpenCall] = {}
        self._wants: dict[int, tuple[Receiver, MessageName]] = {}
        self._unasked: dict[Receiver, deque[MessageName]] = {}
        self._had: dict[int, bytes] = {}  # by ticket, what a `Have` has announced
        self._storing: dict[asyncio.Task[None], int] = {}
        share_bytes = BUFFER_SHARE * host.config.memory_bytes / max(len(host.config.peers), 1)
        self._most_bytes = min(STORING_BYTES, share_bytes)
        self._held_up = False
        self.channel.on_frame = lambda: None if self.pinged_at is None else on_change()
        self._tasks.start(self._read_all())

    @property
    def round_trip_s(self) -> float:
        return min(self.samples).round_trip_s if self.samples else self._guessed_trip_s

    def join(self, found: Connected) -> None:
        """Take one more stream, if it leads to the same node."""
        if self.channel.closed or found.certificate != self._certificate:
            found.writer.transport.abort()
        else:
            found.writer.write(JOINED)
            self.channel.streams.add(found.reader, found.writer, sends=False)

    def idle(self) -> bool:
        """Whether no reply is due."""
        return not (self._calls or self._wants or self._unasked or self._storing)

    def requests(self) -> int:
        """The messages that are due."""
        return len(self._wants)

    def silent_s(self) -> float:
        """How long a ping has gone without any sign of life."""
        if self.pinged_at is None or self._held_up:
            return 0.0
        return monotonic() - max(self.pinged_at, self.channel.heard_at)

    def ping(self, meter: Meter) -> None:
        self.must_ping = self.may_ping = False
        self._tasks.start(self._ping(meter))

    def announce_dropped(self, numbers: list[int], meter: Meter) -> None:
        self._tasks.start(self._send_upkeep(Dropped(numbers[-MAX_NAMES_PER_WANT:]), meter))

    async def call(
        self,
        method: str,
        request: Message,
        payer: Payer,
        answer_purpose: Purpose,
        timeout_s: float | None,
        on_sent: Callable[[], None] = lambda: None,
        setbacks: int = 0,
    ) -> bytes:
        meter = payer.meter
        if len(self._calls) >= MAX_OPEN_CALLS:
            raise Unavailable(f"{MAX_OPEN_CALLS} calls to site {self.sender.peer} are open")
        ticket = self._tickets(1)
        answer = asyncio.get_running_loop().create_future()
        self._calls[ticket] = _OpenCall(method, meter, answer)
        call = Call(ticket, method, meter.job, timeout_s, answer_purpose, setbacks)
        transfer = Transfer(call, request, f"call:{method}")
        try:
            await self.channel.room()
            await self.sender.send(self.channel, meter, payer.purpose, [transfer])
        except BaseException:
            self._calls.pop(ticket, None)
            raise
        on_sent()
        outcome = None if self.channel.closed else await answer
        if outcome is None:
            raise Unavailable(f"the connection to site {self.sender.peer} closed in {method}")
        failed, payload = outcome
        if failed:
            raise decode(payload, Failure).rebuild()
        return bytes(payload)

    def want(self, receiver: Receiver, name: MessageName) -> None:
        if receiver not in self._unasked:
            self._unasked[receiver] = deque()
            self._tasks.start(self._ask(receiver))
        self._unasked[receiver].append(name)

    def forget(self, receiver: Receiver) -> None:
        """Drop a job's wants, here and at the other site."""
        self._unasked.get(receiver, deque()).clear()
        kept = {ticket: want for ticket, want in self._wants.items() if want[0] is not receiver}
        if len(kept) < len(self._wants):
            self._wants = kept
            self._tasks.start(self._send_upkeep(Forget(receiver.job), receiver.meter))

    def close(self) -> None:
        self._keep_unfinished()
        self.channel.close()
        self._tasks.cancel()
        for call in self._calls.values():
            if not call.answer.done():
                call.answer.set_result(None)
        self._on_change()

    def _keep_unfinished(self) -> None:
        """So that a message gets through even if no connection lasts as long as it takes."""
        head, chunks = self.channel.unfinished()
        if isinstance(head, Data) and (want := self._wants.pop(head.ticket, None)):
            receiver, name = want
            had = [self._had.get(head.ticket, b"")] * isinstance(head, Rest)
            receiver.begun[name.site] = Begun(name, [*had, *chunks])
            self._on_progress()

    def _tickets(self, count: int) -> int:
        self._next_ticket += count
        return self._next_ticket - count

    async def _send_upkeep(self, packet: Packet, meter: Meter, reply_bytes: int = 0) -> bool:
        """False if the job cannot pay. None of these packets is needed for a right result."""
        with contextlib.suppress(FarspanError):
            await self.sender.send_upkeep(self.channel, meter, Purpose.UPKEEP, packet, reply_bytes)
            return True
        return False

    async def _ping(self, meter: Meter) -> None:
        if await self._send_upkeep(Ping(), meter, PONG_BYTES):
            self.pinged_at = monotonic()
        else:
            self.may_ping = True

    async def _ask(self, receiver: Receiver) -> None:
        names = self._unasked[receiver]
        with contextlib.suppress(Unavailable):  # the job has ended
            while names:
                begun, had = receiver.begun.get(self.sender.peer), None
                if begun and begun.name in names:
                    had = await hashed(self._host, await joined(begun.chunks))
                groups: dict[tuple[str, int], list[MessageName]] = defaultdict(list)
                count = min(len(names), MAX_NAMES_PER_WANT)
                for name in (names.popleft() for _ in range(count)):
                    groups[name.kind, name.round].append(name)
                first = self._tickets(count)
                packets: list[Packet] = []
                for ticket, name in enumerate(itertools.chain(*groups.values()), first):
                    self._wants[ticket] = (receiver, name)
                    if begun and had and name == begun.name:
                        self._had[ticket] = had.payload
                        packets.append(Have(ticket, len(had.payload), had.digest))
                runs = [
                    Run(CROSSING_KINDS.index(kind), round_, [name.part for name in group])
                    for (kind, round_), group in groups.items()
                ]
                for packet in *packets, Want(first, receiver.job, runs):
                    await self.sender.send_upkeep(
                        self.channel, receiver.meter, Purpose.MESSAGES, packet
                    )
        del self._unasked[receiver]

    async def _read_all(self) -> None:
        try:
            while True:
                head, payload = await self.channel.receive()
                self._host.rpc.identity.caller(self._certificate)  # it may be revoked by now
                if isinstance(head, Pong):
                    self._on_pong(head)
                elif isinstance(head, Answer):
                    await self._on_answer(head, payload)
                else:
                    await self._on_data(head, payload)
        except (BadInput, Forbidden) as error:
            logger.error("dropping the connection to site %s: %s", self.sender.peer, error)
        except Unavailable:
            pass
        finally:
            self.close()

    def _on_pong(self, pong: Pong) -> None:
        if self.pinged_at is None:
            raise BadInput("a pong came without a ping")
        round_trip_s = monotonic() - self.pinged_at
        offset_s = (pong.now_us - self._host.now_us()) / 1e6 + round_trip_s / 2
        self.samples.append(Sample(round_trip_s, offset_s))
        self.pinged_at, self.may_ping = None, True
        self._on_change()

    async def _on_answer(self, head: Answer, payload: bytes) -> None:
        if head.ticket not in self._calls:
            raise BadInput(f"an answer came for call {head.ticket}, which is not open")
        message = await hashed(self._host, payload)
        if (call := self._calls.pop(head.ticket, None)) is not None:
            self.sender.note_arrival(call.meter, Transfer(head, message, f"answer:{call.method}"))
            if not call.answer.done():
                call.answer.set_result((head.failed, payload))

    async def _on_data(self, head: Data, payload: bytes) -> None:
        had = self._had.pop(head.ticket, b"") * isinstance(head, Rest)
        if head.ticket not in self._wants:  # its job has ended since
            return
        task = self._tasks.start(self._store(*self._wants.pop(head.ticket), head, had, payload))
        self._storing[task] = len(payload)
        task.add_done_callback(self._storing.pop)
        while len(self._storing) > 1 and (
            len(self._storing) > STORING_MESSAGES or sum(self._storing.values()) > self._most_bytes
        ):
            self._held_up = True
            await asyncio.wait(self._storing, return_when=asyncio.FIRST_COMPLETED)
            self._held_up = False

    async def _store(
        self, receiver: Receiver, name: MessageName, head: Data, had: bytes, payload: bytes
    ) -> None:
        message = await hashed(self._host, await joined([had, payload]) if had else payload)
        self.sender.note_arrival(receiver.meter, Transfer(head, message, name, len(had)))
        if (begun := receiver.begun.get(name.site)) and begun.name == name:
            del receiver.begun[name.site]
        trip_s, offset_s = min(self.samples, default=(self._guessed_trip_s, 0.0))
        ready_at = monotonic() - age_s(head.ready, self._host.now_us() + round(offset_s * 1e6))
        await receiver.accept(name, message, Delivery(ready_at, trip_s, self._outage()))
