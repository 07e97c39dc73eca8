"""Writes the audit ledger at the gateway. A payload leaves only once its line is on two nodes."""

import asyncio
import secrets
from collections.abc import Iterable

import msgspec

from farspan.border.api import LEDGER_HEADER, Crossing
from farspan.border.segments import APPEND, Piece
from farspan.border.tasks import wait_at_most
from farspan.errors import FarspanError
from farspan.sitelog.host import Host

SEGMENT_BYTES = 4 * 2**20
COPIES = 2
GATHER_S = 0.2  # how long a line that nobody waits for may stay in memory
RETRY_S = 0.25
CALL_TIMEOUT_S = 5.0

_encode_lines = msgspec.json.Encoder().encode_lines


class _Segment:
    """The lines of one segment, and how many bytes of them each keeper has."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self._name = f"{host.now_us():017d}-{secrets.token_hex(4)}"
        self.lines = bytearray(LEDGER_HEADER)
        self._copied: dict[str, int] = {}
        self._copying: set[str] = set()
        self._progress = asyncio.Event()

    async def flush(self) -> None:
        """Wait until the lines so far are on two nodes."""
        length = len(self.lines)
        while sum(copied >= length for copied in self._copied.values()) < COPIES:
            live = self._host.log.live()
            for node, member in self._host.log.members().items():
                if member.keeper and node in live and node not in self._copying:
                    self._copying.add(node)
                    self._host.spawn(self._copy(node))
            await wait_at_most(self._progress, RETRY_S)

    async def _copy(self, node: str) -> None:
        try:
            while (offset := self._copied.get(node, 0)) < len(self.lines):
                piece = Piece(self._name, offset, bytes(self.lines[offset:]))
                length = await self._host.rpc.call(node, APPEND, piece, CALL_TIMEOUT_S)
                self._copied[node] = length
                self._progress.set()
                self._progress = asyncio.Event()
        except FarspanError:
            await asyncio.sleep(RETRY_S)
        finally:
            self._copying.discard(node)


class Ledger:
    """This node's lines, in segments that only it appends to."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self._segment = _Segment(host)
        self._gathering: _Segment | None = None

    async def record(self, crossings: Iterable[Crossing]) -> None:
        """Add lines, and wait until two nodes have them."""
        await self._add(crossings).flush()

    def note(self, crossing: Crossing) -> None:
        """Add a line for something that arrived, or that holds none of the site's data."""
        segment = self._add([crossing])
        if self._gathering is not segment:
            self._gathering = segment
            self._host.spawn(self._flush_soon(segment))

    async def flush(self) -> None:
        if len(self._segment.lines) > len(LEDGER_HEADER):
            await self._segment.flush()

    def _add(self, crossings: Iterable[Crossing]) -> _Segment:
        if len(self._segment.lines) > SEGMENT_BYTES:
            self._segment = _Segment(self._host)
        self._segment.lines += _encode_lines(crossings)
        return self._segment

    async def _flush_soon(self, segment: _Segment) -> None:
        flushed_bytes = 0
        while flushed_bytes < len(segment.lines):
            await asyncio.sleep(GATHER_S)
            flushed_bytes = len(segment.lines)
            await segment.flush()
        if self._gathering is segment:
            self._gathering = None
