"""Shards and dense sides as a GPU holds them, and the table through which crowded.cu reads them."""

import threading
import weakref
from collections.abc import Callable, Sequence
from typing import Generic, TypeVar

import numpy as np

from farspan.kernels.card import Card
from farspan.kernels.crowded import weight_limit
from farspan.kernels.jit import Array, frozen
from farspan.kernels.narrow import SLAB, Narrow, common_unit
from farspan.kernels.runs import Crowded, slabs_of
from farspan.kernels.values import size_bytes

PIECE_BYTES = 16  # of a dense row, for each thread
_SECTOR_BYTES = 32  # the least that the card's caches fetch
_WARP = 32

T = TypeVar("T")
Line = tuple[int, ...]


class Runs:
    """A `Crowded` whose targets come in blocks of `block`.

    Threads start anywhere, so in place of its length each run has its end within its block.
    """

    def __init__(self, card: Card, shard: Crowded, block: int) -> None:
        slabs, self.targets = shard.lengths.shape
        self._blocks = shard.starts.shape[1]
        self._starts, lengths, self._gaps, self._values = map(card.copy_of, shard[2:])
        self._ends = card.empty(4 * shard.lengths.size)
        if shard.starts.size:
            grid, shape = -(-shard.starts.size // _WARP), (slabs, self.targets, self._blocks, block)
            card.run("run_ends", (grid,), (_WARP,), lengths.ptr, *shape, self._ends.ptr)
        self._fields = (
            *(self._gaps.ptr, self._values.ptr, size_bytes(shard.values)),
            *(self._blocks, block.bit_length() - 1, self.targets),
            *(int(shard.unit.view(np.int64)[0]), weight_limit(shard)),
        )

    def line(self, dense: "Dense", first_slab: int = 0, first_sum: int = 0) -> Line:
        """A `Line` of crowded.cu, for a dense side that begins at one of the slabs."""
        starts = self._starts.ptr + 8 * first_slab * self._blocks
        ends = self._ends.ptr + 4 * first_slab * self.targets
        return starts, ends, *self._fields, *dense.fields, first_sum


def bytes_on_card(shard: Crowded) -> int:
    return sum(array.nbytes for array in shard[2:]) + shard.lengths.nbytes


class Dense:
    """A `Narrow` with aligned rows, each slab's `unit_of` its scales, and their multiples of it."""

    def __init__(self, card: Card, a: Narrow) -> None:
        (self.sources, self.m), self.dtype = a.values.shape, a.values.dtype
        self.row_bytes = -(-self.m * self.dtype.itemsize // _SECTOR_BYTES) * _SECTOR_BYTES
        values, scale = card.empty(self.sources * self.row_bytes), frozen(a.scale, np.float32)
        rows = np.zeros((min(self.sources, SLAB), self.row_bytes), np.uint8).view(self.dtype)
        weights, units = np.zeros(self.sources, np.int16), np.empty((slabs_of(self.sources), 2))
        for slab, top in enumerate(range(0, self.sources, SLAB)):
            own = scale[top : top + SLAB]
            rows[: len(own), : self.m] = a.values[top : top + SLAB]
            card.write(values.ptr + top * self.row_bytes, rows[: len(own)])
            units[slab] = unit, largest = common_unit(own)
            if largest < 1 << 15:
                weights[top : top + SLAB] = own * np.float32(1 / unit)
        self._memory = values, *map(card.copy_of, (scale, weights, units))
        self.fields = *(memory.ptr for memory in self._memory), self.sources


class _Slot(Generic[T]):
    def __init__(self, arrays: Sequence[Array], forget: Callable[[object], object]) -> None:
        self.watchers = [weakref.ref(array, forget) for array in arrays]
        self.lock = threading.Lock()
        self.copy: T | None = None


class Copies(Generic[T]):
    """Keeps what was made from some arrays until one of them is freed. Thread-safe."""

    def __init__(self) -> None:
        self._slots: dict[tuple[int, ...], _Slot[T]] = {}

    def get(self, arrays: Sequence[Array], make: Callable[[], T]) -> T:
        """None is not kept, so `make` is asked again."""
        key = tuple(map(id, arrays))
        slot = self._slots.setdefault(key, _Slot(arrays, lambda _: self._slots.pop(key, None)))
        with slot.lock:
            if slot.copy is None:
                slot.copy = make()
            return slot.copy

    def clear(self) -> None:
        self._slots.clear()
