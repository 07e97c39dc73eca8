"""Under random loads, corrections and erasures, compaction changes no cut that can be read."""

import asyncio

import numpy as np
import pytest

from farspan.errors import Conflict, Refused
from farspan.rows.reading import shards
from farspan.rows.storage import ageing, compaction
from tests.rows.support import expected_rows, random_batch, request_for, snapshot, stage
from tests.rows.test_retention import DAY_S, noon, set_day  # noqa: F401


class Model:
    """Commits in their order. Each is a load's id or None, when it came, and its batch."""

    def __init__(self):
        self.commits, self.erasures = [], []

    def commit(self, name, step, batch, full_from=None):
        kept = (each for each in self.commits if each[0] != name or not name)
        self.commits = [each for each in kept if each[1] >= (full_from or 0)]
        self.commits.append((name, step, batch))

    def rows(self):
        return expected_rows([*self.erasures, *(batch for *_, batch in self.commits)])


@pytest.mark.parametrize("seed", range(4))
def test_cuts_stay_exact(with_dataset, monkeypatch, seed):
    monkeypatch.setattr(ageing, "LEAST_NEW_BYTES", 1)
    monkeypatch.setattr(compaction, "SMALL_SEGMENTS", 3)
    monkeypatch.setattr(shards, "PART_BYTES", 4 * 1024)
    rng, model, running, pinned, corrections = np.random.default_rng(seed), Model(), {}, {}, []

    async def begin(rows, step):
        newest = model.commits[-1][0] if model.commits else None
        name = newest if newest and rng.random() < 0.6 else f"load{step}"
        batch = random_batch(rng, str(rng.choice(["replace", "add"])), keys=90)
        full = bool(batch.op == "replace" and rng.random() < 0.15)
        request = request_for(batch, int(rng.choice([1, 3])), id=name, correct=True, full=full)
        running[name] = await rows.begin("d", request), batch, step

    async def finish(rows, step):
        for name in list(running)[-1:]:
            load, batch, begun = running.pop(name)
            await stage(rows, load, batch)
            corrections.append((await rows.commit("d", name, load.ticket)).corrects)
            model.commit(name, step, batch, begun if load.full else None)

    async def put(rows, step):
        await rows.put("d", f"batch{step}", batch := random_batch(rng, "add", rows=5))
        model.commit(None, step, batch)

    async def erase(rows, step):
        model.erasures.append(random_batch(rng, "erase", keys=180))
        await rows.put("d", f"erasure{step}", model.erasures[-1], rng.choice([0, 9 * DAY_S]))

    async def sleep(rows, step):
        set_day(step / 10)
        await asyncio.sleep(0.1)

    async def story(site, rows):
        for step in range(1, 140):
            rows = site.services[f"n{step % 3}"]
            try:
                act = rng.choice(
                    [begin, finish, put, erase, sleep], p=[0.3, 0.35, 0.04, 0.08, 0.23]
                )
                await act(rows, step)
            except Conflict:
                continue
            pinned[f"job{step}"] = await rows.cut("d", None, f"job{step}"), model.rows()
            due_us = max([0, *(p.time_us for p in rows.store.state.ledger("d").purges.values())])
            for job, (cut, expected) in list(pinned.items()):
                try:
                    assert await snapshot(rows, cut) == expected, (step, job)
                except Refused:
                    assert cut.cutoff_us < due_us
                if rng.random() < 0.35:
                    await rows.release(job)
                    del pinned[job]
        assert any(corrections) and rows.store.state.ledger("d").compacted[0]

    with_dataset(story)
