"""Chooses each column's step size so that rounding leaves the error that was asked for.

A step is a float32 with three bits of mantissa. Its code is the top bits of that float, so codes
rise with steps, eight to the octave. Arrays by column are padded to whole vectors.
"""

from typing import Any

import numpy as np

from farspan.kernels.jit import Array, brief, inlined, kernel
from farspan.kernels.lanes import LANES, absolute, bits_of, lane_max, maximum, minimum, repeated
from farspan.kernels.vectors import load, load_first, prefetch, store

CODE_SHIFT = 20
OCTAVE = 8
LOWEST_CODE, HIGHEST_CODE = OCTAVE, 254 * OCTAVE  # the normal float32 numbers
UNIT_CODE = 127 * OCTAVE
SYMBOL_BITS = 20
LARGEST_VALUE = 2.0**120
SAMPLE_ROWS = 256
AHEAD = 1024  # values that are fetched before they are needed

_AIM = 1.03  # of the squared error: a little too much, since the search rounds down
_SAMPLE_TOLERANCE = 1.3
# Over the step that would do if all values were large. Where few are, it costs next to nothing to
# round them finely, and they should not take the whole error.
_MOST_COARSENING = OCTAVE


@inlined
def step_of(code: int) -> Any:
    return np.int32(code << CODE_SHIFT).view(np.float32)


@inlined
def code_of(value: float) -> int:
    return int(np.float32(value).view(np.int32)) >> CODE_SHIFT


@inlined
def row_part(a: Array, row: int, j: int) -> Any:
    """One vector of a row, with zeros past its end."""
    return load_first(a, row * a.shape[1] + j, 64, a.shape[1] - j)


@kernel
def survey(
    a: Array, item_scale: Array, rows: Array, weights: Array, peaks: Array
) -> tuple[int, int]:
    """List the rows that have anything to send, and their weights.

    Returns how many, and how many have a scale.
    `peaks` (int32) gets the bits of each column's largest size. Those of NaN are above all others.
    """
    count = used = 0
    for row in range(len(a)):
        if item_scale[row] > 0:
            weight = np.float32(min(1 / np.float64(item_scale[row]), LARGEST_VALUE * 128))
            top = repeated(0)
            for j in range(0, a.shape[1], LANES):
                prefetch(a, row * a.shape[1] + j + AHEAD)
                size = bits_of(absolute(row_part(a, row, j) * weight))
                store(peaks, j, maximum(size, load(peaks, j, 64)))
                top = maximum(top, size)
            rows[count], weights[count] = row, weight
            count += lane_max(top) > 0
            used += 1
    return count, used


@inlined
def likely_error(size: Any) -> Any:
    """The squared error in steps of values of this size, as measured on the trellis.

    Those under half a step are dropped, and larger ones are off by half a step on average.
    """
    return minimum(size * size, 0.25)


@kernel
def _forecast_errors(
    a: Array, rows: Array, weights: Array, stride: int, codes: Array, scratch: Array
) -> None:
    """Put the sum of each column's `likely_error` in scratch[1]."""
    inverse, totals = scratch[0], scratch[1]
    for j in range(len(codes)):
        inverse[j], totals[j] = 1 / step_of(codes[j]), 0
    for index in range(0, len(rows), stride):
        for j in range(0, a.shape[1], LANES):
            prefetch(a, rows[min(index + stride, len(rows) - 1)] * a.shape[1] + j)
            x = absolute(row_part(a, rows[index], j) * weights[index]) * load(inverse, j, 64)
            store(totals, j, load(totals, j, 64) + likely_error(x))


@inlined
def _excess(errors: Array, codes: Array, error: Array, j: int, share: float) -> Any:
    ratio = np.float64(step_of(codes[j])) / error[j]
    return errors[j] * ratio * ratio / share


@inlined
def _finest(peak_bits: int) -> Any:
    return max((peak_bits >> CODE_SHIFT) + 1 - SYMBOL_BITS * OCTAVE, LOWEST_CODE)


@kernel
def choose(
    a: Array,
    rows: Array,
    weights: Array,
    stride: int,
    peaks: Array,
    error: Array,
    codes: Array,
    scratch: Array,
) -> None:
    """Bisect for each column's code in codes[0], on a sample of rows. The rest is scratch."""
    low, high, middle = codes[0], codes[1], codes[2]
    share = ((len(rows) + stride - 1) // stride) / len(rows)
    for j in range(len(error)):
        high[j] = max((peaks[j] >> CODE_SHIFT) + OCTAVE + 1, LOWEST_CODE) + 1  # gives only zeros
        safe = code_of(min(2 * error[j] / np.sqrt(len(rows)), LARGEST_VALUE * 4))
        low[j] = min(max(safe, _finest(peaks[j])), high[j] - 1)
        high[j] = min(high[j], low[j] + _MOST_COARSENING + 1)
    while True:
        unsettled = False
        for j in range(len(error)):
            middle[j] = (low[j] + high[j]) >> 1
            unsettled |= middle[j] > low[j]
        if not unsettled:
            return
        _forecast_errors(a, rows, weights, stride, middle, scratch)
        for j in range(len(error)):
            if _excess(scratch[1], middle, error, j, share) <= _AIM:
                low[j] = middle[j]
            else:
                high[j] = max(middle[j], low[j] + 1)


@brief
def misled(errors: Array, codes: Array, peaks: Array, error: Array) -> bool:
    """Whether the likely `errors` of all rows show that a sample gave too coarse a step."""
    found = False
    for j in range(len(error)):
        over = _excess(errors, codes, error, j, 1.0) > _SAMPLE_TOLERANCE
        found |= over and codes[j] > _finest(peaks[j])
    return found
