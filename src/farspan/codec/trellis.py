"""Trellis-coded rounding: each column takes the cheapest path through an eight-state machine.

In an even state a value's size is rounded to 0, 2, 4, ... steps, and in an odd state to
0, 1, 3, 5, .... The index on that grid is the value's level, and the level's parity picks the next
state. Searching all paths (Viterbi) gives the error of a finer grid for the bits of a coarser one.
Each vector lane is one column, and paths run down the rows.
"""

from typing import Any

import numpy as np

from farspan.codec.shuffles import int_at
from farspan.codec.steps import AHEAD, likely_error, row_part
from farspan.kernels.jit import Array, inlined, kernel, pasted
from farspan.kernels.lanes import (
    LANES,
    absolute,
    bits_of,
    from_bits,
    lane_max,
    lane_sum,
    maximum,
    minimum,
    repeated,
    square_root,
    to_float,
    to_int,
    where,
)
from farspan.kernels.vectors import load, prefetch, store

STATES = 8
ROOT_UNIT = 16  # square roots are summed in fixed point

_FEEDBACK, _INPUT = 5, 2  # Ungerboeck's eight-state code, 13 and 04 in octal
_DEAD_ROW_BITS = 0x3F99999A  # 1.2 steps: a row with nothing larger is dropped
# What a path pays for bits, in squared steps: by size up to a limit, and for a zero on the odd
# grid, where zeros are rarer.
_SIZE_PRICE, _PRICED_SIZE, _ODD_ZERO_PRICE = 0.35, 6, 0.25
_PERIODIC = 8  # whole steps from which prices repeat, every four
_REBASED_ROWS = 256  # costs are made small again this often, so that float32 holds them


def _price_lines() -> Array:
    """By a value's whole steps: (slope, intercept) in its fraction, as the bits of float32.

    These are the prices of the nearest odd level on the even grid, and of the nearest even and odd
    ones on the odd grid, less that of the nearest even level on the even grid.
    """
    whole, (odd, parity) = np.arange(LANES), np.divmod(np.arange(4)[:, None], 2)
    below = (whole + odd) >> 1
    size = np.maximum(2 * (below + ((below ^ parity) & 1)) - odd, 0)
    bits = np.minimum(size, _PRICED_SIZE) * _SIZE_PRICE + odd * (size == 0) * _ODD_ZERO_PRICE
    lines = np.stack([2 * (whole - size), np.square(whole - size) + bits], axis=1)
    table: Array = (lines[1:] - lines[0]).astype(np.float32).ravel().view(np.int32)
    return table


_PRICE_LINES = _price_lines()


@inlined
def next_state(state: Any, level: Any) -> Any:
    return (state >> 1) ^ ((state & 1) * _FEEDBACK) ^ ((level & 1) * _INPUT)


@inlined
def size_of(level: Any, odd: Any) -> Any:
    """The size in steps of a level on the even or odd grid."""
    return to_float(maximum(level + level - odd, 0))


@inlined
def _price(line: int, whole: Any, fraction: Any) -> Any:
    slope = from_bits(int_at(_PRICE_LINES, 2 * line * LANES, whole))
    return slope * fraction + from_bits(int_at(_PRICE_LINES, (2 * line + 1) * LANES, whole))


@inlined
def _rebase(costs: Array) -> None:
    for at in range(0, costs.size, STATES * LANES):
        base = load(costs, at, 64)
        for place in range(at, at + STATES * LANES, LANES):
            store(costs, place, load(costs, place, 64) - base)


@pasted
def _merge(costs: Array, at: int, state: int, by_even: Any, by_odd: Any) -> Any:
    """Keep the cheaper way into `state`. Returns its bit of the choices: set for an odd level."""
    store(costs, at + state * LANES, minimum(by_odd, by_even))
    return where(by_odd < by_even, 1 << state, 0)


@kernel
def search(
    a: Array, rows: Array, weights: Array, inverse: Array, costs: Array, words: Array, errors: Array
) -> int:
    """Run the paths forwards, keeping in `rows` only those that are not dropped. Returns how many.

    A word gets a value's whole steps, its sign, and the way into each state. `costs` is
    (vectors, STATES, LANES), and starts as zeros. Each column's `likely_error` is
    added to `errors`.
    """
    count, width = 0, words.shape[1]
    for at in range(0, costs.size, LANES):
        if at % (STATES * LANES):  # all paths start in state 0
            store(costs, at, from_bits(repeated(0x7F800000)))
    for index in range(len(rows)):
        row, weight, top = rows[index], weights[index], repeated(0)
        for j in range(0, width, LANES):
            prefetch(a, row * a.shape[1] + j + AHEAD)
            x = absolute(row_part(a, row, j) * weight) * load(inverse, j, 64)
            store(errors, j, load(errors, j, 64) + likely_error(x))
            top = maximum(top, bits_of(x))
        if lane_max(top) < _DEAD_ROW_BITS:
            continue
        if count % _REBASED_ROWS == 0:
            _rebase(costs)
        for j in range(0, width, LANES):
            signed = row_part(a, row, j) * weight * load(inverse, j, 64)
            whole, at = to_int(absolute(signed)), j * STATES
            phase, fraction = (
                minimum(whole, whole & 3 | _PERIODIC),
                absolute(signed) - to_float(whole),
            )
            even1 = _price(0, phase, fraction)
            odd0, odd1 = _price(1, phase, fraction), _price(2, phase, fraction)
            c0, c1 = load(costs, at, 64), load(costs, at + LANES, 64)
            c2, c3 = load(costs, at + 2 * LANES, 64), load(costs, at + 3 * LANES, 64)
            c4, c5 = load(costs, at + 4 * LANES, 64), load(costs, at + 5 * LANES, 64)
            c6, c7 = load(costs, at + 6 * LANES, 64), load(costs, at + 7 * LANES, 64)
            choices = (
                _merge(costs, at, 0, c0, c4 + even1)
                | _merge(costs, at, 1, c2, c6 + even1)
                | _merge(costs, at, 2, c4, c0 + even1)
                | _merge(costs, at, 3, c6, c2 + even1)
                | _merge(costs, at, 4, c3 + odd0, c7 + odd1)
                | _merge(costs, at, 5, c1 + odd0, c5 + odd1)
                | _merge(costs, at, 6, c7 + odd0, c3 + odd1)
                | _merge(costs, at, 7, c5 + odd0, c1 + odd1)
            )
            prefetch(words, count * width + j + AHEAD)
            store(words, count * width + j, whole << 9 | bits_of(signed) >> 31 << 8 | choices)
        rows[count] = row
        count += 1
    return count


@kernel
def trace(costs: Array, states: Array, words: Array, root_sums: Array, roots: Array) -> None:
    """Follow the best paths backwards. A word becomes level << 2 | odd grid << 1 | sign.

    `root_sums` gets each row's sum of the square roots of its sizes, in 1 / ROOT_UNIT.
    Each column's sum of them is added to the float32 `roots`.
    """
    width = words.shape[1]
    for j in range(0, width, LANES):
        best, state = from_bits(repeated(0x7F800000)), repeated(0)
        for candidate in range(STATES):
            cost = load(costs, j * STATES + candidate * LANES, 64)
            best, state = minimum(cost, best), where(cost < best, candidate, state)
        store(states, j, state)
    for index in range(len(words) - 1, -1, -1):
        total = repeated(0)
        for j in range(0, width, LANES):
            word, state = load(words, index * width + j, 64), load(states, j, 64)
            prefetch(words, (index - 4) * width + j)
            parity, odd = word >> state & 1, state >> 2
            store(states, j, (state ^ (odd * _FEEDBACK) ^ (parity * _INPUT)) << 1 | odd)
            below = ((word >> 9) + odd) >> 1
            level = below + ((below ^ parity) & 1)
            store(words, index * width + j, level << 2 | odd << 1 | word >> 8 & minimum(level, 1))
            root = square_root(size_of(level, odd))
            store(roots, j, load(roots, j, 64) + root)
            total = total + to_int(root * ROOT_UNIT)
        root_sums[index] = lane_sum(total)
