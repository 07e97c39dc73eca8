"""A row's identity follows its entries, and some rows can be read without the others."""

import asyncio
from datetime import timedelta

import numpy as np
import pytest

from farspan.rows.batch import WAITING, Batch
from farspan.rows.reading import shards, stubs
from farspan.rows.reading.shards import Only
from farspan.rows.storage import ageing, compaction
from tests.rows.support import COLUMNS, quick_service, random_batch, rows_of
from tests.rows.test_retention import DAY_S, noon, set_day, today  # noqa: F401
from tests.support.site import Cluster, eventually


@pytest.mark.parametrize(("window_days", "long_row"), [(None, 512), (2, 0)])
def test_identities_follow_the_rows_through_every_change(
    tmp_path, monkeypatch, window_days, long_row
):
    monkeypatch.setattr(ageing, "LEAST_NEW_BYTES", 1)
    monkeypatch.setattr(compaction, "SMALL_SEGMENTS", 3)
    monkeypatch.setattr(shards, "PAGE_BYTES", 1)
    monkeypatch.setattr(stubs, "LONG_ROW", long_row)
    rng, named = np.random.default_rng(long_row + (window_days or 0)), {}

    async def check(rows, cut, index):
        listing, whole = await rows.listing(cut, index, 2), rows_of(await rows.shard(cut, index, 2))
        assert listing.key_hashes.tolist() == list(whole)
        for identity, row in zip(listing.identities.tolist(), whole.items(), strict=True):
            assert named.setdefault(identity, row) == row
        some = listing.key_hashes[rng.random(len(whole)) < 0.3]
        await asyncio.sleep(0.03)  # in which compaction may replace the listed files
        found = rows_of(await rows.shard(cut, index, 2, Only(some, listing)))
        assert found == {key: whole[key] for key in some.tolist()}

    async def main():
        async with Cluster(tmp_path, quick_service()) as cluster:
            rows = cluster.site.services["n0"]
            await rows.catalogues.set_width("d", COLUMNS, window_days)
            for step in range(24):
                set_day(step // 4)
                batch, job = random_batch(rng, rows=10), str(step)
                day = window_days and today() - timedelta(int(rng.integers(3)))
                full_from = job if batch.op == "replace" and rng.random() < 0.3 else None
                await rows.put(
                    "d", job, batch, 99 * DAY_S, day if batch.op != "erase" else None, full_from
                )
                await check(rows, await rows.cut("d", None, job), step % 2)
                await rows.release(job)

    asyncio.run(main())


def test_identities_outlast_compaction_but_not_the_items_that_entries_wait_for(tmp_path):
    async def main():
        async with Cluster(tmp_path, quick_service()) as cluster:
            rows = cluster.site.services["n0"]

            async def identities(job):
                return (await rows.listing(await rows.cut("d", None, job), 0, 1)).identities

            await rows.catalogues.set_width("d", 2)
            await rows.put("d", "1", Batch(["a", "b"], [0, 2, 3], [0, 1, 0], [1, 2, 3]))
            await rows.put("d", "2", Batch(["a"], [0, 2], [0, 1], [4, -2], "add"))
            await rows.put("d", "3", Batch(["b"], [0, 1], [WAITING + 2], [1], "add"), waiting=True)
            before = await identities("before")
            await rows.put("d", "4", Batch.erasing(["nobody"]), 0)
            await eventually(lambda: rows.holdings("d").segments == 1)
            assert (await identities("after") == before).all()
            await rows.catalogues.set_width("d", 3)
            assert (await identities("wider") == before).sum() == 1

    asyncio.run(main())
