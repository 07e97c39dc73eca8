"""The same rows keep their exposure under another dataset's name, or another day."""

import itertools
from datetime import timedelta

import numpy as np
import pytest
import scipy.sparse as sp
from msgspec import msgpack

from farspan import failpoints
from farspan.errors import Refused
from farspan.exposure.books import NO_DAY, Bill, Window, Witnessed, borne, meet
from farspan.exposure.pacing import offer
from farspan.exposure.twins import KEPT_SAMPLES, SAMPLED_ROWS, Sample
from farspan.jobs.api import JobRequest
from farspan.rows import erasures
from farspan.rows.batch import Batch
from farspan.rows.expiry import day_of
from farspan.rows.segment import hash_keys
from farspan.rows.texts import Texts
from farspan.specs import COLD_ALLOWANCE, Allowance, ModelSpec
from tests.exposure.test_books import LIMIT, START, purpose
from tests.jobs.stage import COLUMNS, SITES, on_stage
from tests.jobs.test_calendar import live_through, pass_days
from tests.support.site import eventually

KEYS = [f"user{number}" for number in range(1000)]
NAMES = [f"item{number}" for number in range(COLUMNS)]


def rows(seed):
    return sp.csr_array(np.random.default_rng(seed).random((len(KEYS), COLUMNS)) < 0.3, dtype="f4")


def budget(stage):
    return stage.services("a").jobs.site.engine.budget


async def declare(stage, name, k=2, **fields):
    await stage.rows["a"].create_dataset(name, **{"columns": COLUMNS} | fields)
    await stage.jobs["a"].create_model(ModelSpec(name=name, dataset=name, k=k))
    await stage.jobs["a"].wait_declared(name)


async def run(stage, name, job=None, **request):
    """The job's usual allowance, once site a's books have it all."""
    stage.script.pays = True
    await stage.jobs["a"].submit(JobRequest(model=name, **request), job or name)
    status = await stage.wait(job or name)
    await eventually(lambda: not any(stage.table(site).open for site in SITES))
    return status.plan.allowance.usual


async def first_job(stage, name, matrix, keys=KEYS, **fields):
    await declare(stage, name, **fields)
    await stage.rows["a"].put(name, "rows", Batch.from_matrix(keys, matrix))
    return await run(stage, name)


@on_stage()
async def test_the_same_rows_under_another_name_keep_their_exposure(stage):
    stage.script.pays = True
    await declare(stage, "copy", k=3)
    for dataset in "d", "copy":
        await stage.rows["a"].put(dataset, "same", Batch(["user"], [0, 2], [1, 2], [1, 1]))
    await stage.commit("first")
    await run(stage, "copy")
    assert stage.spent("a", "copy") > 1.1 * COLD_ALLOWANCE.usual
    assert stage.spent("a", "d") == pytest.approx(stage.spent("a", "copy"))
    assert stage.spent("b", "d") == pytest.approx(COLD_ALLOWANCE.usual)


@on_stage()
@pytest.mark.parametrize("how", ["deleted", "reordered items", "a part", "half changed", "scaled"])
async def test_rows_are_known_again(stage, how):
    matrix, keys, names = rows(0), KEYS, NAMES
    await first_job(stage, "old", matrix, columns=None, items=NAMES)
    if how == "deleted":
        await stage.jobs["a"].delete_model("old")
        await stage.rows["a"].delete_dataset("old")
    elif how == "reordered items":
        matrix, names = matrix[:, ::-1], NAMES[::-1]
    elif how == "a part":
        matrix, keys = matrix[:100], KEYS[:100]
    else:
        matrix = 3 * matrix if how == "scaled" else sp.vstack([matrix[:500], rows(1)[500:]])
    assert await first_job(stage, "new", matrix, keys, columns=None, items=names) < 2
    assert "the same rows showed in old" in str(budget(stage).standing("new"))


@on_stage()
async def test_other_rows_of_the_same_users_have_a_budget_of_their_own(stage):
    for seed in range(2):
        assert await first_job(stage, f"set{seed}", rows(seed)) == COLD_ALLOWANCE.usual
    assert stage.spent("a", "set0") == pytest.approx(COLD_ALLOWANCE.usual)


@on_stage()
async def test_a_copy_of_spent_rows_is_refused_until_it_is_renewed(stage):
    await first_job(stage, "old", rows(0))
    await budget(stage).recover({"old": Witnessed({NO_DAY: 10.0}, 0, 0.0)})
    with pytest.raises(Refused, match=r"dataset new, whose rows were also shown in old: .* 10 of"):
        await first_job(stage, "new", rows(0))
    assert (await stage.operator["a"].renew_exposure("new")).spent == 0
    assert await run(stage, "new", "renewed") == COLD_ALLOWANCE.usual
    assert stage.spent("a", "old") == pytest.approx(13)


@on_stage()
async def test_a_job_under_way_cannot_spend_what_a_twin_has_taken(stage):
    reached, opened = stage.script.gate("a", "start")
    stage.script.pays = True
    for name in "old", "new":
        await declare(stage, name)
        await stage.rows["a"].put(name, "rows", Batch.from_matrix(KEYS, rows(0)))
    await stage.jobs["a"].submit(JobRequest(model="old"), "old")
    await reached.wait()
    await budget(stage).meet(await stage.services("a").rows.cut("new", None, "other"))
    await budget(stage).recover({"new": Witnessed({NO_DAY: 9.5}, 0, 0.0)})
    opened.set()
    with pytest.raises(Refused, match=r"9\.5 of 10 is spent"):
        await stage.wait("old")


@on_stage()
@pytest.mark.parametrize("deleted", [False, True])
async def test_no_sample_keeps_an_erased_row(stage, deleted):
    await first_job(stage, "old", rows(0)[:5], KEYS[:5])
    if deleted:
        await stage.jobs["a"].delete_model("old")
        await stage.rows["a"].delete_dataset("old")
    marks = [erasures.marks_of(hash_keys(Texts.of([key]))) for key in KEYS[:5]]

    def kept():
        return [mark in msgpack.encode(budget(stage)._table.state) for mark in marks]

    assert all(kept())
    await stage.rows["a"].erase("d" if deleted else "old", KEYS[:2])
    await eventually(lambda: kept() == [False, False, True, True, True])


@on_stage()
@pytest.mark.parametrize("seed", [0, 1], ids=["the same rows", "others"])
async def test_rows_keep_their_exposure_under_a_later_day(stage, seed):
    pass_days(0)
    today = day_of(failpoints.now_us())
    await declare(stage, "w", window_days=2)
    await stage.rows["a"].put("w", "first", Batch.from_matrix(KEYS, rows(0)), day=today)
    await run(stage, "w")
    live_through(5)
    later = today + timedelta(5)
    await stage.rows["a"].put("w", "again", Batch.from_matrix(KEYS, rows(seed)), day=later)
    night = await run(stage, "w", "later", allowance=Allowance(0.5, 0.5))
    assert stage.spent("a", "w") == pytest.approx(night + COLD_ALLOWANCE.usual * (seed == 0))


def sample(numbers, day):
    return Sample(b"".join(int(n).to_bytes(9) for n in numbers), 1.0, 0, day)


def nights(rows_of, count):
    """What each night of a 7-day window spends, until one is refused."""
    site, spent = {}, []
    for night in range(count):
        window = Window(START + timedelta(night), 7)
        meet(site, "d", sample(rows_of(night), window.today))
        try:
            allowance = offer(borne(site, "d", window)[0], LIMIT, why := purpose(True), window)
        except Refused:
            break
        bill = Bill(str(night), why, allowance)
        site["d"].pay(bill, b"%d" % night, allowance.usual, LIMIT, window, window.today)
        spent.append(allowance.usual)
    assert len(site["d"].samples) <= KEPT_SAMPLES
    return spent


def test_an_export_that_is_loaded_under_each_day_never_bears_more_than_the_limit():
    spent = nights(lambda night: range(night, night + SAMPLED_ROWS), 200)
    assert 0.9 * LIMIT < sum(spent) <= LIMIT


def test_a_window_of_new_rows_still_renews_its_budget():
    """A tenth of the users do the same every day."""
    spent = nights(lambda night: [*range(12), *range(100 + 15 * night, 216 + 15 * night)], 200)
    assert spent == [5.5 / 8] * 200


@on_stage()
@pytest.mark.parametrize(("days", "spent"), [(3, 3), (4, 0)])
async def test_a_restored_site_pays_as_if_its_rows_were_a_day_ahead(stage, days, spent):
    pass_days(0)
    await declare(stage, "w", window_days=2)
    seen = Witnessed({day_of(failpoints.now_us()) - timedelta(days): 3.0}, 2, 0.0)
    await (own := budget(stage)).recover({"w": seen})
    assert own.standing("w").spent == spent


def pay_for_job(site, name, numbers, warm, night=0):
    rows = b"".join(int(n).to_bytes(7) + bytes(2) for n in numbers)
    meet(site, name, Sample(rows, 1.0, night * 86_400 * 10**6, NO_DAY))
    why = purpose(warm)
    allowance = offer(borne(site, name, None)[0], LIMIT, why)
    site[name].pay(Bill(f"{night}", why, allowance), b"%d" % night, allowance.usual, LIMIT)
    return allowance.usual


def test_only_twins_with_the_same_users_add_up():
    site = {}
    for part in range(5):
        assert pay_for_job(site, f"part{part}", range(part, 100, 5), False) == 3
    second = pay_for_job(site, "all", range(100), False)
    assert 1.5 < second < 2
    third = pay_for_job(site, "copy", range(100), False)
    books, sharing = borne(site, "copy", None)
    assert books.spent(None) == pytest.approx(3 + second + third) and sharing == ["all", "part0"]


def test_twins_share_the_nights_so_that_a_year_of_them_fits():
    site = {}
    for night, name in itertools.product(range(366), "ab"):
        pay_for_job(site, name, range(100), night > 0, night)
    assert borne(site, "a", None)[0].spent(None) <= LIMIT


@pytest.mark.parametrize(("step", "nights_borne"), [(SAMPLED_ROWS, 8), (0, 40)])
def test_a_twin_s_window_counts_for_as_long_as_rows_stayed_in_it(step, nights_borne):
    site = {}
    for night in range(40):
        day = START + timedelta(night)
        meet(site, "w", sample(range(step * night, step * night + SAMPLED_ROWS), day))
        bill = Bill(str(night), purpose(True), Allowance(0.1, 0.1))
        site["w"].pay(bill, b"%d" % night, 0.1, LIMIT, Window(day, 7), day)
    meet(site, "ever", sample(range(SAMPLED_ROWS), NO_DAY))
    assert borne(site, "ever", None)[0].spent(None) == pytest.approx(0.1 * nights_borne)
