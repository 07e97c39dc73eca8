"""The row bound can cost ordinary rows over 0.2% of their variance. The README lists this."""

import pytest

from tests.known.test_overstated_costs import known
from tests.privacy.test_bound_cost import nights  # noqa: F401
from tests.privacy.test_fresh_jobs import run  # noqa: F401


@known("a few dozen rows of a heavy tail make a component, and the bound must hide those")
def test_the_bound_costs_heavy_tailed_values_little(run):  # noqa: F811
    if "dear_bound" in (verdict := run(8201)).faults:
        pytest.fail(str(verdict))


@known("a night keeps its parent's bound until a tenth of the rows exceed it")
def test_the_bound_follows_values_that_grow(nights):  # noqa: F811
    for verdict in nights("picks", [1, 1.5, 2, 2.5, 3]):
        if "dear_bound" in verdict.faults:
            pytest.fail(str(verdict))
