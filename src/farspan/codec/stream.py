"""Codes the rounded rows: each row's class, then its levels, each in its own context.

Class 0 is a dropped row. Other classes give the row's sum of square roots of sizes, two to the
octave. A level's context is its grid and its expected root: the row's mean times a running
average of how large its column has been. Roots keep one huge value from swaying either.

The encoder goes backwards and the decoder reads from the payload's end, as ANS needs. Four coder
states take turns, so that the CPU can overlap their table look-ups.
"""

from typing import Any

import numpy as np

from farspan.codec.ans import OWN_TOKENS, ROW_CONTEXT, SLOT_BITS, SLOTS, TOKENS
from farspan.codec.header import bits_at
from farspan.codec.trellis import ROOT_UNIT, next_state, size_of
from farspan.kernels.jit import Array, element, inlined, kernel
from farspan.kernels.lanes import (
    LANES,
    bits_of,
    from_bits,
    lane_max,
    maximum,
    minimum,
    repeated,
    square_root,
    store_word,
    to_float,
    where,
)
from farspan.kernels.vectors import load, store, store_first

MAX_SYMBOL_BYTES = 4

_CELL_BITS = 12
_MEMORY = 0.99  # of the running averages, from one row to the next
_HALF_OCTAVE = 22  # a float32's bits shifted by this count half octaves
_HALF, _EIGHT, _LOWEST_ROOT = 2 * 126, 2 * 130, 2 * 121  # 0.5, 8 and 1/64 in half octaves
_INFINITY_BITS = 0x7F800000


@inlined
def _row_class(root_sum: int) -> int:
    half_octaves = np.float32(max(root_sum / ROOT_UNIT, 0.5)).view(np.int32) >> _HALF_OCTAVE
    return min(int(half_octaves) - _HALF + 1, TOKENS - 1)


@inlined
def _row_model(row_class: int, m: int, seen: float) -> tuple[float, float, float]:
    """From a column's average to its expected root; the row's weight in averages; the new `seen`."""
    middle = np.int32((2 * (row_class + _HALF) - 1) << _HALF_OCTAVE - 1).view(np.float32)
    mean = float(middle) / m
    weight = 1 / (mean + 0.3)
    return mean / seen, weight, seen * _MEMORY + mean * weight


@inlined
def _context(averages: Array, j: int, gain: float, odd: Any) -> Any:
    expected = (bits_of(load(averages, j, 64) * gain) >> _HALF_OCTAVE) - _LOWEST_ROOT
    return minimum(maximum(expected, 0), ROW_CONTEXT // 2 - 1) + odd * (ROW_CONTEXT // 2)


@inlined
def _learn(averages: Array, j: int, size: Any, weight: float) -> None:
    # The small constant keeps an empty column's average clear of slow subnormal numbers.
    store(averages, j, load(averages, j, 64) * _MEMORY + square_root(size) * weight + 1e-9)


@kernel
def to_cells(words: Array, root_sums: Array, m: int, averages: Array, counts: Array) -> None:
    """Turn each word into plain bits << _CELL_BITS | cell, each root sum into a class's cell.

    Counts the cells. `averages` starts as ones.
    """
    width, seen = words.shape[1], 1.0
    for index in range(len(words)):
        row_class = _row_class(root_sums[index])
        root_sums[index] = ROW_CONTEXT * TOKENS + row_class
        counts[root_sums[index]] += 1
        gain, weight, seen = _row_model(row_class, m, seen)
        for j in range(0, width, LANES):
            word = load(words, index * width + j, 64)
            level, odd = word >> 2, word >> 1 & 1
            half_octaves = bits_of(to_float(level)) >> _HALF_OCTAVE
            token = where(level < OWN_TOKENS, level, half_octaves - (_EIGHT - OWN_TOKENS))
            plain = (level & (1 << _low_bits(token)) - 1) << 1 | word & 1
            cell = _context(averages, j, gain, odd) * TOKENS + token
            store(words, index * width + j, plain << _CELL_BITS | cell)
            _learn(averages, j, size_of(level, odd), weight)
        row = words[index]
        for j in range(m):
            counts[np.uint64(element(row, j) & (1 << _CELL_BITS) - 1)] += 1


@inlined
def _low_bits(token: Any) -> Any:
    """How many of a level's bits its token leaves open."""
    return where(token < OWN_TOKENS, 0, (token >> 1) - 2)


@inlined
def _shed(cells: Array, successors: Array, word: int, state: int) -> tuple[int, int, int]:
    """Code one word. Returns the new state, the bits to write and their number."""
    cell = np.uint64(word & (1 << _CELL_BITS) - 1)
    count = (state + cells[cell, 0]) >> 16
    bits = (word >> _CELL_BITS) << count | state & (1 << count) - 1
    new_state = np.int64(element(successors, (state >> count) + cells[cell, 1]))
    return new_state, bits, count + cells[cell, 2]


@inlined
def _append(buffer: Array, position: int, pending: int, bits: int, count: int) -> tuple[int, int]:
    """Write bits after the `pending` ones of the last byte. Returns the next of both."""
    pending |= bits << (position & 7)
    store_word(buffer, position >> 3, pending)
    return position + count, pending >> ((position & 7) + count & ~7)


@kernel
def write(
    words: Array,
    rows: Array,
    classes: Array,
    m: int,
    item_scale: Array,
    cells: Array,
    successors: Array,
    buffer: Array,
    start: int,
) -> int:
    """Write from byte `start`: the rows, the final states and a 1 bit. Returns the end."""
    position, pending, index = 8 * start, 0, len(rows) - 1
    s0 = s1 = s2 = s3 = SLOTS
    for row in range(len(item_scale) - 1, -1, -1):
        if not item_scale[row] > 0:
            continue
        row_cell = ROW_CONTEXT * TOKENS
        if index >= 0 and rows[index] == row:
            own, row_cell = words[index], classes[index]
            for j in range(m - 1, -1, -1):
                state, bits, count = _shed(cells, successors, element(own, j), s0)
                position, pending = _append(buffer, position, pending, bits, count)
                s0, s1, s2, s3 = s1, s2, s3, state
            index -= 1
        state, bits, count = _shed(cells, successors, row_cell, s0)
        position, pending = _append(buffer, position, pending, bits, count)
        s0, s1, s2, s3 = s1, s2, s3, state
    for state in (s0, s1, s2, s3):
        position, pending = _append(buffer, position, pending, state - SLOTS, SLOT_BITS)
    position, pending = _append(buffer, position, pending, 1, 1)
    return (position + 7) >> 3


@inlined
def _take(buffer: Array, position: int, entry: int) -> tuple[int, int, int]:
    """Read an entry's bits. Returns the new position, the bits, and the coder's next slot."""
    position -= entry & 0xFF
    bits = bits_at(buffer, position)
    return position, bits, (entry >> 22) + (bits & (1 << (entry >> 8 & 63)) - 1)


@kernel
def read(
    buffer: Array,
    start: int,
    position: int,
    entries: Array,
    steps: Array,
    item_scale: Array,
    averages: Array,
    scratch: Array,
    out: Array,
) -> bool:
    """Fill `out` from the bits between byte `start` and bit `position`. False if they are wrong.

    One row may read before `start`, so the buffer has that much to spare in front.
    `averages` starts as ones and `scratch` as zeros.
    """
    states, tables, taken, read_bits = scratch[0], scratch[1], scratch[2], scratch[3]
    m, seen, top = out.shape[1], 1.0, repeated(0)
    position -= 4 * SLOT_BITS
    last = bits_at(buffer, position)
    s3, s2 = last & SLOTS - 1, last >> SLOT_BITS & SLOTS - 1
    s1, s0 = last >> 2 * SLOT_BITS & SLOTS - 1, last >> 3 * SLOT_BITS & SLOTS - 1
    for row in range(len(out)):
        row_class = 0
        if position < 8 * start:
            return False
        if item_scale[row] > 0:
            entry = element(entries, ROW_CONTEXT * SLOTS + s0)
            position, _, slot = _take(buffer, position, entry)
            s0, s1, s2, s3, row_class = s1, s2, s3, slot, entry >> 16 & 63
        if row_class == 0:
            out[row].fill(0)
            continue
        gain, weight, seen = _row_model(row_class, m, seen)
        for j in range(0, m, LANES):
            store(tables, j, _context(averages, j, gain, load(states, j, 64) & 1) << SLOT_BITS)
        for j in range(m):
            entry = element(entries, element(tables, j) + s0)
            position, bits, slot = _take(buffer, position, entry)
            taken[np.uint64(j)], read_bits[np.uint64(j)] = entry, bits
            s0, s1, s2, s3 = s1, s2, s3, slot
        for j in range(0, m, LANES):
            found, state = load(taken, j, 64), load(states, j, 64)
            token = found >> 16 & 63
            plain = (load(read_bits, j, 64) & (1 << (found & 31)) - 1) >> (found >> 8 & 31)
            level = where(
                token < OWN_TOKENS, token, (2 | token & 1) << _low_bits(token) | plain >> 1
            )
            size = size_of(level, state & 1)
            value = bits_of(size * load(steps, j, 64) * item_scale[row])
            top = maximum(top, value & 0x7FFFFFFF)
            if j + LANES <= m:
                store(out, row * m + j, from_bits(value | plain << 31))
            else:
                store_first(out, row * m + j, from_bits(value | plain << 31), m - j)
            store(states, j, next_state(state, level))
            _learn(averages, j, size, weight)
    return bool(position == 8 * start and s0 | s1 | s2 | s3 == 0 and lane_max(top) < _INFINITY_BITS)
