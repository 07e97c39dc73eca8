"""Accounts for Gaussian noise, with the same bits on every CPU.

A sum that one row moves by at most `bound`, with noise of `deviation` on each value, has
mu = bound / deviation. The squares of mu add up over releases, also if each is chosen from the
earlier ones (Dong, Roth and Su, 2022; Smith and Thakurta, 2022). One mu stands for a whole curve of
epsilon against delta, which is exact (Balle and Wang, 2018).
"""

import math
from collections.abc import Callable
from functools import lru_cache

import numpy as np

from farspan.arrays import exp

DELTA = 1e-8  # of every epsilon that is stated or set

# A job's first release takes at most this share of its usual exposure, and a whole row's mu squared
# is at most this many times that. A site can send the second only once all have paid for the first.
FIRST_SHARE = 0.1
FIRST_BREADTH = 128

# No data can raise these. journal/bug-crawlers-published-a-row.md has what lower ones cost.
MOST_BREADTH = 4096  # a whole row's mu squared, over the exposure that is paid for it
MINORITY_BREADTH = 256  # the same, of a pass, unless broader rows have many of the entries
MOST_JOB_MU_SQUARED = 1550  # an epsilon of just under 1,000: of a job in which most rows are short
MOST_MU_SQUARED = 45  # of one sum that is not divided by item
MOST_GRAM_MU_SQUARED = 20  # the same, of one whose eigenvectors may be published

_ROOT_TAU = math.sqrt(math.tau)
_FAR = 30.0  # deviations; the mass beyond is under 1e-197
_HALVINGS = 64


def delta_of(mu_squared: float, epsilon: float) -> float:
    """The least delta for which releases with that sum are (epsilon, delta)-private."""
    _check("mu_squared", mu_squared)
    _check("epsilon", epsilon)
    mu = math.sqrt(mu_squared)
    return _delta(mu, epsilon / mu - mu / 2) if mu else 0.0


@lru_cache(1024)
def epsilon_of(mu_squared: float, delta: float = DELTA) -> float:
    """The least epsilon for which releases with that sum are (epsilon, delta)-private."""
    _check_delta(delta)
    if delta_of(mu_squared, 0.0) <= delta:
        return 0.0
    mu = math.sqrt(mu_squared)
    return _edge(lambda each: delta_of(mu_squared, each) <= delta, mu * (mu / 2 + _FAR), 0.0)


@lru_cache(1024)
def mu_squared_for(epsilon: float, delta: float = DELTA) -> float:
    """The most that releases may add up to, and still be (epsilon, delta)-private."""
    _check_delta(delta)
    _check("epsilon", epsilon)
    mu = _edge(lambda mu: delta_of(mu * mu, epsilon) <= delta, 0.0, math.sqrt(2 * epsilon) + 4)
    return mu * mu


def _edge(holds: Callable[[float], bool], good: float, bad: float) -> float:
    """The value nearest to `bad` that `holds`, by bisection."""
    for _ in range(_HALVINGS):
        middle = (good + bad) / 2
        good, bad = (middle, bad) if holds(middle) else (good, middle)
    return good


def _delta(mu: float, gap: float) -> float:
    """Phi(-gap) - e^epsilon Phi(-gap - mu), in a form that cannot overflow."""
    if abs(gap) > _FAR:
        return float(gap < 0)
    density = _density(gap)
    beyond = density * _mills(gap) if gap > 0 else 1 - density * _mills(-gap)
    return max(beyond - density * _mills(gap + mu), 0.0)


def _density(x: float) -> float:
    return float(exp(np.array(-x * x / 2))) / _ROOT_TAU


def _mills(x: float) -> float:
    """The normal mass beyond x >= 0, over the density at x."""
    rest = 0.0
    if x > 2:  # Laplace's continued fraction
        for term in range(120, 0, -1):
            rest = term / (x + rest)
        return 1 / (x + rest)
    for odd in range(61, 0, -2):
        rest = (1 + rest * x * x) / odd
    return 0.5 / _density(x) - x * rest


def _check(name: str, value: float) -> None:
    if not 0 <= value < math.inf:
        raise ValueError(f"{name} is {value}, and must be finite and at least 0")


def _check_delta(delta: float) -> None:
    if not 1e-100 <= delta <= 0.5:
        raise ValueError(f"delta is {delta}, and must be from 1e-100 to 0.5")
