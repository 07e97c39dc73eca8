"""A dense side from which a thin shard's entries fetch as few cache lines as they can."""

import math
from functools import cache

import numpy as np
from numpy.typing import DTypeLike

from farspan.kernels.jit import LINE_BYTES, Array, address, aligned, element, kernel
from farspan.kernels.narrow import Narrow, check, read_only
from farspan.kernels.vectors import UINT8, array_at, load_lanes, store

_SCALE_BYTES, _COPY_BYTES = 4, 16
_MOST_STRADDLING = 1.1  # lines that a record touches, over those that it must


class Records(Narrow):
    """A `Narrow` whose rows lie in records, each of which ends with a copy of its scale."""

    @classmethod
    def over(cls, memory: Array, scale: Array, m: int, dtype: DTypeLike) -> "Records":
        """Those that `memory` has or will have. It is bytes, with rows of `record_bytes`."""
        return cls(memory.view(dtype)[:, :m], scale)

    def put(self, first: int, rows: Narrow, factor: float = 1.0) -> None:
        """Write some rows, with their scales times a factor."""
        span = slice(first, first + len(rows.scale))
        own, (values, scale) = self.values[span], read_only(rows)
        check(rows, len(own))
        if own.shape != values.shape or own.dtype != values.dtype:
            raise ValueError(f"{values.dtype} {values.shape} is not {own.dtype} {own.shape}")
        target = address(own), own.strides[0], self.scale[span]
        _put(values.view(np.uint8), scale, float(factor), *target)


@kernel
def _put(rows: Array, scale: Array, factor: float, start: int, stride: int, scales: Array) -> None:
    size = rows.shape[1]
    for row in range(len(rows)):
        record = array_at(start + row * stride, UINT8)
        if size >= _COPY_BYTES:
            for at in range(0, size, _COPY_BYTES):
                at = min(at, size - _COPY_BYTES)
                store(record, at, load_lanes(rows, row * size + at, _COPY_BYTES))
        else:
            for at in range(size):
                store(record, at, load_lanes(rows, row * size + at, 1))
        scales[row] = own = element(scale, row) * np.float32(factor)
        array_at(start + (row + 1) * stride - _SCALE_BYTES, scales)[0] = own


def in_place(a: Narrow) -> Narrow:
    """`a` as kernels read it through its addresses. Rows may be any distance apart."""
    return a if isinstance(a, Records) else read_only(a)


def scale_offset(a: Narrow) -> int:
    """The bytes from a row's start to the copy of its scale, or -1 if it has none."""
    return a.values.strides[0] - _SCALE_BYTES if isinstance(a, Records) else -1


def row_bytes(a: Narrow) -> int:
    """From one row to the next."""
    return a.values.strides[0] if isinstance(a, Records) else a.values.shape[1] * a.values.itemsize


def like(a: Narrow) -> Array:
    """An array without rows, of the type and the width of the values."""
    return np.empty((0, a.values.shape[1]), a.values.dtype)


@cache
def record_bytes(m: int, dtype: DTypeLike) -> int:
    """The least size that seldom straddles more cache lines than it must."""
    item_bytes = np.dtype(dtype).itemsize
    step, needed = max(item_bytes, _SCALE_BYTES), m * item_bytes + _SCALE_BYTES
    size = -(-needed // step) * step
    most_lines = _MOST_STRADDLING * -(-needed // LINE_BYTES)
    while 1 + (size - math.gcd(size, LINE_BYTES)) / LINE_BYTES > most_lines:
        size += step
    return size


def room_for(rows: int, m: int, dtype: DTypeLike) -> Records:
    """Uninitialised records."""
    return Records.over(_memory(rows, m, dtype), np.empty(rows, np.float32), m, dtype)


def packed(a: Narrow) -> list[Array]:
    """The memory and the scales of `a` as `Records`."""
    (rows, m), dtype = a.values.shape, a.values.dtype
    records = Records.over(memory := _memory(rows, m, dtype), np.empty(rows, np.float32), m, dtype)
    records.put(0, a)
    return [memory, records.scale]


def _memory(rows: int, m: int, dtype: DTypeLike) -> Array:
    size_bytes = record_bytes(m, np.dtype(dtype))
    return aligned(rows * size_bytes, np.uint8).reshape(rows, size_bytes)
