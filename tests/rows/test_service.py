import asyncio
import contextlib
from asyncio import to_thread

import numpy as np
import pytest

from farspan.client.connection import url
from farspan.client.rows import RowsClient
from farspan.errors import BadInput, Conflict, Forbidden, NotFound, Refused, TooLarge, Unavailable
from farspan.rows.api import MAX_ITEMS, Receipt
from farspan.rows.batch import Batch
from tests.rows.support import (
    COLUMNS,
    expected_rows,
    hash_of,
    quick_service,
    random_batch,
    snapshot,
)
from tests.support.site import Cluster


def ones(keys, column=0, op="replace") -> Batch:
    return Batch(keys, range(len(keys) + 1), [column] * len(keys), [1] * len(keys), op)


def test_receipts_are_given_once(tmp_path):
    def load(connection):
        client = RowsClient(connection)
        with pytest.raises(NotFound):
            client.put("d", "b", ones(["x"]))
        client.create_dataset("d", columns=5)
        assert client.receipt("d", "b") is None
        receipt = client.put("d", "b", ones(["x", "y", "x"], op="add"))
        assert (receipt.rows, receipt.entries) == (2, 2)
        assert client.put("d", "b", ones(["y", "x", "x"], op="add")) == receipt
        assert client.receipt("d", "b") == receipt
        with pytest.raises(Conflict):
            client.put("d", "b", ones(["x"], op="add"))
        with pytest.raises(BadInput, match="column 5; it must be from 0 to 4"):
            client.put("d", "wide", ones(["z"], column=5))
        assert client.widen("d", 6).columns == client.widen("d", 2).columns == 6
        body = {"rows": [{"key": 7, "columns": [5], "values": [0.1]}, {"key": "empty"}]}
        last = connection.call("PUT", url("datasets", "d", "batches", "j"), Receipt, json=body)
        assert client.holdings("d").last_receipt_index == last.index
        assert client.seal("d", "night") == client.seal("d", "night")

    async def main():
        async with Cluster(tmp_path, quick_service()) as cluster:
            await to_thread(load, cluster.site.connect("loader"))
            for rows in cluster.site.services.values():
                cut = await rows.cut("d", None, "job")
                found = await snapshot(rows, cut, 4)
                expected = {"x": {0: 2}, "y": {0: 1}, "7": {5: 0.1}, "empty": {}}
                assert found == {hash_of(key): row for key, row in expected.items()}
                assert rows.size_bound(cut) == (4, 3)

    asyncio.run(main())


def test_a_cut_is_exactly_the_receipts_up_to_its_cutoff(tmp_path):
    async def main():
        async with Cluster(tmp_path, quick_service()) as cluster:
            rng, nodes = np.random.default_rng(0), list(cluster.site.services.values())
            await nodes[0].catalogues.set_width("d", COLUMNS)
            saved, cuts = [], []

            async def load(name, rows):
                for number in range(15):
                    batch = random_batch(rng)
                    saved.append((await rows.put("d", f"{name}-{number}", batch), batch))

            async def cut_meanwhile():
                now_us = nodes[0].host.now_us
                for job, skew_s in enumerate([0, -0.02, 0, 3600, 0, -3600, None]):
                    await asyncio.sleep(0.02)
                    cutoff_us = None if skew_s is None else now_us() + int(skew_s * 1e6)
                    cuts.append(await nodes[job % 3].cut("d", cutoff_us, f"job{job}"))

            await asyncio.gather(cut_meanwhile(), *map(load, "abc", nodes))
            saved.sort(key=lambda pair: pair[0].index)
            assert await nodes[1].cut("d", None, "job0") == cuts[0]
            for cut in cuts:
                by_time = [batch for receipt, batch in saved if receipt.time_us <= cut.cutoff_us]
                assert by_time == [batch for receipt, batch in saved if receipt.index <= cut.index]
                assert await snapshot(nodes[2], cut) == expected_rows(by_time)

    asyncio.run(main())


def test_a_catalogue_grows_at_its_owner_and_reaches_other_sites(tmp_path):
    items = ["007", "NA", "naïve,\n", *map(str, range(1000, MAX_ITEMS + 1000))]

    def declare(client):
        assert client.create_dataset("d", items=items) == client.create_dataset("d", items=items)
        assert client.add_items("d", ["NA", "new", "new"]).columns == len(items) + 1
        with pytest.raises(Conflict, match="other names"):
            client.create_dataset("d", items=["NA", "007"])
        with pytest.raises(Conflict, match="catalogue"):
            client.create_dataset("d", columns=10**6)
        with pytest.raises(BadInput, match="'NA' would be in the catalogue twice"):
            client.create_dataset("d", items=[*items, "new", "NA"])
        with pytest.raises(BadInput, match="'x' would be in the catalogue twice"):
            client.create_dataset("e", items=["x", "y", "x"])

    def read(client):
        assert client.catalogue("d") == [*items, "new"]
        assert client.columns_of("d", ["new", "7", "007", "new"]) == [
            len(items),
            None,
            0,
            len(items),
        ]
        assert client.names_of("d", [len(items), 2]) == ["new", items[2]]
        with pytest.raises(NotFound):
            client.names_of("d", [len(items) + 1])
        with pytest.raises(Forbidden, match="owner"):
            client.create_dataset("d", items=[*items, "new", "mine"])

    async def main():
        async with Cluster(tmp_path, quick_service(), sites="ab") as cluster:
            await to_thread(declare, RowsClient(cluster["a"].connect("loader")))
            owner, other = cluster["a"].services["n0"], cluster["b"].services["n1"]
            await owner.host.log.sync()
            assert (await other.adopt("a", await owner.export("d", len(items)))).columns == 0
            known = 0
            while known < owner.dataset("d").columns:
                step = await owner.export("d", known)
                known = (await other.adopt("a", step)).columns
                assert (await other.adopt("a", step)).columns == known
            assert other.dataset("d") == owner.dataset("d")
            with pytest.raises(Forbidden):
                await other.adopt("c", step)
            await to_thread(read, RowsClient(cluster["b"].connect("loader")))

            for rows in (owner, other):
                await rows.catalogues.set_width("twice", 9)
            await owner.adopt("b", await other.export("twice"))
            await other.adopt("a", await owner.export("twice"))
            assert owner.dataset("twice").owner == other.dataset("twice").owner == "a"

            rng = np.random.default_rng(0)
            for at in range(len(step)):
                changed = bytearray(step)
                changed[at] = rng.integers(256)
                with contextlib.suppress(BadInput, Conflict, Forbidden, TooLarge, Unavailable):
                    await other.adopt("a", bytes(changed))
            assert other.dataset("d") == owner.dataset("d")

    asyncio.run(main())


def test_the_previous_cut_is_that_of_the_last_job_that_committed(tmp_path):
    async def main():
        async with Cluster(tmp_path, quick_service()) as cluster:
            rows = cluster.site.services["n0"]
            await rows.catalogues.set_width("d", 3)
            await rows.put("d", "first", ones(range(100)))
            committed = await rows.cut("d", None, "committed")
            with pytest.raises(Refused, match="no previous cut"):
                await rows.keep_previous_cut("d", "early")
            await rows.keep_cut("committed")
            await rows.put("d", "second", ones(range(50), column=1))
            assert await rows.cut("d", None, "refused") != committed
            assert await rows.keep_previous_cut("d", "kept") == committed

    asyncio.run(main())


def test_the_operator_finds_and_quarantines_a_blocking_row(tmp_path):
    async def main():
        async with Cluster(tmp_path, quick_service()) as cluster:
            rows, admin = cluster.site.services["n0"], RowsClient(cluster.site.connect("admin"))
            await rows.catalogues.set_width("d", 3)
            await rows.put("d", "b", ones(["bot", "person"]))
            before = await rows.cut("d", None, "before")
            await rows.note_blocking_row("before", before, hash_of("bot"), "it is a component")
            (row,) = await to_thread(admin.blocking_rows, "d")
            assert (row.key, row.job) == ("bot", "before")
            with pytest.raises(Forbidden):
                await to_thread(RowsClient(cluster.site.connect("loader")).blocking_rows, "d")
            with pytest.raises(NotFound):
                await to_thread(admin.quarantine, "d", "misspelt")
            await to_thread(admin.quarantine, "d", "bot", "a crawler")
            await rows.put("d", "again", ones(["bot"]))
            during = await rows.cut("d", None, "during")
            await to_thread(admin.quarantine, "d", "bot", lift=True)
            after = await rows.cut("d", None, "after")
            assert [len(await snapshot(rows, cut)) for cut in (before, during, after)] == [2, 1, 2]
            (record,) = await to_thread(admin.quarantines, "d")
            assert record.reason == "a crawler"
            assert record.by == record.lifted_by != ""

    asyncio.run(main())


def test_past_the_limit_a_quarantine_is_refused_and_the_others_can_be_lifted(tmp_path, monkeypatch):
    monkeypatch.setattr("farspan.rows.commands.cuts.MAX_QUARANTINES", 1)

    async def main():
        async with Cluster(tmp_path, quick_service()) as cluster:
            rows, admin = cluster.site.services["n0"], RowsClient(cluster.site.connect("admin"))
            await rows.catalogues.set_width("d", 3)
            await rows.put("d", "b", ones(["bot", "person"]))
            await to_thread(admin.quarantine, "d", "bot")
            with pytest.raises(TooLarge, match="erase the row instead"):
                await to_thread(admin.quarantine, "d", "person")
            assert len(await snapshot(rows, await rows.cut("d", None, "during"))) == 1
            await to_thread(admin.quarantine, "d", "bot", lift=True)
            assert len(await snapshot(rows, await rows.cut("d", None, "after"))) == 2

    asyncio.run(main())
