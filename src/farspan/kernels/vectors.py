"""Explicit SIMD for numba: a vector value that lives in registers, and operations on it.

Lanes never mix, and `multiply_add` rounds once on every CPU, so results do not depend on the
width of the machine's registers. Arrays are contiguous, offsets count elements from their start,
and nothing is bounds-checked.
"""

from collections.abc import Iterable
from functools import wraps
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, models, register_model

from farspan.kernels.jit import LINE_BYTES, Array, Compiled, inlined

_I32 = ir.IntType(32)
# Arrays that stand for their types.
INT8, INT16, INT32, INT64 = (np.zeros(1, f"i{size}") for size in (1, 2, 4, 8))
UINT8, UINT16, UINT32, FLOAT32, FLOAT64 = (np.zeros(1, t) for t in ("u1", "u2", "u4", "f4", "f8"))


class Vector(types.Type):  # type: ignore[misc]
    """numba's type for `lanes` numbers of type `dtype`."""

    def __init__(self, dtype: Any, lanes: int) -> None:
        self.dtype, self.lanes = dtype, lanes
        super().__init__(f"Vector({dtype}, {lanes})")


@register_model(Vector)
class _VectorModel(models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, vector: Vector) -> None:
        lanes = vector.lanes & -vector.lanes
        piece = ir.VectorType(manager.lookup(vector.dtype).get_value_type(), lanes)
        pieces = piece if lanes == vector.lanes else ir.ArrayType(piece, vector.lanes // lanes)
        super().__init__(manager, vector, pieces)


def type_of(context: Any, vector: Vector) -> Any:
    return ir.VectorType(context.get_value_type(vector.dtype), vector.lanes)


def shuffled(builder: Any, first: Any, second: Any, order: Iterable[int]) -> Any:
    lanes = [int(lane) for lane in order]
    return builder.shuffle_vector(first, second, ir.VectorType(_I32, len(lanes))(lanes))


def split(builder: Any, value: Any, lanes: int) -> list[Any]:
    lows = range(0, value.type.count, lanes)
    return [shuffled(builder, value, value, range(low, low + lanes)) for low in lows]


def joined(builder: Any, parts: list[Any]) -> Any:
    """Vectors of one type, end to end."""
    lanes = len(parts) * parts[0].type.count
    while len(parts) > 1:
        pairs = zip(parts[::2], [*parts[1::2], parts[-1]], strict=False)
        parts = [shuffled(builder, a, b, range(2 * a.type.count)) for a, b in pairs]
    return shuffled(builder, parts[0], parts[0], range(lanes))


def in_one_piece(build: Compiled) -> Compiled:
    """Let a builder of code take and give whole vectors.

    They are held in pieces of a power of two, as LLVM carries others round a loop lane by lane.
    """

    def outer(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        whole = [
            joined(builder, cgutils.unpack_tuple(builder, value))
            if isinstance(kind, Vector) and isinstance(value.type, ir.ArrayType)
            else value
            for kind, value in zip(signature.args, arguments, strict=True)
        ]
        result, kind = build(context, builder, signature, whole), signature.return_type
        if isinstance(kind, Vector) and kind.lanes & kind.lanes - 1:
            return cgutils.pack_array(builder, split(builder, result, kind.lanes & -kind.lanes))
        return result

    return outer


def operation(typer: Compiled) -> Compiled:
    """Declare an operation: `typer` returns its signature and a builder of its code."""

    @wraps(typer)
    def typed(*arguments: Any) -> Any:
        signature, build = typer(*arguments)
        return signature, in_one_piece(build)

    declared: Compiled = intrinsic(prefer_literal=True)(typed)
    return declared


def address_of(context: Any, builder: Any, array_type: Any, array: Any, offset: Any) -> Any:
    return builder.gep(context.make_array(array_type)(context, builder, array).data, [offset])


def call_llvm(builder: Any, name: str, result: Any, *arguments: Any) -> Any:
    signature = ir.FunctionType(result, [argument.type for argument in arguments])
    return builder.call(cgutils.get_or_insert_function(builder.module, signature, name), arguments)


def suffix(vector: Vector) -> str:
    return f"v{vector.lanes}{vector.dtype.name[0]}{vector.dtype.bitwidth}"


def spread(builder: Any, value: Any, lanes: int) -> Any:
    empty = ir.Constant(ir.VectorType(value.type, lanes), None)
    first = builder.insert_element(empty, value, _I32(0))
    return builder.shuffle_vector(first, empty, ir.Constant(ir.VectorType(_I32, lanes), None))


def _first_lanes(builder: Any, count: Any, lanes: int) -> Any:
    numbers = ir.Constant(ir.VectorType(_I32, lanes), list(range(lanes)))
    return builder.icmp_signed("<", numbers, spread(builder, builder.trunc(count, _I32), lanes))


def _vector_of(array: Any, size_bytes: Any) -> Vector:
    return Vector(array.dtype, max(1, 8 * size_bytes.literal_value // array.dtype.bitwidth))


@operation
def item_bytes(_: Any, array: Any) -> Any:
    """array.itemsize, as a constant that the compiler can see."""
    size_bytes = array.dtype.bitwidth // 8
    return types.intp(array), lambda context, *_: context.get_constant(types.intp, size_bytes)


def _load(array: Any, vector: Vector, size: Any) -> Any:
    def build(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        address = address_of(context, builder, array, *arguments[:2])
        pointer = builder.bitcast(address, type_of(context, vector).as_pointer())
        return builder.load(pointer, align=1)

    return vector(array, types.intp, size), build


@operation
def load(_: Any, array: Any, offset: Any, size_bytes: Any) -> Any:
    """The vector of `size_bytes` (a constant) at `offset`. It has at least one lane."""
    return _load(array, _vector_of(array, size_bytes), size_bytes)


@operation
def load_lanes(_: Any, array: Any, offset: Any, lanes: Any) -> Any:
    """Like `load`, with the size in lanes."""
    return _load(array, Vector(array.dtype, lanes.literal_value), lanes)


@operation
def store(_: Any, array: Any, offset: Any, vector: Any) -> Any:
    """Write a vector at `offset`."""

    def build(context: Any, builder: Any, _: Any, arguments: Any) -> None:
        address, value = address_of(context, builder, array, *arguments[:2]), arguments[2]
        builder.store(value, builder.bitcast(address, value.type.as_pointer()), align=1)

    return types.void(array, types.intp, vector), build


def _load_first(array: Any, vector: Vector, size: Any) -> Any:
    def build(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        address = address_of(context, builder, array, *arguments[:2])
        mask = _first_lanes(builder, arguments[3], vector.lanes)
        zeros = ir.Constant(type_of(context, vector), None)
        name = f"llvm.masked.load.{suffix(vector)}.p0"
        return call_llvm(builder, name, zeros.type, address, _I32(1), mask, zeros)

    return vector(array, types.intp, size, types.intp), build


@operation
def load_first(_: Any, array: Any, offset: Any, size_bytes: Any, count: Any) -> Any:
    """Like `load`, but lanes from `count` on are zero, and their memory is not touched."""
    return _load_first(array, _vector_of(array, size_bytes), size_bytes)


@operation
def load_first_lanes(_: Any, array: Any, offset: Any, lanes: Any, count: Any) -> Any:
    """Like `load_first`, with the size in lanes."""
    return _load_first(array, Vector(array.dtype, lanes.literal_value), lanes)


@operation
def store_first(_: Any, array: Any, offset: Any, vector: Any, count: Any) -> Any:
    """Like `store`, for the first `count` lanes only."""

    def build(context: Any, builder: Any, _: Any, arguments: Any) -> None:
        address = address_of(context, builder, array, *arguments[:2])
        mask = _first_lanes(builder, arguments[3], vector.lanes)
        name = f"llvm.masked.store.{suffix(vector)}.p0"
        call_llvm(builder, name, ir.VoidType(), arguments[2], address, _I32(1), mask)

    return types.void(array, types.intp, vector, types.intp), build


@operation
def multiply_add(_: Any, factor: Any, vector: Any, total: Any) -> Any:
    """factor * vector + total for a scalar factor, rounded once."""

    def build(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        factors = spread(builder, arguments[0], vector.lanes)
        return call_llvm(
            builder, f"llvm.fma.{suffix(vector)}", factors.type, factors, *arguments[1:]
        )

    return vector(vector.dtype, vector, vector), build


def _prefetch(locality: int) -> Compiled:
    def typer(_: Any, array: Any, offset: Any) -> Any:
        def build(context: Any, builder: Any, _: Any, arguments: Any) -> None:
            address = address_of(context, builder, array, *arguments)
            pointer, read, data = builder.bitcast(address, cgutils.voidptr_t), _I32(0), _I32(1)
            call_llvm(
                builder, "llvm.prefetch.p0", ir.VoidType(), pointer, read, _I32(locality), data
            )

        return types.void(array, types.intp), build

    return operation(typer)


# Ask for the cache line at an offset, which may lie outside the array. The L2 cache can wait for
# more lines at once, so it suits random rows from main memory.
prefetch, prefetch_to_l2 = _prefetch(3), _prefetch(2)


@operation
def array_at(_: Any, address: Any, like: Any) -> Any:
    """The array that starts at `address`, with the type and the shape of `like`."""

    def build(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        array = context.make_array(like)(context, builder, arguments[1])
        array.data = builder.inttoptr(arguments[0], array.data.type)
        return array._getvalue()

    return like(types.int64, like), build


@operation
def blank(_: Any, like: Any, lanes: Any) -> Any:
    """`lanes` (a constant) zeros of the type of the array `like`."""
    vector = Vector(like.dtype, lanes.literal_value)
    return vector(like, lanes), lambda context, *_: type_of(context, vector)(None)


@operation
def load_span(_: Any, array: Any, offset: Any, count: Any, half: Any) -> Any:
    """The first and the last `half` (a constant) of the `count` elements at `offset`.

    The two overlap unless `count` is twice `half`, so one compiled loop serves many lengths of
    row, with no mask and no access beyond the row.
    """
    vector = Vector(array.dtype, 2 * half.literal_value)

    def build(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        halves = [
            builder.load(p, align=1) for p in _halves(context, builder, array, vector, arguments)
        ]
        return shuffled(builder, halves[0], halves[1], range(vector.lanes))

    return vector(array, types.intp, types.intp, half), build


@operation
def store_span(_: Any, array: Any, offset: Any, count: Any, vector: Any) -> Any:
    """The reverse of `load_span`."""
    half = vector.lanes // 2

    def build(context: Any, builder: Any, _: Any, arguments: Any) -> None:
        pointers, value = _halves(context, builder, array, vector, arguments), arguments[3]
        for low, pointer in zip((0, half), pointers, strict=True):
            builder.store(shuffled(builder, value, value, range(low, low + half)), pointer, align=1)

    return types.void(array, types.intp, types.intp, vector), build


def _halves(context: Any, builder: Any, array: Any, vector: Vector, arguments: Any) -> list[Any]:
    half, count = vector.lanes // 2, arguments[2]
    first = address_of(context, builder, array, *arguments[:2])
    last = builder.gep(first, [builder.sub(count, count.type(half))])
    pointer = type_of(context, Vector(array.dtype, half)).as_pointer()
    return [builder.bitcast(address, pointer) for address in (first, last)]


@operation
def converted(_: Any, vector: Any, like: Any) -> Any:
    """A vector in the type of the array `like`. Integers wrap. Floats round, and must fit."""
    source, result = vector.dtype, Vector(like.dtype, vector.lanes)

    def build(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        value, kind = arguments[0], type_of(context, result)
        wider = like.dtype.bitwidth > source.bitwidth
        if isinstance(like.dtype, types.Float):
            if isinstance(source, types.Integer):
                return builder.sitofp(value, kind)
            return (builder.fpext if wider else builder.fptrunc)(value, kind)
        if isinstance(source, types.Float):
            whole = Vector(max(like.dtype, types.int32), vector.lanes)
            name = f"llvm.lrint.{suffix(whole)}.{suffix(vector)}"
            return builder.trunc(call_llvm(builder, name, type_of(context, whole), value), kind)
        extend = builder.sext if source.signed else builder.zext
        return (extend if wider else builder.trunc)(value, kind)

    return result(vector, like), build


@operation
def lane_or(_: Any, vector: Any) -> Any:
    """The bits that are set in any lane."""

    def build(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        name = f"llvm.vector.reduce.or.{suffix(vector)}"
        return call_llvm(builder, name, context.get_value_type(vector.dtype), arguments[0])

    return vector.dtype(vector), build


@operation
def clamped(_: Any, number: Any, limit: Any) -> Any:
    """A float64 that is cut to the limit either way, without a branch. NaN becomes the limit."""

    def build(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        below = call_llvm(builder, "llvm.minnum.f64", ir.DoubleType(), *arguments)
        return call_llvm(builder, "llvm.maxnum.f64", below.type, below, builder.fneg(arguments[1]))

    return types.float64(types.float64, types.float64), build


@inlined
def append(array: Array, place: int, value: Any) -> None:
    """Write to one of more streams than the CPU can follow, and ask for its next cache line."""
    array[np.uint64(place)] = value
    prefetch_to_l2(array, np.int64(place) + LINE_BYTES // item_bytes(array))


@operation
def only_if(_: Any, condition: Any, vector: Any) -> Any:
    """The vector or else zeros, without a branch."""

    def build(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        kind = ir.VectorType(ir.IntType(vector.dtype.bitwidth), vector.lanes)
        mask = spread(builder, builder.sext(arguments[0], kind.element), vector.lanes)
        return builder.bitcast(
            builder.and_(builder.bitcast(arguments[1], kind), mask), arguments[1].type
        )

    return vector(types.boolean, vector), build
