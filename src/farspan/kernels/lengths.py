"""Each row's length, and a checksum of a shard's rows, in one pass."""

import numpy as np

from farspan.kernels.jit import Array, element, frozen, inlined, kernel

_ODD = np.uint64(0x9E3779B97F4A7C15)


def measure(indptr: Array, indices: Array, values: Array) -> tuple[Array, Array]:
    """Each row's float64 sum of squares, and a uint64 checksum of its entries."""
    squares, checksums = np.empty(len(indptr) - 1), np.empty(len(indptr) - 1, np.uint64)
    step = int(values.strides != (0,))  # one value, broadcast, is not copied out
    values = values if step else values[:1]
    entries = frozen(indices, np.int32), frozen(values, np.result_type(values, np.float32))
    _measure(frozen(indptr, np.int64), *entries, step, squares, checksums)
    return squares, checksums


@inlined
def _stir(bits: np.uint64) -> np.uint64:
    return (bits ^ bits >> np.uint64(29)) * _ODD


@kernel
def _measure(
    indptr: Array, indices: Array, values: Array, step: int, squares: Array, sums: Array
) -> None:
    for row in range(len(squares)):
        square, checksum = 0.0, np.uint64(0)
        for entry in range(indptr[row], indptr[row + 1]):
            value = np.float64(element(values, entry * step))
            square += value * value
            checksum += _stir(np.uint64(element(indices, entry)) * _ODD ^ value.view(np.uint64))
        squares[row], sums[row] = square, _stir(checksum)
