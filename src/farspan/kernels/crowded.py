"""The products of a crowded shard, which reuse a slab of the dense side while the L2 cache has it.

A slab is copied there a panel of columns at a time. Each run is summed in registers, scaled, and
added to its target, after rounding if that holds integers.

A run's sum is exact if the dense side is int8, and the shard's values and the slab's scales are
small multiples of their units. Otherwise it is one chain of fused multiply-adds.
"""

import threading
from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import DTypeLike

from farspan.kernels import compact
from farspan.kernels.dots import HAS_QUADS, add_pair, add_quad, for_pairs, for_quads, pair_sums
from farspan.kernels.jit import (
    LINE_BYTES,
    Array,
    Compiled,
    address,
    aligned,
    element,
    family,
    inlined,
    kernel,
)
from farspan.kernels.narrow import SLAB, Narrow, fixed_type, unit_of
from farspan.kernels.records import like, row_bytes
from farspan.kernels.runs import HOP, STEP, Crowded
from farspan.kernels.values import multiple_at, size_bytes, whole_at
from farspan.kernels.vectors import (
    FLOAT32,
    FLOAT64,
    INT32,
    INT64,
    UINT8,
    UINT16,
    array_at,
    blank,
    converted,
    item_bytes,
    load_lanes,
    multiply_add,
    prefetch,
    prefetch_to_l2,
    store,
    word_at,
)

PANEL_BYTES = 128
SHARING_ROWS = 2 * SLAB  # of scores, for each copy of a panel
_PANEL_ROWS = SLAB + STEP * HOP  # padding reads past the slab, with a weight of 0
_HUGE_PAGE_BYTES = 2 << 20
_thread = threading.local()


def add_scores(shards: Sequence[tuple[Crowded, Array]], first: int, w: Narrow) -> None:
    """z += X[:, first : first + len(w)] @ w for each pair (X, z). Short shards share panels."""
    batches: list[list[tuple[Crowded, int, Array]]] = [[]]
    for shard, z in shards:
        rest = shard._replace(
            starts=shard.starts[first // SLAB :], lengths=shard.lengths[first // SLAB :]
        )
        for top in range(0, len(z), SLAB):
            own = z[top : top + SLAB]
            if sum(len(block[2]) for block in batches[-1]) + len(own) > SHARING_ROWS:
                batches.append([])
            batches[-1].append((rest, top, own))
    for batch in batches:
        table = np.array([[_line(shard, top, len(z), w) for shard, top, z in batch]])
        parts = [block[2] for block in batch]
        ones = np.ones(sum(map(len, parts)), parts[0].dtype)
        sums = _zeros(table, like(w), len(ones), ones.dtype)
        views = np.split(sums[:, : w.values.shape[1]], table[0, :-1, _COUNT].cumsum())
        for z, view in zip(parts, views, strict=True):
            view[:] = z
        _multiply(table, like(w), 0, SLAB, ones, sums)
        for z, view in zip(parts, views, strict=True):
            z[:] = view


class Loadings:
    """The compact sums of rint(X[slab, strip].T @ z[slab] * inverse[:, None]) over all slabs."""

    def __init__(self, shards: Sequence[tuple[Crowded, Narrow]]) -> None:
        self._shards = shards  # whose addresses the table holds
        self._table = np.array([[_line(shard, 0, SLAB, z)] for shard, z in shards])
        self._width, self._like = int(shards[0][0].shape[2]), like(shards[0][1])

    def __call__(self, strip: int, inverse: Array) -> Iterator[list[Array]]:
        block, m, fixed = min(self._width, SLAB), self._like.shape[1], fixed_type(self._like)
        sizes, payload = np.empty(len(inverse), np.uint8), compact.room(len(inverse), m, fixed)
        first, end = strip * self._width, 0
        for low in range(0, len(inverse), block):
            own = inverse[low : low + block]
            sums = _zeros(self._table, self._like, len(own), fixed)
            _multiply(self._table, self._like, first + low, block, own, sums)
            end = compact.append_all(sums, m, sizes[low:], payload, end)
        yield compact.finished(sizes, payload, end)


def weight_limit(shard: Crowded) -> int:
    """A slab is summed exactly if its scales are multiples of their unit by less than this.

    Then a value times a scale fits int16, and a run's sum fits int32.
    """
    longest, largest = shard.shape[3:].tolist()
    return int(min(1 << 15, (1 << 24) // longest) // largest) if largest else 0


_STARTS, _BLOCKS, _LENGTHS, _TARGETS, _GAPS, _VALUES, _VALUE_BYTES = range(7)
_UNIT, _WEIGHT_LIMIT, _DENSE, _SCALE, _SOURCES, _ROW_BYTES, _FIRST, _COUNT = range(7, 15)
_CHAIN, _PAIRS, _QUADS = range(3)


def _line(shard: Crowded, first: int, count: int, dense: Narrow) -> tuple[int, ...]:
    """A block of targets, in the table through which one call reads all shards."""
    starts, lengths, gaps, values = shard[2:]
    return (
        *(address(starts), starts.shape[1], address(lengths), lengths.shape[1]),
        *(address(gaps), address(values), size_bytes(values)),
        *(address(shard.unit), weight_limit(shard), *map(address, dense), len(dense.scale)),
        *(row_bytes(dense), first, count),
    )


def _zeros(table: Array, like: Array, targets: int, dtype: DTypeLike) -> Array:
    """Sums for `_multiply`, with some spare columns."""
    whole = like.dtype == np.int8 and table[..., _WEIGHT_LIMIT].any()
    step = 64 if whole else min(32, PANEL_BYTES // like.itemsize)
    sums = aligned(-(-like.shape[1] // step) * step * targets, dtype).reshape(targets, -1)
    sums.fill(0)
    return sums


def _multiply(
    table: Array, like: Array, first: int, block: int, inverse: Array, sums: Array
) -> None:
    """Add to the sums of the targets from `first` on, which come in blocks of `block`.

    The table has groups of lines. A group has one dense side, and its lines share out the sums.
    """
    width, most = sums.shape[1], PANEL_BYTES // like.itemsize
    if not hasattr(_thread, "scratch"):
        # Inside one huge page, a panel needs one TLB entry and spreads evenly over the cache.
        _thread.scratch = aligned(_HUGE_PAGE_BYTES, np.uint8, _HUGE_PAGE_BYTES)
    scratch = _thread.scratch.view(like.dtype), np.zeros(_PANEL_ROWS, np.int16)
    fixed = np.empty(0, fixed_type(like))
    out = address(sums), width, fixed, sums.dtype.kind == "i"
    for low in range(0, width, most):
        lanes = min(most, width - low)
        run = _kernel(lanes, like.dtype == np.int8 and lanes % 64 == 0)
        run(table, like, low, first, block, inverse, *scratch, *out)


@inlined
def _fetch(dense: Array, offset: int, lanes: int) -> None:
    for at in range(0, lanes + 1, LINE_BYTES // item_bytes(dense)):
        prefetch_to_l2(dense, offset + at)


@inlined
def _weight(gaps: Array, values: int, size: int, entry: int) -> int:
    return whole_at(values, size, entry) if size else int(element(gaps, entry) != HOP)


@inlined
def _weigh(scale: Array, count: int, weights: Array) -> tuple[float, float, int]:
    """`unit_of` the scales, and the bits that any multiple has. It stores those that fit."""
    unit, largest = unit_of(scale, count)
    signs = 0
    for source in range(count if largest < 1 << 15 else 0):
        weights[source] = element(scale, source) * np.float32(1 / unit)
        signs |= weights[source]
    return unit, largest, signs


@family
def _kernel(lanes: int, whole: bool) -> Compiled:
    """`whole` says whether the dense side allows exact sums. Quads are only faster than pairs."""
    has_quads = whole and HAS_QUADS

    @kernel
    def run(
        table: Array,
        like: Array,
        low: int,
        first: int,
        block: int,
        inverse: Array,
        panel: Array,
        weights: Array,
        out: int,
        width: int,
        fixed: Array,
        rounded: bool,
    ) -> None:
        m = like.shape[1]
        reals, integers = array_at(out, inverse), array_at(out, fixed)
        out_bytes = item_bytes(fixed) if rounded else item_bytes(inverse)
        for number, group in enumerate(table):
            side = group[0]
            dense, stride = array_at(side[_DENSE], panel), side[_ROW_BYTES] // item_bytes(like)
            for top in range(0, side[_SOURCES], SLAB):
                sources, slab = min(SLAB, side[_SOURCES] - top), top // SLAB
                scale = array_at(side[_SCALE] + 4 * top, FLOAT32)
                step, largest, signs = (
                    _weigh(scale, sources, weights) if whole else (1.0, np.inf, 0)
                )
                later = array_at(side[_DENSE] + (top + SLAB) * side[_ROW_BYTES], panel)
                if top + SLAB >= side[_SOURCES]:
                    later = array_at(table[min(number + 1, len(table) - 1), 0, _DENSE], panel)

                arranged, high = -1, 0
                for place, line in enumerate(group):
                    gaps, wide_gaps = array_at(line[_GAPS], UINT8), array_at(line[_GAPS], UINT16)
                    values, size = line[_VALUES], line[_VALUE_BYTES]
                    unit, loop = array_at(line[_UNIT], FLOAT64)[0], _CHAIN
                    if whole and largest < line[_WEIGHT_LIMIT]:
                        unit *= step
                        loop = _QUADS if has_quads and size == 0 and 0 <= signs < 256 else _PAIRS
                    if loop != arranged:
                        arranged = loop
                        for source in range(sources):
                            at = (top + source) * stride + low
                            _fetch(dense, at + 16 * stride, lanes)
                            if at + lanes <= (side[_SOURCES] - 1) * stride + m:
                                row = load_lanes(dense, at, lanes)
                            else:
                                for lane in range(min(lanes, m - low)):
                                    panel[source * lanes + lane] = element(dense, at + lane)
                                row = load_lanes(panel, source * lanes, lanes)
                            if whole and loop != _CHAIN:
                                row = for_quads(row) if loop == _QUADS else for_pairs(row)
                            store(panel, source * lanes, row)

                    start, targets = first + line[_FIRST], min(line[_COUNT], len(inverse))
                    lengths = array_at(line[_LENGTHS] + 2 * (slab * line[_TARGETS] + start), UINT16)
                    starts = array_at(line[_STARTS] + 8 * slab * line[_BLOCKS], INT64)
                    entry, fetched = element(starts, start // block), 0
                    each = (sources << 16) // targets if place == len(group) - 1 else 0
                    for run in range(targets):
                        while fetched << 16 < each * (run + 1):
                            _fetch(later, fetched * stride + low, lanes)
                            fetched += 1
                        target, high = high, high + 1
                        to = target * width + low
                        coming = array_at(out + (to + 2 * width) * out_bytes, UINT8)
                        for at in range(0, 4 * lanes, LINE_BYTES):
                            prefetch(coming, at)
                        stop, source = entry + element(lengths, run), 0
                        if entry == stop:
                            continue

                        total = blank(inverse, lanes)
                        if has_quads and loop == _QUADS:
                            exact = blank(INT32, lanes)
                            while entry < stop:
                                a = source + element(gaps, entry)
                                b = a + element(gaps, entry + 1)
                                c = b + element(gaps, entry + 2)
                                source = c + element(gaps, entry + 3)
                                four = element(weights, a) | element(weights, b) << 8
                                four |= element(weights, c) << 16 | element(weights, source) << 24
                                exact = add_quad(
                                    exact,
                                    load_lanes(panel, a * lanes, lanes),
                                    load_lanes(panel, b * lanes, lanes),
                                    load_lanes(panel, c * lanes, lanes),
                                    load_lanes(panel, source * lanes, lanes),
                                    four,
                                    word_at(gaps, entry),
                                )
                                entry += 4
                            total = converted(exact, inverse)
                        elif whole and loop == _PAIRS:
                            exact, weight = blank(INT32, lanes), 0
                            while entry < stop:
                                a = source + element(gaps, entry)
                                source = a + element(gaps, entry + 1)
                                one = element(weights, a) * _weight(gaps, values, size, entry)
                                two = element(weights, source) * _weight(
                                    gaps, values, size, entry + 1
                                )
                                exact = add_pair(
                                    exact,
                                    load_lanes(panel, a * lanes, lanes),
                                    load_lanes(panel, source * lanes, lanes),
                                    one & 0xFFFF | two << 16,
                                )
                                weight += one + two
                                entry += 2
                            total = converted(pair_sums(exact, weight), inverse)
                        elif size >= 4:
                            while entry < stop:
                                source += element(wide_gaps, entry)
                                if size == 4:
                                    factor = multiple_at(values, 4, entry) * element(scale, source)
                                else:
                                    factor = multiple_at(values, 8, entry) * element(scale, source)
                                row = load_lanes(panel, source * lanes, lanes)
                                total = multiply_add(factor, converted(row, inverse), total)
                                entry += 1
                        else:
                            while entry < stop:
                                source = min(source + element(gaps, entry), sources - 1)
                                factor = _weight(gaps, values, size, entry) * element(scale, source)
                                row = load_lanes(panel, source * lanes, lanes)
                                total = multiply_add(factor, converted(row, inverse), total)
                                entry += 1

                        total = total * (unit * inverse[target])
                        if rounded:
                            store(
                                integers,
                                to,
                                load_lanes(integers, to, lanes) + converted(total, fixed),
                            )
                        else:
                            store(reals, to, load_lanes(reals, to, lanes) + total)

    return run
