"""Private jobs that miss more than their cost allows. The README lists them."""

import pytest

from tests.known.test_overstated_costs import known
from tests.privacy.test_fresh_jobs import run  # noqa: F401


@known("the cost of a job that is over the default limit can be too low; the cause is not known")
def test_a_refused_job_keeps_its_bound_once_its_cost_is_accepted(run):  # noqa: F811
    for secret in range(24):
        verdict = run(20568, secret=secret)
        assert verdict.refusal, verdict
        if "understated" in verdict.faults:
            pytest.fail(str(verdict))
