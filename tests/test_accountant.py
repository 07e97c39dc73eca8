"""The accountant agrees with Google's dp-accounting, and with the definition.

That library needs attrs under 24, which would hold back every deployment's lock file. So its
answers are recorded here, from version 0.7.0, each with the call that gave it.
"""

import math

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from scipy import integrate, stats

from farspan.accountant import DELTA, delta_of, epsilon_of, mu_squared_for


@pytest.mark.parametrize(
    ("mu_squared", "delta", "epsilon"),
    [
        (0.0001, 1e-5, 0.02721941981),
        (0.0001, 1e-8, 0.04429478476),
        (0.015, 1e-8, 0.6096163791),
        (1, 1e-5, 4.377178096),
        (1, 1e-8, 5.776098383),
        (4, 1e-8, 12.7492464),
        (100, 1e-8, 105.3272471),
        (5000, 1e-8, 2895.866169),
        (1e6, 1e-8, 505611.004),
    ],
)
def test_epsilon(mu_squared, delta, epsilon):
    """get_epsilon_gaussian(mu_squared ** -0.5, delta)"""
    assert epsilon_of(mu_squared, delta) == pytest.approx(epsilon, rel=1e-9)


@pytest.mark.parametrize(
    ("epsilon", "sigma"),
    [(0.1, 45.93736018), (1, 5.100308788), (13, 0.4918038031), (200, 0.0657836363)],
)
def test_the_noise_for_an_epsilon(epsilon, sigma):
    """get_sigma_gaussian(epsilon, 1e-8)"""
    assert mu_squared_for(epsilon) == pytest.approx(sigma**-2, rel=1e-8)


def test_squares_add_up():
    """pld.PLDAccountant, which convolves losses, on GaussianDpEvent(sigma) for each sigma."""
    sigmas = np.array([1.5] * 4 + [10] * 90 + [3])
    assert epsilon_of((sigmas**-2).sum()) == pytest.approx(10.3296535, rel=1e-7)


@pytest.mark.parametrize(("mu", "epsilon"), [(0.1, 0), (1, 1), (2, 13), (6, 2), (9, 80)])
def test_delta_is_the_mass_by_which_one_density_passes_the_other(mu, epsilon):
    def excess(x):
        return stats.norm.pdf(x - mu) - math.exp(epsilon) * stats.norm.pdf(x)

    start = epsilon / mu + mu / 2
    mass, _ = integrate.quad(excess, start, start + 20, epsabs=0, epsrel=1e-11)
    assert delta_of(mu * mu, epsilon) == pytest.approx(mass, rel=1e-9)


@settings(max_examples=50, derandomize=True, deadline=None)
@given(st.floats(1e-3, 1e7))
def test_the_two_directions_agree_and_err_on_the_safe_side(epsilon):
    mu_squared = mu_squared_for(epsilon)
    assert delta_of(mu_squared, epsilon) <= DELTA < delta_of(mu_squared * 1.00001, epsilon)
    assert epsilon_of(mu_squared) == pytest.approx(epsilon, rel=1e-9)


def test_nothing_released_costs_nothing():
    assert epsilon_of(0) == delta_of(0, 0) == 0


@pytest.mark.parametrize("arguments", [(-1,), (math.nan,), (math.inf,), (1, 0), (1, 1)])
@pytest.mark.parametrize("function", [epsilon_of, mu_squared_for])
def test_bad_arguments_are_refused(function, arguments):
    with pytest.raises(ValueError, match="must be"):
        function(*arguments)
