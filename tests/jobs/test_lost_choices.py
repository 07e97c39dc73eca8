"""A site that lost its past gets its own rollbacks back, and the versions above the latest."""

import pytest

from tests.jobs.stage import on_stage
from tests.jobs.test_choices import admin
from tests.jobs.test_pasts import commit_and_close
from tests.jobs.test_site_changes import retire
from tests.support.site import eventually


async def roll_back_here(stage, to=None):
    await admin(stage, "b").roll_back("m", to, everywhere=False)
    own = stage.services("b").versions.local_choices()
    for site in "ac":
        await eventually(lambda: stage.services(site).versions.local_choices("b") == own, 60)  # noqa: B023


async def lose(stage, *published):
    """Return once site b has those versions again, and wants no other."""
    await stage.lose("b")
    await eventually(lambda: stage.table("b").history.losses and not stage.table("b").unasked, 60)
    for number in published:
        await eventually(lambda: stage.services("b").versions.published("m", number), 60)  # noqa: B023
    await eventually(lambda: not stage.table("b").wanted, 60)


def served(stage, site="b"):
    return stage.services(site).versions._table.state.models["m"].latest


@pytest.mark.parametrize("backed_up", [None, 0, 1, 2, 3], ids="wiped 0 1 2 3".split())  # noqa: SIM905
@on_stage()
async def test_a_rollback_at_one_site_outlasts_its_restore(stage, backed_up):
    for number in range(4):
        if number:
            await commit_and_close(stage, f"j{number}")
        if number == backed_up:
            await stage.back_up("b")
    await roll_back_here(stage, 2)
    await lose(stage, 2, 3)
    assert served(stage) == 2 and stage.latest() == [3, 2, 3]


@pytest.mark.parametrize("later", ["version", "choice for all", "choice here"])
@on_stage()
async def test_it_does_not_outlast_what_ended_it(stage, later):
    await commit_and_close(stage, "j1")
    await commit_and_close(stage, "j2")
    await stage.back_up("b")
    await roll_back_here(stage)
    if later == "version":
        await commit_and_close(stage, "j3")
    elif later == "choice for all":
        await admin(stage, "a").roll_back("m")
        await admin(stage, "a").promote("m", 2)
    else:
        await roll_back_here(stage, 2)
    expected = 3 if later == "version" else 2
    await eventually(lambda: served(stage) == expected)
    await lose(stage, expected)
    assert served(stage) == expected


@on_stage()
async def test_a_wiped_site_of_two_copies_a_version_above_the_latest(stage):
    await stage.stop("c")
    await retire(stage, "c")
    for job in "j1", "j2":
        await stage.submit(job)
        await stage.wait(job)
    await admin(stage, "a").roll_back("m")
    await lose(stage, 1, 2)
    assert served(stage) == served(stage, "a") == 1
