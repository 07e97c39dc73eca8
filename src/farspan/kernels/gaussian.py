"""Gaussian noise from a secret key, with full tails and the same bits on every CPU.

It is the ziggurat method (Marsaglia and Tsang, 2000) on the key's stream, with separate bits for
the layer, the sign and the position. See journal/gaussian-noise.md.
"""

import math
from functools import cache

import numpy as np

from farspan import arrays
from farspan.kernels.jit import Array, element, frozen, inlined, kernel
from farspan.keystream import Key

_RUN = 2**15  # values that share a stretch of the stream
_RUN_BLOCKS = 2**32  # between the starts of two stretches
_LAYERS = 256
_EDGE = 3.6541528853610088  # where the tail begins, if all layers have the same area
_AREA = 0.004928673233974655
_STEP = 2.0**-53
_LN2 = 0.6931471805599453
_MOST_DOUBLINGS = 8


def normal(key: Key, shape: tuple[int, ...], first: int = 0) -> Array:
    """The key's endless sequence of standard normal values, from the `first` on, as float64."""
    before = first % _RUN
    values = np.empty(before + math.prod(shape))
    for start in range(0, len(values), _RUN):
        _fill(values[start : start + _RUN], key, (first + start) // _RUN * _RUN_BLOCKS)
    return values[before:].reshape(shape)


def _fill(values: Array, key: Key, block: int) -> None:
    """A value takes 1.02 words on average. More words extend the stream, and change no value."""
    words = len(values) + len(values) // 32 + 16
    for doubling in range(_MOST_DOUBLINGS):
        stream = key.integers((words << doubling,), "<u8", block)
        if _draw(values, frozen(stream), *_layers()):
            return
    raise AssertionError("the key's stream is not random")


@cache
def _layers() -> tuple[Array, Array]:
    """Layer i is widths[i] wide, and lies between heights[i] and heights[i + 1]."""
    widths, heights = np.zeros(_LAYERS + 1), np.zeros(_LAYERS + 1)
    heights[1] = arrays.exp(np.array(-_EDGE * _EDGE / 2))
    widths[:2] = _AREA / heights[1], _EDGE
    for layer in range(2, _LAYERS):
        heights[layer] = heights[layer - 1] + _AREA / widths[layer - 1]
        widths[layer] = np.sqrt(-2 * arrays.log(heights[layer]))
    heights[_LAYERS] = 1
    return frozen(widths), frozen(heights)


@inlined
def _uniform(word: np.uint64) -> float:
    """Above 0 and at most 1, from the top 53 bits."""
    return float(np.int64(word >> np.uint64(11)) + 1) * _STEP


@inlined
def _minus_log(x: float) -> float:
    """As `arrays.log`, for one value above 0 and at most 1."""
    octaves = 0
    while x < 0.7071067811865476:
        x, octaves = 2 * x, octaves + 1
    t = (x - 1) / (x + 1)
    series = 0.0
    for odd in range(19, 0, -2):
        series = series * t * t + 1 / odd
    return octaves * _LN2 - 2 * t * series


@inlined
def _exponential(words: Array, at: int) -> tuple[float, int]:
    """With the next word's place. Beyond 8 ln 2 it starts afresh, so it has no largest value."""
    total = 0.0
    while at < len(words):
        draw, at = _uniform(words[at]), at + 1
        if draw > 2.0**-8:
            return total + _minus_log(draw), at
        total += 8 * _LN2
    return total, at


@kernel
def _draw(values: Array, words: Array, widths: Array, heights: Array) -> bool:
    """Whether the words sufficed."""
    done = at = 0
    while done < len(values):
        if at + 1 >= len(words):
            return False
        word, at = element(words, at), at + 1
        layer = np.int64(word & np.uint64(_LAYERS - 1))
        x = _uniform(word) * element(widths, layer)
        if x >= element(widths, layer + 1):
            if layer:
                low, high = heights[layer], heights[layer + 1]
                height, at = low + _uniform(words[at]) * (high - low), at + 1
                if 2 * _minus_log(height) <= x * x:
                    continue
            else:
                while True:
                    beyond, at = _exponential(words, at)
                    test, at = _exponential(words, at)
                    if at == len(words):
                        return False
                    x = beyond / _EDGE
                    if 2 * test > x * x:
                        break
                x += _EDGE
        values[np.uint64(done)] = x * (1 - np.int64(word >> np.uint64(7) & np.uint64(2)))
        done += 1
    return True
