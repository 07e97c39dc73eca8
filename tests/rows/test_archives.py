"""A retry of any age gets its receipt, though the site log keeps only the latest traces."""

import asyncio

import pytest

from farspan.errors import Conflict
from farspan.rows.batch import Batch
from farspan.rows.commands import batches
from farspan.rows.table import forgotten
from farspan.rows.writing import archives
from tests.rows.support import destroy, hash_of, quick_service, snapshot
from tests.rows.test_retention import one
from tests.support.site import Cluster, eventually

ADD = one("u", op="add")


@pytest.fixture
def run(tmp_path, monkeypatch):
    monkeypatch.setattr(batches, "KEPT_RECEIPTS", 4)
    monkeypatch.setattr(forgotten, "BUCKETS", 2)
    monkeypatch.setattr(archives, "FILE_TRACES", 5)

    async def main(story):
        async with Cluster(tmp_path, quick_service()) as cluster:
            rows = cluster.site.services["n0"]
            await rows.catalogues.set_width("d", 1)
            await story(cluster.site, rows)

    return lambda story: asyncio.run(main(story))


async def fill(rows, tag):
    """Until one more file has been made."""
    ledger = rows.store.state.ledger("d")
    before = len(ledger.archives)
    receipts = [await rows.put("d", f"{tag}{number}", ADD) for number in range(9)]
    await eventually(lambda: len(rows.store.state.ledger("d").archives) > before)
    return receipts


async def total(rows, job="job"):
    return (await snapshot(rows, await rows.cut("d", None, job)))[hash_of("u")][0]


def test_a_retry_of_any_age_loads_once(run):
    @run
    async def story(site, rows):
        receipts = [*await fill(rows, "a"), *await fill(rows, "b"), *await fill(rows, "c")]
        assert not forgotten.find(rows.store.state.ledger("d"), "a0")
        with pytest.raises(Conflict, match="other content"):
            await rows.put("d", "a1", Batch(["v"], [0, 1], [0], [1], "add"))
        for receipt in receipts:
            assert await rows.put("d", receipt.batch_id, ADD) == receipt
        assert await total(rows) == len(receipts)
        await rows.delete("d", 1)
        assert not rows.store.state.files


def test_a_trace_that_is_archived_during_its_retry_is_found(run, monkeypatch):
    @run
    async def story(site, rows):
        first, bring_back = await rows.put("d", "first", ADD), archives.bring_back
        for number in range(4):
            await rows.put("d", str(number), ADD)

        async def slowly(*arguments):
            seen = await bring_back(*arguments)
            monkeypatch.setattr(archives, "bring_back", bring_back)
            await fill(rows, "a")
            return seen

        monkeypatch.setattr(archives, "bring_back", slowly)
        assert await rows.put("d", "first", ADD) == first
        assert await total(rows) == 14


def test_a_lost_archive_stops_no_load(run):
    @run
    async def story(site, rows):
        await fill(rows, "a")
        state = rows.store.state
        file = state.files[state.ledger("d").archives[0]]
        destroy(site, file)
        await eventually(lambda: len(file.damaged) == 2)
        await rows.put("d", "new", ADD)
        assert await total(rows) == 10
