"""Dense products with the same bits on every CPU, at the full width of its registers.

A pinned BLAS kernel repeats its bits too, but must be one that every machine has, which halves
the speed of those with AVX-512. Here each element is one chain of fused multiply-adds in
ascending order, so the size of a tile makes no difference.
"""

from typing import Any

import numpy as np
from numba.core import config
from numba.core.codegen import get_host_cpu_features

from farspan.kernels.jit import Array, aligned, check_output, element, frozen, kernel, pasted
from farspan.kernels.vectors import (
    item_bytes,
    load,
    load_first,
    multiply_add,
    prefetch,
    store,
    store_first,
)

_LANES = 16
_ROWS = 6  # of a tile
PANEL = 64 if "+avx512f" in (config.CPU_FEATURES or get_host_cpu_features()) else _LANES
_DEPTH = 256  # terms that are added while a panel is in the cache
_BLOCK = 20 * _ROWS  # rows that pass all panels while they are in the cache
CHUNK_ROWS = 16 * _DEPTH  # an inner product's float32 sums run over at most this many
_WIDENED_ROWS = 4 * _DEPTH  # become float64 at a time, and stay in the cache
_NO_TOTAL = np.empty((0, 0))


def add_product(out: Array, a: Array, b: Array, blank: bool = False) -> None:
    """out += a @ b, in its type. A `blank` out counts as zeros, which spares clearing it."""
    _run(out, frozen(a, out.dtype), False, frozen(b, out.dtype), False, blank, _NO_TOTAL)


def add_inner(total: Array, a: Array, b: Array, precise: bool = False) -> None:
    """total += a.T @ b, in float64 if `precise`, and else only from one `CHUNK_ROWS` to the next.

    If `b` is `a`, what lies above the diagonal may be left out.
    """
    check_output("total", total, (a.shape[1], b.shape[1]), np.dtype(np.float64))
    if precise:
        for first in range(0, max(len(a), len(b)), _WIDENED_ROWS):
            left = frozen(a[first : first + _WIDENED_ROWS], np.float64)
            right = left if b is a else frozen(b[first : first + _WIDENED_ROWS], np.float64)
            _run(total, left, True, right, b is a, False, _NO_TOTAL)
        return
    out = np.empty((a.shape[1], b.shape[1]), np.float32)
    _run(out, frozen(a, np.float32), True, frozen(b, np.float32), b is a, True, total)


def _run(
    out: Array, a: Array, transposed: bool, b: Array, lower: bool, blank: bool, total: Array
) -> None:
    rows, depth = a.shape[::-1] if transposed else a.shape
    if depth != len(b):
        raise ValueError(f"{depth} terms of a {a.shape} matrix do not fit a {b.shape} one")
    check_output("out", out, (rows, b.shape[1]), np.dtype("f8" if out.itemsize == 8 else "f4"))
    strides = (1, rows) if transposed else (depth, 1)
    panels = aligned(_DEPTH * (b.shape[1] + _LANES), out.dtype)
    _multiply(out, a.reshape(-1), *strides, b, lower, blank, panels, total)


@pasted
def store_within(out: Array, at: int, vector: Any, count: int, lanes: int) -> None:
    """`store_first`, without the mask where it can: with AVX2, AMD's masked stores are slow."""
    if count >= lanes:
        store(out, at, vector)
    else:
        store_first(out, at, vector, count)


@pasted
def _pack(b: Array, first: int, depth: int, column: int, panels: Array, size: int) -> None:
    n, lanes = b.shape[1], size // item_bytes(b)
    for k in range(depth):
        own = load_first(b, (first + k) * n + column, size, n - column)
        store(panels, column * _DEPTH + k * lanes, own)


@pasted
def _tile(out: Array, a: Any, row: int, column: int, depth: int, panels: Array, size: int) -> None:
    """Rows past the last repeat it, and so store the same values again."""
    (values, at, row_stride, term_stride), n, last = a, out.shape[1], len(out) - 1
    r0, r1, r2 = row, min(row + 1, last), min(row + 2, last)
    r3, r4, r5 = min(row + 3, last), min(row + 4, last), min(row + 5, last)
    left, place, lanes = n - column, column * _DEPTH, size // item_bytes(out)
    s0, s1 = (
        load_first(out, r0 * n + column, size, left),
        load_first(out, r1 * n + column, size, left),
    )
    s2, s3 = (
        load_first(out, r2 * n + column, size, left),
        load_first(out, r3 * n + column, size, left),
    )
    s4, s5 = (
        load_first(out, r4 * n + column, size, left),
        load_first(out, r5 * n + column, size, left),
    )
    for ahead in range(_ROWS, 2 * _ROWS):
        for line in range(0, lanes, 64 // item_bytes(out)):
            prefetch(out, (row + ahead) * n + column + line)
    for _ in range(depth):
        terms = load(panels, place, size)
        s0 = multiply_add(element(values, at + r0 * row_stride), terms, s0)
        s1 = multiply_add(element(values, at + r1 * row_stride), terms, s1)
        s2 = multiply_add(element(values, at + r2 * row_stride), terms, s2)
        s3 = multiply_add(element(values, at + r3 * row_stride), terms, s3)
        s4 = multiply_add(element(values, at + r4 * row_stride), terms, s4)
        s5 = multiply_add(element(values, at + r5 * row_stride), terms, s5)
        at, place = at + term_stride, place + lanes
    store_within(out, r0 * n + column, s0, left, lanes)
    store_within(out, r1 * n + column, s1, left, lanes)
    store_within(out, r2 * n + column, s2, left, lanes)
    store_within(out, r3 * n + column, s3, left, lanes)
    store_within(out, r4 * n + column, s4, left, lanes)
    store_within(out, r5 * n + column, s5, left, lanes)


@kernel
def _multiply(
    out: Array,
    a: Array,
    row_stride: int,
    term_stride: int,
    b: Array,
    lower: bool,
    blank: bool,
    panels: Array,
    total: Array,
) -> None:
    """If there is a `total`, `out` is added to it after each chunk, and starts again."""
    n, chunk = b.shape[1], CHUNK_ROWS if len(total) else len(b) + 1
    few, many = 64 // item_bytes(b), 256 // item_bytes(b)  # columns of a narrow and a wide panel
    wide = (n + few - 1) // many * many if PANEL == 64 else 0  # columns in wide panels
    for first in range(0, max(len(b), 1), _DEPTH):
        depth = min(_DEPTH, len(b) - first)
        source = a, first * term_stride, row_stride, term_stride
        for column in range(0, wide, many):
            _pack(b, first, depth, column, panels, 256)
        for column in range(wide, n, few):
            _pack(b, first, depth, column, panels, 64)
        for block in range(0, len(out), _BLOCK):
            stop = min(block + _BLOCK, len(out))
            if blank and not first % chunk:
                out[block:stop].fill(0)
            for column in range(0, wide, many):
                for row in range(block, stop, _ROWS):
                    if not lower or column < row + _ROWS:
                        _tile(out, source, row, column, depth, panels, 256)
            for column in range(wide, n, few):
                for row in range(block, stop, _ROWS):
                    if not lower or column < row + _ROWS:
                        _tile(out, source, row, column, depth, panels, 64)
        if not (first + depth) % chunk or first + depth == len(b):
            for row in range(len(total)):
                target, own = total[row], out[row]
                for column in range(n):
                    target[column] += own[column]
