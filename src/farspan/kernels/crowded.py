"""The products of a crowded shard, which reuse a slab of the dense side while the L2 cache has it.

A slab is copied there a panel of columns at a time. Each run is summed in registers, scaled, and
added to its target, after rounding if that holds integers.

A run's sum is exact if the dense side is int8, and the shard's values and the slab's scales are
small multiples of their units. Otherwise it is one chain of fused multiply-adds.
"""

import threading
from collections.abc import Iterator, Sequence
from functools import cache

import numpy as np

from farspan.kernels import compact
from farspan.kernels.dots import HAS_QUADS, add_pair, add_quad, for_pairs, for_quads, pair_sums
from farspan.kernels.jit import (
    LINE_BYTES,
    Array,
    Compiled,
    address,
    aligned,
    element,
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
_PANEL_ROWS = SLAB + STEP * HOP  # padding reads past the slab, with a weight of 0
_HUGE_PAGE_BYTES = 2 << 20
_thread = threading.local()


def add_scores(shard: Crowded, first: int, w: Narrow, z: Array) -> None:
    """z += X[:, first : first + len(w)] @ w."""
    ones, slabs = np.ones(SLAB, z.dtype), slice(first // SLAB, None)
    shard = shard._replace(starts=shard.starts[slabs], lengths=shard.lengths[slabs])
    table = np.array([_line(shard, w)])
    for top in range(0, len(z), SLAB):
        own = z[top : top + SLAB]
        sums = _multiply(table, like(w), top, SLAB, ones[: len(own)], own)
        own[:] = sums[:, : z.shape[1]]


class Loadings:
    """The compact sums of rint(X[slab, strip].T @ z[slab] * inverse[:, None]) over all slabs."""

    def __init__(self, shards: Sequence[tuple[Crowded, Narrow]]) -> None:
        self._shards = shards  # whose addresses the table holds
        self._table = np.array([_line(shard, z) for shard, z in shards])
        self._width, self._like = int(shards[0][0].shape[2]), like(shards[0][1])

    def __call__(self, strip: int, inverse: Array) -> Iterator[list[Array]]:
        block, m, fixed = min(self._width, SLAB), self._like.shape[1], fixed_type(self._like)
        sizes, payload = np.empty(len(inverse), np.uint8), compact.room(len(inverse), m, fixed)
        first, end = strip * self._width, 0
        for low in range(0, len(inverse), block):
            own = inverse[low : low + block]
            sums = _multiply(
                self._table, self._like, first + low, block, own, np.zeros((1, m), fixed)
            )
            end = compact.append_all(sums, m, sizes[low:], payload, end)
        yield compact.finished(sizes, payload, end)


def weight_limit(shard: Crowded) -> int:
    """A slab is summed exactly if its scales are multiples of their unit by less than this.

    Then a value times a scale fits int16, and a run's sum fits int32.
    """
    longest, largest = shard.shape[3:].tolist()
    return int(min(1 << 15, (1 << 24) // longest) // largest) if largest else 0


_STARTS, _BLOCKS, _LENGTHS, _TARGETS, _GAPS, _VALUES, _VALUE_BYTES = range(7)
_UNIT, _WEIGHT_LIMIT, _DENSE, _SCALE, _SOURCES, _ROW_BYTES = range(7, 13)


def _line(shard: Crowded, dense: Narrow) -> tuple[int, ...]:
    """A line of the table through which one call reads all shards."""
    starts, lengths, gaps, values = shard[2:]
    return (
        *(address(starts), starts.shape[1], address(lengths), lengths.shape[1]),
        *(address(gaps), address(values), size_bytes(values)),
        *(address(shard.unit), weight_limit(shard), *map(address, dense), len(dense.scale)),
        row_bytes(dense),
    )


def _multiply(
    table: Array, like: Array, first: int, block: int, inverse: Array, onto: Array
) -> Array:
    """`onto` plus the sums of the block of targets from `first` on, with some spare columns."""
    m, most = like.shape[1], PANEL_BYTES // like.itemsize
    step = 64 if like.dtype == np.int8 and table[:, _WEIGHT_LIMIT].any() else min(32, most)
    width = -(-m // step) * step
    sums = aligned(len(inverse) * width, onto.dtype).reshape(len(inverse), width)
    sums[:, :m], sums[:, m:] = onto, 0
    if not hasattr(_thread, "scratch"):
        # Inside one huge page, a panel needs one TLB entry and spreads evenly over the cache.
        _thread.scratch = aligned(_HUGE_PAGE_BYTES, np.uint8, _HUGE_PAGE_BYTES)
    scratch = _thread.scratch.view(like.dtype), np.zeros(_PANEL_ROWS, np.int16)
    fixed = np.empty(0, fixed_type(like))
    out = address(sums), width, fixed, onto.dtype.kind == "i"
    for low in range(0, width, most):
        lanes = min(most, width - low)
        run = _kernel(lanes, like.dtype == np.int8 and lanes % 64 == 0)
        run(table, like, low, first, first // block, inverse, *scratch, *out)
    return sums


@inlined
def _fetch(dense: Array, offset: int, lanes: int) -> None:
    for at in range(0, lanes + 1, LINE_BYTES // item_bytes(dense)):
        prefetch_to_l2(dense, offset + at)


@inlined
def _weight(gaps: Array, values: int, size: int, entry: int) -> int:
    return whole_at(values, size, entry) if size else int(element(gaps, entry) != HOP)


@cache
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
        m, targets = like.shape[1], len(inverse)
        reals, integers = array_at(out, inverse), array_at(out, fixed)
        out_bytes = item_bytes(fixed) if rounded else item_bytes(inverse)
        for shard, line in enumerate(table):
            gaps, wide_gaps = array_at(line[_GAPS], UINT8), array_at(line[_GAPS], UINT16)
            values, size, dense = line[_VALUES], line[_VALUE_BYTES], array_at(line[_DENSE], panel)
            stride = line[_ROW_BYTES] // item_bytes(like)
            for top in range(0, line[_SOURCES], SLAB):
                sources, slab = min(SLAB, line[_SOURCES] - top), top // SLAB
                scale = array_at(line[_SCALE] + 4 * top, FLOAT32)
                unit, pairs, quads = array_at(line[_UNIT], FLOAT64)[0], False, False
                if whole:
                    own, largest = unit_of(scale, sources)
                    if largest < line[_WEIGHT_LIMIT]:
                        unit, signs = unit * own, 0
                        for source in range(sources):
                            weights[source] = element(scale, source) * np.float32(1 / own)
                            signs |= weights[source]
                        quads = has_quads and size == 0 and 0 <= signs < 256
                        pairs = not quads

                for source in range(sources):
                    at = (top + source) * stride + low
                    _fetch(dense, at + 16 * stride, lanes)
                    if at + lanes <= (line[_SOURCES] - 1) * stride + m:
                        row = load_lanes(dense, at, lanes)
                    else:
                        for lane in range(min(lanes, m - low)):
                            panel[source * lanes + lane] = element(dense, at + lane)
                        row = load_lanes(panel, source * lanes, lanes)
                    if whole:
                        row = for_quads(row) if quads else for_pairs(row) if pairs else row
                    store(panel, source * lanes, row)

                later = array_at(line[_DENSE] + (top + SLAB) * line[_ROW_BYTES], panel)
                if top + SLAB >= line[_SOURCES]:
                    later = array_at(table[min(shard + 1, len(table) - 1), _DENSE], panel)
                lengths = array_at(line[_LENGTHS] + 2 * (slab * line[_TARGETS] + first), UINT16)
                entry = element(array_at(line[_STARTS], INT64), slab * line[_BLOCKS] + block)
                each, fetched = (sources << 16) // targets, 0
                for target in range(targets):
                    while fetched << 16 < each * (target + 1):
                        _fetch(later, fetched * stride + low, lanes)
                        fetched += 1
                    to = target * width + low
                    coming = array_at(out + (to + 2 * width) * out_bytes, UINT8)
                    for at in range(0, 4 * lanes, LINE_BYTES):
                        prefetch(coming, at)
                    stop, source = entry + element(lengths, target), 0
                    if entry == stop:
                        continue

                    total = blank(inverse, lanes)
                    if has_quads and quads:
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
                    elif whole and pairs:
                        exact, weight = blank(INT32, lanes), 0
                        while entry < stop:
                            a = source + element(gaps, entry)
                            source = a + element(gaps, entry + 1)
                            one = element(weights, a) * _weight(gaps, values, size, entry)
                            two = element(weights, source) * _weight(gaps, values, size, entry + 1)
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
                            integers, to, load_lanes(integers, to, lanes) + converted(total, fixed)
                        )
                    else:
                        store(reals, to, load_lanes(reals, to, lanes) + total)

    return run
