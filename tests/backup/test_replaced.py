"""Machines that come back after their site was restored on others change nothing, anywhere."""

import asyncio
import shutil
from contextlib import asynccontextmanager

import pyarrow as pa
import pytest
from msgspec.structs import replace

from farspan import Client
from farspan.backup.pruning import Pruning
from farspan.client.backups import BackupsClient
from farspan.client.jobs import JobsClient
from farspan.client.operator import OperatorClient
from farspan.client.rows import RowsClient
from farspan.client.versions import VersionsClient
from farspan.errors import NotReady, Unavailable
from farspan.jobs import declarations, history_sync
from farspan.jobs.api import Resume, SiteChange
from farspan.jobs.history import History, Mark, Remembered
from farspan.jobs.history_sync import HistorySync
from farspan.jobs.membership_sync import SHOW
from farspan.jobs.site import SiteServices
from farspan.rows.batch import Batch
from farspan.specs import ModelSpec
from tests.backup.staged import backups, resume, wipe
from tests.jobs.conftest import by_snapshot  # noqa: F401
from tests.jobs.stage import SITES, Blocking, on_stage
from tests.jobs.test_lost_erasures import unwitnessed
from tests.jobs.test_pasts import commit_and_close
from tests.support.keys import Layout
from tests.support.site import Site, eventually


@asynccontextmanager
async def old_machines(stage):
    """Site b as it is now, stopped, at addresses that the other sites do not have."""
    own = stage.cluster.layout
    layout = Layout(own.folder.with_name(f"{own.folder.name}-old"), SITES)
    sites = own.federation.sites | {"b": layout.federation.sites["b"]}
    layout.federation = replace(own.federation, sites=sites)
    await stage.stop("b")
    shutil.rmtree(layout.folder)
    for part in "keys", "trust", "data/b":
        shutil.copytree(own.folder / part, layout.folder / part)
    old = Site(layout, "b", stage.cluster["b"]._build)
    try:
        yield old
    finally:
        await asyncio.gather(*map(old.stop, list(old.hosts)))


@on_stage()
async def test_old_machines_stop_themselves_and_leave_the_site_alone(stage, store):
    await backups(stage, "b").back_up(store)
    await commit_and_close(stage, "j1")
    async with old_machines(stage) as old:
        await wipe(stage, "b")
        await backups(stage, "b").restore(store)
        losses = await resume(stage, "b")
        await commit_and_close(stage, "j2")
        await old.restart(*old.nodes)
        await eventually(lambda: all(host.log.frozen for host in old.hosts.values()))
        link = old.connect(retry_s=0)
        with pytest.raises(Unavailable, match="on other machines"):
            await Blocking(RowsClient(link)).erase("d", ["first"])
        with pytest.raises(NotReady, match="on other machines"):
            await Blocking(VersionsClient(link)).open("m")
        await stage.put("b", "tonight")
        manifest = await stage.commit("j3")
        assert (manifest.solution.rows, list(manifest.losses)) == (4, list(losses))

        await asyncio.gather(*map(stage.stop, SITES))
        await Blocking(BackupsClient(old.connect())).restore_in_place()
        rows = Blocking(RowsClient(old.connect()))
        await unwitnessed(rows.erase("d", ["first"], batch_id="request"))
        assert (await rows.receipt("d", "request")).rows == 1


@on_stage()
async def test_machines_that_never_restarted_can_become_the_site_again(stage, store, by_snapshot):  # noqa: F811
    await backups(stage, "b").back_up(store)
    async with old_machines(stage) as old:
        await wipe(stage, "b")
        await backups(stage, "b").restore(store)
        await resume(stage, "b")
        await old.restart(*old.nodes)
        await eventually(lambda: all(host.log.frozen for host in old.hosts.values()))
        await asyncio.gather(*map(stage.stop, SITES))
        for host in old.hosts.values():
            host.log._replica.stored_time_us = 0
        assert "d" in await Blocking(BackupsClient(old.connect())).restore_in_place()


def put(client, **options):
    client.rows.put("d", "late", Batch(["late"], [0, 1], [1], [1]), **options)


def ingest(client, **options):
    client.ingest("d", pa.table({"user": ["late"], "item": [1]}), load_id="late", **options)


@pytest.mark.parametrize("load", [put, ingest])
@on_stage()
async def test_old_machines_acknowledge_no_load_that_outruns_their_first_exchange(
    stage,
    store,
    monkeypatch,
    load,
    by_snapshot,  # noqa: F811
):
    async def tell_after_the_load(self, *arguments):
        site = self._site
        if site.host in old.hosts.values():
            await site.host.log.until(lambda: site.rows.last_change_us("d") > before_us)
        await tell(self, *arguments)

    await backups(stage, "b").back_up(store)
    tell, before_us = HistorySync._tell, stage.services("b").rows.last_change_us("d")
    async with old_machines(stage) as old:
        await wipe(stage, "b")
        await backups(stage, "b").restore(store)
        await resume(stage, "b")
        monkeypatch.setattr(HistorySync, "_tell", tell_after_the_load)
        monkeypatch.setattr(
            history_sync, "REACH_TIMEOUT_S", 10, raising=False
        )  # for a busy machine
        monkeypatch.setattr(history_sync, "SILENCE_LASTS_S", 0, raising=False)
        await old.restart(*old.nodes)
        client = Client(old.connect(retry_s=3))
        for _ in range(2):  # the second finds the first one's receipt
            with pytest.raises(Unavailable, match="on other machines"):
                await asyncio.to_thread(load, client)


@on_stage()
async def test_old_machines_acknowledge_no_load_while_their_leader_falls(
    stage,
    store,
    monkeypatch,
    by_snapshot,  # noqa: F811
):
    async def tell_after_the_fall(self, *arguments):
        if self._site.host in old.hosts.values():
            await fallen.wait()
        await tell(self, *arguments)

    async def fall_once(self, method, *arguments):
        if method is history_sync.IS_REPLACED and not fallen.is_set():
            fallen.set()
            raise Unavailable("node n0 no longer leads site b")
        return await ask_leader(self, method, *arguments)

    await backups(stage, "b").back_up(store)
    tell, ask_leader, fallen = HistorySync._tell, SiteServices.ask_leader, asyncio.Event()
    async with old_machines(stage) as old:
        await wipe(stage, "b")
        await backups(stage, "b").restore(store)
        await resume(stage, "b")
        monkeypatch.setattr(HistorySync, "_tell", tell_after_the_fall)
        monkeypatch.setattr(SiteServices, "ask_leader", fall_once)
        monkeypatch.setattr(history_sync, "REACH_TIMEOUT_S", 10)  # for a busy machine
        monkeypatch.setattr(history_sync, "SILENCE_LASTS_S", 0)
        await old.restart(*old.nodes)
        with pytest.raises(Unavailable, match="on other machines"):
            await asyncio.to_thread(put, Client(old.connect(retry_s=3)))


@on_stage()
async def test_a_site_loads_while_its_leader_has_yet_to_be_upgraded(stage):
    for host in stage.cluster["b"].hosts.values():
        del host.rpc._handlers[history_sync.IS_REPLACED.name]
    assert (await stage.put("b", "tonight")).rows == 1


@on_stage()
async def test_old_machines_acknowledge_no_erasure_while_the_new_ones_are_down(
    stage,
    store,
    by_snapshot,  # noqa: F811
):
    await backups(stage, "b").back_up(store)
    async with old_machines(stage) as old:
        await wipe(stage, "b")
        await backups(stage, "b").restore(store)
        await resume(stage, "b")
        await stage.stop("b")
        await old.restart(*old.nodes)
        await eventually(
            lambda: all(each.jobs.site.state.history.open_loss() for each in old.services.values())
        )
        with pytest.raises(Unavailable):
            await Blocking(RowsClient(old.connect(retry_s=0))).erase("d", ["first"])


@on_stage()
async def test_old_machines_leave_no_view_that_outranks_the_new_ones(stage, store, by_snapshot):  # noqa: F811
    await backups(stage, "b").back_up(store)
    async with old_machines(stage) as old:
        await wipe(stage, "b")
        await backups(stage, "b").restore(store)
        await resume(stage, "b")
        epoch = stage.table("b").history.epoch
        await stage.stop("b")
        await old.restart(*old.nodes)
        sites = [each.jobs.site for each in old.services.values()]
        await eventually(lambda: all(site.state.history.open_loss() for site in sites))
        while await sites[0].ask_leader(SHOW, ["a"]):
            await asyncio.sleep(0.1)
    assert stage.table("a").membership.heard["b"].revision.epoch <= epoch


@on_stage()
async def test_old_machines_do_not_resume_while_the_new_ones_are_down(stage, store, by_snapshot):  # noqa: F811
    await backups(stage, "b").back_up(store)
    async with old_machines(stage) as old:
        await wipe(stage, "b")
        await backups(stage, "b").restore(store)
        await resume(stage, "b")
        await stage.stop("b")
        await old.restart(*old.nodes)
        sites = [each.jobs.site for each in old.services.values()]
        await eventually(lambda: all(s.state.history.open_loss() for s in sites))
        await eventually(lambda: not any(s.state.unasked for s in sites))
        with pytest.raises(NotReady):
            await Blocking(OperatorClient(old.connect())).resume(Resume(rows="reloaded"))


@asynccontextmanager
async def idle_old_machines(stage, store, monkeypatch):
    """They run on through the restore, and have told the other sites all that they have."""

    async def tell_once_awake(self, *arguments):
        if self._site.host not in old.hosts.values() or awake:
            await tell(self, *arguments)

    await backups(stage, "b").back_up(store)
    tell, awake = HistorySync._tell, False
    async with old_machines(stage) as old:
        await wipe(stage, "b")
        await backups(stage, "b").restore(store)
        await resume(stage, "b")
        monkeypatch.setattr(HistorySync, "_tell", tell_once_awake)
        monkeypatch.setattr(history_sync, "REACH_TIMEOUT_S", 10)  # for a busy machine
        monkeypatch.setattr(history_sync, "ANSWER_LASTS_S", 0)
        await old.restart(*old.nodes)
        syncs = [each.rows.check_not_replaced.__self__ for each in old.services.values()]
        await eventually(lambda: any(has_told(sync, "a") and has_told(sync, "c") for sync in syncs))
        awake = True
        yield old


def has_told(sync, peer):
    last = sync._tries.get(peer, history_sync.Try())
    return last.answered and last.progress == sync._progress(peer)


@on_stage()
async def test_idle_old_machines_add_no_backup(stage, store, monkeypatch, by_snapshot):  # noqa: F811
    async with idle_old_machines(stage, store, monkeypatch) as old:
        with pytest.raises((NotReady, Unavailable), match="on other machines"):
            await Blocking(BackupsClient(old.connect(retry_s=3))).back_up(store)


@on_stage()
async def test_idle_old_machines_prune_no_backup(stage, store, monkeypatch, by_snapshot):  # noqa: F811
    async def note_pruning(*_):
        pruned.append(True)
        return []

    pruned = []
    async with idle_old_machines(stage, store, monkeypatch) as old:
        monkeypatch.setattr(Pruning, "due", lambda *_: asyncio.sleep(0, True))
        monkeypatch.setattr(Pruning, "prune", note_pruning)
        with pytest.raises((NotReady, Unavailable), match="on other machines"):
            await Blocking(BackupsClient(old.connect(retry_s=3))).back_up(store)
    assert not pruned


@on_stage()
async def test_idle_old_machines_add_no_item(stage, store, monkeypatch, by_snapshot):  # noqa: F811
    await stage.rows["b"].create_dataset("named", items=["x"])
    await stage.jobs["b"].wait_dataset_declared("named")
    async with idle_old_machines(stage, store, monkeypatch) as old:
        with pytest.raises(Unavailable, match="on other machines"):
            await Blocking(RowsClient(old.connect(retry_s=3))).add_items("named", ["jazz"])
    assert [await stage.rows[site].catalogue("named") for site in SITES] == [["x"]] * 3


@on_stage()
async def test_no_site_takes_what_old_machines_declared_before_they_could_ask(
    stage,
    store,
    monkeypatch,
    by_snapshot,  # noqa: F811
):
    async def tell_unless_old(self, *arguments):
        is_old = self._site.host in old.hosts.values()
        await (asyncio.Event().wait() if is_old else tell(self, *arguments))

    await stage.rows["b"].create_dataset("named", items=["x"])
    await stage.jobs["b"].create_model(ModelSpec(name="n", dataset="named", k=1))
    await stage.jobs["b"].wait_declared("n")
    await backups(stage, "b").back_up(store)
    tell = HistorySync._tell
    async with old_machines(stage) as old:
        await wipe(stage, "b")
        await backups(stage, "b").restore(store)
        await resume(stage, "b")
        monkeypatch.setattr(HistorySync, "_tell", tell_unless_old)
        await old.restart(*old.nodes)
        services = old.services[await old.leader()]
        await Blocking(RowsClient(old.connect())).add_items("named", ["jazz"])
        await Blocking(JobsClient(old.connect())).delete_model("n")
        change = SiteChange(action="retire", sites=("c",))
        await Blocking(OperatorClient(old.connect())).consent(change, True)
        piece = await services.rows.export("named", 1)
        with pytest.raises(Unavailable, match="may have been replaced"):
            await services.border.call("a", declarations.DATASET, piece)
        assert not await services.jobs.site.ask_leader(SHOW, ["a"])
    assert await stage.rows["a"].catalogue("named") == ["x"]
    view = stage.table("a").membership.heard["b"]
    assert not (view.deleted_models or view.consents)


@on_stage()
async def test_a_restored_owner_adds_no_item_before_every_site_has_answered(stage):
    await stage.rows["a"].create_dataset("named", items=["x"])
    await stage.jobs["a"].wait_dataset_declared("named")
    await stage.back_up("a")
    await stage.rows["a"].add_items("named", ["lost"])
    await stage.jobs["a"].wait_dataset_declared("named")
    await asyncio.gather(*map(stage.stop, "bc"))
    await stage.lose("a")
    await eventually(lambda: stage.table("a").history.open_loss())
    with pytest.raises(NotReady, match="before it has heard which items site b, c has"):
        await stage.rows["a"].add_items("named", ["other"])
    await asyncio.gather(*map(stage.start, "bc"))
    await eventually(lambda: not stage.table("a").unasked)
    await stage.rows["a"].add_items("named", ["other"])
    assert await stage.rows["a"].catalogue("named") == ["x", "lost", "other"]


def test_a_loss_that_a_backup_has_shown_proves_no_epoch_either():
    history = History()
    history.offer("a", 10)
    history.note_restore("b", backup_us=5, time_us=20)
    history.check("b", "a", Remembered(Mark(2, 15)), 30)
    assert (history.epoch, history.proven_epoch(["a"], since_us=0)) == (3, 0)
    assert history.proven_epoch(["a"], since_us=20) == 3
