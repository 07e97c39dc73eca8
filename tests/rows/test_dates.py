"""No one node's clock dates a change or an export."""

import asyncio
from datetime import timedelta

import pytest

from farspan import failpoints
from farspan.errors import BadInput, Conflict, Refused
from farspan.rows.batch import Batch
from farspan.sitelog import host as hosts
from farspan.sitelog.clock import OtherSites
from tests.rows.support import quick_service, run_load
from tests.rows.test_retention import DAY_S, noon, one, set_day, today  # noqa: F401
from tests.support.site import Cluster, eventually

ANN = Batch.erasing(["ann"])


class Site:
    """Dataset d, through its leader."""

    def __init__(self, site, leader, offsets_s):
        self.site, self.leader, self.offsets_s = site, leader, offsets_s
        self.rows = site.services[leader]

    def skew_leader(self, days):
        self.offsets_s[self.leader] = days * DAY_S

    async def export(self, as_of):
        await run_load(self.rows, one("ann"), as_of=as_of)


@pytest.fixture
def at_a_site(tmp_path, monkeypatch):
    offsets_s = {}

    def now_us(host):
        return failpoints.now_us() + int(offsets_s.get(host.config.node, 0) * 1e6)

    monkeypatch.setattr(hosts.Host, "now_us", now_us)

    def run(story, window_days=None):
        async def main():
            async with Cluster(tmp_path, quick_service()) as cluster:
                site = Site(cluster.site, await cluster.site.leader(), offsets_s)
                await site.rows.catalogues.set_width("d", 3, window_days)
                await story(site)

        asyncio.run(main())

    return run


def test_a_slow_leader_does_not_take_an_export_for_mistyped(at_a_site):
    @at_a_site
    async def story(site):
        set_day(3), site.skew_leader(-3)
        await site.export(today())
        with pytest.raises(Conflict, match="would replace newer rows"):
            await site.export(today() - timedelta(1))


@pytest.mark.parametrize("days", [-30, 30])
def test_one_node_down_and_one_wrong_clock_do_not_move_an_erasures_deadline(at_a_site, days):
    async def story(site):
        await site.rows.put("d", "old", one("ann"), day=today())
        await site.site.stop(min(set(site.site.nodes) - {site.leader}))
        site.skew_leader(days)
        receipt = await site.rows.put("d", "erasure", ANN, 3600)
        assert abs(receipt.erased_by_us - failpoints.now_us()) < DAY_S * 1e6 / 4
        assert not site.rows.holdings("d").erasures[0].overdue

    at_a_site(story, window_days=90)


def test_a_mistyped_export_does_not_stop_the_next_nights(at_a_site):
    @at_a_site
    async def story(site):
        await site.export(today() + timedelta(365))
        await site.export(today())
        assert site.rows.store.state.ledger("d").newest_export == today()


@pytest.mark.parametrize("days", [-30, 30])
def test_the_leaders_clock_does_not_move_the_window(at_a_site, days):
    async def story(site):
        site.skew_leader(days)
        assert (await run_load(site.rows, one("ann"), day=today() - timedelta(5))).committed
        with pytest.raises(BadInput, match="no job would see it"):
            await run_load(site.rows, one("ann"), day=today() - timedelta(6))

    at_a_site(story, window_days=5)


@pytest.mark.parametrize("others", ["agree", "differ", "are silent"])
def test_after_a_leap_a_day_is_refused_only_if_the_other_sites_leapt_too(at_a_site, others):
    async def story(site):
        day, before_us = today(), failpoints.now_us()
        await site.rows.host.clock.exact()
        set_day(30)
        time_us = {"agree": failpoints.now_us(), "differ": before_us, "are silent": 0}[others]

        async def ask():
            return OtherSites(time_us, time_us, time_us)

        for host in site.site.hosts.values():
            host.clock.ask_other_sites = ask
        with pytest.raises(BadInput, match="no job would see it"):
            await run_load(
                site.rows, one("ann"), day=day - timedelta(0 if others == "agree" else 6)
            )
        assert others == "agree" or (await run_load(site.rows, one("ann"), day=day)).committed

    at_a_site(story, window_days=5)


def test_a_leap_of_the_leader_does_not_stop_ageing(at_a_site):
    @at_a_site
    async def story(site):
        site.skew_leader(365)
        await site.rows.put("d", "old", one("old"))
        site.skew_leader(0)
        await site.rows.put("d", "new", one("new"), full_from="new")
        set_day(1)
        await eventually(lambda: site.rows.holdings("d").segments == 1, 20)


def test_a_slow_leader_does_not_age_fresh_history(at_a_site):
    @at_a_site
    async def story(site):
        await site.rows.put("d", "old", one("old"))
        await site.rows.put("d", "aged", one("aged"), full_from="aged")
        set_day(1), site.skew_leader(-1)
        await site.rows.host.clock.exact()
        fresh = await site.rows.put("d", "fresh", one("fresh"))
        await site.rows.put("d", "new", one("new"), full_from="new")
        await eventually(lambda: site.rows.holdings("d").history_from_us)
        await asyncio.sleep(0.2)
        assert site.rows.holdings("d").history_from_us < fresh.time_us


def test_earlier_cuts_are_refused_from_half_of_an_erasures_deadline(at_a_site):
    @at_a_site
    async def story(site):
        await site.rows.put("d", "rows", one("ann"))
        cut = await site.rows.cut("d", None, "running")
        await site.rows.put("d", "erasure", ANN, DAY_S)
        set_day(0.6)
        with pytest.raises(Refused, match="older than an erasure"):
            await eventually(lambda: site.rows.check_cut(cut), 20)
        with pytest.raises(Refused, match="older than an erasure"):
            await site.rows.cut("d", cut.cutoff_us, "new")


def test_the_previous_cut_is_the_last_committed_one_whatever_its_time(at_a_site):
    @at_a_site
    async def story(site):
        rows = site.rows
        good = await rows.put("d", "good", one("good"))
        await rows.put("d", "bad", one("bad"))
        await rows.cut("d", None, "spoilt")
        back = await rows.cut("d", good.time_us, "back")
        for job in "spoilt", "back", "spoilt":  # a new leader repeats the step
            await rows.keep_cut(job)
        assert await rows.keep_previous_cut("d", "next") == back
