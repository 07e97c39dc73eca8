"""A dense product in 16-bit integers: twice float32's speed, and exact to about 3e-4.

Each row of the left side and each column of the right one gets its own scale, so that no int32
sum can overflow. Those sums are exact, so the bits are the same on every CPU.
"""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types

from farspan.kernels.jit import Array, aligned, check_output, element, frozen, kernel, pasted
from farspan.kernels.lanes import LANES, absolute, bits_of, lane_max, maximum, repeated
from farspan.kernels.matmul import PANEL, store_within
from farspan.kernels.vectors import (
    INT16,
    INT32,
    array_at,
    blank,
    converted,
    joined,
    load_first_lanes,
    load_lanes,
    operation,
    prefetch,
    shuffled,
    split,
    spread,
    store,
)

_ROWS, _BLOCK = 6, 96  # of a tile, and those that pass all panels while they are in the cache
_LEFT_PEAK, _RIGHT_PEAK = 2**12 - 1, 2**15 - 1
_RIGHT_SUM = 2**19 - 2**11  # of a column's sizes, with room for the rounding of 4,096 terms
MOST_TERMS = 2**12
_SMALLEST = np.float32(2.0**-100).view(np.int32)  # a row below it counts as zeros


def add_short_product(out: Array, a: Array, b: Array, blank: bool = False) -> None:
    """Like `add_product`, for float32 `out` and `a`. Rows of zeros cost nothing."""
    (rows, depth), columns = a.shape, b.shape[1]
    if not depth == len(b) <= MOST_TERMS:
        raise ValueError(f"{depth} terms of a {a.shape} matrix do not fit a {b.shape} one")
    check_output("out", out, (rows, columns), np.dtype(np.float32))
    padded = [-(-size // LANES) * LANES for size in (depth, columns)]
    weights, scales = (np.zeros(size + PANEL, np.float32) for size in padded)
    panels = aligned(padded[0] * (padded[1] + PANEL), np.int16)
    _pack(frozen(b, np.float64), weights, scales, panels, padded[0], np.zeros((2, columns)))
    left = aligned((_BLOCK + _ROWS) * padded[0], np.int32)
    places = np.empty(_BLOCK + _ROWS, np.int64), np.empty(_BLOCK + _ROWS, np.float32)
    _multiply(out, frozen(a, np.float32), blank, weights, scales, panels, padded[0], left, *places)


@operation
def add_pairs(_: Any, total: Any, pairs: Any, factors: Any) -> Any:
    """total + each two neighbours of `pairs` times the two halves of `factors`. On x86, pmaddwd."""

    def build(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        wide, words = ir.VectorType(ir.IntType(32), 32), ir.VectorType(ir.IntType(16), 32)
        both = builder.sext(builder.bitcast(spread(builder, arguments[2], 16), words), wide)
        parts = []
        for part in split(builder, arguments[1], 16):
            terms = builder.mul(builder.sext(builder.bitcast(part, words), wide), both)
            even, odd = (shuffled(builder, terms, terms, range(low, 32, 2)) for low in (0, 1))
            parts.append(builder.add(even, odd))
        return builder.add(arguments[0], joined(builder, parts))

    return total(total, pairs, types.int32), build


@pasted
def _wide_columns(columns: int) -> int:
    return (columns + LANES - 1) // 64 * 64 if PANEL == 64 else 0


@kernel
def _pack(b: Array, weights: Array, scales: Array, panels: Array, depth: int, sizes: Array) -> None:
    """Each row of b gives its largest size to `weights`, which puts the left side's terms level."""
    peaks, sums, n = sizes[0], sizes[1], b.shape[1]
    for k in range(len(b)):
        row, top = b[k], 0
        for word in row.view(np.int64):  # sizes order as their bits do, which vectorises
            top = max(top, word & (1 << 63) - 1)
        weights[k] = np.int64(top).view(np.float64)
        inverse = 1 / np.float64(weights[k]) if weights[k] > 0 else 0.0
        for j in range(n):
            size = abs(row[j]) * inverse
            peaks[j], sums[j] = max(peaks[j], size), sums[j] + size
    for j in range(n):
        scales[j] = 1.0001 * max(peaks[j] / _RIGHT_PEAK, sums[j] / _RIGHT_SUM)
        peaks[j] = 1 / np.float64(scales[j]) if scales[j] > 2.0**-100 else 0.0
    panels.fill(0)
    wide, words = _wide_columns(n), array_at(np.int64(panels.ctypes.data), INT32)
    for k in range(len(b)):
        inverse = 1 / np.float64(weights[k]) if weights[k] > 0 else 0.0
        row = b[k]
        for j in range(n):
            sums[j] = row[j] * inverse * peaks[j]
        for j in range(0, n, LANES):  # two rows share each word
            lanes = 64 if j < wide else LANES
            at = ((j & -lanes) * depth + (k & -2) * lanes) // 2 + (j & lanes - 1)
            own = converted(load_first_lanes(sums, j, LANES, n - j), words) & 0xFFFF
            store(words, at, load_lanes(words, at, LANES) | own << 16 * (k & 1))


@pasted
def _shorten(a: Array, row: int, weights: Array, left: Array, to: int) -> float:
    """Write a weighted row as int16. Returns its scale, or 0 if it is zeros."""
    terms, top = a.shape[1], repeated(0)
    for k in range(0, terms, LANES):
        prefetch(a, (row + 2) * terms + k)
        own = load_first_lanes(a, row * terms + k, 16, terms - k) * load_lanes(weights, k, 16)
        top = maximum(top, bits_of(absolute(own)))
    if lane_max(top) < _SMALLEST:
        return np.float32(0)  # type: ignore[return-value]
    scale = np.int32(lane_max(top)).view(np.float32) / np.float32(_LEFT_PEAK)
    words, inverse = array_at(np.int64(left.ctypes.data), INT16), np.float32(1) / scale
    for k in range(0, terms, LANES):
        own = load_first_lanes(a, row * terms + k, 16, terms - k) * load_lanes(weights, k, 16)
        store(words, to + k, converted(own * inverse, INT16))
    return scale  # type: ignore[return-value]


@pasted
def _finish(
    out: Array, at: int, count: int, total: Any, scale: float, scales: Any, lanes: int
) -> None:
    if scale > 0:
        own = converted(total, out) * scales * scale
        store_within(out, at, load_first_lanes(out, at, lanes, count) + own, count, lanes)


@pasted
def _tile(out: Array, left: Any, first: int, right: Any, column: int, lanes: int) -> None:
    (pairs, depth, places, row_scales), (panels, scales), n = left, right, out.shape[1]
    s0 = s1 = s2 = s3 = s4 = s5 = blank(pairs, lanes)
    at, place = first * depth, column * depth
    for row in range(first, first + _ROWS):
        for line in range(0, lanes, LANES):
            prefetch(out, element(places, row) * n + column + line)
    for _ in range(depth):
        terms = load_lanes(panels, place, lanes)
        s0 = add_pairs(s0, terms, element(pairs, at))
        s1 = add_pairs(s1, terms, element(pairs, at + depth))
        s2 = add_pairs(s2, terms, element(pairs, at + 2 * depth))
        s3 = add_pairs(s3, terms, element(pairs, at + 3 * depth))
        s4 = add_pairs(s4, terms, element(pairs, at + 4 * depth))
        s5 = add_pairs(s5, terms, element(pairs, at + 5 * depth))
        at, place = at + 1, place + lanes
    own, count = load_lanes(scales, column, lanes), n - column
    _finish(out, places[first] * n + column, count, s0, row_scales[first], own, lanes)
    _finish(out, places[first + 1] * n + column, count, s1, row_scales[first + 1], own, lanes)
    _finish(out, places[first + 2] * n + column, count, s2, row_scales[first + 2], own, lanes)
    _finish(out, places[first + 3] * n + column, count, s3, row_scales[first + 3], own, lanes)
    _finish(out, places[first + 4] * n + column, count, s4, row_scales[first + 4], own, lanes)
    _finish(out, places[first + 5] * n + column, count, s5, row_scales[first + 5], own, lanes)


@kernel
def _multiply(
    out: Array,
    a: Array,
    cleared: bool,
    weights: Array,
    scales: Array,
    panels: Array,
    depth: int,
    pairs: Array,
    places: Array,
    row_scales: Array,
) -> None:
    row, wide = 0, _wide_columns(out.shape[1])
    left = pairs, depth // 2, places, row_scales
    right = array_at(np.int64(panels.ctypes.data), INT32), scales
    while row < len(a):
        count = 0
        while row < len(a) and count < _BLOCK:
            if cleared:
                out[row].fill(0)
            places[count], row_scales[count] = row, _shorten(a, row, weights, pairs, count * depth)
            row, count = row + 1, count + (row_scales[count] > 0)
        for spare in range(count, count + _ROWS):  # these fill the last tile, and add nothing
            places[spare], row_scales[spare] = 0, 0
        for column in range(0, wide, 64):
            for first in range(0, count, _ROWS):
                _tile(out, left, first, right, column, 64)
        for column in range(wide, out.shape[1], LANES):
            for first in range(0, count, _ROWS):
                _tile(out, left, first, right, column, 16)
