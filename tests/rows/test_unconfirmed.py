"""An erasure is listed until every node has confirmed it."""

import asyncio

from farspan.rows.batch import Batch
from farspan.rows.commands import upkeep
from tests.rows.support import load, quick_service
from tests.support.site import Cluster, eventually


def test_later_erasures_do_not_crowd_out_one_that_waits_for_a_node(tmp_path, monkeypatch):
    monkeypatch.setattr(upkeep, "KEPT_PURGES", 1)

    async def scenario():
        async with Cluster(tmp_path, quick_service()) as cluster:
            site = cluster.site
            rows = site.services["n0"]
            await load(rows, 1, op="add")
            await site.stop("n2")

            def listed():
                return {each.batch_id: each for each in rows.holdings("d").erasures}

            async def erase(name):
                await rows.put("d", name, Batch.erasing([name]), erase_within_s=0)
                await eventually(lambda: listed()[name].rewritten)

            await erase("ann"), await erase("bo")
            assert "n2" in listed()["ann"].waiting_for
            await site.restart("n2")
            await eventually(lambda: all(each.done for each in listed().values()))
            await erase("cy")
            assert list(listed()) == ["cy"]

    asyncio.run(scenario())
