import asyncio
import contextlib
import itertools
import shutil
from asyncio import to_thread
from functools import partial
from operator import methodcaller
from traceback import extract_stack
from unittest.mock import AsyncMock, patch

import numpy as np
import pytest

from farspan import failpoints
from farspan.errors import Refused, Unavailable
from farspan.failpoints import Faults, Trap
from farspan.rows.batch import Batch
from farspan.rows.reading import shards
from farspan.rows.segments import pages, segment
from farspan.rows.storage import ageing, compaction
from farspan.rows.storage.sweeper import Sweeper
from tests.rows.support import (
    COLUMNS,
    copies_on,
    disks_with,
    expected_rows,
    hash_of,
    healed,
    load,
    quick_service,
    random_batch,
    snapshot,
)
from tests.support.site import Cluster, eventually
from tests.support.syncs import recording_syncs


@pytest.fixture(autouse=True)
def no_faults_left():
    yield
    failpoints.reset()


@pytest.fixture
def eager_compaction(monkeypatch):
    """Small data then takes the paths of large data: many parts, steps and joins."""
    monkeypatch.setattr(ageing, "LEAST_NEW_BYTES", 1)
    monkeypatch.setattr(compaction, "SMALL_SEGMENTS", 3)
    monkeypatch.setattr(shards, "PART_BYTES", 16 * 1024)


def test_rows_outlive_the_loss_of_every_disk_in_turn(tmp_path):
    async def main():
        async with Cluster(tmp_path, quick_service()) as cluster:
            site = cluster.site
            batches = await load(site.services["n0"], 10)
            cut = await site.services["n0"].cut("d", None, "job")
            for node, other in [("n0", "n1"), ("n1", "n2"), ("n2", "n0")]:
                await site.restart(node, wipe=True)
                assert await snapshot(site.services[other], cut) == expected_rows(batches)
                await healed(site)

    asyncio.run(main())


@pytest.mark.parametrize("found_by", ["reading", "scrubbing"])
def test_corrupt_copies_are_passed_over_and_made_again(tmp_path, found_by):
    async def main():
        timing = {"scrub_s": 0.01} if found_by == "scrubbing" else {"sweep_s": 600}
        async with Cluster(tmp_path, quick_service(**timing)) as cluster:
            site, rows = cluster.site, cluster.site.services["n0"]
            batches = await load(rows, 20)
            spoilt = copies_on(site, "n0")
            assert spoilt
            for name in spoilt:
                path = site.data_dir("n0") / "rows" / name
                content = bytearray(path.read_bytes())
                content[-1] ^= 1
                path.write_bytes(content)
            cut = await rows.cut("d", None, "job")
            if found_by == "reading":
                assert await snapshot(rows, cut) == expected_rows(batches)
            await eventually(lambda: not spoilt & copies_on(site, "n0"))
            await healed(site)
            assert await snapshot(rows, cut) == expected_rows(batches)

    asyncio.run(main())


def test_a_shard_is_unavailable_rather_than_partial(tmp_path):
    async def main():
        async with Cluster(tmp_path, quick_service(scrub_s=0.01)) as cluster:
            site, rows = cluster.site, cluster.site.services["n0"]
            batches = await load(rows, 5)
            cut = await rows.cut("d", None, "job")
            file = next(iter(rows.store.state.files.values()))
            paths = [site.data_dir(node) / "rows" / copy for node, copy in file.copies.items()]
            content = paths[0].read_bytes()
            for path in paths:
                path.unlink()
            with pytest.raises(Unavailable, match="no intact copy"):
                await rows.shard(cut, 0, 1)
            await eventually(lambda: rows.holdings("d").unreadable == 1)
            paths[0].write_bytes(content)  # the operator restores a backup
            await healed(site)
            assert await snapshot(rows, cut) == expected_rows(batches)

    asyncio.run(main())


def test_without_two_copies_there_is_no_receipt_and_no_garbage(tmp_path):
    async def main():
        async with Cluster(tmp_path, quick_service()) as cluster:
            site, rows = cluster.site, cluster.site.services["n0"]
            (batch,) = await load(rows, 1, op="add")
            for fault in [
                Faults(levels={"disk.full": 1}),
                Faults({"rows.before_copy": Trap("enospc", at_hit=2, times=None)}),
                Faults({"rows.after_copy": Trap("raise", at_hit=2, times=None)}),
                Faults({"rows.before_receipt": Trap("raise")}),
            ]:
                failpoints.arm(fault)
                with pytest.raises(Unavailable):
                    await rows.put("d", "again", batch)
                failpoints.reset()
                assert rows.receipt("d", "again") is None
            failpoints.arm(Faults({"rows.before_copy": Trap("enospc")}))  # the third node steps in
            failpoints.arm(Faults({"rows.after_receipt": Trap("raise")}))
            with pytest.raises(Unavailable, match="after_receipt"):
                await rows.put("d", "again", batch)
            await site.services["n1"].put("d", "again", batch)
            await healed(site)
            assert await snapshot(rows, await rows.cut("d", None, "j")) == expected_rows(
                [batch] * 2
            )

    asyncio.run(main())


def test_a_stalled_writer_gets_no_receipt_for_copies_that_were_swept(tmp_path):
    async def main():
        async with Cluster(tmp_path, quick_service(epoch_s=0.2)) as cluster:
            site, rows = cluster.site, cluster.site.services["n0"]
            await rows.catalogues.set_width("d", COLUMNS)
            save = rows.store.save

            async def save_and_stall(*arguments, **options):
                file = await save(*arguments, **options)
                await healed(site)
                return file

            rows.store.save = save_and_stall
            with pytest.raises(Unavailable, match="took too long"):
                await rows.put("d", "late", Batch(["a"], [0, 1], [0], [1]))

    asyncio.run(main())


def test_a_draining_node_and_a_dead_one_hand_their_rows_on(tmp_path):
    async def main():
        async with Cluster(tmp_path, quick_service(), nodes=4) as cluster:
            site, rows = cluster.site, cluster.site.services["n0"]
            batches = await load(rows, 20)
            assert rows.batches_needing("n3")
            await rows.host.log.drain_node("n3")
            await eventually(lambda: rows.batches_needing("n3") == 0)
            await site.stop("n2")
            batches += await load(rows, 5, seed=1)
            await healed(site)
            assert rows.batches_needing("n3") == 0
            assert await snapshot(rows, await rows.cut("d", None, "j")) == expected_rows(batches)

    asyncio.run(main())


def test_many_nights_stay_right_and_small_while_compaction_fails(tmp_path, eager_compaction):
    def compacted(ledger) -> bool:
        return ledger.compacted[0] == ledger.horizon_us

    async def main():
        async with Cluster(tmp_path, quick_service(history_s=0), policy="open") as cluster:
            site, history, expected, largest = cluster.site, [], {}, 0
            for night in range(15):
                rows = site.services[f"n{night % 3}"]
                point = ["before_swap", "after_swap", "before_delete"][night % 3]
                failpoints.arm(Faults({f"rows.{point}": Trap("raise", at_hit=2)}))
                last_night = expected
                history += await load(rows, 5, seed=night, rows=200, keys=100)
                if night:
                    kept = await rows.keep_previous_cut("d", "kept")
                    assert await snapshot(rows, kept) == last_night
                    await rows.release("kept")
                cut = await rows.cut("d", None, f"job{night}")
                expected = expected_rows(history)
                assert await snapshot(rows, cut, 4) == expected
                await rows.keep_cut(f"job{night}")
                await rows.release(f"job{night}")
                await eventually(lambda rows=rows: compacted(rows.store.state.ledger("d")))
                largest = max(largest, rows.holdings("d").segments)
            assert largest < 30
            loaded_bytes = sum(len(segment.from_batch(batch).content) for batch in history)
            await eventually(lambda: rows.holdings("d").stored_bytes < loaded_bytes / 4)
            assert {"rows.before_swap", "rows.after_swap"} <= failpoints.report().fired.keys()
            with pytest.raises(Refused, match="older than the history"):
                await rows.cut("d", rows.receipt("d", "0-0").time_us, "late")
            await healed(site)

    asyncio.run(main())


def test_an_erased_key_leaves_every_disk_even_an_offline_or_restored_one(
    tmp_path, eager_compaction
):
    key = "planted-key-1234"

    async def main():
        async with Cluster(tmp_path / "site", quick_service()) as cluster:
            site, rows = cluster.site, cluster.site.services["n0"]
            batches = await load(rows, 10, op="add", rows=300, keys=1000)
            for number in range(30):
                await rows.put("d", f"p{number}", Batch([key], [0, 1], [number], [1], "add"))
            running = await rows.cut("d", None, "running")
            await rows.keep_cut("running")
            await site.stop("n2")
            for number in range(30, 60):  # compaction may have put both copies on the other nodes
                if "n2" in disks_with(site, key.encode()):
                    break
                await site.restart("n2")
                await rows.put("d", f"p{number}", Batch([key], [0, 1], [number], [1], "add"))
                await site.stop("n2")
            backup = await to_thread(shutil.copytree, site.data_dir("n2"), tmp_path / "backup")
            assert "n2" in disks_with(site, key.encode())

            def erasure(name):
                return next(e for e in rows.holdings("d").erasures if e.batch_id == name)

            await rows.put("d", "unhurried", Batch.erasing([key]))
            later = await rows.cut("d", None, "later")
            assert await snapshot(rows, later) == expected_rows(batches)
            assert len(await snapshot(rows, running)) == len(expected_rows(batches)) + 1

            await rows.put("d", "urgent", Batch.erasing(["somebody else"]), erase_within_s=0)
            await eventually(lambda: erasure("urgent").waiting_for == ["n2"])
            assert disks_with(site, key.encode()) == {"n2"}
            with pytest.raises(Refused, match="erasure"):
                await rows.shard(running, 0, 1)
            assert rows.store.state.ledger("d").previous is None

            await site.restart("n2")
            await eventually(lambda: erasure("unhurried").done)
            assert not disks_with(site, key.encode())

            await site.stop("n2")
            shutil.rmtree(site.data_dir("n2"))
            shutil.copytree(backup, site.data_dir("n2"))
            await site.restart("n2")
            await healed(site)
            assert not disks_with(site, key.encode())
            assert await snapshot(rows, await rows.cut("d", None, "j")) == expected_rows(batches)

    asyncio.run(main())


def test_an_erasure_is_not_confirmed_while_its_removals_are_unsynced(tmp_path):
    async def main():
        async with Cluster(tmp_path, quick_service()) as cluster:
            site, rows = cluster.site, cluster.site.services["n0"]
            await load(rows, 1)
            for number in range(10):
                await rows.put("d", f"p{number}", Batch(["key"], [0, 1], [number], [1], "add"))
            folder = site.data_dir("n2") / "rows"

            def sweeping(path):
                return path == folder and any(f.name == "_delete" for f in extract_stack())

            with recording_syncs(fails=sweeping):
                await rows.put("d", "erase", Batch.erasing(["key"]), erase_within_s=0)
                await eventually(lambda: rows.holdings("d").erasures[0].waiting_for == ["n2"])
                await asyncio.sleep(1)
                assert not rows.holdings("d").erasures[0].done
            await eventually(lambda: rows.holdings("d").erasures[0].done)

    asyncio.run(main())


def test_a_disk_from_before_an_erasure_loses_its_rows_at_the_first_sweep(tmp_path):
    async def main():
        async with Cluster(tmp_path, quick_service()) as cluster:
            site, rows = cluster.site, cluster.site.services["n0"]
            await rows.catalogues.set_width("d", COLUMNS)
            await rows.put("d", "first", Batch(["secret-key"], [0, 1], [1], [1], "replace"))
            node = max(disks_with(site, b"secret-key"))
            folder = site.data_dir(node) / "rows"
            shutil.copytree(folder, tmp_path / "backup")
            await rows.put("d", "erase", Batch.erasing(["secret-key"]), erase_within_s=0)
            await eventually(lambda: rows.holdings("d").erasures[0].done)
            await eventually(lambda: rows.store.state.epoch >= 2)
            with patch.object(Sweeper, "_age", AsyncMock()):  # as if it restarted all the time
                shutil.copytree(tmp_path / "backup", folder, dirs_exist_ok=True)
                assert node in disks_with(site, b"secret-key")
                await eventually(lambda: not disks_with(site, b"secret-key"))

    asyncio.run(main())


def test_erasures_wait_for_their_time_and_share_a_rewrite(tmp_path):
    async def main():
        async with Cluster(tmp_path, quick_service()) as cluster:
            rows = cluster.site.services["n0"]
            await load(rows, 3, op="add")

            async def set_hour(hour):
                failpoints.arm(Faults(levels={"clock.offset_s": hour * 3600}))
                await asyncio.sleep(0.1)

            def done():
                return [erasure.done for erasure in rows.holdings("d").erasures]

            for hour in (0, 5, 10):
                await set_hour(hour)
                await rows.put("d", f"at{hour}", Batch.erasing([f"user-{hour}"]))
            await set_hour(17.9)
            assert done() == [False, False, False]
            await set_hour(18.1)
            await eventually(lambda: done() == [True, True, False])
            assert rows.store.state.ledger("d").steps == 1

    asyncio.run(main())


@pytest.mark.parametrize("seed", [0])
def test_cuts_stay_exact_while_nodes_restart_under_load(tmp_path, eager_compaction, seed):
    rng, saved, checked = np.random.default_rng(seed), [], []

    async def on_any_node(site, work):
        """Like a client, give up on a node that goes away, and try another."""
        while True:
            node = rng.choice(list(site.services))
            rows = site.services[node]
            task = rows.host.spawn(work(rows))
            await asyncio.wait([task])
            if site.services.get(node) is rows and not isinstance(task.exception(), Unavailable):
                return task.result()
            await asyncio.sleep(0.05)

    async def load_and_check(site, name):
        for number in itertools.count():
            batch, job = random_batch(rng), f"{name}{number}"
            within_s = 0 if rng.random() < 0.3 else 3600
            saved.append((job, batch))
            await on_any_node(site, methodcaller("put", "d", job, batch, within_s))
            cut = await on_any_node(site, methodcaller("cut", "d", None, job))
            with contextlib.suppress(Refused):  # an erasure fell due
                checked.append((cut, await on_any_node(site, partial(snapshot, cut=cut))))
            await on_any_node(site, methodcaller("release", job))
            await asyncio.sleep(0.1)

    async def main():
        async with Cluster(tmp_path, quick_service(history_s=0)) as cluster:
            site = cluster.site
            await site.services["n0"].catalogues.set_width("d", COLUMNS)
            async with asyncio.TaskGroup() as group:
                loaders = [group.create_task(load_and_check(site, name)) for name in "ab"]
                for _ in range(4):
                    goal = len(checked) + 5
                    await eventually(lambda goal=goal: len(checked) >= goal)
                    await site.restart(await site.leader() if rng.random() < 0.5 else "n1")
                for loader in loaders:
                    loader.cancel()
            rows = site.services["n0"]
            await rows.host.log.sync()
            receipts = [(r.time_us, b) for job, b in saved if (r := rows.receipt("d", job))]
            for cut, found in checked:
                included = [b for time_us, b in sorted(receipts) if time_us <= cut.cutoff_us]
                assert found == expected_rows(included)
            assert rows.store.state.ledger("d").steps > 0

    asyncio.run(main())


def test_a_segment_of_an_unknown_format_is_refused_and_left_as_it_is(tmp_path, monkeypatch):
    async def scenario():
        async with Cluster(tmp_path, quick_service(scrub_s=0.02)) as cluster:
            site = cluster.site
            service = site.services["n0"]
            later_release = partial(service._intake._build, version=3)
            monkeypatch.setattr(service._intake, "_build", later_release)
            await load(service, 1, op="replace")
            cut = await service.cut("d", service.host.now_us(), "job")
            ((name, file),) = service.store.state.files.items()
            paths = [site.data_dir(node) / "rows" / copy for node, copy in file.copies.items()]
            content = paths[0].read_bytes()
            with pytest.raises(Refused, match="format 3, and this release reads up to 2"):
                await snapshot(service, cut)
            await asyncio.sleep(1)  # many scrubs and repair passes
            assert [path.read_bytes() for path in paths] == [content] * 2
            assert not service.store.state.files[name].damaged

    asyncio.run(scenario())


def test_a_copy_that_only_its_holder_cannot_read_is_passed_over_and_left_as_it_is(
    tmp_path, monkeypatch
):
    """As if some nodes ran a release from before the file's format."""
    earlier, table, cause = set(), pages._table, "it has format 2, and this release reads up to 1"

    def table_of(path):
        if path in earlier:
            raise pages.UnknownFormat(cause)
        return table(path)

    monkeypatch.setattr(pages, "_table", table_of)
    monkeypatch.setattr(pages, "unknown_format", lambda path: cause if path in earlier else None)

    async def scenario():
        async with Cluster(tmp_path, quick_service(scrub_s=0.02)) as cluster:
            site = cluster.site
            batches = await load(site.services["n0"], 1, op="replace")
            cut = await site.services["n0"].cut("d", None, "job")
            ((name, file),) = site.services["n0"].store.state.files.items()
            copies = dict(file.copies)
            paths = [site.data_dir(node) / "rows" / copy for node, copy in copies.items()]
            content = paths[0].read_bytes()
            for unable in paths[:1], paths, paths[1:]:
                earlier.clear()
                earlier.update(map(str, unable))
                for service in site.services.values():
                    if unable == paths:
                        with pytest.raises(Refused, match=cause):
                            await snapshot(service, cut)
                    else:
                        assert await snapshot(service, cut) == expected_rows(batches)
                await asyncio.sleep(1)  # many scrubs and repair passes
                assert [path.read_bytes() for path in paths] == [content] * 2
                file = site.services["n0"].store.state.files[name]
                assert (file.copies, file.damaged) == (copies, [])

    asyncio.run(scenario())


def test_every_copy_is_read_again_within_a_round_however_many_there_are(tmp_path):
    async def scenario():
        async with Cluster(tmp_path, quick_service(scrub_s=10, scrub_round_s=0.2)) as cluster:
            site = cluster.site
            await load(site.services["n0"], 24)
            files, rotten = site.services["n0"].store.state.files, set()
            for file in files.values():
                node, copy = min(file.copies.items())
                with (site.data_dir(node) / "rows" / copy).open("r+b") as stored:
                    stored.write(b"rot")
                rotten.add(copy)

            def named():
                return {copy for file in files.values() for copy in file.copies.values()}

            await eventually(lambda: rotten.isdisjoint(named()), 60)

    asyncio.run(scenario())


def test_long_rows_in_many_files_are_joined_repaired_and_erased(tmp_path, monkeypatch):
    monkeypatch.setattr(compaction, "MANY_SEGMENTS", 10)
    monkeypatch.setattr(shards, "PART_BYTES", 2**21)
    columns = np.random.default_rng(0).geometric(0.01, (24, 80_000)).cumsum(axis=1)

    async def check(rows, keys):
        cut = await rows.cut("d", None, f"job{len(keys)}")
        parts = [await rows.shard(cut, index, 2) for index in range(2)]
        order = sorted(keys, key=lambda key: hash_of(str(key)))
        assert np.array_equal(np.hstack([part.indices for part in parts]), columns[order].ravel())

    async def main():
        async with Cluster(tmp_path, quick_service()) as cluster:
            site, rows = cluster.site, cluster.site.services["n0"]
            await rows.catalogues.set_width("d", 2**24)
            for key in range(0, 24, 2):
                entries = columns[key : key + 2].ravel(), np.ones(160_000)
                await rows.put(
                    "d", f"b{key}", Batch([key, key + 1], [0, 80_000, 160_000], *entries)
                )
            await eventually(lambda: rows.holdings("d").segments < 10)
            await site.restart("n1", wipe=True)
            await check(rows, range(24))
            await healed(site)
            await rows.put("d", "erase", Batch.erasing([0]), erase_within_s=0)
            await eventually(lambda: rows.holdings("d").erasures[0].rewritten)
            await check(rows, range(1, 24))
            assert rows.holdings("d").stored_bytes < 1.21 * 23 * 80_000

    asyncio.run(main())
