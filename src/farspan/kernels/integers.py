"""Dense rows as integers of a bounded length, and the exact sum of their outer products."""

from typing import Any

import numpy as np

from farspan.kernels.jit import Array, aligned, element, frozen, inlined, kernel, pasted
from farspan.kernels.lanes import LANES, lane_max, maximum, repeated
from farspan.kernels.matmul import PANEL
from farspan.kernels.short_matmul import add_pairs
from farspan.kernels.vectors import (
    FLOAT64,
    INT32,
    blank,
    converted,
    load_first_lanes,
    load_lanes,
    operation,
    split,
    store,
)

MOST_IN_OUTER = 2**14  # so that two rows' products fit int32
_PAIRS = 128  # of rows, which are multiplied while they are in the cache
_LINES = 4  # of a tile of the sum


def squared_rows(a: Array) -> Array:
    """Each row's sum of squares, in float64 and in the same order on every CPU."""
    squares = np.empty(len(a))
    _squared_rows(_floats(a), squares)
    return squares


def integers(
    a: Array, factors: Array | float, most: Array | float, dtype: type[np.signedinteger]
) -> tuple[Array, Array]:
    """Each row times its factor, as int16 or int32, and the lengths of the results.

    Those are the nearest integers or, if they are longer than the row's `most`, shorter ones.
    A row that is not finite becomes zeros.
    """
    factors, most = (frozen(np.broadcast_to(each, len(a)), np.float64) for each in (factors, most))
    assert ((most >= 0) & (most <= np.iinfo(dtype).max)).all(), "a bound does not fit"
    rounded, lengths = np.empty(a.shape, dtype), np.empty(len(a))
    _round(_floats(a), factors, most, np.empty(a.shape[1]), rounded, lengths)
    return rounded, lengths


def outer_sum(a: Array, b: Array) -> Array:
    """a.T @ b in int64, for int16 values of up to `MOST_IN_OUTER`.

    If `b` is `a`, only the lower triangle is sure to be filled.
    """
    assert len(a) == len(b) and a.dtype == b.dtype == np.int16
    shape = [-(-each.shape[1] // PANEL) * PANEL for each in (a, b)]
    total = np.zeros(shape, np.int64)
    left, right = (aligned(_PAIRS * width, np.int32) for width in shape)
    _add_outer(frozen(a), frozen(b), b is a, left, left if b is a else right, total)
    return total[: a.shape[1], : b.shape[1]]


def _floats(a: Array) -> Array:
    return frozen(a, np.result_type(a, np.float32))


@operation
def _lane_total(_: Any, vector: Any) -> Any:
    """The sum of a vector's floats, by halves."""

    def build(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        (value,) = arguments
        while value.type.count > 1:
            value = builder.fadd(*split(builder, value, value.type.count // 2))
        return builder.bitcast(value, value.type.element)

    return vector.dtype(vector), build


@inlined
def _square(a: Array, first: int, count: int) -> Any:
    whole = count & -LANES
    own = converted(load_first_lanes(a, first + whole, LANES, count - whole), FLOAT64)
    total = own * own
    for at in range(first, first + whole, LANES):
        own = converted(load_lanes(a, at, LANES), FLOAT64)
        total = total + own * own
    return _lane_total(total)


@kernel
def _squared_rows(a: Array, squares: Array) -> None:
    for row in range(len(a)):
        squares[row] = _square(a, row * a.shape[1], a.shape[1])


@kernel
def _round(a: Array, factors: Array, most: Array, line: Array, out: Array, lengths: Array) -> None:
    width = len(line)
    for row in range(len(a)):
        source, target, factor = a[row], out[row], factors[row]
        for column in range(width):
            line[column] = np.rint(source[column] * factor)
        length = np.sqrt(_square(line, 0, width))
        if not length < np.inf:
            line.fill(0)
            length = 0.0
        elif length > most[row]:
            factor = most[row] / length
            for column in range(width):
                line[column] = np.trunc(line[column] * factor)
            length = np.sqrt(_square(line, 0, width))
        lengths[row] = length
        for column in range(width):
            target[column] = np.int32(line[column])


@inlined
def _pack(a: Array, row: int, pair: int, panels: Array) -> Any:
    """Interleaves a row with the next one, if there is one. Returns their largest magnitude."""
    width, top = a.shape[1], repeated(0)
    below = width if row + 1 < len(a) else 0
    for column in range(0, len(panels) // _PAIRS, LANES):
        at = row * width + column
        if column + LANES <= below:
            first, second = load_lanes(a, at, LANES), load_lanes(a, at + width, LANES)
        else:
            first = load_first_lanes(a, at, LANES, width - column)
            second = load_first_lanes(a, at + width, LANES, below - column)
        one, two = converted(first, INT32), converted(second, INT32)
        top = maximum(maximum(top, maximum(one, 0 - one)), maximum(two, 0 - two))
        place = (column & -PANEL) * _PAIRS + pair * PANEL + (column & PANEL - 1)
        store(panels, place, one & 0xFFFF | two << 16)
    return np.int64(lane_max(top))


@pasted
def _add_line(total: Array, at: int, sums: Any) -> None:
    store(total, at, load_lanes(total, at, PANEL) + converted(sums, total))


@inlined
def _tile(left: Array, right: Array, pairs: int, line: int, column: int, total: Array) -> None:
    s0 = s1 = s2 = s3 = blank(left, PANEL)
    at, place = (line & -PANEL) * _PAIRS + (line & PANEL - 1), column * _PAIRS
    for _ in range(pairs):
        terms = load_lanes(right, place, PANEL)
        s0 = add_pairs(s0, terms, element(left, at))
        s1 = add_pairs(s1, terms, element(left, at + 1))
        s2 = add_pairs(s2, terms, element(left, at + 2))
        s3 = add_pairs(s3, terms, element(left, at + 3))
        at, place = at + PANEL, place + PANEL
    width = total.shape[1]
    _add_line(total, line * width + column, s0)
    _add_line(total, (line + 1) * width + column, s1)
    _add_line(total, (line + 2) * width + column, s2)
    _add_line(total, (line + 3) * width + column, s3)


@kernel
def _add_outer(a: Array, b: Array, lower: bool, left: Array, right: Array, total: Array) -> None:
    """Takes as many rows at a time as int32 is sure to hold the sums of."""
    row = 0
    while row < len(a):
        pairs, largest = 0, 0
        while pairs < _PAIRS and row < len(a):
            peak = _pack(a, row, pairs, left)
            largest += 2 * peak * (peak if lower else _pack(b, row, pairs, right))
            if pairs and largest >= 1 << 31:
                break
            pairs, row = pairs + 1, row + 2
        for column in range(0, b.shape[1], PANEL):
            for line in range(column * lower, a.shape[1], _LINES):
                _tile(left, right, pairs, line, column, total)
