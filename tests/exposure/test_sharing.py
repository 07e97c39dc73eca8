"""A site's datasets share one ledger, unless its admin gives one its own."""

import itertools
from datetime import timedelta

import pytest
from msgspec.structs import replace

from farspan import failpoints
from farspan.errors import NotFound, Refused
from farspan.exposure.books import NO_DAY, Bill, Witnessed
from farspan.exposure.ledger import Ledger, Window
from farspan.exposure.pacing import offer
from farspan.jobs.api import JobRequest
from farspan.rows.batch import Batch
from farspan.rows.expiry import day_of
from farspan.specs import COLD_ALLOWANCE, Allowance, ModelSpec
from tests.exposure.test_books import LIMIT, LIMITS, START, purpose
from tests.jobs.stage import COLUMNS, SITES, on_stage
from tests.jobs.test_calendar import pass_days
from tests.support.site import eventually


def budget(stage):
    return stage.services("a").jobs.site.engine.budget


async def declare(stage, name, **fields):
    await stage.rows["a"].create_dataset(name, columns=COLUMNS, **fields)
    await stage.jobs["a"].create_model(ModelSpec(name=name, dataset=name, k=2))
    await stage.jobs["a"].wait_declared(name)


async def run(stage, name, job=None):
    """The job's usual allowance, once all books have it."""
    stage.script.pays = True
    await stage.jobs["a"].submit(JobRequest(model=name), job or name)
    status = await stage.wait(job or name)
    await eventually(lambda: not any(stage.table(site).open for site in SITES))
    return status.plan.allowance.usual


@on_stage()
@pytest.mark.parametrize("deleted", [False, True])
async def test_another_name_refunds_nothing(stage, deleted):
    await declare(stage, "old")
    await run(stage, "old")
    if deleted:
        await stage.jobs["a"].delete_model("old")
        await stage.rows["a"].delete_dataset("old")
    await declare(stage, "new")
    second = await run(stage, "new")
    assert 1.5 < second < 2
    assert stage.spent("a", "new") == stage.spent("b", "d") == pytest.approx(3 + second)
    assert "(with old)" in str(budget(stage).standing("new"))


@on_stage()
async def test_an_admin_gives_a_dataset_its_own_ledger_and_takes_it_back(stage):
    for name in "old", "new":
        await declare(stage, name)
    await run(stage, "old")
    for site in SITES:
        assert (await stage.operator[site].separate_exposure("new")).spent == 0
    assert await run(stage, "new") == COLD_ALLOWANCE.usual
    assert stage.spent("a", "old") == stage.spent("a", "new") == pytest.approx(3)
    assert (await stage.operator["a"].share_exposure("new")).spent == pytest.approx(6)
    assert (await stage.operator["a"].separate_exposure("old")).spent == pytest.approx(3)
    with pytest.raises(NotFound):
        await stage.operator["a"].separate_exposure("mistyped")


@on_stage()
async def test_a_spent_ledger_refuses_every_dataset_until_it_is_renewed(stage):
    await declare(stage, "new")
    await budget(stage).recover({"d": Witnessed({NO_DAY: 10.0}, 0, 0.0)})
    with pytest.raises(Refused, match=r"dataset new: .* 10 of 10 .* jobs on d\..* separate"):
        await run(stage, "new")
    assert (await stage.operator["a"].renew_exposure("new")).spent == 0
    assert await run(stage, "new", "renewed") == COLD_ALLOWANCE.usual
    assert stage.spent("a", "d") == pytest.approx(3)


@on_stage()
async def test_a_job_under_way_cannot_spend_what_another_dataset_has_taken(stage):
    reached, opened = stage.script.gate("a", "start")
    stage.script.pays = True
    await stage.submit("first")
    await reached.wait()
    await budget(stage).recover({"other": Witnessed({NO_DAY: 9.5}, 0, 0.0)})
    opened.set()
    with pytest.raises(Refused, match=r"9\.5 of 10 is spent"):
        await stage.wait("first")


@on_stage()
@pytest.mark.parametrize(("days", "spent"), [(3, 3), (4, 0)])
async def test_a_restored_site_pays_as_if_its_rows_were_a_day_ahead(stage, days, spent):
    pass_days(0)
    await declare(stage, "w", window_days=2)
    seen = Witnessed({day_of(failpoints.now_us()) - timedelta(days): 3.0}, 2, 0.0)
    await (own := budget(stage)).recover({"w": seen})
    assert own.standing("w").spent == spent
    assert own.standing("d").spent == 3  # until a job on the window has moved on


@on_stage()
async def test_a_budget_with_room_for_nights_goes_on_after_an_upgrade(stage):
    """No night can start from an earlier release's version, so a cold job may take their part."""
    stage.script.quality = replace(stage.script.quality, exposure=3.0)
    await stage.commit("old")
    await budget(stage).recover({"d": Witnessed({NO_DAY: 8.7}, 0, 0.0)})
    stage.script.pays = True
    await stage.submit("asked", warm=False, allowance=Allowance(1, 1))
    with pytest.raises(Refused, match="reserved for nightly jobs"):
        await stage.wait("asked")
    await stage.commit("night")
    assert 9 < stage.spent("a") < 9.2


@pytest.mark.parametrize("windows", [(0, 0), (0, 30), (7, 90), (0, 0, 30)])
def test_datasets_share_the_nights_so_that_a_year_of_them_fits(windows):
    site, borne = {}, []
    for night, (name, days) in itertools.product(range(366), enumerate(windows)):
        today, why = START + timedelta(night), purpose(night > 0)
        window = Window(today, days) if days else None
        ledger = Ledger(site, str(name), window, today, (1 + night) * 86_400 * 10**6, max(windows))
        bill = Bill(str(night), why, offer(ledger, LIMITS, why))
        ledger.pay(bill, b"%d" % night, bill.allowance.usual, 0, LIMITS, today if days else NO_DAY)
        borne.append((night + (max(windows) if days else 999), bill.allowance.usual))
        oldest = night if days else night - 1  # the windows' jobs come later in the night
        counted = sum(amount for last, amount in borne if last >= oldest)
        assert ledger.spent() == pytest.approx(counted) and counted <= LIMIT


@on_stage()
async def test_a_short_window_refunds_nothing_while_a_longer_one_has_its_days(stage):
    pass_days(0)
    for name, days in ("recent", 2), ("month", 30):
        await declare(stage, name, window_days=days)
    spent = await run(stage, "recent")
    pass_days(3)
    assert stage.spent("b", "month") == stage.spent("b", "recent") == pytest.approx(spent)
    assert budget(stage).standing("recent").nightly == budget(stage).standing("month").nightly
    pass_days(31)
    assert stage.spent("b", "month") == 0


@on_stage()
async def test_a_later_dataset_counts_lapsed_jobs_only_once_it_has_their_days(stage):
    pass_days(0)
    await declare(stage, "recent", window_days=2)
    spent = await run(stage, "recent")
    (day,) = (await budget(stage).testify())["recent"].exposure
    pass_days(3)
    await stage.rows["a"].create_dataset("month", columns=COLUMNS, window_days=30)
    await stage.jobs["a"].wait_dataset_declared("month")
    assert stage.spent("b", "month") == stage.spent("b", "recent") == 0
    await stage.rows["b"].put("month", "old", Batch(["key"], [0, 1], [1], [1.0]), day=day)
    assert (stage.spent("b", "month"), stage.spent("b", "recent")) == (pytest.approx(spent), 0)
