"""Takes noise back out of a sum, as a Kalman filter does. It sees only noised values."""

from itertools import combinations_with_replacement

import numpy as np

from farspan.arrays import Array
from farspan.dataflow.blocks import combine

_SURE = 2.5  # standard errors
_OUTSTANDING = 9  # a value's square over its variance, from which it is evidence for itself
_OWN_EVIDENCE = 0.4
_RARE = 4  # deviations. A line that takes in a false alarm keeps it for many nights.
_UNKNOWN_NOISE = 0.05  # of its variance: what caps, rounding and the means' noise may add to it
_TAKEN, _LEAST_KEPT = 0.9, 0.1  # of the noise's share of a line, and of the line
_GUIDED, _MOST_GUIDES = 16, 256  # lines for each guide, and guides in a strip
_BY_CHANCE = 8  # about the square of noise along the best guides
_UNLIKE = 1e-9  # keeps powers out of the slow, subnormal range
_FLATTENING = 5  # square roots of its mean square, by which a line is divided
_MEDIAN_SQUARE = 0.455  # of a standard normal value
_LEAST = 1e-6


def line_errors(power: Array, expected: Array, width: int) -> Array:
    """Each line's error, from the mean of `width` squares of it under noise of variance 1.

    `expected` is what was believed before. Lines of which the same was believed vouch for each
    other, and one that stands out speaks for itself.
    """
    doubt, errors = np.sqrt(2 / width), np.maximum(expected, _LEAST)
    groups = np.unique(np.frexp(errors)[1] // 2, return_inverse=True)[1]
    sizes = np.bincount(groups)
    for _ in range(2):
        usual = np.minimum(power, (1 + errors) * (1 + _SURE * doubt) * 2)
        seen, held = (np.bincount(groups, each) / sizes for each in (usual - 1, errors))
        margin = _SURE * doubt * (1 + seen) / np.sqrt(sizes) + _UNKNOWN_NOISE
        errors = errors * (held.clip(seen - margin, seen + margin).clip(held / 4) / held)[groups]
    root = 1 + _RARE * doubt / 3 - doubt * doubt / 9  # Wilson and Hilferty's, of that quantile
    beyond = np.maximum(power - (1 + errors) * root * root * root, 0)
    credit = 1 / (1 + np.square(doubt * (1 + errors) / errors))
    updated: Array = errors + credit * (power - beyond - 1 - errors) + beyond
    return np.maximum(updated, errors / 4)


def gains(squares: Array, errors: Array) -> Array:
    """The share of each value to keep, given its square and its expected error's variance.

    An item that belongs to one component has one large value, which its line's mean would drown.
    """
    errors = errors + _OWN_EVIDENCE * np.maximum(squares - _OUTSTANDING * (2 + errors), 0)
    kept: Array = errors / (1 + errors)
    return kept


def symmetric(gram: Array, variances: Array, m: int) -> Array:
    """A Gram matrix that has lost what noise explains, off the diagonal. It splits at m."""
    squares, kept = np.square(gram) / variances, np.ones(gram.shape)
    np.fill_diagonal(squares, 1)
    for block in combinations_with_replacement((slice(0, m), slice(m, None)), 2):
        own = squares[block]
        power = np.minimum(own, _OUTSTANDING).sum(axis=1, keepdims=True) / max(own.shape[1], 1)
        errors = np.maximum(power - 1 - _SURE * np.sqrt(2 / max(own.shape[1], 1)), 0)
        errors = errors + np.maximum(own - 2 * np.log(gram.size), 0)  # the universal threshold
        kept[block] = errors / (1 + errors)
    kept = np.minimum(kept, kept.T)
    np.fill_diagonal(kept, 1)
    shrunk: Array = gram * kept
    return shrunk


def denoised(lines: Array) -> Array:
    """Of a strip's float32 lines, under noise of variance 1.

    Items that go together have like lines, so the longest lines show the others which way to point.
    Of what lies across that way, only what exceeds the noise stays. Long lines are shortened a
    little, or they would crowd the shrunk ones out of all recommendations.
    """
    order = np.argsort(-_squares(lines)[:, 0], kind="stable")
    guides = lines[order[: min(len(lines) // _GUIDED + 1, _MOST_GUIDES)]]
    guides /= np.sqrt(_squares(guides))
    likeness = combine([lambda: lines], guides.T).clip(0)
    likeness /= likeness.max(axis=1, keepdims=True) + np.float32(_LEAST)
    for _ in range(3):
        likeness = np.square(likeness.clip(_UNLIKE))
    way = combine([lambda: likeness], guides)
    way /= np.sqrt(_squares(way))
    along = (lines * way).sum(axis=1, keepdims=True)
    across = lines - along * way
    way *= along * (1 - _BY_CHANCE / _squares(along)).clip(_LEAST_KEPT)
    way += across * (1 - _TAKEN * lines.shape[1] / _squares(across)).clip(_LEAST_KEPT)
    flat = _squares(way) / lines.shape[1] + 0.5
    for _ in range(_FLATTENING):
        flat = np.sqrt(flat)
    return np.asarray(way / flat)


def _squares(lines: Array) -> Array:
    return np.asarray(np.square(lines).sum(axis=1, keepdims=True) + np.float32(_LEAST))


def standing_out(squares: Array) -> Array:
    """The share of each value that noise cannot explain, among very many that it can.

    A column is judged by its own median, since the noise on the means adds to some.
    """
    squares = squares / np.maximum(np.median(squares, axis=0) / np.float32(_MEDIAN_SQUARE), 1)
    chance = 1 + 2 * _SURE * np.sqrt(2 / squares.shape[1]) + 10 / squares.shape[1]
    errors = (squares.mean(axis=1, keepdims=True) - np.float32(chance)).clip(0)
    errors = errors + _OWN_EVIDENCE * (squares - 3 * _OUTSTANDING).clip(0)
    kept: Array = errors / (1 + errors)
    return kept


def excess(squares: Array, groups: Array, sure: float = _SURE) -> Array:
    """How far the mean of each square's group is surely above the 1 that noise gives it."""
    sizes = np.bincount(groups)
    above: Array = np.bincount(groups, squares) / sizes - 1 - sure * np.sqrt(2 / sizes) - 8 / sizes
    return np.asarray(above[groups])
