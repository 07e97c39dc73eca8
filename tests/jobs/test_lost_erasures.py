"""A site that has lost erasures or readmissions resumes only once it has repeated them."""

import asyncio
from datetime import date

import pyarrow as pa
import pytest

from farspan import Client
from farspan.errors import Conflict, NotReady
from farspan.jobs import erasure_memory, erasure_order, erasure_table, node_keys, witnessing
from farspan.jobs.api import Resume
from farspan.jobs.commands import Ask
from farspan.jobs.erasure_order import SEALED_BYTES
from farspan.jobs.site import SiteServices
from farspan.jobs.site_routes import SiteRoutes
from tests.jobs.stage import Blocking, on_stage
from tests.support.site import eventually

DAY = date(2026, 1, 2)


def remembered(stage, at, of="b"):
    heard = stage.services(at).jobs.erasures._table.state.heard
    return [note for notes in heard.get(of, {}).values() for note in erasure_table.distinct(notes)]


async def witnessed(stage, site):
    """Waits until the site has finished telling both others its erasures, also if it has none."""

    def told_at(other):
        ids = stage.services(other).jobs.erasures._table.state.told_under.get(site, ())
        return stage.services(site).jobs.erasures._secret_id() in ids

    await eventually(lambda: all(told_at(other) for other in "abc" if other != site), 60)


async def told(stage, count):
    await eventually(lambda: [len(remembered(stage, at)) for at in "ac"] == [count] * 2, 60)


async def lose(stage):
    known = len(stage.table("b").history.losses)
    await stage.lose("b")
    table = lambda: stage.table("b")  # noqa: E731
    await eventually(lambda: len(table().history.losses) > known and not table().unasked, 60)


def resume(stage, rows="reloaded", **options):
    return stage.operator["b"].resume(Resume(rows=rows, **options))


async def unwitnessed(request):
    """An erasure or readmission at a site that reaches no other."""
    with pytest.raises(NotReady, match="has taken effect"):
        await request


@on_stage()
async def test_a_restored_site_names_a_lost_erasure_and_resumes_once_it_is_repeated(stage):
    rows = stage.rows["b"]
    await rows.erase("d", ["old"], batch_id="kept")
    await stage.back_up("b")
    await rows.erase("d", ["first", "other"], batch_id="gdpr-42")
    await told(stage, 2)
    await lose(stage)
    for word in "reloaded", "lost":
        with pytest.raises(Conflict, match="dataset d: erasure gdpr-42 of 2 keys, made at 20"):
            await resume(stage, word)
    assert "gdpr-42" in (await stage.operator["b"].sites()).lost_erasures[0].cause
    await rows.erase("d", ["first"], batch_id="gdpr-42")
    with pytest.raises(Conflict, match="gdpr-42"):
        await resume(stage)
    await rows.erase("d", ["other", "first"])
    await resume(stage)
    manifest = await stage.commit("j")
    assert manifest.solution.rows == 2 and not manifest.losses[0].settlement.lost_erasures


@on_stage()
async def test_a_readmission_must_be_repeated_in_its_place(stage):
    rows = stage.rows["b"]
    await stage.back_up("b")
    await rows.erase("d", ["u"])
    await rows.readmit("d", ["u"], DAY, "back", purged=True)
    await rows.erase("d", ["u", "v"], batch_id="again")
    await told(stage, 3)
    for before in "its repeat;", "d:":  # what it sends in the wrong order must not become right
        await lose(stage)
        await rows.erase("d", ["u"])
        await rows.erase("d", ["u", "v"], batch_id="again")
        with pytest.raises(Conflict, match=f"{before} readmission back of 1 key from {DAY}"):
            await resume(stage)
        assert (await rows.readmit("d", ["u"], DAY, purged=True)).overruled == 1
        await eventually(lambda: len(remembered(stage, "a")) > 3)  # the erasure without an id
    await resume(stage)
    assert (await stage.put("b", "u", as_of=DAY)).erased_rows == 1


@on_stage()
async def test_a_wiped_site_names_them_and_no_other_erasure_stands_in(stage):
    for key in "uv":
        await stage.rows["b"].erase("d", [key], batch_id=f"of-{key}")
    await told(stage, 2)
    await lose(stage)
    for key in "uv":
        await stage.rows["b"].erase("d", [f"not {key}"])
        with pytest.raises(Conflict, match=f"dataset d: erasure of-{key} of 1 key"):
            await resume(stage)
        for _ in range(2):  # as a script without ids does when it is run again
            await stage.rows["b"].erase("d", [key])
    await resume(stage, "lost")


@on_stage()
async def test_a_wiped_site_repeats_them_in_any_order(stage):
    for keys in "u", "uv", "v":
        await stage.rows["b"].erase("d", list(keys))
    await told(stage, 3)
    await lose(stage)
    for keys in "uv", "u", "v":
        with pytest.raises(Conflict, match="has lost erasures"):
            await resume(stage)
        await stage.rows["b"].erase("d", list(keys))
    await resume(stage, "lost")


@on_stage()
async def test_notes_that_no_key_opens_can_only_be_given_up(stage, monkeypatch):
    await stage.rows["b"].erase("d", ["u"])
    await told(stage, 1)
    monkeypatch.setattr(node_keys, "unseal", lambda *_: asyncio.sleep(0, set()))
    await lose(stage)
    await stage.rows["b"].erase("d", ["another"])
    with pytest.raises(Conflict, match="whose note no key of these nodes opens"):
        await resume(stage)
    with pytest.raises(Conflict, match="changes whose notes no key of these nodes opens"):
        await resume(stage, accept_lost_erasures=True)
    assert (await resume(stage, "lost", accept_lost_erasures=True))[0].settlement.lost_erasures


@on_stage()
async def test_going_on_without_one_is_recorded_and_not_asked_again(stage):
    await stage.rows["b"].erase("d", ["first"])
    await told(stage, 1)
    await lose(stage)
    await resume(stage, "lost", accept_lost_erasures=True)
    assert (await stage.commit("j")).losses[0].settlement.lost_erasures
    await stage.back_up("b")
    await stage.commit("later")
    await lose(stage)
    await resume(stage)


@on_stage()
async def test_one_that_was_given_up_is_asked_again_after_a_restore_to_before_that(stage):
    await stage.back_up("b")
    await stage.rows["b"].erase("d", ["first"], batch_id="request")
    await told(stage, 1)
    await lose(stage)
    await resume(stage, accept_lost_erasures=True)
    await stage.commit("j")
    await lose(stage)
    with pytest.raises(Conflict, match="erasure request"):
        await resume(stage)


@on_stage()
async def test_an_erasure_between_two_losses_is_remembered(stage):
    await stage.back_up("b")
    await stage.commit("j")
    await lose(stage)
    await stage.rows["b"].erase("d", ["first"], batch_id="meanwhile")
    await told(stage, 1)
    await stage.lose("b")
    await eventually(lambda: stage.table("b").recovery.owed and not stage.table("b").unasked)
    with pytest.raises(Conflict, match="erasure meanwhile"):
        await resume(stage)


@pytest.mark.parametrize("backed_up", [True, False])
@on_stage()
async def test_a_repeated_readmission_does_not_overrule_a_newer_erasure(stage, backed_up):
    rows = stage.rows["b"]

    async def replay():
        await rows.erase("d", ["u", "v"], batch_id="old")
        await rows.erase("d", ["u", "v"], batch_id="nightly")  # which changed nothing
        return await rows.readmit("d", ["u", "v"], DAY, "back", purged=True)

    await rows.erase("d", ["u", "v"], batch_id="old")
    if backed_up:
        await stage.back_up("b")
    await replay()
    await told(stage, 3)
    await lose(stage)
    await rows.erase("d", ["u"], batch_id="new")
    repeat = await replay()
    assert (repeat.found, repeat.overruled) == (1, 1)
    await resume(stage, "reloaded" if backed_up else "lost")
    assert [(await stage.put("b", key, as_of=DAY)).erased_rows for key in "uv"] == [1, 0]
    await told(stage, 7 if backed_up else 11)  # a wiped site seals the old ones anew
    await lose(stage)  # the notes must now have the erasure last
    await replay()
    with pytest.raises(Conflict, match="d: erasure new of 1 key"):
        await resume(stage)


@on_stage()
async def test_a_new_erasure_of_the_same_keys_is_not_taken_for_a_repeat(stage):
    rows = stage.rows["b"]
    await stage.back_up("b")
    await rows.erase("d", ["u"], batch_id="first-request")
    await rows.readmit("d", ["u"], DAY, "back", purged=True)
    await told(stage, 2)
    await lose(stage)
    await rows.erase("d", ["u"], batch_id="second-request")
    with pytest.raises(Conflict, match="before or after erasure second-request;"):
        await rows.readmit("d", ["u"], DAY, "back", purged=True)
    await rows.readmit("d", ["u"], DAY, "back", purged=True, before="second-request")
    await resume(stage)
    assert (await stage.put("b", "u", as_of=DAY)).erased_rows == 1


@on_stage()
async def test_a_site_that_has_forgotten_them_is_told_again_in_pages(stage, monkeypatch):
    monkeypatch.setattr(erasure_memory, "NOTES_A_CALL", 2)
    monkeypatch.setattr(erasure_memory, "NOTES_AN_ENTRY", 2)
    for key in "uvwxy":
        await stage.rows["b"].erase("d", [key], batch_id=f"erase-{key}")
    await stage.rows["b"].erase("d", ["u"])  # which changes nothing
    await told(stage, 6)
    notes = remembered(stage, "a")
    assert {len(note) for note in notes} == {SEALED_BYTES} and b"erase" not in b"".join(notes)
    await stage.lose("a")
    await eventually(lambda: remembered(stage, "a") == notes, 60)


@on_stage()
async def test_an_erasure_before_the_loss_is_known_is_not_overruled(stage, by_snapshot):
    rows = stage.rows["b"]
    await rows.erase("d", ["u"], batch_id="first-request")
    await stage.back_up("b")
    await rows.readmit("d", ["u"], DAY, "back", purged=True)
    await told(stage, 2)
    await asyncio.gather(*map(stage.stop, "ac"))
    await stage.lose("b")
    await unwitnessed(rows.erase("d", ["u"], batch_id="second-request"))
    await asyncio.gather(*map(stage.start, "ac"))
    await eventually(lambda: stage.table("b").history.losses and not stage.table("b").unasked, 60)
    assert (await rows.readmit("d", ["u"], DAY, "back", purged=True)).overruled == 1


def test_the_entries_of_release_0_7_still_replace_the_notes():
    memory = erasure_table.Memory()
    for notes in [b"old"], [b"new"]:
        erasure_table.apply(memory, erasure_table._Hear("b", ("d/1", b"", notes)), None)
    assert memory.heard == {"b": {"d/1": [b"new"]}}


@pytest.fixture
def news_during_resume(monkeypatch):
    step, news = SiteRoutes._expired_early, [Ask(["a"])]

    async def interrupted(self, resume):
        while news:
            await self._site.propose(news.pop())
        return await step(self, resume)

    monkeypatch.setattr(SiteRoutes, "_expired_early", interrupted)


@on_stage()
async def test_a_site_that_must_ask_again_as_it_resumes_still_resumes(stage, news_during_resume):
    await stage.back_up("b")
    await stage.put("b", "lost")
    await stage.rows["b"].erase("d", ["u"], batch_id="request")
    await told(stage, 1)
    await lose(stage)
    await stage.rows["b"].erase("d", ["u"], batch_id="request")
    losses = await resume(stage, "lost")
    assert losses and all(loss.settlement for loss in losses)


@pytest.mark.parametrize("step", ["erasure", "erasure of a file", "readmission"])
@on_stage()
async def test_another_site_has_the_note_before_the_acknowledgement(stage, monkeypatch, step):
    async def slowly(*arguments):
        await asyncio.sleep(0.3)
        await tell(*arguments)

    tell, client = (
        erasure_memory.ErasureMemory._tell,
        Blocking(Client(stage.cluster["b"].connect())),
    )
    monkeypatch.setattr(erasure_memory.ErasureMemory, "_tell", slowly)
    monkeypatch.setattr(witnessing, "WITNESS_S", 60)
    monkeypatch.setattr(SiteServices, "unreachable", lambda _: {})
    if step == "erasure":
        await stage.rows["b"].erase("d", ["u"])
    elif step == "readmission":
        await stage.rows["b"].readmit("d", ["u"], DAY, purged=True)
    else:
        monkeypatch.setattr("farspan.inputs.staging.BATCH_BYTES", 700)
        users = pa.table({"user": [f"u{number}" for number in range(200)]})
        assert (await client.ingest("d", users, op="erase")).batches > 1
    assert remembered(stage, "a") or remembered(stage, "c")


@on_stage()
async def test_an_upgrade_tells_cut_ids_again_though_the_last_id_is_short(stage, monkeypatch):
    rows, long = stage.rows["b"], "gdpr-request-from-the-privacy-portal-of-larkspur-media-"
    with monkeypatch.context() as release_0_9:
        release_0_9.setattr(erasure_order, "shortened", lambda whole: whole[:48])
        await rows.erase("d", ["ann"], batch_id=f"{long}1")
        await stage.back_up("b")
        await rows.readmit("d", ["ann"], DAY, "back", purged=True)
        await rows.erase("d", ["ann"], batch_id=f"{long}2")
        await rows.erase("d", ["bo"], batch_id="short")
        await told(stage, 4)
        await stage.stop("b")
    await stage.start("b")
    await rows.erase("d", ["cy"], batch_id="last")
    await eventually(lambda: all(len(remembered(stage, at)) in (5, 7) for at in "ac"), 60)
    await lose(stage)
    with pytest.raises(
        Conflict, match=r"readmission back .*; erasure gdpr-request.*; erasure short"
    ):
        await resume(stage)
