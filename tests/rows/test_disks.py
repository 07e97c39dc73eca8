"""What counts as a lost copy, when a loss is made good, and what a full site can still do."""

import asyncio
import errno
import os
from datetime import timedelta
from pathlib import Path

import pytest

from farspan import failpoints
from farspan.disk import LEAST_RESERVE_BYTES, reserve_of
from farspan.errors import Unavailable
from farspan.failpoints import Faults
from farspan.rows.batch import Batch
from farspan.rows.commands.loads import StageBatch
from farspan.rows.segments import pages
from farspan.rows.storage.repair import Repairer
from farspan.rows.storage.reserve import Reserves
from farspan.rows.storage.store import Whole
from farspan.rows.writing.intake import Kept
from tests.rows.support import (
    destroy,
    expected_rows,
    healed,
    load,
    quick_service,
    request_for,
    snapshot,
)
from tests.rows.test_retention import noon, one, today  # noqa: F401
from tests.support.site import Cluster, eventually


@pytest.fixture
def at_a_site(tmp_path):
    def run(story, nodes=3, **timing):
        async def main():
            async with Cluster(tmp_path, quick_service(**timing), nodes=nodes) as cluster:
                await story(cluster.site, cluster.site.services["n0"])

        asyncio.run(main())

    return run


def only_file(site, rows):
    (file,) = rows.store.state.files.values()
    return file, [site.data_dir(node) / "rows" / copy for node, copy in file.copies.items()]


def test_a_flipped_bit_in_the_format_is_damage(at_a_site):
    async def story(site, rows):
        batches = await load(rows, 1, op="replace")
        file, (path, _) = only_file(site, rows)
        before, content = dict(file.copies), path.read_bytes()
        path.write_bytes(content[:5] + b"\1" + content[6:])
        pages._table.cache_clear()
        await eventually(lambda: only_file(site, rows)[0].copies != before, 20)
        await healed(site)
        assert await snapshot(rows, await rows.cut("d", None, "job")) == expected_rows(batches)

    at_a_site(story, scrub_s=0.02)


def test_a_copy_that_is_put_back_counts_before_the_scrub_comes(at_a_site):
    async def story(site, rows):
        await load(rows, 1, op="replace")
        file, (path, _) = only_file(site, rows)
        content = path.read_bytes()
        destroy(site, file)
        await eventually(lambda: rows.holdings("d").unreadable)
        path.write_bytes(content)
        await eventually(lambda: not rows.holdings("d").short_of_copies, 20)

    at_a_site(story, scrub_s=3600)


def test_a_lack_of_descriptors_is_no_damage(at_a_site, monkeypatch):
    def exhausted(path):
        raise OSError(errno.EMFILE, "Too many open files")

    @at_a_site
    async def story(site, rows):
        await load(rows, 1, op="replace")
        file, _ = only_file(site, rows)
        node, copy = min(file.copies.items())
        with monkeypatch.context() as patch, pytest.raises(Unavailable, match="Too many"):
            patch.setattr(Path, "read_bytes", exhausted)
            site.services[node].store.verified(Whole(copy, file.digest))


def test_an_emptied_node_has_a_chore_until_its_files_have_two_copies(at_a_site, monkeypatch):
    recopy, opened = Repairer._recopy_here, []

    async def gated(self, *arguments):
        await eventually(lambda: opened)
        await recopy(self, *arguments)

    monkeypatch.setattr(Repairer, "_recopy_here", gated)

    @at_a_site
    async def story(site, rows):
        await load(rows, 1, op="replace")
        node = max(only_file(site, rows)[0].copies)
        await site.restart(node, wipe=True)
        chore = site.services[node].sweeper.chore
        assert chore()
        await eventually(lambda: "1 files" in chore())
        opened.append(True)
        await eventually(lambda: not chore())
        assert not site.services[node].holdings("d").short_of_copies


def test_a_copy_from_before_a_removal_gets_no_receipt(at_a_site):
    @at_a_site
    async def story(site, rows):
        await rows.catalogues.set_width("d", 3)
        load = await rows.begin("d", request_for(one("u")))
        saved = await rows._intake.save(Kept(one("u")))
        await rows.outdate_copies()
        with pytest.raises(Unavailable, match="took too long"):
            await rows.store.table.propose(StageBatch("d", load.id, load.ticket, 0, saved, 0), bool)


@pytest.mark.parametrize("days_back", [0, 1])
def test_a_full_load_while_two_nodes_are_down_ends_no_cut(at_a_site, days_back):
    async def story(site, rows):
        await rows.catalogues.set_width("d", 3, 5)
        await rows.put("d", "old", one("u"), day=today() - timedelta(days_back))
        cut, down = await rows.cut("d", None, "waiting"), list(only_file(site, rows)[0].copies)
        for node in down:
            await site.stop(node)
            await site.settled()
        rows = next(iter(site.services.values()))
        await rows.put("d", "new", one("v"), day=today(), full_from="new")
        rows.check_cut(cut)

    at_a_site(story, nodes=5, repair_after_s=3600)


def test_a_site_that_restarts_on_full_disks_takes_an_erasure(at_a_site):
    @at_a_site
    async def story(site, rows):
        await load(rows, 1, op="replace")
        await eventually(lambda: all((site.data_dir(n) / "reserve").exists() for n in site.nodes))
        failpoints.arm(Faults(levels={"disk.full": 1}))
        async with asyncio.timeout(40):
            await site.restart(*site.nodes)
        rows = site.services["n0"]
        with pytest.raises(Unavailable, match="No space left"):
            await rows.put("d", "more", one("u"))
        await rows.put("d", "erasure", Batch.erasing(["user-1"]))


@pytest.mark.parametrize("stuck", [False, True])
def test_routine_writes_leave_half_of_the_reserve_to_an_erasure(at_a_site, monkeypatch, stuck):
    monkeypatch.setattr(Reserves, "fit_to", lambda *_: None)
    monkeypatch.setattr("farspan.rows.storage.reserve.STUCK_S", 0 if stuck else 3600)
    monkeypatch.setattr("farspan.rows.storage.reserve.DEAF_LOOKS", 60)

    @at_a_site
    async def story(site, rows):
        def held_bytes():
            return {reserve_of(site.data_dir(node))._held_bytes() for node in site.nodes}

        await load(rows, 1, op="replace")
        await eventually(lambda: held_bytes() == {LEAST_RESERVE_BYTES})
        await site.settled()
        failpoints.arm(Faults(levels={"disk.full": 1}))
        if not stuck:
            await rows.store.reserves.release_where_full(routine=True)
        await rows.seal("d", "routine")
        await eventually(lambda: LEAST_RESERVE_BYTES not in held_bytes())
        assert held_bytes() == {LEAST_RESERVE_BYTES // 2}
        await rows.put("d", "erasure", Batch.erasing(["user-1"]))
        await eventually(lambda: held_bytes() == {0})


@pytest.mark.parametrize("used_up", [False, True])
def test_a_restart_takes_the_reserve_s_second_half_only_if_the_first_is_used_up(
    at_a_site, monkeypatch, used_up
):
    monkeypatch.setattr(Reserves, "fit_to", lambda *_: None)
    monkeypatch.setattr("farspan.rows.storage.reserve.DEAF_LOOKS", 1 if used_up else 60)

    @at_a_site
    async def story(site, rows):
        reserves = [reserve_of(site.data_dir(node)) for node in site.nodes]
        await load(rows, 1, op="replace")
        await eventually(lambda: all(r._held_bytes() == LEAST_RESERVE_BYTES for r in reserves))
        await asyncio.gather(*map(site.stop, site.nodes))
        failpoints.arm(Faults(levels={"disk.full": 1}))
        for reserve in reserves * used_up:
            os.truncate(reserve._path, LEAST_RESERVE_BYTES // 2)
        await site.restart(*site.nodes)
        assert {r._held_bytes() for r in reserves} == {0 if used_up else LEAST_RESERVE_BYTES // 2}
        await site.services["n0"].put("d", "erasure", Batch.erasing(["user-1"]))


@pytest.mark.parametrize("epoch", [0, 700], ids=["old disk", "lost past"])
def test_a_disk_that_is_put_back_has_no_erased_row_once_its_node_is_ready(at_a_site, epoch):
    async def story(site, rows):
        await rows.catalogues.set_width("d", 3)
        await rows.put("d", "b", one("forget-me"))
        file, (path, _) = only_file(site, rows)
        node, content = next(iter(file.copies)), path.read_bytes()
        await rows.put("d", "erasure", Batch.erasing(["forget-me"]), 0)
        await eventually(lambda: rows.holdings("d").erasures[0].done)
        await site.stop(node)
        (path := path.with_name(f"{epoch}{path.name[1:]}")).write_bytes(content)
        await site.restart(node)
        await eventually(lambda: not site.services[node].sweeper.chore())
        assert not path.exists()

    at_a_site(story, epoch_s=3600)


def test_a_large_reserve_is_kept_from_new_rows_but_serves_a_rewrite(at_a_site, monkeypatch):
    async def story(site, rows):
        await load(rows, 1, op="replace")
        monkeypatch.setattr(Reserves, "fit_to", lambda *_: None)
        for node in site.nodes:
            await eventually((site.data_dir(node) / "reserve").exists)
            reserve_of(site.data_dir(node)).wanted_bytes = 2**60
        with pytest.raises(Unavailable, match="No space left"):
            await rows.put("d", "more", one("u"))
        await rows.put("d", "erasure", Batch.erasing(["user-1"]), 0)
        await eventually(lambda: rows.holdings("d").erasures[0].done)

    at_a_site(story)
