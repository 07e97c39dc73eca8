import numpy as np

from farspan.kernels.dense import halves


def test_halves_round_as_numpy_does_at_and_beside_every_tie():
    ties = np.arange(2**20, dtype=np.uint32) << 12
    a = np.stack([ties - 1, ties, ties + 1]).view(np.float32)
    with np.errstate(all="ignore"):
        expected = a.astype(np.float16)
    same = halves(a).view(np.uint16) == expected.view(np.uint16)
    assert np.where(np.isnan(a), np.isnan(halves(a)), same).all()
