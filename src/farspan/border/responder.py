"""The answering end of one connection. It hands out offered messages and answers listed calls."""

import asyncio
import logging
from collections import deque
from collections.abc import Awaitable, Callable, Mapping
from contextvars import ContextVar
from typing import Any, NamedTuple

import msgspec

from farspan.border.api import Purpose
from farspan.border.channel import Channel
from farspan.border.exchange import Exchange
from farspan.border.frames import (
    Answer,
    Call,
    Data,
    Forget,
    Have,
    Ping,
    Pong,
    Request,
    Rest,
    Want,
    decode,
    stamp,
)
from farspan.border.messages import CROSSING_KINDS, MAX_MESSAGE_BYTES, MessageName, check_size
from farspan.border.meter import Meter
from farspan.border.requester import MAX_OPEN_CALLS
from farspan.border.sender import Sender, Transfer
from farspan.border.store import Message, hashed
from farspan.concurrency import Tasks
from farspan.errors import BadInput, FarspanError, Forbidden, Refused, Unavailable
from farspan.plain import packed
from farspan.sitelog.host import Host
from farspan.transport.api import Failure, Method

MAX_WANTS = 2**19
MAX_WANTED_JOBS = 1024
MAX_OPEN_CALL_BYTES = 2 * MAX_MESSAGE_BYTES
BATCH_BYTES = 2**20  # one lease check and one ledger write cover this much
BATCH_MESSAGES = 512
GATHER_S = 0.005  # after a small batch, so that a trickle of messages does not cost a write each

claimed_setbacks = ContextVar("claimed_setbacks", default=0)
"""Of the call that is being answered."""

logger = logging.getLogger(__name__)


class ServedMethod(NamedTuple):
    """A method that other sites may call. See `Border.serve`."""

    method: Method[Any, Any]
    handler: Callable[[str, Any], Awaitable[Any]]
    last_word: bool


Handlers = Mapping[str, ServedMethod]


class Responder:
    """What another site has asked for on one connection."""

    def __init__(
        self,
        host: Host,
        sender: Sender,
        channel: Channel[Request],
        exchanges: Mapping[str, Exchange],
        meter_of: Callable[[str | None], Meter],
        handlers: Handlers,
    ) -> None:
        self._host = host
        self._sender = sender
        self._peer = sender.peer
        self.channel = channel
        self._exchanges = exchanges
        self._meter_of = meter_of
        self._handlers = handlers
        self._tasks = Tasks(on_failure=self.close)
        self._wants: dict[str, dict[MessageName, int]] = {}  # job -> not yet offered -> ticket
        self._ready: dict[str, deque[tuple[MessageName, Data]]] = {}
        self._haves: dict[int, Have] = {}  # by ticket
        self._calls: dict[int, int] = {}  # ticket -> bytes

    async def run(self, on_packet: Callable[[Request], None]) -> None:
        """Serve until the connection ends, or until `on_packet` raises `Forbidden`."""
        try:
            while True:
                head, payload = await self.channel.receive()
                on_packet(head)
                if isinstance(head, Want):
                    self._on_want(head)
                elif isinstance(head, Have):
                    self._on_have(head)
                elif isinstance(head, Call):
                    self._on_call(head, payload)
                elif isinstance(head, Ping):
                    self._on_ping()
                elif isinstance(head, Forget):
                    self._wants.pop(head.job, None)
                    self._ready.get(head.job, deque()).clear()
        except (BadInput, Forbidden) as error:
            logger.error("dropping the connection from site %s: %s", self._peer, error)
        except Unavailable:
            pass
        finally:
            self.close()

    def close(self) -> None:
        self.channel.close()
        self._tasks.cancel()

    def offered(self, job: str, name: MessageName) -> None:
        """Send the message if it has been asked for."""
        wants = self._wants.get(job, {})
        if name not in wants:
            return
        if job not in self._ready:
            self._ready[job] = deque()
            self._tasks.start(self._pump(self._exchanges[job]))
        self._ready[job].append((name, Data(wants.pop(name), stamp(self._host.now_us()))))
        if not wants:
            del self._wants[job]

    def _on_ping(self) -> None:
        """The pong overtakes bulk. Waiting for room here would hold up every later request."""
        if self.channel.urgent_frames > 2 * MAX_OPEN_CALLS:
            raise BadInput("it sends pings and reads no pongs")
        self.channel.send(Pong(self._host.now_us()))  # the ping paid for it

    def _on_have(self, have: Have) -> None:
        if len(self._haves) < MAX_WANTED_JOBS:  # beyond that, messages are sent whole
            self._haves[have.ticket] = have

    def _on_want(self, want: Want) -> None:
        site = self._host.config.site
        names = [
            MessageName(CROSSING_KINDS[run.kind], run.round, part, site)
            for run in want.runs
            for part in run.parts
        ]
        tickets = range(want.ticket, want.ticket + len(names))
        self._wants.setdefault(want.job, {}).update(zip(names, tickets, strict=True))
        count = sum(map(len, self._wants.values())) + sum(map(len, self._ready.values()))
        if count > MAX_WANTS or len(self._wants) > MAX_WANTED_JOBS:
            raise BadInput(
                f"it wants {count} messages of {len(self._wants)} jobs; "
                f"the limits are {MAX_WANTS} and {MAX_WANTED_JOBS}"
            )
        if (exchange := self._exchanges.get(want.job)) is not None:
            for name in names:
                if exchange.is_offered(name, self._peer):
                    self.offered(want.job, name)

    async def _pump(self, exchange: Exchange) -> None:
        """Each job has its own, so that one which is out of bytes holds up no other."""
        ready = self._ready[exchange.job]
        try:
            while ready:
                await self.channel.room()
                if transfers := await self._next_batch(exchange, ready):
                    await self._sender.send(
                        self.channel, exchange.meter, Purpose.MESSAGES, transfers
                    )
                if not ready:
                    await asyncio.sleep(GATHER_S)
        except (FarspanError, OSError) as error:
            if self._exchanges.get(exchange.job) is exchange:
                logger.warning("cannot send to site %s: %s", self._peer, error)
                self.close()  # it will connect and ask again
        finally:
            del self._ready[exchange.job]

    async def _next_batch(
        self, exchange: Exchange, ready: deque[tuple[MessageName, Data]]
    ) -> list[Transfer]:
        batch: list[tuple[MessageName, Data]] = []
        size_bytes = 0
        while ready and size_bytes < BATCH_BYTES and len(batch) < BATCH_MESSAGES:
            batch.append(ready.popleft())
            size_bytes += exchange.size_of(batch[-1][0]) or BATCH_BYTES // 8
        transfers = []
        messages = await exchange.read_messages([name for name, _ in batch])
        for (name, head), message in zip(batch, messages, strict=True):
            if message is None:  # lost: the want stands until it is offered again
                self._wants.setdefault(exchange.job, {})[name] = head.ticket
                if exchange.is_offered(name, self._peer):
                    self.offered(exchange.job, name)
            else:
                transfers.append(await self._transfer(head, message, name))
        return transfers

    async def _transfer(self, head: Data, message: Message, name: MessageName) -> Transfer:
        """Only the rest, if the asking end has the first bytes of this very message."""
        if have := self._haves.pop(head.ticket, None):
            first = await hashed(self._host, message.payload[: have.size_bytes])
            if first.digest == have.digest:
                return Transfer(Rest(head.ticket, head.ready), message, name, len(first.payload))
        return Transfer(head, message, name)

    def _on_call(self, call: Call, payload: bytes) -> None:
        if call.ticket in self._calls:
            raise BadInput(f"call {call.ticket} is already open")
        self._calls[call.ticket] = len(payload)
        size_bytes = sum(self._calls.values())
        if len(self._calls) > MAX_OPEN_CALLS or size_bytes > MAX_OPEN_CALL_BYTES:
            raise BadInput(
                f"it has {len(self._calls)} calls of {size_bytes} bytes open; "
                f"the limits are {MAX_OPEN_CALLS} and {MAX_OPEN_CALL_BYTES}"
            )
        self._tasks.start(self._answer(call, payload))

    async def _answer(self, call: Call, payload: bytes) -> None:
        method = call.method if call.method in self._handlers else "unlisted"
        request = Transfer(call, await hashed(self._host, payload), f"call:{method}")
        if call.job is None:  # it is paid from the account of the site's day
            await self._host.clock.refresh()
        self._sender.note_arrival(self._meter_of(call.job), request)
        try:
            try:
                answer = await self._handle(call, payload)
                await self._reply(call, method, False, answer, call.job, call.purpose)
            except FarspanError as error:
                await self._fail(call, method, msgspec.msgpack.encode(Failure.of(error)))
        except (FarspanError, OSError) as error:
            logger.warning("cannot answer site %s: %s", self._peer, error)
            if not isinstance(error, Refused):
                self.close()
        finally:
            del self._calls[call.ticket]

    async def _fail(self, call: Call, method: str, failure: bytes) -> None:
        last_word = method in self._handlers and self._handlers[method].last_word
        purpose = Purpose.ENDING if last_word else max(call.purpose, Purpose.CALLS)
        try:
            await self._reply(call, method, True, failure, call.job, purpose)
        except Refused:
            if not last_word:
                raise
            await self._reply(call, method, True, failure, None, Purpose.CALLS)

    async def _reply(
        self,
        call: Call,
        method: str,
        failed: bool,
        payload: bytes,
        payer: str | None,
        purpose: Purpose,
    ) -> None:
        message = await hashed(self._host, payload)
        transfer = Transfer(Answer(call.ticket, failed), message, f"answer:{method}")
        await self._sender.send(self.channel, self._meter_of(payer), purpose, [transfer])

    async def _handle(self, call: Call, payload: bytes) -> bytes:
        site = self._host.config.site
        if call.method not in self._handlers:
            raise Forbidden(f"the border of site {site} does not admit {call.method[:64]!r}")
        method, handler, _ = self._handlers[call.method]
        request = decode(payload, method.request_type)
        claimed_setbacks.set(call.setbacks)
        try:
            async with asyncio.timeout(call.timeout_s):
                answer = packed(await handler(self._peer, request))
        except FarspanError:
            raise
        except TimeoutError as error:
            raise Unavailable(f"site {site} ran out of time in {call.method}") from error
        except OSError as error:  # a disk or socket may mend, so the caller tries again
            logger.warning("%s failed: %s", call.method, error)
            raise Unavailable(f"{call.method} met an I/O error at site {site}") from error
        except Exception as error:  # its text could hold anything, so it stays in the site
            logger.exception("%s failed", call.method)
            raise FarspanError(f"{call.method} failed at site {site}; see its log") from error
        check_size(f"the answer to {call.method}", len(answer))
        return answer
