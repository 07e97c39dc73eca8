"""Chooses which directions the next round updates, and how finely its messages are rounded.

For each bit sent, finer rounding gains about as much accuracy as a further round. A large job
therefore rounds just finely enough to finish in the fewest rounds, and its last round updates only
the directions that still need it. journal/rounds-and-bits.md has the measurements.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from farspan.algorithm.layout import Layout, Slope
from farspan.algorithm.ritz import Spectrum
from farspan.algorithm.stop import COLD_ROUNDS, REACH, USUAL_LOSS, Verdict
from farspan.arrays import Array

_SHARES = np.array([0.35, 0.28, 0.22, 0.17, 0.13])  # of a residual, as its error each way
_LEFT = np.array([0.2, 0.16, 0.125, 0.1, 0.085])  # of its square, after a step with that error
_FINE_SHARE = 0.15  # a small job's bytes are cheap, and a flat spectrum's rounds are many
_WIDE_FLAT_SHARE = 0.12  # with so many components that spares are short, and a round is dear
_FLAT_NIGHT_SHARE = 0.28  # the search sets its pace
_MOST_PLANNED_ROUNDS = 4
_COLD_AIMS, _WARM_AIMS = (0.55, 0.85), (1.1, 0.85)  # for the loads; late rounds gain less
_LAG_AIM = 0.5
_SPARING_AIM, _CAREFUL_AIM = 0.65, 0.2  # for a round that leaves components out
_SETTLED = 0.02  # of its share of the limits: a component with less to gain takes no step
_SPARING_ROUNDS, _ROUGHEST_SPARE = 4, 0.1  # so long, a large job lets spares keep this residual


class Effort(NamedTuple):
    """For each direction."""

    wanted: Array  # whether it takes a step
    shares: Array  # of its residual, that rounding may add
    last: bool  # whether this round should end the job


def plan(verdict: Verdict, history: Sequence[Spectrum], layout: Layout) -> Effort:
    """The next round's effort."""
    k, m, now = layout.k, layout.m, history[-1]
    shares, rounds = _shares(verdict, len(history) - 1, layout)
    sparing = not layout.small and (len(history) <= _SPARING_ROUNDS or verdict.searching)
    wanted = np.ones(layout.width, bool)
    wanted[:k] = _needed(verdict.loads, _SPARING_AIM if sparing else _CAREFUL_AIM, layout)
    wanted[:k] |= verdict.lags > _LAG_AIM  # or they would lag a round later
    if sparing or (layout.spectrum is Slope.GENTLE and len(history) <= COLD_ROUNDS):
        near = now.values * (1 + REACH * now.residuals) > now.values[k - 1]
        wanted[k:m] = (near | (now.residuals > _ROUGHEST_SPARE))[k:m]
    return Effort(wanted & (now.values > 0), shares, rounds == 1 and not verdict.searching)


def _shares(verdict: Verdict, done: int, layout: Layout) -> tuple[Array, int]:
    """The coarsest rounding that should end the job in the fewest rounds, and their number."""
    aims = _WARM_AIMS if layout.inherited else _COLD_AIMS
    need = (verdict.loads.sum(axis=1) / aims).max()
    left = np.tile(_LEFT, (_MOST_PLANNED_ROUNDS, 1)).cumprod(axis=0)  # (rounds, shares)
    rounds = int((need * left[:-1, -1] > 1).sum()) + 1
    rounds = max(rounds, 0 if layout.inherited else COLD_ROUNDS - done)
    if layout.small:
        return np.full(layout.width, _FINE_SHARE), rounds
    if layout.flat:
        cold = _WIDE_FLAT_SHARE if layout.m < 2 * layout.k else _FINE_SHARE
        return np.full(layout.width, _FLAT_NIGHT_SHARE if layout.inherited else cold), rounds
    needs = np.full(layout.width, need)
    needs[: layout.k] = np.maximum(need, verdict.lags / _LAG_AIM / _LAG_AIM)
    return _SHARES[(needs[:, None] * left[rounds - 1, :-1] > 1).sum(axis=1)], rounds


def _needed(loads: Array, aim: float, layout: Layout) -> Array:
    """The fewest components whose steps should reach the aim, or all that have much to gain."""
    order = np.argsort(-loads.sum(axis=0), kind="stable")
    removed = (1 - _LEFT[0]) * np.pad(loads[:, order].cumsum(axis=1), ((0, 0), (1, 0)))
    enough = (loads.sum(axis=1, keepdims=True) - removed).max(axis=0) <= aim
    strictness = layout.k * max(1, layout.settings.loss / USUAL_LOSS)
    needed: Array = loads.max(axis=0) * strictness > _SETTLED
    if enough.any():
        needed[order[enough.argmax() :]] = False
    return needed
