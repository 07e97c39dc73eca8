"""Files with no copy left, and disks with no room left."""

import asyncio
import errno
import os
from asyncio import to_thread
from functools import partial

import numpy as np
import pytest
import scipy.sparse as sp

from farspan import failpoints
from farspan.client.loading import ingest
from farspan.disk import Reserve
from farspan.errors import Conflict, Unavailable
from farspan.failpoints import Faults
from farspan.rows.api import Items
from farspan.rows.batch import Batch
from farspan.rows.reading import shards
from farspan.rows.storage import ageing, compaction
from tests.rows.support import (
    COLUMNS,
    destroy,
    expected_rows,
    healed,
    load,
    quick_service,
    snapshot,
)
from tests.support.site import Cluster, eventually


async def lose_a_merged_file(site, rows):
    state = rows.store.state
    digests = {receipt.digest for receipt in state.ledger("d").receipts.values()}
    destroy(site, next(file for file in state.files.values() if file.digest not in digests))
    await eventually(lambda: rows.holdings("d").unreadable == 1)


async def current(rows, job="job"):
    return await snapshot(rows, await rows.cut("d", None, job))


@pytest.mark.parametrize("noticed", [True, False])
def test_sending_a_lost_batch_again_repairs_it(tmp_path, noticed):
    async def main():
        async with Cluster(tmp_path, quick_service()) as cluster:
            site, rows = cluster.site, cluster.site.services["n0"]
            batches = await load(rows, 5, op="add")
            receipt, files = rows.receipt("d", "0-2"), rows.store.state.files.values()
            destroy(site, next(f for f in files if f.digest == receipt.digest), not noticed)
            if noticed:
                await eventually(lambda: rows.holdings("d").batches_to_send == ["0-2"])
            assert await rows.put("d", "0-2", batches[2]) == receipt
            assert await current(rows) == expected_rows(batches)
            await healed(site)

    asyncio.run(main())


@pytest.mark.parametrize("how", ["joined", "compacted"])
@pytest.mark.parametrize("op", [None, "replace"])
def test_the_batches_of_a_merged_file_repair_it_once_all_are_back(tmp_path, monkeypatch, how, op):
    async def main():
        async with Cluster(tmp_path, quick_service(history_s=0)) as cluster:
            site, rows = cluster.site, cluster.site.services["n0"]
            batches = await load(rows, 12, op=op, rows=200, keys=300)
            before = await rows.cut("d", None, "before")
            with monkeypatch.context() as patch:
                if how == "joined":
                    patch.setattr(compaction, "SMALL_SEGMENTS", 12)
                    for each in site.services.values():
                        patch.setattr(each._shards, "part_bytes", shards.PART_BYTES)
                else:
                    patch.setattr(ageing, "LEAST_NEW_BYTES", 1)
                    for each in site.services.values():
                        patch.setattr(each._shards, "part_bytes", 2**14)
                segments = rows.store.state.ledger("d").segments
                first = set(segments)
                await eventually(lambda: first.isdisjoint(segments))
            later = await load(rows, 2, seed=1)
            await lose_a_merged_file(site, rows)
            *most, last = rows.holdings("d").batches_to_send
            assert most
            for batch_id in most * 2:
                await rows.put("d", batch_id, batches[int(batch_id[2:])])
            assert rows.holdings("d").batches_to_send == [last]
            with pytest.raises(Unavailable, match="no intact copy"):
                await snapshot(rows, before)
            await rows.put("d", last, batches[int(last[2:])])
            assert await snapshot(rows, before) == expected_rows(batches)
            assert await current(rows) == expected_rows(batches + later)
            await healed(site)

    asyncio.run(main())


def test_old_batches_cannot_bring_erased_rows_back_to_the_disks(tmp_path):
    async def main():
        async with Cluster(tmp_path, quick_service()) as cluster:
            site, rows = cluster.site, cluster.site.services["n0"]
            batches = await load(rows, 3, op="add")
            await rows.put("d", "erase", Batch.erasing([batches[0].keys[0]]), erase_within_s=0)
            await eventually(lambda: rows.holdings("d").erasures[0].done)
            await lose_a_merged_file(site, rows)
            assert rows.holdings("d").batches_to_send is None
            files = set(rows.store.state.files)
            await rows.put("d", "0-0", batches[0])
            assert set(rows.store.state.files) == files

    asyncio.run(main())


@pytest.mark.parametrize("op", ["replace", "add"])
def test_running_a_load_again_repairs_it_even_after_other_loads(tmp_path, op):
    matrix = sp.random_array((40, COLUMNS), density=0.2, rng=np.random.default_rng(0), format="csr")

    async def main():
        async with Cluster(tmp_path, quick_service()) as cluster:
            site, rows = cluster.site, cluster.site.services["n0"]
            await rows.catalogues.set_width("d", COLUMNS)
            await to_thread(ingest, site.connect("loader"), "d", matrix, op=op, load_id="night")
            await rows.host.log.sync()
            (file,) = rows.store.state.files.values()
            batches = await load(rows, 1, op="add")
            destroy(site, file)
            await eventually(lambda: rows.holdings("d").unreadable == 1)
            held = rows.holdings("d")
            assert (held.loads_to_send, held.batches_to_send) == (["night"], [])
            await to_thread(ingest, site.connect("loader"), "d", matrix, op=op, load_id="night")
            loaded = Batch.from_matrix(range(40), matrix)
            assert await current(rows) == expected_rows([loaded, *batches])

    asyncio.run(main())


def test_a_site_whose_disks_are_full_takes_an_erasure_but_no_rows(tmp_path):
    async def main():
        async with Cluster(tmp_path, quick_service()) as cluster:
            site, rows = cluster.site, cluster.site.services["n0"]
            batches = await load(rows, 3, op="add")
            reserves = [site.data_dir(node) / "reserve" for node in site.nodes]
            await eventually(lambda: all(path.exists() for path in reserves))
            failpoints.arm(Faults(levels={"disk.full": 1}))
            for number in range(2):
                with pytest.raises(Unavailable, match="No space left"):
                    await rows.put("d", "more", batches[0])
                batches.append(Batch.erasing([batches[number].keys[0]]))
                await rows.put("d", f"erase-{number}", batches[-1], erase_within_s=0)
                assert await current(rows, f"job{number}") == expected_rows(batches)
            failpoints.arm(Faults(levels={"disk.full": 0}))
            await eventually(lambda: all(each.done for each in rows.holdings("d").erasures))
            await eventually(lambda: all(path.stat().st_size for path in reserves))

    try:
        asyncio.run(main())
    finally:
        failpoints.reset()


def test_a_reserve_is_kept_while_there_is_room_and_takes_half_of_it_at_most(tmp_path):
    reserve, path = Reserve(tmp_path), tmp_path / "reserve"
    reserve.keep(2**12, 2**60)
    reserve.release_if_full()
    assert path.stat().st_blocks * 512 >= path.stat().st_size == 2**12
    with pytest.raises(Unavailable, match=os.strerror(errno.ENOSPC)):
        reserve.keep(2**60, 2**60)


def test_a_receipt_of_0_1_0_still_answers_a_retry_and_repairs_its_file(tmp_path, monkeypatch):
    async def main():
        async with Cluster(tmp_path, quick_service()) as cluster:
            site, rows = cluster.site, cluster.site.services["n0"]
            with monkeypatch.context() as patch:
                patch.setattr(rows._intake, "_build", partial(rows._intake._build, version=1))
                batches = await load(rows, 2, op="add")
            destroy(site, next(iter(rows.store.state.files.values())))
            assert await rows.put("d", "0-0", batches[0]) == rows.receipt("d", "0-0")
            with pytest.raises(Conflict):
                await rows.put("d", "0-0", batches[1])
            assert await current(rows) == expected_rows(batches)

    asyncio.run(main())


def test_declaring_the_items_again_repairs_a_lost_catalogue(tmp_path):
    async def main():
        async with Cluster(tmp_path, quick_service()) as cluster:
            site, rows = cluster.site, cluster.site.services["n0"]
            await rows.catalogues.add_items("d", Items(names=["a", "b"]))
            await rows.catalogues.add_items("d", Items(first=2, names=["c"]))
            for file in rows.store.state.files.values():
                destroy(site, file)
            await site.services["n1"].catalogues.add_items("d", Items(names=["a", "b", "c"]))
            assert await site.services["n2"].catalogues.names_of("d", [2, 0]) == ["c", "a"]
            await healed(site)

    asyncio.run(main())
