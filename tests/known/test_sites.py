"""Open bugs of sites and jobs."""

import asyncio

import pytest

from farspan.border.api import Purpose
from tests.border.test_leases import ALLOWANCE, Accounts, gateway
from tests.jobs.conftest import by_snapshot  # noqa: F401
from tests.jobs.stage import SITES, on_stage
from tests.jobs.test_choices import admin
from tests.jobs.test_pasts import commit_and_close
from tests.jobs.test_site_changes import retire
from tests.support.site import eventually


def known(reason):
    return pytest.mark.xfail(strict=True, reason=reason, raises=AssertionError)


@known("a whole machine's snapshot looks like a restart, and no other site remembers more")
@on_stage()
async def test_a_restore_of_every_site_from_snapshots_is_noticed(stage, by_snapshot):  # noqa: F811
    await asyncio.gather(*map(stage.stop, SITES))
    await asyncio.gather(*map(stage.back_up, SITES))
    await stage.put("b", "lost")
    await asyncio.gather(*map(stage.stop, SITES))
    await asyncio.gather(*map(stage.lose, SITES))
    manifest = await stage.commit("j")
    assert manifest.losses or manifest.solution.rows == 4


@known("nobody knows how much of what a dead gateway had paid for had left it")
def test_bytes_that_a_crashed_gateway_never_sent_do_not_count_against_the_cap():
    async def crash_before_sending():
        table = Accounts()
        await gateway(table).spend(["b"], ALLOWANCE // 2, Purpose.MESSAGES)
        return gateway(table).affords(ALLOWANCE * 3 // 4, Purpose.MESSAGES)

    assert asyncio.run(crash_before_sending())


@known("only the site's own log knows of it")
@on_stage()
async def test_a_rollback_at_one_site_outlasts_its_restore(stage):
    await commit_and_close(stage, "j1")
    await commit_and_close(stage, "j2")
    await stage.back_up("b")
    await admin(stage, "b").roll_back("m", everywhere=False)
    await stage.lose("b")
    await eventually(lambda: stage.table("b").history.losses and not stage.table("b").unasked, 30)
    assert stage.services("b").versions.latest("m") == 1


@known("it might become the latest at a site that has yet to hear of the rollback")
@on_stage()
async def test_a_wiped_site_of_two_copies_a_version_above_the_latest(stage):
    await stage.stop("c")
    await retire(stage, "c")
    for job in "j1", "j2":
        await stage.submit(job)
        await stage.wait(job)
    await admin(stage, "a").roll_back("m")
    await stage.lose("b")
    await eventually(lambda: stage.services("b").versions.published("m", 1), 60)
    await eventually(lambda: not stage.table("b").kept_once("m"), 60)
    assert stage.services("b").versions.published("m", 2)
