"""The code of a row's gaps and values: 32-bit numbers, most of which are small.

    widths (1 byte) | all numbers' low bytes, plane by plane | bitmap | the rest of each large one

`widths` is the number of low planes, plus 16 times the bytes that each large number has more.
Without large numbers there is no bitmap. `wire` has the same code in numpy, for clients.
"""

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros
from numpy.typing import NDArray

from farspan.kernels.jit import element, inlined, kernel

Bytes = NDArray[np.uint8]
Numbers = NDArray[np.uint32]


@kernel
def encode(numbers: Numbers, coded: Bytes) -> int:
    """Write at most 1 + 4 x len(numbers) bytes, and return how many."""
    count, (low, high) = len(numbers), _widths(numbers)
    coded[0] = low | high << 4
    for plane in range(low):
        target = coded[1 + plane * count :]
        for i in range(count):
            target[i] = numbers[i] >> 8 * plane
    bitmap, at = coded[1 + low * count :], (count + 7) // 8 if high else 0
    for first in range(0, count if high else 0, 64):
        some, bits = numbers[first : first + 64], np.uint64(0)
        for i in range(len(some)):
            bits |= np.uint64(some[i] >> 8 * low != 0) << np.uint64(i)
        for byte in range((len(some) + 7) // 8):
            bitmap[first // 8 + byte] = bits >> np.uint64(8 * byte)
        while bits:
            number = element(some, trailing_zeros(bits))
            bits &= bits - np.uint64(1)
            for byte in range(low, low + high):
                bitmap[np.uint64(at)] = number >> 8 * byte
                at += 1
    return int(1 + low * count + at)


@kernel
def decode(coded: Bytes, numbers: Numbers) -> int:
    """Fill `numbers`. Return the bytes that they took, or -1 if those are malformed."""
    if len(coded) == 0:
        return -1
    count, low, high = len(numbers), np.int64(coded[0] & 15), np.int64(coded[0] >> 4)
    bitmap, at = coded[1 + low * count :], (count + 7) // 8 if high else 0
    if low + high > 4 or 1 + low * count + at > len(coded):
        return -1
    for i in range(count):
        numbers[i] = 0
    for plane in range(low):
        source = coded[1 + plane * count :]
        for i in range(count):
            numbers[i] |= np.uint32(source[i]) << 8 * plane
    for first in range(0, count if high else 0, 64):
        some, bits = numbers[first : first + 64], np.uint64(0)
        for byte in range((len(some) + 7) // 8):
            bits |= np.uint64(element(bitmap, first // 8 + byte)) << np.uint64(8 * byte)
        while bits:
            large = np.uint64(trailing_zeros(bits))
            bits &= bits - np.uint64(1)
            if large >= len(some) or at + high > len(bitmap):
                return -1
            for byte in range(low, low + high):
                some[large] |= np.uint32(element(bitmap, at)) << 8 * byte
                at += 1
    return int(1 + low * count + at)


@inlined
def _widths(numbers: Numbers) -> tuple[int, int]:
    """The low and high widths that take the least room."""
    over_0 = over_1 = over_2 = over_3 = 0  # numbers that need more than so many bytes
    for i in range(len(numbers)):
        over_0 += numbers[i] > 0
        over_1 += numbers[i] > 0xFF
        over_2 += numbers[i] > 0xFFFF
        over_3 += numbers[i] > 0xFFFFFF
    count, large = len(numbers), (over_0, over_1, over_2, over_3)
    width = int(over_0 > 0) + int(over_1 > 0) + int(over_2 > 0) + int(over_3 > 0)
    best, least = width, width * count
    for low in range(width):
        size = low * count + (count + 7) // 8 + (width - low) * large[low]
        if size < least:
            best, least = low, size
    return best, width - best
