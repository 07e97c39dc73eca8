"""One node is down at a site, and another's clock is wrong."""

from farspan.jobs.api import JobRequest
from tests.jobs.stage import on_stage
from tests.jobs.test_calendar import load_window, skew
from tests.support.site import eventually


@on_stage()
async def test_a_window_s_job_is_dated_by_the_time_last_agreed(stage):
    await load_window(stage)
    await stage.stop("c")
    home = stage.cluster["a"]
    leader = await home.leader()
    wrong, down = sorted(set(home.nodes) - {leader})
    await home.hosts[leader].clock.exact()
    skew(stage, "a", [wrong], -2)
    await home.stop(down)
    await eventually(lambda: len(home.hosts[leader].log.live()) == 2)
    home.hosts[leader].clock._confirmed = 0, 0
    await stage.jobs["a"].submit(JobRequest(model="w"), "j")
    await eventually(lambda: stage.table("a").job("j").as_of_us)
