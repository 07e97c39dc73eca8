"""Sorts the levels into contexts, within which they are of like size, and counts them.

Sizes are judged by the mean of their square roots, so that one huge value sways little. A row's
class is the logarithm of its mean, and class 0 is a dropped row. The columns are cut into runs of
like ones, a vector wide at most. A context is a row's class plus a run's offset.
"""

from typing import Any

import numpy as np

from farspan.codec.steps import AHEAD
from farspan.codec.trellis import ROOT_UNIT
from farspan.kernels.jit import Array, brief, element, inlined, kernel
from farspan.kernels.lanes import LANES, bits_of, lane_numbers, maximum, to_float, where
from farspan.kernels.vectors import load, prefetch, store

CLASSES = CONTEXTS = 64
BIN_SHIFT, BINS = 20, 176  # levels are counted in eight bins an octave
BIN_ZERO = (127 << 3) - 1  # takes a float32's top bits to its bin

_LOWEST_MEAN = 2.0**-6
_RUN_BITS = 0.6  # that a run must save in each row, to be worth its time
_COUNTED_VALUES, _SAMPLING = 4096, 7  # after the first rows of a class, a sample is counted


@inlined
def log2(x: float) -> float:
    """To four digits, and the same on every CPU."""
    bits = np.float32(x).view(np.int32)
    fraction = np.int32(bits & 0x7FFFFF | 0x3F800000).view(np.float32)
    t = (fraction - 1.0) / (fraction + 1.0)
    return float((bits >> 23) - 127 + t * (2.88539 + t * t * (0.9618 + t * t * 0.626)))


@inlined
def context_of(row_class: int, offset: int) -> Any:
    return min(max(row_class + offset, 0), CONTEXTS - 1)


@brief
def classify(root_sums: Array, m: int, per_octave: int, counts: Array) -> None:
    """Turn each row's sum of roots into its class, and count the classes."""
    for index, total in enumerate(root_sums):
        octaves = log2(max(total / (ROOT_UNIT * m * _LOWEST_MEAN), 1.0))
        root_sums[index] = min(1 + int(octaves * per_octave), CLASSES - 1)
        counts[root_sums[index]] += 1


@brief
def cut_runs(means: Array, per_octave: int, starts: Array, offsets: Array, scratch: Array) -> int:
    """Fill where each run starts and the last one ends, and their offsets. Returns how many.

    `means` are the columns' mean roots, and `scratch` is float64 (3, columns + 1).
    """
    m, overall = len(means), 1e-9
    marks, costs, widths = scratch[0], scratch[1], scratch[2]
    for j in range(m):
        # On this scale, a column loses about the square of its distance from its run, in bits.
        marks[j], overall = 3.5 * log2(1 + np.sqrt(means[j])), overall + means[j] / m
    costs[m] = 0
    for start in range(m - 1, -1, -1):
        costs[start], total, squares = np.inf, 0.0, 0.0
        for width in range(1, min(LANES, m - start) + 1):
            mark = marks[start + width - 1]
            total, squares = total + mark, squares + mark * mark
            cost = squares - total * total / width + _RUN_BITS + costs[start + width]
            if cost <= costs[start]:
                costs[start], widths[start] = cost, width
    runs = starts[0] = 0
    while starts[runs] < m:
        width, total = int(widths[starts[runs]]), 0.0
        for j in range(starts[runs], starts[runs] + width):
            total += means[j]
        octaves = log2(max(total / width / overall, _LOWEST_MEAN))
        offsets[runs] = min(np.rint(octaves * per_octave), CONTEXTS)
        starts[runs + 1] = starts[runs] + width
        runs += 1
    return runs


@kernel
def count_levels(
    words: Array,
    classes: Array,
    starts: Array,
    offsets: Array,
    tops: Array,
    counts: Array,
    scratch: Array,
) -> None:
    """Estimate the flat `counts` (CONTEXTS, 2 grids, BINS), which start as zeros, like the rest.

    The largest of `tops` (CONTEXTS, LANES), over 4, is exactly one past the highest level.
    `scratch` is int32 (LANES + CLASSES,). One vector past the end of `words` is read.
    """
    width, seen = words.shape[1], scratch[LANES:]
    counted = max(_COUNTED_VALUES // width, _SAMPLING)
    for index, row_class in enumerate(classes):
        turn = element(seen, row_class) + 1
        seen[row_class] = turn = counted if turn == counted + _SAMPLING else turn
        weight = _SAMPLING if turn == counted else turn < counted
        for run in range(len(offsets)):
            context, start = context_of(row_class, element(offsets, run)), element(starts, run)
            word, lanes = load(words, index * width + start, 64), element(starts, run + 1) - start
            prefetch(words, index * width + start + AHEAD)
            top = where(lane_numbers(0) < lanes, word + 4, 0)
            store(tops, context * LANES, maximum(load(tops, context * LANES, 64), top))
            if weight:
                bins = maximum((bits_of(to_float(word >> 2)) >> BIN_SHIFT) - BIN_ZERO, 0)
                store(scratch, 0, bins + (word >> 1 & 1) * BINS + 2 * BINS * context)
                for lane in range(lanes):
                    counts[np.uint64(element(scratch, lane))] += weight
