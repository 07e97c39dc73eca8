"""Full disks do not keep the days whose deletion would make room, and lose none to a leap."""

from collections import Counter

from farspan import failpoints
from tests.jobs.stage import SITES, on_stage
from tests.jobs.test_calendar import live_through, load_window, pass_days, stored_days
from tests.support.site import eventually


async def load_and_fill(stage):
    days = await load_window(stage)
    sites = [stage.cluster[site] for site in SITES]
    reserves = [site.data_dir(node) / "reserve" for site in sites for node in site.nodes]
    await eventually(lambda: all(path.exists() for path in reserves))
    failpoints.arm(failpoints.Faults(levels={"disk.full": 1}))
    return days


@on_stage()
async def test_days_expire_while_disks_are_full(stage):
    await load_and_fill(stage)
    live_through(9)
    await eventually(lambda: not any(stage.services(s).rows.holdings("w").days for s in SITES))


@on_stage()
async def test_days_outlast_a_short_leap_of_all_clocks_until_an_admin_expires_them(stage):
    days, answered = await load_and_fill(stage), Counter()
    for site in SITES:
        for host in stage.cluster[site].hosts.values():

            async def ask(ask=host.clock.ask_other_sites, site=site):
                answer = await ask()
                answered[site] += bool(answer.passed_us)
                return answer

            host.clock.ask_other_sites = ask
    pass_days(2)
    # A site asks again only after it has acted on the last answer.
    await eventually(lambda: all(answered[site] > 1 for site in SITES), 100)
    assert stored_days(stage) == [days] * len(SITES)
    await stage.rows["b"].expire("w", days[0])
    assert stored_days(stage) == [days, days[1:], days]
