"""Open bugs of restores."""

import asyncio

from tests.backup.test_recovery import lose_all
from tests.jobs.stage import SITES, on_stage
from tests.jobs.test_doubtful_erasures import lose_an_erasure_and_its_readmission, readmit
from tests.known.test_sites import known
from tests.support.site import eventually


@known("without an id, it looks like the repeat of the lost erasure")
@on_stage()
async def test_a_new_erasure_without_an_id_outlasts_an_older_readmission(stage):
    await lose_an_erasure_and_its_readmission(stage)
    await stage.rows["b"].erase("d", ["u"])
    assert (await readmit(stage)).overruled


@known("without any notes, it looks like the repeat of a lost erasure")
@on_stage()
async def test_a_new_erasure_outlasts_a_readmission_that_every_site_has_lost(stage):
    await stage.rows["b"].erase("d", ["u"], batch_id="old")
    await asyncio.gather(*map(stage.back_up, SITES))
    await readmit(stage)
    await lose_all(stage)
    await eventually(lambda: stage.table("b").history.losses and not stage.table("b").unasked, 60)
    await stage.rows["b"].erase("d", ["u"], batch_id="new")
    assert (await readmit(stage)).overruled
