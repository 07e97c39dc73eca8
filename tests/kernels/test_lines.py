"""The loops over items' lines do what their formulas say, at any width."""

import numpy as np
import pytest
from numpy.testing import assert_allclose

from farspan.kernels import lines

pytestmark = pytest.mark.parametrize("shape", [(0, 3), (1, 1), (9, 16), (33, 47)], ids=str)


def drawn(*shape):
    return np.random.default_rng(shape).normal(size=shape).astype(np.float32)


def test_sizes_and_scaling_leave_out_the_last_columns(shape):
    (count, width), rng = shape, np.random.default_rng(0)
    a, of_lines, weights = drawn(count, width + 2), rng.random(count), rng.random(width)
    first = a[:, :width].astype(float)
    assert_allclose(lines.weighted_squares(a, weights), np.square(first) @ weights)
    assert np.array_equal(lines.peaks(a, width), abs(first).max(axis=1))
    expected = np.pad(first * np.outer(of_lines, weights), ((0, 0), (0, 1)))
    assert_allclose(lines.scaled(a, of_lines, weights, more=1), expected, rtol=1e-6)


def test_sharpening_keeps_only_the_large_positive_values(shape):
    a = drawn(*shape)
    a[1::4] = -abs(a[1::4])
    shares = a.clip(0) / a.max(axis=1, keepdims=True).clip(1e-9)
    lines.sharpen(a)
    assert_allclose(a, (shares * (shares > 0.1)) ** 8, rtol=1e-5)


def test_a_line_is_shrunk_along_its_way_and_across_it(shape):
    a, ways = 3 * drawn(2, *shape)
    ways[1::4] = 0
    multiples, along, whole = lines.projections(a, ways)
    part = ways * multiples[:, None]
    assert_allclose(((rest := a - part) * ways).sum(axis=1), 0, atol=1e-9)
    assert_allclose([along, whole], np.square([part, a]).sum(axis=2))
    factors = np.array([multiples, np.full(len(a), 0.9), np.full(len(a), 0.2)])
    expected = 0.9 * part + rest * np.maximum(0.2, 1 - 20 / np.square(rest).clip(20))
    assert_allclose(lines.shrunk(a, ways, factors, 20), expected, atol=1e-5)


def test_the_filter_weighs_each_value_by_its_own_noise(shape):
    (count, width), rng = shape, np.random.default_rng(0)
    (levels, shifts, known, moved), (columns, weights) = (
        rng.random(a) for a in [(4, count), (2, width)]
    )
    noise = lines.Noise(levels, shifts, columns, 2 + rng.random(width))
    each = np.outer(levels, columns) / np.square(noise.values - shifts[:, None])
    table, news = abs(drawn(count, width + 1)), drawn(*shape)
    assert_allclose(noise.means(), each.mean(axis=1))
    ratios = np.square(news, dtype=float) * weights / (known[:, None] + each)
    assert_allclose(lines.surprises(news, weights, known, noise), ratios.mean(axis=1))
    gains = 1 - (1 - moved[:, None]) * each / (known[:, None] + each)
    left = np.square(1 - gains) * table[:, -1:] + np.square(gains) * each
    expected = np.column_stack([table[:, :-1] + gains * news, left.mean(axis=1)])
    assert_allclose(lines.blended(table, news, moved, known, noise), expected, rtol=1e-6)
