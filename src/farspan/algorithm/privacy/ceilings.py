"""The highest rating that the check of a result bears out for each item.

The passes rate a line by a model of its noise, so whatever that model lacks passes for signal. The
check sees errors of every origin, as each component's residual on random probes. That shows how
long the errors are, and how much of them lies along the faint lines. Nothing more is released.
journal/bug-errors-rated-as-signal.md has the derivation and the measurements.
"""

import math

import numpy as np

from farspan.algorithm.privacy.bounded import row_lengths
from farspan.algorithm.privacy.lookout import PROBES, Probes
from farspan.algorithm.privacy.passes import Frame
from farspan.algorithm.privacy.price import Price
from farspan.algorithm.privacy.strips import Strips
from farspan.arrays import Array, reciprocal
from farspan.dataflow.blocks import Block, combine, inner, mapped
from farspan.specs import MIN_RELIABILITY

# The bins of a line's square, which is at most 1. Four of them make an octave.
_SQUARES = np.cumprod(np.full(320, math.sqrt(math.sqrt(0.5))))[::-1]


async def lowered(
    strips: Strips, probes: Probes, frame: Frame, ratings: Block, check: Price
) -> Block:
    """The `ratings` under three ceilings, which leave every resolved item resolved.

    They are the line's share of signal, that of the components in which it lies, and what would
    remain of it if the components had their due of the spares.
    """
    k = strips.k
    errors = _errors(check, *np.split(frame.values, [k]))

    def squares(w: Array) -> Array:
        return np.square(w[:, :k], dtype=np.float64)

    def census(_: int, w: Array) -> Array:
        lines = squares(w).sum(axis=1)
        return np.bincount(np.searchsorted(_SQUARES[:-1], lines), lines, len(_SQUARES))

    def products(_: int, w: Array, signs: Array) -> Array:
        """Of the frame and the lines that may be all error, with the frame and the probes."""
        doubtful = w[:, :k] * _error_shares(squares(w).sum(axis=1), level)[:, None]
        return inner(np.hstack([w, doubtful], dtype="f4"), np.hstack([w, signs], dtype="f4"))

    def capped(_: int, w: Array, own: Array) -> Array:
        lines = (each := squares(w)).sum(axis=1)
        false = each * (false_share * _error_shares(lines, level))[:, None]
        of_line, of_components = np.minimum(false, errors).sum(axis=1), (each * errors).sum(axis=1)
        ceilings = 1 - np.maximum(of_line, of_components) * reciprocal(lines)
        turned = combine([lambda: w], np.vstack([np.eye(k), check.turns]))
        ceilings = np.minimum(ceilings, _remaining(w[:, :k], turned))
        return np.asarray(np.minimum(own, ceilings.clip(MIN_RELIABILITY)[:, None]), np.float32)

    level = _level(await strips.sum(census, frame.w), errors.sum())
    doubtful = _outside(await strips.sum(products, frame.w, probes.w))
    false_share = _false_share(doubtful, check.sketch * check.slopes)
    return mapped(1, capped, frame.w, ratings)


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


def _remaining(lines: Array, turned: Array) -> Array:
    """Each line's cosine with its `turned` self, times the share of its length that it keeps."""
    lengths = row_lengths(lines)
    longer = np.maximum(lengths, row_lengths(turned))
    return np.asarray((lines * turned).sum(axis=1) * reciprocal(lengths * longer))


def _error_shares(squares: Array, level: Array) -> Array:
    """Of lines with those squares, where a long line's error has the square `level`."""
    return np.asarray(level / (squares + level))


def _level(sums: Array, error: float) -> Array:
    """The least at which the lines hold that squared error. `sums` are their squares, by bin."""
    held = (sums * _error_shares(_SQUARES, _SQUARES[:-1, None])).sum(axis=1)
    return np.asarray(_SQUARES[np.searchsorted(held, error)])


def _outside(products: Array) -> Array:
    """What the doubtful lines have outside the frame, on the probes: a column for a component."""
    on_frame, on_probes = np.split(products, [-PROBES], axis=1)
    m = on_frame.shape[1]
    return np.asarray((on_probes[m:] - on_frame[m:] @ on_probes[:m]).T)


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
