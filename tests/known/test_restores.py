"""What a restore cannot get back (journal/limits-of-recovery.md)."""

import asyncio
from contextlib import suppress

from farspan.errors import Conflict, NotReady
from farspan.jobs.change_memory import BATCHES
from farspan.jobs.changes import SOURCES
from tests.backup.conftest import store  # noqa: F401
from tests.backup.staged import backups, copies_in_log
from tests.backup.test_fast_clocks import losses_after_the_next_backup
from tests.jobs.conftest import by_snapshot  # noqa: F401
from tests.jobs.stage import on_stage
from tests.jobs.test_closings import begin_without, holders, losses
from tests.jobs.test_identity import declare
from tests.jobs.test_lost_erasures import lose, resume
from tests.jobs.test_lost_loads import load, noted
from tests.known.test_sites import known
from tests.support.site import eventually


@known("the absent site may yet refuse, and every row must then be there")
@on_stage()
async def test_a_deletion_that_waits_for_a_site_frees_the_disks(stage):
    await begin_without(stage, "c")
    assert not copies_in_log(stage, "a")


@known("such a deletion closed no dataset, so the rows may have been meant for the next one")
@on_stage()
async def test_missing_a_deletion_of_0_4_0_is_no_loss(stage):
    await stage.jobs["a"].delete_model("m")
    await stage.stop("c")
    rows = stage.services("a").rows
    await rows.delete("d", 1, id=rows.dataset("d").id)  # all that such a deletion has left
    await stage.start("c")
    await eventually(lambda: not holders(stage), 60)
    assert ("c", "d") not in losses(stage)


@known("a batch does not wait for its note, which would put two round trips into each")
@on_stage()
async def test_a_batch_of_the_last_moment_is_asked_for(stage, monkeypatch):
    await stage.back_up("b")
    await stage.put("b", "noted")
    await noted(stage, BATCHES, 2)  # so the loss shows, however late the tidemark is
    with monkeypatch.context() as patch:
        patch.setitem(SOURCES, "batch", lambda *_: [])  # as if the site died before its telling
        await stage.put("b", "last")
        await lose(stage)
    await stage.put("b", "noted", replay=True)
    await refused_for(stage, "batch last")


async def refused_for(stage, words):
    try:
        await resume(stage)
    except Conflict as refusal:
        assert words in str(refusal)
    else:
        raise AssertionError("the site has resumed as reloaded")


@known("no note names a key, and a program's records need not have the log's order")
@on_stage()
async def test_a_batch_that_an_older_load_has_overwritten_is_asked_for_again(stage):
    await stage.back_up("b")
    await load(stage, "monday", "u")
    await stage.put("b", "u")
    await noted(stage, BATCHES, 2)
    await lose(stage)
    await stage.put("b", "u", replay=True)
    await load(stage, "monday", "u", replay=True)
    await refused_for(stage, "batch u")


@known("nothing tells a purged export from another file with as few users")
@on_stage()
async def test_a_wrong_file_with_fewer_users_is_no_repeat(stage):
    await stage.back_up("b")
    await load(stage, "monday", "u", "v")
    await lose(stage)
    await stage.rows["b"].erase("d", ["someone"])
    await load(stage, "monday", "u", replay=True)
    await refused_for(stage, "load monday")


@known("an owner that is cut off must go on loading, and this one does not know of its loss")
@on_stage()
async def test_an_undeclared_snapshot_forks_no_catalogue(stage, by_snapshot):  # noqa: F811
    await declare(stage, ["x"])
    await stage.back_up("a")
    await stage.rows["a"].add_items("named", ["lost"])
    await stage.jobs["a"].wait_dataset_declared("named")
    await asyncio.gather(*map(stage.stop, "bc"))
    await stage.lose("a")
    with suppress(NotReady):
        await stage.rows["a"].add_items("named", ["other"])
    assert await stage.rows["a"].catalogue("named") == ["x"]


@known("old machines that are cut off find the same file in the store")
@on_stage()
async def test_a_trial_restore_stops_no_backup_while_a_site_is_down(stage, store):  # noqa: F811
    await backups(stage, "b").back_up(store)
    (mark := store / "b" / "restores" / "1").parent.mkdir()
    mark.touch()
    await stage.stop("c")
    with suppress(NotReady):
        await backups(stage, "b").back_up(store)
    assert len(await backups(stage, "b").stored(store)) == 2


@known("a restore in place reads no store, and by its time the backup might be of a later loss")
def test_a_snapshot_from_before_a_backup_under_fast_clocks_is_one_loss(tmp_path):
    assert all(loss.settlement for loss in losses_after_the_next_backup(tmp_path, True))
