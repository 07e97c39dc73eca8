"""Codes the rounded rows: each row's class, then its levels, each in its own context.

Class 0 is a dropped row. Other classes give the row's sum of square roots of sizes, two to the
octave. A level's context is its grid and its expected root: the row's mean times a running
average of how large its column has been. Roots keep one huge value from swaying either.

The encoder goes backwards and the decoder reads from the payload's end, as ANS needs. Each vector
lane has two coder states, which take turns so that the CPU can overlap their table look-ups. The
row classes have one more.
"""

from typing import Any

import numpy as np

from farspan.codec.ans import OWN_TOKENS, ROW_CONTEXT, SLOT_BITS, SLOTS, TOKEN_BITS, TOKENS
from farspan.codec.bits import append, append_lanes, bits_at, take_lanes
from farspan.codec.trellis import ROOT_UNIT, next_state, size_of
from farspan.kernels.jit import Array, element, inlined, kernel
from farspan.kernels.lanes import (
    LANES,
    bits_of,
    from_bits,
    gather,
    lane_max,
    lane_numbers,
    maximum,
    minimum,
    repeated,
    square_root,
    to_float,
    where,
)
from farspan.kernels.vectors import load, load_first, prefetch, store, store_first

MAX_SYMBOL_BYTES = 4

_CELL_BITS = 12
_CELL_MASK = (1 << _CELL_BITS) - 1
_MEMORY = 0.99  # of the running averages, from one row to the next
_HALF_OCTAVE = 22  # a float32's bits shifted by this count half octaves
_HALF, _EIGHT, _LOWEST_ROOT = 2 * 126, 2 * 130, 2 * 122  # 0.5, 8 and 1/32 in half octaves
_INFINITY_BITS = 0x7F800000


@inlined
def _row_class(root_sum: int) -> int:
    half_octaves = np.float32(max(root_sum / ROOT_UNIT, 0.5)).view(np.int32) >> _HALF_OCTAVE
    return min(int(half_octaves) - _HALF + 1, TOKENS - 1)


@inlined
def _row_model(row_class: int, m: int, seen: float) -> tuple[float, float, float]:
    """The gain from a column's average to its expected root, the row's weight, the new `seen`."""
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
        root_sums[index] = ROW_CONTEXT << TOKEN_BITS | row_class
        counts[root_sums[index]] += 1
        gain, weight, seen = _row_model(row_class, m, seen)
        for j in range(0, width, LANES):
            word = load(words, index * width + j, 64)
            level, odd = word >> 2, word >> 1 & 1
            half_octaves = bits_of(to_float(level)) >> _HALF_OCTAVE
            token = where(level < OWN_TOKENS, level, half_octaves - (_EIGHT - OWN_TOKENS))
            plain = (level & (1 << _low_bits(token)) - 1) << 1 | word & 1
            cell = _context(averages, j, gain, odd) << TOKEN_BITS | token
            store(words, index * width + j, plain << _CELL_BITS | cell)
            _learn(averages, j, size_of(level, odd), weight)
        row = words[index]
        for j in range(m):
            counts[np.uint64(element(row, j) & _CELL_MASK)] += 1


@inlined
def _low_bits(token: Any) -> Any:
    """How many of a level's bits its token leaves open."""
    return where(token < OWN_TOKENS, 0, (token >> 1) - 2)


@inlined
def _shed(entry: Any, cell: Any, state: Any) -> tuple[Any, Any]:
    """The bits that a state sheds to take in a cell, and its successor's place. Also by lanes."""
    share, most = entry >> 21 & 2047, entry >> 5 & 31
    count = most - ((state >> most) - share >> 31 & 1)
    return count, ((cell >> TOKEN_BITS) << SLOT_BITS) + (entry >> 10 & 2047) + (
        state >> count
    ) - share


@kernel
def write(
    words: Array,
    rows: Array,
    classes: Array,
    m: int,
    item_scale: Array,
    cells: Array,
    successors: Array,
    scratch: Array,
    buffer: Array,
    start: int,
) -> int:
    """Write from byte `start`: the rows, the final states and a 1 bit. Returns the end."""
    position, pending, index, width = 8 * start, 0, len(rows) - 1, words.shape[1]
    states, resting, row_state = repeated(SLOTS), repeated(SLOTS), SLOTS
    for row in range(len(item_scale) - 1, -1, -1):
        if not item_scale[row] > 0:
            continue
        row_cell = ROW_CONTEXT << TOKEN_BITS
        if index >= 0 and rows[index] == row:
            for j in range(width - LANES, -1, -LANES):
                word, real = load(words, index * width + j, 64), lane_numbers(j) < m
                prefetch(words, (index - 2) * width + j)
                entry = gather(cells, word & _CELL_MASK)
                counts, places = _shed(entry, word & _CELL_MASK, states)
                fields = where(real, (word >> _CELL_BITS) << counts | states & (1 << counts) - 1, 0)
                counts = where(real, counts + (entry & 31), 0)
                position, pending = append_lanes(buffer, position, pending, fields, counts, scratch)
                following = gather(successors, where(real, places, 0))
                states, resting = resting, where(real, following, states)
            row_cell, index = classes[index], index - 1
        count, place = _shed(np.int64(cells[row_cell]), row_cell, row_state)
        position, pending = append(buffer, position, pending, row_state & (1 << count) - 1, count)
        row_state = successors[place]
    counts = _state_bits(m)
    position, pending = append_lanes(buffer, position, pending, states - SLOTS, counts, scratch)
    position, pending = append_lanes(buffer, position, pending, resting - SLOTS, counts, scratch)
    # A state is its slot under a 1 bit, which marks the end.
    return int(append(buffer, position, pending, row_state, SLOT_BITS + 1)[0] + 7) >> 3


@inlined
def _state_bits(m: int) -> Any:
    return where(lane_numbers(0) < m, SLOT_BITS, 0)


@kernel
def read(
    buffer: Array,
    start: int,
    position: int,
    entries: Array,
    steps: Array,
    item_scale: Array,
    averages: Array,
    paths: Array,
    out: Array,
    add: bool,
) -> bool:
    """Fill `out`, or add to it, from the bits between byte `start` and bit `position`.

    Returns False if they are wrong.

    One row may read before `start`, so the buffer has that much to spare in front.
    `averages` starts as ones, and `paths`, each column's trellis state, as zeros.
    """
    m, seen, top = out.shape[1], 1.0, repeated(0)
    row_slot = bits_at(buffer, position - SLOT_BITS) & SLOTS - 1
    position, slots = take_lanes(buffer, position - SLOT_BITS, _state_bits(m))
    position, resting = take_lanes(buffer, position, _state_bits(m))
    for row in range(len(out)):
        row_class = 0
        if position < 8 * start:
            return False
        if item_scale[row] > 0:
            entry = element(entries, ROW_CONTEXT * SLOTS + row_slot)
            position, row_class = position - (entry & 31), entry >> 16 & 63
            row_slot = (entry >> 22 & SLOTS - 1) + (
                bits_at(buffer, position) & (1 << (entry & 31)) - 1
            )
        if row_class == 0:
            if not add:
                out[row].fill(0)
            continue
        gain, weight, seen = _row_model(row_class, m, seen)
        for j in range(0, m, LANES):
            path, real = load(paths, j, 64), lane_numbers(j) < m
            table = _context(averages, j, gain, path & 1) << SLOT_BITS
            found = where(real, gather(entries, table + slots), 0)
            position, fields = take_lanes(buffer, position, found & 31)
            token, counts = found >> 16 & 63, found >> 8 & 31
            following = (found >> 22) + (fields & (1 << counts) - 1)
            slots, resting = resting, where(real, following, slots)
            plain = fields >> counts
            level = where(
                token < OWN_TOKENS, token, (2 | token & 1) << _low_bits(token) | plain >> 1
            )
            size = size_of(level, path & 1)
            value = bits_of(size * load(steps, j, 64) * item_scale[row])
            top = maximum(top, value & 0x7FFFFFFF)
            signed = from_bits(value | plain << 31)
            prefetch(out, (row + 2) * m + j)
            if add:
                signed = signed + load_first(out, row * m + j, 64, m - j)
            if j + LANES <= m:
                store(out, row * m + j, signed)
            else:
                store_first(out, row * m + j, signed, m - j)
            store(paths, j, next_state(path, level))
            _learn(averages, j, size, weight)
    at_rest = position == 8 * start and row_slot == 0 and lane_max(slots | resting) == 0
    return bool(at_rest and lane_max(top) < _INFINITY_BITS)
