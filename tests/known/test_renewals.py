"""Open bugs of jobs that are run again. The README's known issues list each.

Each test may fail only by `pytest.fail`. An assertion that fails is another fault, and counts.
"""

import pytest

from farspan.cli.jobs import headline
from farspan.jobs.api import JobRequest
from tests.jobs.stage import on_stage
from tests.jobs.test_calendar import live_through, load_window, rows_of
from tests.jobs.test_choices import admin, readers_get
from tests.jobs.test_unserved import renewed
from tests.known.test_loads import known


@known("only new receipts count as a change")
@on_stage()
async def test_a_job_is_renewed_once_a_day_of_its_rows_has_left_the_window(stage):
    await load_window(stage)
    assert await rows_of(stage, "night") == 12
    request = JobRequest(model="w", deadline_s=7 * 86_400)
    assert await renewed(stage, request=request) == "night"
    live_through(1)
    if (await stage.jobs["a"].submit(request, "night", renew=True)).job == "night":
        pytest.fail("the job of yesterday's window stands")


@known("a job's status knows nothing of rollbacks")
@on_stage()
async def test_a_job_says_that_its_version_was_rolled_back(stage):
    await stage.commit("first")
    await stage.commit("night")
    await admin(stage, "a").roll_back("m")
    await readers_get(stage, 1)
    if "rolled" not in (said := headline(await stage.wait("night"))):
        pytest.fail(said)
