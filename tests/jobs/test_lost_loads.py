"""A site resumes as reloaded only once its lost loads, batches and quarantines are back."""

import asyncio
from datetime import UTC, datetime, timedelta

import pyarrow as pa
import pytest

from farspan import Client
from farspan.errors import Conflict, NotReady
from farspan.jobs import witnessing
from farspan.jobs.change_memory import BATCHES, LOADS, SETTLED
from farspan.jobs.changes import CHANGE_BYTES
from tests.jobs.stage import Blocking, on_stage
from tests.jobs.test_lost_erasures import lose, resume, told
from tests.support.site import eventually


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    """So that a busy machine's load still waits for its note."""
    monkeypatch.setattr(witnessing, "REACH_TIMEOUT_S", 10)


def load(stage, name, *users, dataset="d", **options):
    lines = pa.table({"user": list(users), "item": [1] * len(users)})
    client = Blocking(Client(stage.cluster["b"].connect()))
    return client.ingest(dataset, lines, load_id=name, **options)


def kept(stage, at, topic):
    return stage.services(at).jobs.notes.kept_for("b", topic)


async def noted(stage, topic, count):
    await eventually(lambda: all(len(kept(stage, at, topic)) >= count for at in "ac"), 60)


async def refused(stage, *names):
    with pytest.raises(Conflict, match="has yet to repeat") as refusal:
        await resume(stage)
    listed = str(refusal.value).partition(": ")[2].split("; ")[:-2]
    assert [each.partition(", saved at 20")[0] for each in listed] == list(names)


@on_stage()
async def test_lost_loads_are_listed_together_with_lost_erasures(stage):
    await stage.back_up("b")
    await load(stage, "monday", "v")
    await stage.rows["b"].erase("d", ["v"], batch_id="gdpr-42")
    await noted(stage, LOADS, 1)
    await told(stage, 1)
    await lose(stage)
    with pytest.raises(Conflict, match=r"erasure gdpr-42 .* load monday, saved at"):
        await resume(stage)


@on_stage()
async def test_a_replayed_full_load_drops_no_load_that_came_after_a_noticed_loss(stage):
    await stage.back_up("b")
    await load(stage, "monday", "old", full=True)
    await noted(stage, LOADS, 1)
    await lose(stage)
    with pytest.raises(NotReady, match="--replay"):
        await load(stage, "tuesday", "new", "newer")
    await load(stage, "monday", "old", full=True, replay=True)
    await resume(stage)
    await load(stage, "tuesday", "new", "newer")
    assert (await stage.commit("j")).solution.rows == 2 + 3


@on_stage()
async def test_each_lost_change_is_asked_for_until_it_is_repeated(stage):
    await load(stage, "kept", "u")
    await stage.back_up("b")
    await load(stage, "monday", "v")
    await stage.put("b", "single")
    await load(stage, None, "w")
    await stage.rows["b"].quarantine("d", "u", "a robot")
    await lose(stage)
    due = ["load monday", "batch single", "a load without an id", "a quarantine"]
    repeats = [
        lambda: load(stage, "another-id", "v", replay=True),
        lambda: stage.put("b", "single", replay=True),
        lambda: load(stage, None, "w", replay=True),
        lambda: stage.rows["b"].quarantine("d", "u"),
    ]
    await load(stage, "unrelated", "x", replay=True)
    for done, repeat in enumerate(repeats):
        await refused(stage, *due[done:])
        await repeat()
    await resume(stage)
    assert (await stage.commit("j")).solution.rows == 3 + 4
    notes = kept(stage, "a", LOADS) + kept(stage, "a", BATCHES)
    assert {len(note) for note in notes} == {CHANGE_BYTES + 16} and b"monday" not in b"".join(notes)


@on_stage()
async def test_a_correction_is_asked_for_though_its_load_is_there(stage):
    await stage.back_up("b")
    await load(stage, "monday", "wrong")
    await load(stage, "monday", "right", correct=True)
    await lose(stage)
    await load(stage, "monday", "wrong", replay=True)
    await refused(stage, "load monday")
    await load(stage, "monday", "right", correct=True, replay=True)
    await resume(stage)


@on_stage()
async def test_a_repeat_counts_though_all_of_its_users_are_erased_by_now(stage):
    await load(stage, "monday", "first")
    await lose(stage)
    await stage.rows["b"].erase("d", ["first"])
    assert (await stage.put("b", "first", replay=True)).rows == 0
    assert (await load(stage, "monday", "first", replay=True)).rows == 0
    await resume(stage)


@pytest.mark.parametrize("way", ["repeats", "a new export"])
@on_stage()
async def test_a_full_load_stands_in_for_all_before_it(stage, way):
    await load(stage, "monday", "u")
    await load(stage, "tuesday", "u", "v", "first", full=True)
    await load(stage, "wednesday", "w")
    await lose(stage)
    await refused(stage, "load tuesday", "load wednesday")
    if way == "repeats":
        await load(stage, "tuesday", "u", "v", "first", full=True, replay=True)
        await refused(stage, "load wednesday")
        await load(stage, "wednesday", "w", replay=True)
    else:
        await load(stage, "thursday", "u", "v", "w", "first", full=True, replay=True)
    await resume(stage)
    assert (await stage.commit("j")).solution.rows == 2 + 4


@on_stage()
async def test_only_days_in_the_window_are_asked_for(stage, monkeypatch):
    today = datetime.now(UTC).date()
    await stage.rows["b"].create_dataset("e", columns=4, window_days=5)
    await stage.jobs["b"].wait_dataset_declared("e")
    await stage.back_up("b")
    for name, age in ("old", 4), ("new", 1):
        await load(stage, name, name, dataset="e", day=today - timedelta(age))
    await lose(stage)
    monkeypatch.setattr("farspan.rows.expiry.day_of", lambda _us: today + timedelta(2))
    await refused(stage, f"load new of {today - timedelta(1)}")


@on_stage()
async def test_a_quarantine_that_was_lifted_or_whose_row_is_erased_is_not_asked_for(stage):
    await load(stage, "users", "u", "v", "w")
    await stage.rows["b"].quarantine("d", "w")
    await stage.back_up("b")
    for key in "uv":
        await stage.rows["b"].quarantine("d", key)
    for key in "uw":
        await stage.rows["b"].quarantine("d", key, lift=True)
    await stage.rows["b"].erase("d", ["v"])
    await lose(stage)
    await stage.rows["b"].erase("d", ["v"])
    await refused(stage, "the lifting of a quarantine")
    await stage.rows["b"].quarantine("d", "w", lift=True)
    await resume(stage)


@on_stage()
async def test_what_was_given_up_is_not_asked_for_after_the_next_loss(stage):
    await load(stage, "monday", "u")
    await lose(stage)
    await resume(stage, "lost")
    await load(stage, "tuesday", "v")
    await noted(stage, SETTLED, 2)
    await lose(stage)
    await refused(stage, "load tuesday")


@on_stage()
async def test_a_site_that_has_lost_the_notes_gets_them_again(stage):
    await load(stage, "monday", "u")
    await noted(stage, LOADS, 1)
    notes = kept(stage, "a", LOADS)
    await stage.lose("a")
    await eventually(lambda: kept(stage, "a", LOADS) == notes, 60)


@on_stage()
async def test_a_load_of_the_last_moment_shows_a_snapshot_that_nobody_declared(stage, by_snapshot):
    await stage.back_up("b")
    for number in range(8):  # more than are told at once without a waiting load
        await load(stage, f"load-{number}", f"user {number}")
    await lose(stage)
    await refused(stage, *(f"load load-{number}" for number in range(8)))


@on_stage()
async def test_a_site_that_is_cut_off_saves_rows_but_acknowledges_no_erasure(stage):
    rows = stage.rows["b"]
    await stage.back_up("b")
    await asyncio.gather(*map(stage.stop, "ac"))
    await load(stage, "monday", "u")
    with pytest.raises(NotReady, match="erasure request has taken effect, but site b reaches no"):
        await rows.erase("d", ["first"], batch_id="request")
    assert await rows.erased("d", ["first"], None) == [0]
    await asyncio.gather(*map(stage.start, "ac"))
    await told(stage, 1)
    assert (await rows.erase("d", ["first"], batch_id="request")).found == 1
    await noted(stage, LOADS, 1)
    await lose(stage)
    assert "erasure request" in (await stage.operator["b"].sites()).lost_erasures[0].cause
    await rows.erase("d", ["first"], batch_id="request")
    await refused(stage, "load monday")
