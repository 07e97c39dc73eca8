"""The layout of a crowded shard: one copy of about a byte an entry, which serves both products.

A shard is cut into *tiles* of up to `SLAB` rows and columns, which lie slab after slab of columns.
An entry's *place* in its tile is its row times the tile's width, plus its column. Counts are held
as *codes*, which a table turns into values. An entry with the code 1 is *usual*, and stores none.

A tile's bytes are these, each in the order of the places:

1. The codes, or the floats, of the entries that are not usual: the *others*.
2. Each row's number of entries, as uint16.
3. The lowest byte of each place.
4. A bit for each entry, which is set for the others. It is left out if all bits would be the same.
5. The rest of the places in unary, as by Elias and Fano: entry i sets bit i + (place >> 8).
6. Some zeros, so that vectors may overrun.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from farspan.arrays import Sliceable
from farspan.kernels.bits import (
    bits_below,
    bits_unlike,
    lowest_one,
    ones_in,
    permuted,
    put_word,
    word_at,
)
from farspan.kernels.jit import Array, address, element, frozen, inlined, kernel
from farspan.kernels.lanes import LANES
from farspan.kernels.narrow import SLAB
from farspan.kernels.values import USUAL, Coded
from farspan.kernels.vectors import (
    UINT8,
    UINT16,
    array_at,
    converted,
    load_first_lanes,
    load_lanes,
    prefetch_to_l2,
    store,
)

SLAB_BITS = SLAB.bit_length() - 1
OVERRUN = 64  # elements that a kernel may write past those that it lists
START, STOP, ENTRIES, OTHERS, VALUE_BYTES = range(INDEX_FIELDS := 5)

_LEAST_FILL, _LEAST_RUN = 0.002, 4
_SLACK_BYTES = 16
_BITS = np.unpackbits(np.arange(256, dtype=np.uint8)[:, None], axis=1, bitorder="little")
# By byte: the positions of its ones and then of its zeros, and 256 for each zero before a one.
_ONES_FIRST = np.argsort(1 - _BITS, axis=1, kind="stable").astype(np.int32)
_ZEROS_BEFORE = 256 * (_ONES_FIRST - np.arange(8, dtype=np.int32))


class Crowded(NamedTuple):
    shape: Array  # rows, columns, strip width, tile width
    table: Array  # float64, each code's value; empty if the tiles hold floats
    tiles: Array  # (across, down, INDEX_FIELDS) int64; START and STOP are in the data
    data: Array  # uint8


def suits(rows: int, columns: int, entries: int) -> bool:
    """Whether a tile's rows and columns have enough entries to beat the thin layout."""
    runs = max(rows * slabs_of(columns), columns * slabs_of(rows))
    return entries > max(_LEAST_FILL * rows * columns, _LEAST_RUN * runs)


def slabs_of(count: int) -> int:
    return -(-count // SLAB)


def lay_out(shape: Sequence[int], indptr: Array, indices: Array, coded: Coded) -> Crowded:
    """Well-formed CSR rows, in tiles of that `Crowded.shape`."""
    (rows, columns, _, width), values = shape, frozen(coded.codes)
    size = values.itemsize if len(values) else 0
    tops = indptr[np.r_[0:rows:SLAB, rows]]
    most = min(int(np.diff(tops).max(initial=0)), SLAB * width) + OVERRUN
    tiles, data, marks = room(rows, columns, width, len(indices), most, size)
    scratch = np.empty(most, np.int32), np.empty(most * size, np.uint8), marks, np.empty(SLAB, "u2")
    csr = indptr, indptr[:-1].copy(), indices, values.view(np.uint8), size
    end = _encode(*csr, width.bit_length() - 1, *scratch, tiles, data)
    assert end <= len(data)
    data.resize(end, refcheck=False)
    return Crowded(np.array(shape, np.int64), coded.table, tiles, data)


def room(rows: int, columns: int, width: int, entries: int, most: int, size: int) -> list[Array]:
    """An index, data and marks for `write_tile`, of whose tiles none has over `most` entries."""
    of_a_slab = rows * (3 + width // 2048) + slabs_of(rows) * 2 * _SLACK_BYTES
    tiles = np.zeros((-(-columns // width), slabs_of(rows), INDEX_FIELDS), np.int64)
    data = np.empty(entries * (5 + 4 * size) // 4 + len(tiles) * of_a_slab, np.uint8)
    return [tiles, data, np.empty(most + (SLAB * width >> 8) + OVERRUN, np.uint8)]


def part_of(shard: Sequence[Sliceable], span: slice) -> Crowded:
    """The columns of some whole tiles, as a narrower matrix. It touches no others."""
    rows, _, strip_width, width = shard[0][:].tolist()
    tiles = shard[2][span.start // width : -(-span.stop // width)].copy()
    start, stop = (int(tiles[0, 0, START]), int(tiles[-1, -1, STOP])) if tiles.size else (0, 0)
    tiles[..., START : STOP + 1] -= start
    shape = np.array([rows, span.stop - span.start, strip_width, width], np.int64)
    return Crowded(shape, shard[1][:], tiles, shard[3][start:stop])


def side_by_side(parts: Sequence[Crowded], strip_width: int) -> Crowded:
    """Parts with the same rows, each of whose tables starts the longest one."""
    tiles = np.concatenate([part.tiles for part in parts])
    sizes = tiles[..., STOP] - tiles[..., START]
    tiles[..., STOP] = sizes.cumsum().reshape(sizes.shape)
    tiles[..., START] = tiles[..., STOP] - sizes
    (rows, _, _, width), columns = parts[0].shape, sum(part.shape[1] for part in parts)
    table = max((part.table for part in parts), key=len)
    data = np.concatenate([part.data for part in parts]) if parts[1:] else parts[0].data
    return Crowded(np.array([rows, columns, strip_width, width], np.int64), table, tiles, data)


def entries(shard: Crowded) -> tuple[Array, Array, Array]:
    """The CSR arrays that were laid out, with the values as uint16 codes or as floats."""
    (rows, _, _, width), tiles = shard.shape.tolist(), frozen(shard.tiles)
    count, data = int(tiles[..., ENTRIES].sum()), frozen(shard.data)
    dtype = "u2" if len(shard.table) else f"f{tiles[..., VALUE_BYTES].max(initial=4)}"
    indptr, cursors = np.zeros(rows + 1, np.int64), np.empty((len(tiles), 2), np.int64)
    indices, values = np.empty(count + OVERRUN, np.int32), np.empty(count + OVERRUN, dtype)
    most = int(tiles[..., ENTRIES].sum(axis=0).max(initial=0)) + OVERRUN
    scratch = np.empty(most, np.int32), np.empty(most, dtype).view(np.uint16), cursors
    csr = indptr, indices, values.view(np.uint16), values.itemsize // 2
    _decode(tiles, address(data), width, *scratch, *csr)
    return indptr, indices[:count], values[:count]


@inlined
def sections(tile: Array, data: int, rows: int) -> tuple[int, int, int, int, int]:
    """The addresses of the five parts of a tile."""
    values = data + tile[START]
    lengths = values + (tile[OTHERS] * tile[VALUE_BYTES] + 1 & -2)
    lows = lengths + 2 * rows
    flags = lows + tile[ENTRIES]
    mixed = 0 < tile[OTHERS] < tile[ENTRIES]
    return values, lengths, lows, flags, flags + mixed * (tile[ENTRIES] + 63 >> 6 << 3)


@inlined
def read_places(lows: int, highs: int, count: int, places: Array) -> None:
    """A byte of the unary part at a time."""
    found = at = 0
    while found < count:
        byte = np.int64(element(array_at(highs, UINT8), at))
        low = converted(load_lanes(array_at(lows, UINT8), found, 8), places)
        high = load_lanes(_ZEROS_BEFORE, 8 * byte, 8) + (8 * at - found << 8)
        store(places, found, high + low)
        found, at = found + ones_in(byte), at + 1


@inlined
def take_others(flags: int, count: int, places: Array, others: Array) -> None:
    """Move the others' places out, and close the gaps that they leave."""
    taken = 0
    for at in range(0, count, 8):
        byte = np.int64(element(array_at(flags, UINT8), at >> 3))
        own = load_lanes(places, at, 8)
        store(others, taken, permuted(own, load_lanes(_ONES_FIRST, 8 * byte, 8)))
        store(places, at - taken, permuted(own, load_lanes(_ONES_FIRST, 8 * (255 - byte), 8)))
        taken += ones_in(byte)


@inlined
def _copy(source: Array, start: int, target: Array, to: int, count: int) -> None:
    for at in range(count):
        target[np.uint64(to + at)] = element(source, start + at)


@inlined
def _fill(array: Array, count: int, value: int) -> None:
    for at in range(count):
        array[at] = value


@inlined
def _measure_codes(codes: Array, count: int, tile: Array) -> None:
    others, seen = np.int32(0), np.uint16(0)
    for at in range(count):
        others, seen = np.int32(others + (codes[at] != USUAL)), np.uint16(seen | codes[at])
    tile[OTHERS], tile[VALUE_BYTES] = others, (others > 0) + (seen > 255)


@inlined
def _write_codes(codes: Array, tile: Array, values: Array, flags: Array) -> None:
    count, size, to = tile[ENTRIES], tile[VALUE_BYTES], 0
    for at in range(count, count + 64):
        codes[np.uint64(at)] = USUAL
    for at in range(0, count, 64):
        word = bits_unlike(load_lanes(codes, at, 64), USUAL)
        if tile[OTHERS] < count:
            put_word(flags, at >> 3, word)
        while word:
            code = element(codes, at + lowest_one(word))
            if size == 1:
                values[np.uint64(to)] = code
            else:
                array_at(values.ctypes.data, codes)[np.uint64(to)] = code
            word, to = word & word - 1, to + 1


@inlined
def write_tile(
    places: Array,
    count: int,
    own_values: Array,
    size: int,
    lengths: Array,
    marks: Array,
    tile: Array,
    data: Array,
    end: int,
) -> int:
    """From so many places, their values of `size` bytes, and the rows' lengths. Returns its end."""
    rows, codes = len(lengths), array_at(own_values.ctypes.data, lengths)
    tile[START], tile[ENTRIES] = end, count
    if size == 2:
        _measure_codes(codes, count, tile)
    elif size:
        tile[OTHERS], tile[VALUE_BYTES] = count, size
    first = np.int64(data.ctypes.data)
    stored, own_lengths, lows, flags, highs = sections(tile, first, rows)
    unary = count + (places[count - 1] >> 8) if count else 0
    tile[STOP] = end = highs - first + (unary >> 3) + _SLACK_BYTES & -8
    _fill(array_at(stored, data), end - tile[START], 0)
    _copy(lengths, 0, array_at(own_lengths, lengths), 0, rows)
    _copy(places, 0, array_at(lows, data), 0, count)
    if size > 2:
        _copy(own_values, 0, array_at(stored, data), 0, count * size)
    elif tile[OTHERS]:
        _write_codes(codes, tile, array_at(stored, data), array_at(flags, data))
    _fill(marks, unary + 64, 0)
    for at in range(count):
        marks[np.uint64(at + (places[at] >> 8))] = 1
    for at in range(0, unary, 64):
        put_word(array_at(highs, data), at >> 3, bits_unlike(load_lanes(marks, at, 64), 0))
    return int(end)


@kernel
def _encode(
    indptr: Array,
    cursors: Array,
    indices: Array,
    values: Array,
    size: int,
    bits: int,
    places: Array,
    own_values: Array,
    marks: Array,
    lengths: Array,
    tiles: Array,
    data: Array,
) -> int:
    """Gather each tile's places and values, of `size` bytes, and write it. Returns the end."""
    end = 0
    for across in range(tiles.shape[0]):
        for down in range(tiles.shape[1]):
            tile, top, count = tiles[across, down], down * SLAB, 0
            rows = min(SLAB, len(cursors) - top)
            for row in range(rows):
                later = element(cursors, top + min(row + 8, rows - 1))
                for line in range(1, 4):
                    prefetch_to_l2(indices, later + 16 * line)
                    prefetch_to_l2(values, (later + 16 * line) * size)
                start, stop = element(cursors, top + row), element(indptr, top + row + 1)
                entry, taken = start, LANES
                while taken == LANES:
                    left = min(LANES, stop - entry)
                    own = load_first_lanes(indices, entry, LANES, left)
                    taken = ones_in(bits_below(own, across + 1 << bits)) - (LANES - left)
                    store(places, count, own + (row - across << bits))
                    if size == 2 and left == LANES:
                        store(own_values, 2 * count, load_lanes(values, 2 * entry, 32))
                    elif size:
                        _copy(values, entry * size, own_values, count * size, taken * size)
                    if taken == LANES:
                        entry, count = entry + LANES, count + LANES
                entry, count = entry + taken, count + taken
                cursors[np.uint64(top + row)], lengths[row] = entry, entry - start
            end = write_tile(
                places, count, own_values, size, lengths[:rows], marks, tile, data, end
            )
    return end


@inlined
def flags_from(tile: Array, flags: int, first: int) -> int:
    """Those of 64 entries, in a tile that has others."""
    word = word_at(array_at(flags, UINT8), first >> 3) if tile[OTHERS] < tile[ENTRIES] else -1
    left = tile[ENTRIES] - first
    return int(word & (1 << left) - 1 if left < 64 else word)


@inlined
def read_codes(tile: Array, values: int, flags: int, codes: Array) -> None:
    """Those of all entries."""
    count, wide, taken = tile[ENTRIES], tile[VALUE_BYTES], 0
    _fill(codes, count, USUAL)
    for at in range(0, count if tile[OTHERS] else 0, 64):
        word = flags_from(tile, flags, at)
        while word:
            codes[np.uint64(at + lowest_one(word))] = code_at(values, wide, taken)
            word, taken = word & word - 1, taken + 1


@inlined
def code_at(values: int, size: int, other: int) -> int:
    if size == 1:
        return int(element(array_at(values, UINT8), other))
    return int(element(array_at(values, UINT16), other))


@kernel
def _decode(
    tiles: Array,
    data: int,
    width: int,
    places: Array,
    own_values: Array,
    cursors: Array,
    indptr: Array,
    indices: Array,
    values: Array,
    size: int,
) -> None:
    """Decode the tiles of some rows, and then deal them out. A value is `size` uint16."""
    to = 0
    for down in range(tiles.shape[1]):
        top, count = down * SLAB, 0
        rows = min(SLAB, len(indptr) - 1 - top)
        for across in range(len(tiles)):
            tile = tiles[across, down]
            stored, lengths, lows, flags, highs = sections(tile, data, rows)
            read_places(lows, highs, tile[ENTRIES], places[count:])
            if size == 1:
                read_codes(tile, stored, flags, own_values[count:])
            else:
                _copy(array_at(stored, UINT16), 0, own_values, count * size, tile[ENTRIES] * size)
            cursors[across, 0], cursors[across, 1] = count, lengths
            count += tile[ENTRIES]
        for row in range(rows):
            for across in range(len(tiles)):
                start, length = cursors[across, 0], array_at(cursors[across, 1], UINT16)[row]
                for at in range(0, length, 64):
                    own = load_lanes(places, start + at, 64) & width - 1
                    store(indices, to + at, own + across * width)
                for at in range(0, length * size, 64):
                    store(values, to * size + at, load_lanes(own_values, start * size + at, 64))
                cursors[across, 0], to = start + length, to + length
            indptr[top + row + 1] = to
