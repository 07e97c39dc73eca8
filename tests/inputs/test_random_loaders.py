"""Random loaders that die, run again and cut into each other, against a plain list of batches."""

import random
from contextlib import suppress
from datetime import timedelta
from itertools import dropwhile, takewhile
from typing import NamedTuple

import pytest

from farspan.client.rows import RowsClient
from farspan.errors import Conflict, Unavailable
from farspan.rows.batch import Batch
from tests.inputs.test_overlaps import (
    USERS,
    declare,
    few_receipts,
    one_sender,
    with_and_without_days,
)
from tests.inputs.test_reruns import TODAY, at_a_site
from tests.rows.support import expected_rows, snapshot

# ruff: noqa: F401, F811


class Saved(NamedTuple):
    run: dict
    load_id: str
    batch_id: str
    batch: Batch


class Loaders:
    def __init__(self, site, seed, day, monkeypatch):
        self.site, self.chance, self.day = site, random.Random(seed), day
        self.runs, self.running = [], []
        self.saved, self.counting = [], []  # all batches, and those that no load has ended
        put = RowsClient.put

        def gated(client, dataset, batch_id, batch, **options):
            run = self.running[-1]
            if len(self.running) == 1 and self.chance.random() < 0.4:
                self.step()
            if run["dead"] or self.chance.random() < 0.1:
                run["dead"] = True
                raise Unavailable("the loader died")
            receipt = put(client, dataset, batch_id, batch, **options)
            self.take(run, batch_id, batch, options.get("full_from"))
            return receipt

        monkeypatch.setattr(RowsClient, "put", gated)

    def step(self):
        idle = [run for run in self.runs[-4:] if run not in self.running]
        if not idle or self.chance.random() < 0.6:
            self.runs.append(run := self.new_run())
        else:
            run = self.chance.choice(idle)
        self.running.append(run)
        run["dead"] = False
        with suppress(Conflict, Unavailable):
            loaded = self.site.load(run["lines"], **run["options"])
            if loaded.corrected:
                self.end_exports_before(run, loaded.load_id)
        self.running.pop()

    def new_run(self):
        chance, number = self.chance, len(self.runs)
        options = {"load_id": f"load{number}", "day": self.day}
        kind = chance.choice(["replace", "add", "full", "correct", "correct"])
        earlier = [run for run in self.runs[-2:] if "op" not in run["options"]]
        if kind == "correct" and earlier:
            options = chance.choice(earlier)["options"] | {"correct": True}
        elif kind == "add":
            options["op"] = "add"
        else:
            as_of = None if self.day else TODAY - timedelta(20 - number // 2 + chance.randrange(3))
            options |= {"full": kind == "full", "as_of": as_of}
        lines = [(user, chance.choice("abc"), number + 1) for user in chance.sample(USERS, 90)]
        return {"lines": lines, "options": options}

    def take(self, run, batch_id, batch, full_from):
        load_id, options = batch_id.rpartition(":")[0], run["options"]
        if full_from:
            ended = self.before(load_id)
            assert options.get("full") or all(same_name(run, each.run) for each in ended)
            del self.counting[: len(ended)]
            return
        if as_of := options.get("as_of"):
            assert all((each.run["options"].get("as_of") or as_of) <= as_of for each in self.saved)
        if any(same_name(run, each.run) and each.load_id != load_id for each in self.saved):
            since = dropwhile(lambda each: not same_name(run, each.run), self.counting)
            assert all(same_name(run, each.run) for each in since)
        assert batch_id not in [each.batch_id for each in self.saved]
        self.saved.append(Saved(run, load_id, batch_id, batch))
        self.counting.append(self.saved[-1])

    def before(self, load_id):
        """The batches that still count, and are older than a load."""
        older = list(takewhile(lambda each: each.load_id != load_id, self.saved))
        return [each for each in self.counting if any(each is other for other in older)]

    def end_exports_before(self, run, load_id):
        older = self.before(load_id)
        self.counting[: len(older)] = [each for each in older if not same_name(run, each.run)]


def same_name(run, other):
    return run["options"]["load_id"] == other["options"]["load_id"]


@with_and_without_days
@pytest.mark.parametrize("seed", range(2))
def test_random_loaders_leave_just_their_acknowledged_rows(
    at_a_site, monkeypatch, few_receipts, seed, day
):
    @at_a_site
    def story(site):
        declare(site, day)
        loaders = Loaders(site, seed, day, monkeypatch)
        for _ in range(30):
            loaders.step()
            found = site.call(snapshot(site.service, site.cut()))
            assert found == expected_rows([each.batch for each in loaders.counting])
