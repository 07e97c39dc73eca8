"""A lost change is settled only by one with the same effect, or by the admin's waiver."""

import asyncio
import shutil
import time
from datetime import UTC, date, datetime, timedelta

import pyarrow as pa
import pytest

from farspan import Client
from farspan.errors import Conflict
from farspan.jobs import change_memory, changes, node_keys, notes, stand_ins
from farspan.jobs.api import Resume
from farspan.jobs.change_memory import BATCHES, LOADS
from farspan.rows.api import Dataset, Quarantine
from farspan.rows.batch import Batch
from farspan.rows.state import Ledger
from farspan.steady import Span
from tests.backup.conftest import store  # noqa: F401
from tests.backup.staged import backups, wipe
from tests.jobs.stage import Blocking, on_stage
from tests.jobs.test_lost_erasures import lose, resume
from tests.jobs.test_lost_loads import kept, load, noted, patient, refused  # noqa: F401
from tests.support.site import eventually

TODAY = datetime.now(UTC).date()


async def listed(stage):
    with pytest.raises(Conflict) as refusal:
        await resume(stage)
    return str(refusal.value)


async def rows_at_b(stage):
    return (await stage.commit("j")).solution.rows - 2


@on_stage()
async def test_a_load_is_listed_with_its_options_and_is_not_repeated_without_full(stage):
    await stage.back_up("b")
    await load(stage, "monday", "u", full=True, as_of=TODAY, allow_drop=True)
    await load(stage, "late", "v", op="add", as_of=TODAY, any_day=True)
    await lose(stage)
    text = await listed(stage)
    assert f"(with --full --as-of {TODAY})" in text
    assert f"(with --op add --as-of {TODAY} --any-day)" in text
    await load(stage, "monday", "u", replay=True)
    assert "under a new id" in await listed(stage)
    await load(stage, "again", "u", full=True, replay=True, allow_drop=True)
    await load(stage, "late", "v", op="add", replay=True)
    await resume(stage)
    assert await rows_at_b(stage) == 2


@on_stage()
async def test_other_lines_under_the_old_id_are_no_repeat_unless_they_lack_erased_users(stage):
    await stage.back_up("b")
    await load(stage, "monday", "u", "v")
    await load(stage, "tuesday", "w", "erased")
    await stage.rows["b"].erase("d", ["erased"], batch_id="gdpr")
    await lose(stage)
    assert "(before gdpr)" in await listed(stage)
    await load(stage, "monday", "x", "y", replay=True)
    await stage.rows["b"].erase("d", ["erased"], batch_id="gdpr")
    await refused(stage, "load monday", "load tuesday")
    await load(stage, "monday", "u", "v", replay=True, correct=True, allow_drop=True)
    await load(stage, "tuesday", "w", replay=True)
    await resume(stage)
    assert await rows_at_b(stage) == 4


@pytest.mark.parametrize("full", [False, True])
@on_stage()
async def test_a_repeat_does_not_count_if_an_older_load_came_after_it(stage, full):
    await stage.back_up("b")
    await load(stage, "monday", "u", "v", full=full, allow_drop=True)
    await load(stage, "tuesday", "u")
    await lose(stage)
    await load(stage, "tuesday", "u", replay=True)
    await load(stage, "monday", "u", "v", full=full, replay=True, allow_drop=True)
    await refused(stage, "load tuesday")
    await load(stage, "anew", "u", replay=True)
    await resume(stage)


@on_stage()
async def test_a_full_load_is_asked_for_again_if_what_it_dropped_is_back(stage):
    await stage.back_up("b")
    await load(stage, "monday", "gone")
    await load(stage, "tuesday", "u", full=True, allow_drop=True)
    await lose(stage)
    await load(stage, "tuesday", "u", full=True, replay=True, allow_drop=True)
    await load(stage, "monday", "gone", replay=True)
    await refused(stage, "load tuesday")
    await load(stage, "anew", "u", full=True, replay=True, allow_drop=True)
    await resume(stage)
    assert await rows_at_b(stage) == 1


@on_stage()
async def test_one_addition_stands_in_for_only_one(stage):
    await stage.back_up("b")
    for name in "ab":
        await load(stage, name, "u", op="add", again=True)
    await lose(stage)
    assert "(with --op add --again)" in await listed(stage)
    await load(stage, "other", "u", op="add", replay=True)
    await refused(stage, "load b")


@on_stage()
async def test_a_second_loss_during_the_repeats_asks_for_each_change_once_and_in_order(stage):
    await stage.back_up("b")
    for name in "ab":
        await load(stage, name, "u", op="add", again=True)
    await load(stage, "c", "u")
    await lose(stage)
    await load(stage, "other", "u", op="add", replay=True)
    await lose_again(stage)
    await refused(stage, "load a", "load b", "load c")


@on_stage()
async def test_a_lost_repeat_is_not_asked_for_if_the_next_restore_has_its_original(stage, store):  # noqa: F811
    older = (await backups(stage, "b").back_up(store)).backup
    await load(stage, "monday", "u")
    await backups(stage, "b").back_up(store)
    await load(stage, "tuesday", "u", "v")
    await wipe(stage, "b")
    await backups(stage, "b").restore(store, backup=older.name)
    await refused(stage, "load monday", "load tuesday")
    await load(stage, "monday", "u", replay=True)
    await wipe(stage, "b")
    await backups(stage, "b").restore(store)
    await refused(stage, "load tuesday")


@on_stage()
async def test_a_readmission_is_listed_with_purged_and_does_not_count_without(stage):
    rows = stage.rows["b"]
    await rows.erase("d", ["ann"])
    await stage.back_up("b")
    await rows.readmit("d", ["ann"], TODAY, "back", purged=True)
    await load(stage, "all", "ann", "bo", as_of=TODAY)
    await lose(stage)
    assert "Z (with --purged). Send" in await listed(stage)
    await rows.readmit("d", ["ann"], TODAY, "back")
    await load(stage, "all", "ann", "bo", as_of=TODAY, replay=True)
    await refused(stage, f"readmission back from {TODAY}")
    await rows.readmit("d", ["ann"], TODAY, "purged", purged=True)
    await refused(stage, "load all")
    await load(stage, "anew", "ann", "bo", as_of=TODAY, replay=True)
    await resume(stage)
    assert await rows_at_b(stage) == 3


@on_stage()
async def test_a_readmission_is_asked_for_though_equal_ones_precede_and_follow_its_load(stage):
    rows, yesterday = stage.rows["b"], TODAY - timedelta(1)
    await rows.erase("d", ["ann"])
    for name, day in ("first", TODAY), ("earlier", yesterday):
        await rows.readmit("d", ["ann"], day, name, purged=True)
    await stage.back_up("b")
    await rows.readmit("d", ["ann"], TODAY, "second", purged=True)
    await load(stage, "all", "ann", "bo", as_of=yesterday)
    await rows.readmit("d", ["ann"], TODAY, "third", purged=True)
    await lose(stage)
    assert "dataset d: readmission second from" in await listed(stage)


@on_stage()
async def test_a_load_that_is_repeated_after_a_later_readmission_brings_no_lines_back(stage):
    rows = stage.rows["b"]
    await stage.back_up("b")
    await load(stage, "old", "ann", as_of=TODAY)
    for _ in range(2):
        await rows.erase("d", ["ann"], batch_id="gdpr")
        await rows.readmit("d", ["ann"], TODAY, "back", purged=True)
        if not stage.table("b").history.losses:
            await lose(stage)
    await load(stage, "old", "ann", as_of=TODAY, replay=True)
    await refused(stage, "load old")


@on_stage()
async def test_a_correction_to_no_lines_needs_only_the_load_to_be_gone(stage):
    empty = pa.table({"user": pa.array([], pa.string()), "item": pa.array([], pa.int64())})
    ingest = Blocking(Client(stage.cluster["b"].connect())).ingest
    await stage.back_up("b")
    await load(stage, "monday", "wrong")
    await ingest("d", empty, load_id="monday", correct=True, allow_drop=True)
    await lose(stage)
    await load(stage, "monday", "wrong", replay=True)
    await refused(stage, "load monday")
    await ingest("d", empty, load_id="monday", correct=True, replay=True, allow_drop=True)
    await resume(stage)
    await lose(stage)
    await resume(stage)


@on_stage()
async def test_a_quarantine_is_listed_with_its_key_and_taken_though_its_row_is_gone(stage):
    await stage.back_up("b")
    await load(stage, "monday", "first", "bot")
    for key in "first", "bot":
        await stage.rows["b"].quarantine("d", key)
    await load(stage, "tuesday", "first", "u", full=True, allow_drop=True)
    await lose(stage)
    assert "(of key 'first')" in await listed(stage)
    for key in "first", "bot":
        await stage.rows["b"].quarantine("d", key)
    await load(stage, "tuesday", "first", "u", full=True, replay=True, allow_drop=True)
    await resume(stage)
    await load(stage, "wednesday", "bot")
    assert await rows_at_b(stage) == 1


def test_many_lost_quarantines_take_time_in_proportion():
    def ledger(numbers):
        records = [Quarantine(f"{n * 2**40:016x}", "ada", "", n) for n in numbers]
        return Ledger(Dataset("d", "a", 1), quarantines=records)

    lost = changes.quarantines_of(ledger(range(1, 8801)), changes.Span(after_us=5000))
    began_s = time.process_time()
    dues = stand_ins.missing(ledger(range(1, 5001)), lost, stand_ins.Recovering(5000, TODAY))
    assert len(dues) == 3800 and time.process_time() - began_s < 3


@on_stage()
async def test_a_fast_clock_excuses_no_day(stage, monkeypatch):
    await stage.rows["b"].create_dataset("e", columns=4, window_days=5)
    await stage.jobs["b"].wait_dataset_declared("e")
    await stage.back_up("b")
    await load(stage, "today", "u", dataset="e", day=TODAY)
    await lose(stage)
    for host in stage.cluster["b"].hosts.values():
        unsure = Span(host.now_us(), host.now_us() + timedelta(30) // timedelta(microseconds=1))
        monkeypatch.setattr(host.clock, "read", lambda span=unsure: asyncio.sleep(0, span))
    await refused(stage, f"load today of {TODAY}")


@on_stage()
async def test_notes_that_no_key_opens_are_a_loss_until_they_are_waived(stage, monkeypatch):
    await load(stage, "monday", "u")
    monkeypatch.setattr(node_keys, "unseal", lambda *_: asyncio.sleep(0, set()))
    await lose(stage)
    assert "2 changes whose notes no key of these nodes opens" in await listed(stage)
    await resume(stage, "lost")
    await stage.lose("a")
    await eventually(lambda: stage.table("b").history.heard_from("a").losses)
    await stage.operator["a"].resume(Resume(rows="lost", accept_lost_erasures=True))
    await eventually(lambda: not stage.table("b").unasked)
    assert not stage.table("b").history.open_loss()


@on_stage()
async def test_a_note_that_turns_up_after_the_resumption_is_a_new_loss(stage):
    await stage.back_up("b")
    await load(stage, "monday", "u")
    await noted(stage, LOADS, 1)
    await stage.back_up("a")
    late = kept(stage, "a", LOADS)
    for site in "ac":
        table = stage.services(site).jobs.notes.table
        await table.propose(notes.Drop(f"b/{LOADS}", late))
    await lose(stage)
    await resume(stage)
    await stage.lose("a")
    await eventually(lambda: stage.table("b").history.open_loss())
    await eventually(lambda: not stage.table("b").unasked)
    await refused(stage, "load monday")


@on_stage()
async def test_a_change_that_was_given_up_counts_again_once_the_site_has_had_it_back(stage):
    folders = list(map(stage.cluster["b"].data_dir, stage.cluster["b"].nodes))

    def swap():
        for folder in folders:
            folder.with_suffix(".backup").rename(folder.with_suffix(".aside"))
            folder.with_suffix(".other").rename(folder.with_suffix(".backup"))
            folder.with_suffix(".aside").rename(folder.with_suffix(".other"))

    await stage.back_up("b")
    for folder in folders:
        shutil.move(folder.with_suffix(".backup"), folder.with_suffix(".other"))
    await load(stage, "monday", "u")
    await stage.back_up("b")
    for word in "lost", "reloaded":
        swap()
        await lose_again(stage)
        told = kept(stage, "a", change_memory.SETTLED), kept(stage, "c", change_memory.SETTLED)
        await resume(stage, word)
        for site, old in zip("ac", told, strict=True):
            await eventually(lambda: kept(stage, site, change_memory.SETTLED) != old)  # noqa: B023
    swap()
    await lose_again(stage)
    await refused(stage, "load monday")


@on_stage()
async def test_what_needed_no_repeat_after_one_restore_may_need_one_after_the_next(stage, store):  # noqa: F811
    rows, ingest = stage.rows["b"], Blocking(Client(stage.cluster["b"].connect())).ingest
    empty = pa.table({"user": pa.array([], pa.string()), "item": pa.array([], pa.int64())})
    older = (await backups(stage, "b").back_up(store)).backup
    await rows.quarantine("d", "first")
    await load(stage, "monday", "wrong")
    await backups(stage, "b").back_up(store)
    await rows.quarantine("d", "first", lift=True)
    await ingest("d", empty, load_id="monday", correct=True, allow_drop=True)
    await wipe(stage, "b")
    await backups(stage, "b").restore(store, backup=older.name)
    await resume(stage)
    await noted(stage, change_memory.CARRIED, 2)
    await wipe(stage, "b")
    await backups(stage, "b").restore(store)
    await refused(stage, "load monday", "the lifting of a quarantine")


async def lose_again(stage):
    await stage.lose("b")
    await eventually(lambda: stage.table("b").history.open_loss() and not stage.table("b").unasked)


@pytest.fixture
def few_notes(monkeypatch):
    for module, name, count in (notes, "SENT", 4), (notes, "KEPT", 8), (change_memory, "NOTED", 4):
        monkeypatch.setattr(module, name, count)


@on_stage()
async def test_batches_whose_notes_no_site_has_kept_are_asked_for_all_the_same(stage, few_notes):
    await stage.rows["b"].create_dataset("quiet", columns=4)
    await stage.jobs["b"].wait_dataset_declared("quiet")
    await stage.back_up("b")
    await stage.rows["b"].put("quiet", "alone", stage.row("alone"))
    keys = [f"key{n}" for n in range(20)]
    for key in keys:
        await stage.put("b", key)
        await load(stage, "waits", "for the notes", dataset="quiet")
    await load(stage, "last", "u", dataset="quiet")
    assert len(kept(stage, "a", BATCHES)) <= 8
    await lose(stage)
    for name, user in ("waits", "for the notes"), ("last", "u"):
        await load(stage, name, user, dataset="quiet", replay=True)
    for key in reversed(keys[1:]):
        await stage.put("b", key, replay=True)
    text = await listed(stage)
    assert "every earlier batch that was lost" in text and "batch alone" in text
    await stage.put("b", keys[0], replay=True)
    await stage.rows["b"].put("quiet", "alone", stage.row("alone"), replay=True)
    await resume(stage)


def test_the_longest_note_fits():
    most = 2**63 - 1
    as_of = changes.AsOf(date.max, datetime.max.time())
    note = changes.Change(
        *(most, bytes(8), "load", "x" * 48, bytes(8), None, most, bytes(8), most, most, most),
        *("replace", as_of, most, most),
        loss_us=most,
    )
    assert len(note.sealed(changes.AESSIV(bytes(32)))) == notes.NOTE_BYTES


@on_stage()
async def test_a_correction_to_other_lines_is_no_repeat(stage):
    await load(stage, "monday", "u")
    await stage.back_up("b")
    await load(stage, "monday", "u", "v", "w", correct=True)
    await lose(stage)
    await load(stage, "monday", "u", "v", correct=True, replay=True)
    await refused(stage, "load monday")


@on_stage()
async def test_a_repeat_does_not_count_if_an_older_erasure_has_followed_it(stage):
    async def erase_and_readmit():
        await stage.rows["b"].erase("d", ["ann"], batch_id="gdpr")
        await stage.rows["b"].readmit("d", ["ann"], TODAY, "back", purged=True)

    await stage.back_up("b")
    await erase_and_readmit()
    await load(stage, "night", "ann", as_of=TODAY)
    await lose(stage)
    await load(stage, "night", "ann", as_of=TODAY, replay=True)
    await erase_and_readmit()
    await refused(stage, "load night")


@pytest.mark.parametrize("export", ["purged", "from before the backup"])
@on_stage()
async def test_an_old_export_stands_in_for_no_later_load(stage, export):
    await load(stage, None, "first", "u", full=True)
    await stage.back_up("b")
    if export == "purged":
        await load(stage, None, "first", "v", "erased", full=True)
    await load(stage, "tuesday", "w")
    await stage.rows["b"].erase("d", ["erased"], batch_id="gdpr")
    await lose(stage)
    await load(stage, None, "first", "v" if export == "purged" else "u", full=True, replay=True)
    await stage.rows["b"].erase("d", ["erased"], batch_id="gdpr")
    await refused(stage, "load tuesday")


@on_stage()
async def test_an_erased_user_s_batch_may_come_empty_and_her_quarantine_comes_back_by_itself(stage):
    rows = stage.rows["b"]
    await stage.back_up("b")
    await stage.put("b", "ann")
    await rows.quarantine("d", "ann")
    await rows.erase("d", ["ann"], batch_id="gdpr")
    await lose(stage)
    await rows.put("d", "ann", Batch([], [0], [], []), replay=True)
    await rows.erase("d", ["ann"], batch_id="gdpr")
    await resume(stage)
    assert [each.until_us for each in await rows.quarantines("d")] == [None]


@on_stage()
async def test_a_quarantine_whose_repeat_was_lifted_is_still_asked_for(stage):
    await stage.back_up("b")
    for lift in False, True, False:
        await stage.rows["b"].quarantine("d", "first", lift=lift)
    await lose(stage)
    for lift in False, True:
        await stage.rows["b"].quarantine("d", "first", lift=lift)
    await refused(stage, "a quarantine")


@on_stage()
async def test_what_a_full_load_dropped_is_not_back_though_that_load_was_taken_back(stage):
    async def replace_and_take_back(**options):
        options |= {"day": TODAY, "allow_drop": True}
        await load(stage, "night", "wrong", dataset="e", full=True, **options)
        await ingest("e", empty, load_id="night", correct=True, **options)

    empty = pa.table({"user": pa.array([], pa.string()), "item": pa.array([], pa.int64())})
    ingest = Blocking(Client(stage.cluster["b"].connect())).ingest
    await stage.rows["b"].create_dataset("e", columns=4, window_days=5)
    await stage.jobs["b"].wait_dataset_declared("e")
    await load(stage, "old", "dropped", dataset="e", day=TODAY)
    await stage.back_up("b")
    await replace_and_take_back()
    await lose(stage)
    assert "first load any lines under this id with --full" in await listed(stage)
    await replace_and_take_back(replay=True)
    await resume(stage)
