"""What a restore cannot get back (journal/limits-of-recovery.md)."""

import asyncio

from tests.backup.staged import resume
from tests.backup.test_recovery import lose_all
from tests.jobs.stage import SITES, on_stage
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
