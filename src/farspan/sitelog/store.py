"""A node's copy of the log on disk, in SQLite. It blocks, so call it from one thread."""

import logging
import os
import sqlite3
import zlib
from contextlib import closing, suppress
from pathlib import Path
from typing import BinaryIO, TypeVar

import msgspec

from farspan.disk import is_lost, make_folder, sync_path, writing_to
from farspan.errors import BadInput, Unavailable
from farspan.failpoints import failpoint
from farspan.sitelog.journal import Write
from farspan.sitelog.messages import FORMAT, Checkpoint, Record

CHECKSUM_BYTES = 4
WAL_PAGES = 128  # each commit takes one, so the default would outgrow a full disk's reserve
WRITE_VERSION_AT, LAST_WRITE_VERSION = 18, 2  # in SQLite's header, which has no checksum
SCHEMA = f"""
    BEGIN;
    CREATE TABLE facts (name TEXT PRIMARY KEY, value BLOB NOT NULL);
    CREATE TABLE records (position INTEGER PRIMARY KEY, value BLOB NOT NULL);
    PRAGMA user_version = {FORMAT};
    COMMIT;
"""

T = TypeVar("T")

logger = logging.getLogger(__name__)


def log_path(data_dir: Path) -> Path:
    return data_dir / "sitelog" / "log.sqlite"


class _Damaged(Exception):
    pass


_READ_ERRORS = sqlite3.DatabaseError, UnicodeDecodeError, OSError, _Damaged


class Vanished(Unavailable):
    """The open files are damaged or gone. The next write must hold the whole log."""


class LogFile:
    def __init__(self, path: Path, site: str) -> None:
        self._path = path
        self._wal = Path(f"{path}-wal")
        self._site = site
        self._db: sqlite3.Connection | None = None
        self._file: BinaryIO | None = None  # closing it would release SQLite's lock
        self._opened: list[tuple[int, int]] = []  # the inodes and sizes of the files

    def load(self, empty: Write) -> Write:
        """All that is stored, over `empty`. A damaged file is set aside and counts as empty."""
        try:
            return self._read(self._open(), empty)
        except _READ_ERRORS as error:
            if cause := _outside_cause(error):
                raise Unavailable(f"cannot open the site log {self._path}: {cause}") from error
            logger.error("the site log %s is damaged (%s); copying it afresh", self._path, error)
            with writing_to(self._path):
                self._set_aside()
            return self._read(self._open(), empty)

    def write(self, write: Write) -> None:
        """Make the change durable, whole or not at all."""
        if self._db:
            self.check()  # writing would hide that a file was cut short
        facts = [("head", _seal((self._site, write.term, write.commit)))]
        if write.checkpoint:
            facts.append(("checkpoint", _seal(write.checkpoint)))
        step = "checkpoint" if write.checkpoint else "write"
        with writing_to(self._path):
            failpoint(f"sitelog.before_{step}")
            try:
                with self._db or self._begin_anew() as db:
                    first = 0 if write.checkpoint else write.first
                    db.execute("DELETE FROM records WHERE position >= ?", (first,))
                    rows = enumerate(map(_seal, write.records), write.first)
                    db.executemany("INSERT INTO records VALUES (?, ?)", rows)
                    db.executemany("REPLACE INTO facts VALUES (?, ?)", facts)
            except sqlite3.Error as error:
                if not _outside_cause(error):
                    raise self._lost(f"is damaged ({error})") from error
                raise OSError(str(error)) from error
            failpoint(f"sitelog.after_{step}")
        self.check()

    def check(self) -> None:
        """Raise Vanished if a restart would not find what has been written."""
        with writing_to(self._path):
            before, self._opened = self._opened, self._look()
        pairs = zip(before, self._opened, strict=False)
        if self._db is None or any(new[0] != old[0] or new[1] < old[1] for old, new in pairs):
            raise self._lost("was removed or cut short")

    def scrub(self, empty: Write) -> None:
        """Read the disk as a restart would, and raise Vanished if that would find damage."""
        self.check()
        assert self._db and self._file
        try:
            (_, frames, moved) = self._db.execute("PRAGMA wal_checkpoint").fetchone()
            if moved != frames:
                return
            os.posix_fadvise(self._file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            _check_write_version(self._file)
            # It has no cache yet, and SQLite keeps the other connection's lock when it closes.
            uri = f"{self._path.absolute().as_uri()}?immutable=1"
            with closing(sqlite3.connect(uri, uri=True)) as db:
                if db.execute("PRAGMA user_version").fetchone() != (FORMAT,):
                    raise _Damaged("its header has another format")
                self._read(db, empty)
            # A write begins the journal anew. A restart would replay just part of a rotten one.
            self._db.execute(f"PRAGMA user_version = {FORMAT}")
        except _READ_ERRORS as error:
            if cause := _outside_cause(error):
                raise Unavailable(f"cannot check the site log {self._path}: {cause}") from error
            raise self._lost(f"is damaged ({error})") from error

    def close(self) -> None:
        if self._db is not None:
            self._db.close()
            self._db = None
        if self._file is not None:
            self._file.close()
            self._file = None

    def _lost(self, how: str) -> Vanished:
        self.close()
        self._opened = []
        return Vanished(f"the site log {self._path} {how}; writing it afresh")

    def _look(self) -> list[tuple[int, int]]:
        """Neither file ever shrinks while it is open."""
        found = (path.stat() if path.exists() else None for path in (self._path, self._wal))
        return [(each.st_ino, each.st_size) if each else (0, 0) for each in found]

    def _set_aside(self) -> None:
        self.close()
        with suppress(FileNotFoundError):
            self._path.replace(self._path.with_suffix(".damaged"))
        self._wal.unlink(missing_ok=True)

    def _begin_anew(self) -> sqlite3.Connection:
        assert not self._opened  # it was not merely closed
        self._set_aside()
        try:
            return self._open()
        except BaseException:
            self.close()
            raise

    def _open(self) -> sqlite3.Connection:
        make_folder(self._path.parent)
        # SQLite takes up a commit that a killed process wrote but did not sync, and leaves it so.
        with suppress(FileNotFoundError):
            sync_path(self._wal)
        with suppress(FileNotFoundError), self._path.open("rb") as file:
            _check_write_version(file)
        db = self._db = sqlite3.connect(self._path, timeout=2.0)
        self._file = self._path.open("rb")
        db.execute("PRAGMA locking_mode = EXCLUSIVE")  # also keeps a second node off this folder
        db.execute("PRAGMA journal_mode = WAL")
        db.execute(f"PRAGMA wal_autocheckpoint = {WAL_PAGES}")
        db.execute("PRAGMA synchronous = FULL")
        (version,) = db.execute("PRAGMA user_version").fetchone()
        if version == 0:
            db.executescript(SCHEMA)
            sync_path(self._path.parent)
        elif ((version ^ FORMAT) % 2**32).bit_count() == 1:
            # A release with another format also changes the folder's label, which keeps us out.
            raise _Damaged(f"its header has format {version}")
        elif version != FORMAT:
            raise BadInput(f"{self._path} has format {version}; this release reads format {FORMAT}")
        self._opened = self._look()
        return db

    def _read(self, db: sqlite3.Connection, empty: Write) -> Write:
        # Damage to an index or to free space leaves every value readable, but fails each write.
        (verdict,) = db.execute("PRAGMA integrity_check(1)").fetchone()
        if verdict != "ok":
            raise _Damaged(verdict)
        facts = dict(db.execute("SELECT name, value FROM facts"))
        if "head" not in facts:
            if facts or db.execute("SELECT 1 FROM records").fetchone():
                raise _Damaged("its head is missing")
            return empty
        site, term, commit = _unseal(facts["head"], tuple[str, int, int])
        if site != self._site:
            raise BadInput(f"{self._path} belongs to site {site}, not to {self._site}")
        checkpoint = empty.checkpoint
        if "checkpoint" in facts:
            checkpoint = _unseal(facts["checkpoint"], Checkpoint)
        assert checkpoint is not None
        first = checkpoint.index + 1
        rows = db.execute("SELECT position, value FROM records ORDER BY position").fetchall()
        end = first + len(rows)
        if [row[0] for row in rows] != list(range(first, end)) or commit >= end:
            raise _Damaged("entries are missing")
        return Write(term, commit, first, [_unseal(row[1], Record) for row in rows], checkpoint)


def _check_write_version(file: BinaryIO) -> None:
    try:
        version = os.pread(file.fileno(), 1, WRITE_VERSION_AT)
    except OSError as error:
        if not is_lost(error):
            raise
        raise _Damaged(f"its header cannot be read: {error.strerror}") from error
    if version > bytes([LAST_WRITE_VERSION]):
        raise _Damaged("its header would make SQLite refuse every write")


def _outside_cause(error: Exception) -> str | None:
    """What kept the file from being read, or None if the fault is in its content.

    A damaged schema gives SQLite's generic code, and damaged text an error of Python's own.
    A bad sector is damage too.
    """
    code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_ERROR)
    if code in (sqlite3.SQLITE_IOERR_READ, sqlite3.SQLITE_IOERR_CORRUPTFS):
        return None
    if code == sqlite3.SQLITE_BUSY:
        return "another process is using it"
    failed = isinstance(error, sqlite3.OperationalError) and code != sqlite3.SQLITE_ERROR
    return str(error) if failed or isinstance(error, OSError) else None


def _seal(value: object) -> bytes:
    body = msgspec.msgpack.encode(value)
    return zlib.crc32(body).to_bytes(CHECKSUM_BYTES) + body


def _unseal(sealed: object, kind: type[T]) -> T:
    if isinstance(sealed, bytes):
        body = sealed[CHECKSUM_BYTES:]
        if zlib.crc32(body).to_bytes(CHECKSUM_BYTES) == sealed[:CHECKSUM_BYTES]:
            return msgspec.msgpack.decode(body, type=kind)
    raise _Damaged("a checksum does not match")
