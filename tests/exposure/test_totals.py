"""What versions and plans say of epsilon."""

import pytest
from msgspec.structs import replace

from farspan.accountant import DELTA, epsilon_of
from farspan.errors import Refused
from farspan.jobs.api import JobRequest, Resume
from farspan.specs import COLD_ALLOWANCE, Guarantee, Privacy, SolverSettings
from tests.jobs.stage import SITES, on_stage
from tests.support.site import eventually

PRIVACY = Privacy(row_bound=5, bounded_share=0, epsilon=epsilon_of(4), delta=DELTA, mu_squared=4)


def private(stage):
    stage.script.pays, stage.script.privacy = True, PRIVACY
    stage.script.quality = replace(stage.script.quality, exposure=3.0, privacy_cost=0.004)


def totals(stage, number):
    return {stage.services(s).versions.manifest("m", number).total_privacy for s in SITES}


@on_stage()
async def test_a_version_states_the_total_which_no_renewal_or_loss_lowers(stage):
    private(stage)
    await stage.commit("first")
    await stage.commit("repeat", warm=False)
    assert totals(stage, 1) == totals(stage, 2) == {Guarantee(epsilon_of(4), DELTA, True)}
    for site in SITES:
        assert (await stage.operator[site].renew_exposure("d")).epsilon_spent == 0
    await stage.put("b", "more")
    await stage.commit("changed", warm=False, settings=SolverSettings(seed=1))
    assert totals(stage, 3) == {Guarantee(epsilon_of(8), DELTA, True)}  # b's, the largest

    await eventually(lambda: not any(stage.table(site).open for site in SITES))
    await stage.lose("b")
    await eventually(lambda: stage.table("b").history.open_loss())
    await stage.operator["b"].resume(Resume(rows="lost"))
    standing = (await stage.jobs["a"].plan(JobRequest(model="m"))).exposure["b"]
    assert standing.total == Guarantee(epsilon_of(8), DELTA, True)


@on_stage()
async def test_a_forecast_takes_no_version_and_its_messages_are_then_free(stage):
    private(stage)
    request = JobRequest(model="m")
    assert (await stage.jobs["a"].plan(request)).forecast is None
    for site in "ab":
        assert await stage.jobs[site].forecast(request) == stage.script.forecast
    assert {job.state for job in await stage.jobs["a"].jobs()} == {"cancelled"}
    await stage.submit("first")
    status = await stage.wait("first")
    assert (status.version, status.plan.allowance) == (1, COLD_ALLOWANCE)
    assert stage.spent("a") == pytest.approx(COLD_ALLOWANCE.usual)

    night = (await stage.jobs["a"].plan(request)).forecast
    assert (night.least_cost, night.most_cost) == (0.004, 0.004)
    assert night.epsilon == pytest.approx(epsilon_of(4 / 3 * 5.5 / 365))


@on_stage()
async def test_a_job_that_was_to_forecast_never_commits(stage):
    with pytest.raises(Refused, match="without a forecast"):
        await stage.jobs["a"].forecast(JobRequest(model="m"))
    assert await stage.commit("first") and stage.services("a").versions.latest("m") == 1
