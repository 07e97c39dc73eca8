"""Adds a change to a crowded shard of counts, a piece at a time."""

import numpy as np

from farspan.kernels import products
from farspan.kernels.bits import bits_below, lowest_one
from farspan.kernels.jit import Array, element, frozen, inlined, kernel
from farspan.kernels.lanes import LANES
from farspan.kernels.products import Tiles
from farspan.kernels.runs import suits
from farspan.kernels.values import MOST_CODES
from farspan.kernels.vectors import load_lanes, prefetch, store

PIECE_ENTRIES = 2**19  # with fewer, threads would wait for the interpreter


def patched(
    old: Tiles, sources: Array, change: tuple[Array, Array, Array], columns: int, strip_width: int
) -> tuple[Tiles, int] | None:
    """The tiles that `lay_out` makes of the new rows, and their entries, if those are such counts.

    New row i is the CSR `change`'s row i plus the old row `sources[i]`, or plus nothing if that
    is -1. Sums of 0 are left out. There may be more columns than before.
    """
    indptr, indices, values = frozen(change[0], np.int64), frozen(change[1], np.int32), change[2]
    steps = frozen(values.clip(-MOST_CODES, MOST_CODES), np.int32)
    if not np.array_equal(steps, values) or columns < products.columns_of(old):
        return None
    taken = sources[sources >= 0]
    if len(indptr) != len(sources) + 1 or (np.diff(np.r_[taken, products.rows_of(old)]) <= 0).any():
        raise ValueError("a change must have a row for each source, and the sources must ascend")
    sources, cursors, parts, entries = frozen(sources, np.int64), indptr[:-1].copy(), [], 0
    for span in (spans := products.spans(old, PIECE_ENTRIES)):
        piece, stop = products.piece(old, span), columns if span == spans[-1] else span.stop
        room = len(piece.indices) + _count_before(cursors, indptr[1:], indices, stop) + LANES
        new = np.zeros(len(indptr), np.int64), np.empty(room, np.int32), np.empty(room, np.uint16)
        before = frozen(piece.indptr), frozen(piece.indices), frozen(piece.codes, np.uint16)
        if not _merge(
            *before, sources, cursors, indptr[1:], indices, steps, span.start, stop, *new
        ):
            return None
        entries += (end := int(new[0][-1]))
        parts.append(products.lay_out_piece(new[0], new[1][:end], new[2][:end], stop - span.start))
    if not suits(len(sources), columns, entries):
        return None
    return products.joined(parts, strip_width), entries


@kernel
def _count_before(cursors: Array, ends: Array, columns: Array, stop: int) -> int:
    count = 0
    for row, first in enumerate(cursors):
        at = first
        prefetch(columns, cursors[min(row + 8, len(cursors) - 1)])
        while at < ends[row] and element(columns, at) < stop:
            at += 1
        count += at - first
    return count


@inlined
def _copy_below(
    limit: int,
    old_items: Array,
    old_counts: Array,
    first: int,
    last: int,
    items: Array,
    counts: Array,
    to: int,
) -> int:
    """Copy a row's next entries as far as an item, and count them. It may write a vector more."""
    entry = first
    while entry + LANES <= len(old_items):
        own = load_lanes(old_items, entry, LANES)
        store(items, to, own)
        store(counts, to, load_lanes(old_counts, entry, LANES))
        taken = min(lowest_one(bits_below(own, limit) ^ -1), last - entry)
        if taken < LANES:
            return int(entry + taken - first)
        entry, to = entry + LANES, to + LANES
    while entry < last and old_items[entry] < limit:
        items[to], counts[to] = old_items[entry], old_counts[entry]
        entry, to = entry + 1, to + 1
    return entry - first


@kernel
def _merge(
    old_indptr: Array,
    old_items: Array,
    old_counts: Array,
    sources: Array,
    cursors: Array,
    ends: Array,
    columns: Array,
    steps: Array,
    first: int,
    stop: int,
    indptr: Array,
    items: Array,
    counts: Array,
) -> bool:
    """Write the columns from `first` to `stop`, and move the cursors on. False for a non-count."""
    to = 0
    for row, source in enumerate(sources):
        entry, last = (old_indptr[source], old_indptr[source + 1]) if source >= 0 else (0, 0)
        at = cursors[row]
        while at < ends[row] and element(columns, at) < stop:
            item, count = element(columns, at) - first, np.int64(element(steps, at))
            taken = _copy_below(item, old_items, old_counts, entry, last, items, counts, to)
            entry, to = entry + taken, to + taken
            if entry < last and element(old_items, entry) == item:
                count, entry = count + element(old_counts, entry), entry + 1
            if not 0 <= count < MOST_CODES:
                return False
            items[np.uint64(to)], counts[np.uint64(to)] = item, count
            at, to = at + 1, to + int(count > 0)
        to += _copy_below(stop - first, old_items, old_counts, entry, last, items, counts, to)
        cursors[row], indptr[row + 1] = at, to
    return True
