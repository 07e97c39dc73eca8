"""Strings of bits for kernels: counting, packing, and choosing lanes by them."""

from typing import Any

from llvmlite import ir
from numba import types

from farspan.kernels.dots import FEATURES
from farspan.kernels.vectors import address_of, call_llvm, operation, spread

_I32, _I64 = ir.IntType(32), ir.IntType(64)


@operation
def ones_in(_: Any, word: Any) -> Any:
    """The number of bits that are set."""

    def build(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        return call_llvm(builder, "llvm.ctpop.i64", _I64, arguments[0])

    return types.int64(types.int64), build


@operation
def lowest_one(_: Any, word: Any) -> Any:
    """The position of the lowest bit that is set. There must be one."""

    def build(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        return call_llvm(builder, "llvm.cttz.i64", _I64, arguments[0], ir.IntType(1)(1))

    return types.int64(types.int64), build


@operation
def word_at(_: Any, array: Any, offset: Any) -> Any:
    """The eight bytes at `offset`, as one number."""

    def build(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        address = address_of(context, builder, array, *arguments)
        return builder.load(builder.bitcast(address, _I64.as_pointer()), align=1)

    return types.int64(array, types.intp), build


@operation
def put_word(_: Any, array: Any, offset: Any, word: Any) -> Any:
    """The reverse of `word_at`."""

    def build(context: Any, builder: Any, _: Any, arguments: Any) -> None:
        address = address_of(context, builder, array, *arguments[:2])
        builder.store(arguments[2], builder.bitcast(address, _I64.as_pointer()), align=1)

    return types.void(array, types.intp, types.int64), build


def _comparison(operator: str) -> Any:
    def typer(_: Any, vector: Any, number: Any) -> Any:
        def build(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
            numbers = spread(builder, arguments[1], vector.lanes)
            held = builder.icmp_unsigned(operator, arguments[0], numbers)
            return builder.zext(builder.bitcast(held, ir.IntType(vector.lanes)), _I64)

        return types.int64(vector, vector.dtype), build

    return operation(typer)


# A bit for each lane of a vector that is below a number, or that differs from it. None is negative.
bits_below, bits_unlike = _comparison("<"), _comparison("!=")


@operation
def permuted(_: Any, vector: Any, order: Any) -> Any:
    """vector[order], for eight lanes of int32."""

    def build(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        if "+avx2" in FEATURES:
            return call_llvm(builder, "llvm.x86.avx2.permd", arguments[0].type, *arguments)
        result = arguments[0].type(None)
        for lane in map(_I32, range(vector.lanes)):
            source = builder.extract_element(arguments[1], lane)
            value = builder.extract_element(arguments[0], source)
            result = builder.insert_element(result, value, lane)
        return result

    return vector(vector, order), build
