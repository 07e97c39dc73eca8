"""Exact sums of int8 vectors times whole weights, two or four vectors at a time.

Both interleave their operands as x86 does, within blocks of 16 bytes. `for_pairs` and `for_quads`
arrange a vector beforehand, so that the sums come out in its own order.
"""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core.registry import cpu_target

from farspan.kernels.jit import Array, Compiled
from farspan.kernels.vectors import Vector, call_llvm, joined, operation, shuffled, split, spread

HAS_QUADS = "+avx512vnni" in cpu_target.target_context.codegen().magic_tuple()[2].split(",")
BIAS = 128  # that `for_pairs` adds to the low byte of each word

_I8, _I16, _I32 = (ir.IntType(bits) for bits in (8, 16, 32))


def _unpacked(count: int, size_bytes: int, high: int) -> Array:
    """The order of x86's punpck on two vectors of `count` elements."""
    first = np.arange(count).reshape(-1, 2, 8 // size_bytes)[:, high].ravel()
    return np.stack([first, first + count], axis=1).ravel()


def _unpack(builder: Any, a: Any, b: Any, kind: Any) -> list[Any]:
    count = a.type.count * a.type.element.width // kind.width
    a, b = (builder.bitcast(value, ir.VectorType(kind, count)) for value in (a, b))
    return [shuffled(builder, a, b, _unpacked(count, kind.width // 8, high)) for high in (0, 1)]


def _arranger(sources: Array, bias: int) -> Compiled:
    """`sources` names the byte, out of 64, that each lane of the sums is taken from."""

    def typer(_: Any, vector: Any) -> Any:
        def build(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
            order = np.add.outer(np.arange(0, vector.lanes, 64), np.argsort(sources)).ravel()
            value = shuffled(builder, arguments[0], arguments[0], order)
            return builder.xor(value, value.type([-bias, 0] * (vector.lanes // 2)))

        return vector(vector), build

    return operation(typer)


_WORDS = np.r_[_unpacked(32, 2, 0)[::2], _unpacked(32, 2, 1)[::2]]
for_pairs = _arranger(np.r_[2 * _WORDS, 2 * _WORDS + 1], BIAS)
for_quads = _arranger(np.arange(64).reshape(4, 4, 4).transpose(1, 0, 2).ravel(), 0)


@operation
def add_quad(_: Any, total: Any, a: Any, b: Any, c: Any, d: Any, weights: Any, marks: Any) -> Any:
    """total + the four vectors times the four unsigned bytes of `weights`. Needs `HAS_QUADS`.

    A vector is left out if its byte of `marks` is 255.
    """

    def build(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        words, block, terms = ir.VectorType(_I32, 16), ir.VectorType(_I8, 64), []
        factors, marks = (builder.bitcast(spread(builder, v, 16), block) for v in arguments[5:])
        marked = builder.icmp_signed("==", marks, block([-1] * 64))
        factors = builder.bitcast(builder.select(marked, block(None), factors), words)
        for a, b, c, d in zip(*(split(builder, v, 64) for v in arguments[1:5]), strict=True):
            for pair in zip(_unpack(builder, a, b, _I8), _unpack(builder, c, d, _I8), strict=True):
                terms += _unpack(builder, pair[0], pair[1], _I16)
        name = "llvm.x86.avx512.vpdpbusd.512"
        sums = zip(split(builder, arguments[0], 16), terms, strict=True)
        parts = [
            call_llvm(builder, name, words, s, factors, builder.bitcast(t, words)) for s, t in sums
        ]
        return joined(builder, parts)

    return total(total, a, b, c, d, types.uint32, types.uint32), build


@operation
def add_pair(_: Any, total: Any, a: Any, b: Any, weights: Any) -> Any:
    """total + the two vectors times the two signed halves of `weights`, pending `pair_sums`.

    Two bytes share a word, and are never separated: the sums are of words and of high bytes.
    """

    def build(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        wide, words = ir.VectorType(_I32, 32), ir.VectorType(_I16, 32)
        factors = builder.sext(builder.bitcast(spread(builder, arguments[3], 16), words), wide)
        parts = []
        for a, b in zip(*(split(builder, v, 64) for v in arguments[1:3]), strict=True):
            pairs = _unpack(builder, a, b, _I16)
            for pair in (*pairs, *(builder.ashr(pair, words([8] * 32)) for pair in pairs)):
                terms = builder.mul(builder.sext(pair, wide), factors)
                even, odd = (shuffled(builder, terms, terms, range(low, 32, 2)) for low in (0, 1))
                parts.append(builder.add(even, odd))
        return builder.add(arguments[0], joined(builder, parts))

    return total(total, a, b, types.uint32), build


@operation
def pair_sums(_: Any, total: Any, weight: Any) -> Any:
    """The true sums, from `add_pair`'s and the sum of all weights. What wrapped cancels."""

    def build(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        parts, bias = split(builder, arguments[0], 32), builder.mul(arguments[1], _I32(BIAS))
        for low in range(0, len(parts), 2):
            high = builder.shl(parts[low + 1], parts[low].type([8] * 32))
            parts[low] = builder.sub(builder.sub(parts[low], high), spread(builder, bias, 32))
        return joined(builder, parts)

    return Vector(types.int32, total.lanes)(total, types.int32), build
