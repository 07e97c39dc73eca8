"""An erasure is listed until every node has confirmed it."""

import asyncio

import numpy as np

from farspan.rows.batch import Batch
from farspan.rows.commands import upkeep
from farspan.rows.storage import sweeper
from tests.rows.support import copies_on, load, quick_service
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


def test_a_copy_that_the_log_never_named_does_not_make_an_erasure_late(with_dataset):
    """A node that was paused stores such copies when it goes on."""

    async def story(site, rows):
        await load(rows, 1, op="add")
        await eventually(lambda: not site.services["n2"].sweeper.chore())
        (stray,) = (await rows.store.write(np.zeros(8, np.uint8), only="n2", held=["n0"])).values()
        await rows.put("d", "erasure", Batch.erasing(["ann"]), erase_within_s=1)
        await eventually(lambda: rows.holdings("d").erasures[0].done)
        assert stray not in copies_on(site, "n2")

    with_dataset(story, epoch_s=3600)


def test_a_later_erasure_with_a_long_deadline_does_not_delay_a_short_one(with_dataset, monkeypatch):
    monkeypatch.setattr(sweeper, "EPOCH_SHARE", 1000)  # so that 1 s stands for a long deadline

    async def story(site, rows):
        def listed():
            return {each.batch_id: each for each in rows.holdings("d").erasures}

        await load(rows, 1, op="add")
        slow = site.services["n2"].sweeper
        await eventually(lambda: not slow.chore())
        async with slow._sweeping:
            await rows.put("d", "short", Batch.erasing(["ann"]), erase_within_s=0)
            await eventually(lambda: listed()["short"].rewritten)
            await rows.store.table.propose(upkeep.EndEpoch(rows.store.state.epoch))
            await rows.store.write(np.zeros(8, np.uint8), only="n2", held=["n0"])
            await rows.put("d", "long", Batch.erasing(["bo"]), erase_within_s=1)
            await eventually(lambda: listed()["long"].rewritten)
        await eventually(lambda: listed()["short"].done, 10)

    with_dataset(story, epoch_s=3600)
