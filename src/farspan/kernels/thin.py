"""The products of a thin shard, whose entries each fetch a dense row that is in no near cache.

Scores read the shard as CSR. Loadings read it by strip, as ascending keys that hold an entry's item
above its row.
"""

from collections.abc import Iterator, Sequence
from functools import cache
from typing import Any, NamedTuple

import numpy as np

from farspan.kernels import compact
from farspan.kernels.jit import (
    LINE_BYTES,
    Array,
    Compiled,
    address,
    aligned,
    element,
    family,
    frozen,
    inlined,
    kernel,
    small_zeros,
)
from farspan.kernels.narrow import Narrow, fixed_type
from farspan.kernels.records import like, row_bytes, scale_offset
from farspan.kernels.values import Values, multiple_at, size_bytes, whole_weight
from farspan.kernels.vectors import (
    FLOAT32,
    FLOAT64,
    INT64,
    UINT32,
    append,
    array_at,
    blank,
    converted,
    item_bytes,
    load_lanes,
    load_span,
    multiply_add,
    only_if,
    prefetch,
    prefetch_to_l2,
    store,
    store_span,
)

ITEM_BITS, ROW_BITS = 14, 18
HALVES = (1, 2, 4, 8, 16, 32, 48, 64, 128)  # a loop is compiled for spans of up to twice each
_ROW_MASK = (1 << ROW_BITS) - 1
_AHEAD = 64  # entries whose dense rows are on their way
_BURST, _BURST_HALF = 64, 64  # entries whose pages are looked up together, from so wide a span
_MERGED_ENTRIES = 1 << 15  # at a time, so that they stay in the L2 cache
_ALONE_ENTRIES, _ALONE_BYTES = 24, 1 << 20  # an item, and of scores
_FEW_COLUMNS = 32  # take less time to add to their row than an entry takes to merge
_SOME_COLUMNS, _MANY_ENTRIES = 128, 4  # and so do these, if an item has so many in each shard


class Thin(NamedTuple):
    """One order. By row, the keys are the columns."""

    shape: Array  # rows, columns, strip width
    unit: Array  # (1,) float64, by which all values are multiplied
    starts: Array  # of each row's keys, or each strip's, and their end
    keys: Array
    values: Array  # `Values.multiples`


def lay_out(shape: Array, indptr: Array, indices: Array, shrunk: Values) -> Thin:
    """CSR rows, by row."""
    check_indices(indptr, indices, shape[1])
    unit, values = np.array([shrunk.unit], np.float64), frozen(shrunk.multiples)
    return Thin(shape, unit, indptr, indices, values)


def check_indices(indptr: Array, indices: Array, columns: int) -> None:
    """Kernels check no bounds."""
    if (malformed := _first_malformed(indptr, indices, columns)) >= 0:
        raise ValueError(f"row {malformed} does not hold ascending indices below {columns}")


def transposed(shard: Thin, strips: Array, columns: int) -> Thin:
    """Some ascending strips, which have that many columns, side by side and by column."""
    (rows, all_columns, width), csr = shard.shape.tolist(), tuple(map(frozen, shard[2:]))
    bits, counts = width.bit_length() - 1, np.zeros(-(-all_columns // width), np.int64)
    _count_strips(csr[1], bits, counts)
    starts = np.r_[0, np.cumsum(counts[strips])]
    places, steps = np.full(len(counts), starts[-1]), np.zeros(len(counts), np.uint8)
    places[strips], steps[strips] = starts[:-1], 1  # the others all go to one spare place
    keys = np.empty(starts[-1] + 1, np.uint32)
    values = np.empty(len(keys) if len(shard.values) else 0, shard.values.dtype)
    _sort_by_strip(*csr, bits, places, steps, keys, values)
    most = int(counts[strips].max(initial=0))
    scratch = np.empty(width, np.uint32), np.empty(most, np.uint32), np.empty(most, values.dtype)
    _sort_by_item(starts, keys, values, *scratch)
    shape = np.array([rows, columns, width], np.int64)
    return Thin(shape, shard.unit, starts, keys[:-1], values[:-1])


def entries(shard: Thin) -> tuple[Array, Array, Array]:
    """The CSR arrays that were laid out by row, with the values as multiples."""
    return shard[2:]


def add_scores(shard: Thin, first: int, w: Narrow, z: Array) -> None:
    """z += X[:, first : first + len(w)] @ w."""
    if len(w.scale) < shard.shape[1]:
        room = tuple(np.empty(array.shape, array.dtype) for array in shard[2:])
        end = _within(*map(frozen, shard[2:]), first, first + len(w.scale), *room)
        shard = Thin(*shard[:2], room[0], room[1][:end], room[2][:end])
    csr, (half, spans) = (frozen(shard.starts), frozen(shard.keys)), spans_of(z.shape[1])
    values = address(shard.values), size_bytes(shard.values), float(shard.unit[0])
    dense, stride, offset = address(w.values), row_bytes(w), scale_offset(w)
    scales = (dense + offset, stride) if offset >= 0 else (address(w.scale), 4)
    _scores(half)(*csr, *values, like(w), dense, stride, *scales, spans, z)


class Loadings:
    """The compact sums of rint(X[:, strip].T @ z * inverse[:, None]) over some pairs (X, z).

    If z has many columns or the items have few entries, the shards' entries are merged by item, so
    that each row of a result is written once.
    """

    def __init__(self, shards: Sequence[tuple[Thin, Narrow]], exact: bool) -> None:
        self._fixed = fixed_type(shards[0][1].values, exact)
        self._shards = shards  # whose addresses the table holds
        self._table = np.array([_line(shard, z) for shard, z in shards], np.int64)
        self._entries = np.diff([shard.starts for shard, _ in shards]).T.copy()
        self._like, self._rows = like(shards[0][1]), sum(len(z.scale) for _, z in shards)
        offsets = {scale_offset(z) for _, z in shards}
        self._scale_offset = offsets.pop() if len(offsets) == 1 else -1
        large = np.array([z.values.nbytes >= _ALONE_BYTES for _, z in shards])
        width = min(shards[0][0].shape[1:])
        self._long_runs = self._entries.mean(axis=1) >= _MANY_ENTRIES * width
        self._alone = large & (self._entries >= _ALONE_ENTRIES * width)

    def __call__(self, strip: int, inverse: Array) -> Iterator[list[Array]]:
        """A shard that reads its scores often has the caches to itself, and its own sum."""
        alone, m, fixed = self._alone[strip], self._like.shape[1], self._fixed
        if m <= (_SOME_COLUMNS if self._long_runs[strip] else _FEW_COLUMNS):
            half, items = spans_of(m)[0], len(inverse)
            sums = aligned(items * 2 * half, fixed).reshape(items, -1)
            _add_runs(half)(self._table, strip, self._like, self._scale_offset, inverse, sums)
            yield compact.of(sums, m)
            return
        for shard in np.flatnonzero(alone):
            yield self._sum(slice(shard, shard + 1), strip, inverse)
        if not alone.all():
            yield self._sum(~alone if alone.any() else slice(None), strip, inverse)

    def _sum(self, shards: Any, strip: int, inverse: Array) -> list[Array]:
        m, fixed, items = self._like.shape[1], self._fixed, len(inverse)
        entries, (half, spans) = int(self._entries[strip, shards].sum()), spans_of(m)
        merged = np.empty(2 * (min(entries, max(_MERGED_ENTRIES, self._rows)) + _AHEAD), np.int64)
        sizes, payload = small_zeros(np.uint8, items), compact.room(min(entries, items), m, fixed)
        scratch = small_zeros(np.int64, items), merged, np.empty(m, fixed)
        dense = self._like, self._scale_offset, spans
        table = self._table[shards].copy()  # which the kernel writes to
        end = _add_merged(half)(table, strip, *dense, inverse, *scratch, sizes, payload)
        return compact.finished(sizes, payload, end)


@cache
def spans_of(m: int) -> tuple[int, Array]:
    """How a dense row is cut to fit the registers: half a span's lanes, and the spans' bounds."""
    count = -(-m // (2 * HALVES[-1]))
    half = next(half for half in HALVES if 2 * half * count >= m)
    return half, frozen(np.arange(count + 1) * m // count)


def _line(shard: Thin, z: Narrow) -> tuple[int, ...]:
    """A line of the table through which one call reads all shards. It fills in the first two."""
    arrays = shard.starts, shard.keys, shard.values, shard.unit, *z
    return 0, 0, *map(address, arrays), size_bytes(shard.values), row_bytes(z)


_START, _STOP, _STARTS, _KEYS, _VALUES, _UNIT, _DENSE, _SCALE, _VALUE_BYTES, _ROW_BYTES = range(10)


@kernel
def _first_malformed(indptr: Array, indices: Array, columns: int) -> int:
    """A row, or -1."""
    for row in range(len(indptr) - 1):
        own, falls = indices[indptr[row] : indptr[row + 1]], False
        later = own[1:]
        for entry in range(len(later)):
            falls |= later[entry] <= own[entry]
        if len(own) and (falls or own[0] < 0 or own[len(later)] >= columns):
            return row
    return -1


@kernel
def _within(
    indptr: Array,
    indices: Array,
    values: Array,
    first: int,
    stop: int,
    own_indptr: Array,
    own_indices: Array,
    own_values: Array,
) -> int:
    """Copy the entries of a range of columns, renumbered. Returns their number."""
    to = own_indptr[0] = 0
    for row in range(len(indptr) - 1):
        columns, before, below = indices[indptr[row] : indptr[row + 1]], 0, 0
        for entry in range(len(columns)):  # as vectors, which beats a search
            before += columns[entry] < np.int32(first)
            below += columns[entry] < np.int32(stop)
        for entry in range(indptr[row] + before, indptr[row] + below):
            own_indices[np.uint64(to)] = element(indices, entry) - first
            if len(values):
                own_values[np.uint64(to)] = element(values, entry)
            to += 1
        own_indptr[row + 1] = to
    return to


@kernel
def _count_strips(indices: Array, bits: int, counts: Array) -> None:
    for column in indices:
        counts[np.uint32(column >> bits)] += 1


@kernel
def _sort_by_strip(
    indptr: Array,
    indices: Array,
    values: Array,
    bits: int,
    places: Array,
    steps: Array,
    keys: Array,
    out: Array,
) -> None:
    for row in range(len(indptr) - 1):
        for entry in range(np.uint64(indptr[row]), np.uint64(indptr[row + 1])):
            column = indices[entry]
            strip = np.uint32(column >> bits)
            place = places[strip]
            places[strip] = place + steps[strip]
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


@inlined
def _float_at(address: int) -> np.float32:
    return array_at(address, FLOAT32)[0]  # type: ignore[no-any-return]


@inlined
def _scaled(values: int, size: int, unit: float, entry: int, scale: int, like: Array) -> Any:
    """An entry times the scale at an address, rounded to the type of `like`."""
    if not size and unit == 1:
        return like.dtype.type(_float_at(scale))
    return like.dtype.type(multiple_at(values, size, entry) * unit * _float_at(scale))


@family
def _scores(half: int) -> Compiled:
    """Wide rows take so many instructions that the CPU would look up few pages at once."""
    burst = _BURST if half >= _BURST_HALF else 1

    @kernel
    def run(
        indptr: Array,
        indices: Array,
        values: int,
        size: int,
        unit: float,
        like: Array,
        dense: int,
        stride: int,
        scale: int,
        scale_stride: int,
        spans: Array,
        z: Array,
    ) -> None:
        m, last = z.shape[1], len(indices) - 1
        for row in range(len(z)):
            for span in range(len(spans) - 1 if indptr[row] < indptr[row + 1] else 0):
                low, count = spans[span], spans[span + 1] - spans[span]
                _fetch(z, min(row + 4, len(z) - 1) * m + low, count, half)
                total = load_span(z, row * m + low, count, half)
                for entry in range(indptr[row], indptr[row + 1]):
                    later = element(indices, min(entry + _AHEAD, last))
                    _fetch(array_at(dense + later * stride, like), low, count, half)
                    if entry & burst - 1 == 0:
                        for place in range(burst):
                            later = element(indices, min(entry + _AHEAD + burst // 2 + place, last))
                            prefetch_to_l2(array_at(scale + later * scale_stride, FLOAT32), 0)
                    column = element(indices, entry)
                    factor = _scaled(values, size, unit, entry, scale + column * scale_stride, z)
                    own = load_span(array_at(dense + column * stride, like), low, count, half)
                    total = multiply_add(factor, converted(own, z), total)
                store_span(z, row * m + low, count, total)

    return run


@inlined
def _factors(factor: float, inverse: Array, item: int, like: Array) -> tuple[float, float]:
    """An entry's, and that of its item's sum. Only exact sums pair int8 with float64."""
    if item_bytes(like) == 1 and item_bytes(inverse) == 8:
        return float(whole_weight(factor, element(inverse, item))), 1.0
    return factor, np.float64(element(inverse, item))


@family
def _add_runs(half: int) -> Compiled:
    """The last of a shard's run of entries of an item adds their sum to that item's row.

    In narrow rows the other entries add zeros, which costs less than to mispredict a run's end.
    """
    lanes = 2 * half

    @kernel
    def run(
        table: Array, strip: int, like: Array, offset: int, inverse: Array, sums: Array
    ) -> None:
        m = like.shape[1]
        for item in range(len(sums)):
            store(sums, item * lanes, blank(sums, lanes))
        for line in table:
            keys, starts = array_at(line[_KEYS], UINT32), array_at(line[_STARTS], INT64)
            values, size = line[_VALUES], line[_VALUE_BYTES]
            unit, dense, stride = array_at(line[_UNIT], FLOAT64)[0], line[_DENSE], line[_ROW_BYTES]
            scale, scale_stride = (dense + offset, stride) if offset >= 0 else (line[_SCALE], 4)
            stop, part = element(starts, strip + 1), blank(inverse, lanes)
            for entry in range(element(starts, strip), stop):
                later = element(keys, min(entry + _AHEAD, stop - 1)) & _ROW_MASK
                _fetch(array_at(dense + later * stride, like), 0, m, half)
                prefetch_to_l2(array_at(scale + later * scale_stride, FLOAT32), 0)
                key, last = element(keys, entry), _ends_run(keys, entry, stop)
                item, row = key >> ROW_BITS, key & _ROW_MASK
                factor = _scaled(values, size, unit, entry, scale + row * scale_stride, inverse)
                factor, of_sum = _factors(factor, inverse, item, like)
                own = load_span(array_at(dense + row * stride, like), 0, m, half)
                part = multiply_add(factor, converted(own, inverse), part)
                if lanes <= _FEW_COLUMNS or last:
                    whole = converted(only_if(last, part) * of_sum, sums)
                    store(sums, item * lanes, load_lanes(sums, item * lanes, lanes) + whole)
                    part = only_if(not last, part)
        for item in range(len(sums)):
            store_span(sums, item * lanes, m, load_lanes(sums, item * lanes, lanes))

    return run


@inlined
def _ends_run(keys: Array, entry: int, stop: int) -> bool:
    following = element(keys, min(entry + 1, stop - 1))
    return (entry + 1 == stop) | bool((following ^ element(keys, entry)) > _ROW_MASK)


@inlined
def _count_items(table: Array, strip: int, counts: Array) -> None:
    for line in table:
        keys, starts = array_at(line[_KEYS], UINT32), array_at(line[_STARTS], INT64)
        line[_START], line[_STOP] = element(starts, strip), element(starts, strip + 1)
        for entry in range(line[_START], line[_STOP]):
            counts[np.uint32(element(keys, entry) >> ROW_BITS)] += 1


@inlined
def _merge(table: Array, low: int, scaled: bool, counts: Array, merged: Array) -> int:
    """Sort the next items' entries into `merged`. Their counts become their ends there.

    An entry is its source and its factor. A source is twice the address of a row of z, plus 1 if
    its shard has no more of that item. Returns the first item that is left.
    """
    high = low
    total, factors = 0, merged.view(np.float64)
    while high < len(counts) and (not total or total + counts[high] <= _MERGED_ENTRIES):
        counts[high], total, high = total, total + counts[high], high + 1
    for line in table:
        entry, stop, dense, stride = line[_START], line[_STOP], line[_DENSE], line[_ROW_BYTES]
        keys, scale = array_at(line[_KEYS], UINT32), array_at(line[_SCALE], FLOAT32)
        values, size, unit = line[_VALUES], line[_VALUE_BYTES], array_at(line[_UNIT], FLOAT64)[0]
        while entry < stop and element(keys, entry) >> ROW_BITS < high:
            key, factor = element(keys, entry), multiple_at(values, size, entry) * unit
            item, row = np.uint32(key >> ROW_BITS), key & _ROW_MASK
            if scaled:
                prefetch(scale, element(keys, min(entry + _AHEAD // 2, stop - 1)) & _ROW_MASK)
                factor *= element(scale, row)
            place = 2 * counts[item]
            counts[item] += 1
            merged[np.uint64(place)] = 2 * (dense + row * stride) + _ends_run(keys, entry, stop)
            factors[np.uint64(place + 1)] = factor
            entry += 1
        line[_START] = entry
    return high


@family
def _add_merged(half: int) -> Compiled:
    lanes = 2 * half

    @kernel
    def run(
        table: Array,
        strip: int,
        like: Array,
        offset: int,
        spans: Array,
        inverse: Array,
        ends: Array,
        merged: Array,
        sums: Array,
        sizes: Array,
        payload: Array,
    ) -> int:
        _count_items(table, strip, ends)
        factors, high, stop, end = merged.view(np.float64), 0, 0, 0
        for item in range(len(ends)):
            if item == high:
                high, stop = _merge(table, item, offset < 0, ends, merged), 0
            start, stop = stop, ends[item]
            if start == stop:
                continue
            for span in range(len(spans) - 1):
                low, count = spans[span], spans[span + 1] - spans[span]
                total, part = blank(sums, lanes), blank(inverse, lanes)
                for entry in range(start, stop):
                    later = element(merged, 2 * (entry + _AHEAD)) >> 1
                    _fetch(array_at(later, like), low, count, half)
                    source, factor = element(merged, 2 * entry), element(factors, 2 * entry + 1)
                    if offset >= 0:
                        prefetch_to_l2(array_at(later + offset, FLOAT32), 0)
                        factor *= _float_at((source >> 1) + offset)
                    factor, of_sum = _factors(factor, inverse, item, like)
                    own = load_span(array_at(source >> 1, like), low, count, half)
                    part = multiply_add(factor, converted(own, inverse), part)
                    if source & 1:
                        total = total + converted(part * of_sum, sums)
                        part = blank(inverse, lanes)
                store_span(sums, low, count, total)
            sizes[item] = size = compact.append(sums, 0, len(sums), payload, end)
            end += size * len(sums)
        return end

    return run
