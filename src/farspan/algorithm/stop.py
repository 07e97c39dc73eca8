"""Decides when the accuracy contract is met, and which directions need another step."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from farspan.algorithm.layout import Layout
from farspan.algorithm.ritz import Spectrum
from farspan.arrays import Array, reciprocal

_VARIANCE_ERROR, _IN_SPAN, _SINE_SQUARED = 0.02, 1.1, 0.03  # the contract's limits
_MARGIN = 2  # on each of those, since the probes measure a square to about a quarter
_TAIL_ERROR = 0.1  # of the loadings, with rare items weighted up, at the default loss
_SETTLED = 0.02  # of `loss`: a component with less to gain takes no step
_REACH = 1.2  # how many residuals above its value a spare or scout may end
_ROOMY = 0.6  # of eigenvalue k; under 1, since the local SVDs have not converged
_CAUGHT_UP, _RESTLESS = 0.9, 0.15  # a scout's value over the last spare's, and its residual


class Verdict(NamedTuple):
    """`missed` is a share of the best captured variance; `unmet` names what is not settled."""

    missed: float | None
    unmet: str | None
    wanted: Array  # whether each direction should take another step


def gaps(values: Array, layout: Layout) -> Array:
    """How far each value is above the last spare's, relatively."""
    gap: Array = np.maximum(1 - values[layout.m - 1] * reciprocal(values), 0)
    return gap


def to_gain(residuals: Array, gap: Array) -> Array:
    """How far a value can still rise, relatively, if all outside the basis is a gap below it."""
    squares = np.square(residuals)
    gain: Array = 2 * squares * reciprocal(gap + np.sqrt(gap * gap + 4 * squares))
    return gain


def judge(history: Sequence[Spectrum], room: float, layout: Layout) -> Verdict:
    """Every test is relative to a component's own eigenvalue, so none can drown the others."""
    k, m, loss, now = layout.k, layout.m, layout.settings.loss, history[-1]
    values, gap = now.values, gaps(now.values, layout)
    real, bar = values > 0, values[k - 1]
    gain = to_gain(now.residuals, gap)
    missed = float(gain[:k].mean() * (1 + 1 / k))
    clear = values[:k] > (_IN_SPAN - _VARIANCE_ERROR) * values[min(k, m - 1)]
    slack = max(1, loss / 1e-3) / _MARGIN
    lagging = gain[:k] > slack * np.where(clear, _SINE_SQUARED * gap[:k], 1).clip(
        0, _VARIANCE_ERROR
    )
    tail = np.sqrt(np.square(now.weighted_residuals * reciprocal(now.weighted_lengths))[:k].mean())
    climb = values - history[-4].values if len(history) > 8 else np.inf
    rising = (
        values + np.minimum(values * _REACH * now.residuals, climb)
        > _harmless(values, layout) * bar
    )
    behind = (values < _CAUGHT_UP * values[m - 1]) & (now.residuals > _RESTLESS)
    roomy = room > _ROOMY * bar

    refine = real & (gain > _SETTLED * loss)
    refine[k:] = real[k:]
    search = real & (np.arange(len(values)) >= k)
    if len(history) < 2:
        return Verdict(missed, "no round has run", real)
    if missed > loss:
        unmet = f"it still misses about {missed:.2g} of the variance, and {loss:g} is allowed"
        return Verdict(missed, unmet, refine)
    if tail > _TAIL_ERROR * np.sqrt(max(1, loss / 1e-3)):
        return Verdict(missed, "the loadings of rare items have not settled", real)
    search[:k] = lagging
    if lagging.any():
        unmet = f"the variance of component {int(lagging.argmax()) + 1} is still rising"
        return Verdict(missed, unmet, search)
    if rising[k:].any():
        return Verdict(missed, f"another direction may yet overtake component {k}", search)
    if roomy and behind[m:].all() and real[m:].any():
        return Verdict(missed, "the scouts are still looking for a buried direction", search)
    return Verdict(missed, None, real)


def _harmless(values: Array, layout: Layout) -> float:
    """The largest multiple of eigenvalue k that a direction left out can have within the contract.

    Leaving it out moves every component below it up a place, so their variances must be close.
    """
    step = 1 + _VARIANCE_ERROR
    levels = np.maximum(values[: layout.k] * reciprocal(values[layout.k - 1 : layout.k]), 1)
    below_a_step = np.r_[True, levels[:-1] > step * levels[1:]]
    affordable = 1 + layout.settings.loss / 2 * levels.sum()
    return float(min(_IN_SPAN, affordable, step * levels[below_a_step][-1]))
