"""Keeps arrays in files, and checks whatever it reads from them before anyone can use it.

Reads and writes go past the page cache, so a node's memory is only what the node itself holds.
All of them block, and are thread-safe.
"""

import fcntl
import gc
import math
import os
import shutil
import tempfile
import threading
import weakref
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from farspan.arrays import Array
from farspan.disk import reading_from, sync_path
from farspan.errors import Unavailable
from farspan.kernels.jit import aligned
from farspan.runtime.checksums import PAGE_BYTES, checksums

SLICED_BLOCK_BYTES = 2**16  # for each checksum, in an array that is read in slices
WHOLE_BLOCK_BYTES = 2**22  # the same in any other, and the most that one transfer moves


class Damaged(Exception):
    """A file did not give back what was written to it."""


class File:
    """It stays open for as long as an array or a reader refers to it, even without a name."""

    def __init__(self, spill: "Spill", descriptor: int, path: Path | None) -> None:
        self.spill = spill
        self.descriptor = descriptor
        self.path = path
        self.size_bytes = 0  # of its arrays
        if path:
            spill.named.add(self)
        self.give_up = weakref.finalize(self, spill.unused.append, descriptor)
        with suppress(OSError):  # some file systems, such as an older tmpfs, have only the cache
            fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)

    def end_with(self, pages: bytes) -> None:
        """Replace whatever follows its arrays."""
        _write(self, self.size_bytes, np.frombuffer(pages, np.uint8), WHOLE_BLOCK_BYTES)
        os.ftruncate(self.descriptor, self.size_bytes + len(pages))

    def write(self, pages: Array, offset: int) -> None:
        done = 0
        while done < len(pages):
            done += os.pwrite(self.descriptor, pages[done:].data, offset + done)

    def read(self, offset: int, size_bytes: int) -> Array:
        pages = self.spill.buffer(size_bytes)
        for done in range(0, size_bytes, WHOLE_BLOCK_BYTES):
            part = pages[done : done + WHOLE_BLOCK_BYTES].data
            try:
                with reading_from(self.spill.folder):
                    read_bytes = os.preadv(self.descriptor, [part], offset + done)
            except OSError as error:
                raise Damaged(error.strerror) from error
            if read_bytes < len(part):
                raise Damaged("the file ends early")
        return pages


class Place(NamedTuple):
    """Where an array lies, and the checksum of each of its blocks."""

    file: File
    offset: int
    block_bytes: int
    checksums: Array


class DiskArray:
    """An `arrays.Sliceable`. Taking a slice reads and checks it, and may raise `Damaged`.

    The checksums stay in memory, so a write that the disk lost or misplaced is found too.
    """

    def __init__(self, place: Place, shape: tuple[int, ...], dtype: np.dtype[Any]) -> None:
        self.place = place
        self.shape = shape
        self.dtype = dtype
        self.nbytes = math.prod(shape) * dtype.itemsize
        self._reading = threading.Lock()
        self._whole: weakref.ref[Array] | None = None

    def __len__(self) -> int:
        return self.shape[0]

    def ravel(self) -> "DiskArray":
        return DiskArray(self.place, (math.prod(self.shape),), self.dtype)

    def __getitem__(self, rows: slice) -> Array:
        start, stop, step = rows.indices(len(self))
        assert step == 1
        row_bytes = self.nbytes // len(self)
        if stop <= start:
            return np.empty((0, *self.shape[1:]), self.dtype)
        if stop - start == len(self):
            data = self._all_blocks()[: self.nbytes]
        else:
            block_bytes = self.place.block_bytes
            first, skipped = divmod(start * row_bytes, block_bytes)
            blocks = self._blocks(first, -(-stop * row_bytes // block_bytes))
            data = blocks[skipped : skipped + (stop - start) * row_bytes]
        return data.view(self.dtype).reshape(-1, *self.shape[1:])

    def _all_blocks(self) -> Array:
        """Those who need the whole array at the same time share one copy."""
        with self._reading:
            if self._whole is None or (data := self._whole()) is None:
                data = self._blocks(0, len(self.place.checksums))
                data.flags.writeable = False
                self._whole = weakref.ref(data)
            return data

    def _blocks(self, first: int, stop: int) -> Array:
        file, offset, block_bytes, sums = self.place
        low, high = first * block_bytes, min(stop * block_bytes, paged(self.nbytes))
        data = file.read(offset + low, high - low)
        if checksums(data, block_bytes).tobytes() != sums[first:stop].tobytes():
            raise Damaged("a checksum differs")
        return data


class Spill:
    """The files of one folder, and the buffers that have been read from them."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.unused = deque[int]()  # descriptors; closing one may block, so it waits for a writer
        self.named = weakref.WeakSet[File]()  # all that have had a name
        self.written_bytes = self.read_bytes = 0  # so far
        self._buffer_bytes = 0
        self._freed = deque[int]()  # buffers' sizes; they come at any time, so without the lock
        self._dropped = weakref.WeakSet[File]()
        self._to_remove = deque[File]()  # dropped, and perhaps still with a name
        self._naming = threading.Lock()
        self._lock = threading.Lock()

    def disk(self) -> tuple[int, int]:
        """Its total and its free bytes. The folder may be a link to another disk."""
        usage = shutil.disk_usage(self.folder if self.folder.exists() else self.folder.parent)
        return usage.total, usage.free

    def create(self, named: bool) -> File:
        """Only a file with a name can be moved elsewhere. Any other goes with the process."""
        self._close_unused()
        self.folder.mkdir(parents=True, exist_ok=True)
        if named:
            with self._naming:
                descriptor, path = tempfile.mkstemp(dir=self.folder)
                return File(self, descriptor, Path(path))
        with tempfile.TemporaryFile(dir=self.folder) as file:
            return File(self, os.dup(file.fileno()), None)

    def write(
        self, arrays: Sequence[Array], block_bytes: int, file: File | None = None
    ) -> list[DiskArray]:
        """Put non-empty arrays into a new file. Raises `OSError` if the disk fails."""
        file, written = file or self.create(named=False), []
        try:
            for array in arrays:
                sums = _write(file, file.size_bytes, array, block_bytes)
                place = Place(file, file.size_bytes, block_bytes, sums)
                written.append(DiskArray(place, array.shape, array.dtype))
                file.size_bytes += paged(array.nbytes)
        except OSError:
            self.drop(file)
            file.give_up()  # the error's traceback must not keep a full disk full
            raise
        with self._lock:
            self.written_bytes += file.size_bytes
        return written

    def move(self, file: File, folder: Path) -> None:
        """Unless it has been removed."""
        folder.mkdir(exist_ok=True)
        with self._naming:
            if file.path:
                file.path = file.path.rename(folder / os.urandom(16).hex())

    def buffer(self, size_bytes: int) -> Array:
        """Whole pages to read into. They are in `buffer_bytes` until their last view has gone."""
        pages = np.frombuffer(aligned(size_bytes, np.uint8, PAGE_BYTES).data, np.uint8)
        weakref.finalize(pages, self._freed.append, size_bytes)
        with self._lock:
            self.read_bytes += size_bytes
        self._count(size_bytes)
        return pages

    @property
    def buffer_bytes(self) -> int:
        """The memory of all that has been read and is still in use."""
        return self._count(0)

    def _count(self, size_bytes: int) -> int:
        with self._lock:
            self._buffer_bytes += size_bytes
            while self._freed:
                self._buffer_bytes -= self._freed.popleft()
            return self._buffer_bytes

    def drop(self, file: File) -> None:
        """Have it removed by the next writer or `release`. This call does not block."""
        self._dropped.add(file)
        self._to_remove.append(file)

    def release(self) -> None:
        """Remove all dropped files, and give back the space of those that are no longer in use."""
        self._close_unused()
        if self._dropped:
            gc.collect()  # an interrupted task's arrays are in a cycle with its traceback
            self._close_unused()

    def remove_others(self, folder: Path) -> None:
        """Those that this process has not made or taken up, as on a disk that was mounted late."""
        with self._naming:
            own = {file.path.name for file in self.named if file.path}  # a folder has many paths
            try:
                others = [p for p in folder.glob("*") if p.name not in own and p.is_file()]
                for path in others:
                    path.unlink(missing_ok=True)
                if others:
                    sync_path(folder)
            except OSError as error:
                raise Unavailable(f"cannot clear {folder}: {error.strerror}") from error

    def _close_unused(self) -> None:
        self._remove_dropped()
        with suppress(IndexError):  # another thread has taken the last
            while self.unused:
                os.close(self.unused.popleft())

    def _remove_dropped(self) -> None:
        """A file that cannot be removed stays first in line, so no erasure is confirmed."""
        with self._naming:
            folders = set()
            while self._to_remove:
                if path := self._to_remove[0].path:
                    try:
                        path.unlink(missing_ok=True)
                    except OSError as error:
                        raise Unavailable(f"cannot remove {path}: {error.strerror}") from error
                    folders.add(path.parent)
                self._to_remove.popleft().path = None
        for folder in folders - {self.folder}:  # a restart empties only its own
            with suppress(FileNotFoundError):
                sync_path(folder)


def _write(file: File, offset: int, array: Array, block_bytes: int) -> Array:
    """Returns the checksums. The last page is filled with zeros."""
    data = np.ascontiguousarray(array).reshape(-1).view(np.uint8)
    room = aligned(min(paged(len(data)), WHOLE_BLOCK_BYTES), np.uint8, PAGE_BYTES)
    sums = []
    for done in range(0, len(data), len(room)):
        part = data[done : done + len(room)]
        pages = room[: paged(len(part))]
        pages[: len(part)], pages[len(part) :] = part, 0
        sums.append(checksums(pages, block_bytes))
        file.write(pages, offset + done)
    return np.concatenate(sums)


def paged(size_bytes: int) -> int:
    return -(-size_bytes // PAGE_BYTES) * PAGE_BYTES
