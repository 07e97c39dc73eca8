"""Random entries keep the table's invariants, and its cuts equal to those of a plain model.

No node runs, and a file is only a name for a set of keys. Every entry is also applied a second
time, as after a change of leader, and to a copy of the table that has been through a checkpoint.
"""

import math
from datetime import date, timedelta
from itertools import count
from random import Random

import msgspec
import numpy as np
import pytest

from farspan.errors import FarspanError
from farspan.rows.api import BUCKETS, Dataset, LoadRequest
from farspan.rows.commands import Command, apply
from farspan.rows.commands.batches import PutBatch, Saved, SealLabel, When
from farspan.rows.commands.beginning import BeginLoad
from farspan.rows.commands.cuts import Pin, Release
from farspan.rows.commands.datasets import Declare
from farspan.rows.commands.erasing import Erase, Readmit
from farspan.rows.commands.loads import (
    CommitLoad,
    DropIdleLoads,
    SetReplaying,
    StageBatch,
    for_restore,
)
from farspan.rows.commands.upkeep import Drop, Forget, Mark
from farspan.rows.legacy.upgrade import Upgrade
from farspan.rows.segments import segment
from farspan.rows.state import File, State
from farspan.rows.table import erasures, invariants, retention
from farspan.rows.texts import Texts
from farspan.rows.writing import erasing
from farspan.sitelog.table import Entry
from farspan.steady import Instant

TODAY = date(2027, 1, 9)
DAYS = [TODAY - timedelta(back) for back in range(3)]
HASHES = segment.hash_keys(Texts.of([f"user {number}" for number in range(12)])).tolist()
WHEN = When(Instant(1, 0), 0)
NODES = ["n0", "n1"]

encode = msgspec.msgpack.encode


class Run:
    def __init__(self, seed, window_days, revised_from):
        self.random, self.window_days, self.revised_from = Random(seed), window_days, revised_from
        self.state, self.index, self.names = State(), 0, count()
        self.keys_in, self.begun, self.pinned, self.seen = {}, {}, {}, set()
        # The model: who is erased or back from when, and the commits whose files count.
        self.erased, self.commits = {}, []
        self.enter(Upgrade())
        self.enter(Declare(Dataset("d", "a", 3, window_days=window_days)))

    @property
    def ledger(self):
        return self.state.ledger("d")

    @property
    def revised(self):
        """Whether the site has been upgraded from 0.7.0."""
        return self.index >= self.revised_from

    def enter(self, command):
        """Returns the answer, or None if the entry is refused."""
        command, before = msgspec.msgpack.decode(encode(command), type=Command), encode(self.state)
        restored = msgspec.msgpack.decode(before, type=State)
        self.index += 1
        entry = Entry(self.index, 1000 * self.index)
        try:
            answer = apply(self.state, command, entry)
        except FarspanError as error:
            assert encode(self.state) == before
            self.seen.add(type(error).__name__)
            return None
        invariants.check(self.state)
        assert (answer, self.state) == (apply(restored, command, entry), restored)
        again = apply(restored, command, entry)
        assert (again, restored) == (answer, self.state)
        return answer

    def saved(self, keys):
        name = f"0-{next(self.names):024x}"
        self.keys_in[name] = keys
        return Saved(File(name, 1, {"n0": name, "n1": f"{name}'"}), len(keys), len(keys))

    def some_keys(self, most):
        return set(self.random.sample(HASHES, self.random.randint(0, most)))

    def admitted(self, keys, day):
        """By the model."""
        back = {key: self.erased.get(key, date.min) for key in keys}
        return {k for k in keys if back[k] == date.min or (back[k] and day and back[k] <= day)}

    def sifted(self, keys, day):
        """As a node would."""
        hashes = np.array(sorted(keys), np.uint64)
        return set(
            hashes[~erasures.barred(erasures.marks_of(hashes), self.ledger.bars, day)].tolist()
        )

    def begin(self):
        pick, day = self.random.choice, self.random.choice(DAYS)
        keys, batches = pick([set(), set(HASHES[:6]), set(HASHES[3:])]), pick([1, 3])
        name = pick([None, "a", "b", f"new{self.index}", *list(self.ledger.committed)[-1:] * 3])
        if name in self.ledger.committed and self.random.random() < 0.8:
            day = self.ledger.committed[name].day or day
        request = LoadRequest(
            op=pick(["replace", "replace", "add"]),
            content=f"{sum(keys) % 2**64:016x}",
            bounds=[BUCKETS * number // batches for number in range(batches + 1)],
            columns=3,
            id=name,
            day=day if self.window_days else None,
            as_of=None if self.window_days else pick([None, day]),
            any_day=pick([True, True, False]),
            correct=pick([True, True, False]),
            full=pick([True, False, False, False]),
            seal=pick([None, "night"]),
            replay=pick([True, False]),
        )
        load = self.enter(
            BeginLoad("d", 0, request, f"{self.index:x}", (TODAY, TODAY), revised=self.revised)
        )
        if load and not load.committed:
            self.begun.setdefault(load.ticket, (load, keys, self.index))

    def go_on(self):
        """Stage most of a load's batches, and try to commit it."""
        if not self.begun:
            return
        load, keys, begun_index = self.begun[self.random.choice(list(self.begun)[-3:])]
        day = load.day or load.as_of
        for number, bounds in enumerate(zip(load.bounds, load.bounds[1:], strict=False)):
            own = {key for key in keys if bounds[0] <= key >> 46 < bounds[1]}
            if self.random.random() < 0.8:
                saved, seen = self.saved(self.sifted(own, day)), len(self.ledger.bars)
                self.enter(StageBatch("d", load.id, load.ticket, number, saved, seen))
        if self.random.random() < 0.3:
            return
        before = set(self.ledger.segments)
        done = self.enter(CommitLoad("d", load.id, load.ticket, WHEN, NODES, revised=self.revised))
        files = set(self.ledger.segments) - before
        assert len(files) in (0, load.batches)
        if files:
            assert {k for file in files for k in self.keys_in[file]} == self.admitted(keys, day)
            self.commit(load.id, load.day, files, begun_index if load.full else None)
            self.seen.add("corrected" if done.corrects else "committed")

    def commit(self, name, day, files, full_from):
        """A correction leaves the rows as if its load had never come, unless that was full."""
        self.commits = [
            (index, other, its_day, its_files)
            for index, other, its_day, its_files in self.commits
            if other != name and not (full_from and its_day == day and index < full_from)
        ]
        self.commits.append((self.index, name, day, files))

    def put(self):
        name, day = f"batch{self.index}", self.random.choice(DAYS) if self.window_days else None
        saved, full = self.saved(self.sifted(self.some_keys(3), day)), self.random.random() < 0.2
        rest = "replace", day, TODAY, name if full else None, None, True, NODES
        assert self.enter(PutBatch("d", 0, name, saved, WHEN, *rest, 0, len(self.ledger.bars)))
        self.commit(name, day, {saved.file.digest}, self.index if full else None)

    def erase(self):
        keys, bars = self.some_keys(2), self.ledger.bars
        staged = [p.file for load in self.ledger.open_loads.values() for p in load.staged.values()]
        search = (self.index, [file for file in staged if keys & self.keys_in[file]])
        listed = erasing.keys_of(np.array(sorted(keys), np.uint64), bars, None)
        batch = "d", 0, f"erasure{self.index}", self.saved(set()), WHEN
        search = self.random.choice([search, (0, [])])
        assert self.enter(Erase(*batch, listed, 0, 0, None, 0, len(bars), *search))
        self.erased |= dict.fromkeys(keys)
        left = [p.file for load in self.ledger.open_loads.values() for p in load.staged.values()]
        assert not any(keys & self.keys_in[file] for file in left)

    def readmit(self):
        keys, bars, day = self.some_keys(6), self.ledger.bars, self.random.choice(DAYS)
        listed = erasing.keys_of(np.array(sorted(keys), np.uint64), bars, day)
        done = self.enter(Readmit("d", 0, f"back{self.index}", day, listed, len(bars)))
        assert done.found == len(keys & self.erased.keys())
        self.erased |= dict.fromkeys(keys & self.erased.keys(), day)

    def lose_a_staged_file(self):
        for load in list(self.ledger.open_loads.values())[:1]:
            for part in list(load.staged.values())[:1]:
                for node, copy in self.state.files[part.file].copies.items():
                    self.enter(Mark(node, {part.file: copy}, damaged=True))

    def upkeep(self):
        commands = [
            Forget("d", self.random.randint(0, self.ledger.clock_us), 0),
            Drop("d"),
            DropIdleLoads(30_000),
            SealLabel("d", 0, "night", self.random.random() < 0.5),
            SetReplaying(self.random.random() < 0.2),
        ]
        self.enter(self.random.choice(commands))

    def cut(self):
        """The files with rows that cuts read are the model's, now and for as long as they last."""
        job = f"job{self.index}"
        self.pinned[job] = (
            self.enter(Pin(job, "d", None, False, TODAY)),
            {file for *_, files in self.commits for file in files if self.keys_in[file]},
        )
        for job, (cut, expected) in list(self.pinned.items()):
            files = retention.segments_of(self.ledger, cut)
            assert {file for file in files if self.keys_in[file]} == expected
            assert all(self.state.files[file].intact_on(NODES) for file in files)
            if self.random.random() < 0.4:
                self.enter(Release(job))
                del self.pinned[job]


@pytest.mark.parametrize("window_days", [None, 5])
@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("revised_from", [0, 300, math.inf])
def test_random_entries_match_the_model(seed, window_days, revised_from):
    run = Run(seed, window_days, revised_from)
    steps = [run.begin, run.go_on, run.cut, run.upkeep, run.erase, run.readmit, run.put]
    kinds = {"committed", "corrected", "Conflict", "BadInput"}
    for step in range(2000):
        if step >= 400 and kinds <= run.seen:
            break
        run.random.choices([*steps, run.lose_a_staged_file], [8, 8, 4, 3, 1, 1, 0.5, 0.5])[0]()
    assert kinds <= run.seen


def test_a_load_that_is_open_in_an_earlier_release_s_backup_holds_its_label():
    run = Run(0, None, math.inf)
    request = LoadRequest(op="add", content="0" * 16, bounds=[BUCKETS], columns=3, id="a", seal="n")
    run.enter(BeginLoad("d", 0, request, "1", (TODAY, TODAY)))
    for_restore(run.state)
    assert run.ledger.holder_of("n") == "a" and not run.ledger.open_loads
