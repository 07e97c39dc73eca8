"""Keeps arrays in nameless mapped files, which are used again once their array is gone.

Writing over cached pages costs a fraction of what fresh ones do. Each file has a checksum from the
time that it is written. No file is written over or closed before it has been checked against that,
so damage that any reader may have seen is found by `verify` at the latest.
"""

import gc
import math
import mmap
import os
import tempfile
import threading
import weakref
import zlib
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import IO, Any

import numpy as np

from farspan.arrays import Array

_MOST_WASTE = 1.25  # a file may be this much larger than its array
_HEADROOM = 1.04  # since shards differ a little in size


@dataclass(eq=False)
class _File:
    file: IO[bytes]
    mapped: mmap.mmap
    size_bytes: int = 0  # of its array
    checksum: int | None = None  # none while it is written, and after its last check
    era: int = 0  # in which it was lent
    lock: threading.Lock = field(default_factory=threading.Lock)  # held while it is checked

    def read_checksum(self) -> int:
        return zlib.crc32(memoryview(self.mapped)[: self.size_bytes])


class Spill:
    """Thread-safe. Spare files go as new ones come, once they take as much as those in use."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._open: set[_File] = set()
        self._lent: dict[int, _File] = {}  # by the id of the array that is the base of its views
        self._returned: deque[_File] = deque()  # by any thread, at any time, so without the lock
        self._spare: list[_File] = []
        self._lent_bytes = 0  # in files that have not come back
        self._lock = threading.Lock()
        self._era = 0
        self._damaged_era: int | None = None

    @property
    def damaged(self) -> bool:
        """Whether any file has failed a check since `start_over`."""
        return self._damaged_era == self._era

    @property
    def is_empty(self) -> bool:
        """Whether no file awaits its last check."""
        return not self._open

    def start_over(self) -> None:
        """Check only the files that are written from now on. Nothing may rest on the others."""
        self._era += 1

    def write(self, array: Array) -> Array:
        """A read-only copy of a non-empty array. Raises `OSError` if the disk fails."""
        data = np.ascontiguousarray(array).reshape(-1).view(np.uint8).data

        def fill(file: IO[bytes]) -> None:
            size_bytes = file.seek(0, os.SEEK_END)
            file.seek(0)
            file.write(data)
            if file.truncate() < size_bytes:  # the copy may outlast rows that the rest had
                file.truncate(size_bytes)

        copy = self._lend(array.shape, array.dtype, fill, zlib.crc32(data))
        copy.flags.writeable = False
        return copy

    def allocate(self, shape: tuple[int, int], dtype: np.dtype[Any]) -> Array:
        """An uninitialised array. Its blocks are reserved, so a full disk cannot fault a write."""
        size_bytes = math.prod(shape) * dtype.itemsize
        return self._lend(shape, dtype, lambda f: os.posix_fallocate(f.fileno(), 0, size_bytes))

    @contextmanager
    def changing(self, arrays: Iterable[Array]) -> Iterator[None]:
        """Check allocated arrays before they are changed, and take their checksums after."""
        files = self._files_of(arrays)
        for file in files:
            self._check(file, last=True)
        yield
        for file in files:
            file.checksum = file.read_checksum()

    def has_any(self, arrays: Iterable[Array]) -> bool:
        """Whether any of the arrays lies in a file."""
        return bool(self._files_of(arrays))

    def verify(self, arrays: Iterable[Array]) -> None:
        """Check the files of arrays. A mismatch sets `damaged`."""
        for file in self._files_of(arrays):
            self._check(file)

    def checks(self, unread: Iterable[Array]) -> list[Callable[[], None]]:
        """The work of checking every file, but those of the `unread` arrays."""
        with self._lock:
            files = self._open.difference(self._files_of(unread))
        return [partial(self._check, file) for file in files]

    def _files_of(self, arrays: Iterable[Array]) -> list[_File]:
        return [file for array in arrays if (file := self._lent.get(id(array.base)))]

    def _check(self, file: _File, last: bool = False) -> None:
        with file.lock:
            era, checksum = file.era, file.checksum
            if era == self._era and checksum is not None and checksum != file.read_checksum():
                self._damaged_era = max(era, self._damaged_era or 0)
            if last:
                file.checksum = None

    def _lend(
        self,
        shape: tuple[int, ...],
        dtype: np.dtype[Any],
        fill: Callable[[IO[bytes]], None],
        checksum: int | None = None,
    ) -> Array:
        self._folder.mkdir(parents=True, exist_ok=True)
        size_bytes = math.prod(shape) * dtype.itemsize
        spare = self._take(size_bytes)
        file = spare.file if spare else tempfile.TemporaryFile(dir=self._folder)  # noqa: SIM115
        try:
            fill(file)
            if spare is None:
                file.truncate(int(_HEADROOM * size_bytes))
                spare = _File(file, mmap.mmap(file.fileno(), 0))
                with suppress(OSError):  # on a virtual machine, small pages fill 7 times slower
                    spare.mapped.madvise(mmap.MADV_HUGEPAGE)
        except OSError:
            spare = None  # the error's traceback must not keep a full disk full
            file.close()
            raise
        with spare.lock:
            spare.size_bytes, spare.checksum, spare.era = size_bytes, checksum, self._era
        flat = np.frombuffer(spare.mapped, dtype, math.prod(shape))  # the base of all its views
        with self._lock:
            self._lent_bytes += len(spare.mapped)
            self._open.add(spare)
        self._lent[id(flat)] = spare
        weakref.finalize(flat, self._come_back, id(flat))
        return flat.reshape(shape)

    def _come_back(self, array_id: int) -> None:
        self._returned.append(self._lent.pop(array_id))

    def release(self) -> None:
        """Give back the space of all files whose arrays are no longer in use."""
        self._take(2**63)
        if self._lent_bytes:
            gc.collect()  # an interrupted task's arrays are in a cycle with its traceback
            self._take(2**63)

    def _take(self, size_bytes: int) -> _File | None:
        """A spare file that fits. If none does, the oldest ones may make room for a new one."""
        fitting, unwanted = self._choose(size_bytes)
        for spare in [fitting] if fitting else unwanted:
            self._check(spare, last=True)
            with self._lock:
                self._open.remove(spare)
        for spare in unwanted:
            spare.file.close()
        return fitting

    def _choose(self, size_bytes: int) -> tuple[_File | None, list[_File]]:
        unwanted: list[_File] = []
        with self._lock:
            while self._returned:
                self._spare.append(self._returned.popleft())
                self._lent_bytes -= len(self._spare[-1].mapped)
            for place in reversed(range(len(self._spare))):
                if size_bytes <= len(self._spare[place].mapped) <= _MOST_WASTE * size_bytes:
                    return self._spare.pop(place), []
            excess = size_bytes + sum(len(spare.mapped) for spare in self._spare)
            while self._spare and excess > self._lent_bytes:
                unwanted.append(self._spare.pop(0))
                excess -= len(unwanted[-1].mapped)
        return None, unwanted
