"""Writes that survive a power cut. They block, so call them from a thread."""

import errno
import os
import re
import shutil
import statistics
import threading
import time
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import cache
from pathlib import Path
from typing import Any
from weakref import WeakValueDictionary

from farspan.errors import BadInput, Unavailable
from farspan.failpoints import failpoint, level

TEMP_SUFFIX = ".tmp"
LEAST_RESERVE_BYTES = 2 * 2**20
LINKED_FOLDERS = "scratch", "tiles"  # of a data folder, which may lead to a second disk

_folder_locks = WeakValueDictionary[Path, threading.Lock]()
_choosing_lock = threading.Lock()
_released: set[Path] = set()  # folders whose reserve was given up, so that `disk.full` spares them
_writing: dict[object, tuple[Path, float]] = {}  # the writes that are under way, and since when
_written = deque[tuple[Path, float]](maxlen=32)  # the last writes, and the seconds that each took
_reading: dict[object, Path] = {}  # the reads that are under way


@contextmanager
def writing_to(path: Path) -> Iterator[None]:
    """Report a full or failing disk as `Unavailable`, naming the path."""
    _writing[token := object()] = path, time.monotonic()
    try:
        if delay_s := level("disk.delay_s"):
            time.sleep(delay_s)
        if level("disk.full") and _released.isdisjoint(path.parents):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        yield
    except OSError as error:
        raise Unavailable(f"cannot write {path}: {error.strerror or error}") from error
    finally:
        _written.append((path, time.monotonic() - _writing.pop(token)[1]))


def missing_second_disk(data_dir: Path) -> str | None:
    """Why a node cannot see the files there, if it has one."""
    for link in (data_dir / name for name in LINKED_FOLDERS):
        if link.is_symlink() and not os.path.isdir(link):
            return (
                f"{link} leads to {link.readlink()}, which is missing; mount that disk, or if it "
                "is gone for good, remove the link"
            )
    return None


def longest_write_s(folder: Path) -> float:
    """The age of the oldest write that is under way within a folder."""
    now_s, writes = time.monotonic(), _writing.copy().values()
    return max((now_s - since_s for path, since_s in writes if folder in path.parents), default=0)


def usual_write_s(folder: Path) -> float:
    """The median time of the last writes within a folder, or 0. Most writes are small."""
    times_s = [seconds for path, seconds in _written.copy() if folder in path.parents]
    return statistics.median_low(times_s) if times_s else 0.0


@contextmanager
def reading_from(path: Path) -> Iterator[None]:
    """Let the watch on the disk see a read that never ends, as of a bad sector."""
    _reading[token := object()] = path
    try:
        yield
    finally:
        del _reading[token]


def open_reads(folder: Path) -> set[object]:
    """A token for each read that is under way within a folder."""
    return {token for token, path in _reading.copy().items() if folder in path.parents}


def is_lost(error: OSError) -> bool:
    """Whether a file that gives this error is no copy. A shortage says nothing of the file."""
    shortages = errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.ENOBUFS, errno.EAGAIN
    return error.errno not in (*shortages, errno.ENOSPC, errno.EROFS)


class Reserve:
    """A file that only holds space, so that a full disk can be given a little room."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._path = folder / "reserve"
        self._lock = threading.Lock()
        self.wanted_bytes = LEAST_RESERVE_BYTES

    def keep(self, least_bytes: int, wanted_bytes: int) -> None:
        """Grow to the wanted size if as much stays free. Raise Unavailable below the least."""
        with writing_to(self._path):
            self._grow(least_bytes, wanted_bytes)

    def spare(self) -> None:
        """Before new rows or a job's files: raise OSError unless they leave all of its size."""
        if self._path.exists() and self._held_bytes() < self.wanted_bytes:
            self._grow(LEAST_RESERVE_BYTES, self.wanted_bytes)
            if not self.has_room(LEAST_RESERVE_BYTES):
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def _grow(self, least_bytes: int, wanted_bytes: int) -> None:
        with self._lock:
            held_bytes = self._held_bytes()
            for size_bytes in (least_bytes, wanted_bytes):
                if held_bytes < size_bytes <= self.free_bytes() // 2:
                    with open(self._path, "ab") as file:
                        os.posix_fallocate(file.fileno(), 0, size_bytes)
                    held_bytes = size_bytes
                    _released.discard(self._folder)
            if held_bytes < least_bytes:
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def has_room(self, least_bytes: int) -> bool:
        """Whether the least is held or can be, and a write leaves the rest of the wanted free."""
        held_bytes, free_bytes = self._held_bytes(), self.free_bytes()
        lacking_bytes = self.wanted_bytes - held_bytes
        whole = lacking_bytes <= 0 or free_bytes >= lacking_bytes + least_bytes
        return whole and least_bytes <= max(held_bytes, free_bytes // 2)

    def release_if_full(self, kept_bytes: int = 0) -> None:
        """Give up all of the space but `kept_bytes`, if that is more than the disk has free."""
        with self._lock:
            if self.free_bytes() < self._held_bytes() - kept_bytes:
                os.truncate(self._path, kept_bytes)
                _released.add(self._folder)

    def _held_bytes(self) -> int:
        return self._path.stat().st_size if self._path.exists() else 0

    def free_bytes(self) -> int:
        return 0 if level("disk.full") else shutil.disk_usage(self._folder).free


@cache
def reserve_of(data_folder: Path) -> Reserve:
    """The one that all of a node's writers share."""
    return Reserve(data_folder)


def write_durably(path: Path, *buffers: Any, mode: int = 0o600) -> None:
    """Replace ``path`` with the contiguous buffers, whole or not at all, and sync it."""
    _replace(path, buffers, mode, sync=True)


def write_atomically(path: Path, *buffers: Any) -> None:
    """Like `write_durably` without the syncs: after a power cut the content may be torn."""
    _replace(path, buffers, 0o600, sync=False)


def make_folder(folder: Path) -> None:
    """Create a folder and its parents so that they survive a power cut."""
    with _choosing_lock:  # each folder has its own, so that a store that hangs holds up no disk
        lock = _folder_locks.setdefault(folder, threading.Lock())
    with lock:  # or another thread could find it, and use it before it is synced
        if not folder.is_dir():
            make_folder(folder.parent)
            folder.mkdir(exist_ok=True)
            try:
                sync_path(folder.parent)
            except OSError:
                folder.rmdir()
                raise


def check_local(path: str | Path) -> None:
    """A URL as a path would be a local folder such as `s3:`, where nobody looks."""
    if re.match(r"[A-Za-z][A-Za-z0-9+]+:(/|$)", os.fspath(path)):
        raise BadInput(
            f"{path} looks like a URL, but this is written only to a local path; "
            "write it there, and copy it to the store"
        )


def sync_path(path: Path) -> None:
    """Make a file's content durable, or a folder's new names and removals."""
    windows = os.name == "nt"  # where a reader may save a model; it syncs only writable files
    if windows and path.is_dir():
        return
    descriptor = os.open(path, os.O_RDWR if windows else os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def remove_leftovers(folder: Path) -> None:
    """Delete the temporary files of writes that a crash cut short. No write may be running."""
    for path in folder.rglob(f".*{TEMP_SUFFIX}"):
        path.unlink(missing_ok=True)


def _replace(path: Path, buffers: tuple[Any, ...], mode: int, sync: bool) -> None:
    temp = path.with_name(f".{os.urandom(8).hex()}{TEMP_SUFFIX}")
    with writing_to(path):
        if sync:
            make_folder(path.parent)
        else:
            path.parent.mkdir(parents=True, exist_ok=True)
        try:
            failpoint("disk.before_write")
            with open(temp, "xb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
                file.writelines(buffers)
                if sync:
                    file.flush()
                    os.fsync(file.fileno())
            failpoint("disk.before_rename")
            temp.replace(path)
        except BaseException:
            with suppress(OSError):
                temp.unlink()
            raise
        if sync:
            sync_path(path.parent)
        failpoint("disk.after_rename")
