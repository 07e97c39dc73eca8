"""Table look-ups and packing of 16 int32 lanes within registers, with no gather.

The instructions differ from CPU to CPU, and the results do not.
"""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.core.registry import cpu_target

from farspan.kernels.lanes import LANES
from farspan.kernels.vectors import (
    Vector,
    address_of,
    call_llvm,
    joined,
    operation,
    shuffled,
    split,
)

# The upper bytes of an index for `byte_at`, and the first of the indices whose result is 0.
BYTE_INDEX, NO_BYTE = -0x7F7F8000, -0x7F7F7F80

_FEATURES = cpu_target.target_context.codegen().magic_tuple()[2].split(",")
_AVX512, _AVX2 = "+avx512bw" in _FEATURES, "+avx2" in _FEATURES
_HALF = LANES // 2
_INTS = Vector(types.int32, LANES)
_I8, _I16, _I32, _I64 = (ir.IntType(bits) for bits in (8, 16, 32, 64))

_MASKS = np.arange(256)[:, None] >> np.arange(_HALF) & 1
_EXPANSIONS = np.cumsum(_MASKS, axis=1) - _MASKS
_REVERSED_PACKINGS = _HALF - 1 - np.argsort(-_MASKS[:, ::-1], axis=1, kind="stable")


def _load(builder: Any, address: Any, element: Any, lanes: int) -> Any:
    pointer = builder.bitcast(address, ir.VectorType(element, lanes).as_pointer())
    return builder.load(pointer, align=1)


def _permuted(builder: Any, source: Any, indices: Any) -> Any:
    """source[indices], with the indices taken modulo its length."""
    lanes, kind = source.type.count, indices.type
    if source.type.element == _I32 and _AVX2:
        name = "llvm.x86.avx2.permd" if lanes == _HALF else "llvm.x86.avx512.permvar.si.512"
        return call_llvm(builder, name, kind, source, indices)
    indices = builder.and_(indices, kind([lanes - 1] * kind.count))
    result = ir.VectorType(source.type.element, kind.count)(None)
    for lane in map(_I32, range(kind.count)):
        picked = builder.extract_element(source, builder.extract_element(indices, lane))
        result = builder.insert_element(result, picked, lane)
    return result


def _bits(builder: Any, mask: Any) -> Any:
    return builder.zext(builder.bitcast(mask, ir.IntType(mask.type.count)), _I64)


def _order(builder: Any, name: str, orders: Any, mask: Any) -> Any:
    """The row of a table of permutations that eight lanes of a mask select."""
    constant = ir.ArrayType(_I8, orders.size)(bytearray(orders.astype(np.uint8).tobytes()))
    table = builder.module.globals.get(name) or cgutils.global_constant(
        builder.module, name, constant
    )
    row = builder.gep(table, [_I64(0), builder.mul(_bits(builder, mask), _I64(_HALF))])
    return builder.zext(_load(builder, row, _I8, _HALF), ir.VectorType(_I32, _HALF))


@operation
def count_lanes(_: Any, mask: Any) -> Any:
    """The number of lanes in which a comparison held."""
    return types.int64(mask), lambda _, builder, __, given: builder.ctpop(_bits(builder, given[0]))


@operation
def byte_at(_: Any, table: Any, offset: Any, indices: Any) -> Any:
    """table[offset + i] of a byte array, for indices `BYTE_INDEX` + i with i below 16."""

    def build(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        source = _load(builder, address_of(context, builder, table, *arguments[:2]), _I8, 16)
        indices, kind = arguments[2], arguments[2].type
        if not _AVX2:
            found = builder.zext(_permuted(builder, source, indices), kind)
            none = builder.icmp_signed(">=", indices, kind([NO_BYTE] * LANES))
            return builder.select(none, kind(None), found)
        lanes, name = (LANES, "avx512.pshuf.b.512") if _AVX512 else (_HALF, "avx2.pshuf.b")
        source = shuffled(builder, source, source, np.arange(4 * lanes) % 16)
        parts = [
            call_llvm(builder, f"llvm.x86.{name}", source.type, source, own)
            for own in (builder.bitcast(p, source.type) for p in split(builder, indices, lanes))
        ]
        return joined(builder, [builder.bitcast(p, ir.VectorType(_I32, lanes)) for p in parts])

    return _INTS(table, types.intp, _INTS), build


@operation
def int_at(_: Any, table: Any, offset: Any, indices: Any) -> Any:
    """table[offset + indices % 16] of an int32 array."""

    def build(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        source = _load(builder, address_of(context, builder, table, *arguments[:2]), _I32, LANES)
        if _AVX512 or not _AVX2:
            return _permuted(builder, source, arguments[2])
        parts = []
        for own in split(builder, arguments[2], _HALF):
            low, high = (_permuted(builder, half, own) for half in split(builder, source, _HALF))
            upper = builder.shl(own, own.type([28] * _HALF))
            parts.append(builder.select(builder.icmp_signed("<", upper, own.type(None)), high, low))
        return joined(builder, parts)

    return _INTS(table, types.intp, _INTS), build


@operation
def expand(_: Any, words: Any, offset: Any, mask: Any) -> Any:
    """The uint16 words from `offset` on, in the mask's lanes. The others hold anything.

    It reads up to 16 words.
    """

    def build(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        address, parts = address_of(context, builder, words, *arguments[:2]), []
        if _AVX512:
            kind = ir.VectorType(_I32, LANES)
            source = builder.zext(_load(builder, address, _I16, LANES), kind)
            name = "llvm.x86.avx512.mask.expand.v16i32"
            return call_llvm(builder, name, kind, source, source, arguments[2])
        for own in split(builder, arguments[2], _HALF):
            source = builder.zext(_load(builder, address, _I16, _HALF), ir.VectorType(_I32, _HALF))
            order = _order(builder, "expansions", _EXPANSIONS, own)
            parts.append(_permuted(builder, source, order))
            address = builder.gep(address, [builder.ctpop(_bits(builder, own))])
        return joined(builder, parts)

    return _INTS(words, types.intp, mask), build


@operation
def store_reversed(_: Any, words: Any, offset: Any, vector: Any, mask: Any) -> Any:
    """Write the mask's lanes as uint16, the last first. Up to 16 words are overwritten."""

    def build(context: Any, builder: Any, _: Any, arguments: Any) -> None:
        address = address_of(context, builder, words, *arguments[:2])
        halves = zip(*(split(builder, each, _HALF)[::-1] for each in arguments[2:]), strict=True)
        for values, own in halves:
            order = _order(builder, "reversed_packings", _REVERSED_PACKINGS, own)
            packed = builder.trunc(_permuted(builder, values, order), ir.VectorType(_I16, _HALF))
            builder.store(packed, builder.bitcast(address, packed.type.as_pointer()), align=1)
            address = builder.gep(address, [builder.ctpop(_bits(builder, own))])

    return types.void(words, types.intp, _INTS, mask), build
