"""The front of a payload: step codes and token weights, as exponential Golomb numbers."""

from typing import Any

import numpy as np

from farspan.codec.ans import CONTEXTS, TOKENS
from farspan.codec.bits import append, bit_length, bits_at
from farspan.codec.steps import HIGHEST_CODE, LOWEST_CODE
from farspan.kernels.jit import Array, inlined, kernel

MAX_NUMBER_BYTES = 6

_MAX_PREFIX_BITS = 16


@kernel
def _put(buffer: Array, position: int, number: int, order: int) -> int:
    shifted = number + (1 << order)
    low_bits = bit_length(shifted) - 1
    prefix = low_bits - order
    code = ((shifted - (1 << low_bits)) << 1 | 1) << prefix
    kept = buffer[position >> 3] & ((1 << (position & 7)) - 1)
    return int(append(buffer, position, kept, code, prefix + 1 + low_bits)[0])


@kernel
def _get(buffer: Array, position: int, order: int) -> tuple[int, int]:
    """A number and the position after it. Nonsense moves the position to the buffer's end."""
    end = 8 * (len(buffer) - 8)
    bits = bits_at(buffer, position)
    prefix = bit_length(bits & -bits) - 1
    low_bits = prefix + order
    if prefix < 0 or low_bits > _MAX_PREFIX_BITS:
        return 0, end
    number = (bits >> prefix + 1 & (1 << low_bits) - 1) + (1 << low_bits) - (1 << order)
    return number, min(position + prefix + 1 + low_bits, end)


@inlined
def _order_after(weight: int) -> Any:
    return max(0, bit_length(weight) - 2)


@kernel
def weigh(counts: Array) -> None:
    """Turn token counts into weights: half their square roots, which is as exact as they are."""
    for context in range(CONTEXTS):
        for token in range(TOKENS):
            counts[context, token] = (np.int64(np.sqrt(counts[context, token])) + 1) >> 1


@kernel
def write(buffer: Array, codes: Array, weights: Array) -> int:
    """Write the header at the start of `buffer`. Returns its length in bytes."""
    position, previous = np.int64(0), 0
    for code in codes:
        change = code - previous
        position, previous = (
            _put(buffer, position, abs(2 * change) - (change < 0), np.int64(1)),
            code,
        )
    first = 0
    for context in range(CONTEXTS):
        used = TOKENS
        while used and weights[context, used - 1] == 0:
            used -= 1
        position, previous = _put(buffer, position, used, np.int64(0)), first
        for token in range(used):
            position = _put(buffer, position, weights[context, token], _order_after(previous))
            previous = weights[context, token]
        first = weights[context, 0]
    return int(position + 7) >> 3


@kernel
def read(buffer: Array, start: int, codes: Array, weights: Array) -> int:
    """Read the header from byte `start`. Returns the byte after it, or -1 if it is nonsense."""
    position, previous = 8 * start, 0
    for j in range(len(codes)):
        number, position = _get(buffer, position, np.int64(1))
        previous += (number >> 1) ^ -(number & 1)
        if not LOWEST_CODE <= previous <= HIGHEST_CODE:
            return -1
        codes[j] = previous
    first = 0
    for context in range(CONTEXTS):
        used, position = _get(buffer, position, np.int64(0))
        if used > TOKENS:
            return -1
        previous = first
        for token in range(used):
            previous, position = _get(buffer, position, _order_after(previous))
            weights[context, token] = previous
        first = weights[context, 0]
    return (position + 7) >> 3
