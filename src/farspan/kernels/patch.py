"""Adds a change to a crowded shard of counts, a piece at a time, while the caches have that."""

import numpy as np

from farspan.kernels import products
from farspan.kernels.jit import Array, element, frozen, kernel
from farspan.kernels.products import Tiles
from farspan.kernels.runs import suits

_LARGEST_COUNT = 2**16 - 1


def patched(
    old: Tiles, sources: Array, change: tuple[Array, Array, Array], columns: int, strip_width: int
) -> tuple[Tiles, int] | None:
    """The tiles that `lay_out` makes of the new rows, and their entries, if those are such counts.

    New row i is the CSR `change`'s row i plus the old row `sources[i]`, or plus nothing if that
    is -1. Sums of 0 are left out. There may be more columns than before.
    """
    indptr, indices, values = frozen(change[0], np.int64), frozen(change[1], np.int32), change[2]
    steps = frozen(values.astype(np.float64).clip(-_LARGEST_COUNT, _LARGEST_COUNT), np.int32)
    if not np.array_equal(steps, values) or columns < products.columns_of(old):
        return None
    taken = sources[sources >= 0]
    if len(indptr) != len(sources) + 1 or (np.diff(np.r_[taken, products.rows_of(old)]) <= 0).any():
        raise ValueError("a change must have a row for each source, and the sources must ascend")
    sources, cursors, parts, entries = frozen(sources, np.int64), indptr[:-1].copy(), [], 0
    for span in (spans := products.spans(old)):
        piece, stop = products.piece(old, span), columns if span == spans[-1] else span.stop
        room = len(piece.indices) + _count_before(cursors, indptr[1:], indices, stop) + 1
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
        while at < ends[row] and element(columns, at) < stop:
            at += 1
        count += at - first
    return count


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
            while entry < last and element(old_items, entry) < item:
                items[np.uint64(to)] = element(old_items, entry)
                counts[np.uint64(to)] = element(old_counts, entry)
                entry, to = entry + 1, to + 1
            if entry < last and element(old_items, entry) == item:
                count, entry = count + element(old_counts, entry), entry + 1
            if not 0 <= count <= _LARGEST_COUNT:
                return False
            items[np.uint64(to)], counts[np.uint64(to)] = item, count
            at, to = at + 1, to + int(count > 0)
        for rest in range(last - entry):
            items[np.uint64(to + rest)] = element(old_items, entry + rest)
            counts[np.uint64(to + rest)] = element(old_counts, entry + rest)
        to += last - entry
        cursors[row], indptr[row + 1] = at, to
    return True
