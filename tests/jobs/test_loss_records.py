"""A loss is listed once, and from a time before all that it lost."""

from datetime import date

import pytest

from farspan.errors import NotReady
from farspan.jobs.api import Resume
from farspan.rows import expiry
from farspan.rows.commands.upkeep import Revive
from farspan.sitelog.table import Table
from tests.jobs.stage import on_stage
from tests.support.site import eventually

DAY_US = 86_400 * 10**6


@pytest.fixture(params=[False, True])
def traceless(request):
    if request.param:
        request.getfixturevalue("by_snapshot")


@on_stage()
async def test_a_leader_s_leap_does_not_postdate_a_loss(stage, traceless):
    site = stage.cluster["b"]
    requests = site.hosts[await site.leader()].log._requests
    now_us = requests._now_us
    requests._now_us = lambda: now_us() + DAY_US
    kept = await stage.put("b", "kept")
    requests._now_us = now_us
    assert kept.time_us > now_us() + DAY_US // 2
    await eventually(lambda: stage.table("b").history.told_to("a").confirmed.time_us > kept.time_us)
    await stage.back_up("b")
    sent_us, lost = now_us(), await stage.put("b", "lost")
    await eventually(lambda: stage.table("a").history.heard_from("b").mark.time_us > lost.time_us)
    await stage.lose("b")
    losses = await eventually(lambda: stage.table("b").history.losses)
    assert all(0 < loss.since_us < sent_us for loss in losses)


@on_stage()
async def test_a_resumption_that_is_cut_short_lists_its_loss_once(stage, monkeypatch):
    propose, revived = Table.propose, []

    async def failing_once(table, command, *rest, **options):
        if not isinstance(command, Revive):
            return await propose(table, command, *rest, **options)
        revived.append(command)
        if len(revived) == 1:
            raise NotReady("the node has crashed")
        return None

    monkeypatch.setattr(expiry, "expired_early", lambda *_: len(revived) < 2 and date(2027, 1, 2))
    monkeypatch.setattr(Table, "propose", failing_once)
    with pytest.raises(NotReady):
        await stage.operator["b"].resume(Resume(rows="lost"))
    await stage.put("b", "meanwhile", replay=True)
    for _ in range(2):
        (loss,) = await stage.operator["b"].resume(Resume(rows="lost"))
        assert loss.settlement
