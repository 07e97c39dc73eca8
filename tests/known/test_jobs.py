"""Open bugs of planning jobs, and of full disks."""

from farspan import failpoints
from farspan.rows.batch import Batch
from tests.known.test_sites import known
from tests.rows.support import load
from tests.rows.test_disks import at_a_site  # noqa: F401
from tests.rows.test_retention import noon  # noqa: F401
from tests.support.site import eventually
from tests.test_night_benchmark import BENCHMARKS


@known("a job's rounds follow its spectrum, which no plan knows")
def test_the_plans_of_recorded_jobs_are_within_a_quarter_of_their_times(monkeypatch):
    monkeypatch.syspath_prepend(BENCHMARKS)
    from planner.fit import case_of, jobs_of
    from planner.runs import read_runs

    for run in read_runs():
        for case, job in jobs_of(run):
            if job.wall_s:
                assert 0.75 <= case_of(run.shape, case.expected.warm).seconds() / job.wall_s <= 1.25


@known("an erasure gets all of the reserve, and routine writes then share it")
def test_a_site_that_stays_full_keeps_room_for_a_second_erasure(at_a_site):  # noqa: F811
    @at_a_site
    async def story(site, rows):
        reserves = [site.data_dir(node) / "reserve" for node in site.nodes]
        await load(rows, 1, op="replace")
        await eventually(lambda: all(each.exists() and each.stat().st_size for each in reserves))
        failpoints.arm(failpoints.Faults(levels={"disk.full": 1}))
        await rows.put("d", "erasure", Batch.erasing(["user-1"]))
        assert all(each.stat().st_size for each in reserves)
