"""Reads and writes bit fields in a byte buffer.

Bits fill each byte from its low end, and positions count bits. An access takes 8 bytes, so buffers
have that much to spare.
"""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.cpython.unsafe.numbers import leading_zeros

from farspan.kernels.jit import Array, inlined
from farspan.kernels.vectors import address_of, operation


def _word_address(context: Any, builder: Any, array: Any, arguments: Any) -> Any:
    address = address_of(context, builder, array, *arguments[:2])
    return builder.bitcast(address, ir.IntType(64).as_pointer())


@operation
def _load_word(_: Any, array: Any, offset: Any) -> Any:
    """The 64-bit integer that starts at any offset of a byte array."""

    def build(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        return builder.load(_word_address(context, builder, array, arguments), align=1)

    return types.int64(array, types.intp), build


@operation
def _store_word(_: Any, array: Any, offset: Any, word: Any) -> Any:
    """Write a 64-bit integer at any offset of a byte array."""

    def build(context: Any, builder: Any, _: Any, arguments: Any) -> None:
        builder.store(arguments[2], _word_address(context, builder, array, arguments), align=1)

    return types.void(array, types.intp, types.int64), build


@inlined
def bit_length(value: int) -> Any:
    return 64 - leading_zeros(np.int64(value))


@inlined
def bits_at(buffer: Array, position: int) -> Any:
    """At least 57 bits from `position` on."""
    return _load_word(buffer, position >> 3) >> (position & 7)


@inlined
def put_bits(buffer: Array, position: int, field: int) -> None:
    """Write up to 56 bits, and clear some after them."""
    kept = buffer[position >> 3] & (1 << (position & 7)) - 1
    _store_word(buffer, position >> 3, kept | field << (position & 7))
