"""What readers and erasures meet while a compaction or a full load is half done."""

import asyncio
from datetime import timedelta

import pytest

from farspan.rows.batch import Batch
from farspan.rows.storage.sweeper import Sweeper
from tests.rows.support import disks_with, hash_of, quick_service, snapshot
from tests.rows.test_retention import noon, one, set_day, today  # noqa: F401
from tests.support.site import Cluster, eventually


@pytest.mark.parametrize("window_days", [None, 3])
def test_an_erasure_during_a_full_load_takes_the_older_row_off_the_disks(tmp_path, window_days):
    async def main():
        async with Cluster(tmp_path, quick_service()) as cluster:
            rows, day = cluster.site.services["n0"], window_days and today() - timedelta(1)
            await rows.catalogues.set_width("d", 3, window_days)
            await rows.put(
                "d", "old", Batch(["forget-me", "u"], [0, 1, 2], [0, 0], [1, 1]), day=day
            )
            await rows.put("d", "first", one("v"), day=day)
            await rows.put("d", "more", one("u", 1, "add"), day=day)
            await rows.put("d", "erasure", Batch.erasing(["forget-me"]), 3600)
            await rows.put("d", "last", one("w"), day=day, full_from="first")
            set_day(0.1)
            await eventually(lambda: rows.holdings("d").erasures[0].done)
            assert not disks_with(cluster.site, b"forget-me")
            left = {hash_of("u"): {1: 1}, hash_of("v"): {0: 1}, hash_of("w"): {0: 1}}
            assert await snapshot(rows, await rows.cut("d", None, "job")) == left

    asyncio.run(main())


def test_a_copy_that_is_dropped_between_two_sweeps_waits_for_no_epoch(tmp_path, monkeypatch):
    sweep, go = Sweeper._sweep, asyncio.Event()

    async def held(sweeper):
        await go.wait()
        await sweep(sweeper)

    monkeypatch.setattr(Sweeper, "_sweep", held)
    monkeypatch.setattr(Sweeper, "_age", lambda *_: asyncio.sleep(0))

    async def main():
        async with Cluster(tmp_path, quick_service()) as cluster:
            services = cluster.site.services.values()
            rows = cluster.site.services["n0"]
            go.set()
            await eventually(lambda: not any(each.sweeper.chore() for each in services))
            go.clear()
            await rows.catalogues.set_width("d", 3)
            await rows.put("d", "b", one("planted-key"))
            await asyncio.gather(*(each.host.log.sync() for each in services))
            await rows.delete("d", 1)
            await asyncio.gather(*(each.host.log.sync() for each in services))
            go.set()
            await eventually(lambda: not disks_with(cluster.site, b"planted-key"))

    asyncio.run(main())
