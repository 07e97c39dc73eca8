"""Chooses, for each context and grid, the eight tokens that its levels are coded as.

The tokens divide the levels in order. Each covers 2 ** its `extra` levels, and is followed by that
many plain bits, and by a sign unless it stands for 0 alone. A token's chance follows the square
of its weight, and an unused token has none.
"""

from typing import Any

import numpy as np

from farspan.codec.bits import bit_length
from farspan.codec.contexts import BIN_SHIFT, BIN_ZERO, BINS, log2
from farspan.kernels.jit import Array, inlined, kernel

TOKENS = 8
SLOT_BITS = 8
SLOTS = 1 << SLOT_BITS
MOST_EXTRA = 21

_MOST_COUNT = 2**16  # finer weights would be lost on the slots


@inlined
def weight_of(count: float) -> Any:
    """Half the square root, which is as exact as a count is."""
    return (np.int64(np.sqrt(count)) + 1) >> 1


@inlined
def _count_below(sums: Array, level: int) -> Any:
    bits = np.float32(level).view(np.int32)
    at, part = (bits >> BIN_SHIFT) - BIN_ZERO, (bits & (1 << BIN_SHIFT) - 1) / (1 << BIN_SHIFT)
    return sums[at] + part * (sums[at + 1] - sums[at])


@kernel
def _cost(sums: Array, end: int, extras: Array, kept: Array) -> float:
    """The bits that these tokens take. `kept` gets the extras that are needed, and the counts."""
    total, cost, level, below = sums[BINS], 0.0, 0, 0.0
    for token in range(TOKENS):
        enough = bit_length(end - level - 1)
        extra = enough if token == TOKENS - 1 else min(extras[token], enough)
        level += 1 << extra
        count = (total if level >= end else _count_below(sums, level)) - below
        share = max(count, total / SLOTS)
        cost += count * (log2(total / share) + extra + (level > 1)) + 1.44 * (share - count)
        kept[0, token], kept[1, token], below = extra, count, below + count
        if level >= end:
            break
    return cost


@kernel
def _search(sums: Array, end: int, best: Array, trial: Array, kept: Array) -> None:
    """Try tokens that widen steadily, and then change one at a time."""
    least = np.inf
    for growth in range(3):
        for first in range(-2 * growth, max(bit_length(end) - 2 - growth, 1)):
            for token in range(TOKENS):
                trial[token] = max(first + token * growth // 2, 0)
            cost = _cost(sums, end, trial, kept)
            if cost < least:
                least = cost
                for token in range(TOKENS):
                    best[token] = trial[token]
    for _ in range(3):
        before = least
        for token in range(min(TOKENS - 1, end - 1)):
            own = best[token]
            for extra in (0, own - 1, own + 1):
                if extra >= 0 and extra != own:
                    chosen, best[token] = best[token], extra
                    cost = _cost(sums, end, best, kept)
                    if cost < least:
                        least, chosen = cost, extra
                    best[token] = chosen
        if least == before:
            return


@kernel
def choose(counts: Array, ends: Array, extras: Array, weights: Array, scratch: Array) -> None:
    """Fill `extras` and `weights` (tables, TOKENS) from what `count_levels` found.

    `scratch` is float64 (3, BINS + 1).
    """
    kept, sums = scratch, scratch[2]
    for table, end in enumerate(ends):
        if end == 0:
            continue
        sums[0] = 0
        for at in range(BINS):
            sums[at + 1] = sums[at] + counts[table * BINS + at]
        sums[BINS] = max(sums[BINS], 1)
        _search(sums, end, extras[table], weights[table], kept)
        for token in range(TOKENS):
            kept[0, token] = -1
        _cost(sums, end, extras[table], kept)
        for token in range(TOKENS):
            count = kept[1, token] * min(1.0, _MOST_COUNT / sums[BINS])
            used = kept[0, token] >= 0
            extras[table, token] = kept[0, token] if used else 0
            weights[table, token] = max(weight_of(count), 1) if used else 0
