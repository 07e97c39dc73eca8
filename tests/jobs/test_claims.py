"""A dataset is not deleted under a model that its owner has yet to get."""

import asyncio

import pytest

from farspan.errors import Conflict, Unavailable
from farspan.jobs import models
from farspan.jobs.deletion import delete_dataset
from farspan.jobs.models import create_model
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
async def test_no_model_is_created_without_the_owner(stage):
    await stage.stop("a")
    with pytest.raises(Unavailable, match="needs the word of site a"):
        await create_model(site_of(stage, "b"), NEW)
    assert list(stage.table("b").models) == ["m"]
    await stage.jobs["b"].create_model(stage.table("b").models["m"].spec)  # it is not new


@on_stage()
async def test_a_creation_that_a_deletion_overtakes_fails(stage, monkeypatch):
    claim, claimed, go = models.claim, asyncio.Event(), asyncio.Event()

    async def held(*arguments):
        await claim(*arguments)
        claimed.set()
        await go.wait()

    await stage.jobs["a"].delete_model("m")
    monkeypatch.setattr(models, "claim", held)
    creating = asyncio.create_task(create_model(site_of(stage, "b"), NEW))
    await claimed.wait()
    await stage.rows["a"].delete_dataset("d")
    go.set()
    with pytest.raises(Conflict, match="model n was deleted"):
        await creating
    await eventually(lambda: not stage.services("b").rows.has_dataset("d"))
    assert not (stage.table("b").models or losses(stage, "b") or stage.table("a").claims)
