"""Applies committed entries to the tables, and decides when to compact the log."""

from collections.abc import Iterator
from typing import Any

from msgspec.msgpack import decode

from farspan.sitelog.journal import Journal
from farspan.sitelog.messages import Record
from farspan.sitelog.restoring import RESTORING, Restoring
from farspan.sitelog.table import Entry, Outcome, Table, Unreadable

COMPACT_RECORDS = 4096
COMPACT_BYTES = 32 * 2**20
CHECKPOINT_BYTES_A_RECORD = 1024  # so that a large load costs no more for each batch than a small
ATTEMPTS = "attempts"  # the table that must admit an entry's attempt before its command runs
RELEASE = "release"  # see `upgrading`
ATTEMPTED = "attempted"
"""Stands for the table of a command that is wrapped with its attempt at a client's request.

A node of an earlier release would store such an entry without a field that it does not know.
"""


def opened(record: Record) -> tuple[str, bytes, bytes]:
    """Its table, command and attempt."""
    if record.table == ATTEMPTED:
        return decode(record.command, type=tuple[str, bytes, bytes])
    return record.table, record.command, record.attempt


class Machine:
    def __init__(self, compact_records: int = COMPACT_RECORDS, release: int = 0) -> None:
        self.release = release
        self.unverified: dict[str, bytes] | None = None
        """The tables as they were when a release began, until they are known to be the site's."""
        self._compact_records = compact_records
        self.applied = 0
        self.applied_time_us = 0
        self.installs = 0
        self.tables: dict[str, Table[Any, Any]] = {}
        self._applied_bytes = 0

    @property
    def restoring(self) -> Restoring:
        table = self.tables.get(RESTORING)
        return table.state if table else Restoring()

    def add(self, table: Table[Any, Any]) -> None:
        if self.installs or table.name in self.tables:
            raise ValueError(f"table {table.name} must be registered once, before the log starts")
        self.tables[table.name] = table

    def catch_up(self, journal: Journal) -> Iterator[tuple[int, Outcome]]:
        """Apply the committed entries one by one. The caller may stop after any of them.

        It never skips what it cannot read, since this node's state would then differ for good.
        """
        if self.installs != journal.installs:
            for name in journal.checkpoint.tables:
                self.table(name)
            self._restore(journal.checkpoint.tables)
            self.applied, self.installs = journal.checkpoint.index, journal.installs
        while self.applied < journal.commit:
            record, outcome = journal[self.applied + 1], Outcome()
            if record.table:
                entry = Entry(self.applied + 1 + self.restoring.skipped, record.time_us)
                name, command, attempt = opened(record)
                if attempt:
                    outcome = self.table(ATTEMPTS).run(attempt, entry)
                if self.restoring.attempt and self.table(name).restorable:
                    outcome = Outcome(error=("Unavailable", self.restoring.refusal))
                if not outcome.error:
                    outcome = self.table(name).run(command, entry, self._is_strict())
            self.applied += 1
            self.applied_time_us = record.time_us
            self._applied_bytes += len(record.command)
            self._compact_if_due(journal)
            yield self.applied, outcome

    def _restore(self, dumps: dict[str, bytes]) -> None:
        self.unverified = None
        if logged := self.tables.get(RELEASE):
            logged.restore(dumps.get(RELEASE))
            if logged.state.number > self.release:
                raise Unreadable("the checkpoint of a later release")
        for name, table in self.tables.items():
            table.restore(dumps.get(name), self._is_strict())

    def _is_strict(self) -> bool:
        """Only an earlier release's entries may have fields that this one no longer has."""
        logged = self.tables.get(RELEASE)
        return bool(logged and logged.state.number == self.release)

    def dump(self, restorable: bool = False) -> dict[str, bytes]:
        """All tables, or only those that a backup has."""
        tables = self.tables.items()
        return {name: table.dump() for name, table in tables if table.restorable >= restorable}

    def verified(self, journal: Journal) -> None:
        """From here on, its checkpoint is fit for other nodes."""
        if self.installs == journal.installs:
            journal.compact(self.applied, self.dump(), keep=self._compact_records // 8)
            self.unverified, self._applied_bytes = None, 0

    def unapplied(self, journal: Journal, name: str) -> list[bytes]:
        """A table's commands that this node's log holds and it has yet to apply."""
        first = (self.applied if self.installs == journal.installs else journal.base) + 1
        records = (journal[index] for index in range(first, journal.last + 1))
        return [command for table, command, _ in map(opened, records) if table == name]

    def table(self, name: str) -> Table[Any, Any]:
        if name not in self.tables:
            raise Unreadable(f"table {name}")
        return self.tables[name]

    def _compact_if_due(self, journal: Journal) -> None:
        if self.unverified is not None:
            return
        records = self.applied - journal.checkpoint.index
        size_bytes = sum(map(len, journal.checkpoint.tables.values()))
        enough = max(self._compact_records, size_bytes // CHECKPOINT_BYTES_A_RECORD)
        if records >= enough or self._applied_bytes >= COMPACT_BYTES:
            # The last few stay, for nodes that are only a little behind.
            journal.compact(self.applied, self.dump(), keep=min(records, enough) // 8)
            self._applied_bytes = 0
