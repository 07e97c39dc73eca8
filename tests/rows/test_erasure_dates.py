"""Which lines an erasure bars when its day is given or mended, or an export is of tomorrow."""

from datetime import timedelta

import pytest
from msgspec.structs import replace

from farspan import failpoints
from farspan.errors import Conflict
from farspan.rows.api import BUCKETS, Intent, LoadRequest
from farspan.rows.batch import Batch
from farspan.rows.commands.batches import Remember
from farspan.rows.expiry import start_us
from tests.rows.support import disks_with, hash_of, snapshot
from tests.rows.test_dates import ANN, at_a_site  # noqa: F401
from tests.rows.test_retention import noon, one, set_day, today  # noqa: F401
from tests.support.site import eventually

# ruff: noqa: F811

HOUR_US = 3600 * 10**6


async def load(site, batch, as_of=None, written_us=None):
    """Returns how many of its rows were left out."""
    site.exports += 1
    content = f"{site.exports:016x}"
    request = LoadRequest(op=batch.op, content=content, bounds=[0, BUCKETS], columns=3)
    intent = Intent(written_us=written_us)
    begun = await site.rows.begin("d", replace(request, as_of=as_of), intent=intent)
    return (await site.rows.put("d", f"{begun.id}:0", batch)).erased_rows


async def keys(site):
    found = await snapshot(site.rows, await site.rows.cut("d", None, "job"))
    await site.rows.release("job")
    return {key for key in ("ann", "bo", "cy") if hash_of(key) in found}


@pytest.mark.parametrize("how", ["given", "mended", "stored by 0.3.0"])
@pytest.mark.parametrize("days_ago", [0, 2])
def test_a_file_of_an_erasures_own_day_is_older_than_it(at_a_site, how, days_ago):
    @at_a_site
    async def story(site):
        day = today() - timedelta(days_ago)
        if how != "given":
            await site.rows.put("d", "e", ANN, as_of=day - timedelta(3))
        if how == "stored by 0.3.0":
            await site.rows.store.table.propose(Remember("d", 0, "e", b"", day))
        await site.rows.put("d", "e", ANN, as_of=day)
        assert await load(site, one("ann"), written_us=start_us(day) + 11 * HOUR_US)
        set_day(0.1)
        assert not await load(site, one("ann"), written_us=failpoints.now_us())


def test_an_erasure_covers_tomorrows_export_for_those_who_are_in_it(at_a_site):
    @at_a_site
    async def story(site):
        tomorrow = today() + timedelta(1)
        await load(site, one("bo"), today())
        await load(site, one("ann"), tomorrow)
        await site.rows.put("d", "e", Batch.erasing(["ann", "bo"]))
        await load(site, Batch(["ann", "bo"], [0, 1, 2], [0, 0], [1, 1]), tomorrow)
        assert await keys(site) == {"bo"}


@pytest.mark.parametrize("window_days", [None, 9])
def test_mending_a_day_erases_the_lines_that_came_in_meanwhile(at_a_site, window_days):
    async def story(site):
        async def put(key, days):
            if window_days:
                return await site.rows.put("d", f"{key}{days}", one(key), day=ago(days))
            return await load(site, one(key), ago(days))

        def erase(days):
            return site.rows.put("d", "e", Batch.erasing(["ann", "bo", "cy"]), 0, as_of=ago(days))

        await erase(5)
        await put("ann", 4)
        await put("cy", 2)
        await put("bo", 1)
        again = await erase(3)
        assert (again.rows, await keys(site)) == (1, {"bo", "cy"})
        assert await erase(3) == again
        await eventually(lambda: not disks_with(site.site, b"ann\0"))
        await put("cy", 0)
        if window_days:  # else the newer line has replaced the older one, which may be gone
            with pytest.raises(Conflict, match="1 of its users may since have got both"):
                await erase(2)
        assert await keys(site) == {"bo", "cy"}

    at_a_site(story, window_days)


def ago(days):
    return today() - timedelta(days)


@pytest.mark.parametrize("order", [(4, 1), (1, 4)])
def test_a_sum_of_old_and_new_lines_is_neither_kept_nor_erased_in_silence(at_a_site, order):
    @at_a_site
    async def story(site):
        await site.rows.put("d", "e", ANN, as_of=ago(5))
        for days in order:
            await load(site, one("ann", op="add"), ago(days))
        await site.rows.put("d", "other", Batch.erasing(["bo"]), 0)
        await eventually(lambda: site.rows.holdings("d").segments == 1)
        await site.rows.put("d", "e", ANN, as_of=ago(5))
        with pytest.raises(Conflict, match="both older and newer"):
            await site.rows.put("d", "e", ANN, as_of=ago(3))
        assert await keys(site) == {"ann"}


def test_mending_back_moves_the_sequel_too(at_a_site):
    async def story(site):
        await site.rows.put("d", "e", ANN, as_of=ago(5))
        await site.rows.put("d", "old", one("ann"), day=ago(4))
        for days in 0, 3:
            await site.rows.put("d", "e", ANN, as_of=ago(days))
        assert not (await site.rows.put("d", "new", one("ann"), day=ago(1))).erased_rows

    at_a_site(story, 9)


def test_a_mended_erasure_bars_the_keys_that_a_list_has_taken_over(at_a_site):
    async def story(site):
        await site.rows.put("d", "e", ANN, as_of=ago(5))
        listed = Batch.erasing(["ann", *map(str, range(1000))])
        await site.rows.put("d", "list", listed, as_of=ago(4))
        await site.rows.put("d", "e", ANN, as_of=ago(1))
        assert (await site.rows.put("d", "old", one("ann"), day=ago(2))).erased_rows

    at_a_site(story, 9)


@pytest.mark.parametrize("ahead", [0, 1])
def test_repeating_an_erasure_of_0_3_keeps_a_user_who_came_back_that_day(at_a_site, ahead):
    @at_a_site
    async def story(site):
        await site.rows.put("d", "e", ANN, 9 * 86_400, as_of=ago(1))
        await site.rows.store.table.propose(Remember("d", 0, "e", b"", ago(-ahead)))
        set_day(ahead + 0.1)
        await load(site, one("ann"), written_us=failpoints.now_us())
        set_day(ahead + 0.2)
        await site.rows.put("d", "e", ANN, as_of=today())
        assert await keys(site) == {"ann"}


def test_old_lines_stay_old_when_they_are_fetched_again(at_a_site):
    @at_a_site
    async def story(site):
        written_us = failpoints.now_us() - HOUR_US
        await site.rows.put("d", "e", ANN)
        assert await load(site, one("ann"), written_us=written_us)
        await site.rows.put("d", "other", one("bo"))
        site.exports = 0
        assert await load(site, one("ann"), written_us=written_us + 2 * HOUR_US)


def test_mending_moves_no_erasure_with_a_similar_id(at_a_site):
    async def story(site):
        await site.rows.put("d", "e", ANN)
        await site.rows.put("d", "e.again1", Batch.erasing(["bo"]))
        await site.rows.put("d", "e", ANN, as_of=ago(4))
        assert (await site.rows.put("d", "old", one("bo"), day=ago(2))).erased_rows

    at_a_site(story, 9)


def test_a_batch_that_is_under_way_while_a_day_is_mended_is_searched_again(at_a_site, monkeypatch):
    async def story(site):
        await site.rows.put("d", "e", ANN, as_of=ago(5))
        await site.rows.put("d", "later", Batch.erasing(["bo"]))
        save = site.rows.store.save

        async def mend_first(*arguments, **options):
            monkeypatch.setattr(site.rows.store, "save", save)
            await site.rows.put("d", "e", ANN, as_of=ago(3))
            return await save(*arguments, **options)

        monkeypatch.setattr(site.rows.store, "save", mend_first)
        assert (await site.rows.put("d", "old", one("ann"), day=ago(4))).erased_rows

    at_a_site(story, 9)


def test_a_mended_erasure_can_be_repeated_after_old_and_new_lines_are_folded(at_a_site):
    @at_a_site
    async def story(site):
        await site.rows.put("d", "e", ANN, as_of=ago(5))
        await load(site, one("ann", op="add"), ago(4))
        mended = await site.rows.put("d", "e", ANN, as_of=ago(3))
        await load(site, one("ann", op="add"), ago(1))
        await site.rows.put("d", "other", Batch.erasing(["bo"]), 0)
        await eventually(lambda: site.rows.holdings("d").segments == 1)
        assert await site.rows.put("d", "e", ANN, as_of=ago(3)) == mended
        assert await keys(site) == {"ann"}
