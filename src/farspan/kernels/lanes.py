"""Lane-by-lane arithmetic on vectors of float32 or int32, and sums and products of 64-bit ones.

Importing this gives vectors the operators + - * & | ^ << >> < and >. A scalar operand is
converted to the vector's type and repeated. Every operation is exact or correctly rounded.
"""

import operator
from typing import Any

from llvmlite import ir
from numba import types
from numba.extending import lower_builtin, type_callable

from farspan.kernels.jit import Compiled
from farspan.kernels.vectors import Vector, call_llvm, in_one_piece, operation, spread, suffix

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
        else spread(builder, context.cast(builder, value, kind, vector.dtype), vector.lanes)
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
        return getattr(
            builder, _INSTRUCTIONS[function][isinstance(vector.dtype, types.Float)] or ""
        )(*operands)

    type_callable(function)(lambda _: typer)
    for kinds in ((Vector, Vector), (Vector, types.Number), (types.Number, Vector)):
        lower_builtin(function, *kinds)(in_one_piece(build))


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
            real = isinstance(vector.dtype, types.Float)
            compare = builder.fcmp_ordered if real else builder.icmp_signed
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


lane_numbers = _unary(
    types.int32,
    _INTS,
    lambda builder, first, kind: builder.add(
        spread(builder, first, LANES), ir.Constant(kind, list(range(LANES)))
    ),
)
