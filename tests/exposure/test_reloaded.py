"""Rows that are loaded again under a later day keep their exposure."""

from datetime import timedelta

import numpy as np
import pytest
import scipy.sparse as sp

from farspan import failpoints
from farspan.errors import Refused
from farspan.exposure.books import Bill
from farspan.exposure.commands import Sketch, apply
from farspan.exposure.ledger import Ledger, Window
from farspan.exposure.pacing import offer, standing
from farspan.exposure.sketch import are_alike, sketch_of
from farspan.rows.api import RowShard
from farspan.rows.batch import Batch
from farspan.rows.expiry import day_of
from tests.exposure.test_books import LIMIT, LIMITS, START, purpose
from tests.exposure.test_sharing import declare, run
from tests.jobs.stage import COLUMNS, on_stage
from tests.jobs.test_calendar import live_through, pass_days


def rows(seed, count=400, columns=1000):
    """Each has a few items."""
    rng = np.random.default_rng(seed)
    places = np.arange(count).repeat(4), rng.integers(columns, size=4 * count)
    return sp.csr_array((np.ones(4 * count), places), (count, columns))


def sketch(x):
    return sketch_of(RowShard(np.arange(x.shape[0], dtype="u8"), x.indptr, x.indices, x.data))


def with_new(night, same):
    return sp.vstack([rows(0)[:same], rows(night + 1)[same:]], "csr")


@on_stage()
@pytest.mark.parametrize(
    ("seed", "dataset", "window_days"), [(0, "w", 2), (1, "w", 2), (0, "copy", 1), (1, "copy", 1)]
)
async def test_only_the_same_rows_still_bear_a_job_that_has_left_the_window(
    stage, seed, dataset, window_days
):
    async def load_and_run(name, seed, job):
        batch = Batch.from_matrix([f"u{n}" for n in range(200)], rows(seed, 200, COLUMNS))
        await stage.rows["a"].put(name, job, batch, day=day_of(failpoints.now_us()))
        return await run(stage, name, job)

    pass_days(0)
    await declare(stage, "w", window_days=2)
    first = await load_and_run("w", 0, "first")
    live_through(5)
    if dataset != "w":
        await declare(stage, dataset, window_days=window_days)
    second = await load_and_run(dataset, seed, "second")
    assert stage.spent("a", dataset) == pytest.approx(second + first * (seed == 0))
    assert (await stage.operator["a"].renew_exposure(dataset)).spent == 0


def nights(rows_of, spent, warned):
    """A hundred, on a window of a week."""
    site = {}
    for night in range(100):
        apply(site, Sketch("d", sketch(rows_of(night))), None)
        ledger = Ledger(site, "d", Window(today := START + timedelta(night), 7))
        warned.append(standing(ledger, LIMITS).nights_left is not None)
        bill = Bill(str(night), purpose(True), offer(ledger, LIMITS, purpose(True)))
        ledger.pay(bill, b"%d" % night, bill.allowance.usual, 1.0, LIMITS, today)
        spent.append(bill.allowance.usual)


@pytest.mark.parametrize("same", [400, 200])
def test_an_export_that_is_loaded_under_every_day_never_bears_more_than_the_limit(same):
    spent, warned = [], []
    with pytest.raises(Refused, match="loaded again under later days"):
        nights(lambda night: min(night + 1, 8) * with_new(night, same), spent, warned)
    assert 0.9 * LIMIT < sum(spent) <= LIMIT and all(warned[-5:])


def test_a_window_frees_its_budget_though_a_tenth_of_the_users_do_the_same_every_day():
    nights(lambda night: with_new(night, 40), spent := [], warned := [])
    assert spent == pytest.approx([5.5 / 8] * 100) and not any(warned)


@pytest.mark.parametrize("count", [0, 1, 2, 4])
def test_a_few_rows_are_like_no_others(count):
    first, *others = (sketch(rows(seed, count)) for seed in range(50))
    assert not any(are_alike(first, other) for other in others)
    assert are_alike(first, first) == bool(count)
