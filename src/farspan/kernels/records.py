"""A dense side from which a thin shard's entries fetch as few cache lines as they can."""

import math
from functools import cache

import numpy as np
from numpy.lib.stride_tricks import as_strided
from numpy.typing import DTypeLike

from farspan.kernels.jit import LINE_BYTES, Array, aligned
from farspan.kernels.narrow import Narrow, read_only

_SCALE_BYTES = 4
_MOST_STRADDLING = 1.1  # lines that a record touches, over those that it must


class Records(Narrow):
    """A `Narrow` whose rows lie in records, each of which ends with a copy of its scale."""

    @classmethod
    def over(cls, memory: Array, scale: Array, m: int, dtype: DTypeLike) -> "Records":
        """Those that `memory` has or will have. It is bytes, with rows of `record_bytes`."""
        return cls(memory.view(dtype)[:, :m], scale)

    def put(self, first: int, rows: Narrow) -> None:
        """Write some rows."""
        span = slice(first, first + len(rows.scale))
        self.values[span], self.scale[span] = rows
        own = self.values[span]
        whole = as_strided(own, (len(own), own.strides[0] // own.itemsize), own.strides)
        whole.view(np.float32)[:, -1] = rows.scale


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
