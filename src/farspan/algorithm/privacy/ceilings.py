"""The highest rating that the check of a result bears out for each item.

The passes rate a line by a model of its noise, so whatever that model lacks passes for signal. The
check sees errors of every origin, as each component's residual on random probes. That shows how
long the errors are, and how much of them lies along the faint lines. Nothing more is released.
journal/bug-errors-rated-as-signal.md has the derivation and the measurements.
"""

import math

import numpy as np

from farspan.algorithm.privacy.bounded import times
from farspan.algorithm.privacy.lookout import Probes
from farspan.algorithm.privacy.price import Price
from farspan.algorithm.privacy.strips import Strips
from farspan.arrays import Array, reciprocal
from farspan.concurrency import both
from farspan.dataflow.blocks import Block, combine, inner, mapped
from farspan.kernels.lines import projections, weighted_squares
from farspan.specs import MIN_RELIABILITY

# The bins of a line's square, which is at most 1. Four of them make an octave.
_SQUARES = np.cumprod(np.full(320, math.sqrt(math.sqrt(0.5))))[::-1]


async def lowered(
    strips: Strips, probes: Probes, w: Block, values: Array, ratings: Block, check: Price
) -> Block:
    """The `ratings` under three ceilings, which leave every resolved item resolved.

    They are the line's share of signal, that of the components in which it lies, and what would
    remain of it if the components had their due of the spares. `w` has both, with those `values`.
    """
    k = strips.k
    errors = _errors(check, *np.split(values, [k]))

    def squares(w: Array) -> Array:
        return weighted_squares(w, np.ones(k))

    def census(_: int, w: Array) -> Array:
        lines = squares(w)
        return np.bincount(np.searchsorted(_SQUARES[:-1], lines), lines, len(_SQUARES))

    def products(_: int, w: Array, signs: Array) -> Array:
        """Of the probes outside the frame, with the lines that may be all error."""
        outside = signs - combine([lambda: w], along)
        return inner(times(outside, _error_shares(squares(w), level)), w)

    def capped(_: int, w: Array, own: Array) -> Array:
        lines, false = squares(w), np.square(w[:, :k])
        false *= (false_share * _error_shares(lines, level)).astype(np.float32)[:, None]
        of_line = np.minimum(false, errors.astype(np.float32), out=false).sum(axis=1)
        ceilings = 1 - np.maximum(of_line, weighted_squares(w, errors)) * reciprocal(lines)
        turned = w[:, :k] + (combine([lambda: w[:, k:]], check.turns) if check.turns.size else 0)
        ceilings = np.minimum(ceilings, _remaining(w[:, :k], lines, turned))
        return np.asarray(np.minimum(own, ceilings.clip(MIN_RELIABILITY)[:, None]), np.float32)

    sums, along = await both(
        strips.sum(census, w), strips.sum(lambda _, w, signs: inner(w, signs), w, probes.w)
    )
    level = _level(sums, errors.sum())
    doubtful = (await strips.sum(products, w, probes.w))[:, :k]
    false_share = _false_share(doubtful, check.sketch * check.slopes)
    return mapped(1, capped, w, ratings)


def _errors(check: Price, values: Array, spares: Array) -> Array:
    """The squared sine between each component and the span of the exact ones.

    A direction with the residual r gains |r| tan(a) by turning through the angle a to its
    eigenvector. The gains are scaled to the cost, which also covers directions that were missed.
    No component is off by more than would lose all that is missed, given its gap to the spares.
    """
    if check.cost >= 1:
        return np.ones(len(values))
    residuals = np.sqrt(np.square(check.sketch).sum(axis=0))
    gains = check.slopes * np.square(residuals)
    missed = values.sum() * check.cost / (1 - check.cost)
    rises = np.square(missed * gains / (gains.sum() or 1))
    sines = rises * reciprocal(rises + np.square(residuals))
    gaps = (values - spares.max(initial=0)).clip(missed)
    return np.asarray(np.minimum(sines, missed * reciprocal(gaps)))


def _remaining(lines: Array, squares: Array, turned: Array) -> Array:
    """Each line's cosine with its `turned` self, times the share of its length that it keeps."""
    multiples, _, turned_squares = projections(turned, lines)
    return np.asarray(
        multiples * np.sqrt(squares * reciprocal(np.maximum(squares, turned_squares)))
    )


def _error_shares(squares: Array, level: Array) -> Array:
    """Of lines with those squares, where a long line's error has the square `level`."""
    return np.asarray(level / (squares + level))


def _level(sums: Array, error: float) -> Array:
    """The least at which the lines hold that squared error. `sums` are their squares, by bin."""
    held = (sums * _error_shares(_SQUARES, _SQUARES[:-1, None])).sum(axis=1)
    return np.asarray(_SQUARES[np.searchsorted(held, error)])


def _false_share(doubtful: Array, steps: Array) -> float:
    """How much of the doubtful lines the `steps` to the exact components would take away.

    It is 1 if they are all error, and 0 if they were shrunk just as their noise called for. This is
    the slope of a regression over the probes, plus its deviation.
    """
    weights = reciprocal(np.square(steps).mean(axis=0))
    precision = float((np.square(doubtful) * weights).sum())
    if precision <= 1:  # the probes cannot tell
        return 1.0
    slope = -float((doubtful * steps * weights).sum()) / precision
    return min(max(slope + 1 / math.sqrt(precision), 0), 1)
