"""The layout of a crowded shard: about a byte an entry, by row or by column.

Either product adds rows of the dense side (sources) into rows of the result (targets). Sources
come in slabs of `SLAB`, and each target has a run of gaps for each slab. A gap is the distance
from the run's last source. In a run of bytes, `HOP` moves on without an entry, and also pads the
run to a multiple of `STEP`. Beside real values, gaps take two bytes and need neither.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from farspan.arrays import Sliceable
from farspan.kernels.jit import Array, element, frozen, inlined, kernel
from farspan.kernels.narrow import SLAB
from farspan.kernels.values import Values
from farspan.kernels.vectors import item_bytes, prefetch_to_l2

HOP, STEP = 255, 4
_LEAST_FILL, _LEAST_RUN = 0.002, 4
_SPARE_SLOTS = 256  # for hops; with only one, each would wait for the last
_NOWHERE = 1 << 30


class Crowded(NamedTuple):
    """One order. Targets come in blocks of SLAB, or by column in strips if those are narrower."""

    shape: Array  # rows, columns, strip width, a bound on a run's entries, `Values.largest`
    unit: Array  # (1,) float64, by which all values are multiplied
    starts: Array  # (slabs, blocks of targets) where a block's runs start, one after another
    lengths: Array  # (slabs, targets) uint16
    gaps: Array
    values: Array  # `Values.multiples`, beside the gaps, and 0 beside a hop


def suits(rows: int, columns: int, entries: int) -> bool:
    """Whether runs are long enough, and hops few enough, to beat the thin layout."""
    runs = max(rows * slabs_of(columns), columns * slabs_of(rows))
    return entries > max(_LEAST_FILL * rows * columns, _LEAST_RUN * runs)


def slabs_of(count: int) -> int:
    return -(-count // SLAB)


def lay_out(shape: Array, indptr: Array, indices: Array, shrunk: Values) -> Crowded:
    """CSR rows, by row."""
    rows, columns, _ = shape.tolist()
    unit, largest, values = shrunk
    order = room(columns, rows, SLAB, len(indices), values)
    malformed, end = _by_row(indptr, indices, frozen(values), columns, indptr[:-1].copy(), *order)
    if malformed >= 0:
        raise ValueError(f"row {malformed} does not hold ascending indices below {columns}")
    shape = np.r_[shape, order[1].max(initial=0), largest]
    return Crowded(shape, np.array([unit], np.float64), *cut(order, end))


def transposed(shard: Crowded, strips: Array, columns: int) -> Crowded:
    """Some ascending strips, which have that many columns, side by side and by column."""
    rows, all_columns, width, _, largest = shard.shape.tolist()
    block = min(width, SLAB)
    chosen = np.zeros(-(-all_columns // width), np.bool_)
    chosen[strips] = True
    blocks = np.zeros((len(shard.starts), SLAB // block), np.bool_)
    count = -(-all_columns // block)
    blocks.ravel()[:count] = chosen.repeat(width // block)[:count]
    sizes = np.diff(shard.starts.T.ravel(), append=len(shard.gaps)).reshape(-1, len(blocks)).T
    sizes = sizes[blocks.any(axis=1)]
    order = room(rows, columns, block, int(sizes.sum()), shard.values)
    by_slot = np.empty(SLAB, np.int64), *np.empty((2, SLAB + _SPARE_SLOTS), np.int32)
    by_gap = (np.empty(sizes.max(), dtype) for dtype in (np.uint16, np.int32))
    end = _by_column(*map(frozen, shard[2:]), blocks, *by_slot, *by_gap, *order)
    shape = np.array([rows, columns, width, min(rows, SLAB), largest], np.int64)
    return Crowded(shape, shard.unit, *cut(order, end))


def part_of(shard: Sequence[Sliceable], block: int, slabs: slice, targets: slice) -> Crowded:
    """The runs of some slabs and of some whole blocks of targets. It touches no others."""
    shape, unit, all_starts, all_lengths, gaps, values = shard
    count = all_lengths.shape[1]
    first, stop, _ = targets.indices(count)
    tops = count * np.arange(len(all_lengths))[slabs]
    lengths = _joined(all_lengths.ravel(), tops + first, tops + stop).reshape(len(tops), -1)
    lows = np.arange(0, stop - first, block)
    starts = all_starts[slabs][:, first // block :][:, : len(lows)]
    order = np.argsort(starts, axis=None, kind="stable")
    sizes = np.add.reduceat(lengths, lows, axis=1, dtype=np.int64).ravel()[order]
    spans = starts.ravel()[order], starts.ravel()[order] + sizes
    own_starts = np.empty(starts.shape, np.int64)
    own_starts.ravel()[order] = sizes.cumsum() - sizes
    entries = _joined(gaps, *spans), _joined(values, *spans)
    return Crowded(shape[:], unit[:], own_starts, lengths, *entries)


def _joined(array: Sliceable, starts: Array, stops: Array) -> Array:
    """Some spans, one after another. Those that touch are taken at once."""
    apart = starts[1:] != stops[:-1]
    spans = map(slice, starts[np.r_[True, apart]].tolist(), stops[np.r_[apart, True]].tolist())
    parts = [array[span] for span in spans]
    return np.concatenate(parts) if len(parts) > 1 else parts[0]


def entries(shard: Crowded) -> tuple[Array, Array, Array]:
    """The CSR arrays that were laid out by row, with the values as multiples."""
    order, indptr = tuple(map(frozen, shard[2:])), np.zeros(shard.shape[0] + 1, np.int64)
    _count_entries(*order[:3], indptr[1:])
    np.cumsum(indptr, out=indptr)
    indices = np.empty(indptr[-1], np.int32)
    values = np.empty(len(indices) if len(shard.values) else 0, shard.values.dtype)
    _list_entries(*order, indptr[:-1].copy(), indices, values)
    return indptr, indices, values


def room(sources: int, targets: int, block: int, entries: int, like: Array) -> list[Array]:
    """An order that is large enough, and has a spare place at its end. Most is never touched."""
    lengths = np.empty((slabs_of(sources), targets), np.uint16)
    size = entries + sources * targets // HOP + STEP * lengths.size + 1
    starts = np.empty((len(lengths), -(-targets // block)), np.int64)
    gaps = np.empty(size, np.uint16 if like.dtype.kind == "f" else np.uint8)
    return [starts, lengths, gaps, np.empty(size if len(like) else 0, like.dtype)]


def cut(order: list[Array], end: int) -> list[Array]:
    for array in order[2:]:
        array.resize(min(end, len(array)), refcheck=False)
    return order


@inlined
def hops_in(gaps: Array, gap: int) -> int:
    return gap * 4113 >> 20 if item_bytes(gaps) == 1 else 0  # gap // HOP, up to SLAB


@inlined
def _is_entry(gaps: Array, gap: int) -> bool:
    return item_bytes(gaps) != 1 or gap != HOP


@inlined
def padded(gaps: Array, length: int) -> int:
    return length + STEP - 1 & -STEP if item_bytes(gaps) == 1 else length


@inlined
def clear(gaps: Array, values: Array, start: int, stop: int) -> None:
    gaps[start:stop] = HOP
    values[start:stop] = 0


@kernel
def _by_row(
    indptr: Array,
    indices: Array,
    values: Array,
    columns: int,
    cursors: Array,
    starts: Array,
    lengths: Array,
    gaps: Array,
    own_values: Array,
) -> tuple[int, int]:
    """Returns the first malformed row or -1, and the order's length."""
    rows, weighted, end, cleared = len(cursors), len(values) > 0, 0, 0
    for top in range(0, rows, SLAB):
        bottom = min(top + SLAB, rows)
        for wide in range(len(lengths)):
            left = wide * SLAB
            right = min(left + SLAB, columns)
            starts[wide, top // SLAB] = end
            for row in range(top, bottom):
                if cleared < end + 2 * SLAB:
                    clear(gaps, own_values, cleared, cleared + 4 * SLAB)
                    cleared += 4 * SLAB
                later = cursors[min(row + 8, bottom - 1)]
                for line in range(4):
                    prefetch_to_l2(indices, later + 16 * line)
                    if weighted:
                        prefetch_to_l2(values, later + 16 * line)
                entry, stop, place, previous, least = cursors[row], indptr[row + 1], end, left, left
                while entry < stop and element(indices, entry) < right:
                    column = element(indices, entry)
                    if column < least:
                        return row, 0
                    hops = hops_in(gaps, column - previous)
                    place += hops
                    gaps[np.uint64(place)] = column - previous - HOP * hops
                    if weighted:
                        own_values[np.uint64(place)] = element(values, entry)
                    entry, place, previous, least = entry + 1, place + 1, column, column + 1
                if right == columns and entry < stop:
                    return row, 0
                cursors[row] = entry
                lengths[wide, row] = length = padded(gaps, place - end)
                end += length
    return -1, end


@kernel
def _by_column(
    starts: Array,
    lengths: Array,
    gaps: Array,
    values: Array,
    blocks: Array,
    moves: Array,
    runs: Array,
    places: Array,
    slots: Array,
    found: Array,
    own_starts: Array,
    own_lengths: Array,
    own_gaps: Array,
    own_values: Array,
) -> int:
    """Measure and then write each tile of SLAB rows and columns. Returns the order's length.

    Hops, and entries outside the chosen `blocks`, go to a spare place, which saves a branch.
    A column's run so far is its length above its last row, and one addition moves it on.
    """
    block, weighted, end = SLAB // blocks.shape[1], len(values) > 0, 0
    for down in range(SLAB):
        hops = hops_in(gaps, down)
        moves[down] = down - HOP * hops << 32 | hops + 1 << 16 | down
    for high in range(len(own_lengths)):
        top, target = high * SLAB, 0
        for wide in range(len(lengths)):
            if not blocks[wide].any():
                continue
            first, count = starts[wide, high], 0
            runs[:], tile = 0, gaps[first:]
            for row in range(min(SLAB, lengths.shape[1] - top)):
                stop, column = count + lengths[wide, top + row], 0
                while count < stop:
                    gap = element(tile, count)
                    column += gap
                    slot = column if _is_entry(gaps, gap) else SLAB + (count & _SPARE_SLOTS - 1)
                    run = element(runs, slot)
                    runs[np.uint64(slot)] = run = run + element(moves, row - (run & 0xFFFF))
                    slots[np.uint64(count)], found[np.uint64(count)] = slot, run >> 16
                    count += 1

            start, places[:] = end, _NOWHERE
            for left in range(0, SLAB, block):
                if blocks[wide, left // block]:
                    own_starts[high, target // block] = end
                    for column in range(left, left + min(block, own_lengths.shape[1] - target)):
                        length = padded(gaps, element(runs, column) >> 16)
                        own_lengths[high, np.uint64(target)] = length
                        places[np.uint64(column)] = end - start - 1
                        end, target = end + length, target + 1
            clear(own_gaps, own_values, start, end)
            tile_gaps, tile_values, spare = own_gaps[start:], own_values[start:], end - start
            for at in range(count):
                to = np.uint64(min(element(places, slots[at]) + (found[at] & 0xFFFF), spare))
                tile_gaps[to] = found[at] >> 16
                if weighted:
                    tile_values[to] = element(values, first + at)
    return end


@kernel
def _count_entries(starts: Array, lengths: Array, gaps: Array, counts: Array) -> None:
    for wide in range(len(lengths)):
        entry = 0
        for row in range(len(counts)):
            entry = starts[wide, row // SLAB] if row % SLAB == 0 else entry
            for at in range(entry, entry + lengths[wide, row]):
                counts[row] += _is_entry(gaps, element(gaps, at))
            entry += lengths[wide, row]


@kernel
def _list_entries(
    starts: Array,
    lengths: Array,
    gaps: Array,
    values: Array,
    places: Array,
    indices: Array,
    own_values: Array,
) -> None:
    for wide in range(len(lengths)):
        entry = 0
        for row in range(len(places)):
            entry = starts[wide, row // SLAB] if row % SLAB == 0 else entry
            place, column = np.uint64(places[row]), wide * SLAB
            for at in range(entry, entry + lengths[wide, row]):
                column += element(gaps, at)
                if _is_entry(gaps, element(gaps, at)):
                    indices[place] = column
                    if len(values):
                        own_values[place] = element(values, at)
                    place += np.uint64(1)
            places[row], entry = place, entry + lengths[wide, row]
