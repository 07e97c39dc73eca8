"""Work on the event loop grows no faster than what it is about. benchmarks/limits.py times it."""

import asyncio
from datetime import date, timedelta
from types import SimpleNamespace

import numpy as np
import pytest

from farspan import concurrency
from farspan.exposure.books import Books
from farspan.exposure.ledger import Ledger as Budgets
from farspan.jobs.service import JobService
from farspan.rows.api import Dataset, Items, Receipt
from farspan.rows.catalogue import Names
from farspan.rows.segments.records import SLOTS
from farspan.rows.state import File, Ledger, Retirement, Segment, State
from farspan.rows.storage.compaction import Compactor
from farspan.rows.table import retention
from farspan.rows.texts import Texts
from farspan.rows.timing import Timing
from farspan.specs import ModelSpec
from tests.jobs.stage import on_stage
from tests.limits.work import LINEAR, counting, lines_of
from tests.rows.support import quick_service
from tests.support.site import Cluster


@pytest.mark.parametrize("shared", [True, False])
def test_the_datasets_that_share_a_budget_are_found_in_one_pass(shared):
    def work(count):
        site = {f"d{n}": Books(shared=shared, twins={f"d{n + 1}": date.min}) for n in range(count)}
        ledger = Budgets(site, "d3")
        lines = lines_of(lambda: ledger.members)
        assert ledger.members == site
        return lines

    assert work(200) < LINEAR * work(50)


@on_stage()
async def test_listing_models_looks_at_each_once(stage):
    async def work(first, count):
        for number in range(first, count):
            await stage.jobs["a"].create_model(ModelSpec(name=f"m{number}", dataset="d", k=2))
        await stage.jobs["a"].wait_declared(f"m{count - 1}")
        with counting(JobService._list_models) as lines:
            assert len(await stage.jobs["a"].models()) == 1 + count
        return lines[0]

    few = await work(0, 7)
    assert await work(7, 31) < LINEAR * few


def corrected_history(days):
    """Each day has a full load that is retired, its correction, and an addition."""
    ledger = Ledger(Dataset("d", "a", 5, None, days), horizon_us=10, compacted=(10, 0))
    state = State(ledgers={"d": ledger})
    for day in (date(2030, 1, 1) - timedelta(age) for age in range(days)):
        ledger.retired.append(Retirement("old", 15, 15, 20, day))
        load = Receipt("d", str(day), "replace", 1, 20, 1, 1, "", day=day, full_since_us=19)
        ledger.full_loads.append(ledger.receipts.setdefault(load.batch_id, load))
        for stamp_us in 15, 20, 25:
            name = f"{day} {stamp_us}"
            state.files[name] = File("", 100, {"n0": name})
            ledger.segments[name] = Segment(0, SLOTS, SLOTS, stamp_us, stamp_us, 1, 1, day)
    return state, ledger


def compactor_of(state):
    async def nothing(*_):
        return None, None

    log = SimpleNamespace(live=lambda: ["n0"])
    host = SimpleNamespace(rpc=SimpleNamespace(serve=lambda *_: None), log=log)
    store, shards = SimpleNamespace(host=host, state=state), SimpleNamespace(part_bytes=2**20)
    compactor = Compactor(store, shards, Timing())
    compactor._ageing.due = compactor._rewrite = nothing
    return compactor


def tend(state, ledger):
    asyncio.run(compactor_of(state)._tend("d"))


def plan_a_compaction(state, ledger):
    ledger.horizon_us = 17
    asyncio.run(compactor_of(state)._compact(ledger))


def find_unused(state, ledger):
    ledger.horizon_us = 30
    assert len(retention.unused(state, ledger)) == len(ledger.retired)


@pytest.mark.parametrize("step", [tend, plan_a_compaction, find_unused])
def test_the_upkeep_of_a_long_window_looks_at_each_day_once(step):
    few, many = (lines_of(step, *corrected_history(days)) for days in (50, 200))
    assert many < LINEAR * few


def test_awaited_names_are_matched_once_with_each_piece_of_a_catalogue(tmp_path):
    async def main():
        async with Cluster(tmp_path, quick_service()) as cluster:
            catalogues = cluster.site.services["n0"].catalogues
            await catalogues.add_items("d", Items(first=0, names=["first"]))
            for night in range(12):
                await catalogues.await_items("d", [f"rare {night}", f"hit {night}"])
                await catalogues.add_items("d", Items(first=1 + night, names=[f"hit {night}"]))
            calls, matches = [], Names.matches
            with pytest.MonkeyPatch.context() as patch:
                patch.setattr(Names, "matches", lambda *given: calls.append(1) or matches(*given))
                answers = await asyncio.gather(*(catalogues.awaited_columns("d") for _ in range(8)))
            assert all(each[1::2].tolist() == list(range(1, 13)) for each in answers)
            assert len(calls) <= 2 * 13

    asyncio.run(main())


@pytest.mark.parametrize("known", [1, 30, 3000])
def test_a_small_piece_matches_many_names_as_a_large_one_does(known):
    rng = np.random.default_rng(known)
    own, wanted = ([f"i{n}" for n in rng.integers(200, size=size)] for size in (known, 500))
    found = Names(Texts.of(own)).matches(Names(Texts.of(wanted)))
    expected = {at: own.index(name) for at, name in enumerate(wanted) if name in own}
    assert dict(zip(*found, strict=True)) == expected


def test_a_condition_that_takes_long_is_not_looked_at_after_every_change(monkeypatch):
    async def main():
        def condition():
            looks.append(changes[0])
            return changes[0] == 1000

        wakeup = concurrency.Wakeup()
        waiting = asyncio.create_task(wakeup.until(condition))
        for _ in range(1000):
            await asyncio.sleep(0)
            changes[0] += 1
            wakeup.fire()
        await waiting

    looks, changes = [], [0]
    monkeypatch.setattr(concurrency, "thread_time", lambda: 0.01 * len(looks))
    asyncio.run(main())
    assert len(looks) < 20
