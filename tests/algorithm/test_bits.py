"""A job's bits follow from its rows, its settings and its parent."""

import numpy as np
import pytest

from farspan.sim.inprocess import fit
from tests.engine.harness import split, tastes

ROWS = split(tastes(6000, 5000))


@pytest.mark.parametrize("warm", [False, True])
def test_threads_and_the_ownership_of_strips_do_not_matter(warm):
    parent = fit([x[:-50] for x in ROWS], 12) if warm else None
    first, *others = (
        fit(ROWS, 12, parent=parent, warm=warm, shares=shares, threads=threads)
        for shares, threads in (([1, 1, 1], 0), ([5, 0, 2], 3), ([0, 0, 1], 0))
    )
    for other in others:
        assert np.array_equal(other.components, first.components)
        assert other.solution == first.solution
