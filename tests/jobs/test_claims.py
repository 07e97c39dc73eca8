"""A dataset is not deleted under a model that its owner has yet to get."""

import asyncio

import pytest

from farspan.errors import Conflict, Unavailable
from farspan.jobs import models
from farspan.jobs.commands import DropDataset
from farspan.jobs.declarations import Declarations
from farspan.jobs.deletion import delete_dataset
from farspan.jobs.models import create_model
from farspan.jobs.state import dataset_key
from farspan.jobs.unseen import Unseen
from tests.jobs.stage import SITES, on_stage
from tests.jobs.test_unseen import NEW, losses
from tests.support.site import eventually


def site_of(stage, name):
    """For requests without a client's retries."""
    return stage.services(name).jobs.site


@on_stage()
async def test_a_dataset_is_not_deleted_under_a_model_that_only_an_absent_site_has(stage):
    await stage.jobs["a"].delete_model("m")
    await stage.create_undelivered("b", NEW)
    await stage.stop("b")
    await asyncio.gather(stage.start("a"), stage.start("c"))
    with pytest.raises(Unavailable, match=r"model n may use dataset d.* site b"):
        await delete_dataset(site_of(stage, "a"), "d")
    await stage.start("b")
    await stage.jobs["b"].wait_declared("n")
    assert all(stage.services(site).rows.has_dataset("d") for site in SITES)

    await stage.jobs["b"].delete_model("n")
    await eventually(lambda: not stage.table("a").models)
    await stage.stop("b")
    await stage.rows["a"].delete_dataset("d")


@on_stage()
async def test_no_model_is_confirmed_without_the_owner(stage):
    await stage.stop("a")
    for _ in range(2):
        with pytest.raises(Unavailable, match="needs the word of site a"):
            await create_model(site_of(stage, "b"), NEW)
    await stage.jobs["b"].create_model(stage.table("b").models["m"].spec)  # it is not new
    await stage.start("a")
    await stage.jobs["b"].create_model(NEW)
    await stage.jobs["b"].wait_declared("n")


@on_stage()
async def test_a_creation_that_a_deletion_overtakes_fails(stage, monkeypatch):
    await stage.jobs["a"].delete_model("m")
    await eventually(lambda: not any(stage.table(site).models for site in SITES))
    owner = site_of(stage, "a")
    await owner.propose(DropDataset("d", dataset_key(owner.rows.dataset("d"))))
    monkeypatch.setattr(Declarations, "_sendable", lambda _self, _peer: iter(()))
    with pytest.raises(Conflict, match="dataset d is being deleted"):
        await stage.jobs["b"].create_model(NEW)
    await stage.rows["a"].delete_dataset("d")
    await eventually(lambda: not stage.services("b").rows.has_dataset("d"), 30)
    assert not (stage.table("b").models or stage.table("a").claims)


@on_stage()
async def test_a_model_that_is_withdrawn_makes_no_loss_of_a_deletion(stage, monkeypatch):
    claim, is_in_use = models.claim, Unseen._is_in_use
    created, judged = asyncio.Event(), asyncio.Event()

    async def once_the_deletion_is_here(*arguments):
        created.set()
        await judged.wait()
        await claim(*arguments)

    def noted(unseen, dataset):
        if unseen._site.name == "b":
            judged.set()
        return is_in_use(unseen, dataset)

    await stage.jobs["a"].delete_model("m")
    await eventually(lambda: not any(stage.table(site).models for site in SITES))
    monkeypatch.setattr(models, "claim", once_the_deletion_is_here)
    monkeypatch.setattr(Unseen, "_is_in_use", noted)
    monkeypatch.setattr(Declarations, "_sendable", lambda _self, _peer: iter(()))
    monkeypatch.setattr("farspan.jobs.unseen.WITHDRAWAL_S", 60, raising=False)
    monkeypatch.setattr("farspan.jobs.deletion.check_unused", lambda *_: asyncio.sleep(0))
    creating = asyncio.create_task(create_model(site_of(stage, "b"), NEW))
    await created.wait()  # as if just after site b had said that it has no model
    await stage.rows["a"].delete_dataset("d")
    with pytest.raises(Conflict, match="deleted"):
        await creating
    await eventually(lambda: not stage.services("b").rows.has_dataset("d"), 30)
    assert not losses(stage, "b")
