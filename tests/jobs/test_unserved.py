"""A job that readers do not get, or that will lack rows, says so and is renewed."""

import asyncio

import pytest

from farspan.errors import Conflict, Refused, Unavailable
from farspan.jobs import renewal
from farspan.jobs.api import JobRequest, Resume
from farspan.jobs.renewal import RENEW
from farspan.versions.state import RollBack
from tests.jobs.stage import SITES, on_stage
from tests.jobs.test_choices import admin, readers_get
from tests.support.site import eventually

NIGHT = JobRequest(model="m", wait_for_seal="night")


async def seal(stage):
    for site in SITES:
        await stage.rows[site].seal("d", "night")


async def renewed(stage, at="a", request=NIGHT):
    """Without a client's retries."""
    return await stage.services(at).jobs.site.ask_leader(RENEW, ("night", request))


@pytest.mark.parametrize("rolled_back", [False, True])
@on_stage()
async def test_a_night_that_another_job_overtook_says_so_and_is_renewed(stage, rolled_back):
    await stage.commit("first")
    await stage.jobs["a"].submit(NIGHT, "night")
    await stage.commit("by-hand")
    if rolled_back:
        await admin(stage, "a").roll_back("m")
        await readers_get(stage, 1)
    await stage.put("b", "night")
    await seal(stage)
    for site in SITES:
        assert (await stage.wait("night", site)).held_back
    job = (await stage.jobs["b"].submit(NIGHT, "night", renew=True)).job
    assert job == "night.2" and not (await stage.wait(job)).held_back
    await readers_get(stage, 4)
    assert stage.manifest("c", 4).solution.rows == 4


@on_stage()
async def test_a_night_is_renewed_if_a_later_job_brought_older_rows_back(stage):
    await stage.jobs["a"].submit(NIGHT, "night")
    earlier_us = stage.services("a").rows.host.now_us()
    await seal(stage)
    assert not (await stage.wait("night")).held_back
    await stage.commit("older", cutoff_us=earlier_us)
    assert "older rows" in (await stage.wait("night")).held_back[0]
    assert await renewed(stage) == "night.2"


@on_stage()
async def test_a_renewal_does_not_undo_an_admin_s_rollback(stage):
    await stage.commit("first")
    await seal(stage)
    await stage.commit("night", wait_for_seal="night")
    await admin(stage, "a").roll_back("m")
    assert await renewed(stage) == "night"


@on_stage()
async def test_no_job_is_kept_without_the_word_of_every_site(stage):
    await seal(stage)
    await stage.stop("c")
    await stage.jobs["a"].submit(NIGHT, "night")
    with pytest.raises(Unavailable, match="site c cannot say"):
        await renewed(stage)


@on_stage()
async def test_a_site_that_has_not_heard_of_the_job_asks_the_home(stage):
    await stage.stop("a")
    with pytest.raises(Unavailable, match="home, site a"):
        await renewed(stage, "b")


@on_stage()
async def test_rows_that_came_after_the_cutoff_count_before_the_cut_is_made(stage, monkeypatch):
    await seal(stage)
    reached = asyncio.Event()

    async def never(*_):
        reached.set()
        await asyncio.Event().wait()

    for services in stage.cluster["b"].services.values():
        monkeypatch.setattr(services.rows, "cut", never)
    await stage.jobs["a"].submit(NIGHT, "night")
    await reached.wait()
    assert await renewed(stage) == "night"
    await stage.put("b", "late")
    assert await renewed(stage) == "night.2"


@on_stage(keep_versions=10)
async def test_a_restored_site_makes_no_default_choice_across_versions_that_it_lacks(stage):
    await stage.commit("1")
    await stage.back_up("c")
    for job in "23":
        await stage.commit(job)
    await eventually(lambda: not any(stage.table(site).open for site in SITES))
    await stage.lose("c")
    await eventually(stage.services("c").jobs.sites.losses)
    await stage.operator["c"].resume(Resume(rows="reloaded"))
    await readers_get(stage, 3)
    with pytest.raises(Refused, match="does not keep version 2"):
        await admin(stage, "c").roll_back("m")
    assert await admin(stage, "c").roll_back("m", 1) == 1


@on_stage(keep_versions=10)
async def test_an_admin_hears_that_another_s_choice_has_outweighed_theirs(stage, monkeypatch):
    monkeypatch.setattr("farspan.versions.reads.SPREAD_WAIT_S", 60)
    for job in "123":
        await stage.commit(job)
    await stage.stop("c")
    choosing = asyncio.ensure_future(admin(stage, "a").roll_back("m", 2))
    await eventually(lambda: stage.services("b").versions.latest("m") == 2)
    versions = stage.services("b").versions
    await versions._table.propose(RollBack("m", 1, 2, "other@b", restates=True))
    await eventually(lambda: stage.services("a").versions.latest("m") == 1)
    await stage.start("c")
    with pytest.raises(Conflict, match="other@b chose version 1"):
        await choosing


@on_stage(keep_versions=10)
async def test_jobs_go_on_after_the_choice_of_a_version_that_no_site_has(stage):
    for job in "12":
        await stage.commit(job)
    for site in "ac":
        await stage.services(site).versions.give_up("m", 1)
    for services in stage.cluster["b"].services.values():
        services.versions.export_block = lambda *_: asyncio.Event().wait()
    await admin(stage, "b").roll_back("m")
    await eventually(lambda: all(stage.services(site).versions.awaited() for site in "ac"))
    await stage.lose("b")
    await eventually(stage.services("b").jobs.sites.losses)
    await stage.operator["b"].resume(Resume(rows="lost"))
    await eventually(lambda: not stage.services("a").versions.awaited())
    assert (await stage.commit("3")).parent is None


@on_stage()
async def test_a_version_is_as_old_as_the_rows_of_the_site_that_sealed_first(stage):
    await stage.jobs["a"].submit(NIGHT, "night")
    await seal(stage)
    await stage.wait("night")
    await readers_get(stage, 1)
    manifest = stage.manifest("c")
    assert manifest.cutoff_us == manifest.cuts["a"].cutoff_us < manifest.cuts["c"].cutoff_us


@on_stage()
async def test_a_node_without_its_site_tells_no_job_s_state(stage, monkeypatch):
    monkeypatch.setattr("farspan.jobs.service.SYNC_TIMEOUT_S", 0.2, raising=False)
    await stage.jobs["a"].submit(NIGHT, "night")
    site = stage.cluster["a"]
    await site.hosts["n0"].log.sync()
    await asyncio.gather(site.stop("n1"), site.stop("n2"))
    with site.connect(retry_s=0) as connection:
        for path in ("/v1/jobs", "/v1/jobs/night"):
            with pytest.raises(Unavailable):
                await asyncio.to_thread(connection.request, "GET", path)


@on_stage()
async def test_no_job_is_kept_while_items_are_on_their_way_to_entries_that_wait(stage, monkeypatch):
    await stage.jobs["a"].submit(NIGHT, "night")
    await seal(stage)
    await stage.wait("night")
    await readers_get(stage, 1)
    here = renewal.columns_here
    monkeypatch.setattr(renewal, "columns_here", lambda *where: here(*where) + 1)
    assert await renewed(stage) == "night"
    for services in stage.cluster["b"].services.values():
        services.rows.store.state.ledger("d").waiting_width = 1
    with pytest.raises(Unavailable, match="new items are on their way"):
        await renewed(stage)
