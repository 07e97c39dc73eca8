"""A rollback reaches every site, whatever has happened to it, and the next job starts from it."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from farspan.client.versions import VersionsClient
from farspan.errors import Conflict, NotReady
from farspan.specs import ModelSpec
from tests.jobs.stage import SITES, Blocking, _solution, on_stage
from tests.support.site import eventually


def admin(stage, site):
    return Blocking(VersionsClient(stage.cluster[site].connect()))


def warnings(stage, site):
    return [cause for cause, _ in stage.services(site).versions.reads.warnings("m")]


async def readers_get(stage, number):
    def latest(site):
        summaries = stage.services(site).versions.reads.summaries("m")
        return [summary.version for summary in summaries if summary.latest]

    await eventually(lambda: all(latest(site) == [number] for site in SITES))


@on_stage(keep_versions=10)
async def test_a_rollback_reaches_a_site_that_was_away_and_one_that_lost_it(stage):
    for job in "12":
        await stage.commit(job)
    await stage.back_up("a")
    await stage.stop("c")
    assert await admin(stage, "b").roll_back("m") == 1
    await eventually(lambda: "site c has yet to hear" in warnings(stage, "b")[0])
    await stage.start("c")
    await readers_get(stage, 1)
    await stage.lose("a")
    await readers_get(stage, 1)
    await eventually(lambda: not any(warnings(stage, site) for site in SITES))


@on_stage(keep_versions=10)
async def test_no_job_builds_on_a_version_that_was_rolled_back(stage):
    for job in "12":
        await stage.commit(job)
    reached, opened = stage.script.gate("b", "end")
    await stage.submit("3")
    await reached.wait()
    await admin(stage, "c").roll_back("m")
    opened.set()
    assert (await stage.wait("3")).version == 3
    await eventually(lambda: all(warnings(stage, site) for site in SITES))
    assert stage.latest() == [1, 1, 1] and "built on version 2" in warnings(stage, "a")[0]
    with pytest.raises(Conflict, match="promote"):
        await stage.submit("from-3", parent=3)
    manifest = await stage.commit("4")
    assert (manifest.parent, manifest.warm) == (1, True) and not warnings(stage, "a")
    assert await admin(stage, "a").roll_back("m") == 1

    await stage.tidy()
    await eventually(lambda: not stage.table("a").open)
    await stage.jobs["a"].delete_model("m")
    await eventually(lambda: not any(stage.services(site).versions.choices() for site in SITES))
    await stage.jobs["a"].create_model(ModelSpec(name="m", dataset="d", k=2))
    assert (await stage.commit("anew")).parent is None


@on_stage(keep_versions=1, version_lease_s=1)
async def test_a_site_copies_a_chosen_version_that_it_has_retired(stage):
    await stage.commit("1")

    async def keep_reading():
        while True:
            await admin(stage, "b").open("m", 1)
            await asyncio.sleep(0.1)

    reading = asyncio.create_task(keep_reading())
    await stage.commit("2")
    await eventually(lambda: not stage.manifest("a") and not stage.manifest("c"))
    await admin(stage, "b").roll_back("m")
    reading.cancel()
    await readers_get(stage, 1)


async def restore_b_to_version_2_of_5(stage):
    """The other sites are left stopped."""
    for job in "12":
        await stage.commit(job)
    await stage.back_up("b")
    for job in "345":
        await stage.commit(job)
    await asyncio.gather(*map(stage.stop, "ac"))
    await stage.lose("b")


@on_stage(keep_versions=10)
async def test_a_site_that_knows_of_its_restore_rolls_nothing_back_unheard(stage):
    await restore_b_to_version_2_of_5(stage)
    await eventually(lambda: stage.table("b").history.open_loss())
    with pytest.raises(NotReady, match="has yet to"):
        await admin(stage, "b").roll_back("m")


@on_stage(keep_versions=10)
async def test_versions_stay_held_back_once_the_one_between_is_retired(
    stage, by_snapshot, monkeypatch
):
    """A site that has yet to notice its restore rolls back without knowing the later ones."""

    def compared_with_its_parent(*arguments):
        return replace(_solution(*arguments), overlap=np.eye(3, 2, dtype="<f4").tobytes())

    def held_back(site):
        summaries = stage.services(site).versions.reads.summaries("m")
        return {summary.version: bool(summary.held_back) for summary in summaries}

    monkeypatch.setattr("tests.jobs.stage._solution", compared_with_its_parent)
    await restore_b_to_version_2_of_5(stage)
    assert await admin(stage, "b").roll_back("m") == 1
    await asyncio.gather(*map(stage.start, "ac"))
    await readers_get(stage, 1)
    assert held_back("a") == {1: False, 2: True, 3: True, 4: True, 5: True}
    await stage.stop("a")
    for node in stage.cluster["a"].nodes:
        await stage.cluster["a"].start(node, keep_versions=2, version_lease_s=1)
    await stage.cluster["a"].settled()
    await eventually(lambda: not {2, 3} & held_back("a").keys(), 60)
    assert held_back("a") == {1: False, 4: True, 5: True} and stage.latest() == [1, 1, 1]
