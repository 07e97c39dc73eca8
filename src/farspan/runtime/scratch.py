"""A node's cache of job state: in memory up to a budget, then in mapped files.

Everything here can be rebuilt from batches and messages, so nothing is synced, and a restarted
node starts empty.
"""

import shutil
import sys
import threading
import time
import weakref
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from farspan.arrays import Array
from farspan.dataflow.site import Arrays
from farspan.disk import reserve_of
from farspan.errors import Unavailable
from farspan.failpoints import failpoint
from farspan.runtime.spill import Spill

_SMALL_BYTES = 2**16  # always kept in memory
_REST_S = 20.0  # a node whose disk failed takes no work for this long


class Key(NamedTuple):
    """Names a value that never changes. `unit` is a shard or a strip."""

    job: str
    name: str
    unit: int
    era: int = 0  # see `runtime.damage`


class _Item(NamedTuple):
    arrays: Arrays
    resident_bytes: int


class Scratch:
    """Thread-safe. `get`, `spill`, `keep_like`, `changing` and `release` may block on the disk."""

    def __init__(self, folder: Path) -> None:
        shutil.rmtree(folder, ignore_errors=True)
        self._spill = Spill(folder)
        self._reserve = reserve_of(folder.parent)
        self._resident_bytes = 0
        self._items: dict[Key, _Item] = {}
        self._allocated = weakref.WeakValueDictionary[int, Array]()  # by id
        self._lock = threading.RLock()  # an allocated array may be collected under it
        self._failure: tuple[float, str] | None = None
        self.make_room: Callable[[int], None] = lambda _: None  # by dropping so many bytes

    def get(self, key: Key) -> Arrays | None:
        """`peek`, after a check of the value's files. None if any file has been found damaged."""
        arrays = self.peek(key)
        self._spill.verify(arrays or ())
        return None if self.damaged else arrays

    def peek(self, key: Key) -> Arrays | None:
        """The value, if it is here. Its arrays must not be changed."""
        item = self._items.get(key)
        return None if item is None else item.arrays

    def has_files(self, key: Key) -> bool:
        """Even a value that counts as in memory may be made of another's files."""
        return self._spill.has_any(self.peek(key) or ())

    @property
    def damaged(self) -> bool:
        """Whether a file has failed a check. Then any value may have been made from it."""
        return self._spill.damaged

    @property
    def is_cleared(self) -> bool:
        """Whether every file has been closed, and none was damaged."""
        return self._spill.is_empty and not self.damaged

    def checks(self, unread: Iterable[Key] = ()) -> list[Callable[[], None]]:
        """The work after which `damaged` covers every read so far. It leaves out some values."""
        return self._spill.checks([array for key in unread for array in self.peek(key) or ()])

    def start_over(self) -> None:
        """Forget all values, and any damage to them."""
        self.drop_where(lambda _: True)
        self._spill.start_over()

    def hold(self, key: Key, arrays: Arrays, limit_bytes: int) -> Arrays | None:
        """Keep a value in memory and return it, unless all that is there would pass the limit."""
        size_bytes = sum(a.nbytes for a in arrays if self._allocated.get(id(a)) is not a)
        with self._lock:
            if key not in self._items:
                self.ask_for(size_bytes, limit_bytes)
                if size_bytes > max(limit_bytes - self._resident_bytes, _SMALL_BYTES):
                    return None
                self._items[key] = _Item(arrays, size_bytes)
                self._resident_bytes += size_bytes
            return self._items[key].arrays

    def ask_for(self, size_bytes: int, limit_bytes: int) -> None:
        """Have so much fit within the limit, if values can go. Call it on the event loop."""
        if (excess_bytes := self._resident_bytes + size_bytes - limit_bytes) > 0:
            self.make_room(excess_bytes)

    def resident_bytes(self, key: Key) -> int:
        """The memory that a value takes, which is none if it is on disk."""
        return item.resident_bytes if (item := self._items.get(key)) else 0

    def move(self, key: Key, new: Key) -> bool:
        """Give a value another key, if it is here."""
        with self._lock:
            if key in self._items:
                self._items[new] = self._items.pop(key)
            return new in self._items

    def keep_like(self, other: Key, key: Key, arrays: Arrays) -> None:
        """Keep a value in memory or on disk, like the one that it will replace."""
        if self.resident_bytes(other):
            self.hold(key, arrays, sys.maxsize)
        else:
            self.spill(key, arrays)

    def spill(self, key: Key, arrays: Arrays) -> Arrays:
        """Keep a value on disk, and return it as `peek` would."""
        with self._writing():
            kept = [a if a.nbytes <= _SMALL_BYTES else self._spill.write(a) for a in arrays]
        with self._lock:
            return self._items.setdefault(key, _Item(kept, 0)).arrays

    def allocate(self, shape: tuple[int, int], dtype: np.dtype[Any], limit_bytes: int) -> Array:
        """An uninitialised array: in memory if that stays within the limit, or else in a file."""
        size_bytes = shape[0] * shape[1] * dtype.itemsize
        with self._lock:
            if size_bytes <= max(limit_bytes - self._resident_bytes, _SMALL_BYTES):
                self._count(size_bytes)
                array = np.empty(shape, dtype)
                weakref.finalize(array, self._count, -size_bytes)
                return self._allocated.setdefault(id(array), array)
        with self._writing():
            array = self._spill.allocate(shape, dtype)
        with self._lock:
            return self._allocated.setdefault(id(array), array)

    def changing(self, arrays: Arrays) -> AbstractContextManager[None]:
        """Allocated arrays may be changed only within this."""
        return self._spill.changing(arrays)

    def _count(self, size_bytes: int) -> None:
        with self._lock:
            self._resident_bytes += size_bytes

    def drop(self, *keys: Key) -> None:
        """Forget values. Whoever still holds their arrays may go on using them."""
        with self._lock:
            items = [self._items.pop(key) for key in keys if key in self._items]
            self._resident_bytes -= sum(item.resident_bytes for item in items)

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
        self._spill.release()

    @contextmanager
    def _writing(self) -> Iterator[None]:
        try:
            failpoint("engine.spill")
            self._reserve.spare()
            yield
        except OSError as error:
            self.rest(reason := f"cannot write job scratch: {error.strerror}")
            self.release()
            raise Unavailable(reason) from error
