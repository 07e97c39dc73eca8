"""Loading something again gives the right rows, or says why not."""

import asyncio
from contextlib import nullcontext
from datetime import UTC, datetime, timedelta
from functools import partialmethod
from itertools import count

import numpy as np
import pyarrow as pa
import pytest
import scipy.sparse as sp
from deltalake import DeltaTable, write_deltalake

from farspan.client.loading import ingest
from farspan.client.rows import RowsClient
from farspan.errors import BadInput, Conflict, Unavailable
from farspan.inputs import staging, tables
from farspan.rows import waiting
from farspan.rows.api import RowShard
from farspan.rows.batch import WAITING, Batch
from farspan.rows.commands.upkeep import Forget
from farspan.rows.intake import Intake
from tests.rows.support import disks_with, hash_of, quick_service, snapshot
from tests.support.site import Cluster, eventually

LINES = [(f"u{n}", item, n % 3 + 1) for n in range(200) for item in "abc"[n % 2 :]]
TODAY = datetime.now(UTC).date()
YESTERDAY = TODAY - timedelta(1)


class Site:
    """Dataset d, from the thread of a loader."""

    def __init__(self, site, loop):
        self.site, self.loop, self.jobs = site, loop, count()
        self.service = next(iter(site.services.values()))
        self.connection = site.connect("loader")
        self.client = RowsClient(self.connection)

    def call(self, work):
        return asyncio.run_coroutine_threadsafe(work, self.loop).result()

    def load(self, lines, **options):
        users, items, values = zip(*lines, strict=True) if lines else ([], [], [])
        table = pa.table({"user": users, "item": items, "value": values})
        return ingest(self.connection, "d", table, **options)

    def crash(self, lines, **options):
        def crash(stage, share):
            if stage == "saving" and share > 0.3:
                raise Unavailable("the loader died")

        with pytest.raises(Unavailable):
            self.load(lines, on_progress=crash, **options)

    def cut(self):
        return self.call(self.service.cut("d", None, f"job-{next(self.jobs)}"))

    def differs_from(self, cut):
        self.call(self.service.host.log.sync())
        return self.call(self.service.differs_from(cut))

    def check(self, lines, cut=None):
        """An item of None is a row without entries."""
        named = self.client.dataset("d").catalogue_digest
        column, rows = self.client.catalogue("d").index if named else int, {}
        for user, item, value in lines:
            row = rows.setdefault(hash_of(user), {})
            if item is not None:
                row[column(item)] = row.get(column(item), 0) + value
        assert self.call(snapshot(self.service, cut or self.cut())) == rows


@pytest.fixture
def at_a_site(tmp_path, monkeypatch):
    monkeypatch.setattr(staging, "BATCH_BYTES", 1500)
    monkeypatch.setattr(tables, "CHUNK_ENTRIES", 150)

    def run(story):
        async def main():
            async with Cluster(tmp_path, quick_service()) as cluster:
                await asyncio.to_thread(story, Site(cluster.site, asyncio.get_running_loop()))

        asyncio.run(main())

    return run


@pytest.mark.parametrize("load_id", [None, "monday"], ids=["unnamed", "named"])
def test_an_addition_counts_once_in_any_order_and_as_items_come(at_a_site, load_id):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", items=["a"])
        options = {"op": "add", "load_id": load_id}
        shuffled = [LINES[at] for at in np.random.default_rng(0).permutation(len(LINES))]
        site.crash(LINES, unknown_items="skip", **options)
        site.client.add_items("d", ["c"])
        loaded = site.load(shuffled, unknown_items="skip", **options)
        assert 0 < loaded.batches_found < loaded.batches and loaded.left_out == {"b": 200}
        site.check([line for line in LINES if line[1] != "b"])
        loaded = site.load(LINES[::-1], unknown_items="add", **options)
        assert (loaded.batches_found, loaded.entries) == (loaded.batches, len(LINES))
        site.check(LINES)


def test_an_addition_that_has_grown_is_refused(at_a_site, tmp_path):
    @at_a_site
    def story(site):
        def add(path):
            return ingest(site.connection, "d", tmp_path / path, op="add")

        def commit(user, mode):
            write_deltalake(tmp_path / "t", pa.table({"user": [user], "item": ["a"]}), mode=mode)

        site.client.create_dataset("d", items=["a"])
        (tmp_path / "night").mkdir()
        (tmp_path / "night/0.csv").write_text("user,item\nearly,a\n")
        add("night")
        (tmp_path / "night/1.csv").write_text("user,item\nlate,a\n")
        with pytest.raises(Conflict, match="name only what is new"):
            add("night")
        add("night/1.csv")
        for lines in range(3, 6):
            (tmp_path / "log.csv").write_text("user,item\n" + "log,a\n" * lines)
            with pytest.raises(Conflict) if lines > 3 else nullcontext():
                add("log.csv")
        commit("u", "append"), commit("v", "append"), add("t")
        DeltaTable(tmp_path / "t").optimize.compact()
        assert add("t").batches_found == 1
        commit("w", "append")
        with pytest.raises(Conflict, match="an earlier version of one"):
            add("t")
        commit("x", "overwrite"), add("t")
        site.check(
            [(user, "a", 1) for user in ("early", "late", "log", "log", "log", "u", "v", "x")]
        )


def test_loads_from_before_the_site_recorded_them_count_once(at_a_site):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", items=["a", "b"])
        for batch_id in "d480197c287a20221979d419320e84e6.0:0", "night:0":
            site.client.put("d", batch_id, Batch(["u"], [0, 1], [0], [2], "add"))
        for load_id in None, "night":
            assert site.load([("u", "a", 2)], op="add", load_id=load_id).batches_found == 1
        with pytest.raises(Conflict):
            site.load([("u", "b", 2)], op="add", load_id="night")
        site.check([("u", "a", 4)])
        site.client.put("d", "plain:0", Batch(["v"], [0, 1], [0], [1]))
        assert not site.load([("v", "a", 1)], load_id="plain", correct=True).corrected
        with pytest.raises(Conflict, match="give the load another --id"):  # it may be a program's
            site.load([("w", "a", 1)], load_id="plain", correct=True)
        site.check([("u", "a", 4), ("v", "a", 1)])
        site.client.put("d", "last:0", Batch(["x"], [0, 1], [0], [1]))
        site.client.erase("d", ["x"])
        assert site.load([("x", "a", 1)]).erased_rows == 1


def test_waiting_entries_share_the_fate_of_their_rows(at_a_site):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", items=["a"])
        lines = [(user, "new", 2) for user in ("kept", "replaced", "erased", "summed")]
        site.load([*lines, ("kept", "never", 1), ("kept", "a", 1)], unknown_items="skip")
        site.load([("replaced", "a", 7)])
        site.client.erase("d", ["erased"])
        before, known = site.cut(), [("kept", "a", 1), ("replaced", "a", 7)]
        for item in "other", "new":
            site.client.add_items("d", [item])
            assert site.differs_from(before) == (item == "new")
        site.load([("summed", "new", 0.1)], op="add")
        site.check([*known, ("kept", "new", 2), ("summed", "new", 2.1)])
        site.check([*known, ("summed", None, 0)], before)
        assert site.client.awaited_items("d") == ["never"]
        with pytest.raises(BadInput, match=f"column {WAITING}"):
            site.client.put("d", "stray", Batch(["u"], [0, 1], [WAITING], [1]))


def test_entries_wait_for_integer_columns(at_a_site):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 2)
        lines = [("u", 1, 1), ("u", 3, 1), ("u", 9, 1)]
        assert site.load(lines, unknown_items="skip").entries == 1
        site.client.widen("d", 4)
        site.check(lines[:2])


@pytest.mark.parametrize("seed", range(30))
def test_placing_waiting_entries_is_a_sum_of_matrices(seed):
    random = np.random.default_rng(seed)
    values = [[0, 1], [0, 0, 1, -1, 2**-30], [0, 0, 0, 0.1]][seed % 3]
    dense = random.choice(values, (6, 12)) * (random.random((6, 1)) < 0.8)
    columns, stored = random.permutation(9)[:5].astype(np.int32), sp.csr_array(dense)
    indices = np.where(stored.indices < 7, stored.indices, stored.indices - 7 + WAITING)
    data = stored.data if seed % 3 else np.broadcast_to(np.float32(1), stored.nnz)
    shard = RowShard(np.arange(6), stored.indptr.astype(np.int64), indices, data)
    _, indptr, indices, data = waiting.place(shard, columns, 7)
    right = dense[:, :7].astype(float)
    right[:, columns[columns < 7]] += dense[:, 7:][:, columns < 7]
    right = sp.csr_array(right)
    for found, wanted in (indptr, right.indptr), (indices, right.indices), (data, right.data):
        assert found.tolist() == wanted.tolist()


def test_a_corrected_export_takes_the_place_of_its_day(at_a_site):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", items=["a", "b", "c"], window_days=5)
        night = {"day": YESTERDAY, "load_id": "night"}
        site.load([("u1", "a", 99), ("test user", "a", 1)], **night)
        site.load(today := [("u1", "b", 1)], day=TODAY)
        with pytest.raises(Conflict, match="--correct"):
            site.load(LINES, **night)
        site.crash(LINES, correct=True, **night)
        assert site.load(LINES, correct=True, **night).batches_found
        site.check(LINES + today)
        cut = site.cut()
        site.load(LINES, correct=True, **night)
        assert not site.differs_from(cut)
        site.load([("from elsewhere", "a", 1)], day=YESTERDAY)
        with pytest.raises(Conflict, match="would undo batch"):
            site.load(LINES[:9], correct=True, **night)
        site.load(LINES[:9], day=YESTERDAY, full=True)
        site.load(LINES[:9], correct=True, **night)
        site.check(LINES[:9] + today)


def test_a_correction_without_a_day_puts_back_the_rows_that_it_lacks(at_a_site):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", items=["a", "b", "c"])
        night = {"load_id": "night", "correct": True}
        site.load(LINES)
        site.load([("u0", "a", 99), ("u1", "a", 99), ("test user", "a", 1)], **night)
        site.load([("u0", "a", 5), ("u2", "a", 99)], **night)
        site.load([("u0", "a", 6)], **night)
        site.check([("u0", "a", 6), *LINES[3:]])
        site.load([("test user", "b", 1)], **night)
        site.check([("test user", "b", 1), *LINES])
        site.call(site.service.store.table.propose(Forget("d", site.cut().cutoff_us, 0)))
        for service in site.site.services.values():  # as an earlier release would have left it
            site.call(service.host.log.sync())
            service.store.state.ledger("d").correctable = None
        with pytest.raises(Conflict, match="'test user', whose older versions are gone"):
            site.load([("u0", "a", 7)], **night)
        site.load([("u0", "a", 8)])
        with pytest.raises(Conflict, match="would undo batch"):
            site.load([("u0", "a", 9)], **night)


def test_only_rows_of_later_days_return_after_an_erasure(at_a_site):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", items=["a", "b"], window_days=5)
        lines, rest = [("forget-me", "a", 1), ("u", "a", 2)], [("u", "a", 2)]
        site.load(lines, day=YESTERDAY)
        first = site.client.put(
            "d", "b", batch := Batch(["forget-me"], [0, 1], [1], [1]), day=TODAY
        )
        site.client.erase("d", ["forget-me"], within_s=0)
        assert site.client.put("d", "b", batch, day=TODAY) == first
        assert site.load(lines, day=YESTERDAY).erased_rows == 1
        assert site.load(lines, day=TODAY, op="add").erased_rows == 1
        again = site.client.put("d", "c", batch, day=TODAY)
        assert site.client.put("d", "c", batch, day=TODAY) == again
        site.call(eventually(lambda: not disks_with(site.site, b"forget-me")))
        site.check(rest * 2)
        site.load(lines, day=TODAY + timedelta(1))
        site.check(rest * 2 + lines)


def test_content_from_before_an_erasure_does_not_bring_its_rows_back(at_a_site):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", items=["a", "b", "c"])
        site.crash(LINES)
        site.client.erase("d", [f"u{n}" for n in range(100)])
        for load_id in None, "again":
            assert site.load(LINES[::-1], load_id=load_id).erased_rows == 100
        site.check(LINES[250:])
        site.load([("u0", "a", 9)])
        site.check([("u0", "a", 9), *LINES[250:]])


@pytest.mark.parametrize("version", [1, 2])
def test_nor_does_content_from_before_the_site_recorded_loads(at_a_site, monkeypatch, version):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", items=["a"])
        with monkeypatch.context() as older_release:
            older_release.setattr(Intake, "_build", partialmethod(Intake._build, version=version))
            site.client.put("d", "night:0", Batch(["ann", "bo"], [0, 1, 2], [0, 0], [2, 3]))
        site.client.erase("d", ["ann"])
        site.load([("cy", "a", 1)])
        site.client.erase("d", ["cy"])
        for load_id in None, "again", "again", "night":
            loaded = site.load([("bo", "a", 3), ("ann", "a", 2)], load_id=load_id)
            assert loaded.erased_rows == (load_id != "night")
        site.check([("bo", "a", 3)])
        site.load([("ann", "a", 9)])
        site.check([("ann", "a", 9), ("bo", "a", 3)])


def test_an_erasure_that_overtakes_a_batch_still_covers_it(at_a_site, monkeypatch):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 2, window_days=5)
        store, save = site.service.store, site.service.store.save

        async def overtaken(*arguments, **options):
            monkeypatch.setattr(store, "save", save)
            await site.service.put("d", "erasure", Batch.erasing(["gone"]))
            return await save(*arguments, **options)

        monkeypatch.setattr(store, "save", overtaken)
        batch = Batch(["gone", "u"], [0, 1, 2], [0, 1], [1, 1])
        assert site.call(site.service.put("d", "late", batch, day=YESTERDAY)).erased_rows == 1
        site.check([("u", 1, 1)])


def test_a_late_export_does_not_replace_newer_rows(at_a_site):
    @at_a_site
    def story(site):
        first, late, newest = ({"load_id": f"n{n}", "as_of": f"2020-01-0{n}"} for n in (1, 2, 3))
        site.client.create_dataset("d", items=["a", "b", "c"])
        site.load([("typo", "a", 1)], as_of="2920-01-01")
        site.load([("u0", "a", 7)], **first)
        site.crash(LINES, **late)
        site.load([("u199", "c", 9)], **newest)
        before = site.cut()
        for options in (late, {"as_of": "2020-01-02"}):
            with pytest.raises(Conflict, match="would replace newer rows"):
                site.load(LINES, **options)
        assert site.load([("u0", "a", 7)], **first).batches_found == 1
        assert not site.differs_from(before)

        site.load(LINES, **late, any_day=True)
        site.load([("u199", "c", 9)])
        site.load(LINES, **late)
        older = [line for line in LINES if line[0] != "u199"]
        site.check([*older, ("u199", "c", 9), ("typo", "a", 1)])


def test_a_late_export_does_not_bring_an_erased_user_back(at_a_site):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", items=["a"])
        site.load([("ann", "a", 1)], as_of="2020-01-01")
        site.load([("ann", "a", 1)], op="erase")
        assert site.load([("ann", "a", 2), ("bo", "a", 3)], as_of="2020-01-02").erased_rows == 1
        site.check([("bo", "a", 3)])
        site.load([("ann", "a", 4)], as_of=TODAY + timedelta(2))
        site.check([("ann", "a", 4), ("bo", "a", 3)])
