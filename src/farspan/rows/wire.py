"""The code of `planes` in numpy, which a batch travels in. A client needs no compiler for it."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from farspan.errors import BadInput

Numbers = NDArray[np.uint32]

BLOCK = 2**17  # numbers that share their widths


def encode(numbers: Numbers) -> list[NDArray[np.uint8]]:
    """The pieces of the coded numbers."""
    pieces = []
    for start in range(0, len(numbers), BLOCK):
        block = numbers[start : start + BLOCK]
        count, width = len(block), (int(block.max()).bit_length() + 7) // 8
        large = [block >= 256**low for low in range(width)]
        sizes = [
            low * count + (count + 7) // 8 + (width - low) * np.count_nonzero(large[low])
            for low in range(width)
        ]
        low = int(np.argmin(sizes)) if min(sizes, default=0) < width * count else width
        pieces.append(np.array([low | (width - low) << 4], np.uint8))
        pieces += [(block >> 8 * plane).astype(np.uint8) for plane in range(low)]
        if low < width:
            rest = block[np.flatnonzero(large[low])].view(np.uint8).reshape(-1, 4)[:, low:width]
            pieces += [np.packbits(large[low], bitorder="little"), rest.flatten()]
    return pieces


def gaps_of(indptr: NDArray[np.int64], indices: NDArray[np.int32]) -> Numbers:
    """Each column less the one before it in its row, less one, modulo 2**32."""
    gaps, starts = np.empty(len(indices), np.int32), _starts(indptr)
    np.subtract(indices[1:], indices[:-1], out=gaps[1:])
    gaps -= 1
    gaps[starts] = indices[starts]
    return gaps.view(np.uint32)


def columns_of(indptr: NDArray[np.int64], gaps: Numbers) -> Numbers:
    """Undo `gaps_of`, in place."""
    starts = _starts(indptr)
    gaps += 1
    gaps[starts] -= 1
    gaps[starts[1:]] -= np.add.reduceat(gaps, starts, dtype=np.uint32)[:-1]
    for start in range(0, len(gaps), BLOCK):
        block = gaps[max(start - 1, 0) : start + BLOCK]
        block[:] = np.cumsum(block, dtype=np.uint32)
    return gaps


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
        """What `encode` wrote."""
        numbers = np.zeros(count, np.uint32)
        for start in range(0, count, BLOCK):
            block = numbers[start : start + BLOCK]
            high, low = divmod(int(self.array("u1", 1)[0]), 16)
            if low + high > 4:
                raise BadInput(f"the batch has numbers of {low + high} bytes")
            for plane in range(low):
                block |= self.array("u1", len(block)).astype(np.uint32) << 8 * plane
            if high:
                bitmap = self.array("u1", (len(block) + 7) // 8)
                bits = np.unpackbits(bitmap, count=len(block), bitorder="little")
                large = np.flatnonzero(bits.view(np.bool_))
                rest = self.array("u1", high * len(large)).reshape(-1, high)
                for byte in range(high):
                    block.view(np.uint8)[low + byte :: 4][large] = rest[:, byte]
        return numbers

    def end(self) -> None:
        if self._rest:
            raise BadInput(f"the batch has {len(self._rest)} bytes more than its header promises")


def _starts(indptr: NDArray[np.int64]) -> NDArray[np.int64]:
    """Of the rows that have entries."""
    return indptr[:-1][indptr[1:] > indptr[:-1]]
