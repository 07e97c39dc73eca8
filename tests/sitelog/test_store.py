"""The log's file: what SQLite leaves unsynced, and the many ways in which it reports damage."""

import errno
import os
import subprocess
import sys
from subprocess import PIPE
from unittest.mock import patch

import pytest

from farspan.disk import LEAST_RESERVE_BYTES
from farspan.errors import Unavailable
from farspan.sitelog.journal import Write, origin
from farspan.sitelog.keepers import first_roster
from farspan.sitelog.messages import Record
from farspan.sitelog.store import LogFile, Vanished
from tests.support.syncs import recording_syncs

EMPTY = origin(first_roster({"n0": "a:1", "n1": "a:2", "n2": "a:3"}))
RECORDS = [Record(1, time_us, "table", bytes(300)) for time_us in range(40)]
PAGE_BYTES = 4096


@pytest.fixture
def store(tmp_path):
    store = LogFile(tmp_path / "log.sqlite", "site")
    store.load(EMPTY)
    store.write(Write(1, 0, 1, RECORDS))
    yield store
    store.close()


def test_what_a_killed_process_left_is_synced_before_it_counts_as_saved(store, tmp_path):
    (left := tmp_path / "left").mkdir()
    for name in ("log.sqlite", "log.sqlite-wal"):
        (left / name).write_bytes((tmp_path / name).read_bytes())
    again = LogFile(left / "log.sqlite", "site")
    with recording_syncs() as synced:
        assert again.load(EMPTY).records == RECORDS
    assert left / "log.sqlite-wal" in synced
    again.close()


def test_after_any_flipped_bit_the_log_is_whole_or_set_aside(store, tmp_path):
    store.close()
    path, aside = tmp_path / "log.sqlite", tmp_path / "log.damaged"
    good = path.read_bytes()
    schema = range(good.index(b"CREATE TABLE records"), PAGE_BYTES, 5)
    edges = [page + at for page in range(PAGE_BYTES, len(good), PAGE_BYTES) for at in (2, 5, -1)]
    for at in [*schema, *edges, good.index(b"head")]:
        for bit in (1, 128):
            aside.unlink(missing_ok=True)
            path.write_bytes(good[:at] + bytes([good[at] ^ bit]) + good[at + 1 :])
            records = store.load(EMPTY).records
            assert records == ([] if aside.exists() else RECORDS), (at, bit)
            store.write(Write(2, 0, len(records) + 1, RECORDS))
            store.close()


def test_after_any_flipped_bit_of_the_header_the_log_takes_writes(store, tmp_path):
    store.close()
    path, aside = tmp_path / "log.sqlite", tmp_path / "log.damaged"
    good = path.read_bytes()
    for at in range(100):
        for bit in (1, 4, 128):
            aside.unlink(missing_ok=True)
            path.write_bytes(good[:at] + bytes([good[at] ^ bit]) + good[at + 1 :])
            records = store.load(EMPTY).records
            assert records == ([] if aside.exists() else RECORDS), (at, bit)
            store.write(Write(2, 0, len(records) + 1, RECORDS))
            store.close()


def test_a_file_that_cannot_be_opened_is_not_taken_for_damaged(tmp_path):
    (tmp_path / "log.sqlite").mkdir()
    with pytest.raises(Unavailable, match="cannot open the site log"):
        LogFile(tmp_path / "log.sqlite", "site").load(EMPTY)
    assert not (tmp_path / "log.damaged").exists()


def test_a_scrub_finds_each_flipped_bit_that_a_restart_would(store, tmp_path):
    store.close()
    path = tmp_path / "log.sqlite"
    good = path.read_bytes()
    schema = range(good.index(b"CREATE TABLE records"), PAGE_BYTES, 5)
    found = 0
    for at in [*range(100), *schema, *range(PAGE_BYTES, len(good), 211)]:
        path.write_bytes(good)
        store.load(EMPTY)
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), bytes([good[at] ^ 4]), at)
        try:
            store.scrub(EMPTY)
        except Vanished:
            found += 1
            store.write(Write(1, 0, 1, RECORDS))
        store.close()
        assert store.load(EMPTY).records == RECORDS, at
        store.close()
    assert found


def test_a_scrub_keeps_other_processes_out(store, tmp_path):
    for _ in range(2):
        store.scrub(EMPTY)
    code = "import sqlite3, sys; sqlite3.connect(sys.argv[1], 0).execute('SELECT * FROM facts')"
    other = subprocess.run([sys.executable, "-c", code, tmp_path / "log.sqlite"], stderr=PIPE)
    assert b"database is locked" in other.stderr


def test_many_small_entries_fit_in_half_of_the_least_reserve(store, tmp_path):
    """A job that waits at a full site logs one every few seconds."""
    for position in range(len(RECORDS) + 1, 600):
        store.write(Write(1, 0, position, RECORDS[:1]))
    assert sum(file.stat().st_size for file in tmp_path.iterdir()) < LEAST_RESERVE_BYTES / 2


def test_after_a_scrub_nothing_depends_on_the_journal(store, tmp_path):
    for term in range(2, 6):
        store.write(Write(term, 0, len(RECORDS) * (term - 1) + 1, RECORDS))
    store.scrub(EMPTY)
    good, saved = ((tmp_path / name).read_bytes() for name in ("log.sqlite-wal", "log.sqlite"))
    (left := tmp_path / "left").mkdir()
    for at in range(10, len(good), PAGE_BYTES):
        (left / "log.sqlite").write_bytes(saved)
        (left / "log.sqlite-wal").write_bytes(good[:at] + bytes([good[at] ^ 1]) + good[at + 1 :])
        again = LogFile(left / "log.sqlite", "site")
        assert again.load(EMPTY).records == 5 * RECORDS, at
        again.close()


def test_a_log_whose_first_sector_is_bad_is_written_afresh(store, tmp_path):
    with patch("os.pread", side_effect=OSError(errno.EIO, "Input/output error")):
        with pytest.raises(Vanished, match="cannot be read"):
            store.scrub(EMPTY)
        assert store.load(EMPTY).records == []
    assert (tmp_path / "log.damaged").exists()
