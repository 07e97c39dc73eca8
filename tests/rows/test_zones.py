"""Where the row store puts its copies, and how it moves them when the site's layout changes."""

import asyncio
from contextlib import asynccontextmanager

import numpy as np
import pytest

from farspan.dataflow.homes import home
from farspan.errors import Unavailable
from farspan.rows.batch import Batch
from farspan.rows.reading import shards
from farspan.rows.segments.records import SLOTS
from farspan.rows.segments.segment import digest_of
from farspan.rows.storage import repair
from farspan.rows.storage.store import Store
from tests.rows.support import copies_on, expected_rows, load, quick_service, snapshot
from tests.support.site import Cluster, eventually

CONTENT = np.arange(100, dtype=np.uint8)


def settings(zones, copies=2):
    """One letter for each node: its zone."""
    return {"zones": {f"n{index}": zone for index, zone in enumerate(zones)}, "copies": copies}


@asynccontextmanager
async def running(folder, zones, copies=2, **timing):
    cluster = Cluster(folder, quick_service(**timing), nodes=len(zones))
    try:
        for node in cluster.site.nodes:
            await cluster.site.start(node, **settings(zones, copies))
        await cluster.site.settled()
        yield cluster.site
    finally:
        await cluster.__aexit__()


async def restart(site, node, zones, copies):
    await site.stop(node)
    await site.start(node, **settings(zones, copies))
    await site.settled()


def zones_of(file, zones):
    return "".join(sorted(zones[int(node[1:])] for node in file.copies))


async def placed(site, zones, *allowed):
    """Wait until each file is intact in one of these sets of zones, and no disk has more."""

    def in_order():
        files = next(iter(site.services.values())).store.state.files.values()
        return all(
            not f.damaged and f.copies.keys() <= site.hosts.keys() and zones_of(f, zones) in allowed
            for f in files
        ) and all(
            copies_on(site, node) == {f.copies[node] for f in files if node in f.copies}
            for node in site.hosts
        )

    await eventually(in_order)


async def saved_in(site, zones, node="n0"):
    """The zones of twenty new files."""
    saves = [site.services[node].store.save(CONTENT, digest_of(CONTENT)) for _ in range(20)]
    return {zones_of(file, zones) for file in await asyncio.gather(*saves)}


async def assert_rows(site, batches, node="n0"):
    rows = site.services[node]
    assert await snapshot(rows, await rows.cut("d", None, "job")) == expected_rows(batches)


def refusing(monkeypatch, nodes):
    write = Store._write

    def full(self, request):
        if self.host.config.node in nodes:
            raise Unavailable("the disk is full")
        write(self, request)

    monkeypatch.setattr(Store, "_write", full)


def test_no_zone_gets_both_copies_even_if_the_others_refuse_them(tmp_path, monkeypatch):
    refusing(monkeypatch, full := set())

    async def main():
        async with running(tmp_path, "abcabc") as site:
            assert await saved_in(site, "abcabc") <= {"ab", "ac", "bc"}
            full.update(["n2", "n5", "n4"])
            assert await saved_in(site, "abcabc") == {"ab"}
            full.add("n1")
            with pytest.raises(Unavailable, match=r"2 nodes in different zones.*disk is full"):
                await site.services["n0"].store.save(CONTENT, digest_of(CONTENT))

    asyncio.run(main())


def test_a_slow_zone_is_awaited_for_its_copy(tmp_path, monkeypatch):
    write, opened = Store._write_here, asyncio.Event()

    async def gated(self, request):
        if self.host.config.node == "n2":
            await opened.wait()
        await write(self, request)

    monkeypatch.setattr(Store, "_write_here", gated)

    async def main():
        async with running(tmp_path, "abca", 3, epoch_s=3600) as site:
            store = site.services["n0"].store
            saving = asyncio.create_task(store.save(CONTENT, digest_of(CONTENT)))
            await eventually(lambda: all(copies_on(site, node) for node in ("n0", "n1", "n3")))
            assert not saving.done()
            opened.set()
            assert zones_of(await saving, "abca") == "abc"

    asyncio.run(main())


@pytest.mark.parametrize(("zones", "meanwhile"), [("abc", {"ab"}), ("abcabc", {"aab", "abb"})])
def test_loading_outlasts_a_zone_and_repair_ends_the_shortfall(tmp_path, zones, meanwhile):
    async def main():
        async with running(tmp_path, zones, 3, repair_after_s=3600) as site:
            rows, lost = site.services["n0"], site.nodes[2::3]
            batches = await load(rows, 3, op="replace")
            await placed(site, zones, "abc")
            for node in lost:
                await site.stop(node)
            await site.settled()
            assert await saved_in(site, zones) <= meanwhile
            batches += await load(rows, 3, seed=1, op="replace")
            held = rows.holdings("d")
            assert held.short_of_copies >= held.segments > held.unreadable == 0
            await assert_rows(site, batches)
            for node in lost:
                await site.start(node, **settings(zones, 3))
            await placed(site, zones, "abc")
            assert not rows.holdings("d").short_of_copies

    asyncio.run(main())


def test_a_file_that_is_one_short_is_read_beside_whole_ones_past_a_rotten_copy(tmp_path):
    async def main():
        async with running(tmp_path, "abc", 3, repair_after_s=3600, tick_s=3600) as site:
            rows = site.services["n0"]
            batches = await load(rows, 1, op="replace")
            await site.stop("n2")
            await site.settled()
            batches += await load(rows, 1, seed=1, op="replace")
            await site.start("n2", **settings("abc", 3))
            await site.settled()
            files = rows.store.state.files.values()
            assert {len(file.copies) for file in files} == {2, 3}
            for file in files:
                for node in sorted(file.copies)[:-1]:
                    (site.data_dir(node) / "rows" / file.copies[node]).write_bytes(b"rot")
            await assert_rows(site, batches)

    asyncio.run(main())


def test_a_site_gains_zones_and_a_third_copy_and_gives_the_copy_up_by_restarts(tmp_path):
    zones = "aabbcc"

    async def main():
        async with Cluster(tmp_path, quick_service(), nodes=6) as cluster:
            site = cluster.site
            batches = await load(site.services["n0"], 12, op="replace")
            for copies, allowed in [(2, ["ab", "ac", "bc"]), (3, ["abc"]), (2, ["ab", "ac", "bc"])]:
                before = site.hosts["n5"].log.placement().copies
                for node in site.nodes:
                    if node == "n3":  # half of the members do not change the site's setting
                        assert site.hosts["n5"].log.placement().copies == before
                    await restart(site, node, zones, copies)
                await placed(site, zones, *allowed)
            await assert_rows(site, batches)

    asyncio.run(main())


def test_a_repair_drops_no_good_copy_for_one_that_has_rotted_unnoticed(tmp_path):
    async def main():
        async with running(tmp_path, "abca", 3) as site:
            rows = site.services["n0"]
            batches = await load(rows, 4, op="replace")
            await placed(site, "abca", "abc")
            for copy in copies_on(site, "n2"):
                path = site.data_dir("n2") / "rows" / copy
                path.write_bytes(path.read_bytes()[:-1] + b"?")
            for copy in copies_on(site, "n1"):
                (site.data_dir("n1") / "rows" / copy).unlink()
            await eventually(lambda: len(copies_on(site, "n1")) == len(rows.store.state.files))
            await placed(site, "abca", "abc")
            for file in rows.store.state.files.values():
                content = (site.data_dir("n2") / "rows" / file.copies["n2"]).read_bytes()
                assert digest_of(content) == file.digest
            await assert_rows(site, batches)

    asyncio.run(main())


@pytest.mark.parametrize(("zones", "after"), [("abc", "bc"), ("abca", "abc")])
def test_a_drain_ends_with_three_copies(tmp_path, zones, after):
    async def main():
        async with running(tmp_path, zones, 3) as site:
            rows = site.services["n1"]
            batches = await load(rows, 6, op="replace")
            await rows.host.log.drain_node("n0")
            await eventually(lambda: not rows.batches_needing("n0"))
            await placed(site, zones, after)
            await assert_rows(site, batches, "n1")

    asyncio.run(main())


@pytest.mark.parametrize(("copies", "allowed"), [(2, ["ab", "ac", "bc"]), (3, ["abc"])])
def test_files_move_home_and_stay_in_different_zones(tmp_path, monkeypatch, copies, allowed):
    monkeypatch.setattr(shards, "PART_BYTES", 8 * 1024)
    monkeypatch.setattr(repair, "LEAST_MOVED_BYTES", 1)

    async def main():
        async with running(tmp_path, "abcab", copies) as site:
            rows = site.services["n0"]
            batches = await load(rows, 10, op="replace", rows=300, keys=3000)
            await rows.put("d", "erasure", Batch.erasing(["nobody"]), erase_within_s=0)

            def all_at_home():
                state = rows.store.state
                assert {zones_of(file, "abcab") for file in state.files.values()} <= {*allowed}
                return all(
                    part.slots < SLOTS // 8
                    and home(part.start, part.stop, SLOTS, site.nodes) in state.files[name].copies
                    for name, part in state.ledger("d").segments.items()
                )

            await eventually(all_at_home)
            await placed(site, "abcab", *allowed)
            await assert_rows(site, batches)

    asyncio.run(main())
