"""A column is the same item at every site, for every loader and for every reader."""

import asyncio
from contextlib import contextmanager
from unittest import mock

import pyarrow as pa
import pytest
from msgspec.structs import replace

from farspan.client.site import Client
from farspan.errors import Conflict, NotReady, Refused
from farspan.jobs.api import JobRequest, Resume
from farspan.jobs.site import SiteServices
from farspan.jobs.tombstones import Tombstones
from farspan.rows.service import RowService
from farspan.specs import ModelSpec
from tests.jobs.stage import COLUMNS, SITES, on_stage
from tests.support.site import eventually

NAMED = ModelSpec(name="n", dataset="named", k=1)


async def declare(stage, items):
    await stage.rows["a"].create_dataset("named", items=items)
    await stage.jobs["a"].create_model(NAMED)
    await stage.jobs["a"].wait_declared("n")


async def declare_anew(stage, items):
    await stage.jobs["a"].delete_model("n")
    await stage.rows["a"].delete_dataset("named")
    await declare(stage, items)


async def run(stage, job):
    await stage.jobs["a"].submit(JobRequest(model="n"), job)
    return await stage.wait(job)


def client(stage, site):
    return Client(stage.cluster[site].connect())


async def add_unheard(stage, items):
    """As site a would if it did not know of its loss, or ran release 0.11.0."""
    with mock.patch.object(SiteServices, "_may_lack_items", return_value=False):
        await stage.rows["a"].add_items("named", items)


async def fork(stage):
    """The owner is restored, and then gives column 2 to another item than the others have."""
    await declare(stage, ["x", "y"])
    await stage.back_up("a")
    await stage.rows["a"].add_items("named", ["lost"])
    await stage.jobs["a"].wait_dataset_declared("named")
    await run(stage, "j1")
    await asyncio.gather(stage.stop("b"), stage.stop("c"))
    await stage.lose("a")
    await add_unheard(stage, ["other"])
    await asyncio.gather(stage.start("b"), stage.start("c"))
    await eventually(lambda: stage.table("a").history.losses and not stage.table("a").unasked)
    await stage.operator["a"].resume(Resume(rows="reloaded"))


@on_stage()
async def test_forked_items_stop_jobs_until_the_owner_takes_the_others(stage):
    await fork(stage)
    for job in ("j2", "j3"):
        with pytest.raises(Refused, match="other items"):
            await run(stage, job)
        await stage.jobs["a"].create_model(NAMED)
    disputes = await eventually(lambda: stage.services("a").jobs.sites.overview().disputes)
    assert {each.subject for each in disputes} == {"dataset named"}
    await stage.rows["a"].delete_dataset("named")
    await eventually(lambda: stage.services("a").rows.has_dataset("named"))
    await eventually(lambda: not stage.table("a").unasked)
    assert (await run(stage, "j4")).parent == 1
    assert [await stage.rows[site].catalogue("named") for site in SITES] == [["x", "y", "lost"]] * 3


@on_stage()
async def test_a_site_with_forked_items_does_not_lend_their_names_to_a_version(stage):
    await fork(stage)
    model = await asyncio.to_thread(client(stage, "a").model, "n", 1, wait_s=30)
    with pytest.raises(Conflict, match="other columns"):
        await asyncio.to_thread(model.names.all)


@on_stage()
async def test_an_open_model_does_not_take_the_names_of_a_later_dataset(stage):
    await declare(stage, ["x", "y"])
    await run(stage, "j1")
    model = await asyncio.to_thread(client(stage, "b").model, "n")
    await declare_anew(stage, ["y", "x"])
    for ask in (model.names.all, lambda: model.names.columns(["x"]), lambda: model.names.of([0])):
        with pytest.raises(Conflict, match="declared anew"):
            await asyncio.to_thread(ask)


@pytest.mark.parametrize("step", ["begin", "stage", "commit"])
@on_stage()
async def test_a_load_does_not_go_on_in_a_later_dataset(stage, monkeypatch, step):
    await declare(stage, ["x", "y"])
    original, replaced = getattr(RowService, step), []

    async def late(*args, **options):
        if not replaced:
            replaced.append(True)
            await declare_anew(stage, ["y", "x"])
        return await original(*args, **options)

    monkeypatch.setattr(RowService, step, late)
    table = pa.table({"user": ["u"], "item": ["x"]})
    with pytest.raises(Conflict, match="declared anew" if step == "begin" else "no longer open"):
        await asyncio.to_thread(client(stage, "b").ingest, "named", table, seal="night")
    holdings = await stage.rows["b"].holdings("named")
    assert (holdings.batches, holdings.seals) == (0, [])


@contextmanager
def holding_back_deletions(site):
    """Meanwhile the site hears of deletions, and does not obey them."""
    obey, told = Tombstones._obey, asyncio.Event()

    async def late(tombstones, *deletion):
        if tombstones._site.name == site:
            await told.wait()
        await obey(tombstones, *deletion)

    with mock.patch.object(Tombstones, "_obey", late):
        yield
    told.set()


@on_stage()
async def test_a_job_waits_for_a_site_that_still_has_the_deleted_dataset(stage):
    await stage.jobs["a"].delete_model("m")
    await eventually(lambda: "m" not in stage.table("c").models)
    with holding_back_deletions("c"):
        await stage.rows["a"].delete_dataset("d")
        await stage.rows["a"].create_dataset("d", columns=COLUMNS)
        await stage.jobs["a"].create_model(ModelSpec(name="m", dataset="d", k=2))
        await stage.submit("j")
        await eventually(lambda: stage.table("c").find("j"))
        await stage.jobs["c"].why("j")
        assert not stage.services("c").rows.store.state.pins
    assert stage.manifest("a", (await stage.wait("j")).version).solution.rows == 0


@on_stage()
async def test_no_model_is_declared_on_a_dataset_that_is_being_deleted(stage, monkeypatch):
    await stage.jobs["a"].delete_model("m")
    delete = RowService.delete

    async def raced(rows, *args, **options):
        if rows.host.config.site == "a":
            with pytest.raises(NotReady, match="is deleting dataset d"):
                await stage.jobs["a"].create_model(replace(NAMED, dataset="d"))
        await delete(rows, *args, **options)

    monkeypatch.setattr(RowService, "delete", raced)
    await stage.rows["a"].delete_dataset("d")
    assert await stage.jobs["a"].models() == []


@on_stage()
async def test_a_model_that_only_some_sites_took_can_be_withdrawn(stage):
    spec = replace(NAMED, dataset="d")
    await stage.create_undelivered("c", spec)
    await stage.stop("c")
    await asyncio.gather(stage.start("a"), stage.start("b"))
    await stage.jobs["a"].create_model(spec)
    await eventually(lambda: "n" in stage.table("b").models)
    await stage.start("c")
    await eventually(lambda: len(stage.table("a").deliveries.get("model/n", ())) == 2)
    await stage.jobs["a"].delete_model("n")
    await eventually(lambda: [home(stage, site) for site in SITES] == ["c"] * 3)
    await stage.jobs["c"].submit(JobRequest(model="n"), "j")
    assert (await stage.wait("j", "c")).home == "c"


def home(stage, site):
    model = stage.table(site).models.get("n")
    return model and model.home
