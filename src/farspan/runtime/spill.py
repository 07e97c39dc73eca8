"""Keeps arrays in nameless mapped files, which are used again once their array is gone.

Writing over cached pages costs a fraction of what fresh ones do.
"""

import gc
import math
import mmap
import os
import tempfile
import threading
import weakref
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import IO, Any, NamedTuple

import numpy as np

from farspan.arrays import Array

_MOST_WASTE = 1.25  # a file may be this much larger than its array
_HEADROOM = 1.04  # since shards differ a little in size


class _File(NamedTuple):
    file: IO[bytes]
    mapped: mmap.mmap


class Spill:
    """Thread-safe. Spare files go as new ones come, once they take as much as those in use."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._returned: deque[_File] = deque()  # by any thread, at any time, so without the lock
        self._spare: list[_File] = []
        self._lent_bytes = 0  # in files that have not come back
        self._lock = threading.Lock()

    def write(self, array: Array) -> Array:
        """A read-only copy of a non-empty array. Raises `OSError` if the disk fails."""

        def fill(file: IO[bytes]) -> None:
            size_bytes = file.seek(0, os.SEEK_END)
            file.seek(0)
            file.write(np.ascontiguousarray(array).reshape(-1).view(np.uint8).data)
            if file.truncate() < size_bytes:  # the copy may outlast rows that the rest had
                file.truncate(size_bytes)

        copy = self._lend(array.shape, array.dtype, fill)
        copy.flags.writeable = False
        return copy

    def allocate(self, shape: tuple[int, int], dtype: np.dtype[Any]) -> Array:
        """An uninitialised array. Its blocks are reserved, so a full disk cannot fault a write."""
        size_bytes = math.prod(shape) * dtype.itemsize
        return self._lend(shape, dtype, lambda f: os.posix_fallocate(f.fileno(), 0, size_bytes))

    def _lend(
        self, shape: tuple[int, ...], dtype: np.dtype[Any], fill: Callable[[IO[bytes]], None]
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
        with self._lock:
            self._lent_bytes += len(spare.mapped)
        flat = np.frombuffer(spare.mapped, dtype, math.prod(shape))  # the base of all its views
        weakref.finalize(flat, self._returned.append, spare)
        return flat.reshape(shape)

    def release(self) -> None:
        """Give back the space of all files whose arrays are no longer in use."""
        self._take(2**63)
        if self._lent_bytes:
            gc.collect()  # an interrupted task's arrays are in a cycle with its traceback
            self._take(2**63)

    def _take(self, size_bytes: int) -> _File | None:
        """A spare file that fits. If none does, the oldest ones may make room for a new one."""
        unwanted: list[_File] = []
        with self._lock:
            while self._returned:
                self._spare.append(self._returned.popleft())
                self._lent_bytes -= len(self._spare[-1].mapped)
            for place in reversed(range(len(self._spare))):
                if size_bytes <= len(self._spare[place].mapped) <= _MOST_WASTE * size_bytes:
                    return self._spare.pop(place)
            excess = size_bytes + sum(len(spare.mapped) for spare in self._spare)
            while self._spare and excess > self._lent_bytes:
                unwanted.append(self._spare.pop(0))
                excess -= len(unwanted[-1].mapped)
        for spare in unwanted:
            spare.file.close()
        return None
