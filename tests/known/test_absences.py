"""Open bugs of jobs without a site. docs/known-issues.md lists each."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from farspan.versions import gate
from tests.jobs.stage import on_stage
from tests.jobs.test_absence import consent, latest_at, parted, run_without
from tests.jobs.test_nights import allow_absence
from tests.support.site import eventually
from tests.versions.test_latest import version


def known(reason):
    return pytest.mark.xfail(strict=True, reason=reason, raises=AssertionError)


@known("limits go by the model's term first")
@on_stage()
async def test_a_limit_that_a_cut_off_home_sets_outlasts_its_move(stage):
    await consent(stage, "a")
    with parted("ab", "ac"):
        await run_without(stage, "a", "moved")
        await stage.jobs["a"].set_limits("m", max_drift=0.5)
    await stage.commit("next", at="b")
    assert stage.table("b").model("m").spec.max_drift == 0.5


@known("a site serves without a lease")
@on_stage()
async def test_a_cut_off_site_serves_no_outdated_version_as_the_latest(stage):
    await allow_absence(stage, "c")
    await stage.commit("first")
    with parted("ac", "bc"):
        await run_without(stage, "c", "second")
        assert (await latest_at(stage, "c")).job != "first"


@known("only a move of the home fences its commit")
@on_stage()
async def test_a_job_ends_at_its_deadline_although_its_home_has_gone(stage):
    stage.script.gate("a", "end")
    await stage.submit(deadline_s=5)
    await eventually(lambda: all(stage.table(site).job("j").promised for site in "bc"))
    await stage.stop("a")
    await asyncio.sleep(10)
    assert (await stage.jobs["b"].status("j")).ended


@known("manifests of 0.11.0 have no `absent_rows`")
def test_a_site_that_was_absent_before_the_upgrade_is_held_to_a_limit():
    def counted(number, absent, **site_rows):
        manifest = version(number, number - 1, max_row_change=0.05)
        fields = {"site_rows": site_rows, "overlap": np.eye(2, dtype="<f4").tobytes()}
        return replace(manifest, absent_sites=absent, solution=replace(manifest.solution, **fields))

    assert gate.past_limits(gate.measured(counted(3, [], a=100, c=10), counted(2, ["c"], a=100)))
