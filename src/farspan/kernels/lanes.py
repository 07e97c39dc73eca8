"""Lane-by-lane arithmetic on vectors of float32 or int32.

Importing this gives vectors the operators + - * & | ^ << >> < and >. A scalar operand is
converted to the vector's type and repeated. Every operation is exact or correctly rounded.
"""

import operator
from typing import Any

from llvmlite import ir
from numba import types
from numba.extending import lower_builtin, type_callable

from farspan.kernels.jit import Compiled
from farspan.kernels.vectors import Vector, address_of, call_llvm, operation, spread, suffix

LANES = 16

_INSTRUCTIONS = {  # for integers, for floats
    operator.add: ("add", "fadd"),
    operator.sub: ("sub", "fsub"),
    operator.mul: ("mul", "fmul"),
    operator.and_: ("and_", None),
    operator.or_: ("or_", None),
    operator.xor: ("xor", None),
    operator.lshift: ("shl", None),
    operator.rshift: ("lshr", None),
}
_COMPARISONS = {operator.lt: "<", operator.gt: ">"}
_INTS, _FLOATS = Vector(types.int32, LANES), Vector(types.float32, LANES)
_MASK = Vector(types.boolean, LANES)


def _common(*operands: Any) -> Any:
    vectors = {operand for operand in operands if isinstance(operand, Vector)}
    return vectors.pop() if len(vectors) == 1 else None


def _as_vectors(context: Any, builder: Any, vector: Vector, kinds: Any, values: Any) -> list[Any]:
    return [
        value
        if kind == vector
        else spread(builder, context.cast(builder, value, kind, vector.dtype), LANES)
        for kind, value in zip(kinds, values, strict=True)
    ]


def _define(function: Any) -> None:
    def typer(left: Any, right: Any) -> Any:
        vector = _common(left, right)
        return _MASK if vector and function in _COMPARISONS else vector

    def build(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        vector = _common(*signature.args)
        operands = _as_vectors(context, builder, vector, signature.args, arguments)
        if function in _COMPARISONS:
            compare = builder.fcmp_ordered if vector == _FLOATS else builder.icmp_signed
            return compare(_COMPARISONS[function], *operands)
        return getattr(builder, _INSTRUCTIONS[function][vector == _FLOATS] or "")(*operands)

    type_callable(function)(lambda _: typer)
    for kinds in ((Vector, Vector), (Vector, types.Number), (types.Number, Vector)):
        lower_builtin(function, *kinds)(build)


for _function in (*_INSTRUCTIONS, *_COMPARISONS):
    _define(_function)


@operation
def where(_: Any, mask: Any, chosen: Any, other: Any) -> Any:
    """`chosen` in the lanes where a comparison held, and `other` in the rest."""
    vector = _common(chosen, other) or _INTS

    def build(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        options = _as_vectors(context, builder, vector, signature.args[1:], arguments[1:])
        return builder.select(arguments[0], *options)

    return vector(mask, chosen, other), build


def _extreme(comparison: str) -> Compiled:
    def typer(_: Any, left: Any, right: Any) -> Any:
        vector = _common(left, right)

        def build(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            pair = _as_vectors(context, builder, vector, signature.args, arguments)
            compare = builder.fcmp_ordered if vector == _FLOATS else builder.icmp_signed
            return builder.select(compare(comparison, *pair), *pair)

        return vector(left, right), build

    return operation(typer)


def _unary(source: Any, result: Any, emit: Compiled) -> Compiled:
    def build(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        return emit(builder, arguments[0], context.get_value_type(result))

    return operation(lambda _, value: (result(source), build))


def _llvm(name: str, source: Vector, result: Any) -> Compiled:
    full_name = f"llvm.{name}.{suffix(source)}"
    return _unary(source, result, lambda builder, x, kind: call_llvm(builder, full_name, kind, x))


minimum, maximum = _extreme("<"), _extreme(">")
absolute, square_root = _llvm("fabs", _FLOATS, _FLOATS), _llvm("sqrt", _FLOATS, _FLOATS)
lane_sum = _llvm("vector.reduce.add", _INTS, types.int32)
lane_max = _llvm("vector.reduce.smax", _INTS, types.int32)
to_int = _unary(_FLOATS, _INTS, ir.IRBuilder.fptosi)  # towards zero; the value must fit
to_float = _unary(_INTS, _FLOATS, ir.IRBuilder.sitofp)
bits_of = _unary(_FLOATS, _INTS, ir.IRBuilder.bitcast)
from_bits = _unary(_INTS, _FLOATS, ir.IRBuilder.bitcast)
repeated = _unary(types.int32, _INTS, lambda builder, value, _: spread(builder, value, LANES))


def _word_address(context: Any, builder: Any, array: Any, arguments: Any) -> Any:
    address = address_of(context, builder, array, *arguments[:2])
    return builder.bitcast(address, ir.IntType(64).as_pointer())


@operation
def load_word(_: Any, array: Any, offset: Any) -> Any:
    """The 64-bit integer that starts at any offset of a byte array."""

    def build(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        return builder.load(_word_address(context, builder, array, arguments), align=1)

    return types.int64(array, types.intp), build


@operation
def store_word(_: Any, array: Any, offset: Any, word: Any) -> Any:
    """Write a 64-bit integer at any offset of a byte array."""

    def build(context: Any, builder: Any, _: Any, arguments: Any) -> None:
        builder.store(arguments[2], _word_address(context, builder, array, arguments), align=1)

    return types.void(array, types.intp, types.int64), build
