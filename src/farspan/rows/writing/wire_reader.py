"""Reads what `wire` writes. Only nodes do, so it can use kernels."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from farspan.errors import BadInput
from farspan.kernels.jit import frozen, kernel
from farspan.rows import wire
from farspan.rows.segments import planes
from farspan.rows.wire import Numbers


class Reader:
    """Takes one array after another from a body."""

    def __init__(self, body: memoryview) -> None:
        self._rest = body

    def array(self, dtype: str, count: int) -> NDArray[Any]:
        """A plain array, which shares its memory with the body."""
        size_bytes = np.dtype(dtype).itemsize * count
        if size_bytes > len(self._rest):
            raise BadInput("the batch ends before all that its header promises")
        taken, self._rest = self._rest[:size_bytes], self._rest[size_bytes:]
        return np.frombuffer(taken, dtype)

    def numbers(self, count: int) -> Numbers:
        """What `wire.encode` wrote."""
        numbers = np.empty(count, np.uint32)
        used = _decode(frozen(np.frombuffer(self._rest, np.uint8)), numbers, wire.BLOCK)
        if used < 0:
            raise BadInput("the batch ends before all that its header promises, or is malformed")
        self._rest = self._rest[used:]
        return numbers

    def columns(self, indptr: NDArray[np.int64]) -> NDArray[np.int32]:
        """Those whose gaps come next. `indptr` must have been checked."""
        gaps = self.numbers(int(indptr[-1]))
        _sum_gaps(frozen(indptr), gaps)
        return gaps.view(np.int32)

    def end(self) -> None:
        if self._rest:
            raise BadInput(f"the batch has {len(self._rest)} bytes more than its header promises")


@kernel
def _decode(coded: NDArray[np.uint8], numbers: Numbers, block: int) -> int:
    at = 0
    for start in range(0, len(numbers), block):
        used = planes.decode(coded[at:], numbers[start:], min(block, len(numbers) - start))
        if used < 0:
            return -1
        at += used
    return at


@kernel
def _sum_gaps(indptr: NDArray[np.int64], gaps: Numbers) -> None:
    for row in range(len(indptr) - 1):
        column, own = np.int64(-1), gaps[indptr[row] : indptr[row + 1]]
        for i in range(len(own)):
            column += np.int64(own[i]) + 1
            own[i] = column
