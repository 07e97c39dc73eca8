"""Changes some rows of a crowded shard, in either order, without laying the others out again.

The results are the arrays that `runs` would make of the new rows. Only ones and int8 are patched.
Rows that stay keep their order, and `places` has each old row's new number, or -1 if it goes.
"""

from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np

from farspan.kernels import runs, thin
from farspan.kernels.jit import Array, Compiled, element, family, frozen, inlined, kernel
from farspan.kernels.narrow import SLAB
from farspan.kernels.runs import HOP, STEP, Crowded, clear, hops_in, padded, slabs_of
from farspan.kernels.thin import ROW_BITS, Thin
from farspan.kernels.values import Values

_LAST_KEY = 1 << 40
_IF_HOP = np.where(np.arange(256) == HOP, -1, 0).astype(np.int16)
# By the distance from a run's last row, plus SLAB: the hops, the gap, and the bytes that they take.
_HOPS = np.r_[np.zeros(SLAB), np.arange(SLAB) // HOP].astype(np.uint8)
_GAPS = np.r_[np.full(SLAB, HOP), np.arange(SLAB) % HOP].astype(np.uint8)
_BYTES = _HOPS + (_GAPS != HOP)


class Fresh(NamedTuple):
    """The rows that come: their ascending places, and their entries as CSR."""

    places: Array
    indptr: Array
    indices: Array
    values: Array  # int8, or none if the shard has only ones

    @staticmethod
    def none() -> "Fresh":
        return Fresh(np.empty(0, "i8"), np.zeros(1, "i8"), np.empty(0, "i4"), np.empty(0, "i1"))

    def by_column(self, shape: Array) -> Thin:
        """All strips of these rows alone, in their places in a shard of that shape."""
        (rows, columns, width), indptr = shape[:3].tolist(), np.zeros(shape[0] + 1, np.int64)
        indptr[self.places + 1] = np.diff(self.indptr)
        csr = frozen(np.cumsum(indptr)), frozen(self.indices), frozen(self.values)
        own = Thin(np.array([rows, columns, width]), np.ones(1), *csr)
        return thin.transposed(own, np.arange(-(-columns // width)), columns)


class Origin(NamedTuple):
    """Some strips by column, and the entries that each of them gains."""

    tiles: Crowded
    strips: Sequence[int]  # that the tiles have
    places: Array
    gains: dict[int, tuple[Array, Array]]  # for each strip to take: `Thin` keys, and values

    @staticmethod
    def of(tiles: Crowded, strips: Sequence[int], places: Array, taken: Sequence[int]) -> "Origin":
        """Those of its strips that are among the `taken`, which gain nothing."""
        nothing = np.empty(0, np.uint32), np.empty(0, np.int8)
        return Origin(
            tiles, strips, places, dict.fromkeys(set(strips).intersection(taken), nothing)
        )


def by_row(old: Crowded, places: Array, fresh: Fresh, columns: int, width: int) -> Crowded:
    """There may be more columns than before."""
    rows = np.count_nonzero(places >= 0) + len(fresh.places)
    shape = np.array([len(fresh.places), columns, width])
    new = runs.lay_out(
        shape, frozen(fresh.indptr), frozen(fresh.indices), Values(1.0, 1, fresh.values)
    )
    lengths = np.zeros((slabs_of(columns), rows), np.uint16)
    lengths[: len(old.lengths), places[places >= 0]] = old.lengths[:, places >= 0]
    lengths[:, fresh.places] = new.lengths
    sizes = np.add.reduceat(lengths, np.arange(0, rows, SLAB), 1, np.int64)
    starts = frozen(np.cumsum(sizes.T).reshape(sizes.T.shape).T - sizes)
    gaps = np.empty(sizes.sum(), np.uint8)
    values = np.empty(len(gaps) if len(old.values) else 0, np.int8)
    target = starts, frozen(lengths), np.empty(rows, np.int64)
    for shard, own in (old, places), (new, fresh.places):
        source = frozen(shard.starts), frozen(shard.lengths), frozen(own, np.int64)
        _copy_runs(*source, frozen(shard.gaps), *target, gaps)
        if len(values):
            _copy_runs(*source, frozen(shard.values).view(np.uint8), *target, values.view(np.uint8))
    largest = max(1, int(values.max(initial=0)), -int(values.min(initial=0)))
    shape = np.array([rows, columns, width, lengths.max(initial=0), largest], np.int64)
    return Crowded(shape, np.ones(1), starts, lengths, gaps, values)


def by_column(shape: Array, origins: Sequence[Origin]) -> Crowded:
    """The origins' strips side by side, in ascending order. `shape` is the whole shard's by row."""
    rows, columns, width, _, largest = shape.tolist()
    strips, block = sorted(strip for each in origins for strip in each.gains), min(width, SLAB)
    targets = sum(min(width, columns - strip * width) for strip in strips)
    own_shape = np.array([rows, targets, width, min(rows, SLAB), largest], np.int64)
    old, had, places, _ = origins[0]
    same = np.array_equal(old.shape, own_shape) and np.array_equal(places, np.arange(rows))
    if same and list(had) == strips and len(origins) == 1:
        return old
    gained = sum(len(keys) for each in origins for keys, _ in each.gains.values())
    entries = gained + sum(len(each.tiles.gaps) for each in origins) + 8 * SLAB
    values = [each.tiles.values for each in origins]
    values += [own for each in origins for _, own in each.gains.values()]
    starts, lengths, *out = order = runs.room(rows, targets, block, entries, max(values, key=len))
    end = 0
    for slab, own_lengths in enumerate(lengths):
        writers: dict[int, Callable[..., int]] = {}
        for origin in origins:
            writers |= dict.fromkeys(origin.gains, _writer(origin, rows, slab))
        for first, strip in zip(range(0, targets, width), strips, strict=True):
            end = writers[strip](strip, own_lengths[first : first + width], *out, end)
    sizes = np.add.reduceat(lengths, np.arange(0, targets, block), 1, np.int64)
    starts[:] = np.cumsum(sizes).reshape(sizes.shape) - sizes
    return Crowded(own_shape, np.ones(1), *runs.cut(order, end))


def column_sums(shard: Crowded) -> Array:
    """By row: each column's count, or beside values its count, sum and sum of squares."""
    spare = shard.shape[1] + STEP * HOP
    if len(shard.values):
        _add_powers(*map(frozen, shard[2:]), sums := np.zeros((spare, 3), np.int64))
    else:
        _add_counts(*map(frozen, shard[2:5]), sums := np.zeros(spare, np.int32))
    return sums[: shard.shape[1]]


def _writer(origin: Origin, rows: int, slab: int) -> Callable[..., int]:
    """A function that writes one of its strips' runs for a new slab, and returns their end."""
    old, had, places, gains = origin
    width, (low, high, moved) = old.shape[2], _moves(places, slab)
    firsts, block = {strip: place * width for place, strip in enumerate(had)}, min(width, SLAB)

    def merge(strip: int, *out: Any) -> int:
        cursors = old.starts[low:high, firsts[strip] // block].copy()
        source = *map(frozen, old[3:]), low, cursors, firsts[strip], moved
        return int(_merger(len(out[2]) > 0)(*source, *_within(*gains[strip], slab), *out))

    def copy(strip: int, lengths: Array, gaps: Array, values: Array, end: int) -> int:
        own = old.lengths[slab, firsts[strip] :][: len(lengths)]
        lengths[: len(own)], lengths[len(own) :] = own, 0
        start, size = old.starts[slab, firsts[strip] // block], int(own.sum())
        gaps[end : end + size] = old.gaps[start : start + size]
        values[end : end + size] = old.values[start : start + size]
        return end + size

    return copy if np.array_equal(places, np.arange(rows)) else merge


def _moves(places: Array, slab: int) -> tuple[int, int, Array]:
    """The old slabs that a new one takes rows from, and those rows' places in it, or -1."""
    taken = np.flatnonzero(places // SLAB == slab)
    low, high = (int(taken[0]) // SLAB, int(taken[-1]) // SLAB + 1) if len(taken) else (0, 0)
    moved = np.full((high - low) * SLAB + STEP * HOP, -1, np.int16)
    moved[taken - low * SLAB] = places[taken] % SLAB
    return low, high, frozen(moved)


def _within(keys: Array, values: Array, slab: int) -> tuple[Array, Array]:
    """The entries of one slab's rows, numbered within it."""
    own = keys & (1 << ROW_BITS) - SLAB == slab * SLAB
    if not own.all():
        keys, values = keys[own], values[own[: len(values)]]
    return frozen(keys - np.uint32(slab * SLAB) if slab else keys), frozen(values)


@kernel
def _copy_runs(
    starts: Array,
    lengths: Array,
    places: Array,
    source: Array,
    own_starts: Array,
    own_lengths: Array,
    offsets: Array,
    target: Array,
) -> None:
    """Runs that stay neighbours are copied together."""
    for wide in range(len(lengths)):
        at = 0
        for row in range(len(offsets)):
            at = own_starts[wide, row // SLAB] if row % SLAB == 0 else at
            offsets[row], at = at, at + own_lengths[wide, row]
        first = to = size = 0
        for row in range(len(places)):
            at = starts[wide, row // SLAB] if row % SLAB == 0 else at
            if places[row] >= 0:
                if at != first + size or offsets[places[row]] != to + size:
                    _copy(source[first : first + size], target[to:])
                    first, to, size = at, offsets[places[row]], 0
                size += lengths[wide, row]
            at += lengths[wide, row]
        _copy(source[first : first + size], target[to:])


@inlined
def _copy(source: Array, target: Array) -> None:
    for at in range(len(source)):
        target[at] = source[at]


@inlined
def _key_at(keys: Array, at: int) -> int:
    return int(np.int64(element(keys, at))) if at < len(keys) else _LAST_KEY


@inlined
def _append(gaps: Array, values: Array, end: int, gap: int, source: Array, entry: int) -> int:
    hops = hops_in(gaps, gap)
    gaps[np.uint64(end + hops)] = gap - HOP * hops
    if len(values):
        values[np.uint64(end + hops)] = element(source, entry)
    return int(end + hops + 1)


@family
def _merger(weighted: bool) -> Compiled:
    """It writes one strip's runs for one slab, from the old slabs from `low` on.

    A hop, or an entry whose row has gone, writes a hop without moving on, which saves a branch.
    """

    @kernel
    def run(
        lengths: Array,
        gaps: Array,
        values: Array,
        low: int,
        cursors: Array,
        first: int,
        moved: Array,
        keys: Array,
        gains: Array,
        own_lengths: Array,
        own_gaps: Array,
        own_values: Array,
        end: int,
    ) -> int:
        cleared, key = end, 0
        for item in range(len(own_lengths)):
            if cleared < end + 2 * SLAB:
                clear(own_gaps, own_values, cleared, cleared + 4 * SLAB)
                cleared += 4 * SLAB
            start, previous, coming = end, 0, _key_at(keys, key) - (item << ROW_BITS)
            for slab in range(len(cursors) if first + item < lengths.shape[1] else 0):
                entry, source = cursors[slab], slab * SLAB
                cursors[slab] = stop = entry + lengths[low + slab, first + item]
                while entry < stop:
                    for _ in range(STEP):
                        gap = int(np.int64(element(gaps, entry)))
                        source += gap
                        row = element(moved, source) | element(_IF_HOP, gap)
                        while coming < row:
                            end = _append(own_gaps, own_values, end, coming - previous, gains, key)
                            previous, key = coming, key + 1
                            coming = _key_at(keys, key) - (item << ROW_BITS)
                        down = row - previous + SLAB
                        to = np.uint64(end + element(_HOPS, down))
                        own_gaps[to] = element(_GAPS, down)
                        if weighted:
                            own_values[to] = element(values, entry) * (row >= 0)
                        end += element(_BYTES, down)
                        previous, entry = max(previous, row), entry + 1
            while coming < SLAB:
                end = _append(own_gaps, own_values, end, coming - previous, gains, key)
                previous, key = coming, key + 1
                coming = _key_at(keys, key) - (item << ROW_BITS)
            own_lengths[item] = length = padded(own_gaps, end - start)
            end = start + length
        return end

    return run


@kernel
def _add_counts(starts: Array, lengths: Array, gaps: Array, counts: Array) -> None:
    for wide in range(len(lengths)):
        entry = 0
        for row in range(lengths.shape[1]):
            entry = starts[wide, row // SLAB] if row % SLAB == 0 else entry
            stop, column = entry + lengths[wide, row], wide * SLAB
            while entry < stop:
                for _ in range(STEP):
                    gap = element(gaps, entry)
                    column, entry = column + gap, entry + 1
                    counts[np.uint64(column)] += gap != HOP


@kernel
def _add_powers(starts: Array, lengths: Array, gaps: Array, values: Array, sums: Array) -> None:
    for wide in range(len(lengths)):
        entry = 0
        for row in range(lengths.shape[1]):
            entry = starts[wide, row // SLAB] if row % SLAB == 0 else entry
            stop, column = entry + lengths[wide, row], np.uint64(wide * SLAB)
            while entry < stop:
                column += element(gaps, entry)
                value, entry = np.int64(element(values, entry)), entry + 1
                sums[column, 0] += value != 0
                sums[column, 1] += value
                sums[column, 2] += value * value
