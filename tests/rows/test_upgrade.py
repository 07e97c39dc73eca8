"""One entry converts what an earlier release kept of loads and erasures."""

import asyncio
from datetime import timedelta

import pytest
from msgspec.structs import replace

from farspan import failpoints
from farspan.errors import Conflict, NotReady, Unavailable
from farspan.rows.api import BUCKETS, Receipt
from farspan.rows.batch import Batch
from farspan.rows.commands import batches
from farspan.rows.legacy import state as former
from farspan.rows.legacy import upgrader
from farspan.rows.legacy.batches import Record
from farspan.rows.legacy.loads import Begin
from farspan.rows.legacy.upgrader import Upgrader
from farspan.rows.segments import segment
from farspan.rows.table import erasures
from farspan.rows.writing.intake import Kept
from tests.rows.support import (
    COLUMNS,
    destroy,
    expected_fold,
    hash_of,
    present,
    request_for,
    rows_like,
    run_load,
)
from tests.rows.test_loads import fold_all
from tests.rows.test_retention import DAY_S, noon, one, set_day, today  # noqa: F401
from tests.support.site import eventually


class Earlier:
    """Logs entries as 0.4.0 did."""

    def __init__(self, rows):
        self.rows = rows

    async def put(self, batch_id, batch, day=None, marks=True):
        saved, now_us = await self.rows._intake.save(Kept(batch)), failpoints.now_us()
        own = erasures.packed(erasures.marks_of(segment.hash_keys(batch.keys)))
        bars = [former.Erased(0, today(), own, batch_id)] if batch.op == "erase" and marks else []
        counts = saved.rows, saved.entries, now_us, 30 * DAY_S * 10**6
        record = Record("d", batch_id, batch.op, saved.file, *counts, day=day, site_us=now_us)
        return await self.rows.store.table.propose(replace(record, bars=(*bars,)), Receipt)

    async def load(self, whole, parts, count=None, seal=None, **fields):
        """Begin a load of `count` batches, and send these."""
        bounds, content = [*range(count or len(parts)), BUCKETS], request_for(whole).content
        request = former.LoadRequest(op=whole.op, content=content, bounds=bounds, columns=COLUMNS)
        begin = Begin("d", replace(request, **fields), None, former.Intent(seal=seal), today())
        load = await self.rows.store.table.propose(begin, former.Load)
        for number, part in enumerate(parts):
            await self.put(f"{load.id}:{number}", part, load.day)
        return load


@pytest.fixture(autouse=True)
def _upgrade_only_when_needed(monkeypatch):
    lead = Upgrader._lead

    async def later(self):
        await self._log.until(lambda: self._store.state.upgraded)
        await lead(self)

    monkeypatch.setattr(Upgrader, "_lead", later)


def test_a_finished_load_keeps_its_id_and_its_lines(with_dataset):
    whole, parts = rows_like("add", ann=0, bo=1), [one("ann", 0, "add"), one("bo", 1, "add")]

    @with_dataset
    async def story(site, rows):
        await Earlier(rows).load(whole, parts, name="night")
        await Earlier(rows).put("event", one("cy"))
        assert (await run_load(rows, whole, id="night")).rows == 2
        with pytest.raises(Conflict, match="had other lines"):
            await run_load(rows, parts[0], id="night")
        with pytest.raises(Conflict, match="have followed it"):
            await run_load(rows, parts[0], id="night", correct=True)
        with pytest.raises(Unavailable, match="being upgraded"):
            await Earlier(rows).put("late", one("di"))
        assert await present(rows) == expected_fold([whole, one("cy")])


@pytest.mark.parametrize("op", ["replace", "add"])
def test_the_newest_load_can_still_be_corrected_and_revives_no_erased_row(with_dataset, op):
    @with_dataset
    async def story(site, rows):
        old, parts = Earlier(rows), [one("ann", 1, op), one("bo", 1, op)]
        await old.put("base", rows_like(ann=0, bo=0))
        await old.load(rows_like(op, ann=1, bo=1), parts[:1], 2, name="night")
        await old.put("erasure", Batch.erasing(["bo"]))
        await old.put("night:1", parts[1])  # a newer line, by the old rules
        await fold_all(rows)
        await run_load(rows, one("cy"), id="night", correct=True)
        assert await present(rows) == expected_fold([rows_like(ann=0, cy=0)])
        await fold_all(rows)
        assert await present(rows) == expected_fold([rows_like(ann=0, cy=0)])


@pytest.mark.parametrize("window_days", [None, 5])
@pytest.mark.parametrize("name", ["night", None])
def test_the_rerun_of_a_half_done_addition_counts_each_line_once(with_dataset, window_days, name):
    whole = rows_like("add", ann=0, bo=1)

    async def story(site, rows):
        day = today() if window_days else None
        await Earlier(rows).load(whole, [one("ann", 0, "add")], 2, "night", name=name, day=day)
        for again in False, True:
            await rows.loads("d")
            assert bool(rows.sealed("d", "night")) == again
            await run_load(rows, whole, id="night", day=day, seal="night")
            assert await present(rows) == expected_fold([whole])

    with_dataset(story, window_days)


@pytest.mark.parametrize("op", ["replace", "add"])
def test_a_half_done_load_that_others_followed_is_never_added_twice(with_dataset, op):
    whole = rows_like(op, ann=0, bo=1)

    @with_dataset
    async def story(site, rows):
        await Earlier(rows).load(whole, [one("ann", 0, op)], 2, name="night")
        await Earlier(rows).put("event", one("cy"))
        if op == "replace":
            await run_load(rows, whole, id="night")
            assert await present(rows) == expected_fold([whole, one("cy")])
            return
        for load_id in "night", "another":
            with pytest.raises(Conflict, match="with --op replace"):
                await run_load(rows, whole, id=load_id)


@pytest.mark.parametrize("window_days", [None, 9])
def test_erased_keys_are_barred_unless_they_had_come_back(with_dataset, window_days):
    both = rows_like(ann=1, bo=1)

    async def story(site, rows):
        old, erased_on = Earlier(rows), today()
        await old.put("erasure", Batch.erasing(["ann", "bo"]))
        set_day(2)
        await old.put("back", one("ann"), today() if window_days else None)
        for days, count in (0, 0), (1, 1), (2, 1):
            dated = {"day" if window_days else "as_of": erased_on + timedelta(days)}
            assert (await run_load(rows, both, **dated)).rows == count
        assert list(await present(rows)) == [hash_of("ann")]

    with_dataset(story, window_days)


def test_loads_wait_for_the_search_but_an_erasure_does_not_and_stays(with_dataset, monkeypatch):
    search, found, opened = Upgrader._with_rows, asyncio.Event(), asyncio.Event()

    async def gated(*arguments):
        marks = await search(*arguments)
        found.set()
        await opened.wait()
        return marks

    monkeypatch.setattr(Upgrader, "_with_rows", gated)
    monkeypatch.setattr(upgrader, "SEARCH_WAIT_S", 0.01)

    @with_dataset
    async def story(site, rows):
        await Earlier(rows).put("erasure", Batch.erasing(["ann"]))
        await Earlier(rows).put("back", one("ann"))
        with pytest.raises(NotReady, match="who have come back"):
            await run_load(rows, one("bo"))
        await found.wait()
        await rows.put("d", "again", Batch.erasing(["ann"]))
        opened.set()
        await eventually(lambda: not rows.store.state.ledger("d").erased)
        assert (await run_load(rows, one("ann"), as_of=today() + timedelta(1))).erased_rows == 1


def test_a_lost_file_does_not_keep_its_own_repair_waiting(with_dataset):
    @with_dataset
    async def story(site, rows):
        await Earlier(rows).load(one("bo"), [one("bo")], name="night")
        destroy(site, *rows.store.state.files.values())
        await Earlier(rows).put("erasure", Batch.erasing(["ann"]))
        await eventually(lambda: rows.holdings("d").unreadable)
        await rows.loads("d")
        await eventually(lambda: not rows.store.state.ledger("d").erased)
        assert rows.holdings("d").loads_to_send == ["night"]
        await run_load(rows, one("bo"), id="night")
        assert await present(rows) == expected_fold([one("bo")])


def test_a_programs_batch_whose_id_looks_like_a_loads_still_loads_once(with_dataset, monkeypatch):
    monkeypatch.setattr(batches, "KEPT_RECEIPTS", 1)

    @with_dataset
    async def story(site, rows):
        for batch_id in "early:0", "late:0":
            await Earlier(rows).put(batch_id, one("ann", op="add"))
        for batch_id in "new", "early:0", "late:0":
            await rows.put("d", batch_id, one("ann", op="add"))
        assert await present(rows) == {hash_of("ann"): {0: 3}}


def test_an_erasure_without_marks_bars_its_keys_once_it_is_repeated(with_dataset):
    @with_dataset
    async def story(site, rows):
        await Earlier(rows).put("erasure", ann := Batch.erasing(["ann"]), marks=False)
        assert await rows.put("d", "erasure", ann) == await rows.put("d", "erasure", ann)
        assert (await run_load(rows, one("ann"))).erased_rows == 1


def test_a_dataset_that_may_hide_an_erased_row_is_compacted_again(with_dataset):
    @with_dataset
    async def story(site, rows):
        receipt = await Earlier(rows).put("end", one("ann"))
        await asyncio.gather(*(host.log.sync() for host in site.hosts.values()))
        for each in site.services.values():  # as the first releases' compactions left it
            ledger = each.store.state.ledger("d")
            ledger.tracked, ledger.full_loads = False, [replace(receipt, full_since_us=1)]
            ledger.horizon_us = ledger.erased_us = receipt.time_us
            ledger.compacted = (receipt.time_us, receipt.time_us)
        files = set(rows.store.state.files)
        await rows.loads("d")
        await eventually(lambda: files.isdisjoint(rows.store.state.files))
