"""One TLS connection between two gateways, as packets in two lanes."""

import asyncio
import contextlib
import socket
from collections import Counter, deque
from collections.abc import Callable
from time import monotonic
from typing import Any, Generic, cast

from farspan.border.frames import BULK, HEADER, MORE, Assembler, Frame, Head, Packet, split
from farspan.border.rate import Rate
from farspan.errors import Unavailable
from farspan.transport.sockets import TCP_NOTSENT_LOWAT, tune_for_distance

READ_BUFFER_BYTES = 2**20
UNSENT_BYTES = 256 * 2**10  # in each layer below the lanes, where an urgent frame cannot overtake
QUEUED_BYTES = 2**20  # past this, `room` waits
JOIN_IN_THREAD_FRAMES = 16

Refund = Callable[[int], None]


class Channel(Generic[Head]):
    """Sends what it is given. Its users pay the meter and write the ledger first."""

    def __init__(
        self,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        heads: Any,
        rate: Rate | None = None,
    ) -> None:
        self.heard_at = monotonic()
        self.on_frame: Callable[[], None] = lambda: None
        self.closed = False
        self._reader = reader
        self._writer = writer
        self._assembler = Assembler[Head](heads)
        self._rate = rate or Rate()
        self._burst_at: float | None = None  # since when frames have come back to back
        self._urgent: deque[tuple[Frame, Refund | None]] = deque()
        self._bulk: deque[tuple[Frame, Refund | None]] = deque()
        self._queued_bytes = 0
        self._work = asyncio.Event()
        self._room = asyncio.Event()
        writer.transport.set_write_buffer_limits(high=UNSENT_BYTES)
        with contextlib.suppress(OSError, AttributeError):  # it may be closed already
            sock = writer.get_extra_info("socket")
            sock.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, UNSENT_BYTES)
            tune_for_distance(sock)
        self._writing = asyncio.create_task(self._write_all())

    def send(
        self,
        packet: Packet,
        payload: bytes = b"",
        *,
        in_turn: bool = False,
        refund: Refund | None = None,
    ) -> None:
        """Queue a packet. With `in_turn`, it overtakes nothing, however small.

        If the connection closes first, `refund` hears how many of its bytes were never written.
        """
        for frame in split(packet, payload):
            (self._bulk if in_turn or frame.flags & BULK else self._urgent).append((frame, refund))
        self._queued_bytes += len(payload)
        self._work.set()
        if self.closed:
            self._refund_queued()

    @property
    def urgent_frames(self) -> int:
        return len(self._urgent)

    async def room(self) -> None:
        """Wait until the queue is short enough to add to."""
        while self._queued_bytes > QUEUED_BYTES and not self.closed:
            self._room.clear()
            await self._room.wait()

    async def receive(self) -> tuple[Head, bytes]:
        """The next whole packet. A frame that breaks the format raises `BadInput`."""
        whole = None
        while whole is None:
            try:
                flags, head_bytes, size = HEADER.unpack(await self._reader.readexactly(HEADER.size))
                body = await self._reader.readexactly(size)
            except (OSError, asyncio.IncompleteReadError) as error:
                raise Unavailable("the connection closed") from error
            now = monotonic()
            if self._burst_at is not None:
                self._rate.add(size, now - self.heard_at, self.heard_at - self._burst_at)
            self.heard_at, self._burst_at = now, (self._burst_at or now) if flags & MORE else None
            self.on_frame()
            whole = self._assembler.add(flags, head_bytes, body)
        head, chunks = whole
        if len(chunks) < JOIN_IN_THREAD_FRAMES:
            return head, b"".join(chunks)
        # `join` releases the GIL only for pieces of type bytes.
        return head, await asyncio.to_thread(lambda: b"".join([bytes(c) for c in chunks]))

    def close(self) -> None:
        """Drop the connection without a goodbye, which would be bytes that nobody paid for."""
        self.closed = True
        self._writing.cancel()
        self._room.set()
        cast(asyncio.Transport, self._writer.transport).abort()
        self._refund_queued()

    def _refund_queued(self) -> None:
        owed: Counter[Refund] = Counter()
        for lane in (self._urgent, self._bulk):
            for frame, refund in lane:
                if refund is not None:
                    owed[refund] += frame.wire_bytes
            lane.clear()
        for refund, size_bytes in owed.items():
            refund(size_bytes)

    async def _write_all(self) -> None:
        try:
            while True:
                await self._work.wait()
                burst_bytes = 0
                while lane := self._urgent or self._bulk:
                    frame, _ = lane.popleft()
                    self._writer.write(frame.encode(more=bool(self._urgent or self._bulk)))
                    self._queued_bytes -= len(frame.payload)
                    if self._queued_bytes <= QUEUED_BYTES:
                        self._room.set()
                    await self._writer.drain()
                    burst_bytes += len(frame.payload)
                    if burst_bytes > READ_BUFFER_BYTES:  # `drain` never yields on a fast link
                        burst_bytes = 0
                        await asyncio.sleep(0)
                self._work.clear()
        except (OSError, RuntimeError):  # uvloop raises the latter on a closed transport
            pass
        finally:
            self.close()
