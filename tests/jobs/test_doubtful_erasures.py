"""A recovering site asks whether an erasure is a repeat or a new request, if that matters."""

import asyncio

import pytest

from farspan.errors import BadInput, Conflict
from tests.jobs.stage import COLUMNS, on_stage
from tests.jobs.test_lost_erasures import DAY, lose, remembered, resume, told
from tests.jobs.test_pasts import clean_up, declare
from tests.support.site import eventually


async def lose_an_erasure_and_its_readmission(stage, erasure_id=None):
    await stage.back_up("b")
    lost = await stage.rows["b"].erase("d", ["u"], batch_id=erasure_id)
    await readmit(stage)
    await told(stage, 2)
    await lose(stage)
    return lost.batch_id


def readmit(stage, **placing):
    return stage.rows["b"].readmit("d", ["u"], DAY, "back", **placing)


async def is_erased(stage):
    return bool((await stage.put("b", "u", as_of=DAY)).erased_rows)


@on_stage()
async def test_a_new_erasure_without_an_id_outlasts_an_older_readmission(stage):
    lost = await lose_an_erasure_and_its_readmission(stage)
    new = (await stage.rows["b"].erase("d", ["u"])).batch_id
    with pytest.raises(Conflict, match=f"erasure {lost} of 1 key, .* unless {new} was its repeat"):
        await resume(stage)
    await stage.rows["b"].erase("d", ["u"], batch_id=lost)
    assert (await readmit(stage)).overruled == 1
    await resume(stage)
    assert await is_erased(stage)


@pytest.mark.parametrize("ids", [(None, None), (None, None, None), ("old", "other")], ids=str)
@on_stage()
async def test_a_repeat_without_its_id_keeps_no_readmitted_user_out(stage, ids):
    lost = await lose_an_erasure_and_its_readmission(stage, ids[0])
    sent = [(await stage.rows["b"].erase("d", ["u"], batch_id=each)).batch_id for each in ids[1:]]
    if ids != (None, None):
        with pytest.raises(Conflict, match=f"before or after erasure {', '.join(sent)};"):
            await readmit(stage)
        with pytest.raises(BadInput, match="no erasure misspelt"):
            await readmit(stage, after="misspelt")
        await readmit(stage, after=sent)
    assert (await readmit(stage)).found == 1
    await resume(stage)
    await stage.commit("j")
    await eventually(lambda: len(remembered(stage, "a")) >= 3 + len(sent))
    await lose(stage)  # the notes must now have it as a repeat
    await stage.rows["b"].erase("d", ["u"], batch_id=lost)
    await readmit(stage)
    await resume(stage)
    assert not await is_erased(stage)


@pytest.mark.parametrize("erased_again", [True, False])
@on_stage()
async def test_a_readmission_that_nobody_noted_overrules_no_newer_erasure(stage, erased_again):
    await stage.back_up("b")
    await asyncio.gather(*map(stage.stop, "ac"))
    await stage.rows["b"].erase("d", ["u"], batch_id="old")
    await readmit(stage)
    await stage.lose("b")
    await asyncio.gather(*map(stage.start, "ac"))
    await eventually(lambda: stage.table("b").history.losses and not stage.table("b").unasked, 60)
    await stage.rows["b"].erase("d", ["u"], batch_id="old")
    if erased_again:
        await stage.rows["b"].erase("d", ["u", "v"], batch_id="new")
        with pytest.raises(Conflict, match="before or after erasure old, new;"):
            await readmit(stage)
        await readmit(stage, before="new")
    await readmit(stage)
    await resume(stage)
    assert await is_erased(stage) == erased_again


@pytest.mark.parametrize("ids", [["old"], ["new", "old"], ["old", "new"]], ids=str)
@on_stage()
async def test_a_deleted_dataset_s_steps_may_be_repeated_in_the_next(stage, ids):
    await stage.rows["b"].erase("d", ["u"], batch_id="old")
    await readmit(stage)
    await clean_up(stage, "a")
    await stage.rows["a"].create_dataset("d", columns=COLUMNS)
    await stage.jobs["a"].wait_dataset_declared("d")
    for each in ids:
        await stage.rows["b"].erase("d", ["u"], batch_id=each)
    assert (await readmit(stage)).time_us == (await readmit(stage)).time_us
    assert await is_erased(stage) == ("new" in ids)


@on_stage()
async def test_an_erasure_from_a_file_may_be_repeated_without_an_id(stage):
    await lose_an_erasure_and_its_readmission(stage, f"erase-{1:016}:0")
    with pytest.raises(Conflict, match=f"--id erase-{1:016} if it came from `ingest`"):
        await resume(stage)
    await stage.rows["b"].erase("d", ["u"], batch_id=f"load-{2:016}:0")
    assert (await readmit(stage)).found == 1
    await resume(stage)


@on_stage()
async def test_a_readmission_counts_anew_after_a_deleted_dataset_s_erasure_has(stage):
    await stage.rows["b"].erase("d", ["u"], batch_id="old")
    await clean_up(stage, "a")
    await declare(stage, "a")
    await readmit(stage)
    await stage.rows["b"].erase("d", ["u"], batch_id="old")
    await readmit(stage)
    assert not await is_erased(stage)
