"""The budget at real sites: jobs, crashes, losses and renewals."""

from datetime import UTC, datetime, timedelta

import pytest
import scipy.sparse

from farspan.errors import Refused
from farspan.exposure.books import NO_DAY, Witnessed
from farspan.jobs.api import JobRequest, Resume
from farspan.rows.batch import Batch
from farspan.specs import COLD_ALLOWANCE, Allowance, ModelSpec, SolverSettings
from tests.jobs.stage import COLUMNS, SITES, on_stage
from tests.support.site import eventually

NIGHT = 5.5 / 365


async def spent(stage, *amounts):
    await eventually(lambda: [stage.spent(site) for site in SITES] == pytest.approx(amounts))


@on_stage()
async def test_jobs_pay_once_whatever_becomes_of_them_and_their_rows(stage):
    stage.script.pays = True
    reached, opened = stage.script.gate("b", "end")
    await stage.submit("first")
    await reached.wait()
    await stage.stop("b")
    opened.set()
    await stage.start("b")
    assert (await stage.wait("first")).plan.allowance == COLD_ALLOWANCE
    await stage.commit("repeat", warm=False)
    await spent(stage, 3, 3, 3)

    reached, _ = stage.script.gate("a", "end")
    await stage.submit("cancelled")
    await reached.wait()
    await stage.jobs["a"].cancel("cancelled")
    await spent(stage, *[3 + NIGHT] * 3)

    await eventually(lambda: not stage.table("a").open)
    await stage.jobs["a"].delete_model("m")
    await stage.rows["a"].delete_dataset("d")
    await stage.rows["a"].create_dataset("d", columns=COLUMNS)
    await stage.jobs["a"].create_model(ModelSpec(name="m", dataset="d", k=3))
    await stage.jobs["a"].wait_declared("m")
    budgets = (await stage.jobs["a"].plan(JobRequest(model="m"))).exposure
    assert [(round(b.spent, 2), b.nights_left) for b in budgets.values()] == [(3.02, 463)] * 3


@on_stage()
async def test_a_site_that_loses_its_log_gets_nothing_back_until_its_admin_renews(stage):
    stage.script.pays, alike = True, Allowance(2, 2)
    await stage.commit("first", allowance=alike)
    await stage.back_up("b")
    await stage.put("b", "second")
    await stage.commit("second", warm=False, settings=SolverSettings(seed=1), allowance=alike)
    await spent(stage, 2, 4, 2)  # the others' passes had the same bits
    await eventually(lambda: not any(stage.table(site).open for site in SITES))
    for site in "bc":
        await stage.lose(site)
        await eventually(lambda: stage.table(site).history.open_loss())  # noqa: B023
        await stage.operator[site].resume(Resume(rows="lost"))
    await spent(stage, 2, 4, 4)

    await stage.submit("poorer", warm=False, settings=SolverSettings(seed=2))
    assert (await stage.wait("poorer")).plan.allowance.usual < 2
    renewed = await stage.operator["b"].renew_exposure("d")
    assert (renewed.spent, renewed.renewal.by) == (0, "admin@b")
    assert stage.spent("c") > 4


@on_stage()
async def test_one_site_that_has_used_its_budget_up_refuses_the_job(stage):
    stage.script.pays = True
    await stage.commit("first")
    budget = stage.cluster["c"].services[stage.cluster["c"].nodes[0]].jobs.site.engine.budget
    seen = (await budget.testify())["d"]
    await budget.recover({"d": type(seen)(dict.fromkeys(seen.exposure, 10.0), 0, 0.0)})
    await spent(stage, 3, 3, 10)
    for job in ("planned-early", "planned-late"):
        await stage.submit(job)
        with pytest.raises(Refused, match=r"site c, dataset d: .* 10 of 10 is spent"):
            await stage.wait(job)
    await stage.operator["c"].renew_exposure("d")
    await stage.commit("renewed")


@on_stage()
async def test_a_window_paces_the_nights_and_a_load_dated_ahead_keeps_its_exposure(stage):
    stage.script.pays, today = True, datetime.now(UTC).date()
    await stage.rows["a"].create_dataset("w", columns=COLUMNS, window_days=89)
    await stage.jobs["a"].create_model(ModelSpec(name="w", dataset="w", k=2))
    await stage.jobs["a"].wait_declared("w")
    batch = Batch.from_matrix(["key"], scipy.sparse.eye_array(1, COLUMNS).tocsr())
    await stage.rows["a"].put("w", "ahead", batch, day=today + timedelta(1))
    for job in ("first", "night"):
        await stage.jobs["a"].submit(JobRequest(model="w"), job)
        status = await stage.wait(job)
    assert status.plan.allowance.usual == 5.5 / 90
    seen = (await stage.services("a").jobs.site.engine.budget.testify())["w"]
    assert seen.exposure == {today + timedelta(1): pytest.approx(3 + 5.5 / 90)}
    assert stage.spent("a", "w") == pytest.approx(3 + 5.5 / 90)


@on_stage()
@pytest.mark.parametrize("change", ["rows", "quarantine"])
async def test_a_job_is_a_repeat_only_if_it_is_one_at_every_site(stage, change):
    stage.script.pays = True
    await stage.put("c", "bot")
    await stage.commit("first")
    await stage.commit("repeat", warm=False)
    if change == "rows":
        await stage.put("c", "more")
    else:
        await stage.rows["c"].quarantine("d", "bot")
    await stage.submit("changed", warm=False)
    assert (await stage.wait("changed")).plan.allowance.usual < 2


@on_stage()
async def test_a_wiped_site_does_not_pay_for_free_repeats(stage):
    stage.script.pays = True
    for job in "first", "second", "third":
        await stage.commit(job, warm=False)
    await eventually(lambda: not any(stage.table(site).open for site in SITES))
    await stage.lose("c")
    await eventually(lambda: stage.table("c").history.open_loss())
    await stage.operator["c"].resume(Resume(rows="lost"))
    await spent(stage, 3, 3, 3)


@on_stage()
@pytest.mark.parametrize("between", ["a renewal", "a poorer repeat"])
async def test_a_job_that_asks_for_its_old_allowance_is_a_repeat(stage, between):
    stage.script.pays = True
    await stage.commit("first")
    if between == "a renewal":
        for site in SITES:
            await stage.operator[site].renew_exposure("d")
        budget = stage.services("c").jobs.site.engine.budget
        await budget.recover({"d": Witnessed({NO_DAY: 6.0}, 0, 0.0)})
    else:
        await stage.commit("poorer", warm=False, allowance=Allowance(1, 1))
    await stage.submit("again", warm=False, allowance=COLD_ALLOWANCE)
    plan = (await stage.wait("again")).plan
    assert (plan.allowance, plan.repeat) == (COLD_ALLOWANCE, True)
