import numpy as np

from farspan.kernels.dense import add_to_noise, halves, nearest


def test_halves_round_as_numpy_does_at_and_beside_every_tie():
    ties = np.arange(2**20, dtype=np.uint32) << 12
    a = np.stack([ties - 1, ties, ties + 1]).view(np.float32)
    with np.errstate(all="ignore"):
        expected = a.astype(np.float16)
    same = halves(a).view(np.uint16) == expected.view(np.uint16)
    assert np.where(np.isnan(a), np.isnan(halves(a)), same).all()


def test_noise_is_added_and_rounded_with_the_bits_of_numpy():
    rng = np.random.default_rng(0)
    noise, deviations = rng.normal(size=(99, 37)), rng.lognormal(size=(99, 1))
    sums = rng.integers(-(2**20), 2**20, noise.shape)
    expected = sums * 1e-5 + noise * deviations
    add_to_noise(noise, deviations, sums, 1e-5)
    assert np.array_equal(noise, expected)
    for a, steps in (noise, deviations), (sums, np.ones((99, 1))):  # the second has only ties
        assert np.array_equal(nearest(a, steps, 1.5), np.rint(a / steps + 1.5))
