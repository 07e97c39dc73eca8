"""What an admin repeats after a restore brings the site up to date, and undoes nothing."""

import asyncio

import pyarrow as pa
import pytest

from farspan import failpoints
from farspan.client.rows import RowsClient
from farspan.errors import Conflict
from farspan.jobs.api import JobRequest, Resume
from farspan.jobs.history_sync import HistorySync
from farspan.jobs.renewal import RENEW
from farspan.jobs.site import SiteServices
from tests.jobs.stage import on_stage
from tests.jobs.test_identity import client
from tests.jobs.test_restores import noted
from tests.jobs.test_site_changes import retire
from tests.support.site import eventually


def load(stage, value, **options):
    table = pa.table({"user": ["u"], "item": [2], "value": [value]})
    return asyncio.to_thread(client(stage, "b").ingest, "d", table, **options)


async def loss(stage):
    (found,) = await eventually(lambda: stage.table("b").history.losses, 30)
    for node in stage.cluster["b"].hosts.values():
        await node.log.sync()
    return found


@on_stage()
async def test_a_load_that_the_backup_has_does_not_undo_the_later_ones(stage):
    await noted(stage, "b")
    first = await load(stage, 1)
    await load(stage, 10, op="add", load_id="clicks")
    await stage.back_up("b")
    await stage.lose("b")
    await loss(stage)
    assert (await load(stage, 1, load_id=first.load_id)).batches_found == 1
    await load(stage, 10, op="add", load_id="clicks")
    await stage.operator["b"].resume(Resume(rows="reloaded"))
    version = (await stage.commit("j")).version
    assert (await stage.services("a").versions.items("m", version, 2, 3)).mean.tolist() == [11]
    assert not (await load(stage, 1)).batches_found  # without an id, it is a new load


@on_stage()
async def test_a_wiped_site_copies_the_versions_that_only_one_other_keeps(stage):
    await stage.stop("c")
    await retire(stage, "c")
    for job in "j1", "j2", "j3":
        await stage.submit(job)
        await stage.wait(job)
    await stage.lose("b")
    await eventually(lambda: len(stage.services("b").versions.kept("m")) == 3, 60)
    assert (await stage.versions["b"].open("m")).manifest.version == 3
    assert (await stage.versions["b"].open("m", 1)).manifest.job == "j1"


@on_stage()
async def test_a_loader_that_outlives_a_restore_adds_nothing_twice(stage, monkeypatch):
    loop, send = asyncio.get_running_loop(), RowsClient.stage_batch

    def after_a_restore(*arguments):
        monkeypatch.setattr(RowsClient, "stage_batch", send)
        asyncio.run_coroutine_threadsafe(stage.lose("b"), loop).result()
        return send(*arguments)

    await noted(stage, "b")
    await stage.back_up("b")
    monkeypatch.setattr(RowsClient, "stage_batch", after_a_restore)
    with pytest.raises(Conflict):
        await load(stage, 4, op="add", load_id="clicks")
    await loss(stage)
    await load(stage, 4, op="add", load_id="clicks", replay=True)
    await stage.operator["b"].resume(Resume(rows="reloaded"))
    version = (await stage.commit("j")).version
    assert (await stage.services("a").versions.items("m", version, 2, 3)).mean.tolist() == [4]


@on_stage()
async def test_a_leap_at_the_last_rows_does_not_date_a_restore_late(stage):
    def marked_after(time_us):
        """By the true time. A mark that was begun in the leap may be logged after it."""
        history = stage.table("b").history
        is_true = history.dates[-1][1] <= failpoints.now_us()
        return is_true and history.told_to("a").confirmed.time_us > time_us

    await noted(stage, "b")
    failpoints.arm(failpoints.Faults(levels={"clock.offset_s": 40}))
    await stage.put("b", "leapt")
    failpoints.arm(failpoints.Faults(levels={"clock.offset_s": 0}))
    restarted_us = stage.services("b").rows.host.log.applied_time_us
    await stage.stop("b")
    await stage.start("b")
    await eventually(lambda: marked_after(restarted_us), 30)
    await stage.back_up("b")
    await stage.put("b", "lost")
    lost_us = failpoints.now_us()
    failpoints.arm(failpoints.Faults(levels={"clock.offset_s": 600}))
    await stage.lose("b")
    assert (await loss(stage)).since_us < lost_us


@on_stage()
async def test_a_wiped_home_renews_no_job_before_it_knows_of_its_loss(stage, monkeypatch):
    asked, tell, await_check = asyncio.Event(), HistorySync._tell, SiteServices.await_check

    async def held(*arguments):
        await asked.wait()
        await tell(*arguments)

    async def noted(site):
        if site.name == "a" and asyncio.current_task() is renewing:
            asked.set()
        await await_check(site)

    renewing = asyncio.current_task()
    await stage.commit("night")
    monkeypatch.setattr(HistorySync, "_tell", held)
    monkeypatch.setattr(SiteServices, "await_check", noted)
    monkeypatch.setattr("farspan.jobs.site.SETTLING_S", 60)
    await stage.lose("a")
    border = stage.cluster["a"].services[await stage.cluster["a"].leader()].border
    await eventually(lambda: border._gateway)
    assert (await border.call("a", RENEW, ("next", JobRequest(model="m")), timeout_s=120)) == "next"
