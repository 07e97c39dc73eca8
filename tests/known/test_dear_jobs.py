"""Dear first jobs of benchmarks/fresh_jobs.py, which commit only if their cost is accepted."""

import pytest

from tests.privacy.test_fresh_jobs import run  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a high cost can be understated")
def test_dear_jobs_keep_their_bounds(run):  # noqa: F811
    for seed in 2120, 2270, 1130:
        assert "understated" not in run(seed).faults
