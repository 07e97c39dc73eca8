"""A node's cache of job state: in memory up to a budget, and beyond that on disk.

Everything here can be made again from batches and messages. So nothing is synced, a restarted node
starts empty, and a value that its disk has damaged is simply no longer there.
"""

import asyncio
import logging
import math
import shutil
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple, TypeVar, TypeVarTuple

from farspan.arrays import Sliceable
from farspan.dataflow.site import Arrays, Stored, Take, bytes_of, whole
from farspan.disk import reserve_of
from farspan.errors import Unavailable
from farspan.failpoints import failpoint
from farspan.runtime.memory import Memory
from farspan.runtime.spill import SLICED_BLOCK_BYTES, WHOLE_BLOCK_BYTES, Damaged, DiskArray, Spill

Args = TypeVarTuple("Args")
T = TypeVar("T")

SMALL_BYTES = 2**16  # an array of this size is always kept in memory
_DISK_THREADS = 8
_REST_S = 20.0  # a node whose disk failed takes no work for this long
_HABIT_S = 600.0  # a disk has failed if it damages a new file within this time of the last

logger = logging.getLogger(__name__)


class Key(NamedTuple):
    """Names a value that never changes. `unit` is a shard or a strip."""

    job: str
    name: str
    unit: int


@dataclass(eq=False)
class _Item:
    arrays: Stored
    resident_bytes: int
    written_s: float | None = None  # if it is on disk


class Scratch:
    """Thread-safe. `get`, `store`, `spill`, `keep_like` and `release` may block on the disk.

    A *bulk* value, such as a shard's entries, is read once in a pass, and perhaps in slices. Dense
    values are used more often, so bulk ones leave the memory to them.
    """

    def __init__(self, folder: Path) -> None:
        shutil.rmtree(folder, ignore_errors=True)
        self.files = Spill(folder)
        self.damaged = 0  # values, so far
        self.make_room: Callable[[int], None] = lambda _: None  # by dropping so many bytes
        self._reserve = reserve_of(folder.parent)
        self._threads = ThreadPoolExecutor(_DISK_THREADS, "scratch")
        self._resident_bytes = 0
        self._items: dict[Key, _Item] = {}
        self._resident_bulk: dict[_Item, None] = {}  # the newest last
        self._lock = threading.RLock()  # `make_room` drops values under it
        self._failure: tuple[float, str] | None = None
        self._damage_s = -math.inf  # when damage was first found, of late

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

    async def fetch(self, key: Key, take: Take = whole) -> Arrays | None:
        """`get`, for the event loop. Dropping the value meanwhile does not stop it."""
        if (item := self._items.get(key)) is None:
            return None
        with self._lock:
            arrays, on_disk = item.arrays, item.written_s is not None
        return await self.on_thread(self._read, item, take) if on_disk else take(arrays)

    def _read(self, item: _Item, take: Take) -> Arrays | None:
        try:
            return take(item.arrays)
        except Damaged as error:
            self._note_damage(item, error)
            return None

    def _note_damage(self, item: _Item, error: Damaged) -> None:
        """Raises if the disk keeps doing it, so that no value is made again without end."""
        assert item.written_s is not None
        folder, now_s = self.files.folder, time.monotonic()
        with self._lock:
            keys = [key for key, other in self._items.items() if other is item]
            self.drop(*keys)
            self.damaged += len(keys)
            if now_s > self._damage_s + _HABIT_S:
                self._damage_s = now_s
                advice = "the disk of %s has damaged a scratch file; check or replace it (%s)"
                logger.error(advice, folder, error)
        if item.written_s > self._damage_s:
            self.rest(reason := f"the disk of {folder} keeps damaging scratch files; replace it")
            raise Unavailable(reason) from error

    def limit_bytes(self, memory: Memory) -> int:
        """For values in memory. Buffers are the tasks' own, and take from this beyond that."""
        return memory.kept_bytes - max(0, self.files.buffer_bytes - memory.work_bytes)

    def hold(self, key: Key, arrays: Arrays, limit_bytes: int, bulk: bool = False) -> bool:
        """Keep a value in memory, unless all that is there would pass the limit.

        If `make_room` is set, call this on the event loop.
        """
        with self._lock:
            excess_bytes = self._resident_bytes + bytes_of(arrays) - limit_bytes
            if key not in self._items and excess_bytes > 0:
                self.make_room(excess_bytes)
            return self._hold(key, arrays, limit_bytes, bulk)

    def _hold(self, key: Key, arrays: Arrays, limit_bytes: int, bulk: bool) -> bool:
        size_bytes, small = bytes_of(arrays), not any(map(_is_large, arrays))
        with self._lock:
            if key not in self._items:
                if not small and self._resident_bytes + size_bytes > limit_bytes:
                    return False
                self._items[key] = item = _Item(arrays, size_bytes)
                self._resident_bytes += size_bytes
                if bulk and not small:
                    self._resident_bulk[item] = None
            return True

    def store(self, key: Key, arrays: Arrays, limit_bytes: int, bulk: bool = False) -> None:
        """Keep a value that `hold` has no room for."""
        while not self._hold(key, arrays, limit_bytes, bulk):
            if bulk or not self._evict_bulk():
                self.spill(key, arrays, bulk)
                return

    def _evict_bulk(self) -> bool:
        """Move one bulk value to the disk, if any is in memory."""
        with self._lock:
            if not self._resident_bulk:
                return False
            item, _ = self._resident_bulk.popitem()
        moved = self._written(whole(item.arrays), bulk=True)
        with self._lock:
            if item.resident_bytes:  # or it has been dropped
                self._resident_bytes += moved.resident_bytes - item.resident_bytes
                vars(item).update(vars(moved))
        return True

    def spill(self, key: Key, arrays: Arrays, bulk: bool = False) -> None:
        """Keep a value on disk."""
        item = self._written(arrays, bulk)
        with self._lock:
            if self._items.setdefault(key, item) is item:
                self._resident_bytes += item.resident_bytes

    def _written(self, arrays: Arrays, bulk: bool) -> _Item:
        large = list(filter(_is_large, arrays))
        try:
            failpoint("engine.spill")
            self._reserve.spare()
            on_disk = self.files.write(large, SLICED_BLOCK_BYTES if bulk else WHOLE_BLOCK_BYTES)
        except OSError as error:
            self.rest(reason := f"cannot write job scratch: {error.strerror}")
            self.release()
            raise Unavailable(reason) from error
        # A small array is copied, since it may be a view of a large one.
        stored: Stored = [on_disk.pop(0) if _is_large(a) else a.copy() for a in arrays]
        return _Item(stored, bytes_of(arrays) - bytes_of(large), time.monotonic())

    def resident_bytes(self, key: Key) -> int:
        """The size of a value if it is in memory, and else 0."""
        item = self._items.get(key)
        return item.resident_bytes if item and item.written_s is None else 0

    def disk_bytes(self) -> int:
        """Of all values' files."""
        with self._lock:
            return (
                sum(bytes_of(item.arrays) for item in self._items.values()) - self._resident_bytes
            )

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
            for item in [self._items.pop(key) for key in keys if key in self._items]:
                self._resident_bytes -= item.resident_bytes
                item.resident_bytes = 0
                self._resident_bulk.pop(item, None)
                for array in item.arrays:
                    if isinstance(array, DiskArray):
                        self.files.note_dropped(array)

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
        if self._failure and time.monotonic() < self._failure[0] + _REST_S:
            raise Unavailable(self._failure[1])

    def release(self) -> None:
        """Give back the disk space of forgotten values."""
        self.files.release()


def _is_large(array: Sliceable) -> bool:
    return array.nbytes > SMALL_BYTES
