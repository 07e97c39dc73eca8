"""What a restore cannot get back (journal/limits-of-recovery.md)."""

import asyncio
from contextlib import suppress

from farspan import Client
from farspan.client.versions import VersionsClient
from farspan.errors import NotReady, Unavailable
from tests.backup.conftest import store  # noqa: F401
from tests.backup.staged import backups, copies_in_log, resume, wipe
from tests.backup.test_recovery import lose_all
from tests.backup.test_replaced import idle_old_machines, old_machines, put
from tests.jobs.conftest import by_snapshot  # noqa: F401
from tests.jobs.stage import SITES, Blocking, on_stage
from tests.jobs.test_closings import begin_without, holders, losses
from tests.jobs.test_pasts import commit_and_close
from tests.known.test_sites import known
from tests.support.site import eventually


@known("no disk that is left has a trace of the job")
@on_stage(policy="private")
async def test_losing_every_site_refunds_no_exposure(stage):
    stage.script.pays = True
    await asyncio.gather(*map(stage.back_up, SITES))
    await commit_and_close(stage, "j")
    spent = stage.spent("b")
    await lose_all(stage)
    await eventually(lambda: stage.table("b").history.open_loss())
    await resume(stage, "b")
    assert stage.spent("b") >= spent


@known("no disk that is left has a trace of the erasure")
@on_stage()
async def test_a_restore_asks_for_an_erasure_from_a_time_cut_off(stage):
    await stage.back_up("b")
    await asyncio.gather(*map(stage.stop, "ac"))
    await stage.rows["b"].erase("d", ["first"])
    await stage.lose("b")
    await asyncio.gather(*map(stage.start, "ac"))
    await eventually(lambda: stage.table("b").history.losses and not stage.table("b").unasked)
    assert (await stage.operator["b"].sites()).lost_erasures


@known("nothing on them differs from a site that is only cut off, which must go on loading")
@on_stage()
async def test_old_machines_that_reach_no_site_acknowledge_no_load(stage, store, by_snapshot):  # noqa: F811
    await backups(stage, "b").back_up(store)
    async with old_machines(stage) as old:
        await wipe(stage, "b")
        await backups(stage, "b").restore(store)
        await resume(stage, "b")
        await asyncio.gather(*map(stage.stop, "ac"))
        await old.restart(*old.nodes)
        acknowledged = len(SITES)
        with suppress(NotReady, Unavailable):
            await asyncio.to_thread(put, Client(old.connect()))
            acknowledged += 1
    await asyncio.gather(*map(stage.start, "ac"))
    assert (await stage.commit("j")).solution.rows == acknowledged


@known("a site that has not met the new machines takes the old ones for the site")
@on_stage()
async def test_old_machines_that_reach_a_site_that_missed_the_restore_acknowledge_no_load(
    stage,
    store,  # noqa: F811
    by_snapshot,  # noqa: F811
):
    await backups(stage, "b").back_up(store)
    async with old_machines(stage) as old:
        await stage.stop("c")
        await stage.lose("b")
        await eventually(lambda: stage.table("b").history.losses)
        await backups(stage, "b").restore(store)
        await asyncio.gather(*map(stage.stop, "ab"))
        await stage.start("c")
        await old.restart(*old.nodes)
        acknowledged = False
        with suppress(NotReady, Unavailable):
            await asyncio.to_thread(put, Client(old.connect()))
            acknowledged = True
    assert not acknowledged


@known("machines with nothing to tell ask no other site")
@on_stage()
async def test_idle_old_machines_serve_no_latest(stage, store, monkeypatch, by_snapshot):  # noqa: F811
    await commit_and_close(stage, "j")
    async with idle_old_machines(stage, store, monkeypatch) as old:
        served = False
        with suppress(NotReady):
            served = bool(await Blocking(VersionsClient(old.connect())).open("m"))
    assert not served


@known("the highest number shows no rollback, and one site's answer is then enough")
@on_stage(keep_versions=10)
async def test_a_restored_site_serves_no_version_that_was_rolled_back(stage):
    for job in "12":
        await commit_and_close(stage, job)
    await stage.back_up("b")
    await stage.stop("c")
    await stage.versions["b"].roll_back("m")
    await eventually(lambda: stage.services("a").versions.latest("m") == 1)
    await stage.stop("a")
    await stage.lose("b")
    await stage.start("c")
    await eventually(lambda: list(stage.table("b").unasked) == ["a"])
    with suppress(NotReady):
        assert (await stage.versions["b"].open("m", wait_s=20)).manifest.version == 1


@known("the absent site may yet refuse, and every row must then be there")
@on_stage()
async def test_a_deletion_that_waits_for_a_site_frees_the_disks(stage):
    await begin_without(stage, "c")
    assert not copies_in_log(stage, "a")


@known("such a deletion closed no dataset, so the rows may have been meant for the next one")
@on_stage()
async def test_missing_a_deletion_of_0_4_0_is_no_loss(stage):
    await stage.jobs["a"].delete_model("m")
    await stage.stop("c")
    rows = stage.services("a").rows
    await rows.delete("d", 1, id=rows.dataset("d").id)  # all that such a deletion has left
    await stage.start("c")
    await eventually(lambda: not holders(stage), 60)
    assert ("c", "d") not in losses(stage)
