"""Adds a change to a crowded shard of counts, one slab of columns at a time.

A slab's entries are listed by their places, as in `runs`, but with rows counted through the whole
shard. So a patch moves the places of the rows that stay, and merges two ascending lists.
"""

import numpy as np

from farspan.kernels import runs
from farspan.kernels.bits import bits_below, ones_in
from farspan.kernels.jit import Array, address, element, frozen, inlined, kernel
from farspan.kernels.narrow import SLAB
from farspan.kernels.products import MAX_ROWS, Tiles, is_counts
from farspan.kernels.runs import ENTRIES, OVERRUN, SLAB_BITS, Crowded
from farspan.kernels.thin import check_indices
from farspan.kernels.values import MOST_CODES, USUAL
from farspan.kernels.vectors import UINT16, array_at, load_lanes, store

_LAST_PLACE = 2**31 - 1  # is past all others
_TILE_BITS = 2 * SLAB_BITS


def patched(
    tiles: Tiles, sources: Array, change: tuple[Array, Array, Array], columns: int, strip_width: int
) -> tuple[Tiles, int] | None:
    """The tiles that `lay_out` makes of the new rows, and their entries, if those are such counts.

    New row i is the CSR `change`'s row i plus the old row `sources[i]`, or plus nothing if that
    is -1. Sums of 0 are left out. There may be more columns than before.
    """
    old, rows, sources = Crowded(*map(frozen, tiles)), len(sources), frozen(sources, np.int64)
    indptr, indices = frozen(change[0], np.int64), frozen(change[1], np.int32)
    assert is_counts(old) and old.shape[3] == SLAB
    if len(indptr) != rows + 1 or (np.diff(sources[sources >= 0], append=old.shape[0]) <= 0).any():
        raise ValueError("a change must have a row for each source, and the sources must ascend")
    check_indices(indptr, indices, columns)
    steps = frozen(change[2].clip(-MOST_CODES, MOST_CODES), np.int32)
    if not np.array_equal(steps, change[2]) or columns < old.shape[1] or rows > MAX_ROWS:
        return None

    starts = np.zeros(runs.slabs_of(columns) + 2, np.int64)
    by_slab = np.empty((len(steps), 2), np.int32)
    _sort_by_slab(indptr, indices, steps, starts, by_slab)
    sizes = np.diff(starts)
    sizes[: len(old.tiles)] += old.tiles[..., ENTRIES].sum(axis=1)
    most = int(sizes.max()) + OVERRUN
    index, data, marks = runs.room(rows, columns, SLAB, int(sizes.sum()), most, 2)
    lists = np.empty((2, most), np.int32), np.empty((2, most), np.uint16)
    lengths = np.zeros(old.shape[0] + 1, np.uint16), np.empty(rows, np.uint16)
    inputs = old.tiles, address(old.data), sources, _moves(sources), starts, by_slab
    end, largest = _patch(*inputs, *lists, *lengths, marks, index, data)
    assert end <= len(data)
    if end < 0 or not runs.suits(rows, columns, entries := int(index[..., ENTRIES].sum())):
        return None
    data.resize(end, refcheck=False)
    shape = np.array([rows, columns, strip_width, SLAB], np.int64)
    return Crowded(shape, np.arange(largest + 1.0), index, data), entries


def _moves(sources: Array) -> Array:
    """For each run of rows that stay neighbours: its old places' range, and what they gain."""
    new = np.flatnonzero(sources >= 0)
    old = sources[new]
    apart = (np.diff(new, prepend=-2, append=-2) != 1) | (np.diff(old, prepend=-2, append=-2) != 1)
    first, last = apart[:-1], apart[1:]
    rows: Array = np.column_stack([old[first], old[last] + 1, (new - old)[first]])
    return rows << SLAB_BITS


@kernel
def _sort_by_slab(indptr: Array, indices: Array, steps: Array, starts: Array, found: Array) -> None:
    """List each entry's place and step. `starts` has two more elements than there are slabs."""
    for column in indices:
        starts[np.uint64((column >> SLAB_BITS) + 2)] += 1
    for at in range(2, len(starts)):
        starts[at] += starts[at - 1]
    for row in range(len(indptr) - 1):
        for entry in range(indptr[row], indptr[row + 1]):
            column = element(indices, entry)
            slab = np.uint64((column >> SLAB_BITS) + 1)
            to = np.uint64(starts[slab])
            found[to, 0], found[to, 1] = row << SLAB_BITS | column & SLAB - 1, element(steps, entry)
            starts[slab] += 1


@inlined
def _list_slab(tiles: Array, data: int, places: Array, codes: Array, lengths: Array) -> int:
    """Also each row's number of entries. Returns that of all."""
    count = 0
    for down, tile in enumerate(tiles):
        own, rows = places[count:], min(SLAB, len(lengths) - 1 - down * SLAB)
        values, own_lengths, lows, flags, highs = runs.sections(tile, data, rows)
        runs.read_places(lows, highs, tile[ENTRIES], own)
        runs.read_codes(tile, values, flags, codes[count:])
        for at in range(tile[ENTRIES] if down else 0):
            own[at] += down << _TILE_BITS
        for row in range(rows):
            lengths[np.uint64(down * SLAB + row)] = array_at(own_lengths, UINT16)[row]
        count += tile[ENTRIES]
    return count


@inlined
def _close(places: Array, count: int) -> None:
    """End a list, for `_copy_below`."""
    for at in range(OVERRUN):
        places[np.uint64(count + at)] = _LAST_PLACE


@inlined
def _copy_below(
    limit: int,
    gain: int,
    source: tuple[Array, Array],
    at: int,
    target: tuple[Array, Array],
    to: int,
) -> int:
    """Copy places and codes as far as a place, and count them. It writes up to `OVERRUN` more."""
    count, taken = 0, OVERRUN
    while taken == OVERRUN:
        own = load_lanes(source[0], at + count, OVERRUN)
        store(target[0], to + count, own + gain)
        store(target[1], to + count, load_lanes(source[1], at + count, OVERRUN))
        taken = ones_in(bits_below(own, limit))
        count += taken
    return count


@kernel
def _patch(
    old_tiles: Array,
    old_data: int,
    sources: Array,
    moves: Array,
    starts: Array,
    change: Array,
    places: Array,
    codes: Array,
    old_lengths: Array,
    lengths: Array,
    marks: Array,
    tiles: Array,
    data: Array,
) -> tuple[int, int]:
    """Returns the data's end, or -1 if a sum is no count, and the largest count."""
    own, moved, end, largest = (places[0], codes[0]), (places[1], codes[1]), 0, np.uint16(USUAL)
    for across in range(len(tiles)):
        count = at = to = 0
        old_lengths[:] = 0
        if across < len(old_tiles):
            count = _list_slab(old_tiles[across], old_data, own[0], own[1], old_lengths)
        _close(own[0], count)
        for move in moves:
            at += _copy_below(move[0], 0, own, at, moved, to)  # rows that go, so `to` stays
            taken = _copy_below(move[1], move[2], own, at, moved, to)
            at, to = at + taken, to + taken
        _close(moved[0], to)
        for row, source in enumerate(sources):
            lengths[row] = old_lengths[source]

        at, entry = 0, starts[across]
        for down in range(tiles.shape[1]):
            first, stop, to = down << _TILE_BITS, down + 1 << _TILE_BITS, 0
            while entry < starts[across + 1] and change[entry, 0] < stop:
                place = change[entry, 0]
                taken = _copy_below(place, -first, moved, at, own, to)
                at, to = at + taken, to + taken
                had = int(element(moved[0], at) == place)
                code = change[entry, 1] + had * np.int64(element(moved[1], at))
                if not 0 <= code < MOST_CODES:
                    return -1, 0
                own[0][np.uint64(to)], own[1][np.uint64(to)] = place - first, code
                lengths[np.uint64(place >> SLAB_BITS)] += int(code > 0) - had
                entry, at, to = entry + 1, at + had, to + int(code > 0)
            taken = _copy_below(stop, -first, moved, at, own, to)
            at, to = at + taken, to + taken
            for each in range(to):
                largest = max(largest, own[1][each])
            rows, values = lengths[down * SLAB : (down + 1) * SLAB], own[1].view(np.uint8)
            end = runs.write_tile(
                own[0], to, values, 2, rows, marks, tiles[across, down], data, end
            )
    return end, int(np.int64(largest))
