"""Loops over float32 matrices with a line for each item, where numpy would make many passes.

Sums are in float64, and in the same order on every CPU.
"""

from typing import Any, NamedTuple

import numpy as np

from farspan.kernels.integers import _lane_total as lane_total
from farspan.kernels.jit import Array, check_output, frozen, inlined, kernel
from farspan.kernels.lanes import LANES, bits_of, lane_max, maximum
from farspan.kernels.vectors import FLOAT64, converted, load_first_lanes, load_lanes

_SQUARINGS = 3
_NEGLIGIBLE = np.float32(0.1)  # of a line's largest value. Lower powers would be subnormal.
_TINY = 1e-30
_ALL_BITS = -1
_BUT_THE_SIGN = 0x7FFFFFFF


class Noise(NamedTuple):
    """The variance of value (i, j) is lines[i] * columns[j] / (values[j] - shifts[i]) ** 2."""

    lines: Array
    shifts: Array
    columns: Array
    values: Array

    def means(self) -> Array:
        """Of each line."""
        means = np.empty(len(self.lines))
        _mean_noise(
            *self.checked((len(means), len(self.values))), np.empty(len(self.values)), means
        )
        return means

    def checked(self, shape: tuple[int, ...]) -> list[Array]:
        """The fields, for a kernel's loop over a matrix of that shape."""
        assert [each.shape for each in self] == [shape[:1]] * 2 + [shape[1:]] * 2
        return [frozen(each, np.float64) for each in self]


def weighted_squares(a: Array, weights: Array) -> Array:
    """a ** 2 @ weights, over as many of the first columns as there are weights."""
    assert len(weights) <= a.shape[1]
    sums = np.empty(len(a))
    _weighted_squares(_floats(a), frozen(weights, np.float64), np.empty(len(weights)), sums)
    return sums


def peaks(a: Array, columns: int) -> Array:
    """Each line's largest magnitude in so many of the first columns."""
    assert columns <= a.shape[1]
    found = np.empty(len(a))
    _peaks(_floats(a), columns, found)
    return found


def scaled(a: Array, lines: Array, columns: Array, more: int = 0) -> Array:
    """The first columns of `a` times outer(lines, columns), and then so many `more` of zeros."""
    assert len(lines) == len(a) and len(columns) <= a.shape[1]
    out = np.empty((len(a), len(columns) + more), np.float32)
    _scale(_floats(a), frozen(lines, np.float64), frozen(columns, np.float64), out)
    out[:, len(columns) :] = 0
    return out


def sharpen(a: Array) -> None:
    """Replace each positive value by the eighth power of its share of its line's largest."""
    check_output("a", a, (len(a), a.shape[1]), np.dtype(np.float32))
    _sharpen(a)


def projections(a: Array, ways: Array) -> Array:
    """For each line: the multiple of its way that is nearest, that one's square, and its own."""
    assert a.shape == ways.shape
    found = np.empty((3, len(a)))
    _project(_floats(a), _floats(ways), found)
    return found


def shrunk(a: Array, ways: Array, factors: Array, outstanding: float) -> Array:
    """Splits each line into a multiple of its way and a rest, and adds up a share of each.

    `factors` has those three numbers for each line, in its three rows. A value v of the rest
    keeps at least the share 1 - outstanding / v ** 2.
    """
    assert a.shape == ways.shape and factors.shape == (3, len(a))
    out = np.empty(a.shape, np.float32)
    _shrink(_floats(a), _floats(ways), _floats(factors), np.float32(outstanding), out)
    return out


def surprises(news: Array, weights: Array, known: Array, noise: Noise) -> Array:
    """Each line's mean of news ** 2 * weights / (known + noise), with a weight for each column."""
    assert news.shape == (len(known), len(weights))
    means, own = np.empty(len(news)), (frozen(a, np.float64) for a in (weights, known))
    _surprises(_floats(news), *own, *noise.checked(news.shape), np.empty(len(weights)), means)
    return means


def blended(table: Array, news: Array, moved: Array, known: Array, noise: Noise) -> Array:
    """A Kalman filter's step, with the gains 1 - (1 - moved) * noise / (known + noise).

    The table's last column is the mean variance of the noise on the others.
    """
    assert table.shape == (len(news), news.shape[1] + 1) and len(moved) == len(known) == len(news)
    out, own = np.empty(table.shape, np.float32), (frozen(a, np.float64) for a in (moved, known))
    line = np.empty(news.shape[1])
    _blend(_floats(table), _floats(news), *own, *noise.checked(news.shape), line, out)
    return out


def _floats(a: Array) -> Array:
    return frozen(a, np.float32)


@inlined
def _sum(line: Array) -> Any:
    whole = len(line) & -LANES
    total = load_first_lanes(line, whole, LANES, len(line) - whole)
    for at in range(0, whole, LANES):
        total = total + load_lanes(line, at, LANES)
    return lane_total(total)


@inlined
def _dot(a: Array, b: Array) -> Any:
    whole = len(a) & -LANES
    total = converted(load_first_lanes(a, whole, LANES, len(a) - whole), FLOAT64)
    total = total * converted(load_first_lanes(b, whole, LANES, len(a) - whole), FLOAT64)
    for at in range(0, whole, LANES):
        left, right = load_lanes(a, at, LANES), load_lanes(b, at, LANES)
        total = total + converted(left, FLOAT64) * converted(right, FLOAT64)
    return lane_total(total)


@inlined
def _largest(line: Array, count: int, bits: int) -> Any:
    """Of 0 and the first values, with only some of their bits. Such floats sort like integers."""
    whole = count & -LANES
    most = maximum(bits_of(load_first_lanes(line, whole, LANES, count - whole)) & bits, 0)
    for at in range(0, whole, LANES):
        most = maximum(most, bits_of(load_lanes(line, at, LANES)) & bits)
    return np.int32(lane_max(most)).view(np.float32)


@kernel
def _weighted_squares(a: Array, weights: Array, line: Array, sums: Array) -> None:
    for row in range(len(a)):
        own = a[row]
        for at in range(len(line)):
            line[at] = weights[at] * own[at] * own[at]
        sums[row] = _sum(line)


@kernel
def _peaks(a: Array, columns: int, found: Array) -> None:
    for row in range(len(a)):
        found[row] = _largest(a[row], columns, _BUT_THE_SIGN)


@kernel
def _scale(a: Array, lines: Array, columns: Array, out: Array) -> None:
    for row, factor in enumerate(lines):
        own, target = a[row], out[row]
        for at in range(len(columns)):
            target[at] = own[at] * (factor * columns[at])


@kernel
def _sharpen(a: Array) -> None:
    for row in range(len(a)):
        own = a[row]
        factor = np.float32(1 / (_largest(own, len(own), _ALL_BITS) + _TINY))
        for at in range(len(own)):
            share = own[at] * factor
            share = share if share > _NEGLIGIBLE else np.float32(0)
            for _ in range(_SQUARINGS):
                share *= share
            own[at] = share


@kernel
def _project(a: Array, ways: Array, found: Array) -> None:
    for row in range(len(a)):
        own, way = a[row], ways[row]
        product = _dot(own, way)
        multiple = product / (_dot(way, way) + _TINY)
        found[0, row], found[1, row], found[2, row] = multiple, multiple * product, _dot(own, own)


@kernel
def _shrink(a: Array, ways: Array, factors: Array, outstanding: np.float32, out: Array) -> None:
    for row in range(len(a)):
        own, way, target = a[row], ways[row], out[row]
        multiple, of_way, of_rest = factors[0, row], factors[1, row], factors[2, row]
        for at in range(len(own)):
            along = way[at] * multiple
            rest = own[at] - along
            alone = np.float32(1) - outstanding / max(rest * rest, outstanding)
            target[at] = along * of_way + rest * max(of_rest, alone)


@kernel
def _mean_noise(
    lines: Array, shifts: Array, columns: Array, values: Array, line: Array, means: Array
) -> None:
    for row, shift in enumerate(shifts):
        for at in range(len(line)):
            gap = values[at] - shift
            line[at] = columns[at] / (gap * gap)
        means[row] = lines[row] * _sum(line) / len(line)


@kernel
def _surprises(
    news: Array,
    weights: Array,
    known: Array,
    lines: Array,
    shifts: Array,
    columns: Array,
    values: Array,
    line: Array,
    means: Array,
) -> None:
    for row, shift in enumerate(shifts):
        own, before, level = news[row], known[row], lines[row]
        for at in range(len(line)):
            gap = values[at] - shift
            value = own[at] * gap
            line[at] = value * value * weights[at] / (before * gap * gap + level * columns[at])
        means[row] = _sum(line) / len(line)


@kernel
def _blend(
    table: Array,
    news: Array,
    moved: Array,
    known: Array,
    lines: Array,
    shifts: Array,
    columns: Array,
    values: Array,
    line: Array,
    out: Array,
) -> None:
    for row, shift in enumerate(shifts):
        old, own, target = table[row], news[row], out[row]
        staying, before, level, variance = 1 - moved[row], known[row], lines[row], old[-1]
        for at in range(len(line)):
            gap = values[at] - shift
            line[at] = level * columns[at] / (gap * gap)
        for at in range(len(line)):
            kept = staying * line[at] / (before + line[at])
            target[at] = old[at] + (1 - kept) * own[at]
            line[at] = kept * kept * variance + (1 - kept) * (1 - kept) * line[at]
        target[-1] = _sum(line) / len(line)
