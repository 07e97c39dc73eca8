"""Replacing the tables: in one entry, at every node, and after all that the backup has."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.msgpack import encode

from farspan.errors import Unavailable
from farspan.sitelog import machine, restoring
from farspan.sitelog.table import Entry
from tests.support.site import Cluster, eventually

BACKUP = [Entry(number, number) for number in range(1, 200)]
LAST = Entry(10**6, 2**53)  # far ahead of the new log, in index and in time


def build(host):
    duties = []

    async def duty():
        duties.append("began")
        try:
            await asyncio.Event().wait()
        finally:
            duties.append("ended")

    host.log.while_leader("duty", duty)
    entries = host.log.table(
        "entries", list[Entry], None, [], lambda state, _, at: state.append(at)
    )
    other = host.log.table("other", list[int], int, [], lambda state, new, _: state.append(new))
    return SimpleNamespace(log=host.log, entries=entries, other=other, duties=duties)


@pytest.mark.parametrize("compact_bytes", [machine.COMPACT_BYTES, 100])
def test_a_node_that_missed_a_restore_ends_with_the_same_tables(
    tmp_path, monkeypatch, compact_bytes
):
    async def story():
        async with Cluster(tmp_path, build) as cluster:
            site = cluster.site
            leader = site.services[name := await site.leader()]
            table, absent = leader.log.restoring, next(node for node in site.nodes if node != name)
            await leader.other.propose(7)
            await site.stop(absent)
            await table.propose(restoring.Freeze("first"))
            await restoring.stage(table, "first", {"other": encode([8])})
            await table.propose(restoring.Freeze("second"))
            with pytest.raises(Unavailable, match="another restore has taken over"):
                await table.propose(restoring.Replace("first"))
            with pytest.raises(Unavailable, match="is being restored"):
                await leader.entries.propose(None)
            await eventually(lambda: leader.duties == ["began", "ended"])
            await restoring.skip_past(table, "second", LAST)
            await restoring.stage(table, "second", {"entries": encode(BACKUP)})
            assert (leader.entries.state, leader.other.state) == ([], [7])
            await table.propose(restoring.Replace("second"))
            await leader.entries.propose(None)
            for repeated in restoring.Freeze("second"), restoring.Replace("second"):
                await table.propose(repeated)
            await eventually(lambda: leader.duties == ["began", "ended", "began"])
            *old, new = leader.entries.state
            assert old == BACKUP and new.index > LAST.index and new.time_us > LAST.time_us
            for nodes in [absent], site.nodes:
                await site.restart(*nodes)
                for each in site.services.values():
                    assert (each.entries.state, each.other.state) == ([*old, new], [])
                    assert each.log.applied_index > new.index and not each.log.frozen

    monkeypatch.setattr(restoring, "PIECE_BYTES", 50)
    monkeypatch.setattr(machine, "COMPACT_BYTES", compact_bytes)
    asyncio.run(story())
