"""The products of a thin shard, whose entries each fetch a dense row that is in no near cache.

Scores read the shard as CSR. Loadings read it by strip, as ascending keys that hold an entry's item
above its row.
"""

from collections.abc import Sequence
from functools import cache
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from farspan.kernels import compact
from farspan.kernels.jit import (
    LINE_BYTES,
    Array,
    Compiled,
    address,
    element,
    frozen,
    inlined,
    kernel,
)
from farspan.kernels.narrow import Narrow, fixed_type, real_type
from farspan.kernels.values import Values, multiple_at, size_bytes
from farspan.kernels.vectors import (
    FLOAT32,
    FLOAT64,
    UINT32,
    append,
    array_at,
    blank,
    converted,
    item_bytes,
    load_span,
    multiply_add,
    prefetch,
    prefetch_to_l2,
    store_span,
)

ITEM_BITS, ROW_BITS = 14, 18
HALVES = (1, 2, 4, 8, 16, 32, 48, 64, 128)  # a loop is compiled for spans of up to twice each
_ROW_MASK = (1 << ROW_BITS) - 1
_AHEAD = 64  # entries whose dense rows are on their way
_MERGED_ENTRIES = 1 << 15  # at a time, so that they stay in the L2 cache
_ALONE_ENTRIES, _ALONE_BYTES = 24, 1 << 20  # an item, and of scores


class Thin(NamedTuple):
    shape: Array  # rows, columns, strip width
    unit: Array  # (1,) float64, by which all values are multiplied
    indptr: Array
    indices: Array
    values: Array  # `Values.multiples`
    starts: Array  # (strips + 1,) of each strip's keys
    keys: Array
    key_values: Array


def lay_out(shape: Array, indptr: Array, indices: Array, shrunk: Values) -> Thin:
    unit, values = np.array([shrunk.unit], np.float64), frozen(shrunk.multiples)
    _, columns, width = shape.tolist()
    bits = width.bit_length() - 1
    starts = np.zeros(-(-columns // width) + 1, np.int64)
    malformed = _count_strips(indptr, indices, columns, bits, starts[1:])
    if malformed >= 0:
        raise ValueError(f"row {malformed} does not hold ascending indices below {columns}")
    most = int(starts.max())
    np.cumsum(starts, out=starts)
    keys, key_values = np.empty(len(indices), np.uint32), np.empty_like(values)
    _sort_by_strip(indptr, indices, values, bits, starts.copy(), keys, key_values)
    scratch = np.empty(width, np.uint32), np.empty(most, np.uint32), np.empty(most, values.dtype)
    _sort_by_item(starts, keys, key_values, *scratch)
    return Thin(shape, unit, indptr, indices, values, starts, keys, key_values)


def scores(shard: Thin, w: Narrow, z: Array) -> None:
    """z = X @ w."""
    csr = frozen(shard.indptr), frozen(shard.indices)
    values = address(shard.values), size_bytes(shard.values), float(shard.unit[0])
    half, spans = spans_of(z.shape[1])
    _scores(half)(*csr, *values, *w, spans, z)


def loadings(shards: Sequence[tuple[Thin, Narrow]], strip: int, inverse: Array) -> list[Array]:
    """The compact sum of rint(X[:, strip].T @ z * inverse[:, None]) over the pairs (X, z).

    The shards' entries are merged by item, so that each row of the result is written once.
    """
    like, m = shards[0][1].values, shards[0][1].values.shape[1]
    fixed = fixed_type(like)
    table = np.array([_places(shard, z, strip) for shard, z in shards], np.int64)
    ends = np.zeros(len(inverse) + 1, np.int64)
    _count_items(table, ends[1:])
    payload, most = compact.room(int(np.count_nonzero(ends)), m, fixed), int(ends.max())
    np.cumsum(ends, out=ends)
    room = min(int(ends[-1]), _MERGED_ENTRIES + most) + _AHEAD
    merged = np.empty(room, np.int64), np.empty(room, real_type(like))
    sizes, sums, end = np.zeros(len(inverse), np.uint8), np.empty(m, fixed), 0
    half, spans = spans_of(m)
    cuts = np.searchsorted(ends, np.arange(0, ends[-1], _MERGED_ENTRIES), "right") - 1
    for low, high in pairwise([*dict.fromkeys(cuts.tolist()), len(inverse)]):
        places = ends[low:high] - ends[low]
        _merge(table, low, m * like.itemsize, places, *merged)
        own = inverse[low:high], sizes[low:high]
        end = _loadings(half)(places, *merged, like, spans, *own, sums, payload, end)
    return compact.finished(sizes, payload, end)


def better_alone(shard: Thin, z: Narrow, strip: int, items: int) -> bool:
    """Whether a shard reads its scores so often that they should have the caches to themselves."""
    entries = int(shard.starts[strip + 1] - shard.starts[strip])
    return entries >= _ALONE_ENTRIES * items and z.values.nbytes >= _ALONE_BYTES


@cache
def spans_of(m: int) -> tuple[int, Array]:
    """How a dense row is cut to fit the registers: half a span's lanes, and the spans' bounds."""
    count = -(-m // (2 * HALVES[-1]))
    half = next(half for half in HALVES if 2 * half * count >= m)
    return half, frozen(np.arange(count + 1) * m // count)


def _places(shard: Thin, z: Narrow, strip: int) -> tuple[int, ...]:
    """A line of the table through which one call reads all shards."""
    start, stop = shard.starts[strip : strip + 2].tolist()
    arrays = shard.keys, shard.key_values, shard.unit, *z
    return start, stop, *map(address, arrays), size_bytes(shard.key_values)


_START, _STOP, _KEYS, _VALUES, _UNIT, _DENSE, _SCALE, _VALUE_BYTES = range(8)


@kernel
def _count_strips(indptr: Array, indices: Array, columns: int, bits: int, counts: Array) -> int:
    """Returns the first malformed row, or -1."""
    for row in range(len(indptr) - 1):
        previous = 0
        for entry in range(np.uint64(indptr[row]), np.uint64(indptr[row + 1])):
            column = indices[entry]
            if not previous <= column < columns:
                return row
            counts[np.uint32(column >> bits)] += 1
            previous = column + 1
    return -1


@kernel
def _sort_by_strip(
    indptr: Array, indices: Array, values: Array, bits: int, places: Array, keys: Array, out: Array
) -> None:
    for row in range(len(indptr) - 1):
        for entry in range(np.uint64(indptr[row]), np.uint64(indptr[row + 1])):
            column = indices[entry]
            strip = np.uint32(column >> bits)
            place = places[strip]
            places[strip] = place + 1
            append(keys, place, (column & (1 << bits) - 1) << ROW_BITS | row)
            if len(values):
                append(out, place, values[entry])


@kernel
def _sort_by_item(
    starts: Array, keys: Array, values: Array, places: Array, old_keys: Array, old_values: Array
) -> None:
    for strip in range(len(starts) - 1):
        start, count = starts[strip], starts[strip + 1] - starts[strip]
        places.fill(0)
        for entry in range(count):
            old_keys[entry] = key = element(keys, start + entry)
            places[np.uint32(key >> ROW_BITS)] += 1
            if len(values):
                old_values[entry] = element(values, start + entry)
        total = 0
        for item in range(len(places)):
            places[item], total = total, total + places[item]
        for entry in range(count):
            key = old_keys[entry]
            place = np.uint64(start + places[np.uint32(key >> ROW_BITS)])
            places[np.uint32(key >> ROW_BITS)] += 1
            keys[place] = key
            if len(values):
                values[place] = old_values[entry]


@inlined
def _fetch(dense: Array, offset: int, count: int, half: int) -> None:
    """Ask for a span. The number of requests is a constant, whatever lines it straddles."""
    for at in range(0, 2 * half, LINE_BYTES // item_bytes(dense)):
        prefetch_to_l2(dense, offset + min(at, count - 1))
    prefetch_to_l2(dense, offset + count - 1)


@cache
def _scores(half: int) -> Compiled:
    lanes = 2 * half

    @kernel
    def run(
        indptr: Array,
        indices: Array,
        values: int,
        size: int,
        unit: float,
        w: Array,
        scale: Array,
        spans: Array,
        z: Array,
    ) -> None:
        m, last = z.shape[1], len(indices) - 1
        for row in range(len(z)):
            for span in range(len(spans) - 1):
                low, count, total = spans[span], spans[span + 1] - spans[span], blank(z, lanes)
                for entry in range(indptr[row], indptr[row + 1]):
                    later = element(indices, min(entry + _AHEAD, last))
                    _fetch(w, later * m + low, count, half)
                    prefetch_to_l2(scale, later)
                    column = element(indices, entry)
                    factor = multiple_at(values, size, entry) * unit * element(scale, column)
                    dense = converted(load_span(w, column * m + low, count, half), z)
                    total = multiply_add(factor, dense, total)
                store_span(z, row * m + low, count, total)

    return run


@kernel
def _count_items(table: Array, counts: Array) -> None:
    for shard in range(len(table)):
        keys = array_at(table[shard, _KEYS], UINT32)
        for entry in range(table[shard, _START], table[shard, _STOP]):
            counts[np.uint32(element(keys, entry) >> ROW_BITS)] += 1


@kernel
def _merge(
    table: Array, low: int, row_bytes: int, places: Array, sources: Array, factors: Array
) -> None:
    """Move the entries of the items from `low` on to their `places`, which become their ends.

    A source is twice the address of a row of z, plus 1 if its shard has no more of that item.
    """
    for line in table:
        entry, stop, dense = line[_START], line[_STOP], line[_DENSE]
        keys, scale = array_at(line[_KEYS], UINT32), array_at(line[_SCALE], FLOAT32)
        values, size, unit = line[_VALUES], line[_VALUE_BYTES], array_at(line[_UNIT], FLOAT64)[0]
        while entry < stop:
            prefetch(scale, element(keys, min(entry + _AHEAD // 2, stop - 1)) & _ROW_MASK)
            key = element(keys, entry)
            item, row = (key >> ROW_BITS) - low, key & _ROW_MASK
            if item >= len(places):
                break
            value = multiple_at(values, size, entry) * unit
            entry += 1
            last = entry == stop or (element(keys, entry) ^ key) > _ROW_MASK
            place = np.uint64(element(places, item))
            places[np.uint64(item)] += 1
            sources[place] = 2 * (dense + row * row_bytes) + last
            factors[place] = value * element(scale, row)
        line[_START] = entry


@cache
def _loadings(half: int) -> Compiled:
    lanes = 2 * half

    @kernel
    def run(
        ends: Array,
        sources: Array,
        factors: Array,
        like: Array,
        spans: Array,
        inverse: Array,
        sizes: Array,
        sums: Array,
        payload: Array,
        end: int,
    ) -> int:
        stop = 0
        for item in range(len(ends)):
            start, stop = stop, ends[item]
            if start == stop:
                continue
            for span in range(len(spans) - 1):
                low, count = spans[span], spans[span + 1] - spans[span]
                total, part = blank(sums, lanes), blank(factors, lanes)
                for entry in range(start, stop):
                    _fetch(array_at(element(sources, entry + _AHEAD) >> 1, like), low, count, half)
                    source = element(sources, entry)
                    dense = load_span(array_at(source >> 1, like), low, count, half)
                    part = multiply_add(element(factors, entry), converted(dense, factors), part)
                    if source & 1:
                        total = total + converted(part * inverse[item], sums)
                        part = blank(factors, lanes)
                store_span(sums, low, count, total)
            sizes[item] = size = compact.append(sums, 0, len(sums), payload, end)
            end += size * len(sums)
        return end

    return run
