"""Decides when the accuracy contract is met.

journal/stop-rule.md has the trials behind the constants.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from farspan.algorithm.layout import Layout
from farspan.algorithm.ritz import Spectrum
from farspan.arrays import Array, reciprocal

USUAL_LOSS = 1e-3  # a larger one relaxes only the total, not what each component must meet
VARIANCE_ERROR, _IN_SPAN, _SINE_SQUARED = 0.02, 1.1, 0.03  # the contract's limits
_MARGIN = 2  # on an estimate, since the probes measure a square to about a quarter
_MOST_TO_GAIN = 0.75 * VARIANCE_ERROR  # for one component, by the gap's estimate
_SHARES = 0.5, 1.2  # the least and most of the gap's estimate that the rate's may make it
_TINY = 1e-30
_FLOAT32_GAIN = 1e-12  # the square of the least residual that float32 components can show
_STEADY = 0.01  # while more is missed, the rate is still slowing
_FEW = 1.5  # a square may be this much over its measure; the errors of many average out
_MOST_WEIGHT = 4  # of a component over the median one, so that none can drown the others
_TAIL_RESIDUAL, _TAIL_ROUNDS = 0.045, 4  # with rare items weighted up: the median item is 10% off
_NEIGHBOURS = 6  # on each side of eigenvalue k; the probes cannot show the angles among many more

COLD_ROUNDS = 3  # in which scouts leave the noise
REACH = 1.2  # how many residuals above its value a spare or scout may end, if there is room
_NEAREST = 1.02  # a search for a direction closer to eigenvalue k would take too long
_NO_ROOM = 0.55  # of a direction's eigenvalue: with less room, the summaries have seen it
_EVIDENCE_AT_FULL_ROOM, _AMPLE_EVIDENCE = 2, 30  # the scouts have a 1 in 500 chance to miss that
_NIGHTS_EVIDENCE = 4  # times as much, as few of a night's other directions take steps
_PROOF = 100  # evidence that is enough in any case, unless a spare is rising to that level


class Verdict(NamedTuple):
    """`missed` is a share of the best captured variance; `unmet` names what is not settled."""

    missed: float | None
    unmet: str | None
    searching: bool  # whether that is only the search for a stronger direction
    loads: Array  # (2, k): each one's cautious share of the limits on the miss and on rare items
    lags: Array  # each component's gain over the most that it may have left


def gaps(values: Array, layout: Layout, rise: float = 0) -> Array:
    """How far each value is above the last spare's, relatively, once that has risen by a share."""
    gap: Array = np.maximum(1 - values[layout.m - 1] * (1 + rise) * reciprocal(values), 0)
    return gap


def to_gain(residuals: Array, gap: Array) -> Array:
    """How far a value can still rise, relatively, if all outside the basis is a gap below it."""
    squares = np.square(residuals)
    gain: Array = 2 * squares * reciprocal(gap + np.sqrt(gap * gap + 4 * squares))
    return gain


def tolerated(values: Array, layout: Layout) -> Array:
    """The share of its own variance that each direction may miss without drowning the weakest.

    A component's error reaches every item, times that component's scores. So however strong it is,
    it may miss only as much as all k could if none were much stronger than the weakest.
    """
    own = values[: layout.k]
    weakest = own.min(where=own > 0, initial=own[0])
    shares = layout.settings.loss * layout.k * _MOST_WEIGHT * weakest * reciprocal(values)
    most: Array = np.where(values > 0, np.maximum(shares, _FLOAT32_GAIN), 1)
    return most


def sought(values: Array, layout: Layout) -> float:
    """The eigenvalue of the direction that the scouts should rule out."""
    return max(_harmless(values, layout), _NEAREST) * float(values[layout.k - 1])


def judge(history: Sequence[Spectrum], room: float, layout: Layout, evidence: float) -> Verdict:
    """First the components must converge, and then nothing outside may be able to overtake them.

    `room` is as in `start.Start`, and `evidence` as in `search.Search`.
    """
    k, m, loss, now = layout.k, layout.m, layout.settings.loss, history[-1]
    values, real = now.values, now.values > 0
    gap = gaps(values, layout, now.residuals[k:m].mean() / 2 if m > k else 0)
    gain = to_gain(now.residuals, gap)
    next_value = min((values * (1 + gain / _MARGIN))[min(k, m - 1)], values[k - 1])
    gap, gain = gap[:k], _joint_gain(now, gain, gap[k - 1], layout)
    missed, parts = _missed(history, gain)
    clear = values[:k] > (_IN_SPAN - VARIANCE_ERROR) * next_value
    allowed = np.where(clear, _SINE_SQUARED * gap, 1).clip(0, _MOST_TO_GAIN)
    bearable = tolerated(values, layout)[:k]
    tail = np.square(now.weighted_residuals * reciprocal(now.weighted_lengths))[:k] / k
    tail *= (len(history) <= _TAIL_ROUNDS) / _TAIL_RESIDUAL**2 / max(1, loss / USUAL_LOSS)
    loads = np.array([parts / loss, tail])
    lags, unmet, searching = gain / np.minimum(allowed, bearable).clip(_TINY), None, False

    if len(history) < 2:
        unmet = "no round has run"
    elif missed > loss:
        unmet = f"it still misses about {missed:.2g} of the variance, and {loss:g} is allowed"
    elif tail.sum() > 1:
        unmet = "the loadings of rare items have not settled"
    elif (drowning := (gain > bearable) & (bearable < allowed)).any():
        unmet = f"the error of the strong component {drowning.argmax() + 1} drowns the weak ones"
    elif (lags > 1).any():
        unmet = f"the variance of component {int((lags > 1).argmax()) + 1} is still rising"
    elif real[k - 1] and real[k:].any() and not _searched(history, room, layout, evidence):
        unmet, searching = f"another direction may yet overtake component {k}", True
    return Verdict(missed, unmet, searching, loads, lags)


def _joint_gain(now: Spectrum, gain: Array, gap: float, layout: Layout) -> Array:
    """Each component's gain, if the last ones rise together with the spares that can go highest.

    Near-ties whose residuals point the same way lack one direction, which lifts one mix of them by
    the sum of their gains. That mix can pass several components.
    """
    k, first = layout.k, max(layout.k - _NEIGHBOURS, 0)
    spares = k + np.argsort(-(now.values * (1 + gain))[k : layout.m], kind="stable")
    near = np.r_[first:k, spares[:_NEIGHBOURS]]
    values, last = now.values[near], now.values[first:k]
    coupling = now.sketch[:, near] * (now.residuals[near] * values)
    outside = np.eye(len(coupling)) * now.values[k - 1] * (1 - gap)
    risen = np.linalg.eigvalsh(np.block([[np.diag(values), coupling.T], [coupling, outside]]))
    joint = (risen[::-1][: len(last)] - last) * reciprocal(last)
    each: Array = np.maximum(gain[:k], np.pad(joint, (first, 0)))
    return each


def _missed(history: Sequence[Spectrum], gain: Array) -> tuple[float, Array]:
    """The gap's estimate, corrected by what the last halving of the squared residuals gained.

    Also each component's part of the most that this correction can make it.
    """
    k, now = len(gain), history[-1]
    values = now.values[:k]
    if not values[0]:
        return 0.0, np.zeros(k)
    even = np.minimum(values, _MOST_WEIGHT * np.median(values[values > 0]))
    by_gap = max(gain @ values / values.sum(), gain @ even / even.sum())
    left, by_rate = np.square(now.residuals[:k]) @ even, np.inf
    for before in history[:-1] if by_gap < _STEADY else ():
        if (was := np.square(before.residuals[:k]) @ even) > 2 * left:
            gained = (values - before.values[:k]) * reciprocal(values) @ even / even.sum()
            by_rate = _MARGIN * gained * left / (was - left)
    least, most = np.multiply(_SHARES, by_gap * (1 + _FEW / k))
    floor = _at_widest_gap(now.residuals[:k], values)
    missed = max(np.clip(by_rate * (1 + _FEW / k), least, most), floor.sum())
    parts = gain * reciprocal(gain.sum(keepdims=True)) * most
    return float(missed), np.maximum(parts, floor)


def _at_widest_gap(residuals: Array, values: Array) -> Array:
    """Each component's part of the miss at a gap of 1, with room for the probes' errors.

    Those add in quadrature. So however large k is, they do not average out if a few components
    have most of the variance.
    """
    parts = to_gain(residuals, np.ones(len(values))) * values / values.sum()
    cautious: Array = parts * (1 + _FEW * parts / max(np.sqrt(parts @ parts), _TINY))
    return cautious


def _searched(history: Sequence[Spectrum], room: float, layout: Layout, evidence: float) -> bool:
    """Whether a direction that would break the contract should have shown itself by now."""
    k, now, rounds = layout.k, history[-1], len(history) - 1
    harmless, level = _harmless(now.values, layout), sought(now.values, layout)
    excess = max(room / level - _NO_ROOM, 0) / (1 - _NO_ROOM)
    seen = layout.merges and not excess  # without summaries, most of it may be in a rising spare
    rise = to_gain(now.residuals, gaps(now.values, layout)) if seen else REACH * now.residuals
    reach = (now.values * (1 + rise))[k:].max()
    if evidence > _PROOF and rounds > 1:
        return bool(reach <= level)
    if reach > harmless * now.values[k - 1]:
        return False
    warm_rounds = 2 if harmless < _IN_SPAN - VARIANCE_ERROR else 1  # the parent had the others
    fewest = warm_rounds if layout.inherited else COLD_ROUNDS
    needed = _EVIDENCE_AT_FULL_ROOM * excess * excess * excess if rounds >= fewest else np.inf
    needed *= _NIGHTS_EVIDENCE if layout.inherited else 1
    return bool(evidence >= min(needed, _AMPLE_EVIDENCE))


def _harmless(values: Array, layout: Layout) -> float:
    """The largest multiple of eigenvalue k that a direction left out can have within the contract.

    Leaving it out moves every component below it up a place, so their variances must be close.
    """
    step = 1 + VARIANCE_ERROR
    levels = np.maximum(values[: layout.k] * reciprocal(values[layout.k - 1 : layout.k]), 1)
    below_a_step = np.r_[True, levels[:-1] > step * levels[1:]]
    affordable = 1 + layout.settings.loss / 2 * levels.sum()
    return float(min(_IN_SPAN, affordable, step * levels[below_a_step][-1]))
