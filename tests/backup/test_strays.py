"""What replaced machines acknowledge while they cannot know it is reported as the site's loss."""

import asyncio
from contextlib import asynccontextmanager

import pyarrow as pa
import pytest

from farspan import Client
from farspan.client.backups import BackupsClient
from farspan.client.rows import RowsClient
from farspan.client.versions import VersionsClient
from farspan.errors import Conflict, NotReady, Refused, Unavailable
from farspan.jobs.change_memory import BATCHES, LOADS, STRAYS, ChangeMemory
from farspan.rows.batch import Batch
from tests.backup.staged import backups, resume, wipe
from tests.backup.test_replaced import idle_old_machines, ingest, old_machines, put
from tests.jobs.conftest import by_snapshot  # noqa: F401
from tests.jobs.stage import SITES, Blocking, on_stage
from tests.jobs.test_pasts import commit_and_close
from tests.support.site import eventually

pytestmark = pytest.mark.usefixtures("by_snapshot")


@asynccontextmanager
async def cut_off_old_machines(stage, store):
    await backups(stage, "b").back_up(store)
    async with old_machines(stage) as old:
        await wipe(stage, "b")
        await backups(stage, "b").restore(store)
        await resume(stage, "b")
        await asyncio.gather(*map(stage.stop, "ac"))
        await old.restart(*old.nodes)
        yield old


def strays(stage, at):
    return stage.services(at).jobs.notes.kept_for("b", STRAYS)


async def check_late_is_asked_for(stage, load=put):
    with pytest.raises(Conflict, match=r"has yet to repeat .*: (load|batch) late, saved at"):
        await resume(stage, "b")
    await asyncio.to_thread(load, Client(stage.cluster["b"].connect()), replay=True)
    await resume(stage, "b")
    assert (await stage.commit("whole")).solution.rows == len(SITES) + 1


@pytest.mark.parametrize("load", [put, ingest])
@on_stage()
async def test_a_load_at_old_machines_stops_jobs_once_they_meet_a_site(stage, store, load):
    async with cut_off_old_machines(stage, store) as old:
        await asyncio.to_thread(load, Client(old.connect()))
        await stage.start("a")
        await eventually(lambda: stage.table("b").history.open_loss(), 60)
        await eventually(lambda: all(host.log.frozen for host in old.hosts.values()), 60)
    await stage.start("c")
    with pytest.raises(Refused, match="site b was wiped or restored"):
        await stage.commit("j")
    await check_late_is_asked_for(stage, load)


@on_stage()
async def test_no_job_gets_past_a_load_that_was_told_while_the_new_machines_were_down(
    stage, store, monkeypatch
):
    async def only_when_asked(self, peer, backoff=None):
        await (asyncio.Event().wait() if backoff else pass_on(self, peer))

    pass_on = ChangeMemory._pass_on
    async with cut_off_old_machines(stage, store) as old:
        await asyncio.to_thread(put, Client(old.connect()))
        await stage.stop("b")
        monkeypatch.setattr(ChangeMemory, "_pass_on", only_when_asked)
        await stage.start("a")
        await eventually(lambda: strays(stage, "a"), 60)
    await asyncio.gather(*map(stage.start, "bc"))
    with pytest.raises(Refused, match="site b was wiped or restored"):
        await stage.commit("j")
    await check_late_is_asked_for(stage)


@pytest.mark.parametrize("again", ["restored", "wiped and restored"])
@on_stage()
async def test_a_load_at_old_machines_outlasts_a_restore_of_the_new_ones(stage, store, again):
    await backups(stage, "b").back_up(store)
    async with old_machines(stage) as old:
        await asyncio.gather(*map(stage.stop, "ac"))
        await old.restart(*old.nodes)
        await asyncio.to_thread(put, Client(old.connect()))
        await asyncio.gather(*map(old.stop, list(old.hosts)))
        await asyncio.gather(*map(stage.start, "ac"))
        await wipe(stage, "b")
        for node in old.nodes:
            await old.start(node)
        await eventually(lambda: all(host.log.frozen for host in old.hosts.values()), 60)
    await eventually(lambda: not (strays(stage, "a") or strays(stage, "c")))
    if again != "restored":
        await wipe(stage, "b")
    await backups(stage, "b").restore(store)
    await check_late_is_asked_for(stage)


@on_stage()
async def test_an_export_stands_in_only_for_the_loads_that_old_machines_took_before(stage, store):
    def load(client, name, **options):
        lines = pa.table({"user": ["first", name], "item": [1, 1]})
        return asyncio.to_thread(client.ingest, "d", lines, load_id=name, **options)

    async with cut_off_old_machines(stage, store) as old:
        live = Client(stage.cluster["b"].connect())
        await load(Client(old.connect()), "monday")
        await load(live, "everyone", full=True)
        await load(Client(old.connect()), "tuesday")
        await asyncio.gather(*map(stage.start, "ac"))
        await eventually(lambda: stage.table("b").history.open_loss(), 60)
    with pytest.raises(Conflict, match=r"dataset d: load tuesday, saved at \S+ send"):
        await resume(stage, "b")


@on_stage()
async def test_the_repeat_of_a_full_load_stands_in_for_nothing_that_old_machines_took(stage, store):
    def load_all(**options):
        client, lines = Client(stage.cluster["b"].connect()), {"user": ["first"], "item": [1]}
        return asyncio.to_thread(client.ingest, "d", pa.table(lines), full=True, **options)

    await backups(stage, "b").back_up(store)
    await load_all()
    await eventually(lambda: stage.services("a").jobs.notes.kept_for("b", LOADS))
    async with old_machines(stage) as old:
        await asyncio.gather(*map(stage.stop, "ac"))
        await old.restart(*old.nodes)
        await asyncio.to_thread(put, Client(old.connect()))
        await asyncio.gather(*map(old.stop, list(old.hosts)))
        await asyncio.gather(*map(stage.start, "ac"))
        await wipe(stage, "b")
        await backups(stage, "b").restore(store)
        await load_all(replay=True)
        await resume(stage, "b")
        for node in old.nodes:
            await old.start(node)
        await eventually(lambda: stage.table("b").history.open_loss(), 60)
    await check_late_is_asked_for(stage)


@on_stage()
async def test_an_equal_addition_of_the_live_site_is_no_repeat(stage, store):
    played = Batch(["first"], [0, 1], [1], [1], "add")
    async with cut_off_old_machines(stage, store) as old:
        await Blocking(RowsClient(old.connect())).put("d", "once", played)
        await stage.rows["b"].put("d", "twice", played)
        await asyncio.gather(*map(stage.start, "ac"))
        await eventually(lambda: stage.table("b").history.open_loss(), 60)
    with pytest.raises(Conflict, match="dataset d: batch once, saved at"):
        await resume(stage, "b")


@on_stage()
async def test_a_site_that_missed_the_restore_tells_what_the_old_machines_took(stage, store):
    await backups(stage, "b").back_up(store)
    async with old_machines(stage) as old:
        await stage.stop("c")
        await stage.lose("b")
        await eventually(lambda: stage.table("b").history.losses)
        await backups(stage, "b").restore(store)
        await asyncio.gather(*map(stage.stop, "ab"))
        await stage.start("c")
        await old.restart(*old.nodes)
        await asyncio.to_thread(put, Client(old.connect()))
        await eventually(lambda: len(stage.services("c").jobs.notes.kept_for("b", BATCHES)) == 2)
    await asyncio.gather(*map(stage.start, "ab"))
    await check_late_is_asked_for(stage)


@on_stage()
async def test_a_load_that_old_machines_refuse_is_no_loss(stage, store, monkeypatch):
    async with idle_old_machines(stage, store, monkeypatch) as old:
        with pytest.raises(Unavailable, match="on other machines"):
            await asyncio.to_thread(put, Client(old.connect(retry_s=3)))
    await eventually(lambda: not (strays(stage, "a") or strays(stage, "c")))
    assert len((await stage.commit("j")).losses) == 1


@on_stage()
async def test_idle_old_machines_serve_no_latest(stage, store, monkeypatch):
    await commit_and_close(stage, "j")
    async with idle_old_machines(stage, store, monkeypatch) as old:
        with pytest.raises(NotReady):
            await Blocking(VersionsClient(old.connect())).open("m")


@on_stage()
async def test_old_machines_that_are_cut_off_acknowledge_no_erasure_and_no_backup(stage, store):
    async with cut_off_old_machines(stage, store) as old:
        with pytest.raises(NotReady, match="reaches no other site"):
            await Blocking(RowsClient(old.connect())).erase("d", ["first"])
        with pytest.raises(NotReady, match="was restored on other machines"):
            await Blocking(BackupsClient(old.connect())).back_up(store)
    assert len(await backups(stage, "b").stored(store)) == 1
    await backups(stage, "b").back_up(store)


@on_stage()
async def test_a_trial_restore_elsewhere_stops_no_backup_of_a_site_that_all_reach(stage, store):
    await backups(stage, "b").back_up(store)
    (mark := store / "b" / "restores" / "1").parent.mkdir()
    mark.touch()
    await backups(stage, "b").back_up(store)
    assert not mark.exists()
