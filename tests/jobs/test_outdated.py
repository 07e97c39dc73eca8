"""A job that committed some time ago may no longer be what its submitter wants."""

from datetime import timedelta

from farspan.cli.jobs import describe_state, headline
from farspan.jobs.api import JobRequest
from farspan.rows.expiry import day_of
from tests.jobs.stage import SITES, on_stage
from tests.jobs.test_calendar import live_through, load_window, rows_of, skew
from tests.jobs.test_choices import admin, readers_get


async def renewed(stage):
    request = JobRequest(model="w", deadline_s=7 * 86_400)
    return (await stage.jobs["a"].submit(request, "night", renew=True)).job


@on_stage()
async def test_a_job_is_renewed_once_a_day_of_its_rows_has_left_the_window(stage):
    await load_window(stage)
    assert await rows_of(stage, "night") == 12
    assert await renewed(stage) == "night"
    live_through(1)
    assert await renewed(stage) == "night.2"
    assert await rows_of(stage, "night.2") == 9
    assert await renewed(stage) == "night.2"


@on_stage()
async def test_one_site_s_clocks_renew_no_job(stage):
    days = await load_window(stage)
    await rows_of(stage, "night")
    skew(stage, "b", stage.cluster["b"].hosts, 1)
    for host in stage.cluster["b"].hosts.values():
        await host.clock.exact()
        assert day_of(host.clock.now_us()) == days[-1] + timedelta(1)
    assert await renewed(stage) == "night"


@on_stage()
async def test_a_job_says_that_its_version_was_rolled_back(stage):
    await stage.commit("first")
    await stage.commit("night")
    await admin(stage, "a").roll_back("m")
    await readers_get(stage, 1)
    for site in SITES:
        status = await stage.wait("night", site)
        assert describe_state(status) == "committed, rolled back"
        assert "rolled it back" in headline(status)
        assert not (await stage.wait("first", site)).rolled_back
    await admin(stage, "a").roll_back("m", 2)
    await readers_get(stage, 2)
    assert not (await stage.wait("night")).rolled_back
