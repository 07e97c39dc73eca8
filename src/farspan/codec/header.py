"""The front of a payload: steps, runs and tokens, as exponential Golomb numbers."""

from typing import Any, NamedTuple

import numpy as np

from farspan.codec.bits import bit_length, bits_at, put_bits
from farspan.codec.contexts import CLASSES, CONTEXTS
from farspan.codec.steps import HIGHEST_CODE, LOWEST_CODE
from farspan.codec.tokens import MOST_EXTRA, TOKENS
from farspan.kernels.jit import Array, brief, inlined, kernel, small_zeros
from farspan.kernels.lanes import LANES

_MAX_NUMBER_BYTES = 5
_MAX_PREFIX_BITS = 16


class Header(NamedTuple):
    """All are int64."""

    codes: Array  # of each column's step
    starts: Array  # of the runs, and the end of the last
    offsets: Array  # of the runs
    class_weights: Array
    extras: Array  # (2 * CONTEXTS, TOKENS)
    weights: Array

    @staticmethod
    def blank(m: int) -> "Header":
        """Zeros, with room for as many runs as columns."""
        flat, tables = small_zeros(np.int64, 3 * m + 1 + CLASSES), (2, 2 * CONTEXTS, TOKENS)
        runs = flat[m : 2 * m + 1], flat[2 * m + 1 : -CLASSES]
        return Header(flat[:m], *runs, flat[-CLASSES:], *small_zeros(np.int64, *tables))

    def with_runs(self, runs: int) -> "Header":
        """Without the room that is left over."""
        return self._replace(starts=self.starts[: runs + 1], offsets=self.offsets[:runs])


def most_bytes(m: int) -> int:
    """That a header of m columns can take."""
    return _MAX_NUMBER_BYTES * (3 * m + CLASSES + 1 + 2 * CONTEXTS * (2 * TOKENS + 1))


@kernel
def _put(buffer: Array, position: int, number: int, order: int) -> int:
    shifted = number + (1 << order)
    low_bits = bit_length(shifted) - 1
    prefix = low_bits - order
    code = ((shifted - (1 << low_bits)) << 1 | 1) << prefix
    put_bits(buffer, position, code)
    return int(position + prefix + 1 + low_bits)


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


@inlined
def _put_signed(buffer: Array, position: int, number: int) -> Any:
    return _put(buffer, position, abs(2 * number) - (number < 0), np.int64(1))


@inlined
def _get_signed(buffer: Array, position: int) -> tuple[int, int]:
    number, position = _get(buffer, position, np.int64(1))
    return (number >> 1) ^ -(number & 1), position


@kernel
def _put_list(buffer: Array, position: int, numbers: Array) -> Any:
    """Numbers of like size, without the zeros at their end."""
    used, previous = len(numbers), 0
    while used and numbers[used - 1] == 0:
        used -= 1
    position = _put(buffer, position, used, np.int64(0))
    for number in numbers[:used]:
        position, previous = _put(buffer, position, number, _order_after(previous)), number
    return position


@kernel
def _get_list(buffer: Array, position: int, numbers: Array) -> Any:
    used, position = _get(buffer, position, np.int64(0))
    if used > len(numbers):
        return 8 * (len(buffer) - 8)
    previous = 0
    for index in range(used):
        previous, position = _get(buffer, position, _order_after(previous))
        numbers[index] = previous
    return position


@brief
def write(
    buffer: Array,
    codes: Array,
    starts: Array,
    offsets: Array,
    class_weights: Array,
    extras: Array,
    weights: Array,
) -> int:
    """Write a `Header` at the start of `buffer`. Returns its length in bytes, which is odd.

    That puts the stream on an even address.
    """
    position, previous = np.int64(0), 0
    for code in codes:
        position, previous = _put_signed(buffer, position, code - previous), code
    for run, offset in enumerate(offsets):
        position = _put(buffer, position, LANES - (starts[run + 1] - starts[run]), np.int64(0))
        position = _put_signed(buffer, position, offset)
    position = _put_list(buffer, position, class_weights)
    for table in range(len(weights)):
        position = _put_list(buffer, position, weights[table])
        if weights[table, 0]:
            position = _put_list(buffer, position, extras[table])
    put_bits(buffer, position, 0)
    return int(position + 7) >> 3 | 1


@brief
def read(
    buffer: Array,
    codes: Array,
    starts: Array,
    offsets: Array,
    class_weights: Array,
    extras: Array,
    weights: Array,
) -> tuple[int, int]:
    """Fill a blank `Header`. Returns its length in bytes and its runs, or 0 runs for nonsense."""
    position, previous, runs = np.int64(0), 0, 0
    for j in range(len(codes)):
        change, position = _get_signed(buffer, position)
        codes[j] = previous = previous + change
        if not LOWEST_CODE <= previous <= HIGHEST_CODE:
            return 0, 0
    while starts[runs] < len(codes):
        spare, position = _get(buffer, position, np.int64(0))
        offsets[runs], position = _get_signed(buffer, position)
        starts[runs + 1] = starts[runs] + LANES - spare
        runs += 1
        if spare >= LANES or starts[runs] > len(codes):
            return 0, 0
    position = _get_list(buffer, position, class_weights)
    for table in range(len(weights)):
        position = _get_list(buffer, position, weights[table])
        if weights[table, 0]:
            position = _get_list(buffer, position, extras[table])
        for token in range(1, TOKENS):
            if weights[table, token] and not weights[table, token - 1]:
                return 0, 0
        for extra in extras[table]:
            if extra > MOST_EXTRA:
                return 0, 0
    return (position + 7) >> 3 | 1, runs
