"""Tiles that no job owns: what they outlast, what leaves them, and what they give way to."""

import asyncio
import shutil
from datetime import timedelta

import numpy as np
import pytest
import scipy.sparse as sp

from farspan.algorithm.layout import shard_count
from farspan.errors import Unavailable
from farspan.kernels import products
from farspan.kernels.patch import patched
from farspan.rows.batch import Batch
from farspan.rows.expiry import day_of
from farspan.runtime import lasting
from farspan.runtime.lasting import Content, Entry, Slot, TileCache
from farspan.runtime.scratch import Key, Scratch
from tests.kernels.test_patch import assert_same
from tests.rows.support import quick_service
from tests.rows.test_changes import night
from tests.rows.test_retention import noon, set_day, today  # noqa: F401
from tests.support.site import Cluster, eventually

COLUMNS, WIDTH, AMPLE_BYTES = 4000, 512, 2**30
SLOT = Slot("d", 0, 1)


def cache_of(host):
    folder = host.config.data_dir
    return TileCache(host, quick_service()(host), Scratch(folder / "scratch", folder / "tiles"))


def counts(keys, op="add", seed=0):
    picked = np.random.default_rng(seed).choice([0, 0, 0, 0, 1, 3], (len(keys), COLUMNS))
    return Batch.from_matrix(np.array(keys), sp.csr_array(picked.astype(np.float32)), op)


class Node:
    """One node's cache. Another node takes the loads."""

    def __init__(self, site):
        self.site, self.rows = site, site.services["n0"].rows
        self.folder, self.file_of = site.data_dir("n1") / "tiles", {}

    @property
    def cache(self):
        return self.site.services["n1"]

    def files(self):
        return set(self.folder.glob("*"))

    async def job(self, name, slot=SLOT):
        """Check and leave the tiles as a job would. Returns how many rows it has reused."""
        cache, cut = self.cache, await night(self.cache.rows, name)
        made = await cache.patched(slot, cut, WIDTH)
        rows, held = await cache.rows.folded(cut, *slot[1:])
        tiles = products.lay_out(*rows[1:], cut.columns, WIDTH)
        if made:
            assert_same(made.raw.tiles, tiles)
            assert made.raw.entries == len(rows.indices)
        cache.scratch.hold(key := Key(name, "tiles", 0), tiles, AMPLE_BYTES, bulk=True)
        content = Content(cut, cache.history(cut), made.held if made else held, len(rows.indices))
        cache.set(slot, Entry(content, key))
        before = self.files()
        cache.close(name)
        others = {file for other, file in self.file_of.items() if other != slot}
        await eventually(lambda: self.files() - before and self.files() & before <= others)
        (self.file_of[slot],) = self.files() - before
        return made.reused if made else 0

    async def erased(self):
        erasures = lambda: self.rows.holdings("d").erasures  # noqa: E731
        await eventually(lambda: all(each.done for each in erasures()))


@pytest.fixture
def run(tmp_path, monkeypatch):
    monkeypatch.setattr(lasting, "_TICK_S", 0.02)

    async def main(story, window_days):
        async with Cluster(tmp_path, cache_of) as cluster:
            node = Node(cluster.site)
            await node.rows.catalogues.set_width("d", COLUMNS, window_days)
            await node.rows.put("d", "first", counts(range(100)), day=window_days and today())
            await story(node)

    return lambda window_days=None: lambda story: asyncio.run(main(story, window_days))


@pytest.mark.parametrize(("window_days", "seed"), [(None, 0), (3, 1), (2, 2)])
def test_tiles_follow_a_random_history_through_restarts(run, window_days, seed):
    rng, reused = np.random.default_rng(seed), []

    @run(window_days)
    async def story(node):
        for step in range(12):
            set_day(step // 2)
            await node.rows.catalogues.set_width("d", COLUMNS + 50 * (step // 3), window_days)
            for age in 0, rng.integers(2):
                name, op = str(rng.integers(2**60)), str(rng.choice(["add", "add", "replace"]))
                batch = counts(rng.choice(130, 30, replace=False), op, step)
                day = window_days and today() - timedelta(int(age))
                full_from = name if window_days and op == "replace" and age else None
                await node.rows.put("d", name, batch, day=day, full_from=full_from)
            if rng.random() < 0.3:
                await node.rows.put("d", f"erase-{step}", Batch.erasing(rng.choice(130, 2)))
            if step % 4 == 3:
                await node.site.restart("n1")
                await node.site.settled()
            reused.append(await node.job(f"job-{step}"))

    assert np.count_nonzero(reused) > 7 and any(reused[3::4])


@pytest.mark.parametrize("window_days", [None, 2])
def test_tiles_follow_a_seal_so_that_its_job_reads_none(run, monkeypatch, window_days):
    @run(window_days)
    async def story(node):
        await node.job("first")
        cache, day = node.cache, window_days and today()
        await node.rows.put("d", "night", counts(range(90, 120)), day=day)
        await node.rows.seal("d", "night")
        await eventually(lambda: cache.kept_rows() == {"d": 120})
        cut = await night(cache.rows, "second")
        cache.open("second", "d")
        monkeypatch.setattr(lasting, "patched", None)
        made = await cache.patched(SLOT, cut, WIDTH, key=(key := Key("second", "tiles", 0)))
        rows, _ = await cache.rows.folded(cut, 0, 1)
        assert_same(cache.scratch.get(key), products.lay_out(*rows[1:], cut.columns, WIDTH))
        assert (made.reused, made.raw.entries) == (120, len(rows.indices))

        monkeypatch.setattr(lasting, "patched", patched)
        cache.close("second")
        await node.rows.put("d", "erase", Batch.erasing(np.arange(7)), 0)
        await node.erased()
        assert cache.kept_rows() == {"d": 113} and not cache.scratch.peek(key)


def test_tiles_do_not_follow_a_seal_past_the_cut_of_a_job_that_waits(run):
    @run()
    async def story(node):
        await node.job("first")
        await node.rows.put("d", "monday", counts(range(90, 110)))
        cut = await node.rows.cut("d", None, "waiting")
        await node.rows.put("d", "tuesday", counts(range(90, 120)))
        await node.rows.seal("d", "tuesday")
        await eventually(lambda: node.cache.kept_rows() == {"d": 110})
        assert not await node.cache._prepare()
        assert (await node.cache.patched(SLOT, cut, WIDTH)).reused == 110
        await node.rows.release("waiting")
        await eventually(lambda: node.cache.kept_rows() == {"d": 120})


def test_tiles_that_cannot_follow_a_seal_stay_for_the_job(run, monkeypatch):
    @run()
    async def story(node):
        async def unavailable(*asked):
            tries.append(asked)
            raise Unavailable("a node is down")

        await node.job("first")
        tries, change = [], node.cache.rows.change
        monkeypatch.setattr(node.cache.rows, "change", unavailable)
        await node.rows.put("d", "night", counts(range(90, 120)))
        await node.rows.seal("d", "night")
        await eventually(lambda: tries)
        assert not await node.cache._prepare() and len(tries) == 1
        monkeypatch.setattr(node.cache.rows, "change", change)
        node.cache.open("second", "d")
        assert await node.job("second") == 100


def test_a_day_leaves_the_tiles_before_it_expires_and_with_no_job(run):
    @run(2)
    async def story(node):
        await node.rows.put("d", "old", counts(range(90, 110)), day=today() - timedelta(2))
        await node.job("first")
        before = node.files()
        assert node.cache.kept_rows() == {"d": 110}
        set_day(1.45)
        await eventually(lambda: node.files() and not node.files() & before)
        assert node.cache.kept_rows() == {"d": 100}
        set_day(2)
        await eventually(lambda: node.rows.store.state.ledger("d").expired)
        assert await node.job("next") == 100


def test_a_clock_that_leaps_by_days_does_not_empty_the_tiles(run, monkeypatch):
    @run(2)
    async def story(node):
        await node.job("first")
        monkeypatch.setattr(lasting, "day_of", lambda time_us: day_of(time_us) + timedelta(5))
        await node.cache._confirm()
        assert await node.job("next") == 100


@pytest.mark.parametrize("window_days", [None, 2])
@pytest.mark.parametrize("down", [False, True])
def test_a_node_sheds_erased_rows_before_it_confirms(run, monkeypatch, window_days, down):
    @run(window_days)
    async def story(node):
        await node.job("first")
        before = node.files()
        monkeypatch.setattr(lasting, "_TICK_S", 3600)
        await (node.site.stop if down else node.site.restart)("n1")
        await node.rows.put("d", "erase", Batch.erasing(np.arange(7)), 0)
        if down:
            await eventually(lambda: node.rows.holdings("d").erasures[0].rewritten)
            await node.site.start("n1")
        await node.erased()
        assert not node.files() & before and node.cache.kept_rows() == {"d": 93}


def test_no_erasure_is_done_while_a_second_disk_is_missing_or_has_the_rows(run, caplog):
    @run()
    async def story(node):
        await node.job("first")
        await node.site.stop("n1")
        away, mount = (node.folder.parent.with_name(name) for name in ("unmounted", "second disk"))
        node.folder.rename(away)
        node.folder.symlink_to(mount)
        await node.site.restart("n1")
        await node.rows.put("d", "erase", Batch.erasing(np.arange(7)), 0)
        await eventually(lambda: "second disk, which is missing" in caplog.text)
        assert "n1" in node.rows.holdings("d").erasures[0].waiting_for
        away.rename(mount)
        await node.erased()
        assert not node.files()


@pytest.mark.parametrize("event", ["expiry", "deletion", "erasure"])
def test_tiles_of_an_old_disk_go_at_the_start(run, tmp_path, event):
    @run(2)
    async def story(node):
        await node.job("first")
        before, old_disk = node.files(), shutil.copytree(node.folder, tmp_path / "old")
        if event == "expiry":
            set_day(3)
            await node.rows.expire("d", today() - timedelta(3))
        elif event == "deletion":
            await node.rows.delete("d", 1, id=node.rows.dataset("d").id)
        else:
            await node.rows.put("d", "erase", Batch.erasing(np.arange(7)), 0)
            await node.erased()
        await eventually(lambda: not node.files() & before)
        await node.site.stop("n1")
        shutil.copytree(old_disk, node.folder, dirs_exist_ok=True)
        await node.site.start("n1")
        await eventually(lambda: not node.cache.chore())
        assert not node.files() & before


def test_tiles_with_a_load_that_the_site_has_lost_are_not_used(run):
    """As after a restore. The cut's time alone would not show it."""

    @run()
    async def story(node):
        await node.rows.put("d", "lost", counts(range(5)))
        await node.job("first")
        cut = await night(node.cache.rows, "next")
        assert await node.cache.patched(SLOT, cut, WIDTH)
        del node.cache.rows.store.state.ledger("d").receipts["lost"]
        assert not await node.cache.patched(SLOT, cut, WIDTH)
        await eventually(lambda: not node.files())


@pytest.mark.parametrize("place", [1000, -30])
def test_tiles_that_were_damaged_while_the_node_was_down_are_made_again(run, place):
    @run()
    async def story(node):
        await node.job("first")
        await node.site.stop("n1")
        np.memmap(*node.files(), np.uint8)[place] ^= 1
        await node.site.start("n1")
        await node.site.settled()
        assert [await node.job("second"), await node.job("third")] == [0, 100]


def test_damage_to_one_shard_s_tiles_spares_the_others(run):
    @run()
    async def story(node):
        slots = [Slot("d", index, 4) for index in range(4)]
        for number, slot in enumerate(slots):
            await node.job(f"first-{number}", slot)
        await node.site.stop("n1")
        np.memmap(node.file_of[slots[0]], np.uint8)[-30] ^= 1  # it starts with mere padding
        await node.site.start("n1")
        await node.site.settled()
        cut = await night(node.rows, "sizes")
        sizes = [len((await node.rows.shard(cut, *slot[1:])).key_hashes) for slot in slots]
        reused = [await node.job(f"next-{number}", slot) for number, slot in enumerate(slots)]
        assert reused == [0, *sizes[1:]]


def test_tiles_leave_the_memory_only_for_jobs_that_cannot_use_them(run):
    @run()
    async def story(node):
        await node.job("first")
        cache, state = node.cache, [np.zeros(2**20, np.uint8)]
        cache.open("same", "d")
        assert not cache.scratch.hold(Key("same", "state", 0), state, 2**20 + 2**16)
        cache.close("same")
        assert cache.scratch.hold(Key("other", "state", 0), state, 2**20 + 2**16)
        assert await node.job("next") == 100


def test_the_guess_at_the_shards_counts_a_row_once(run, monkeypatch):
    monkeypatch.setattr(lasting, "shard_count", lambda rows, *_: shard_count(rows * 2**6, 0, 0))

    @run(30)
    async def story(node):
        again = Batch.from_matrix(np.arange(2900), sp.csr_array(np.ones((2900, 1))))
        for age in range(1, 30):
            await node.rows.put("d", str(age), again, day=today() - timedelta(age))
        cut = await night(node.cache.rows, "job")
        assert lasting.shard_count(*node.cache.rows.size_bound(cut)) == 128
        assert await node.cache.likely_shards(cut) == 4


def test_a_doubtful_guess_at_the_shards_reads_much_but_holds_little(run, monkeypatch):
    """These rows lie on the border between 256 shards and 512."""
    monkeypatch.setattr(lasting, "shard_count", lambda rows, *_: shard_count(rows * 2**10, 0, 0))

    @run(30)
    async def story(node):
        async def noting(*shard):
            rows, held = await folded(*shard)
            samples.append(rows.key_hashes)
            return rows, held

        batch = Batch.from_matrix(np.arange(2**14), sp.csr_array(np.ones((2**14, 1))))
        await node.rows.put("d", "all", batch, day=today() - timedelta(1))
        cut, folded, samples = await night(node.cache.rows, "job"), node.cache.rows.folded, []
        monkeypatch.setattr(node.cache.rows, "folded", noting)
        assert await node.cache.likely_shards(cut) in (256, 512)
        read = np.concatenate(samples)
        assert len(set(read)) == len(read) > 2**14 / 20
        assert max(map(len, samples)) < 2**14 / 256
