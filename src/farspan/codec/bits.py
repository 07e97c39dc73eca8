"""Reads and writes bit fields in a byte buffer, singly or a vector at a time.

Bits fill each byte from its low end, and positions count bits. An access takes up to 68 bytes,
so buffers have that much to spare. A writer carries its last, unfinished byte as `pending`.
"""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.cpython.unsafe.numbers import leading_zeros

from farspan.kernels.jit import Array, inlined
from farspan.kernels.lanes import LANES, last_lane, running_sums
from farspan.kernels.vectors import Vector, address_of, call_llvm, operation, store, suffix

_WORD_BITS = 56  # that can be written at any position in one go
_WORDS = Vector(types.int64, LANES)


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


@operation
def _bits_from(_: Any, buffer: Any, offset: Any, places: Any) -> Any:
    """The 32 bits at each of `places`, which count bits from byte `offset` and are below 512."""

    def build(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        kind, halves = arguments[2].type, []
        indices = builder.lshr(arguments[2], ir.Constant(kind, [5] * LANES))
        for skip in (4, 0):
            at = builder.add(arguments[1], arguments[1].type(skip))
            address = address_of(context, builder, buffer, arguments[0], at)
            source = builder.load(builder.bitcast(address, kind.as_pointer()), align=1)
            half = ir.Constant(kind, None)
            for lane in map(kind.element, range(LANES)):  # LLVM turns this into one permutation
                picked = builder.extract_element(source, builder.extract_element(indices, lane))
                half = builder.insert_element(half, picked, lane)
            halves.append(half)
        return call_llvm(builder, f"llvm.fshr.{suffix(places)}", kind, *halves, arguments[2])

    return places(buffer, types.intp, places), build


@operation
def _join(_: Any, fields: Any, shifts: Any) -> Any:
    """One word that holds every lane's field, shifted to the left."""

    def build(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        wide = context.get_value_type(_WORDS)
        placed = builder.shl(*(builder.zext(argument, wide) for argument in arguments))
        return call_llvm(builder, f"llvm.vector.reduce.or.{suffix(_WORDS)}", wide.element, placed)

    return types.int64(fields, shifts), build


@inlined
def bit_length(value: int) -> Any:
    return 64 - leading_zeros(np.int64(value))


@inlined
def bits_at(buffer: Array, position: int) -> Any:
    """At least 57 bits from `position` on."""
    return _load_word(buffer, position >> 3) >> (position & 7)


@inlined
def append(buffer: Array, position: int, pending: int, field: int, count: int) -> tuple[int, int]:
    """Write a field of `count` bits. Returns the next position and pending bits."""
    pending |= field << (position & 7)
    _store_word(buffer, position >> 3, pending)
    return position + count, pending >> ((position & 7) + count & ~7)


@inlined
def append_lanes(
    buffer: Array, position: int, pending: int, fields: Any, counts: Any, scratch: Array
) -> Any:
    """Like `append`, for each lane in turn. `scratch` holds two vectors."""
    ends = running_sums(counts)
    if last_lane(ends) <= _WORD_BITS:
        return append(buffer, position, pending, _join(fields, ends - counts), last_lane(ends))
    store(scratch, 0, fields)
    store(scratch, LANES, counts)
    for lane in range(LANES):
        position, pending = append(buffer, position, pending, scratch[lane], scratch[LANES + lane])
    return position, pending


@inlined
def take_lanes(buffer: Array, end: int, counts: Any) -> tuple[int, Any]:
    """Undo the `append_lanes` that ended at `end`. Returns where it began, and the fields."""
    ends = running_sums(counts)
    start = end - last_lane(ends)
    fields = _bits_from(buffer, start >> 3, ends - counts + (start & 7))
    return start, fields & (1 << counts) - 1
