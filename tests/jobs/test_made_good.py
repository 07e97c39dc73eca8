"""An emptied node is not ready while blocks of versions are short of a copy."""

import asyncio

from farspan.versions.upkeep import Upkeep
from tests.jobs.stage import on_stage
from tests.support.site import eventually


@on_stage()
async def test_an_emptied_node_has_a_chore_until_the_blocks_have_two_copies(stage, monkeypatch):
    await stage.commit("j")
    site, repair, opened = stage.cluster["b"], Upkeep._repair_once, asyncio.Event()

    async def gated(upkeep):
        await opened.wait()
        return await repair(upkeep)

    monkeypatch.setattr(Upkeep, "_repair_once", gated)
    (held,) = stage.services("b").versions._table.state.every()
    for node in held.holders[0][1:]:
        await site.restart(node, wipe=True)
    chore = site.services[node].versions.chore
    await eventually(lambda: "1 blocks" in chore())
    opened.set()
    await eventually(lambda: not chore())
