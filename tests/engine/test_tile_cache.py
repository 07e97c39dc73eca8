"""Tiles that no job owns: what leaves them, and what they give way to."""

import asyncio
import os
from datetime import timedelta

import numpy as np
import scipy.sparse as sp

from farspan.algorithm.lasting import Kept
from farspan.kernels import products
from farspan.rows.batch import Batch
from farspan.runtime import lasting
from farspan.runtime.lasting import Entry, Matrix, Slot, TileCache
from farspan.runtime.scratch import Key, Scratch
from farspan.specs import Weighting
from tests.engine.harness import damage_scratch
from tests.kernels.test_patch import assert_same
from tests.rows.support import quick_service
from tests.rows.test_retention import noon, set_day, today  # noqa: F401
from tests.support.site import Cluster, eventually

COLUMNS, AMPLE_BYTES = 2000, 2**30
MATRIX = Matrix("d", 0, Weighting())


def cache_of(host):
    scratch = Scratch(host.config.data_dir / "scratch")
    return TileCache(host, quick_service()(host), scratch), scratch


def counts(first, rows):
    picked = np.random.default_rng(first).choice([0, 0, 0, 0, 1, 3], (rows, COLUMNS))
    return Batch.from_matrix(first + np.arange(rows), sp.csr_array(picked.astype(np.float32)))


async def tiles_of(rows, cut):
    by_row = products.lay_out(*(await rows.shard(cut, 0, 1))[1:], COLUMNS, 512)
    return {"row": by_row, "column": products.transposed(by_row, [1, 3])}


async def leave_tiles(cache, scratch):
    """As a job would."""
    cut = await cache.rows.cut("d", None, "job")
    identities = (await cache.rows.listing(cut, 0, 1)).identities
    for order, tiles in (await tiles_of(cache.rows, cut)).items():
        scratch.hold(key := Key("job", order, 0), tiles, AMPLE_BYTES)
        kept = Kept(1, identities, True, identities, [1, 3] * (order == "column"))
        cache.set(Slot(MATRIX, order, 0), Entry(kept, key, cut))
    cache.close("job")
    await cache.rows.release("job")


def test_an_expired_day_leaves_the_tiles_with_no_job(tmp_path, monkeypatch):
    monkeypatch.setattr(lasting, "_TICK_S", 0.02)

    async def main():
        async with Cluster(tmp_path, cache_of) as cluster:
            cache, scratch = cluster.site.services["n0"]
            await cache.rows.catalogues.set_width("d", COLUMNS, 2)
            await cache.rows.put("d", "old", counts(0, 10), day=today() - timedelta(2))
            await cache.rows.put("d", "new", counts(8, 90), day=today())
            await leave_tiles(cache, scratch)
            assert cache.kept_rows() == {"row": 98, "column": 98}
            set_day(2)
            await eventually(lambda: cache.kept_rows() == {"row": 88, "column": 88})

            await cache.rows.put("d", "without the sums", Batch.erasing(np.arange(10)))
            left = await tiles_of(cache.rows, await cache.rows.cut("d", None, "next"))
            for order, tiles in left.items():
                kept = (await cache.get(Slot(MATRIX, order, 0)))[1]
                assert (kept.shape[:-1] == tiles.shape[:-1]).all()  # the next patch sets the last
                assert_same(kept._replace(shape=tiles.shape), tiles)

    asyncio.run(main())


def test_tiles_give_way_only_to_jobs_that_cannot_use_them(tmp_path):
    async def main():
        async with Cluster(tmp_path, cache_of) as cluster:
            cache, scratch = cluster.site.services["n0"]
            await cache.rows.catalogues.set_width("d", COLUMNS)
            await cache.rows.put("d", "rows", counts(0, 200))
            await leave_tiles(cache, scratch)
            state, both = [np.zeros(2**17, np.uint8)], {"row": 200, "column": 200}
            assert scratch.hold(Key("small", "state", 0), state, AMPLE_BYTES)
            cache.open("same", MATRIX)
            assert not scratch.hold(Key("same", "state", 0), state, 2**18)
            assert cache.kept_rows() == both
            cache.close("same")
            assert scratch.hold(Key("other", "state", 0), state, 2**18)
            assert not cache.kept_rows()

    asyncio.run(main())


def test_damaged_tiles_are_given_up_and_the_others_stay(tmp_path):
    async def main():
        async with Cluster(tmp_path, cache_of) as cluster:
            cache, scratch = cluster.site.services["n0"]
            await cache.rows.catalogues.set_width("d", COLUMNS)
            await cache.rows.put("d", "rows", counts(0, 200))
            cut = await cache.rows.cut("d", None, "job")
            tiles = (await tiles_of(cache.rows, cut))["row"]
            damaged, sound = (Slot(MATRIX, "row", shard) for shard in range(2))
            for slot in damaged, sound:
                scratch.spill(key := Key("job", "tiles", slot.shard), tiles, bulk=True)
                cache.set(slot, Entry(Kept(2, np.arange(200), True), key, cut))
                if slot == damaged:
                    assert damage_scratch(os.getpid(), tmp_path)
            assert not await cache.get(damaged) and not cache.known(damaged)
            assert_same((await cache.get(sound))[1], tiles)

    asyncio.run(main())
