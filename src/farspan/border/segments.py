"""A node's copies of the audit ledger. Segments only grow, so the longest sound copy is best."""

import asyncio
import logging
import os
import threading
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

from msgspec import Struct

from farspan.border.lines import first_difference, sound_length
from farspan.concurrency import wait_at_most
from farspan.disk import is_lost, make_folder, sync_path, writing_to
from farspan.errors import Conflict, NotFound, Unavailable
from farspan.failpoints import failpoint
from farspan.sitelog.host import Host
from farspan.specs import Name
from farspan.transport.api import Method

SUFFIX = ".jsonl"
TAIL_BYTES = 2**20  # where a power cut usually tears a file
REPAIR_S = 60.0


class Piece(Struct, frozen=True):
    """Whole lines of a segment."""

    segment: Name
    offset: int
    lines: bytes = b""


APPEND = Method[Piece, int]("audit.append", Piece, int)  # answers with the copy's length
READ = Method[Piece, bytes]("audit.read", Piece, bytes)
DISTRUST = Method[Piece, None]("audit.distrust", Piece, None)  # the copy, from the offset on
LENGTHS = Method[None, dict[str, int]]("audit.lengths", None, dict[Name, int])

logger = logging.getLogger(__name__)


class Segments:
    """Keepers hold every segment, and fetch what they missed from the others."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self._folder = host.config.data_dir / "audit"
        self._lock = threading.Lock()
        self._lengths: dict[str, int] = {}
        self._listed: set[str] = set()  # segments whose folder has been synced
        self._damaged: set[str] = set()  # their lengths are those of the sound part
        self._unreadable: set[str] = set()  # they count as empty, until read or replaced
        self._repaired = False  # since the process started
        host.rpc.serve(APPEND, self._append)
        host.rpc.serve(READ, lambda piece: host.io(self._read, piece))
        host.rpc.serve(DISTRUST, lambda piece: host.io(self._distrust, piece.segment, piece.offset))
        host.rpc.serve(LENGTHS, lambda _: host.io(self._list))
        host.keep_running("border.repair_ledger", self._repair_for_ever)

    @property
    def is_copying(self) -> bool:
        """Whether this node is a keeper, and may still lack some of the ledger."""
        return self._keeps() and not self._repaired

    async def longest(self) -> dict[str, tuple[int, str]]:
        """Each segment's length, and a node with all of it. Fails if lines might be missing."""
        return _longest(await self._survey())

    async def needing(self, node: str) -> int:
        """How many segments would be short of copies without `node`. A drain waits for 0."""
        heard = await self._survey()
        if (wanted := heard.get(node)) is None:  # it may have any of them
            wanted = {segment: length for segment, (length, _) in _longest(heard).items()}
        placement = self._host.log.placement()
        others = (placement.nodes & heard.keys()) - {node}
        return sum(
            not placement.is_safe([n for n in others if heard[n].get(segment, 0) >= length])
            for segment, length in wanted.items()
        )

    async def _survey(self) -> dict[str, dict[str, int]]:
        members = self._host.log.members()
        nodes = self._host.log.live()
        calls = [self._host.rpc.call(node, LENGTHS, None) for node in nodes]
        answers = await asyncio.gather(*calls, return_exceptions=True)
        heard = {node: a for node, a in zip(nodes, answers, strict=True) if isinstance(a, dict)}
        keepers = [node for node, member in members.items() if member.keeper]
        silent, placement = [n for n in keepers if n not in heard], self._host.log.placement()
        fewest = min(placement.wanted, len(keepers) // 2 + 1)  # a gateway has a quorum to write to
        if not heard or (len(silent) >= fewest and placement.is_enough(silent)):
            raise Unavailable(f"the ledger may be incomplete without keepers {', '.join(silent)}")
        return heard

    async def repair(self) -> None:
        """Bring this node's copies up to date."""
        heard = await self._survey()
        mine = await self._host.io(self._list)
        for segment, (length, _) in _longest(heard).items():
            if mine.get(segment, 0) < length:
                try:
                    await self._append(Piece(segment, 0, await self._agreed(segment, heard)))
                except Conflict as error:
                    logger.error("%s", error)

    async def read(self, segment: str) -> bytes:
        return await self._agreed(segment, await self._survey())

    async def _agreed(self, segment: str, heard: dict[str, dict[str, int]]) -> bytes:
        """The longest sound copy. Where copies differ, most decide, and the others are replaced."""
        call, copies, errors = self._host.rpc.call, {}, []
        for node in (node for node, lengths in heard.items() if segment in lengths):
            try:
                copies[node] = await call(node, READ, Piece(segment, 0))
            except Unavailable as error:
                errors.append((heard[node][segment], error))
        if not copies and not errors:
            raise NotFound(f"site {self._host.config.site} has no ledger segment {segment}")
        for length, cause in errors:
            if length > max(map(len, copies.values()), default=-1):
                raise cause
        while (at := first_difference(copies.values())) is not None:
            read = {node: copy[at] for node, copy in copies.items() if len(copy) > at}
            (byte, most), (_, next_most) = Counter(read.values()).most_common(2)
            if most == next_most:
                raise Conflict(
                    f"nodes {', '.join(read)} have different copies of ledger segment {segment}, "
                    f"from byte {at} on; remove the damaged one from its folder `audit`"
                )
            for node in (node for node in read if read[node] != byte):
                start = copies.pop(node).rfind(b"\n", 0, at) + 1
                await call(node, DISTRUST, Piece(segment, start))
        return max(copies.values(), key=len)

    async def _append(self, piece: Piece) -> int:
        return await self._host.io(self._save, piece)

    def _save(self, piece: Piece) -> int:
        """It also syncs lines that were there already, which a killed process may have left.

        After a failed sync the kernel may drop the lines, and report the next sync as a success.
        So they are taken back, to be written again.
        """
        segment, path = piece.segment, self._path(piece.segment)
        with self._lock, writing_to(path):
            before = self._length(segment)
            if segment in self._unreadable:
                if piece.offset or not piece.lines:
                    return 0
                path.replace(path.with_suffix(".damaged"))
                self._forget(segment)
            try:
                if length := self._write(piece, before):
                    sync_path(path)
                    if segment not in self._listed:
                        sync_path(self._folder)
                        self._listed.add(segment)
            except OSError:
                with suppress(OSError):  # the next write does it too
                    os.truncate(path, before)
                raise
            if length > before:
                self._damaged.discard(segment)
            self._lengths[segment] = length
            return length

    def _path(self, segment: str) -> Path:
        return self._folder / (segment + SUFFIX)

    def _length(self, segment: str) -> int:
        if segment not in self._lengths:
            try:
                self._lengths[segment] = _trim(self._path(segment), segment in self._unreadable)
            except OSError as error:
                self._note_unreadable(segment, error)
                return 0
            self._unreadable.discard(segment)
        return self._lengths[segment]

    def _note_unreadable(self, segment: str, error: OSError) -> None:
        if not is_lost(error):
            raise error
        self._lengths.pop(segment, None)
        self._unreadable.add(segment)

    def _forget(self, segment: str) -> None:
        self._lengths.pop(segment, None)
        for each in (self._listed, self._damaged, self._unreadable):
            each.discard(segment)

    def _write(self, piece: Piece, length: int) -> int:
        if not piece.offset <= length < piece.offset + len(piece.lines):
            return length
        failpoint("border.before_ledger")
        make_folder(self._folder)
        with self._path(piece.segment).open("ab") as file:
            if file.tell() < length:  # an operator removed a damaged copy
                return 0
            file.truncate(length)
            file.write(piece.lines[length - piece.offset :])
        failpoint("border.after_ledger")
        return piece.offset + len(piece.lines)

    def _read(self, piece: Piece) -> bytes:
        with self._lock:
            length = self._length(piece.segment)
        if not length and piece.segment not in self._unreadable:
            raise NotFound(f"node {self._host.config.node} has no ledger segment {piece.segment}")
        try:
            lines = (path := self._path(piece.segment)).read_bytes()[:length]
        except OSError as error:
            with self._lock:
                self._note_unreadable(piece.segment, error)
            lines, length = b"", 0
        if (sound := sound_length(lines)) < length:
            self._distrust(piece.segment, sound)
        if piece.segment in self._damaged or not length:
            raise Unavailable(f"{path} of node {self._host.config.node} is damaged")
        return lines[piece.offset :]

    def _distrust(self, segment: str, sound: int) -> None:
        """The next `repair` replaces the rest."""
        with self._lock:
            self._lengths[segment] = min(sound, self._length(segment))
            self._damaged.add(segment)

    def _list(self) -> dict[str, int]:
        """An unreadable copy is listed, so that a segment which has no other is missed."""
        lengths, found = {}, {path.stem for path in self._folder.glob(f"*{SUFFIX}")}
        for segment in {*self._lengths, *self._unreadable, *found}:
            with self._lock:
                if segment not in found and not self._path(segment).exists():
                    self._forget(segment)  # an operator removed a damaged copy
                elif (length := self._length(segment)) or segment in self._unreadable:
                    lengths[segment] = length
        return lengths

    def _keeps(self) -> bool:
        log = self._host.log
        member = log.members().get(self._host.config.node)
        return log.caught_up and member is not None and member.keeper

    async def _repair_for_ever(self) -> None:
        log = self._host.log
        while True:
            await log.until(self._keeps)
            seen, pause_s = (log.members(), log.live()), REPAIR_S
            try:
                await self.repair()
                self._repaired = True
            except (Unavailable, NotFound):
                pause_s /= 30
            await wait_at_most(log.until(lambda: (log.members(), log.live()) != seen), pause_s)  # noqa: B023


def _longest(heard: dict[str, dict[str, int]]) -> dict[str, tuple[int, str]]:
    best: dict[str, tuple[int, str]] = {}
    for node, lengths in heard.items():
        for segment, length in lengths.items():
            best[segment] = max(best.get(segment, (0, node)), (length, node))
    return dict(sorted(best.items()))


def _trim(path: Path, read_all: bool = False) -> int:
    """Cut off the half line or the zeros that a crash left, and return the file's length."""
    try:
        file = path.open("r+b")
    except FileNotFoundError:
        return 0
    with file:
        size = len(file.read()) if read_all else file.seek(0, os.SEEK_END)
        length = _end_of_lines(file, max(0, size - TAIL_BYTES)) or _end_of_lines(file, 0)
        if length < size:
            file.truncate(length)
        return length


def _end_of_lines(file: BinaryIO, start: int) -> int:
    """Where the whole lines that follow `start` end, or 0 if there are none."""
    file.seek(start)
    whole = file.read().partition(b"\0")[0].rfind(b"\n") + 1
    return start + whole if whole else 0
