"""Shards and dense sides as a GPU holds them, and the table through which crowded.cu reads them."""

import threading
import weakref
from collections.abc import Callable, Hashable, Sequence
from typing import Generic, TypeVar

import numpy as np

from farspan.kernels.card import Card
from farspan.kernels.jit import Array, address, frozen, kernel
from farspan.kernels.lists import (
    bound_rows,
    claim,
    place_runs,
    split_places,
    weigh,
    weight_limit,
)
from farspan.kernels.narrow import SLAB, Narrow
from farspan.kernels.runs import (
    ENTRIES,
    OTHERS,
    OVERRUN,
    VALUE_BYTES,
    Crowded,
    code_at,
    sections,
    slabs_of,
)
from farspan.kernels.vectors import UINT16, array_at

PIECE_BYTES = 16  # of a dense row, for each thread
_SECTOR_BYTES = 32  # the least that the card's caches fetch

T = TypeVar("T")
Line = tuple[int, ...]


class Runs:
    """A `Crowded`, decoded for one product: the runs of `lists`, with sources as uint16."""

    def __init__(self, card: Card, shard: Crowded, turned: bool) -> None:
        (rows, _, _, width), self._table = shard.shape.tolist(), card.copy_of(shard.table)
        size, bits, limit = _value_words(shard), width.bit_length() - 1, weight_limit(shard.table)
        self._blocks = []
        for top in range(0, rows, SLAB):
            tiles, own_rows = frozen(shard.tiles[:, top // SLAB]), min(SLAB, rows - top)
            counts, targets = tiles[:, [ENTRIES, OTHERS]], width if turned else own_rows
            starts, (entries, others) = frozen(counts.cumsum(axis=0) - counts), counts.sum(axis=0)
            bounds = np.zeros((len(tiles), 2, targets + 1), np.int32)
            out = starts, bounds, np.empty(entries, np.uint16), np.empty(others * size, np.uint16)
            places = np.empty(counts.sum(axis=1).max() + OVERRUN, np.int32)
            _list(tiles, address(shard.data), own_rows, bits, turned, size, places, *out)
            fields = self._table.ptr, 2 * size, targets, bits, limit
            self._blocks.append((list(map(card.copy_of, out)), fields))

    def lines(self) -> list[Line]:
        """The first fields of a `Line` of crowded.cu, for each slab of rows."""
        return [(*(own.ptr for own in memory), *fields) for memory, fields in self._blocks]


def _value_words(shard: Crowded) -> int:
    return int(shard.tiles[..., VALUE_BYTES].max(initial=2)) // 2


def bytes_on_card(shard: Crowded) -> int:
    """Of its `Runs`, at most."""
    words = shard.tiles[..., ENTRIES] + shard.tiles[..., OTHERS] * _value_words(shard)
    return int((2 * words + 8 * (SLAB + 3)).sum())


@kernel
def _list(
    tiles: Array,
    data: int,
    rows: int,
    bits: int,
    turned: bool,
    size: int,
    places: Array,
    starts: Array,
    all_bounds: Array,
    sources: Array,
    values: Array,
) -> None:
    """A value is `size` uint16. Bounds count from the tile's start."""
    for across, tile in enumerate(tiles):
        if not turned:
            bound_rows(tile, data, rows, places, all_bounds[across])
        both, stored, end = split_places(tile, data, rows, places), sections(tile, data, rows)[0], 0
        for part in range(2):
            own, bounds = both[part], all_bounds[across, part]
            place_runs(own, bits, turned, bounds, end, 1, 0)
            for at, place in enumerate(own):
                source, to = claim(place, bits, turned, end + at, 1, bounds, sources)
                sources[starts[across, 0] + to] = source
                other = (starts[across, 1] + to - end) * size
                if part and size == 1:
                    values[other] = code_at(stored, tile[VALUE_BYTES], at)
                elif part:
                    for word in range(size):
                        values[other + word] = array_at(stored, UINT16)[at * size + word]
            end += len(own)


class Dense:
    """A `Narrow` with aligned rows, and what `weigh` makes of each slab's scales."""

    def __init__(self, card: Card, a: Narrow) -> None:
        (self.sources, self.m), self.dtype = a.values.shape, a.values.dtype
        self.row_bytes = -(-self.m * self.dtype.itemsize // _SECTOR_BYTES) * _SECTOR_BYTES
        values, scale = card.empty(self.sources * self.row_bytes), frozen(a.scale, np.float32)
        rows = np.zeros((min(self.sources, SLAB), self.row_bytes), np.uint8).view(self.dtype)
        for top in range(0, self.sources, SLAB):
            own = a.values[top : top + SLAB]
            rows[: len(own), : self.m] = own
            card.write(values.ptr + top * self.row_bytes, rows[: len(own)])
        words, units = np.zeros(self.sources, np.int32), np.empty((slabs_of(self.sources), 3))
        _weigh_slabs(scale, words, units)
        self._memory = values, *map(card.copy_of, (scale, (words >> 16).astype(np.int16), units))

    def fields(self, slab: int) -> Line:
        """Those of a `Line` whose sources begin at that slab."""
        steps = SLAB * self.row_bytes, SLAB * 4, SLAB * 2, 3 * 8
        return tuple(own.ptr + slab * step for own, step in zip(self._memory, steps, strict=True))


@kernel
def _weigh_slabs(scale: Array, words: Array, units: Array) -> None:
    for slab, own in enumerate(units):
        top = slab * SLAB
        own[0], own[1], own[2] = weigh(scale[top:], min(SLAB, len(scale) - top), words[top:])


class _Slot(Generic[T]):
    def __init__(self, arrays: Sequence[Array], forget: Callable[[object], object]) -> None:
        self.watchers = [weakref.ref(array, forget) for array in arrays]
        self.lock = threading.Lock()
        self.copy: T | None = None


class Copies(Generic[T]):
    """Keeps what was made from some arrays until one of them is freed. Thread-safe."""

    def __init__(self) -> None:
        self._slots: dict[Hashable, _Slot[T]] = {}

    def get(self, arrays: Sequence[Array], make: Callable[[], T], form: Hashable = None) -> T:
        """Each `form` is kept apart. None is not kept, so `make` is asked again."""
        key = form, *map(id, arrays)
        slot = self._slots.setdefault(key, _Slot(arrays, lambda _: self._slots.pop(key, None)))
        with slot.lock:
            if slot.copy is None:
                slot.copy = make()
            return slot.copy

    def clear(self) -> None:
        self._slots.clear()
