"""No load waits for its dataset's owner. Its new items are added once that is back."""

import asyncio
from datetime import UTC, datetime

import numpy as np
import pyarrow as pa
import pytest

from farspan import Client
from farspan.errors import BadInput, Refused
from farspan.jobs.api import JobRequest, Resume, SiteChange
from farspan.runtime import popularity
from farspan.specs import ModelSpec
from tests.jobs.stage import COLUMNS, SITES, Blocking, on_stage
from tests.support.site import eventually


def load(stage, site, *lines, dataset="e", unknown_items="add", **options):
    table = pa.table({"user": [user for user, _ in lines], "item": [item for _, item in lines]})
    if "day_column" in options:
        table = table.append_column("at", [[datetime.now(UTC).date()] * len(lines)])
    client = Blocking(Client(stage.cluster[site].connect("loader")))
    return client.ingest(dataset, table, unknown_items=unknown_items, **options)


def both(*items):
    return [(user, item) for user in ("ann", "bo") for item in items]


async def declare(stage, items=("soul", "pop"), home="a", **options):
    await stage.rows["a"].create_dataset("e", items=list(items), **options)
    await stage.jobs["a"].wait_dataset_declared("e")
    await stage.jobs[home].create_model(ModelSpec(name="n", dataset="e", k=2))
    await stage.jobs[home].wait_declared("n")


async def totals(stage, job, at="b"):
    """Each item's sum over the rows of a job."""
    client, version = Client(stage.cluster[at].connect()), (await stage.wait(job, at)).version
    sums = await asyncio.to_thread(lambda: np.asarray(client.model("n", version).mean_).tolist())
    return dict(zip(await stage.rows[at].catalogue("e"), sums, strict=True))


def offered(stage, site, dataset="e"):
    return stage.services(site).rows.store.state.ledger(dataset).offered_count


@on_stage(policy="private")
async def test_items_that_may_leave_are_added_when_the_owner_is_back_and_its_job_has_them(stage):
    await declare(stage, home="b")
    await stage.rows["a"].seal("e", "night")
    await stage.stop("a")
    at_b, at_c = await asyncio.gather(
        load(stage, "b", *both("jazz", "soul"), ("ann", "lone"), seal="night"),
        load(stage, "c", *both("jazz", "folk"), seal="night"),
    )
    await load(stage, "c", ("cy", "skipped"), ("di", "skipped"), unknown_items="skip")
    assert (at_b.waits_for_owner, at_b.columns_added, at_b.entries) == ("a", 0, 2)
    assert (at_b.left_out, at_c.left_out) == ({"jazz": 2, "lone": 1}, {"jazz": 2, "folk": 2})
    await stage.stop("c")
    await stage.start("c")
    await stage.jobs["b"].submit(JobRequest(model="n", wait_for_seal="night"), "j")
    assert [offered(stage, site) for site in "bc"] == [1, 2]

    await stage.start("a")
    assert await totals(stage, "j") == {"soul": 2, "pop": 0, "jazz": 4, "folk": 2}
    await eventually(lambda: not (offered(stage, "b") or offered(stage, "c")), 60)
    assert [await stage.rows[site].awaited_items("e") for site in "bc"] == [["lone"], ["skipped"]]


@on_stage()
async def test_integer_columns_and_histories_wait_for_the_owner_too(stage):
    await declare(stage, window_days=3)
    await stage.stop("a")
    wide, days = await asyncio.gather(
        load(stage, "b", ("ann", 1), ("ann", COLUMNS + 2), dataset="d"),
        load(stage, "c", *both("jazz", "pop"), day_column="at"),
    )
    assert (wide.waits_for_owner, wide.left_out) == ("a", {str(COLUMNS + 2): 1})
    assert (days.waits_for_owner, days.loads[0].left_out) == ("a", {"jazz": 2})
    await stage.start("a")
    manifest = await stage.commit("j")
    assert (manifest.solution.columns, manifest.solution.rows) == (COLUMNS + 3, len(SITES) + 1)
    await stage.jobs["a"].submit(JobRequest(model="n"), "days")
    assert await totals(stage, "days", "a") == {"soul": 0, "pop": 2, "jazz": 2}


@on_stage()
async def test_a_dataset_may_start_with_no_items(stage):
    await declare(stage, items=())
    assert await stage.rows["c"].catalogue("e") == []
    await stage.lose("c")  # it copies an empty catalogue back, too
    await eventually(lambda: stage.table("c").history.losses and not stage.table("c").unasked, 60)
    await stage.put("c", "first", replay=True)
    await stage.operator["c"].resume(Resume(rows="reloaded"))
    await load(stage, "c", ("cy", "folk"), unknown_items="skip")
    await load(stage, "c", ("di", "folk"), unknown_items="skip")
    assert (await load(stage, "c", ("di", "folk"), op="erase")).found == 1
    with pytest.raises(BadInput, match="no items yet"):
        await stage.rows["c"].put("e", "batch", stage.row("cy"))
    await stage.jobs["a"].submit(JobRequest(model="n"), "early")
    with pytest.raises(Refused, match="k is 2, but dataset e has only 0 items"):
        await stage.wait("early")

    await stage.jobs["a"].submit(JobRequest(model="n", wait_for_seal="night"), "j")
    loaded = await load(stage, "b", *both("jazz", "folk"), seal="night")
    assert (loaded.columns_added, loaded.waits_for_owner, loaded.left_out) == (2, None, {})
    await asyncio.gather(*(stage.rows[site].seal("e", "night") for site in "ac"))
    assert await totals(stage, "j", "a") == {"folk": 3, "jazz": 2}


@on_stage()
async def test_an_heir_gives_new_items_no_columns_before_it_has_the_retired_owner_s(stage):
    await declare(stage, home="b")
    await stage.stop("b")
    await load(stage, "a", *both("jazz"))
    await eventually(lambda: stage.services("c").rows.dataset("e").columns == 3, 60)
    await load(stage, "c", *both("jazz"))
    await stage.stop("a")
    await stage.start("b")
    change = SiteChange(action="retire", sites=("a",), heir="b")
    await stage.operator["c"].consent(change)
    while not (await stage.operator["b"].sites()).pending:
        await asyncio.sleep(0.1)
    await stage.stop("c")
    await stage.operator["b"].consent(change)
    await eventually(lambda: stage.services("b").rows.dataset("e").owner == "b", 60)

    assert (await load(stage, "b", *both("punk"))).left_out == {"punk": 2}
    await stage.start("c")
    await eventually(lambda: not (offered(stage, "b") or stage.table("b").unasked), 60)
    await stage.jobs["b"].submit(JobRequest(model="n"), "j")
    assert await totals(stage, "j") == {"soul": 0, "pop": 0, "jazz": 2, "punk": 2}
    assert await stage.rows["c"].catalogue("e") == ["soul", "pop", "jazz", "punk"]


@on_stage(policy="private")
async def test_a_correction_takes_back_the_offer_of_a_name_that_one_user_has(stage):
    await declare(stage, home="b")
    await stage.stop("a")
    await load(stage, "b", *both("jazz", "own"), load_id="night")
    assert offered(stage, "b") == 2
    await load(stage, "b", *both("jazz"), ("ann", "own"), load_id="night", correct=True)
    await stage.stop("b")  # which ends the request that is on its way
    await stage.start("b")
    await stage.start("a")
    await stage.jobs["b"].submit(JobRequest(model="n"), "j")
    assert await totals(stage, "j") == {"soul": 0, "pop": 0, "jazz": 2}


@on_stage(policy="open")
async def test_a_plan_s_estimate_needs_no_items(stage):
    await declare(stage, items=())
    rows = stage.services("a").rows
    assert (await popularity.shareable(rows.host, rows, "e")).items.sum() == 1
