"""One connection between two gateways, as packets in two lanes."""

import asyncio
from collections import Counter, deque
from collections.abc import Callable, Sequence
from time import monotonic
from typing import Any, Generic

from farspan.border.frames import BULK, MORE, NARROW, Assembler, Frame, Head, Packet, split
from farspan.border.rate import Rate
from farspan.border.streams import Streams
from farspan.errors import Forbidden

QUEUED_BYTES = 2**20  # past this, `room` waits
JOIN_IN_THREAD_BYTES = 2**20

Refund = Callable[[int], None]


async def joined(chunks: Sequence[bytes | memoryview]) -> bytes:
    if sum(map(len, chunks)) < JOIN_IN_THREAD_BYTES:
        return b"".join(chunks)
    # `join` releases the GIL only for pieces of type bytes.
    return await asyncio.to_thread(lambda: b"".join([bytes(c) for c in chunks]))


class Channel(Generic[Head]):
    """Sends what it is given. Its users pay the meter and write the ledger first.

    `check_peer` raises `Forbidden` once the other end's certificate is no longer trusted.
    """

    def __init__(
        self,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        heads: Any,
        check_peer: Callable[[], object],
        rate: Rate | None = None,
    ) -> None:
        self.heard_at = monotonic()
        self.on_frame: Callable[[], None] = lambda: None
        self._assembler = Assembler[Head](heads)
        self.unfinished = self._assembler.unfinished
        self._check_peer = check_peer
        self._rate = rate or Rate()
        self._burst_at: float | None = None  # since when frames have come back to back
        self._urgent: deque[tuple[Frame, Refund | None]] = deque()
        self._bulk: deque[tuple[Frame, Refund | None]] = deque()
        self._queued_bytes = 0
        self._room = asyncio.Event()
        self.narrow = False  # as the other end last said
        self.ended = asyncio.Event()
        self.streams = Streams(self._take, self.close)
        self.streams.add(reader, writer)

    def send(
        self,
        packet: Packet,
        payload: bytes | memoryview = b"",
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
        self.streams.wake()
        if self.closed:
            self._refund_queued()

    @property
    def closed(self) -> bool:
        return self.ended.is_set()

    def trusted(self) -> bool:
        """Whether the other end may still be sent anything. If not, the connection closes."""
        try:
            self._check_peer()
        except Forbidden:
            self.close()
            return False
        return True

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
            flags, head_bytes, body = await self.streams.receive()
            now = monotonic()
            if self._burst_at is not None:
                self._rate.add(len(body), now - self.heard_at, self.heard_at - self._burst_at)
            self.heard_at, self._burst_at = now, (self._burst_at or now) if flags & MORE else None
            self.narrow = bool(flags & NARROW)
            self.on_frame()
            whole = self._assembler.add(flags, head_bytes, body)
        head, chunks = whole
        return head, await joined(chunks)

    def close(self) -> None:
        """Drop the connection without a goodbye, which would be bytes that nobody paid for."""
        self.ended.set()
        self._room.set()
        self.streams.close()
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

    def _take(self, number: int) -> bytes | None:
        if not (lane := self._urgent or self._bulk) or not self.trusted():
            return None
        frame, _ = lane.popleft()
        self._queued_bytes -= len(frame.payload)
        if self._queued_bytes <= QUEUED_BYTES:
            self._room.set()
        return frame.encode(number, bool(self._urgent or self._bulk), self.streams.narrow())
