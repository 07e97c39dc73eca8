"""First jobs of benchmarks/fresh_jobs.py that commit under the defaults with a false figure."""

import pytest

from tests.privacy.test_fresh_jobs import run  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the cause is not known")
@pytest.mark.parametrize(("fault", "seeds"), [("understated", [2422])])
def test_a_cheap_job_reports_true_figures(run, fault, seeds):  # noqa: F811
    for seed in seeds:
        assert fault not in run(seed).faults
