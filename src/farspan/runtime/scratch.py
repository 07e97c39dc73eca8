"""A node's cache of job state: in memory up to a budget, and beyond that on disk.

Everything here can be made again from batches and messages. So nothing is synced, and a value that
its disk has damaged is simply no longer there. A restarted node has only what was persisted.
"""

import asyncio
import errno
import logging
import math
import os
import shutil
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from enum import IntEnum
from pathlib import Path
from typing import NamedTuple, TypeVar, TypeVarTuple

from farspan.arrays import Sliceable
from farspan.dataflow.site import Arrays, Stored, Take, bytes_of, whole
from farspan.disk import reserve_of
from farspan.errors import Unavailable
from farspan.failpoints import failpoint
from farspan.runtime.claims import Claims
from farspan.runtime.footer import read_footer, write_footer
from farspan.runtime.memory import Memory, spared_bytes
from farspan.runtime.spill import SLICED_BLOCK_BYTES, Damaged, File, Spill

Args = TypeVarTuple("Args")
T = TypeVar("T")

NO_JOB = ""
SMALL_BYTES = 2**16  # an array of this size is always kept in memory
_DISK_THREADS = 8
_LOADED_SHARE = 0.5  # of the limit, up to which values come back from the disk to stay
_LENT_SHARE = 2 / 3  # of the spare memory, to tasks; the rest is for their results
REST_S = 20.0  # a node whose disk failed takes no work for this long
_HABIT_S = 600.0  # a disk has failed if it damages a new file within this time of the last

logger = logging.getLogger(__name__)


class Key(NamedTuple):
    """Names a value that never changes. `unit` is a shard or a strip."""

    job: str
    name: str
    unit: int


class Worth(IntEnum):
    """A value takes the memory of those that are worth less."""

    CHEAP = 0  # dropped, and made again
    BULK = 1  # goes to disk. It is read once in a pass, and perhaps in slices: a shard's entries.
    COSTLY = 2  # dropped, and made again
    DENSE = 3  # goes to disk

    @staticmethod
    def of(bulk: bool) -> "Worth":
        return Worth.BULK if bulk else Worth.DENSE


class _Written(NamedTuple):
    """A value in a file."""

    file: File
    arrays: Stored
    time_s: float

    @property
    def small_bytes(self) -> int:
        return bytes_of([array for array in self.arrays if not _is_large(array)])


@dataclass(eq=False)
class _Item:
    """A value is in memory, on disk, or both."""

    resident: Arrays | None
    written: _Written | None
    worth: Worth
    dropped: bool = False

    @property
    def bulk(self) -> bool:
        return self.worth is Worth.BULK

    @property
    def arrays(self) -> Stored:
        if (resident := self.resident) is not None:
            return resident
        assert self.written
        return self.written.arrays

    @property
    def memory_bytes(self) -> int:
        return bytes_of(self.resident or ()) + (self.written.small_bytes if self.written else 0)


class Scratch:
    """Thread-safe. Only `peek`, `hold`, `move`, `unload`, `drop` and the sizes never block."""

    def __init__(self, folder: Path, lasting: Path | None = None, code: str = "") -> None:
        """`lasting` is the folder of persisted values, which only the same `code` takes up."""
        shutil.rmtree(f"{folder}/.", ignore_errors=True)  # only its content, as it may be a link
        self.files = Spill(folder)
        self.claims = Claims()
        self.damaged = 0  # values, so far
        self.make_room: Callable[[int], None] = lambda _: None  # by dropping so many bytes
        self._reserve = reserve_of(folder.parent)
        self._threads = ThreadPoolExecutor(_DISK_THREADS, "scratch")
        self._resident_bytes = self._disk_bytes = 0
        self._ran_out = False  # of disk space, since `is_in_the_way` last looked
        self._items: dict[Key, _Item] = {}
        self._resident_bulk: dict[_Item, None] = {}  # the newest last
        self._droppable = {worth: dict[Key, None]() for worth in (Worth.CHEAP, Worth.COSTLY)}
        self._movable_bytes = 0  # of those, and of any on their way to the disk
        self._bulk_on_disk = 0  # values that are only there
        self._lock = threading.RLock()  # `make_room` drops values under it
        self._failure: tuple[float, str] | None = None
        self._damage_s = -math.inf  # when damage was first found, of late
        self._lasting = lasting
        self._code = code
        self._persisting = threading.Lock()
        self.found: dict[Key, bytes] = {}
        """What earlier processes have persisted, with the labels. Drop all that is not wanted."""
        for path in sorted(lasting.glob("*")) if lasting else ():
            self._take_up(path)

    def _take_up(self, path: Path) -> None:
        try:
            file = File(self.files, os.open(path, os.O_RDWR), path)
            arrays, label = read_footer(file, self._code)
        except (OSError, Damaged):
            with suppress(OSError):
                path.unlink()
            self.files.release()
            return
        self.found[key := Key(NO_JOB, "found", len(self.found))] = label
        self._add(key, _Item(None, _Written(file, arrays, -math.inf), Worth.BULK))

    async def on_thread(self, fn: Callable[[*Args], T], *args: *Args) -> T:
        """Run what may block. It holds up neither array work nor the node's durable writes."""
        return await asyncio.get_running_loop().run_in_executor(self._threads, fn, *args)

    def peek(self, key: Key) -> Stored | None:
        """The value, if it is here, without reading it."""
        item = self._items.get(key)
        return None if item is None else item.arrays

    def get(self, key: Key, take: Take = whole) -> Arrays | None:
        """What `take` reads of a value. None if that is not here, or turns out to be damaged."""
        if (item := self._items.get(key)) is None:
            return None
        return self._read(item, take)

    async def fetch(self, key: Key, take: Take = whole, limit_bytes: int = 0) -> Arrays | None:
        """`get`, for the event loop. Dropping the value meanwhile does not stop it.

        If the limit leaves ample room, a bulk value stays in memory from then on.
        """
        if (item := self._items.get(key)) is None:
            return None
        if (resident := item.resident) is not None:
            return take(resident)
        room_bytes = _LOADED_SHARE * limit_bytes - self._resident_bytes
        if item.bulk and bytes_of(item.arrays) <= room_bytes:
            return await self.on_thread(self._load, item, take, limit_bytes)
        return await self.on_thread(self._read, item, take)

    def _load(self, item: _Item, take: Take, limit_bytes: int) -> Arrays | None:
        if (arrays := self._read(item, whole)) is None:
            return None
        with self._lock:
            if self._resident_bytes + bytes_of(arrays) <= limit_bytes:
                self._change(item, arrays, item.written)
        return take(arrays)

    def _read(self, item: _Item, take: Take) -> Arrays | None:
        try:
            return take(item.arrays)
        except Damaged as error:
            self._note_damage(item, error)
            return None

    def _note_damage(self, item: _Item, error: Damaged) -> None:
        """Raises if the disk keeps doing it, so that no value is made again without end."""
        assert item.written
        folder, now_s = self.files.folder, time.monotonic()
        with self._lock:
            keys = [key for key, other in self._items.items() if other is item]
            self.drop(*keys)
            self.damaged += len(keys)
            if now_s > self._damage_s + _HABIT_S:
                self._damage_s = now_s
                advice = "the disk of %s has damaged a scratch file; check or replace it (%s)"
                logger.error(advice, folder, error)
        if item.written.time_s > self._damage_s:
            self.rest(reason := f"the disk of {folder} keeps damaging scratch files; replace it")
            raise Unavailable(reason) from error

    def limit_bytes(self, memory: Memory) -> int:
        """For values in memory. Tasks take from this what they hold beyond their own room."""
        held_bytes = max(self.files.buffer_bytes, self.claims.size_bytes)
        return memory.kept_bytes - max(0, held_bytes - memory.work_bytes)

    def claimable_bytes(self, memory: Memory) -> int:
        """For all `claims`. Bulk values give way to them only if some must be streamed anyway."""
        with self._lock:
            movable_bytes = self._movable_bytes if self._bulk_on_disk else 0
            spare_bytes = memory.kept_bytes - self._resident_bytes + movable_bytes
        return memory.work_bytes + int(_LENT_SHARE * max(0, spare_bytes))

    def owes_memory(self, memory: Memory) -> bool:
        """Whether bulk values still have some that has been claimed."""
        lends = self._bulk_on_disk > 0 and self.claims.size_bytes > memory.work_bytes
        return lends and self._resident_bytes > self.limit_bytes(memory)

    def lend(self, memory: Memory) -> None:
        """Move those values to the disk."""
        while self.owes_memory(memory) and self._evict_bulk():
            pass

    def hold(self, key: Key, arrays: Arrays, limit_bytes: int, bulk: bool = False) -> bool:
        """Keep a value in memory, unless all that is there would pass the limit.

        If `make_room` is set, call this on the event loop.
        """
        return self.hold_as(key, arrays, limit_bytes, Worth.of(bulk))

    def hold_as(self, key: Key, arrays: Arrays, limit_bytes: int, worth: Worth) -> bool:
        """The same, for a value of any worth."""
        with self._lock:
            excess_bytes = self._resident_bytes + bytes_of(arrays) - limit_bytes
            if key not in self._items and excess_bytes > 0:
                self.make_room(excess_bytes)
            return self._hold(key, arrays, limit_bytes, worth)

    def _hold(self, key: Key, arrays: Arrays, limit_bytes: int, worth: Worth) -> bool:
        with self._lock:
            if key in self._items:
                return True
            limit_bytes -= bytes_of(arrays)
            while self._resident_bytes > limit_bytes and self._shed(Worth.CHEAP, worth):
                pass
            if not any(map(_is_large, arrays)):
                self._add(key, _Item(arrays, None, worth))
            elif self._resident_bytes <= limit_bytes:
                self._add(key, _Item(arrays, None, worth))
                self._droppable.get(worth, {})[key] = None
            return key in self._items

    def _shed(self, worth: Worth, other: Worth) -> bool:
        """Drop the oldest value of some worth, if there is one and the other is worth more."""
        with self._lock:
            if found := worth < other and bool(self._droppable[worth]):
                self.drop(next(iter(self._droppable[worth])))
            return found

    def _add(self, key: Key, item: _Item) -> None:
        with self._lock:
            if self._items.setdefault(key, item) is item:
                self._count(item, 1)
            elif item.written:
                self.files.drop(item.written.file)

    def _change(self, item: _Item, resident: Arrays | None, written: _Written | None) -> None:
        """A file comes too late if the value has got another meanwhile, or has been dropped."""
        with self._lock:
            if not item.dropped:
                self._count(item, -1)
                item.written = item.written or written
                item.resident = resident
                self._count(item, 1)
            if written and written is not item.written:
                self.files.drop(written.file)

    def _count(self, item: _Item, sign: int) -> None:
        self._resident_bytes += sign * item.memory_bytes
        self._disk_bytes += sign * (item.written.file.size_bytes if item.written else 0)
        self._bulk_on_disk += sign * (item.bulk and item.resident is None)
        if item.bulk and any(map(_is_large, item.resident or ())):
            self._movable_bytes += sign * bytes_of(item.arrays)
            self._resident_bulk[item] = None
        if sign < 0:
            self._resident_bulk.pop(item, None)

    def store(self, key: Key, arrays: Arrays, limit_bytes: int, bulk: bool = False) -> None:
        """Keep a value that `hold` has no room for."""
        if not self.store_as(key, arrays, limit_bytes, Worth.of(bulk)):
            self.spill(key, arrays, bulk)

    def store_as(self, key: Key, arrays: Arrays, limit_bytes: int, worth: Worth) -> bool:
        """Keep a value in memory, if those that are worth less can make room for it."""
        while not self._hold(key, arrays, limit_bytes, worth):
            if worth <= Worth.BULK or not (self._evict_bulk() or self._shed(Worth.COSTLY, worth)):
                return False
        return True

    def _evict_bulk(self) -> bool:
        """Move one bulk value to the disk, if any is in memory."""
        with self._lock:
            if not self._resident_bulk:
                return False
            item, _ = self._resident_bulk.popitem()
        self._change(item, None, item.written or self._spilled(whole(item.arrays), bulk=True))
        return True

    def spill(self, key: Key, arrays: Arrays, bulk: bool = False) -> None:
        """Keep a value on disk."""
        self._add(key, _Item(None, self._spilled(arrays, bulk), Worth.of(bulk)))

    def _spilled(self, arrays: Arrays, bulk: bool) -> _Written:
        try:
            failpoint("engine.spill")
            return self._write(arrays, bulk)
        except OSError as error:
            self._ran_out |= error.errno == errno.ENOSPC
            self.rest(reason := f"cannot write job scratch: {error.strerror}")
            self.release()
            raise Unavailable(reason) from error

    def _write(self, arrays: Arrays, bulk: bool) -> _Written:
        self._reserve.spare()
        size_bytes = bytes_of(arrays)
        if self.files.disk()[1] - size_bytes < spared_bytes(self._disk_bytes + size_bytes):
            raise OSError(errno.ENOSPC, "No space left on device, but for loads and erasures")
        file = self.files.create(named=bulk and self._lasting is not None)
        on_disk = self.files.write(list(filter(_is_large, arrays)), SLICED_BLOCK_BYTES, file)
        # A small array is copied, since it may be a view of a large one.
        stored: Stored = [on_disk.pop(0) if _is_large(a) else a.copy() for a in arrays]
        return _Written(file, stored, time.monotonic())

    def persist(self, key: Key, label: bytes) -> bool:
        """Have a bulk value outlast this process until it is dropped, if the disk takes it.

        One that is on disk is not written again. A later process has its label in `found`.
        """
        assert self._lasting
        with self._persisting, suppress(OSError):
            if item := self._items.get(key):
                assert item.bulk
                if (resident := item.resident) is not None and not item.written:
                    written = self._write(resident, bulk=True)
                    with self._lock:
                        self._change(item, item.resident, written)
                if item.written and not item.dropped:
                    write_footer(item.written.file, item.written.arrays, label, self._code)
                    self.files.move(item.written.file, self._lasting)
                    return True
        self.release()
        return False

    def resident_bytes(self, key: Key) -> int:
        """The size of a value if it is in memory, and else 0."""
        item = self._items.get(key)
        return bytes_of(item.resident or ()) if item else 0

    def unload(self, key: Key) -> bool:
        """Have a value leave the memory, if it has a file."""
        with self._lock:
            if has_file := self.has_file(key):
                self._change(self._items[key], None, None)
            return has_file

    def has_file(self, key: Key) -> bool:
        """A value in memory may have one too."""
        item = self._items.get(key)
        return bool(item and item.written)

    def disk_bytes(self) -> int:
        """Of all values' files."""
        return self._disk_bytes

    def room_bytes(self) -> int:
        """What its files take of their disk, and what is free."""
        return self._disk_bytes + self.files.disk()[1]

    def is_in_the_way(self) -> bool:
        """Whether its files have filled their disk, or others have taken half of what they left."""
        ran_out, self._ran_out = self._ran_out, False
        return bool(self._disk_bytes) and (
            ran_out or 2 * self.files.disk()[1] < spared_bytes(self._disk_bytes)
        )

    def has_files_of(self, job: str) -> bool:
        with self._lock:
            return any(key.job == job and item.written for key, item in self._items.items())

    def is_over(self, limit_bytes: int) -> bool:
        """Whether the values in memory pass the limit."""
        return self._resident_bytes > limit_bytes

    def shrink(self, limit_bytes: int) -> None:
        """Give back memory that was in the limit when values came. The least worth goes first."""
        while self._resident_bytes > limit_bytes and (
            self._shed(Worth.CHEAP, Worth.DENSE)
            or self._evict_bulk()
            or self._shed(Worth.COSTLY, Worth.DENSE)
        ):
            pass
        with self._lock:
            oldest_first = list(self._items.values()) * (self._resident_bytes > limit_bytes)
        for item in oldest_first:
            arrays = () if item.dropped or item.worth is not Worth.DENSE else item.resident or ()
            if self._resident_bytes > limit_bytes and any(map(_is_large, arrays)):
                self._change(item, None, self._spilled(arrays, bulk=False))

    def move(self, key: Key, new: Key) -> bool:
        """Give a value another key, if it is here."""
        with self._lock:
            if key in self._items:
                self._items[new] = self._items.pop(key)
            return new in self._items

    def keep_like(self, other: Key, key: Key, arrays: Arrays) -> None:
        """Keep a bulk value in memory or on disk, like the one that it will replace."""
        self.store(key, arrays, sys.maxsize if self.resident_bytes(other) else 0, bulk=True)

    def drop(self, *keys: Key) -> None:
        """Forget values. Whoever still holds their arrays may go on using them."""
        with self._lock:
            for key in filter(self._items.__contains__, keys):
                item = self._items.pop(key)
                self._droppable.get(item.worth, {}).pop(key, None)
                self._count(item, -1)
                item.dropped = True
                if item.written:
                    self.files.drop(item.written.file)

    def drop_where(self, unwanted: Callable[[Key], bool]) -> None:
        """Forget every value whose key is unwanted."""
        with self._lock:
            keys = list(self._items)
        for key in filter(unwanted, keys):
            self.drop(key)

    def rest(self, reason: str) -> None:
        """Have `check` raise for a while."""
        self._failure = time.monotonic(), reason

    def check(self) -> None:
        """Raise if the disk has failed lately."""
        if self._failure and time.monotonic() < self._failure[0] + REST_S:
            raise Unavailable(self._failure[1])

    def release(self) -> None:
        """Give back the disk space of forgotten values. It waits for `persist`."""
        with self._persisting:
            self.files.release()


def _is_large(array: Sliceable) -> bool:
    return array.nbytes > SMALL_BYTES
