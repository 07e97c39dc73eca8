"""Decides when the accuracy contract is met, and estimates what is still missed."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from farspan.solver.arrays import Array, log
from farspan.solver.layout import Layout
from farspan.solver.ritz import NULL, crowding

_FEWEST_ROUNDS = 3
_MOST_ROUNDS = {"fast": 60, "float32": 60, "textbook": 300}
_CAUTION = 1.5  # where eigenvalues crowd, gains shrink more slowly than a geometric series
_SLOWEST_RATE = 0.97
_ANY_COMPONENT = 10  # one component may miss this many times the job's `loss`,
_CLEAR_COMPONENT = 1.5  # but only this many if it stands clear of eigenvalue k + 1
_CLEAR_GAP = 1.07


class Verdict(NamedTuple):
    """`missed` is a share of the best captured variance; `unmet` names what is not settled."""

    missed: float | None
    unmet: str | None


def most_rounds(layout: Layout) -> int:
    """The round at which a job that has not converged fails."""
    return _MOST_ROUNDS[layout.settings.method]


def judge(history: Sequence[Array], residuals: Array, layout: Layout) -> Verdict:
    """Judge from every round's Ritz values and the last step's relative residuals (k,).

    All tests are relative to each component's own eigenvalue, so none can drown the others.
    """
    if len(history) < 3:
        return Verdict(None, "too few rounds have run to estimate the error")
    k, loss, values = layout.k, layout.settings.loss, history[-1]
    zero = max(NULL * values[0], 1e-300)
    older, newer = np.maximum(
        np.diff(log(np.maximum(np.array(history[-3:])[:, :k], zero)), 1, 0), 0
    )
    rate = np.clip(newer.sum() / max(older.sum(), 1e-30), 0.4, _SLOWEST_RATE)
    to_gain = _CAUTION * newer * rate / (1 - rate)
    crowded = crowding(values, layout)[:k]
    unexplained = float(np.mean(residuals**2 * crowded * np.sqrt(crowded)))
    missed = max(float(to_gain.mean()), unexplained / 2)
    clear = values[:k] > _CLEAR_GAP * values[min(k, layout.m - 1)]
    scouts = [past[layout.m :].max(initial=0) for past in history[-2:]]

    unmet = None
    if len(history) <= _FEWEST_ROUNDS:
        unmet = "the scouts have not had time to settle"
    elif missed > loss:
        unmet = f"it still misses about {missed:.2g} of the variance, and {loss:g} is allowed"
    elif (to_gain > loss * np.where(clear, _CLEAR_COMPONENT, _ANY_COMPONENT)).any():
        unmet = f"the variance of component {int(to_gain.argmax()) + 1} is still rising"
    elif 3 * scouts[1] - 2 * scouts[0] > max(1.01 * values[k - 1], zero):
        unmet = "a scout is still climbing towards a direction outside the result"
    return Verdict(missed, unmet)
