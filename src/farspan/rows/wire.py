"""The code of `planes` in numpy, which a batch travels in. A client needs no compiler for it."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

Numbers = NDArray[np.uint32]

BLOCK = 2**17  # numbers that share their widths


def encode(numbers: Numbers) -> Iterator[NDArray[np.uint8]]:
    """The pieces of the coded numbers."""
    for start in range(0, len(numbers), BLOCK):
        block = numbers[start : start + BLOCK]
        count, width = len(block), (int(block.max()).bit_length() + 7) // 8
        large = [block >= 256**low for low in range(width)]
        sizes = [
            low * count + (count + 7) // 8 + (width - low) * np.count_nonzero(large[low])
            for low in range(width)
        ]
        low = sizes.index(min(sizes)) if min(sizes, default=0) < width * count else width
        yield np.array([low | (width - low) << 4], np.uint8)
        for plane in range(low):
            yield _plane(block, plane)
        if low < width:
            yield np.packbits(large[low], bitorder="little")
            rest = block.take(_where(large[low]))
            yield np.stack([_plane(rest, plane) for plane in range(low, width)], axis=1).ravel()


def encode_columns(
    indptr: NDArray[np.int64], indices: NDArray[np.int32]
) -> Iterator[NDArray[np.uint8]]:
    """As gaps: each column less the one before it in its row, less one, modulo 2**32."""
    for start in range(0, len(indices), BLOCK):
        block = indices[start : start + BLOCK]
        gaps = np.empty_like(block)
        gaps[0] = int(block[0]) - int(indices[start - 1])
        np.subtract(block[1:], block[:-1], out=gaps[1:])
        gaps -= 1
        firsts = indptr[slice(*indptr.searchsorted([start, start + len(block)]))] - start
        gaps[firsts] = block[firsts]
        yield from encode(gaps.view(np.uint32))


def _plane(numbers: Numbers, plane: int) -> NDArray[np.uint8]:
    return (numbers >> 8 * plane if plane else numbers).astype(np.uint8)


def _where(flags: NDArray[np.bool_]) -> NDArray[np.intp]:
    """Below a share of a tenth, numpy searches with branches, which pays only far below it."""
    if not len(flags) // 50 < (count := np.count_nonzero(flags)) <= len(flags) // 10:
        return np.flatnonzero(flags)
    return np.flatnonzero(np.concatenate([flags, np.ones(len(flags) // 9, bool)]))[:count]
