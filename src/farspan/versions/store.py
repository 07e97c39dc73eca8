"""One node's block files. Every read is verified, and a damaged file is deleted on sight.

One that the disk cannot read does not count either. But it stays, since the disk may recover.
"""

import contextlib
import os
import resource
import shutil
import threading
import weakref
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import numpy as np
from msgspec import Struct
from numba import types
from numpy.typing import NDArray
from xxhash import xxh3_128_digest

from farspan.disk import (
    is_lost,
    reading_from,
    remove_leftovers,
    reserve_of,
    sync_path,
    write_durably,
    writing_to,
)
from farspan.errors import BadInput, Unavailable
from farspan.failpoints import failpoint
from farspan.kernels.jit import Array, address, kernel
from farspan.versions.block import (
    HEADER_BYTES,
    NO_ROW,
    Records,
    digest_of,
    intact,
    joined,
    parse_header,
)

CACHED_JOB_BYTES = 2**27
_SPARE_DISK_SHARE = 0.2
_SUFFIX = ".block"
_RWF_NOWAIT = 8  # Linux has it, even where Python was built without it

_preadv2 = types.ExternalFunction(
    "preadv2", types.int64(types.int32, types.voidptr, types.int32, types.int64, types.int32)
)


@kernel
def _read_each(descriptors: Array, offsets: Array, vector: Array, flags: int, whole: Array) -> None:
    """Read into `vector`, a struct iovec that moves along, and note which reads were whole.

    `os.preadv` would give up the interpreter lock at each call, and ctypes costs three times this.
    """
    for i in range(len(offsets)):
        whole[i] = _preadv2(descriptors[i], vector.ctypes, 1, offsets[i], flags) == vector[1]
        if flags and not whole[i]:
            return
        vector[0] += vector[1]


def _rows(descriptors: Array, offsets: Array, words: int, flags: int) -> tuple[Records, Array]:
    """`words` words from each offset, and whether they were all there."""
    rows, whole = np.empty((len(offsets), words), "<u4"), np.zeros(len(offsets), bool)
    _read_each(descriptors, offsets, np.array([address(rows), 4 * words], np.int64), flags, whole)
    return rows, whole


def _read(
    files: "Sequence[_Descriptor | None]", wanted: "Wanted", flags: int
) -> tuple[Records, Array]:
    """The records, and whether each is whole and intact."""
    layout = next((file.header.layout for file in files if file), None)
    if layout is None or layout.words != wanted.words:
        return np.zeros((len(files), wanted.words), "<u4"), np.zeros(len(files), bool)
    descriptors = np.array([file.fd if file else -1 for file in files], np.int32)
    positions, words = np.array(wanted.positions, np.int64), layout.table_words
    records, whole = _rows(descriptors, HEADER_BYTES + 4 * words * positions, words, flags)
    if layout.has_reliability:
        resolved = whole & (records[:, -1] != NO_ROW)
        starts = np.array([file.table_end if file else 0 for file in files], np.int64)
        offsets = (starts + 4 * layout.k * records[:, -1].astype(np.int64))[resolved]
        loadings, whole[resolved] = _rows(descriptors[resolved], offsets, layout.k, flags)
        records = joined(records, resolved, loadings)
    return records, whole & intact(records, positions)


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
        self.header = parse_header(os.pread(self.fd, HEADER_BYTES, 0))
        self.table_end = self.header.table_end


class BlockStore:
    """All methods but `cached_records` block, and belong on a thread."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._open: dict[str, _Descriptor] = {}
        self._max_open = min(4096, abs(resource.getrlimit(resource.RLIMIT_NOFILE)[0]) // 4 + 1)
        self._lock = threading.Lock()
        self._written_bytes: Counter[str] = Counter()  # by job
        self._checksums: dict[str, bytes] = {}  # of files that have matched their digest
        self.losses = 0
        """How many reads found their file missing, damaged or unreadable."""
        self.unreadable: set[str] = set()
        """The files whose last read failed."""
        remove_leftovers(folder)
        self.present = set(self.names())
        """The files that this node should have. Only a read can tell for sure."""
        self.uncached: set[str] = set()
        """The files that were dropped from the kernel's cache, and not read since."""
        # This compiles, which would stall a running node.
        _rows(np.empty(0, np.int32), np.empty(0, np.int64), 1, 0)

    def names(self) -> list[str]:
        """The files on this node. A disk that cannot list them has none."""
        try:
            return [path.name for path in self._folder.glob(f"*{_SUFFIX}")]
        except OSError as error:
            if not is_lost(error):
                raise
            return []

    def empty_names(self) -> list[str]:
        """Those of `names` that a power cut has left without their content."""
        empty = []
        for name in self.names():
            with contextlib.suppress(OSError):
                empty += [name] * (not self._path(name).stat().st_size)
        return empty

    def durable_names(self) -> list[str]:
        """Those of `names` that count as copies. A crash may have left one unsynced."""
        if names := [name for name in self.names() if name not in self.unreadable]:
            sync_path(self._folder)
        return names

    def has_room(self) -> bool:
        """Whether the disk can spare space for copies that only make reads faster."""
        disk = shutil.disk_usage(self._folder.parent)
        return disk.free > _SPARE_DISK_SHARE * disk.total

    def write(self, name: str, payload: NDArray[np.uint8], staged: bool = False) -> None:
        """Store a block durably.

        A large version would fill fresh pages of the kernel's cache, which costs a virtual machine
        more than all the rest of publishing. So its staged blocks leave their pages to the next.
        """
        with writing_to(self._folder):
            failpoint("versions.before_write")
            reserve_of(self._folder.parent).spare()
            write_durably(self._path(name), payload)
            self.unreadable.discard(name)
            self._written_bytes[job_of(name)] += len(payload)
            if staged and self._written_bytes[job_of(name)] > CACHED_JOB_BYTES:
                with self._path(name).open("rb", buffering=0) as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                self.uncached.add(name)
            self.present.add(name)
            failpoint("versions.after_write")

    def read(self, name: str) -> NDArray[np.uint8]:
        """A whole block."""
        self.uncached.discard(name)
        try:
            with reading_from(path := self._path(name)):
                payload = np.frombuffer(path.read_bytes(), np.uint8)
        except FileNotFoundError:
            raise self._lose(name, "is missing") from None
        except OSError as error:
            if is_lost(error) and name not in self.unreadable:
                self.unreadable.add(name)
                self.present.discard(name)
                self._close(name)
                self.losses += 1
            raise Unavailable(f"block file {name} cannot be read: {error}") from None
        if (checksum := xxh3_128_digest(payload.data)) != self._checksums.get(name):
            if not name.startswith(digest_of(payload)):
                raise self._lose(name, "does not match its digest")
            self._checksums[name] = checksum
        if name in self.unreadable:
            self.unreadable.discard(name)
            self.present.add(name)
        return payload

    def cached_records(self, wanted: Wanted) -> Found | None:
        """The records if they can be had without waiting for the disk, and are intact."""
        try:
            files = [self._open[name] for name in wanted.files]  # held, so that none closes
        except KeyError:
            return None
        records, good = _read(files, wanted, _RWF_NOWAIT)
        return Found(records.tobytes(), []) if good.all() else None

    def records(self, wanted: Wanted) -> Found:
        """The records, from disk if need be."""
        files: dict[str, _Descriptor] = {}
        for name in set(wanted.files):
            with contextlib.suppress(OSError, BadInput):
                files[name] = self._descriptor(name)
        records, good = _read([files.get(name) for name in wanted.files], wanted, 0)
        failed = np.flatnonzero(~good)
        for name in {wanted.files[i] for i in failed}:
            self._close(name)
            with contextlib.suppress(Unavailable):
                self.read(name)  # drops the file if it is damaged
        records[failed] = 0
        return Found(records.tobytes(), failed.tolist())

    def remove(self, name: str) -> None:
        """Delete a file. Reads in progress finish."""
        self.present.discard(name)
        self._checksums.pop(name, None)
        self._written_bytes.pop(job_of(name), None)
        self.uncached.discard(name)
        self._path(name).unlink(missing_ok=True)
        self.unreadable.discard(name)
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
        self.losses += name not in self.unreadable
        self.unreadable.add(name)  # if the disk refuses to remove it
        with contextlib.suppress(OSError):
            self.remove(name)
        return Unavailable(f"block file {name} {reason}")
