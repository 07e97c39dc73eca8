"""Keeps the files that a running backup or restore needs from being swept."""

import asyncio
import secrets
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from typing import NamedTuple

from msgspec import Struct

from farspan.backup.contents import row_copies, version_jobs
from farspan.errors import Unavailable
from farspan.rows.service import RowService
from farspan.rows.storage.sweeper import Kept
from farspan.sitelog.host import Host
from farspan.sitelog.table import Entry
from farspan.versions.service import VersionService

LOOK_S = 0.25


class Snapshot(NamedTuple):
    """The site as of one entry."""

    entry: Entry
    tables: dict[str, bytes]


class Pin(Struct):
    id: str = ""  # empty if nothing is pinned
    index: int = 0  # of its entry
    copies: frozenset[str] = frozenset()  # of row files
    jobs: frozenset[str] = frozenset()  # whose blocks are kept


class Begin(Struct, tag=True):
    """Pin all that the tables name at this entry, and the blocks of some other jobs."""

    id: str
    jobs: frozenset[str] = frozenset()


class End(Struct, tag=True):
    id: str


class Pins:
    """There is one pin at most, and it belongs to the leader."""

    def __init__(self, host: Host, rows: RowService, versions: VersionService) -> None:
        self._log = host.log
        self._rows = rows
        self._versions = versions
        self._table = host.log.table(
            "backup_pin", Pin, Begin | End, Pin(), self._apply, restorable=False
        )
        self._own = ""  # the pin that this node is using
        self._snapshot: Snapshot | None = None
        rows.sweeper.kept = lambda: Kept(self._table.state.index, self._table.state.copies)
        versions.pinned_jobs = lambda: self._table.state.jobs
        host.log.while_leader("backup.end_pins", self._end_abandoned)

    @asynccontextmanager
    async def pinned(self, jobs: frozenset[str] = frozenset()) -> AsyncIterator[Snapshot]:
        assert not self._own
        self._own = own = secrets.token_hex(8)
        try:
            await self._table.propose(Begin(own, jobs))
            if self._snapshot is None:
                raise Unavailable("this node fell behind the site log")
            yield self._snapshot
        finally:
            self._own, self._snapshot = "", None

    def _apply(self, pin: Pin, command: Begin | End, entry: Entry) -> None:
        if isinstance(command, End):
            if command.id == pin.id:
                pin.id, pin.index, pin.copies, pin.jobs = "", 0, frozenset(), frozenset()
        elif command.id != pin.id:
            pin.id, pin.index = command.id, entry.index
            pin.copies = row_copies(self._rows.store.state)
            pin.jobs = command.jobs | version_jobs(self._versions.state)
            if command.id == self._own:
                self._snapshot = Snapshot(entry, self._log.dump())

    async def _end_abandoned(self) -> None:
        """This node's once it is done with it, or that of an earlier leader."""
        while True:
            await self._log.until(lambda: self._table.state.id)
            if self._table.state.id != self._own:
                with suppress(Unavailable):
                    await self._table.propose(End(self._table.state.id))
            await asyncio.sleep(LOOK_S)
