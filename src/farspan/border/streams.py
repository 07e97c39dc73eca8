"""Several TLS streams that carry one sequence of frames, in each direction.

One TCP stream has at most 2 MB or so in flight on a stock host, and backs off alone for every loss.
Each frame goes on whichever stream has room first, and its number puts it back in order.
"""

import asyncio
import contextlib
import socket
import struct
from collections.abc import Callable
from time import monotonic
from typing import NamedTuple, cast

from farspan.border.frames import HEADER, NUMBERS
from farspan.border.pacing import Pacer
from farspan.concurrency import Tasks, Wakeup
from farspan.errors import BadInput, Unavailable
from farspan.transport.sockets import CLOSED_ERRORS, TCP_NOTSENT_LOWAT

MAX_STREAMS = 16
READ_BUFFER_BYTES = 2**20
UNSENT_BYTES = 256 * 2**10  # in each layer of all streams, where an urgent frame cannot overtake
LEAST_UNSENT_BYTES = 32 * 2**10  # of one stream
AHEAD_FRAMES = 48  # for each stream; one that is further ahead of the reader waits
LOOK_S = 1.0
NARROW_SHARE, LOSSY_SHARE = 0.3, 0.01  # of the time spent sending, and of the bytes

# Linux's tcpi_busy_time, rwnd_limited and sndbuf_limited, then bytes_sent and bytes_retrans
_TCP_INFO = struct.Struct("=168xQQQ8xQQ")


class Arrival(NamedTuple):
    flags: int
    head_bytes: int
    body: bytes


class Streams:
    """`take(number)` gives the next frame to send, if there is one. All streams end together."""

    def __init__(self, take: Callable[[int], bytes | None], on_close: Callable[[], None]) -> None:
        self._take = take
        self._on_close = on_close
        self._writers: list[asyncio.StreamWriter] = []
        self._tasks = Tasks(on_failure=on_close)
        self._sent = self._received = 0  # frames
        self._looked_at, self._counts, self._narrow = monotonic(), [0] * 5, False
        self._arrived: dict[int, Arrival] = {}
        self._problem: BadInput | Unavailable | None = None
        self._work, self._moved, self._came = Wakeup(), Wakeup(), Wakeup()

    def __len__(self) -> int:
        return len(self._writers)

    def add(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, sends: bool = True
    ) -> None:
        """Only an end that adds a stream last may send on it, or the other would see a gap."""
        self._writers.append(writer)
        unsent_bytes = max(UNSENT_BYTES // len(self), LEAST_UNSENT_BYTES)
        for each in self._writers:
            with contextlib.suppress(*CLOSED_ERRORS):
                each.transport.set_write_buffer_limits(high=unsent_bytes)
                sock = each.get_extra_info("socket")
                sock.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, unsent_bytes)
        pacer = Pacer(writer.get_extra_info("socket"))
        self._tasks.start(self._read_all(reader))
        if sends:
            self._tasks.start(self._write_all(writer, pacer))
            self._tasks.start(pacer.run())

    def narrow(self) -> bool:
        """Whether buffers have lately held the streams up, on a link that lost few packets."""
        if monotonic() > self._looked_at + LOOK_S:
            counts = [sum(each) for each in zip(*map(_tcp_counts, self._writers), strict=True)]
            lately = (now - before for now, before in zip(counts, self._counts, strict=True))
            busy, no_window, no_buffer, sent, resent = lately
            held = no_window + no_buffer > NARROW_SHARE * busy
            self._looked_at, self._counts = monotonic(), counts
            self._narrow = held and resent < LOSSY_SHARE * sent
        return self._narrow

    def wake(self) -> None:
        """There are frames to take."""
        self._work.fire()

    async def receive(self) -> Arrival:
        """The next frame in order."""
        while (arrival := self._arrived.pop(self._received % NUMBERS, None)) is None:
            if self._problem is not None:
                raise self._problem
            await self._came.until(
                lambda: self._received % NUMBERS in self._arrived or self._problem
            )
        self._received += 1
        self._moved.fire()
        return arrival

    def close(self) -> None:
        self._tasks.cancel()
        self._end(Unavailable("the connection closed"))
        for writer in self._writers:
            cast(asyncio.Transport, writer.transport).abort()

    def _end(self, problem: BadInput | Unavailable) -> None:
        self._problem = self._problem or problem
        self._came.fire()

    async def _read_all(self, reader: asyncio.StreamReader) -> None:
        try:
            while True:
                flags, number, head_bytes, size = HEADER.unpack(
                    await reader.readexactly(HEADER.size)
                )
                body = await reader.readexactly(size)
                most_ahead = NUMBERS // 2 if len(self) > 1 else len(self._arrived)
                if (number - self._received) % NUMBERS > most_ahead or number in self._arrived:
                    return self._end(BadInput(f"frame {number} is out of turn"))
                while (number - self._received) % NUMBERS >= AHEAD_FRAMES * len(self):
                    await self._moved.wait()
                self._arrived[number] = Arrival(flags, head_bytes, body)
                self._came.fire()
        except (OSError, asyncio.IncompleteReadError):
            self._end(Unavailable("the connection closed"))

    async def _write_all(self, writer: asyncio.StreamWriter, pacer: Pacer) -> None:
        try:
            while True:
                burst_bytes, begun = 0, False
                while frame := self._take(self._sent % NUMBERS):
                    self._sent += 1
                    if not begun:
                        begun = True
                        pacer.begin_burst()
                    writer.write(frame)
                    await writer.drain()
                    if (burst_bytes := burst_bytes + len(frame)) > READ_BUFFER_BYTES:
                        burst_bytes = 0
                        await asyncio.sleep(0)  # `drain` never yields on a fast link
                await self._work.wait()
        except (OSError, RuntimeError):  # uvloop raises the latter on a closed transport
            self._on_close()


def _tcp_counts(writer: asyncio.StreamWriter) -> tuple[int, ...]:
    with contextlib.suppress(*CLOSED_ERRORS, struct.error):
        sock = writer.get_extra_info("socket")
        return _TCP_INFO.unpack(
            sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        )
    return (0,) * 5
