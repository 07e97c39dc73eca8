"""The inner loops of the two products on thin strips, which are limited by main memory.

They go entry by entry over whole dense rows, fetched well ahead. The last two vectors of a row
are read first and written last, and end where the row does. They may overlap each other or the
vector before, which is harmless, since a lane that is computed twice gets the same value.
"""

from typing import Any

import numpy as np

from farspan.kernels.jit import LINE_BYTES, Array, element, inlined, kernel, pasted
from farspan.kernels.lanes import nearest_integer
from farspan.kernels.layout import COLUMN_BITS, COLUMN_MASK, ROW_BITS, ROW_MASK
from farspan.kernels.vectors import item_bytes, load, multiply_add, prefetch_to_l2, store, zeros

AHEAD_BYTES = 8192  # of dense rows that are asked for before they are needed
SCORE_BLOCK_BYTES = 256 << 10  # of scores that stay in the L2 cache across strips


@inlined
def prefetch_row(array: Array, at: int, m: int) -> None:
    """Ask for m elements."""
    j = 0
    while j < m:
        prefetch_to_l2(array, at + j)
        j += LINE_BYTES // item_bytes(array)
    prefetch_to_l2(array, at + m - 1)


@inlined
def rounded(sums: Any, item_scale: float, score_scale: Any) -> Any:
    """A vector of sums in fixed point."""
    return nearest_integer(sums * item_scale * score_scale)


@inlined
def _entries_ahead(dense: Array) -> int:
    return min(24, 2 + AHEAD_BYTES // (dense.shape[1] * item_bytes(dense)))


@pasted
def _ends(dense: Array, size: int) -> tuple[int, int, int]:
    """The lanes of a vector, and where the last two start."""
    lanes = max(1, size // item_bytes(dense))
    return lanes, max(0, dense.shape[1] - 2 * lanes), dense.shape[1] - lanes


@pasted
def _add_row(
    target: Array, to: int, pair: Any, value: float, source: Array, at: int, ahead: int, size: int
) -> Any:
    """Add `value` times a row to `target` and the last `pair`, and fetch the row at `ahead`."""
    (lanes, low, high), j = _ends(source, size), 0
    while j < low:
        prefetch_to_l2(source, ahead + j)
        total = multiply_add(value, load(source, at + j, size), load(target, to + j, size))
        store(target, to + j, total)
        j += lanes
    prefetch_to_l2(source, ahead + j)
    prefetch_to_l2(source, ahead + min(j, high - 1) + lanes)
    prefetch_to_l2(source, ahead + high + lanes - 1)
    return (
        multiply_add(value, load(source, at + low, size), pair[0]),
        multiply_add(value, load(source, at + high, size), pair[1]),
    )


@pasted
def _scores(
    entries: Any, starts: Array, cursors: Array, strip_width: int, w: Array, z: Array, size: int
) -> None:
    (keys, values), m, ahead, (_, low, high) = (
        entries,
        w.shape[1],
        _entries_ahead(w),
        _ends(w, size),
    )
    block = max(1, SCORE_BLOCK_BYTES // (m * item_bytes(w)))
    for first in range(0, len(z), block):
        for strip in range(len(starts) - 1):
            entry, stop, base = cursors[strip], starts[strip + 1], strip * strip_width
            while entry < stop and element(keys, entry) >> COLUMN_BITS < first + block:
                key, later = element(keys, entry), element(keys, min(entry + ahead, stop - 1))
                prefetch_row(z, (later >> COLUMN_BITS) * m, m)
                to, at = (key >> COLUMN_BITS) * m, (base + (key & COLUMN_MASK)) * m
                pair = load(z, to + low, size), load(z, to + high, size)
                coming = (base + (later & COLUMN_MASK)) * m
                pair = _add_row(z, to, pair, element(values, entry), w, at, coming, size)
                store(z, to + low, pair[0])
                store(z, to + high, pair[1])
                entry += 1
            cursors[strip] = entry


@kernel
def add_scores(
    keys: Array, values: Array, starts: Array, cursors: Array, strip_width: int, w: Array, z: Array
) -> None:
    """z += X @ w over the strips that `starts` bounds. `cursors` starts as a copy of it."""
    if w.shape[1] * item_bytes(w) >= 64:
        _scores((keys, values), starts, cursors, strip_width, w, z, 64)
    elif w.shape[1] * item_bytes(w) >= 32:
        _scores((keys, values), starts, cursors, strip_width, w, z, 32)
    else:
        _scores((keys, values), starts, cursors, strip_width, w, z, 4)


@kernel
def count_items(keys: Array, counts: Array) -> None:
    """Count one strip's entries by item."""
    for key in keys:
        counts[np.uint64(key >> ROW_BITS)] += 1


@kernel
def merge(
    keys: Array,
    values: Array,
    offset: int,
    m: int,
    places: Array,
    sources: Array,
    merged_values: Array,
) -> None:
    """Put a shard's entries at their items' `places`, which move on.

    An entry's source is twice where its row of scores starts, plus 1 if it opens a sum, as the
    shard's first entry for its item does.
    """
    previous = -1
    for entry, key in enumerate(keys):
        item = key >> ROW_BITS
        place = np.uint64(element(places, item))
        places[np.uint64(item)] += 1
        sources[place] = 2 * (offset + (key & ROW_MASK) * m) + (item != previous)
        merged_values[place], previous = element(values, entry), item


@pasted
def _loadings(
    merged: Any, items: Array, z: Array, scales: Any, out: Array, adds: bool, sums: Array, size: int
) -> None:
    (sources, values, stops), (item_scale, score_scale) = merged, scales
    m, ahead, entry, (lanes, low, high) = z.shape[1], _entries_ahead(z), 0, _ends(z, size)
    last_scales = load(score_scale, low, size), load(score_scale, high, size)
    for place, item in enumerate(items):
        to, scale = place * m, element(item_scale, item)
        prefetch_row(out, to + 4 * m, m)
        if adds:
            totals = load(out, to + low, size), load(out, to + high, size)
        else:
            totals, j = (zeros(out, size), zeros(out, size)), 0
            while j < low:
                store(out, to + j, zeros(out, size))
                j += lanes
        while entry < element(stops, item):
            pair = zeros(z, size), zeros(z, size)
            while True:
                at, value = element(sources, entry) >> 1, element(values, entry)
                later = element(sources, min(entry + ahead, len(values))) >> 1
                pair = _add_row(sums, 0, pair, value, z, at, later, size)
                entry += 1
                if element(sources, entry) & 1:
                    break
            j = 0
            while j < low:
                part = rounded(load(sums, j, size), scale, load(score_scale, j, size))
                store(out, to + j, load(out, to + j, size) + part)
                store(sums, j, zeros(sums, size))
                j += lanes
            totals = (
                totals[0] + rounded(pair[0], scale, last_scales[0]),
                totals[1] + rounded(pair[1], scale, last_scales[1]),
            )
        store(out, to + low, totals[0])
        store(out, to + high, totals[1])


@kernel
def sum_loadings(
    merged: Any, items: Array, z: Array, scales: Any, out: Array, adds: bool, sums: Array
) -> None:
    """Fill, or add to, a row of `out` for each of `items`. `sums` is scratch for one row.

    `merged` is the two arrays of `merge`, then where each item's entries end. Sources count
    from the start of `z`, even in other arrays.
    """
    sums.fill(0)
    if z.shape[1] * item_bytes(z) >= 64:
        _loadings(merged, items, z, scales, out, adds, sums, 64)
    elif z.shape[1] * item_bytes(z) >= 32:
        _loadings(merged, items, z, scales, out, adds, sums, 32)
    else:
        _loadings(merged, items, z, scales, out, adds, sums, 4)
