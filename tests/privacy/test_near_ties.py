"""Jobs whose noise is as large as the gaps between their variances."""

import pytest

from tests.algorithm import sweep

NOISY = {"a spare tops a component": 100_203, "drowned components": 100_125}


def remarks(seed):
    return "; ".join(each.remark for each in sweep.outcomes("private", seed))


@pytest.mark.parametrize("name", NOISY)
def test_near_ties_that_noise_has_misjudged_are_priced(name):
    assert "misses" not in remarks(NOISY[name])


def test_the_variances_noise_does_not_raise_the_total_variance():
    assert "total_variance" not in remarks(70_128)
