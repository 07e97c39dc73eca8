"""The noise is normal far into its tails, and depends on nothing but the key."""

import hashlib

import numpy as np
import pytest
from scipy import stats

from farspan.kernels import gaussian
from farspan.kernels.gaussian import normal
from farspan.keystream import Key

KEY = Key.for_rehearsal(0, "a")


class Rigged:
    """A key whose stream starts with the given words."""

    def __init__(self, *words):
        self.words = np.array(words, np.uint64)

    def integers(self, shape, dtype, block):
        return np.r_[self.words, KEY.integers(shape, dtype, block)][: shape[0]]


def test_values_are_normal_and_independent():
    values = normal(KEY, (2**24,))
    edges = np.r_[-np.inf, np.arange(-4.5, 4.51, 1 / 32), np.inf]
    expected = len(values) * np.diff(stats.norm.cdf(edges))
    assert stats.chisquare(np.histogram(values, edges)[0], expected).pvalue > 1e-3
    for lag in 1, 2, 2**15:
        assert abs(values[lag:] @ values[:-lag]) < 4 * 2**12
        assert abs((values[lag:] ** 2 - 1) @ (values[:-lag] ** 2 - 1)) < 8 * 2**12


def test_the_layers_have_equal_areas():
    widths, heights = gaussian._layers()
    assert np.allclose(heights[1:], np.exp(-(widths[1:] ** 2) / 2), rtol=1e-14, atol=0)
    base = widths[1] * heights[1] + stats.norm.sf(widths[1]) * np.sqrt(2 * np.pi)
    assert np.allclose(widths[:-1] * np.diff(heights), base, rtol=1e-11, atol=0)


def test_the_tail_has_the_right_shape():
    top = 2**64 - 2**11  # the base layer, beyond its edge
    streams = KEY.integers((20_000, 15), np.uint64).tolist()
    values = [normal(Rigged(top, *words), (1,))[0] for words in streams]
    assert stats.kstest(values, stats.truncnorm(gaussian._EDGE, np.inf).cdf).pvalue > 1e-3


def test_the_tail_has_no_end():
    """That takes more words than a first try has."""
    top = 2**64 - 2**11
    value = normal(Rigged(top, *[0] * 20, top, *[0] * 100, top), (1,))[0]
    assert value == pytest.approx(gaussian._EDGE + 160 * np.log(2) / gaussian._EDGE)
    assert value > 30


@pytest.mark.parametrize(
    ("first", "count"), [(0, 0), (0, 1), (7, 5), (32_767, 2), (40_000, 70_000)]
)
def test_any_part_can_be_drawn_alone(first, count):
    assert np.array_equal(normal(KEY, (count,), first), normal(KEY, (2**17,))[first:][:count])


def test_the_bits_are_fixed():
    digest = hashlib.sha256(normal(KEY, (2**20,)).tobytes()).hexdigest()
    assert digest[:16] == "bada949ab809c18e"
    assert not np.intersect1d(normal(KEY, (999,)), normal(KEY.derive(1), (999,))).size
