"""A restore that keeps the files' identities is noticed too."""

import asyncio
import os
import shutil

import pytest

from farspan.errors import Refused
from farspan.jobs import restores, tidemark
from farspan.jobs.history_sync import HistorySync
from farspan.jobs.restores import Restores
from farspan.jobs.tidemark import Tidemark
from farspan.node.api import Revoke
from farspan.node.credentials import Credentials
from farspan.sitelog.store import log_path
from tests.jobs.stage import SITES, on_stage
from tests.support.sectors import bad_sectors
from tests.support.site import eventually


def folders(stage, site):
    return [stage.cluster[site].data_dir(node) for node in stage.cluster[site].nodes]


async def noted(stage, site, time_us):
    marks = [Tidemark(log_path(folder)) for folder in folders(stage, site)]
    await eventually(lambda: min(mark.read().stop for mark in marks) >= time_us)


def copy_over(stage, site):
    for folder in folders(stage, site):
        log_path(folder).with_name("log.sqlite-wal").unlink(missing_ok=True)
        shutil.copytree(folder.with_suffix(".backup"), folder, dirs_exist_ok=True)


def roll_disk_back(stage, site):
    stage.wipe(site)


async def lose_a_row(stage, sites, restore):
    """No site that is not restored hears of it."""
    await asyncio.gather(*map(stage.stop, SITES))
    await asyncio.gather(*map(stage.back_up, sites))
    lost = await stage.put("b", "lost")
    await noted(stage, "b", lost.time_us)
    await asyncio.gather(*map(stage.stop, sites))
    for site in sites:
        restore(stage, site)
    return lost


@pytest.fixture
def same_files(monkeypatch):
    monkeypatch.setattr(restores, "_identity", lambda _file: b"the same")


@pytest.mark.parametrize("sites", [SITES, ("b",)])
@on_stage()
async def test_a_snapshot_of_the_data_s_disk_is_noticed(stage, same_files, sites):
    lost = await lose_a_row(stage, sites, roll_disk_back)
    await asyncio.gather(*map(stage.start, SITES))
    with pytest.raises(Refused, match="restored from a backup"):
        await stage.commit("j")
    (loss,) = stage.table("b").history.losses
    assert 0 < loss.since_us < lost.time_us


@on_stage()
async def test_a_copy_over_the_old_files_is_noticed_without_a_cache(stage, monkeypatch):
    tmp_path = folders(stage, "a")[0].parent
    try:
        os.setxattr(tmp_path, "user.test", b"")
    except OSError:
        pytest.skip("this file system has no extended attributes")
    monkeypatch.setattr(tidemark, "_cache_folder", lambda: tmp_path / "file" / "folder")
    (tmp_path / "file").touch()
    await lose_a_row(stage, ("b",), copy_over)
    await asyncio.gather(*map(stage.start, SITES))
    with pytest.raises(Refused, match="restored from a backup"):
        await stage.commit("j")


@on_stage()
async def test_a_restart_before_the_verdict_hides_nothing(stage, same_files):
    lost = await lose_a_row(stage, ("b",), roll_disk_back)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Restores, "_judge", lambda _self: asyncio.Event().wait())
        await stage.start("b")
        notes = [folder / restores.DOUBT_FILE for folder in folders(stage, "b")]
        await eventually(lambda: all(note.exists() for note in notes))
        await stage.stop("b")
    await stage.start("b")
    (loss,) = await eventually(lambda: stage.table("b").history.losses)
    assert 0 < loss.since_us < lost.time_us


@on_stage()
async def test_one_disk_that_goes_back_is_no_loss(stage, same_files):
    await stage.back_up("b")
    await noted(stage, "b", (await stage.put("b", "kept")).time_us)
    await stage.stop("b")
    folder = folders(stage, "b")[0]
    shutil.rmtree(folder)
    shutil.copytree(folder.with_suffix(".backup"), folder)
    await stage.start("b")
    manifest = await stage.commit("j")
    assert (manifest.solution.rows, manifest.losses) == (4, [])


@pytest.mark.parametrize("change", ["seal", "revocation"])
@on_stage()
async def test_other_sites_hear_of_changes_that_are_no_rows(stage, change):
    site = stage.cluster["b"]
    if change == "revocation":
        await stage.stop("b")
        build = site._build
        site._build = lambda host: (Credentials(host), build(host))[1]
        await stage.start("b")
    await eventually(lambda: stage.services("b").jobs.site.vouched())
    await asyncio.sleep(2)  # a mark that was due anyway would hide the bug
    if change == "seal":
        time_us = (await stage.rows["b"].seal("d", "monday")).time_us
    else:
        time_us = (await stage.operator["b"].revoke(Revoke(site="b", serial="1f"))).time_us
    await eventually(lambda: stage.table("a").history.heard_from("b").mark.time_us >= time_us, 30)


@on_stage()
async def test_a_node_that_has_caught_up_from_copies_does_not_outvote_them(stage, monkeypatch):
    await lose_a_row(stage, ("b",), roll_disk_back)
    shutil.rmtree(folders(stage, "b")[0])
    judge, turns = Restores._judge, {node: asyncio.Event() for node in ("n0", "n1", "n2", None)}
    turns["n0"].set()

    async def in_turn(node):
        host = node._site.host
        name, live = host.config.node, host.log.live
        await turns[name].wait()
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(host.log, "live", lambda: [n for n in live() if n != "n2"])  # as yet
            await judge(node)
        turns[{"n0": "n1", "n1": "n2"}.get(name)].set()

    monkeypatch.setattr(Restores, "_judge", in_turn)
    await stage.start("b")
    await turns[None].wait()
    assert stage.table("b").history.losses


@on_stage()
async def test_a_site_that_noticed_its_own_restore_is_told_again(stage):
    def heard_us():
        return stage.table("a").history.heard_from("b").mark.time_us

    await asyncio.gather(stage.stop("a"), stage.stop("b"))
    await stage.start("b")
    for folder in folders(stage, "a"):
        shutil.copytree(folder, folder.with_suffix(".backup"))
    with pytest.MonkeyPatch.context() as patch:  # site a offers no mark that would show its loss
        tell = HistorySync._tell

        async def but_from_a(sync, *rest):
            await (asyncio.Event().wait() if sync._site.name == "a" else tell(sync, *rest))

        patch.setattr(HistorySync, "_tell", but_from_a)
        await stage.start("a")
        receipt = await stage.put("b", "told")
        await eventually(
            lambda: stage.table("b").history.told_to("a").confirmed.time_us > receipt.time_us
        )
        await asyncio.sleep(2)  # a mark that was due anyway would hide the bug
        await stage.stop("a")
    await stage.lose("a")
    await eventually(lambda: stage.table("a").history.losses)
    await eventually(lambda: heard_us() > receipt.time_us, 30)


@on_stage()
async def test_a_snapshot_on_new_machines_is_noticed(stage, monkeypatch):
    await asyncio.gather(*map(stage.stop, SITES))
    await stage.start("b")
    notes = [folder / restores.CACHE_NOTE_FILE for folder in folders(stage, "b")]
    await eventually(lambda: all(note.exists() for note in notes))
    await stage.stop("b")
    monkeypatch.setenv("CACHE_DIRECTORY", str(notes[0].parent.with_name("new cache")))
    await stage.start("b")
    await eventually(lambda: stage.table("b").history.losses, 30)


@on_stage()
async def test_one_node_s_notes_on_bad_sectors_are_written_again_and_are_no_restore(stage):
    site = stage.cluster["b"]
    notes = [site.data_dir("n1") / name for name in (restores.NOTE_FILE, restores.CACHE_NOTE_FILE)]
    await eventually(lambda: all(note.exists() for note in notes))
    inodes = {note.stat().st_ino for note in notes}
    with bad_sectors(*notes):
        await site.restart("n1")
        await eventually(lambda: inodes.isdisjoint(note.stat().st_ino for note in notes), 30)
    assert not (await stage.commit("j")).losses


@on_stage()
async def test_a_cache_that_is_cleaned_under_running_nodes_is_no_restore(stage, monkeypatch):
    notes = [folder / restores.CACHE_NOTE_FILE for folder in folders(stage, "b")]
    await eventually(lambda: all(note.exists() for note in notes))
    before = notes[0].read_bytes()
    monkeypatch.setenv("CACHE_DIRECTORY", str(notes[0].parent.with_name("made anew")))
    await eventually(lambda: all(note.read_bytes() != before for note in notes), 30)
    await stage.stop("b")
    await stage.start("b")
    assert not (await stage.commit("j")).losses


@on_stage()
async def test_a_snapshot_from_before_nodes_were_replaced_is_noticed(stage, same_files):
    site = stage.cluster["b"]
    await asyncio.gather(*map(stage.stop, SITES))
    await stage.back_up("b")
    await noted(stage, "b", (await stage.put("b", "lost")).time_us)
    for node in site.nodes[:2]:
        await site.stop(node)
        shutil.rmtree(site.data_dir(node))
        await site.restart(node)
        await noted(stage, "b", (await stage.put("b", f"after-{node}")).time_us)
    await stage.lose("b")
    await eventually(lambda: stage.table("b").history.losses, 30)


def test_the_tidemark_of_another_history_tells_nothing_of_earlier_times(tmp_path):
    path = tmp_path / "log"
    for time_us, eras, began_us in (5, (1,), 5), (7, (1, 2), 5), (9, (3,), 9):
        Tidemark(path, is_new=True).write(time_us, eras)
        passed = Tidemark(path).read()
        assert (passed.start, passed.stop) == (began_us, time_us)
