"""A leader that wakes after another has finished its restore changes nothing."""

import asyncio

from farspan.backup import service
from farspan.backup.restoring import Restoring
from farspan.sitelog.restoring import Freeze
from farspan.sitelog.table import Table
from tests.backup.staged import backups, wipe
from tests.jobs.stage import on_stage


@on_stage()
async def test_a_deposed_leader_s_restore_freezes_nothing(stage, store, monkeypatch):
    async def unwatched(work, watch):
        """As when the node has yet to notice that it was deposed."""
        watch.close()
        try:
            return await work
        finally:
            if stale.done() and asyncio.current_task() is stale.result()[0]:
                ended.set()

    async def pause_the_first(self, rows):
        await note_deleted(self, rows)
        if not stale.done():
            stale.set_result((asyncio.current_task(), self))
            await woken.wait()

    async def noting(table, command, *arguments, **options):
        answer = await propose(table, command, *arguments, **options)
        if isinstance(command, Freeze):
            frozen_by.append(command.attempt)
        return answer

    await backups(stage, "b").back_up(store)
    await wipe(stage, "b")
    note_deleted, propose, frozen_by = Restoring._note_deleted, Table.propose, []
    stale, woken, ended = asyncio.Future(), asyncio.Event(), asyncio.Event()
    monkeypatch.setattr(service, "first_of", unwatched)
    monkeypatch.setattr(Restoring, "_note_deleted", pause_the_first)
    monkeypatch.setattr(Table, "propose", noting)
    restoring = asyncio.create_task(backups(stage, "b").restore(store))
    _, first = await stale
    while first._host.log.is_leader:
        await first._host.log.hand_over()
    await restoring
    woken.set()
    await ended.wait()
    assert frozen_by and first._attempt not in frozen_by
