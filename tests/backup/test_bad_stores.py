"""A store that hangs or has a bad sector, and a leader that wakes in the middle of its pruning."""

import errno
import threading
from pathlib import Path

import pytest

from farspan.backup import service
from farspan.backup.api import Location
from farspan.backup.making import Making
from farspan.backup.pruning import Pruning
from farspan.backup.repository import Repository
from farspan.disk import write_durably
from farspan.errors import Forbidden, Unavailable
from tests.backup.staged import backups, wipe
from tests.backup.test_upkeep import names
from tests.jobs.stage import on_stage


def test_a_store_that_hangs_holds_up_no_write_to_a_disk(tmp_path, monkeypatch):
    def hanging(path):
        if path == tmp_path / "store":
            reached.set()
            woken.wait()
        return is_dir(path)

    is_dir, reached, woken = Path.is_dir, threading.Event(), threading.Event()
    monkeypatch.setattr(Path, "is_dir", hanging)
    stuck, other = (
        threading.Thread(target=write_durably, args=[tmp_path / name / "file", b""])
        for name in ("store", "disk")
    )
    stuck.start()
    reached.wait()
    other.start()
    other.join(30)
    is_written = (tmp_path / "disk" / "file").exists()
    woken.set()
    stuck.join()
    assert is_written


def break_reads(monkeypatch, is_bad, also_listings=False):
    class Disk:
        def __init__(self, system):
            self._system = system

        def __getattr__(self, name):
            def call(path):
                if also_listings or (name == "open_input_file" and is_bad(Path(path))):
                    raise OSError(errno.EIO, "Input/output error")
                return getattr(self._system, name)(path)

            return call

    def opened(repository, *arguments):
        first(repository, *arguments)
        repository._system = Disk(repository._system)

    first = Repository.__init__
    monkeypatch.setattr(Repository, "__init__", opened)


@on_stage()
async def test_verifying_replaces_a_file_on_a_bad_sector(stage, store, monkeypatch):
    await backups(stage, "b").back_up(store)
    bad = {path: path.stat().st_ino for path in (store / "b" / "files").iterdir()}
    break_reads(monkeypatch, lambda path: bad.get(path) == path.stat().st_ino)
    second = await backups(stage, "b").back_up(store, verify=True)
    assert second.moved_files == second.backup.files


@on_stage()
async def test_a_manifest_on_a_bad_sector_hides_no_older_backup(stage, store, monkeypatch):
    first, second = [(await backups(stage, "b").back_up(store)).backup for _ in range(2)]
    break_reads(monkeypatch, lambda path: path.name == second.name)
    await wipe(stage, "b")
    report = await backups(stage, "b").restore(store, backup=first.name)
    assert report.backup == first and any("I/O error" in note for note in report.notes)


def test_a_file_server_that_is_away_has_damaged_nothing(tmp_path, monkeypatch):
    break_reads(monkeypatch, None, also_listings=True)
    with pytest.raises(Unavailable):
        Repository(Location(path=str(tmp_path)), "b").read("files", "a")


@on_stage()
async def test_no_file_that_a_later_leader_may_reuse_is_ever_to_be_pruned(
    stage, store, monkeypatch
):
    """A leader may wake in the middle of a deletion, whenever that was decided."""

    def fail(*_):
        raise Unavailable("the leader is lost")

    async def noting(pruning, doomed):
        if not manifests_written:
            decided.update(doomed)
        await delete(pruning, doomed)

    def written(making, manifest):
        manifests_written.append(manifest)
        write(making, manifest)

    for name in "first", "second":
        await stage.put("b", name)
        await backups(stage, "b").back_up(store)
    await stage.put("b", "third")
    write, delete, decided, manifests_written = Making._write_manifest, Pruning._delete, set(), []
    monkeypatch.setattr(service, "ATTEMPTS", 1)
    monkeypatch.setattr(Making, "_write_manifest", fail)
    with pytest.raises(Unavailable):
        await backups(stage, "b").back_up(store)
    monkeypatch.setattr(Making, "_write_manifest", written)
    monkeypatch.setattr(Pruning, "_delete", noting)
    await backups(stage, "b").back_up(store, keep_days=0)
    assert decided and decided.isdisjoint(names(store, "files"))


@on_stage()
async def test_a_refusal_that_does_not_last_fails_no_backup(stage, store, monkeypatch):
    def refusing_once(*arguments):
        monkeypatch.setattr(Repository, "write", write)
        raise Forbidden("IncompleteBody")

    write = Repository.write
    monkeypatch.setattr(Repository, "write", refusing_once)
    made = await backups(stage, "b").back_up(store)
    assert names(store, "manifests") == {made.backup.name}
