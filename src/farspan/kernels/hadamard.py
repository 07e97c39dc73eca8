"""Fast linear maps that look random: signed gathers, and the Walsh-Hadamard transform."""

import numpy as np

from farspan.kernels.jit import Array, check_output, frozen, inlined, kernel

RUN = 64  # rows that `add_mixed` transforms together; they stay in the cache


def hadamard(a: Array) -> None:
    """Multiply float32 `a` in place by the matrix of signs. Its length is a power of two."""
    check_output("a", a, (1 << len(a).bit_length() - 1, a.shape[1]), np.dtype(np.float32))
    _hadamard(a)


def fold(a: Array, picks: Array, buckets: int) -> Array:
    """Add row i of float32 `a` to row picks[i] // 2 of the result, negated if picks[i] is odd."""
    total = np.zeros((buckets, a.shape[1]), np.float32)
    _fold(frozen(a, np.float32), frozen(picks[: len(a)] % (2 * buckets), np.int64), total)
    return total


def add_mixed(
    a: Array, draws: Array, table: Array, picks: Array, levels: Array, left: Array, right: Array
) -> None:
    """a += left[:, None] * H (levels[0] * draws + the sum of levels[t + 1] * picked[t]) * right.

    H transforms each `RUN` of rows. `draws` (n, m) are int8, and n is len(a) rounded up to whole
    runs. picked[t] holds the rows picks[t] // 2 of `table`, negated where picks[t] is odd.
    """
    check_output("a", a, (len(left), len(right)), np.dtype(np.float32))
    rows = len(a) + -len(a) % RUN
    if draws.shape != (rows, len(right)) or picks.shape != (len(levels) - 1, rows):
        raise ValueError(f"draws {draws.shape} or picks {picks.shape} do not fit {a.shape}")
    check_output("table", table, (len(table), len(right)), np.dtype(np.float32))
    floats = (frozen(each, np.float32) for each in (table, levels, left, right))
    run = np.empty((RUN, len(right)), np.float32)
    _add_mixed(a, frozen(draws, np.int8), frozen(picks % (2 * len(table)), np.int64), *floats, run)


@inlined
def _sign(pick: int) -> np.float32:
    return np.float32(1 - 2 * (pick & 1))


@inlined
def _transform(a: Array) -> None:
    half = 1
    while half < len(a):
        for start in range(0, len(a), 2 * half):
            for row in range(start, start + half):
                low, high = a[row], a[row + half]
                for j in range(len(low)):
                    low[j], high[j] = low[j] + high[j], low[j] - high[j]
        half *= 2


@kernel
def _hadamard(a: Array) -> None:
    _transform(a)


@kernel
def _fold(a: Array, picks: Array, total: Array) -> None:
    for i in range(len(a)):
        row, onto, sign = a[i], total[picks[i] >> 1], _sign(picks[i])
        for j in range(len(row)):
            onto[j] += sign * row[j]


@kernel
def _add_mixed(
    a: Array,
    draws: Array,
    picks: Array,
    table: Array,
    levels: Array,
    left: Array,
    right: Array,
    run: Array,
) -> None:
    for start in range(0, len(a), RUN):
        for i in range(RUN):
            row, drawn, level = run[i], draws[start + i], levels[0]
            for j in range(len(row)):
                row[j] = level * (np.float32(drawn[j]) + np.float32(0.5))
            for t in range(len(picks)):
                pick = picks[t, start + i]
                picked, level = table[pick >> 1], levels[t + 1] * _sign(pick)
                for j in range(len(row)):
                    row[j] += level * picked[j]
        _transform(run)
        for i in range(min(RUN, len(a) - start)):
            row, onto, level = run[i], a[start + i], left[start + i]
            for j in range(len(row)):
                onto[j] += level * right[j] * row[j]
