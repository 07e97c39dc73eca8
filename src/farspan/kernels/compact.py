"""Rows of integers, each in the narrowest type that fits it.

The form is two arrays of bytes: each row's size of a value (0 for a row of zeros, 1, 2, 4 or 8),
and the rows one after another, followed by `SLACK_BYTES` zeros, so that vectors may overrun.
"""

from collections.abc import Sequence

import numpy as np

from farspan.kernels.jit import Array, brief, check_output, frozen, inlined, kernel
from farspan.kernels.lanes import LANES
from farspan.kernels.vectors import (
    INT8,
    INT16,
    INT32,
    INT64,
    array_at,
    blank,
    converted,
    item_bytes,
    lane_or,
    load_first_lanes,
    load_lanes,
    store,
    store_first,
)

SLACK_BYTES = 8 * LANES


def room(rows: int, m: int, dtype: type[np.integer]) -> Array:
    """Enough bytes for any such rows. Only the pages that get filled are touched."""
    return np.empty(rows * m * np.dtype(dtype).itemsize + SLACK_BYTES, np.uint8)


def finished(sizes: Array, payload: Array, end: int) -> list[Array]:
    payload[end : end + SLACK_BYTES] = 0
    payload.resize(end + SLACK_BYTES, refcheck=False)
    return [sizes, payload]


def of(rows: Array, m: int) -> list[Array]:
    """The first m values of each row."""
    sizes, payload = np.empty(len(rows), np.uint8), room(len(rows), m, rows.dtype.type)
    return finished(sizes, payload, append_all(rows, m, sizes, payload, 0))


def add(total: Array, part: Sequence[Array]) -> None:
    """total (rows, m) += the rows of `part`. It wraps."""
    sizes, payload = (frozen(array, np.uint8) for array in part)
    wide = total.dtype == np.int64
    check_output("total", total, (len(sizes), total.shape[1]), np.dtype("i8" if wide else "i4"))
    if _sum(sizes) * total.shape[1] + SLACK_BYTES != len(payload):
        raise ValueError(f"{len(payload)} bytes are not these rows of {total.shape[1]} values")
    if not _add(sizes, payload, total):
        raise ValueError(f"the rows have sizes {np.unique(sizes)}, which {total.dtype} lacks")


@brief
def _sum(sizes: Array) -> int:
    total = 0
    for size in sizes:
        total += size
    return total


@inlined
def _put(rows: Array, start: int, m: int, to: Array) -> None:
    for at in range(0, m, LANES):
        store(to, at, converted(load_first_lanes(rows, start + at, LANES, m - at), to))


@inlined
def append(rows: Array, start: int, m: int, payload: Array, end: int) -> int:
    """Write the m integers at `start` to the payload's `end`. Returns the size of each."""
    magnitude = blank(rows, LANES)
    for at in range(0, m, LANES):
        values = load_first_lanes(rows, start + at, LANES, m - at)
        magnitude = magnitude | values ^ values << 1  # its top bit is where the sign starts
    bits, to = np.uint64(lane_or(magnitude)), np.int64(payload.ctypes.data) + end
    if not bits:
        return 0
    if bits < 1 << 8:
        _put(rows, start, m, array_at(to, INT8))
        return 1
    if bits < 1 << 16:
        _put(rows, start, m, array_at(to, INT16))
        return 2
    if item_bytes(rows) == 4 or bits < 1 << 32:
        _put(rows, start, m, array_at(to, INT32))
        return 4
    _put(rows, start, m, array_at(to, INT64))
    return 8


@kernel
def append_all(rows: Array, m: int, sizes: Array, payload: Array, end: int) -> int:
    """Append the first m values of each row. Returns the payload's new end."""
    for row in range(len(rows)):
        sizes[row] = size = append(rows, row * rows.shape[1], m, payload, end)
        end += size * m
    return end


@inlined
def _add_row(row: Array, total: Array, start: int, m: int) -> None:
    whole = m & -LANES
    for at in range(0, whole, LANES):
        values = converted(load_lanes(row, at, LANES), total)
        store(total, start + at, load_lanes(total, start + at, LANES) + values)
    values = converted(load_lanes(row, whole, LANES), total)
    values = values + load_first_lanes(total, start + whole, LANES, m - whole)
    store_first(total, start + whole, values, m - whole)


@kernel
def _add(sizes: Array, payload: Array, total: Array) -> bool:
    m, source = total.shape[1], np.int64(payload.ctypes.data)
    for row, size in enumerate(sizes):
        if size == 1:
            _add_row(array_at(source, INT8), total, row * m, m)
        elif size == 2:
            _add_row(array_at(source, INT16), total, row * m, m)
        elif size == 4:
            _add_row(array_at(source, INT32), total, row * m, m)
        elif size == item_bytes(total):
            _add_row(array_at(source, INT64), total, row * m, m)
        elif size:
            return False
        source += size * m
    return True
