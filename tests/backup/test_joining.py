"""A change of the sites leaves no version at one site, and loses no item and no erasure."""

import asyncio

import pytest

from farspan.errors import Conflict, NotOwnerYet, NotReady
from farspan.jobs import retiring
from farspan.jobs import site as site_services
from farspan.jobs.api import SiteChange
from farspan.jobs.catch_up import STANDING, CatchingUp
from farspan.jobs.change_memory import BATCHES
from farspan.jobs.commands import Spare
from farspan.jobs.protocol import VersionName
from farspan.jobs.state import Jobs
from farspan.jobs.transitions import apply
from farspan.sitelog.table import Entry
from farspan.specs import ModelSpec
from tests.backup.staged import backups, resume, wipe
from tests.backup.test_recovery import hold_copies, lose_all
from tests.jobs.stage import COLUMNS, SITES, on_stage
from tests.jobs.test_lost_erasures import remembered, witnessed
from tests.jobs.test_pasts import ADD_C, commit_and_close, configure, declare, run
from tests.jobs.test_site_changes import retire
from tests.support.site import eventually


async def found_without_c(stage, monkeypatch):
    await configure(stage, monkeypatch, a="ab", b="ab", c="c")
    await lose_all(stage)
    await declare(stage, "a")
    await stage.put("a", "first")


async def add_c(stage, monkeypatch):
    await configure(stage, monkeypatch, **dict.fromkeys(SITES, SITES))
    for site in "ab":
        await stage.operator[site].consent(ADD_C)
    await stage.operator["a"].wait_changed(ADD_C, 60)
    await eventually(lambda: "m" in stage.table("c").models and not stage.table("c").unasked)


def kept(stage, site):
    return sorted(each.version for each in stage.services(site).versions.kept("m"))


@on_stage()
async def test_a_site_that_replaces_another_keeps_its_versions(stage, monkeypatch):
    await found_without_c(stage, monkeypatch)
    for job in "j1", "j2", "j3":
        await stage.submit(job)
        await stage.wait(job)
    await eventually(lambda: kept(stage, "a") == kept(stage, "b") == [1, 2, 3])
    for site in "ab":
        await stage.versions[site].roll_back("m", everywhere=False)
    await add_c(stage, monkeypatch)
    await eventually(lambda: stage.latest() == [2, 2, 3])
    await retire(stage, "b")
    await eventually(lambda: kept(stage, "c") == [1, 2, 3])
    assert stage.services("c").versions.latest("m") == 3


@on_stage()
async def test_no_site_retires_while_a_version_is_copied_from_it(stage, monkeypatch):
    await commit_and_close(stage, "j")
    opened = hold_copies(monkeypatch)
    for site in "ab":
        await wipe(stage, site)
    with pytest.raises(NotReady, match="still copying version 1 of model m"):
        await stage.operator["b"].consent(SiteChange(action="retire", sites=("c",)))
    opened.set()
    await eventually(lambda: kept(stage, "b"))
    await retire(stage, "c")


@on_stage()
async def test_an_heir_adds_no_item_before_it_has_the_owner_s(stage, monkeypatch):
    await stage.rows["b"].create_dataset("named", items=["rock"])
    await stage.jobs["b"].wait_dataset_declared("named")
    await stage.stop("a")
    await stage.rows["b"].add_items("named", ["jazz"])
    await eventually(lambda: stage.services("c").rows.dataset("named").columns == 2)
    await stage.stop("b")
    await stage.start("a")
    change = SiteChange(action="retire", sites=("b",), heir="a")
    await stage.operator["c"].consent(change)
    await eventually(lambda: stage.services("a").jobs.sites.overview().pending)
    await stage.stop("c")
    await stage.operator["a"].consent(change)
    with monkeypatch.context() as patch:
        patch.setattr(site_services, "SETTLING_S", 0.1)
        with pytest.raises(NotOwnerYet, match="which items site c has"):
            await stage.rows["a"].add_items("named", ["punk"])
    await stage.start("c")
    await eventually(lambda: not stage.table("a").unasked, 60)
    await stage.rows["a"].add_items("named", ["punk"])
    assert await stage.rows["a"].catalogue("named") == ["rock", "jazz", "punk"]


@on_stage()
async def test_a_restore_to_before_the_joining_forgets_no_erasure(stage, store, monkeypatch):
    await found_without_c(stage, monkeypatch)
    await stage.rows["c"].create_dataset("d", columns=COLUMNS)
    await stage.put("c", "u")
    await backups(stage, "c").back_up(store)
    await add_c(stage, monkeypatch)
    await stage.rows["c"].create_dataset("d", columns=COLUMNS)
    await stage.rows["c"].erase("d", ["u"], batch_id="request")
    await eventually(lambda: remembered(stage, "a", of="c"))
    await wipe(stage, "c")
    await backups(stage, "c").restore(store)
    await eventually(lambda: "m" in stage.table("c").models)
    with pytest.raises(Conflict, match="erasure request"):
        await resume(stage, "c")
    assert (await stage.rows["c"].erase("d", ["u"], batch_id="request")).found == 1
    await resume(stage, "c")


@on_stage()
async def test_a_restore_to_before_the_joining_forgets_no_load(stage, store, monkeypatch):
    await found_without_c(stage, monkeypatch)
    await stage.rows["c"].create_dataset("d", columns=COLUMNS)
    await stage.put("c", "u")
    await backups(stage, "c").back_up(store)
    await add_c(stage, monkeypatch)
    await stage.rows["c"].create_dataset("d", columns=COLUMNS)
    await eventually(lambda: stage.services("c").rows.dataset("d").owner == "a")
    told = list(stage.services("a").jobs.notes.kept_for("c", BATCHES))
    await stage.put("c", "late")
    await stage.rows["c"].quarantine("d", "u")
    await eventually(lambda: stage.services("a").jobs.notes.kept_for("c", BATCHES) != told)
    await wipe(stage, "c")
    await backups(stage, "c").restore(store)
    with pytest.raises(Conflict, match=r"dataset d: batch late, saved at \S+ a quarantine"):
        await resume(stage, "c")
    await stage.put("c", "late", replay=True)
    await stage.rows["c"].quarantine("d", "u")
    await resume(stage, "c")


def test_versions_that_only_leaving_sites_keep_are_copied():
    state, version = Jobs(), VersionName(1, "j")
    state.offered["m"] = {"a": [version], "b": [version], "d": []}
    assert not state.kept_once("m")
    apply(state, Spare(("a", "b")), Entry(1, 1))
    assert state.kept_once("m") == [version]


@on_stage()
async def test_a_backup_that_knows_only_retired_sites_can_resume(stage, store, monkeypatch):
    await found_without_c(stage, monkeypatch)
    await backups(stage, "a").back_up(store)
    await add_c(stage, monkeypatch)
    await retire(stage, "b", heir="c")
    await asyncio.gather(stage.stop("b"), stage.stop("c"))
    await stage.lose("a")
    await backups(stage, "a").restore(store)
    await stage.operator["a"].consent(ADD_C)
    await stage.start("c")
    await eventually(lambda: stage.table("a").membership.sites == ("a", "c"))
    await resume(stage, "a")


async def lacks_version_1(stage, monkeypatch):
    """Site b has yet to copy it from the two others."""
    await commit_and_close(stage, "j")
    monkeypatch.setattr(retiring, "SETTLING_S", 0.1)
    opened = hold_copies(monkeypatch)
    await wipe(stage, "b")
    return opened


def consent_to_retire(stage, site, **options):
    return stage.operator["b"].consent(SiteChange(action="retire", sites=(site,)), **options)


@on_stage()
async def test_no_site_retires_before_a_second_one_has_its_versions(stage, monkeypatch):
    opened = await lacks_version_1(stage, monkeypatch)
    with pytest.raises(NotReady, match="still copying version 1 of model m;"):
        await consent_to_retire(stage, "c")
    opened.set()
    await eventually(lambda: kept(stage, "b"))
    assert (await consent_to_retire(stage, "c")).pending


@on_stage()
async def test_two_retirements_do_not_rely_on_each_other_s_copy(stage, monkeypatch):
    await lacks_version_1(stage, monkeypatch)
    await stage.stop("a")
    assert (await consent_to_retire(stage, "a")).pending
    with pytest.raises(NotReady, match="which no other remaining site has"):
        await consent_to_retire(stage, "c")


@on_stage()
async def test_a_site_that_is_away_takes_a_last_copy_along_only_if_accepted(stage, monkeypatch):
    await lacks_version_1(stage, monkeypatch)
    await wipe(stage, "a")
    await eventually(lambda: not stage.table("b").offered["m"].get("a"))
    await stage.stop("c")
    with pytest.raises(NotReady, match=r"which no other remaining site has.*--accept-loss"):
        await consent_to_retire(stage, "c")
    assert (await consent_to_retire(stage, "c", accept_loss=True)).pending


@on_stage()
async def test_no_site_retires_before_it_has_said_which_versions_it_has(stage, monkeypatch):
    await commit_and_close(stage, "j")
    monkeypatch.setattr(retiring, "SETTLING_S", 0.1)
    monkeypatch.setattr(CatchingUp, "_ask", lambda *_: asyncio.Event().wait())
    await stage.lose("b")
    await eventually(lambda: stage.table("b").unasked)
    with pytest.raises(NotReady, match="the list of the versions at site c"):
        await consent_to_retire(stage, "c")


@pytest.mark.parametrize("retired", [True, False])
@on_stage()
async def test_a_restored_site_takes_new_declarations_only_from_a_member(stage, retired):
    await commit_and_close(stage, "j")
    await witnessed(stage, "b")
    await stage.back_up("b")
    await stage.stop("a")
    if retired:
        await retire(stage, "a", heir="c")
    await asyncio.gather(stage.stop("b"), stage.stop("c"))
    await stage.start("a")
    await stage.rows["a"].create_dataset("d", columns=COLUMNS + 1)
    await stage.rows["a"].create_dataset("new", columns=COLUMNS)
    await stage.jobs["a"].create_model(ModelSpec(name="new", dataset="d", k=2))
    await stage.lose("b")
    await eventually(lambda: stage.table("b").unasked == ["c"])
    assert (await stage.versions["b"].open("m")).manifest.version == 1
    await stage.start("c")
    await eventually(lambda: not stage.table("b").unasked, 60)
    await resume(stage, "b")
    widths = {dataset.name: dataset.columns for dataset in stage.services("b").rows.datasets()}
    assert widths == ({"d": COLUMNS} if retired else {"d": COLUMNS + 1, "new": COLUMNS})
    assert ("new" in stage.table("b").models) != retired


@on_stage()
async def test_repeating_an_old_retirement_gives_up_no_witness(stage, store, monkeypatch):
    await found_without_c(stage, monkeypatch)
    await backups(stage, "a").back_up(store)
    await add_c(stage, monkeypatch)
    await retire(stage, "b", heir="a")
    await asyncio.gather(stage.stop("b"), stage.stop("c"))
    await stage.lose("a")
    await backups(stage, "a").restore(store)
    await stage.operator["a"].consent(ADD_C)
    await stage.operator["a"].consent(SiteChange(action="retire", sites=("b",), heir="a"))
    assert stage.table("a").membership.sites == ("a", "c")
    await stage.start("c")
    assert not (await resume(stage, "a"))[0].settlement.lost_erasures


@on_stage()
async def test_a_site_that_is_still_copying_the_latest_version_vouches_for_none(stage, monkeypatch):
    await found_without_c(stage, monkeypatch)
    await run(stage, "j", "a")
    await eventually(lambda: not stage.table("a").open)
    opened = hold_copies(monkeypatch)
    await add_c(stage, monkeypatch)

    async def is_behind():
        leader = stage.cluster["b"].services[await stage.cluster["b"].leader()]
        return (await leader.border.call("c", STANDING, None)).recovering

    assert await is_behind()
    opened.set()
    await eventually(lambda: not stage.table("c").wanted)
    assert not await is_behind()
