"""No one node's clock dates a change, an export or an erasure."""

import asyncio
from datetime import timedelta

import pytest

from farspan import failpoints
from farspan.errors import Conflict, Refused
from farspan.rows.api import BUCKETS, LoadRequest
from farspan.rows.batch import Batch
from farspan.sitelog import host as hosts
from tests.rows.support import hash_of, quick_service, snapshot
from tests.rows.test_retention import DAY_S, noon, one, set_day, today  # noqa: F401
from tests.support.site import Cluster, eventually

ANN = Batch.erasing(["ann"])


class Site:
    """Dataset d, through its leader."""

    def __init__(self, site, leader, offsets_s):
        self.site, self.leader, self.offsets_s = site, leader, offsets_s
        self.rows, self.exports = site.services[leader], 0

    def skew_leader(self, days):
        self.offsets_s[self.leader] = days * DAY_S

    async def export(self, as_of):
        """Returns whether ann's new line was saved."""
        self.exports += 1
        request = LoadRequest(
            op="replace",
            content=f"{self.exports:016x}",
            bounds=[0, BUCKETS],
            columns=3,
            as_of=as_of,
        )
        load = await self.rows.begin("d", request)
        return not (await self.rows.put("d", f"{load.id}:0", one("ann"))).erased_rows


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


@pytest.mark.parametrize("days", [-3, 365])
def test_the_leaders_clock_does_not_date_an_erasure(at_a_site, days):
    @at_a_site
    async def story(site):
        await site.export(today())
        set_day(3), site.skew_leader(days)
        await site.rows.put("d", "erasure", ANN, 30 * DAY_S)
        assert not await site.export(today() - timedelta(1))
        assert await site.export(today() + timedelta(1))


def test_a_slow_leader_does_not_take_an_export_for_mistyped(at_a_site):
    @at_a_site
    async def story(site):
        set_day(3), site.skew_leader(-3)
        await site.export(today())
        with pytest.raises(Conflict, match="would replace newer rows"):
            await site.export(today() - timedelta(1))


@pytest.mark.parametrize("days", [-30, 30])
def test_one_node_down_and_one_wrong_clock_do_not_move_an_erasure(at_a_site, days):
    async def story(site):
        await site.rows.put("d", "old", one("ann"), day=today())
        await site.site.stop(min(set(site.site.nodes) - {site.leader}))
        site.skew_leader(days)
        receipt = await site.rows.put("d", "erasure", ANN, 3600)
        assert abs(receipt.erased_by_us - failpoints.now_us()) < DAY_S * 1e6 / 4
        site.skew_leader(0)
        for offset, erased_rows in (0, 1), (1, 0):
            put = site.rows.put("d", f"day{offset}", one("ann"), day=today() + timedelta(offset))
            assert (await put).erased_rows == erased_rows

    at_a_site(story, window_days=90)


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


def test_an_erasure_before_the_first_load_is_remembered(at_a_site):
    @at_a_site
    async def story(site):
        await site.rows.put("d", "erasure", ANN)
        assert not await site.export(today() - timedelta(3))


def test_an_erasure_of_an_earlier_release_is_remembered_when_it_is_repeated(at_a_site):
    @at_a_site
    async def story(site):
        await site.rows._intake.put("d", "erasure", ANN, DAY_S, bars=False)
        day = today()
        set_day(5)
        await site.rows.put("d", "erasure", ANN)
        assert not await site.export(day)
        assert await site.export(day + timedelta(1))


def test_an_erasure_takes_the_day_that_it_is_given(at_a_site):
    @at_a_site
    async def story(site):
        await site.rows.put("d", "erasure", ANN)
        assert not await site.export(today() - timedelta(3))
        await site.rows.put("d", "erasure", ANN, as_of=today() - timedelta(2))
        assert site.rows.holdings("d").erasures[0].day == today() - timedelta(2)
        assert not await site.export(today() - timedelta(2))
        assert await site.export(today() - timedelta(1))


def test_an_erasure_covers_tomorrow_only_for_those_who_have_rows_of_it(at_a_site):
    async def story(site):
        tomorrow, both = today() + timedelta(1), Batch(["ann", "bo"], [0, 1, 2], [0, 0], [1, 1])
        await site.rows.put("d", "east", one("bo"), day=tomorrow)
        await site.rows.put("d", "erasure", Batch.erasing(["ann", "bo"]))
        await site.rows.put("d", "today", both, day=today())
        await site.rows.put("d", "tomorrow", both, day=tomorrow)
        cut = await site.rows.cut("d", None, "job")
        assert await snapshot(site.rows, cut) == {hash_of("ann"): {0: 1}}

    at_a_site(story, window_days=5)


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


def test_a_list_that_is_erased_every_night_is_kept_once(at_a_site):
    async def story(site):
        rows, day = site.rows, today()
        await rows.put("d", "once", Batch.erasing(["bo", "0"]))
        receipts = []
        for night in range(3):
            set_day(night)
            await rows.put("d", f"list{night}", Batch.erasing(range(1000 + night)), 30 * DAY_S)
            receipts.append(await rows.put("d", "old lines", one("7"), day=day))
        assert receipts == receipts[:1] * 3 and receipts[0].erased_rows == 1
        assert sum(len(each.marks) for each in rows.store.state.ledger("d").erased) == 7 * 1003
        for key, offset, erased_rows in ("bo", 0, 1), ("bo", 1, 0), ("0", 2, 1), ("0", 3, 0):
            put = rows.put("d", f"{key}-{offset}", one(key), day=day + timedelta(offset))
            assert (await put).erased_rows == erased_rows

    at_a_site(story, window_days=30)


def test_mending_an_erasure_does_not_move_an_earlier_one_of_the_same_keys(at_a_site):
    async def story(site):
        keys, day = Batch.erasing(range(1000)), today() - timedelta(5)
        for name in "first", "second":
            await site.rows.put("d", name, keys)
        with pytest.raises(Conflict, match="mend that one first"):
            await site.rows.put("d", "second", keys, as_of=day)
        for name in "first", "second":
            await site.rows.put("d", name, keys, as_of=day)
        assert not (await site.rows.put("d", "new", one("7"), day=today())).erased_rows

    at_a_site(story, window_days=30)
