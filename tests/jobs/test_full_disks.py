"""Full disks do not keep the days whose deletion would make room."""

from farspan import failpoints
from tests.jobs.stage import SITES, on_stage
from tests.jobs.test_calendar import live_through, load_window
from tests.support.site import eventually


@on_stage()
async def test_days_expire_while_disks_are_full(stage):
    await load_window(stage)
    sites = [stage.cluster[site] for site in SITES]
    reserves = [site.data_dir(node) / "reserve" for site in sites for node in site.nodes]
    await eventually(lambda: all(path.exists() for path in reserves))
    failpoints.arm(failpoints.Faults(levels={"disk.full": 1}))
    live_through(9)
    await eventually(lambda: not any(stage.services(s).rows.holdings("w").days for s in SITES))
