"""Private jobs that are refused as too costly, and miss even more. The README lists them."""

import pytest

from tests.known.test_overstated_costs import known
from tests.privacy.test_fresh_jobs import run  # noqa: F401


@known("the cost of a job that is over the default limit can be too low; the cause is not known")
def test_a_refused_job_keeps_its_bound_once_its_cost_is_accepted(run):  # noqa: F811
    verdict = run(20568)
    assert verdict.refusal and "error" not in verdict.faults, verdict
    if "understated" in verdict.faults:
        pytest.fail(str(verdict))
