"""One node's block files. Every read is verified, and a damaged file is deleted on sight."""

import contextlib
import os
import resource
import threading
import weakref
from collections.abc import Callable
from pathlib import Path

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from farspan.disk import remove_leftovers, write_durably, writing_to
from farspan.errors import Unavailable
from farspan.failpoints import failpoint
from farspan.versions.block import HEADER_BYTES, digest_of, intact

_NO_WAIT = getattr(os, "RWF_NOWAIT", None)  # Linux: read only what the page cache has
_SUFFIX = ".block"


def file_name(job: str, digest: str) -> str:
    """A name that says what the content must be, so an old disk cannot serve other bytes."""
    return f"{digest}.{job}{_SUFFIX}"


def job_of(name: str) -> str:
    """The job that wrote a file."""
    return name.partition(".")[2].removesuffix(_SUFFIX)


class Wanted(Struct, array_like=True):
    """Records to read: record i is at `positions[i]` in `files[i]`."""

    words: int
    files: list[str]
    positions: list[int]


class Found(Struct, array_like=True):
    """The wanted records, and the places among them that this node could not fill."""

    records: bytes
    failed: list[int]


class _Descriptor:
    """Closes only when no thread holds it any more, so eviction never races with a read."""

    def __init__(self, path: Path) -> None:
        self.fd = os.open(path, os.O_RDONLY)
        weakref.finalize(self, os.close, self.fd)


class BlockStore:
    """All methods but `cached_records` block, and belong on a thread."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._open: dict[str, _Descriptor] = {}
        self._max_open = min(4096, abs(resource.getrlimit(resource.RLIMIT_NOFILE)[0]) // 4 + 1)
        self._lock = threading.Lock()
        self.losses = 0
        """How many reads found their file missing or damaged."""
        remove_leftovers(folder)

    def names(self) -> list[str]:
        """The files on this node."""
        return [path.name for path in self._folder.glob(f"*{_SUFFIX}")]

    def write(self, name: str, payload: NDArray[np.uint8]) -> None:
        """Store a block durably."""
        with writing_to(self._folder):
            failpoint("versions.before_write")
            write_durably(self._path(name), payload)
            failpoint("versions.after_write")

    def read(self, name: str) -> NDArray[np.uint8]:
        """A whole block."""
        try:
            payload = np.frombuffer(self._path(name).read_bytes(), np.uint8)
        except FileNotFoundError:
            raise self._lose(name, "is missing") from None
        except OSError as error:
            raise Unavailable(f"block file {name} cannot be read: {error}") from None
        if not name.startswith(digest_of(payload)):
            raise self._lose(name, "does not match its digest")
        return payload

    def cached_records(self, wanted: Wanted) -> Found | None:
        """The records if they can be had without waiting for the disk, and are intact."""
        if _NO_WAIT is None:
            return None
        found = _read_records(wanted, self._open.get, _NO_WAIT)
        return None if found.failed else found

    def records(self, wanted: Wanted) -> Found:
        """The records, from disk if need be."""
        found = _read_records(wanted, self._descriptor, 0)
        for name in {wanted.files[i] for i in found.failed}:
            self._close(name)
            with contextlib.suppress(Unavailable):
                self.read(name)  # drops the file if it is damaged
        return found

    def remove(self, name: str) -> None:
        """Delete a file. Reads in progress finish."""
        self._path(name).unlink(missing_ok=True)
        self._close(name)

    def _path(self, name: str) -> Path:
        return self._folder / Path(name).name

    def _descriptor(self, name: str) -> _Descriptor:
        if descriptor := self._open.get(name):
            return descriptor
        descriptor = _Descriptor(self._path(name))
        with self._lock:
            if len(self._open) >= self._max_open:
                del self._open[next(iter(self._open))]
            self._open[name] = descriptor
        return descriptor

    def _close(self, name: str) -> None:
        with self._lock:
            self._open.pop(name, None)

    def _lose(self, name: str, reason: str) -> Unavailable:
        with contextlib.suppress(OSError):
            self.remove(name)
        self.losses += 1
        return Unavailable(f"block file {name} {reason}")


def _read_records(wanted: Wanted, opener: Callable[[str], _Descriptor | None], flags: int) -> Found:
    size, count = 4 * wanted.words, len(wanted.files)
    buffer, whole = memoryview(bytearray(size * count)), [False] * count
    for i, (name, position) in enumerate(zip(wanted.files, wanted.positions, strict=True)):
        try:
            if descriptor := opener(name):
                target, offset = buffer[i * size : (i + 1) * size], HEADER_BYTES + position * size
                whole[i] = os.preadv(descriptor.fd, [target], offset, flags) == size
        except OSError:
            continue
    records = np.frombuffer(buffer, "<u4").reshape(count, wanted.words)
    good = intact(records, np.array(wanted.positions)) & whole
    return Found(bytes(buffer), np.flatnonzero(~good).tolist())
