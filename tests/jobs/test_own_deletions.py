"""What `dataset delete` drops at one site, it drops there only, and no more than it says."""

import asyncio
import itertools

import pytest

from farspan.client import connection
from farspan.errors import Conflict, FarspanError
from farspan.rows.batch import Batch
from farspan.specs import ModelSpec
from farspan.transport.api import ATTEMPT_HEADER
from tests.jobs.stage import COLUMNS, on_stage
from tests.jobs.test_disputes import disputes
from tests.jobs.test_identity import fork
from tests.jobs.test_pasts import add_c, apart
from tests.support.site import eventually


def as_one_request(monkeypatch):
    numbers = itertools.count()

    def attempts(request):
        for number in numbers:
            yield request._replace(headers={**request.headers, ATTEMPT_HEADER: f"one {number}"})

    monkeypatch.setattr(connection, "_attempts", attempts)


@on_stage()
async def test_a_repeated_deletion_of_a_forked_copy_leaves_the_other_sites_rows(stage, monkeypatch):
    await fork(stage)
    await stage.jobs["a"].delete_model("n")
    await eventually(lambda: disputes(stage, "a"))
    as_one_request(monkeypatch)
    dropped = await stage.rows["a"].delete_dataset("named")
    await eventually(lambda: not stage.table("a").unasked)
    await asyncio.gather(stage.rows["a"].delete_dataset("named"), return_exceptions=True)
    assert dropped.id not in stage.services("a").rows.deleted_ids().get("named", ())


@on_stage()
async def test_a_repeated_deletion_of_a_rejected_model_leaves_the_federation_s(stage, monkeypatch):
    await stage.back_up("a")
    await stage.jobs["a"].create_model(ModelSpec(name="n", dataset="d", k=1))
    await stage.jobs["a"].wait_declared("n")
    await asyncio.gather(stage.stop("b"), stage.stop("c"))
    await stage.lose("a")
    await stage.jobs["a"].create_model(ModelSpec(name="n", dataset="d", k=2))
    await asyncio.gather(stage.start("b"), stage.start("c"))
    await eventually(lambda: len(disputes(stage, "a")) == 2 and not stage.table("a").unasked)
    as_one_request(monkeypatch)
    await stage.jobs["a"].delete_model("n")
    await eventually(lambda: "n" in stage.table("a").models and not stage.table("a").unasked)
    with pytest.raises(Conflict, match="dropped its own copy"):
        await stage.jobs["a"].delete_model("n")


@on_stage()
async def test_a_joined_site_s_own_quarantines_go_with_its_dataset(stage, monkeypatch):
    await apart(stage, monkeypatch)
    await stage.rows["c"].create_dataset("d", columns=COLUMNS + 1)
    await stage.put("c", "u")
    await stage.rows["c"].quarantine("d", "u")
    await add_c(stage, monkeypatch)
    await stage.rows["c"].delete_dataset("d")
    await eventually(lambda: not stage.table("c").unasked)
    assert not stage.services("c").rows.store.state.ledger("d").quarantines


@on_stage()
async def test_a_joined_site_keeps_a_rejected_dataset_that_its_own_model_uses(stage, monkeypatch):
    await apart(stage, monkeypatch)
    await stage.rows["c"].create_dataset("d", columns=COLUMNS + 1)
    await stage.jobs["c"].create_model(stage.table("a").models["m"].spec)
    await stage.put("c", "u")
    await add_c(stage, monkeypatch)
    await stage.rows["c"].create_dataset("d", columns=COLUMNS + 1)
    await eventually(lambda: len(stage.services("c").jobs.sites.overview().disputes) >= 3)
    (answer,) = await asyncio.gather(stage.rows["c"].delete_dataset("d"), return_exceptions=True)
    assert isinstance(answer, FarspanError)


@on_stage()
async def test_dropping_a_rejected_dataset_stops_no_job_of_another(stage):
    await stage.stop("c")
    await stage.rows["a"].create_dataset("e", columns=4)
    await eventually(lambda: stage.services("b").rows.has_dataset("e"))
    await asyncio.gather(stage.stop("a"), stage.stop("b"))
    await stage.start("c")
    await stage.rows["c"].create_dataset("e", columns=3)
    await stage.rows["c"].put("e", "first", Batch(["u"], [0, 1], [0], [1]))
    await asyncio.gather(stage.start("a"), stage.start("b"))
    await eventually(lambda: len(disputes(stage, "c")) == 2)
    await stage.rows["c"].delete_dataset("e")
    (manifest,) = await asyncio.gather(stage.commit("j"), return_exceptions=True)
    assert not isinstance(manifest, FarspanError)


@on_stage()
async def test_a_batch_that_is_sent_again_after_a_fork_brings_no_erased_user_back(stage):
    await fork(stage)
    batch = Batch(["stays", "erased"], [0, 1, 2], [0, 0], [1, 1])
    await stage.rows["a"].put("named", "monday-0", batch)
    await stage.rows["a"].erase("named", ["erased"])
    await eventually(lambda: disputes(stage, "a"))
    await stage.rows["a"].delete_dataset("named")
    await eventually(lambda: not stage.table("a").unasked)
    assert (await stage.rows["a"].put("named", "monday-0", batch, replay=True)).erased_rows == 1
    assert (await stage.rows["a"].put("named", "tuesday-0", batch, replay=True)).erased_rows == 1
