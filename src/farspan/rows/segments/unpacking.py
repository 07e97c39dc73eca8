"""Sums each row's records into a CSR matrix, whose values take the narrowest exact type."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from farspan.errors import Unavailable
from farspan.kernels.jit import LINE_BYTES, inlined, kernel
from farspan.kernels.vectors import prefetch
from farspan.rows.api import RowShard
from farspan.rows.segments.packing import read_entries
from farspan.rows.segments.planes import Bytes, Numbers
from farspan.rows.segments.records import AHEAD, ENTRIES, FLAGS, ONES, TIDY, Offsets, Words
from farspan.rows.segments.summing import (
    Entries,
    Floats,
    Scratch,
    add_up,
    entries_for,
    scratch_for,
)
from farspan.rows.segments.versions import Mask, Versions
from farspan.rows.texts import offsets_of

Values = NDArray[Any]

# The types that values may have, by their size. Values that are all 1 take no memory.
FLOATS, NARROWEST = (0, 4, 8), (0, 1, 2, 4, 8)

_TYPES = {1: np.uint8, 2: np.uint16, 4: np.float32, 8: np.float64}
_PREFETCHED_LINES = 5  # of a record; the CPU follows a longer one by itself


class Unpacked(NamedTuple):
    """Some rows, whose indices lie in an array of all."""

    lengths: Offsets
    values: Values


def shard_of(part: Versions, columns: int, sizes: Sequence[int] = FLOATS) -> RowShard:
    """All three steps, on one thread."""
    indices, (room,) = room_for([part])
    return joined([part.rows], indices, [unpack(part, room, columns, sizes)])


def room_for(parts: Sequence[Versions]) -> tuple[Numbers, list[Numbers]]:
    """An array for the indices of all parts, and each one's share of it."""
    bounds = np.cumsum([part.rows["entries"].sum() for part in parts])
    indices = np.empty(bounds[-1], np.uint32)
    return indices, np.split(indices, bounds[:-1])


def unpack(part: Versions, indices: Numbers, columns: int, sizes: Sequence[int]) -> Unpacked:
    """Fill the start of `indices`. A row that does not fit the values' type widens them."""
    entries, firsts = np.ascontiguousarray(part.rows["entries"]), offsets_of(part.rows["records"])
    longest, indptr = int(entries.max(initial=0)), np.zeros(len(firsts), np.int64)
    scratch = entries_for(longest), np.empty(longest), scratch_for(longest)
    stored, values, row = (part.words, part.records, firsts, part.negated), _ones(len(indices)), 0
    for size in sizes:
        if size:
            values, narrower = np.empty(len(indices), _TYPES[size]), values
            values[: indptr[row]] = narrower[: indptr[row]]
        raw = values.view(np.uint8) if size else np.empty(0, np.uint8)
        row = _unpack(*stored, row, (indptr, indices, raw), size, columns, *scratch)
        if row == len(entries):
            return Unpacked(np.diff(indptr), values[: indptr[-1]])
    raise Unavailable(f"a stored row is malformed, or has a column past {columns - 1}")


def joined(
    rows: Sequence[NDArray[np.void]], indices: Numbers, parts: Sequence[Unpacked]
) -> RowShard:
    """Close the gaps that entries of the same column have left between the parts' indices."""
    start = end = 0
    for own, (_, values) in zip(rows, parts, strict=True):
        if end < start:
            indices[end : end + len(values)] = indices[start : start + len(values)]
        start, end = start + int(own["entries"].sum()), end + len(values)
    kinds = [values.dtype for _, values in parts if values.flags.writeable]
    if not kinds:
        values = _ones(end)
    elif len(parts) > 1:
        widest = max(kinds, key=lambda kind: kind.itemsize)
        values = np.concatenate([part.values for part in parts], dtype=widest, casting="unsafe")
    hashes = np.concatenate([own["hash"] for own in rows])
    indptr = offsets_of(np.concatenate([part.lengths for part in parts]))
    return RowShard(hashes, indptr, indices[:end].view(np.int32), values)


def _ones(count: int) -> Values:
    return np.broadcast_to(np.float32(1), count)


@kernel
def _unpack(
    words: Words,
    records: Offsets,
    firsts: Offsets,
    negated: Mask,
    first_row: int,
    csr: tuple[Offsets, Numbers, Bytes],
    size: int,
    width: int,
    entries: Entries,
    sums: Floats,
    scratch: Scratch,
) -> int:
    """Return the first row that is malformed or whose values do not fit, or else the end."""
    (indptr, indices, raw), (columns, values) = csr, entries
    for row in range(first_row, len(firsts) - 1):
        first, stop, target = firsts[row], firsts[row + 1], indices[indptr[row] :]
        if stop == first + 1 and words[records[first] + FLAGS] & TIDY and not len(negated):
            record = records[first]
            count = np.int64(words[record + ENTRIES])
            own = sums[: 0 if size == 0 and words[record + FLAGS] & ONES else len(sums)]
            if not (read_entries(words, record, target, own) and _ascend(target[:count])):
                return row
            own = own[:count]
        else:
            end = 0
            for at in range(first, stop):
                later = records[min(at + AHEAD // 2, len(records) - 1)]
                for line in range(_PREFETCHED_LINES):
                    prefetch(words, later + line * LINE_BYTES // 4)
                start, end = end, end + words[records[at] + ENTRIES]
                if not read_entries(words, records[at], columns[start:], values[start:]):
                    return row
                for i in range(start, end if len(negated) and negated[at] else start):
                    values[i] = -values[i]
            count = add_up((columns[:end], values[:end]), (target, sums), np.bool_(True), scratch)
            own = sums[:count]
        fits = _narrow(own, raw[size * indptr[row] : size * (indptr[row] + count)], size)
        if not fits or (count and target[count - 1] >= width):
            return row
        indptr[row + 1] = indptr[row] + count
    return len(firsts) - 1


@inlined
def _ascend(columns: Numbers) -> bool:
    later, ascend = columns[1:], True
    for i in range(len(later)):
        ascend &= later[i] > columns[i]
    return ascend


@inlined
def _narrow(values: Floats, raw: Bytes, size: int) -> bool:
    """Write the values in `size` bytes each, and say if they are exact, finite and not zero."""
    if size == 1:
        return bool(_convert(values, raw, 0.0, 2.0**8 - 1))
    if size == 2:
        return bool(_convert(values, raw.view(np.uint16), 0.0, 2.0**16 - 1))
    if size == 4:
        return bool(_convert(values, raw.view(np.float32), -np.inf, np.inf))
    if size == 8:
        return bool(_convert(values, raw.view(np.float64), -np.inf, np.inf))
    ones = True
    for i in range(len(values)):
        ones &= values[i] == 1
    return ones


@inlined
def _convert(values: Floats, target: Values, lowest: float, highest: float) -> bool:
    fits = True
    for i in range(len(values)):
        value = values[i]
        above = value if value > lowest else lowest  # a NaN must not reach the conversion
        target[i] = above if above < highest else highest
        fits &= (target[i] == value) & (value != 0) & (abs(value) < np.inf)
    return fits
