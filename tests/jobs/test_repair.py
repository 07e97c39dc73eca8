"""A site that lacks a version copies it from another."""

import asyncio
import contextlib

import pytest

from farspan.errors import FarspanError, Refused, Unavailable
from farspan.jobs import repair
from farspan.jobs.api import JobRequest, Resume
from farspan.jobs.site_routes import SiteRoutes
from farspan.specs import ModelSpec
from tests.jobs.stage import SITES, on_stage
from tests.support.site import eventually


@on_stage()
async def test_a_site_that_lost_a_version_gets_it_from_another(stage, monkeypatch):
    monkeypatch.setattr(repair, "LOST_AFTER_S", 0.2)
    await stage.submit()
    await stage.wait(at="c")
    wanted = await stage.services("a").versions.export_block("m", 1, 0)
    await stage.stop("c")
    destroy_blocks(stage, "c")
    await stage.start("c")
    while True:
        try:
            assert await stage.services("c").versions.export_block("m", 1, 0) == wanted
            break
        except FarspanError:
            await asyncio.sleep(0.1)


def destroy_blocks(stage, site):
    for node in stage.cluster[site].nodes:
        for file in (stage.cluster[site].data_dir(node) / "versions").glob("*.block"):
            file.unlink()


@on_stage()
async def test_lost_blocks_come_back_though_no_leader_lasts(stage):
    """Also while the first site that is asked is away, and behind a version that nobody has."""
    for job in ("first", "second"):
        await stage.commit(job)
    await eventually(lambda: not any(stage.table(site).open for site in SITES))
    for other in "ab":
        await stage.services(other).versions.give_up("m", 1)
    await asyncio.gather(stage.stop("a"), stage.stop("c"))
    destroy_blocks(stage, "c")
    await stage.start("c")
    site = stage.cluster["c"]
    for _ in range(4):
        with contextlib.suppress(Unavailable):
            if await stage.services("c").versions.export_block("m", 2, 0):
                break
        await asyncio.sleep(repair.SILENT_AFTER_S + 2)
        await site.restart(await site.leader())
    else:
        pytest.fail("the block was not fetched")

    assert stage.manifest("c", 1)  # the site that is away may have it
    await stage.start("a")
    await eventually(lambda: not stage.manifest("c", 1))
    assert not stage.services("c").versions.lost()


@on_stage()
async def test_a_site_that_lacks_the_parent_version_copies_it_first(stage, monkeypatch):
    monkeypatch.setattr(repair, "copy_version", lambda *_: asyncio.Event().wait())
    monkeypatch.setattr(SiteRoutes, "_uncopied", lambda _routes: "")  # so it resumes all the same
    await stage.submit()
    await stage.wait(at="c")
    await stage.cluster["c"].restart(*stage.cluster["c"].nodes, wipe=True)
    await eventually(stage.services("c").jobs.sites.losses)
    await stage.operator["c"].resume(Resume(rows="lost"))
    await stage.submit("k", warm=True)
    await stage.wait("k", at="c")
    assert stage.manifest("c", 1).digests == stage.manifest("a", 1).digests
    assert (await stage.jobs["a"].plan(JobRequest(model="m", warm=True))).based_on_version == 2


@on_stage()
async def test_a_job_pays_for_copying_its_parent_or_is_refused_before(stage):
    columns, tight_bytes = 100_000, 8_000_000  # the version has 5.8 MB
    await stage.rows["a"].create_dataset("wide", columns=columns)
    await stage.jobs["a"].create_model(ModelSpec(name="w", dataset="wide", k=12))
    await stage.jobs["a"].wait_declared("w")
    stage.script.rounds, stage.script.strip_width = 1, columns

    async def run(job, **fields):
        await stage.jobs["a"].submit(JobRequest(model="w", warm=False, **fields), job)
        return await stage.jobs["a"].wait(job, timeout_s=60, linger_s=60)

    alone_bytes = (await run("first")).wan_bytes
    await eventually(lambda: not stage.services("c").jobs._site.state.open)  # else it mends itself
    site = stage.cluster["c"]
    for services in site.services.values():
        del services.versions._table.state.models["w"]
    with pytest.raises(Refused, match=r"site c lacks version 1.*byte cap of 8,000,000"):
        await run("tight", cap_bytes=tight_bytes)
    assert (await run("roomy", cap_bytes=13_000_000)).wan_bytes > alone_bytes + 5_600_000
    assert stage.services("c").versions.published("w", 1)


@pytest.mark.parametrize("cancelled", [False, True])
@on_stage()
async def test_a_copied_parent_is_published_though_its_leader_died(stage, monkeypatch, cancelled):
    monkeypatch.setattr(repair, "LOST_AFTER_S", 0.2)
    await stage.submit()
    await stage.wait(at="c")
    await eventually(lambda: not stage.services("a").jobs._site.state.open)
    site, held = stage.cluster["c"], asyncio.Event()
    await site.restart(*site.nodes, wipe=True)
    await stage.jobs["a"].create_model(ModelSpec(name="m", dataset="d", k=2))

    async def hang(model, number):
        held.set()
        await asyncio.Event().wait()

    for services in site.services.values():
        services.versions.publish = hang
    await stage.submit("k", warm=True)
    await held.wait()
    if cancelled:
        await stage.jobs["a"].cancel("k")
        await eventually(lambda: stage.services("c").jobs._site.state.job("k").outcome)
    await site.restart(*site.nodes)
    await eventually(lambda: stage.services("c").versions.published("m", 1), 20)
