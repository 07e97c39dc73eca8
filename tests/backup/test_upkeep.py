"""A backup beside compaction, erasures and the retirement of versions, and its pruning."""

import asyncio

import pytest

from farspan import failpoints
from farspan.backup import pruning, service
from farspan.backup.making import Making
from farspan.backup.manifest import Item, Manifest, expired
from farspan.backup.repository import Repository
from farspan.backup.transfer import Transfer
from farspan.errors import BadInput, Conflict, Unavailable
from farspan.rows.storage.compaction import SMALL_SEGMENTS
from tests.backup.staged import backups, copies_in_log, copies_on_disk, hold_uploads, resume, wipe
from tests.jobs.stage import SITES, on_stage
from tests.jobs.test_pasts import commit_and_close
from tests.support.site import eventually

DAY_S = 86_400


def names(store, folder):
    return {path.name for path in (store / "b" / folder).glob("*")}


@on_stage(keep_versions=1, version_lease_s=0)
async def test_what_a_running_backup_needs_is_kept_until_it_ends(stage, store, monkeypatch):
    await commit_and_close(stage, "j1")
    reached, opened = hold_uploads(monkeypatch)
    backup = asyncio.ensure_future(backups(stage, "b").back_up(store))
    await reached.wait()
    needed = copies_in_log(stage, "b")
    await commit_and_close(stage, "j2")
    for number in range(SMALL_SEGMENTS):
        await stage.put("b", f"later-{number}")
    await eventually(lambda: not needed & copies_in_log(stage, "b"))
    await eventually(lambda: not stage.manifest("b", 1))
    await eventually(lambda: copies_on_disk(stage, "b") == needed | copies_in_log(stage, "b"))
    opened.set()
    await backup
    await eventually(lambda: copies_on_disk(stage, "b") == copies_in_log(stage, "b"))
    await asyncio.gather(stage.stop("a"), stage.stop("c"))
    await stage.lose("b")
    await backups(stage, "b").restore(store)
    assert (await stage.rows["b"].holdings("d")).batches == 1
    assert await stage.services("b").versions.export_block("m", 1, 0)


@on_stage()
async def test_an_erasure_that_falls_due_makes_a_backup_begin_again(stage, store, monkeypatch):
    reached, opened = hold_uploads(monkeypatch)
    backup = asyncio.ensure_future(backups(stage, "b").back_up(store))
    await reached.wait()
    with_the_row = copies_in_log(stage, "b")
    await stage.rows["b"].erase("d", ["first"], within_s=1)
    await eventually(lambda: stage.services("b").rows.holdings("d").erasures[0].done)
    assert not with_the_row & copies_on_disk(stage, "b") and not names(store, "manifests")
    opened.set()
    await backup
    await wipe(stage, "b")
    await backups(stage, "b").restore(store)
    await resume(stage, "b")
    assert (await stage.commit("j")).solution.rows == len(SITES) - 1


@on_stage()
async def test_an_erasure_in_a_backup_is_finished_after_its_restore(stage, store):
    await stage.put("b", "kept")
    await stage.rows["b"].erase("d", ["first"], within_s=3600)
    await backups(stage, "b").back_up(store)
    await wipe(stage, "b")
    await backups(stage, "b").restore(store)
    with_the_row = copies_in_log(stage, "b")
    failpoints.arm(failpoints.Faults(levels={"clock.offset_s": 3500}))
    await eventually(lambda: stage.services("b").rows.holdings("d").erasures[0].done)
    assert not with_the_row & copies_on_disk(stage, "b")


@on_stage()
async def test_only_new_files_are_uploaded_also_after_a_restore(stage, store, monkeypatch):
    uploaded, upload = [], Transfer._upload

    def counted(transfer, repository, secret, task):
        uploaded.append(task.item.kind)
        return upload(transfer, repository, secret, task)

    async def back_up():
        uploaded.clear()
        await backups(stage, "b").back_up(store)
        return sorted(uploaded)

    monkeypatch.setattr(Transfer, "_upload", counted)
    await commit_and_close(stage, "j")
    assert await back_up() == ["rows", "version"]
    assert await back_up() == []
    await stage.put("b", "new")
    assert await back_up() == ["rows"]
    await wipe(stage, "b")
    await backups(stage, "b").restore(store)
    assert await back_up() == []


@on_stage()
async def test_pruning_takes_erased_rows_out_of_the_store(stage, store):
    first = await backups(stage, "b").back_up(store)
    (store / "b" / "files" / "notes.txt").write_text("not ours")
    services = stage.services("b")
    secret, files = services.jobs.backups.site.table.state.secret, services.rows.store.state.files
    with_the_row = {Item("rows", file.digest).file_name(secret) for file in files.values()}
    await stage.put("b", "kept")
    await stage.rows["b"].erase("d", ["first"], within_s=1)
    await eventually(lambda: stage.services("b").rows.holdings("d").erasures[0].done)
    second = await backups(stage, "b").back_up(store, keep_days=1)
    assert not second.pruned and with_the_row and with_the_row <= names(store, "files")
    third = await backups(stage, "b").back_up(store, keep_days=0)
    assert third.pruned == [first.backup.name, second.backup.name]
    assert names(store, "manifests") == {third.backup.name}
    assert len(names(store, "files") - with_the_row - {"notes.txt"}) == third.backup.files
    assert len(names(store, "files")) == third.backup.files + 1

    await wipe(stage, "b")  # and its nightly backup runs before anybody has restored it
    await backups(stage, "b").back_up(store.with_name("elsewhere"))
    await stage.put("b", "tonight", replay=True)
    with pytest.raises(Conflict, match="from before site b was wiped"):
        await backups(stage, "b").back_up(store, keep_days=0)
    await wipe(stage, "b")
    await backups(stage, "b").restore(store)
    assert await stage.rows["b"].receipt("d", "kept")
    fourth = await backups(stage, "b").back_up(store, keep_days=0)
    assert fourth.backup.unsettled and not fourth.pruned and "not settled" in fourth.notes[0]


@on_stage()
async def test_no_file_is_pruned_beside_a_manifest_that_cannot_be_read(stage, store):
    first = (await backups(stage, "b").back_up(store)).backup
    (store / "b" / "manifests" / first.name).write_bytes(b"farspan-backup 9 later\n")
    before = names(store, "files")
    await stage.put("b", "new")
    assert "no file was pruned" in (await backups(stage, "b").back_up(store)).notes[0]
    assert before < names(store, "files")


@on_stage()
async def test_backups_that_overlap_take_turns(stage, store):
    reports = await asyncio.gather(*(backups(stage, "b").back_up(store) for _ in range(3)))
    assert sorted(report.backup.name[:6] for report in reports) == ["000001", "000002", "000003"]


@on_stage()
async def test_a_folder_that_the_nodes_do_not_share_is_refused(stage, store, monkeypatch):
    greet = Transfer._greet

    def on_its_own_disk(transfer, location, probe):
        own = type(location)(path=f"{location.path}-{transfer._host.config.node}")
        return greet(transfer, location if transfer._host.log.is_leader else own, probe)

    monkeypatch.setattr(Transfer, "_greet", on_its_own_disk)
    with pytest.raises(BadInput, match="must be shared by all nodes"):
        await backups(stage, "b").back_up(store)
    assert not names(store, "files")


def test_a_backup_from_a_leap_of_the_clocks_expires_with_those_after_it():
    backups = ["000001-20990101T000000Z", "000002-20270102T000000Z", "000003-20270109T000000Z"]
    day_us = [(20_819 + day) * DAY_S * 10**6 for day in range(12)]  # from 2027-01-01
    assert expired(backups, day_us[1]) == []
    assert expired(backups, day_us[2]) == backups[:2]
    assert expired(backups, day_us[11]) == backups[:2]


@on_stage()
async def test_a_store_that_is_too_full_for_a_backup_is_still_pruned(stage, store, monkeypatch):
    first = (await backups(stage, "b").back_up(store)).backup
    await stage.put("b", "second")
    second = (await backups(stage, "b").back_up(store)).backup

    def full(*_):
        raise Unavailable("no space is left")

    monkeypatch.setattr(Repository, "write", full)
    monkeypatch.setattr(service, "RETRY_S", 0)
    assert names(store, "manifests") == {first.name, second.name}
    with pytest.raises(Unavailable, match="no space"):
        await backups(stage, "b").back_up(store, keep_days=0)
    assert names(store, "manifests") == {second.name}
    assert len(names(store, "files")) == second.files


@on_stage()
async def test_an_erasure_cancels_a_backup_s_last_attempt(stage, store, monkeypatch):
    monkeypatch.setattr(service, "ATTEMPTS", 1)
    reached, _ = hold_uploads(monkeypatch)
    backup = asyncio.ensure_future(backups(stage, "b").back_up(store))
    await reached.wait()
    await stage.rows["b"].erase("d", ["first"], within_s=1)
    with pytest.raises(Unavailable, match="cancelled, because an erasure must remove rows"):
        await backup
    assert not names(store, "manifests")


@on_stage()
async def test_a_damaged_manifest_keeps_no_rows_that_were_erased_before_it(
    stage, store, monkeypatch
):
    first = (await backups(stage, "b").back_up(store)).backup
    services = stage.services("b")
    secret, files = services.jobs.backups.site.table.state.secret, services.rows.store.state.files
    with_the_row = {Item("rows", file.digest).file_name(secret) for file in files.values()}
    await stage.rows["b"].erase("d", ["first"], within_s=0)
    await eventually(lambda: stage.services("b").rows.holdings("d").erasures[0].done)
    await backups(stage, "b").back_up(store)
    path = store / "b" / "manifests" / (await backups(stage, "b").back_up(store)).backup.name
    its_files = set(Manifest.parse(path.name, path.read_bytes()).head.files)
    path.write_bytes(path.read_bytes()[:-1])
    monkeypatch.setattr(pruning, "expired", lambda names, _: [n for n in names if n == first.name])
    assert (await backups(stage, "b").back_up(store, keep_days=7)).pruned == [first.name]
    assert with_the_row and not with_the_row & names(store, "files")
    assert its_files <= names(store, "files")


@on_stage()
async def test_a_backup_outlasts_an_erasure_in_each_of_many_datasets(stage, store, monkeypatch):
    datasets, upload = [f"d{number}" for number in range(service.ATTEMPTS)], Making._upload_files
    for dataset in datasets:
        await stage.rows["b"].create_dataset(dataset, columns=4)

    async def overtaken(*arguments):
        if datasets:
            await stage.rows["b"].erase(datasets.pop(), ["u"], within_s=0)
            await asyncio.Event().wait()
        await upload(*arguments)

    monkeypatch.setattr(Making, "_upload_files", overtaken)
    report = await backups(stage, "b").back_up(store)
    assert names(store, "manifests") == {report.backup.name} and not datasets
