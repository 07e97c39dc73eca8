"""An erasure ends on disks that have no room for a second copy of the rows."""

import asyncio
import errno
import os
from contextlib import suppress
from datetime import timedelta

import numpy as np
import pytest

from farspan.disk import Reserve, writing_to
from farspan.errors import Unavailable
from farspan.rows.batch import Batch
from farspan.rows.reading import shards
from farspan.rows.storage import store
from tests.rows.support import quick_service
from tests.rows.test_changes import night
from tests.rows.test_retention import noon, today  # noqa: F401
from tests.support.site import Cluster, eventually

DISK_BYTES, ROWS, ENTRIES = 16 * 2**20, 500, 100


def free_bytes(folder):
    used = 0
    for path in [folder / "reserve", *folder.glob("rows/*")]:
        with suppress(FileNotFoundError):
            used += path.stat().st_size
    return max(0, DISK_BYTES - used)


@pytest.fixture(autouse=True)
def small_disks(monkeypatch):
    def write(path, content, write=store.write_durably):
        with writing_to(path):
            if len(content) > free_bytes(path.parents[1]):
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        write(path, content)

    monkeypatch.setattr(shards, "PART_BYTES", 2**19)  # or one joined file takes half of a disk
    monkeypatch.setattr(store, "write_durably", write)
    monkeypatch.setattr(Reserve, "free_bytes", lambda self: free_bytes(self._folder))


def batch_of(number, rows=ROWS):
    """A tenth of its users are in the next batch too."""
    rng = np.random.default_rng(number)
    keys = [f"user-{number * rows * 9 // 10 + row}." for row in range(rows)]
    columns = np.arange(ENTRIES) * 1000 + rng.integers(1000, size=(rows, ENTRIES))
    values, op = rng.random(columns.size, "f4") + 0.1, "add" if number % 3 else "replace"
    return Batch(keys, np.arange(rows + 1) * ENTRIES, columns.ravel(), values, op)


@pytest.mark.parametrize(("batches", "window_days"), [(50, None), (200, None), (200, 3)])
def test_an_erasure_ends_and_changes_no_other_row(tmp_path, batches, window_days):
    async def story():
        async with Cluster(tmp_path, quick_service()) as cluster:
            site, rows = cluster.site, cluster.site.services["n0"]
            folders = [site.data_dir(node) for node in site.nodes]
            await rows.catalogues.set_width("d", ENTRIES * 1000, window_days)
            with suppress(Unavailable):  # once the disks are full
                for number in range(batches):
                    day = window_days and today() - timedelta(number % 2)
                    await rows.put("d", str(number), batch_of(number), day=day)
            assert sum(map(free_bytes, folders)) < 0.4 * len(folders) * DISK_BYTES
            await rows.put("d", "slow", Batch.erasing(["user-7."]))
            before = await rows.shard(await night(rows, "before"), 0, 1)
            await rows.put("d", "urgent", Batch.erasing(["user-7."]), 0)
            await eventually(lambda: all(e.done for e in rows.holdings("d").erasures), 300)
            after = await rows.shard(await night(rows, "after"), 0, 1)
            assert all(map(np.array_equal, before, after))
        assert not any(b"user-7." in p.read_bytes() for f in folders for p in f.glob("rows/*"))

    asyncio.run(story())


def test_every_reserve_has_room_for_the_largest_file(tmp_path):
    async def story():
        async with Cluster(tmp_path, quick_service()) as cluster:
            site, rows = cluster.site, cluster.site.services["n0"]
            await rows.catalogues.set_width("d", ENTRIES * 1000)
            await rows.put("d", "large", batch_of(0, 10 * ROWS))
            (file,) = rows.store.state.files.values()
            paths = [site.data_dir(node) / "reserve" for node in site.nodes]
            await eventually(
                lambda: all(p.exists() and p.stat().st_size > file.size_bytes for p in paths)
            )

    asyncio.run(story())
