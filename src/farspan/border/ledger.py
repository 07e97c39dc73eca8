"""Writes the audit ledger at the gateway. A payload leaves only once its line is stored."""

import asyncio
import secrets
from collections.abc import Iterable
from time import monotonic

from farspan.border.api import LEDGER_HEADER, Crossing
from farspan.border.lines import checked_line
from farspan.border.segments import APPEND, Piece
from farspan.concurrency import Wakeup, together
from farspan.errors import FarspanError
from farspan.sitelog.host import Host

SEGMENT_BYTES = 4 * 2**20
GATHER_S = 0.5  # how long a line that nobody waits for may stay in memory
HEDGE_S = 0.05
RETRY_S = 0.25
CALL_TIMEOUT_S = 5.0


class _Segment:
    """The lines of one segment, and how many bytes of them each keeper has."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self._name = f"{host.clock.now_us():017d}-{secrets.token_hex(4)}"
        self.lines = bytearray(LEDGER_HEADER)
        self._copied: dict[str, int] = {}
        self._due: dict[str, int] = {}  # for each keeper that is being written to
        self._failing: set[str] = set()  # those whose last write failed
        self._progress = Wakeup()

    async def flush(self, hurry: bool) -> None:
        """Wait until enough keepers have the lines. In a hurry, ask more only if one is slow."""
        length = len(self.lines)
        started_at = monotonic()
        while True:
            placement, keepers = self._host.log.placement(), self._keepers()
            holders = [node for node, copied in self._copied.items() if copied >= length]
            targets = placement.targets(holders, (n for n in keepers if n not in self._failing))
            if not targets and placement.is_enough(holders):
                break
            few = hurry and targets and monotonic() - started_at < HEDGE_S
            self._copy_to(targets if few else keepers, length)
            await self._progress.wait(HEDGE_S if few else RETRY_S)
        if not hurry:
            self._copy_to(self._keepers(), length)

    def _keepers(self) -> list[str]:
        """The live ones, the most up to date first."""
        log = self._host.log
        keepers = {node for node, member in log.members().items() if member.keeper}
        return sorted(keepers & set(log.live()), key=lambda node: -self._copied.get(node, 0))

    def _copy_to(self, nodes: list[str], length: int) -> None:
        for node in nodes:
            if node not in self._due:
                self._host.spawn(self._copy(node))
            self._due[node] = max(length, self._due.get(node, 0))

    async def _copy(self, node: str) -> None:
        try:
            while (offset := self._copied.get(node, 0)) < self._due[node]:
                piece = Piece(self._name, offset, bytes(self.lines[offset:]))
                self._copied[node] = await self._host.rpc.call(node, APPEND, piece, CALL_TIMEOUT_S)
                self._failing.discard(node)
                self._progress.fire()
        except FarspanError:
            self._failing.add(node)
            self._progress.fire()
            await asyncio.sleep(RETRY_S)
        finally:
            del self._due[node]


class Ledger:
    """This node's lines, in segments that only it appends to."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self._segment = _Segment(host)
        self._gathering: set[_Segment] = set()  # those with lines that may be in memory only

    async def record(self, crossings: Iterable[Crossing]) -> None:
        """Add lines, and wait until enough nodes have them."""
        await self._add(crossings).flush(hurry=True)

    def note(self, crossing: Crossing) -> None:
        """Add a line for something that arrived, or that holds none of the site's data."""
        self._add([crossing])

    async def flush(self) -> None:
        """Wait until enough nodes have every line, also of a segment that has just filled up."""
        await together(segment.flush(hurry=False) for segment in self._gathering)

    def _add(self, crossings: Iterable[Crossing]) -> _Segment:
        if len(self._segment.lines) > SEGMENT_BYTES:
            self._segment = _Segment(self._host)
        self._segment.lines += b"".join(map(checked_line, crossings))
        if self._segment not in self._gathering:
            self._gathering.add(self._segment)
            self._host.spawn(self._flush_soon(self._segment))
        return self._segment

    async def _flush_soon(self, segment: _Segment) -> None:
        flushed_bytes = 0
        try:
            while flushed_bytes < len(segment.lines):
                await asyncio.sleep(GATHER_S)
                flushed_bytes = len(segment.lines)
                await segment.flush(hurry=False)
        finally:
            self._gathering.remove(segment)
