"""What a restore has made a site forget undoes nothing that the site acknowledges afterwards."""

import asyncio

import pytest

from farspan.client.audit import AuditClient
from farspan.errors import Conflict, NotReady
from farspan.jobs import repair
from farspan.jobs.catch_up import CatchingUp
from farspan.jobs.commands import Ask, CheckMark, Fetched
from farspan.jobs.erasure_memory import ErasureMemory
from farspan.jobs.restores import Restores
from farspan.jobs.site import SiteServices
from farspan.jobs.statements import Statements
from tests.backup.staged import backups, resume, wipe
from tests.backup.test_joining import add_c, found_without_c, kept
from tests.backup.test_recovery import lose_all
from tests.jobs.stage import on_stage
from tests.jobs.test_lost_erasures import remembered, witnessed
from tests.jobs.test_pasts import clean_up, commit_and_close, declare, run
from tests.support.site import eventually


async def restore_alone(stage, store):
    await asyncio.gather(*map(stage.stop, "ac"))
    await stage.lose("b")
    await backups(stage, "b").restore(store)


async def delete_everywhere(stage):
    await clean_up(stage, "a")
    await eventually(lambda: not any(stage.services(s).rows.has_dataset("d") for s in "bc"))


@on_stage()
async def test_a_load_that_was_replayed_into_a_deleted_dataset_is_asked_for(stage, store):
    await backups(stage, "b").back_up(store)
    await delete_everywhere(stage)
    await declare(stage, "a")
    await stage.put("b", "new")
    new_id = stage.services("b").rows.dataset("d").id
    await restore_alone(stage, store)
    await stage.put("b", "new", replay=True)
    await asyncio.gather(*map(stage.start, "ac"))
    await eventually(lambda: [d.id for d in stage.services("b").rows.datasets()] == [new_id], 60)
    with pytest.raises(Conflict, match="has dropped load new, which it took before"):
        await resume(stage, "b")
    await stage.put("b", "new", replay=True)
    await resume(stage, "b")
    assert (await stage.commit("j")).solution.rows == 1


@pytest.mark.parametrize("order", ["acb", "bacb"])
@on_stage()
async def test_a_deleted_dataset_s_erasures_are_told_to_sites_that_have_lost_them(stage, order):
    await stage.rows["b"].erase("d", ["u"], batch_id="request")
    await delete_everywhere(stage)
    for site in order:
        await eventually(lambda: all(remembered(stage, at) for at in "ac"), 60)
        await witnessed(stage, site)
        await stage.lose(site)
        await eventually(lambda: stage.table(site).history.open_loss())  # noqa: B023
        await resume(stage, site)
    await declare(stage, "a")
    await eventually(lambda: stage.table("b").history.open_loss())
    with pytest.raises(Conflict, match="erasure request"):
        await resume(stage, "b")


@on_stage()
async def test_a_wiped_site_is_no_witness_until_it_has_been_told_again(stage, monkeypatch):
    await witnessed(stage, "c")
    await stage.stop("b")
    await stage.rows["c"].erase("d", ["first"])
    await eventually(lambda: remembered(stage, "a", of="c"), 60)
    tell = ErasureMemory._tell

    async def not_from_c(memory, *arguments):
        await (asyncio.Event().wait() if memory._site.name == "c" else tell(memory, *arguments))

    with monkeypatch.context() as patch:
        patch.setattr(ErasureMemory, "_tell", not_from_c)
        await stage.stop("c")  # which ends a telling that is being retried
        await asyncio.gather(*map(stage.start, "bc"))
        await wipe(stage, "a")
        await resume(stage, "a", "lost")
        await stage.stop("c")
    await wipe(stage, "c")
    assert not any(remembered(stage, at, of="c") for at in "ab")
    with pytest.raises(Conflict, match="site a was wiped before it could say which erasures c"):
        await resume(stage, "c")


@on_stage()
async def test_a_rollback_waits_for_the_choices_that_the_site_has_forgotten(stage, store):
    for job in "j1", "j2":
        await commit_and_close(stage, job)
    await backups(stage, "b").back_up(store)
    await commit_and_close(stage, "j3")
    await stage.versions["b"].roll_back("m", 2)
    await restore_alone(stage, store)
    with pytest.raises(NotReady):
        await stage.versions["b"].roll_back("m", 1)
    with pytest.raises(NotReady):
        await stage.operator["b"].renew_exposure("d")
    await asyncio.gather(*map(stage.start, "ac"))
    await resume(stage, "b")
    await stage.versions["b"].roll_back("m", 1)
    await eventually(lambda: stage.latest() == [1, 1, 1])


@on_stage()
async def test_an_older_backup_gets_the_later_audit_lines_and_leaves_the_tap_off(stage, store):
    audit = AuditClient(stage.cluster["b"].connect())

    def lines():
        return asyncio.to_thread(lambda: len(list(audit.crossings(job="j"))))

    await asyncio.to_thread(audit.tap, True)
    older = (await backups(stage, "b").back_up(store)).backup
    await commit_and_close(stage, "j")
    before = await lines()
    await backups(stage, "b").back_up(store)
    await wipe(stage, "b")
    await backups(stage, "b").restore(store, backup=older.name)
    assert await lines() >= before > 0
    assert not stage.services("b").border._table.state.tap


@pytest.mark.parametrize("noticed", [False, True])
@on_stage()
async def test_a_restore_in_place_turns_the_tap_off(stage, store, noticed, monkeypatch):
    if not noticed:
        monkeypatch.setattr(Restores, "_at_start", lambda _self: "own")
    await asyncio.to_thread(AuditClient(stage.cluster["b"].connect()).tap, True)
    await stage.back_up("b")
    await stage.lose("b")
    if not noticed:
        await backups(stage, "b").restore_in_place()
    await eventually(lambda: not stage.services("b").border._table.state.tap)


@on_stage()
async def test_a_restore_lists_no_load_of_a_dataset_that_was_deleted_since(stage, store):
    await backups(stage, "b").back_up(store)
    await delete_everywhere(stage)
    await stage.lose("b")
    await eventually(lambda: stage.table("b").membership.heard)
    report = await backups(stage, "b").restore(store)
    assert not report.datasets and "dataset d was deleted after the backup" in report.notes[0]


@pytest.fixture(params=["wary", "credulous"])
def statements(request, monkeypatch):
    """Those that site c sends. A credulous site stands for one that has forgotten c's marks."""
    sent, keep = [], Statements._keep

    async def noted(self, peer, statements):
        try:
            wary = request.param == "wary"
            await (keep(self, peer, statements) if wary else self._budget.keep(peer, statements))
        finally:
            sent.extend(statements.values() if peer == "c" else ())

    monkeypatch.setattr(Statements, "_keep", noted)
    return sent, request.param


@on_stage()
async def test_a_wiped_site_that_takes_itself_for_new_gets_nothing_back(
    stage, store, monkeypatch, statements
):
    sent, witnesses = statements
    stage.script.pays = True
    await found_without_c(stage, monkeypatch)
    await run(stage, "j1", "a")
    await add_c(stage, monkeypatch)
    await commit_and_close(stage, "j2")
    spent, opened, propose = stage.spent("c"), asyncio.Event(), SiteServices.propose

    async def slow_to_find_its_loss(site, command):
        if site.name == "c" and isinstance(command, CheckMark):
            known = site.state.history.told_to(command.peer).explains(command.remembered.mark)
            await (asyncio.sleep(0) if known else opened.wait())
        await propose(site, command)

    for site in "ab":
        await backups(stage, site).back_up(store)
    await lose_all(stage)
    sent.clear()
    monkeypatch.setattr(SiteServices, "propose", slow_to_find_its_loss)
    for site in "ab":
        await backups(stage, site).restore(store)
    await eventually(lambda: sent, 60)
    opened.set()
    await eventually(lambda: stage.table("c").history.open_loss() and not stage.table("c").unasked)
    assert stage.spent("c") >= spent - 1e-9 > 0
    assert witnesses == "credulous" or stage.spent("c") == pytest.approx(spent)


@on_stage()
async def test_the_latest_version_of_an_old_backup_gets_a_second_copy(stage, store, monkeypatch):
    await commit_and_close(stage, "j1")
    await backups(stage, "c").back_up(store)
    await commit_and_close(stage, "j2")
    fetch_spare, sparing = CatchingUp._fetch_spare, []

    def skipped_at_first(self, *version):
        return fetch_spare(self, *version) if sparing else self._site.propose(Fetched(*version))

    monkeypatch.setattr(CatchingUp, "_fetch_spare", skipped_at_first)
    for site in "ab":
        await witnessed(stage, site)
        await wipe(stage, site)
        await resume(stage, site, "lost")
    await eventually(lambda: all("c" in stage.table(site).history.heard for site in "ab"))
    await wipe(stage, "c")
    await eventually(
        lambda: not any(stage.table(s).unasked or stage.table(s).wanted for s in "abc")
    )
    assert kept(stage, "a") == kept(stage, "b") == [2]
    sparing.append(copy := repair.copy_version)

    async def not_at_c(site, *version):  # so that version 1 stays its latest
        await (asyncio.Event().wait() if site.name == "c" else copy(site, *version))

    monkeypatch.setattr(repair, "copy_version", not_at_c)
    await backups(stage, "c").restore(store)
    await stage.services("a").jobs.site.propose(Ask(["c"]))
    await eventually(lambda: kept(stage, "a") == [1, 2])


@pytest.mark.parametrize("way_on", ["list again", "load again"])
@on_stage()
async def test_a_list_that_a_deletion_has_outdated_holds_the_resumption(stage, store, way_on):
    await backups(stage, "b").back_up(store)
    await delete_everywhere(stage)
    await declare(stage, "a")
    new_id = stage.services("b").rows.dataset("d").id
    await restore_alone(stage, store)
    await asyncio.gather(*map(stage.start, "ac"))
    await eventually(lambda: [d.id for d in stage.services("b").rows.datasets()] == [new_id], 60)
    with pytest.raises(Conflict, match="listed load first, but dataset d was deleted"):
        await resume(stage, "b")
    if way_on == "list again":
        assert (await backups(stage, "b").restore(store)).datasets["d"].last_batch is None
    else:
        await stage.put("b", "first", replay=True)
    await resume(stage, "b")


@on_stage()
async def test_the_audit_ledger_shows_the_gap_that_a_restore_leaves(stage, store):
    audit = AuditClient(stage.cluster["b"].connect())

    async def ends(*selection):
        lines = await asyncio.to_thread(list, audit.with_gaps(*selection))
        return [line.time_us for line in lines if line.direction == "lost"]

    await backups(stage, "b").back_up(store)
    await commit_and_close(stage, "lost")
    lost_us = [line.time_us for line in await asyncio.to_thread(list, audit.crossings("lost"))]
    assert not await ends()
    await wipe(stage, "b")
    await backups(stage, "b").restore(store)
    await resume(stage, "b")
    await commit_and_close(stage, "later")
    since_us, until_us = await ends()
    assert 0 < since_us < min(lost_us) and max(lost_us) < until_us
    assert await ends("lost") == [since_us, until_us]
    assert not (
        await ends("later") or await ends(None, until_us + 1) or await ends(None, 0, since_us)
    )


@on_stage()
async def test_a_quarantine_that_was_replayed_into_a_deleted_dataset_is_asked_for(stage, store):
    await backups(stage, "b").back_up(store)
    await delete_everywhere(stage)
    await declare(stage, "a")
    new_id = stage.services("b").rows.dataset("d").id
    await restore_alone(stage, store)
    await stage.rows["b"].quarantine("d", "first", "a robot")
    await asyncio.gather(*map(stage.start, "ac"))
    await eventually(lambda: [d.id for d in stage.services("b").rows.datasets()] == [new_id], 60)
    await stage.put("b", "first", replay=True)
    with pytest.raises(Conflict, match=r"dropped the quarantine of row \w+ .a robot"):
        await resume(stage, "b")
    await stage.rows["b"].quarantine("d", "first")
    await resume(stage, "b")


@on_stage()
async def test_an_erasure_from_all_datasets_waits_for_those_that_the_backup_lacks(stage, store):
    await backups(stage, "b").back_up(store)
    await stage.rows["a"].create_dataset("newer", columns=4)
    await stage.jobs["a"].wait_dataset_declared("newer")
    await restore_alone(stage, store)
    with pytest.raises(
        NotReady, match=r"not in .* has yet to learn .* nor in d: .* has taken effect"
    ):
        await stage.rows["b"].erase_from_all(["first"], batch_id="request")
    assert (await stage.rows["b"].receipt("d", "request")).found == 1
    await asyncio.gather(*map(stage.start, "ac"))
    await eventually(lambda: not stage.table("b").unasked, 60)
    receipts = await stage.rows["b"].erase_from_all(["first"], batch_id="request")
    assert sorted(receipts) == ["d", "newer"]
