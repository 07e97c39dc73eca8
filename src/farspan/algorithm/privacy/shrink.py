"""Takes noise back out of a sum, as a Kalman filter does. It sees only noised values."""

from itertools import combinations_with_replacement

import numpy as np

from farspan.arrays import Array

_SURE = 2.5  # standard errors
_OUTSTANDING = 9  # a value's square over its variance, from which it is evidence for itself
_OWN_EVIDENCE = 0.4
_TAKEN = 0.6  # of a line's share of noise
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
        margin = _SURE * doubt * (1 + seen) / np.sqrt(sizes)
        errors = errors * (held.clip(seen - margin, seen + margin).clip(held / 4) / held)[groups]
    beyond = np.maximum(power - (1 + errors) * (1 + _SURE * doubt), 0)
    credit = 1 / (1 + np.square(doubt * (1 + errors) / errors))
    updated: Array = errors + credit * (power - beyond - 1 - errors) + beyond
    return np.maximum(updated, errors / 4)


def gains(squares: Array, errors: Array) -> Array:
    """The share of each value to keep, given its square and its expected error's variance.

    An item that belongs to one component has one large value, which its line's mean would drown.
    """
    errors = errors + _OWN_EVIDENCE * np.maximum(squares - _OUTSTANDING * (1 + errors), 0)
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


def mild_gains(squares: Array) -> Array:
    """As `gains`, for whole lines. Taking all of the noise's share would blur the rare items."""
    power = squares.mean(axis=1, keepdims=True) + np.float32(1e-9)
    own = 1 - 1 / (power + _OWN_EVIDENCE * (squares - 2).clip(0))
    kept: Array = np.maximum(own, (1 - _TAKEN / power).clip(0.02))
    return kept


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


def excess(squares: Array, groups: Array) -> Array:
    """How far the mean of each square's group is surely above the 1 that noise gives it."""
    sizes = np.bincount(groups)
    above: Array = np.bincount(groups, squares) / sizes - 1 - _SURE * np.sqrt(2 / sizes) - 8 / sizes
    return np.asarray(above[groups])
