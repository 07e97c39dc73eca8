"""A job's cut goes by its label's seal as that is when the cut is logged."""

import asyncio

from farspan.client.loading import ingest
from farspan.jobs import cutting
from farspan.jobs.api import JobRequest
from tests.inputs.site import table
from tests.jobs.stage import on_stage


@on_stage()
async def test_a_job_that_is_renewed_as_it_cuts_has_the_correction(stage, monkeypatch):
    time_of_day, reached, opened = cutting._time_of_day, asyncio.Event(), asyncio.Event()

    async def gated(site, *arguments):
        if site.name == "b":
            reached.set()
            await opened.wait()
        return await time_of_day(site, *arguments)

    def load(*users):
        with stage.cluster["b"].connect() as link:
            lines = table([(user, 1, 1) for user in users])
            ingest(link, "d", lines, load_id="night", seal="night", correct=True)

    monkeypatch.setattr(cutting, "_time_of_day", gated)
    await asyncio.gather(*(stage.rows[site].seal("d", "night") for site in "ac"))
    await asyncio.to_thread(load, "ann")
    request = JobRequest(model="m", wait_for_seal="night")
    await stage.jobs["a"].submit(request, "j")
    await reached.wait()
    await asyncio.to_thread(load, "bo", "cy")
    job = (await stage.jobs["a"].submit(request, "j", renew=True)).job
    opened.set()
    await stage.wait(job)
    (correction,) = await stage.rows["b"].loads("d")
    assert stage.table("a").job(job).outcome.cuts["b"].cutoff_us >= correction.time_us
